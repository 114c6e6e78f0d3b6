# Bug 110: a slow `backup` replaced a newer one

**Found by** a tester of the operator's tools, on real processes, while attacking the fix of [bug 6](bug-06-worse-backup.md).

**How it showed.** A backup was held up while a second one to the same file began and ended. The first went on, and the file lost a saved action. Also, each killed backup left its draft for ever.

**Cause.** The old file was compared at the start, and replaced at the end without a second look.

**Fix.** A backup deletes the other drafts for its name, checks that the file is the one that it began with, and then renames its own draft. Whichever is held up between those steps finds its draft
gone, so no lock is needed. One that has been overtaken begins again, once. Drafts that no process has locked are deleted at the start too, since they may be what fills the disk.

**Tests.** In `store`: `a_slow_backup_replaces_none_that_was_finished_meanwhile` and `a_backup_clears_away_abandoned_drafts_as_it_begins_and_its_rivals_as_it_ends`.

**Cost.** Of two backups that overlap, one is made twice.
