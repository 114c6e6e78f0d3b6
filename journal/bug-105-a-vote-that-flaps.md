# Bug 105: a vote was taken and given back for ever

**Found by** the swarm, seed 300203.

**How it showed.** Among friends who had invited each other in chains, one voter was demoted and promoted again every two seconds, with no fault. Each time the group had one voter fewer, and an even number.

**The cause.** Who is withheld a vote was worked out from the voters and the learners that were keeping up at that instant. Without one of those, the rule can pick a voter, even if the one left out would have had no vote.

**The fix.** A running learner that would get no vote counts even while it lags.

**The test.** `guests::nobody_loses_a_vote_because_a_member_who_would_get_none_lags`.

**The cost.** None.
