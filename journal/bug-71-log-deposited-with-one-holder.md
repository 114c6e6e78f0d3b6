# 71. A thaw's log counted as deposited with one holder

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**Seen.** Suspected from reading. The one holder is often the voter itself, which is about to leave. The thaw then waited for a log that nobody had.

**Cause.** `continue_visit` took any holder for enough.

**Fix.** A better log counts only once five hold it.

**Test.** `custodians::a_log_that_only_its_own_voter_holds_does_not_count`.

**Cost.** Where fewer than five peers can take the log, its promise does not count. They could not have founded a successor either.
