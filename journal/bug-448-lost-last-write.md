# A lone voter that lost only its last write was a copy for good

**Found by** a tester (a model), on the fix of 299. A power cut tore a seal, and the frame before it was then damaged. No saved action was missing, yet the folder was `copied`, or `outdated` if its counter survived.

**Cause.** `anchor-last` and the counter have the mark of the very last commit, and convicted any log that fell short of it.

**Fix.** `anchor-last` also has the mark of the commit before. A log is excused if it has exactly that mark, ends in no seal, and has only groups of one voter. A counter that is ahead by just that commit goes back with it.

**Ruled out by argument:** always noting the commit before. A backup that lacks one commit would pass, and one of several voters acknowledges after a single write.

**Limit.** A log that was copied in the middle of a write, and is put back alone when exactly one more commit has ended, looks the same. It lacks no saved action either.

**Tests.** The store's `restores::a_lone_voter_that_loses_only_its_last_frame_…`, which failed before. The two after it show that a second lost frame, or a counter that has gone further, still convicts.
