# Bug 134: two backups with one process id shared a draft

**Found by** a tester, on real processes, while attacking the fix of bug [110](bug-110-slow-backup.md).

**How it showed.** `backup FILE` ran in two containers, as process 1 in each, and the second was killed. The first said "Saved". The file was damaged, and the sound one was gone.

**Cause.** A draft was named for its process id. The second backup emptied the first's draft, which the first went on writing, and renamed.

**Fix.** A draft is named with 64 random bits.

**Test.** `two_backups_with_one_process_id_write_separate_drafts` in `store/src/backup.rs`.

**Cost.** None.
