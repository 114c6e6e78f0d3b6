# A lone voter that lost only its last write was a copy for good

**Found by** a tester (a model), on the fix of 299. A power cut tore a seal, and the frame before it was then damaged. No saved action was missing, yet the folder was `copied`, or `outdated` if its counter survived.

**Cause.** `anchor-last` and the counter have the mark of the very last commit, and convicted any log that fell short of it.

**Fix.** `anchor-last` also has the mark of the commit before. A log is excused if it has exactly that mark, ends in no seal, and has only groups of one voter. A counter that is ahead by just that commit goes back with it.

**Ruled out by argument:** always noting the commit before. A backup that lacks one commit would pass, and one of several voters acknowledges after a single write.

**Limit.** A log that was copied in the middle of a write, and is put back alone when exactly one more commit has ended, looks the same. It lacks no saved action either.

**Tests.** The store's `restores::a_lone_voter_that_loses_only_its_last_frame_…`, which failed before. The two after it show that a second lost frame, or a counter that has gone further, still convicts.

## An expulsion in the lost write

An expulsion, ban or order was confirmed after one write, which could be the excused one. A client's reply now waits for a further write, begun after that one was durable.
Damage to the first is then known for damage. It costs such a command one more sync. A short invite is in its home cell's log, which a lone voter already wrote twice.
`disk::a_reply_rests_on_no_write_that_could_pass_for_a_torn_one` failed before. It was not tried on real processes.
