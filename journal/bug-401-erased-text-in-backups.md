# 401. A backup had erased text, and replaced an earlier release's file

**Found by** a tester, which is a model, on the real program.

**How it showed.** A backup made 50 s after `erase` had the words. `backup` replaced a file that an earlier release had written by one that it could not read.

**Causes.** A copy is a checkpoint and the entries after it, so it has both the words and their erasure. A stopped folder gave its older copies too.
And a file was spared only if this release could not read it.

**Fix.** A backup has a new checkpoint in place of all up to a cell's last intervention. It has older copies only if the newest do not fit. A file of another disk version is not replaced.

**Tests.** `losses::a_backup_has_nothing_that_was_erased_and_all_else` and `last_release::its_backup_is_not_replaced_by_one_that_it_could_not_read`. Both failed before.

**Cost.** One more replay of all copies. After an update, a timer that runs `backup` needs a new file name.

**Left.** A stopped peer, or a silent cell, may leave the backup to rely on a copy from before the erasure.
