# K14 and K107. Second histories that nobody noticed

**Found by** a review (a model), from the manual's own limits. Each case was then shown in the simulator, and each test below failed before its fix.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A player missed a longer branch | It knew only where its last session reply was | Batches with events, and drafts, name the last committed index. The session request carries it | `two_histories::a_player_knows_a_longer_…` |
| It forgot at a restart | That was only in memory | It is a record. Stopping at a fork erases it, so a restart is still the way out of a voter's lie | `two_histories::so_it_does_after_a_restart_…` |
| It showed a moment of the other | Events overtook the session reply | A later epoch's events wait for that reply | `two_histories::it_is_shown_nothing_…` |
| Of two voters that differed, neither halted | Nothing shows who is right | Both halt, and save no checkpoint, so a restart replays from the agreed one | `planted::two_voters_that_differ_…` |
| A log too old to compare raised no alarm | | The alarm `uncompared`. Such a sleeping log is also no longer erased after three days, which has no test | `two_histories::a_host_whose_log_…`, which injects the answer |

**Failed.** Counting batches, as a lower bound on the index, needed no change to them. It did not find the fork in the test, probably since entries within one tick make no batch.

**Cost.** About four bytes in a batch with events, and three in a session request. After an election, events wait for a session reply. A player who is shown events writes its position every few seconds. A pair that differs stops.

## In a crowd

A crowd gets no session replies after an election, so its events cannot wait for one, and what its players knew of the log was from before their last election.

| option | |
| --- | --- |
| Reply to everybody after an election | About 150 KB at 900 players, just when the uplink is needed. |
| The log's position in every batch | 20 bytes each. |
| **The index and four bytes of the events' digest in every batch, and the position in one of ten** | About ten bytes. Other cells' batches grow by one. |

A watcher takes a new coordinator's first batch only if the digest follows from its own events. Its session request then has a position of the last epoch that it saw.
The test is `two_histories::a_player_in_a_crowd_…`.

**Left.**
- A player who saw less than a second of an epoch may have no position in it. It is still shown no event of another history, but may be given a fresh view of it.
- Three or more with no majority for one state go on, since the verdict is the coordinator's bare word. It would have to carry the signatures.
