# 284. Backups that raced all failed, and said that another had been saved

**Found by** the outside check, on real processes.

**How it showed.** Four `backup` to one name at once: in 22 of 150 tries each said "another backup was saved", and there was no file. Nothing was lost.

**Cause.** Each removes its rivals' drafts before it renames its own, so two that end together remove each other's. That was reported as being overtaken, and the one retry ran in step.

**Fix.** A lost draft is an error of its own. The command then waits a random time of up to half a second and begins again, up to ten times.

**Test.** `save::tests::backups_that_remove_each_others_drafts_…` and `backup::tests::one_that_only_lost_its_draft_…`.

**Cost.** None for a backup that has no rival.
