# 328, K23. A majority waited for an arrival's source

**Found by** a tester, which is a model, on real processes. K23 was known from reading.

**How it showed.** After a power cut six of nine voters were back, and the cell stayed frozen until hosts of another cell came.

**Cause.** The only one who had logged an arrival was its endorser. A sender's own endorsement does not count, and the doubt had no other end.

**Fix.** A doubt now ends in one of three more ways.

| after | if | the follower |
| --- | --- | --- |
| 2 s | The entry is said to be committed, so its fellows may have a checkpoint in its place. | Asks for a snapshot. |
| 10 s | Those who answer could commit without the sender, and there is no coordinator. | Withholds its vote from the sender. |
| 10 s | They could not. | Yields to the sender for 20 s, and logs that. |

Who could commit is counted as for `status`: suspended voters and known copies do not vote, and rebooted ones need one more. A voter from whom votes are withheld does not count either, or two doubted senders could take turns.
An old release's commands are taken from a needed sender until the log has a certified checkpoint, and no longer only until its first certified change.

**Test.** `doubted_entries::a_majority_takes_an_arrival_that_only_its_endorser_holds` and `a_voter_gets_past_an_arrival_that_its_fellows_have_replaced_by_a_checkpoint`. The second row and the old commands have no story of their own.
The swarm now also starts a random majority of one cell by itself.

**Cost.** The cell waits some 12 s. A liar can forge an arrival to a voter that for 10 s reaches no majority without it: see [SECURITY.md](../docs/SECURITY.md#what-a-liar-can-still-do).

**What is left.** If the proposer signed the endorsement too, an entry would prove two voters' word whoever holds it. That needs a new command, and so later rules. Only entries of earlier rules would then need the yield.
