# Bug 3: two old folders vouched for each other

**Found by** the review at `ac880b5`.

**How it showed.** Two of three voters put backups in place. The rollback guard knew both to be old. They met a third that had been away, confirmed
each other, and went on without a saved line.

**Cause.** The restart rule counts on one of the answerers remembering whatever was committed. Every member answered alike, whatever it knew of its own disk.

**Fix.** An answer says whether its sender is a *witness*. One whose folder is a known copy is none, until it is confirmed or its owner has vouched
for it. Its log is still taken if it is the best, and it is asked again every two seconds. Old folders that wait only for each other would wait for ever, so
they poll, and `vouch --accept-loss` at one of them now counts there.

**Tests.** `restarts::two_disks_that_are_known_to_be_copies_do_not_vouch_for_each_other`, and `two_old_disks_that_wait_for_each_other_go_on_…`. The model
(`models/src/restart/lost.rs`) has a second old disk, and loses an entry without the rule.

**Cost.** One byte in an answer. Two folders of a group of two or three that were both only moved now need their owners' word.
