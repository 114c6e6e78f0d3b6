# 1011. A ballot that nobody had asked for ended an honest candidate

**Found by** reading [a panic of a liar's own](bug-k56-worlds-with-a-liar.md#more-of-them-stay-broken), and then shown in a group of three.

**Cause.** The `raft` crate asserts that a winner's log is on disk. It counts on the request for votes, which leaves only after that write. In a handover the successor stands as soon as it has the last entry,
and among three one ballot elects it. A liar can send that ballot at once.

**Fix.** A candidate ignores a granted ballot while its log is not all written. No honest ballot can come that early.

We read the crate's other assertions that a member's message can reach. Those for a heartbeat and an acknowledgment beyond the log were guarded already, and we found no further one.

**Test.** `liars::a_ballot_that_was_not_asked_for_…`.
