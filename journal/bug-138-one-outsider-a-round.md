# Bug 138: friends who came back got their seats one every ten seconds

**Found by** `guests::nor_does_one_that_comes_while_only_three_friends_are_online`, when other fixes had shifted its draws.

**How it showed.** Two friends returned to a world that one guest's peers filled. After thirty seconds one group still had five voters where it could have
seven.

**Cause.** A whole group takes one outsider in each slow round, and a handover costs it a round.

**Fix.** While it still withholds votes, it looks for the next as soon as the last has its seat.

**Test.** That story, unchanged.

**Cost.** A lookup more after each such swap.
