# `backup` still failed at 400 kbit/s

Found by a tester, which is a model. Cells of an idle world were said not to answer in 5 of 7 backups.

**Cause.** A coordinator answered each repeated request with the whole cell, behind the answers that still waited.

**Fix.** It passes over a repeat while a long message to that peer has yet to leave.

**Cost.** If the first answer was lost meanwhile, the asker waits until that queue is empty, or asks anew.

**Test.** `backups::snapshots_that_wait_for_a_thin_line_are_not_sent_twice`, which failed without the fix.
