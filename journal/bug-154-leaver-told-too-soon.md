# Bug 154: a leaver heard that it had handed on before the last voter had written that down

**Found by** a developer, in tracing swarm seed 401082.

**How it showed.** In a story only. One of two voters takes the vote of the other, tells it so, and crashes before its disk has that. The other quits, with no warning that its vote is needed. The first restarts as one of two, and waits.

**The cause.** A coordinator sends while it writes, and neither of a settled pair may go by a change that is only logged.

**The fix.** A coordinator that is left as the only voter says nothing until that is durable.

**The test.** `votes::the_other_of_two_hears_that_it_has_no_vote_only_once_the_last_voter_cannot_forget_that`.

**The cost.** Such a goodbye takes one fsync longer.

**Not mended.** In the seed itself the leaver had inherited its own demotion and committed it, and the other crashed 83 ms after the handover, before it had heard. The cell then waits for the leaver,
as it would had the crash come a moment earlier. GUARANTEES.md lists that, for a leaver who never returns.
