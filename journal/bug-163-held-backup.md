# 163. A `backup` that was held up could rename a rival's sound file

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Two backups were to replace one damaged file. The slower renamed the quicker's result to `FILE.damaged`, over the file that was to be kept, and left no `FILE`.

**Cause.** Deleting a rival's draft fences its last rename, but not the one that set the damaged file aside.

**Fix.** The damaged file gets a second name that is free, and loses its first only to the finished draft.

**Test.** `backup::tests::each_damaged_backup_is_kept_and_the_name_is_never_without_a_file`.

**Cost.** In that race a second name for a sound backup may be left.

**A tester of the fix** found that two who chose the same free name emptied the file, since the second copied it onto itself. A name that is taken is now passed over (`rivals_that_keep_one_damaged_file_at_once_…`).
