# 541. Fresh seeds that fail

**Found by** the final check: 1,600 small, 0 large and 0 thawing seeds, from 38,400,000 in each range. There was no time for more.

- `seed 1038400243: no_recovery: cell 0 has only 0 voters that run with its data, of [PeerNo(3)]`
- `seed 1038401168: no_recovery: stopped at Time(15000000), cell 5 commits nothing with only these of its voters: [(2, Some(Learner)), (0, Some(Follower))]`
- `seed 1038401461: no_recovery: p6's log of cell 1 ends at Some(Index(176)), long after Index(177) was committed`

**Not traced,** and none has a test. Their causes may differ. Where no voter has the data, a loss is not ruled out.

**Since.** The third was a follower that caught up straight into a batch. Its debt was dropped while its window was still two, so Raft held entries back from the batch, and it lagged by two batches.
The window is now widened then. That seed had already stopped failing, so the test is `thrift::a_follower_that_catches_up_into_a_batch_…`: it lacked 14 entries without the fix, and 8 with it.
