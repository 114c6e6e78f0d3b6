# Bug 154: a leaver heard that it had handed on before the last voter had written that down

**Found by** a developer, in tracing swarm seed 401082.

**How it showed.** In a story only. One of two voters takes the vote of the other, tells it so, and crashes before its disk has that. The other quits, with no warning that its vote is needed. The first restarts as one of two, and waits.

**The cause.** A coordinator sends while it writes, and neither of a settled pair may go by a change that is only logged.

**The fix.** A coordinator that is left as the only voter says nothing until that is durable.

**The test.** `votes::the_other_of_two_hears_that_it_has_no_vote_only_once_the_last_voter_cannot_forget_that`.

**The cost.** Such a goodbye takes one fsync longer.

**The other half.** In the seed itself the leaver had inherited its own demotion and committed it, and the other crashed 83 ms after the handover, before it had heard. The leaver had no vote by its own roster, so it
left without a word, and the cell waited for it. The swarm excused that for a while.

Such a member now counts as needed until the last voter has sent it a message under the new roster, which is sent only once that is durable (`Group::owes_word_to_heir`). It hails the voter as soon as that is back. Its goodbye waits
for this for up to 19 s, unless the voter has quit too, and warns if it was in vain. The debt is not kept over the leaver's own restart. The test is `votes::one_of_two_who_has_committed_its_own_demotion_stays_until_the_other_knows`.
