# Bug 6: a worse backup replaced a whole one

**Found by** the review at `ac880b5`.

**How it showed.** `backup FILE` from a restored folder overwrote a newer backup, and exited 0.

**Cause.** Nothing compared the two.

**Fix.** The old file is opened first. The command refuses if it is of another world or release, or if a cell would go back, be missing, be emptied, or have
another history (`going_back`). A longer log is not enough: after `vouch --accept-loss` the restored folder soon has one. So the entries that opened
epochs must agree too. A chunk that only the old file has is carried over. A damaged file is renamed, not replaced.

Merging the two files was dropped: two histories must never be mixed, and a nightly job that exits 1 tells its owner that something is wrong.

**Test.** `backups::a_backup_is_replaced_only_by_one_that_has_all_of_it`.

**Cost.** The old file is read once. A stopped peer whose copies are seconds older than a backup made while it ran is refused too. Histories that parted more than 32 elections ago are told apart only by their lengths.
