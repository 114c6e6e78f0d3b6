# 329, K22. Voters far behind never took an arrival

**Found by** reading, and then shown by a tester, which is a model, on real processes.

**How it showed.** Three of five voters were back, and elected without committing. Two of them had missed the whole stay of the voter who had endorsed an arrival.

**Cause.** A follower looked for the endorser in its own configuration and in the latest certified one, and not in those between.

**Fix.** It looks in all that it believes. Where a proof has skipped the right one, it [yields](bug-328-majority-waits-for-an-arrivals-source.md).

**Test.** `doubted_entries::voters_who_are_behind_take_an_arrival_whose_endorser_came_and_went_meanwhile`, which allows less time than a yield takes.

**Cost.** A follower that is behind takes the word of more former voters.
