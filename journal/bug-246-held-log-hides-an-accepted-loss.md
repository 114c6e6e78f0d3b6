# 246. After one honest newcomer, an accepted loss never reached the other friend

**Found by** a tester of groups, with real peers. The fixes of bugs 222 and 223 caused it.

**Seen.** Ann and Bo had once come back to a newcomer. Later Ann went back to a backup and accepted the loss. Bo's replicas stayed in the lost end, and Ann voted alone.

**Cause.** Ann still held a copy whose roster had Bo. So all that she said to him was secondhand, and she never said that his history was given up.

**Fix.** An owner who accepts a loss has chosen the history that runs, so the holds of those cells lapse. The copies stay. And a held log silences its peer only about a later era than its own,
since no stranger can have made up an era that the log already had.

**Tests.** In `newcomers::`, `a_loss_that_is_accepted_after_a_newcomer_…` and `so_it_does_if_another_newcomer_…`.

**Cost.** An owner who accepts a loss on top of a false log speaks for it at first hand.
