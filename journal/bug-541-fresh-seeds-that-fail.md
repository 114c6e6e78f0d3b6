# 541. Fresh seeds that fail

**Found by** the final check: 1,600 small, 0 large and 0 thawing seeds, from 38,400,000 in each range. There was no time for more.

- `seed 1038400243: no_recovery: cell 0 has only 0 voters that run with its data, of [PeerNo(3)]`
- `seed 1038401168: no_recovery: stopped at Time(15000000), cell 5 commits nothing with only these of its voters: [(2, Some(Learner)), (0, Some(Follower))]`
- `seed 1038401461: no_recovery: p6's log of cell 1 ends at Some(Index(176)), long after Index(177) was committed`

**Not traced,** and none has a test. Their causes may differ. Where no voter has the data, a loss is not ruled out.

**Since.** The third was a follower that caught up straight into a batch. Its debt was dropped while its window was still two, so Raft held entries back from the batch, and it lagged by two batches.
The window is now widened then. That seed had already stopped failing, so the test is `thrift::a_follower_that_catches_up_into_a_batch_…`: it lacked 14 entries without the fix, and 8 with it.

## Fresh seeds, again

From 1,083,000,000 on, 600 small worlds ran before [433's mend](bug-433-second-machine-freezes-cells.md) the next 700 after its first half, and 800 more after all of it. None failed. Nor did 40 small worlds and 16 thawing ones with panics, or 20 with busy cuts.
The first seed above was [560](bug-560-too-old-is-absent.md), and the second is 573, in which a cell waits and loses nothing. So no seed is left in which a loss is suspected, and the row has gone.

## Violations of runs that hardly settled

Four runs of [1,200 and 10,000 peers](sessionless.md) each had a violation or two, whose kind was not kept. They had one to five seconds of settling.

| `worldwide`, small cells | settling | violations |
| --- | --- | --- |
| 300 peers for 20 s, seeds 7201 to 7203 | 1 s | 0, 0, 0 |
| 200 peers for 6 s, six actions in ten crossings, seeds 1 to 3 | 1 s | 5, 7, 7 |
| The same | 10 s | 0, 0, 0 |

All 19 are `stuck_transfer`. In each the destination already holds the avatar, and the source has yet to forget it. So a short settling gives violations that are only open transfers. The four runs themselves were not repeated.
