# 562. An action was overtaken by the next

**Found by** a tester (a model), on real processes: among three friends, a short writing passed the 8 KB one before it. It is the open half of [K81](bug-k81-unknown-under-load.md).

**Cause.** Nothing kept an order. Long messages travel in another class, a heavy cell's requests are sent once and unordered, and repeats and the standby's copies go by their own timers.

**Options,** weighed and not built.

| option | why not |
| --- | --- |
| Send an action only when the last is answered | A round trip for each action of a burst. |
| One ordered stream to the coordinator | It ends at a failover or a border, and a crowd would need acknowledgments again. |
| Consecutive numbers | A refused action leaves a gap that only another trip can fill. |
| Name the predecessor by its id | A retry that is already recorded would let the next action pass an earlier one. Ids need not rise either. |
| Keep the last number for each stay in a cell | A copy that was given up could land after a crossing. |

**Fix** (`cell/sequence.rs`). The player's peer numbers its actions, and each copy names the latest earlier one that is still open. The signature covers both. The session record has the last number decided, and travels with the avatar.
The state passes over an action whose predecessor is undecided, and refuses one whose number has been passed. The coordinator holds an early one and says so, on which the player repeats a lost predecessor at once.
A retry keeps its first number. The order is the player's, and so each of its clients'. In calm play this costs two or three bytes an action, and no message.

In a crowd a lying coordinator can forge unsigned actions, and so use up numbers. Each is at most 40 ahead, and a player that is refused so leaps ahead.

**What failed.** `busy_cells::so_it_does_with_long_writings_on_the_thinnest_line` allows no `unknown`.

| step | saved | refused | unknown |
| --- | --- | --- | --- |
| The order alone | 13 | 41 | 201 |
| Actions stay with the player behind one that was put off, and are refused after 7.5 s | 16 | 100 | 26 |
| A copy that its player could not call refused is refused in the log, and a long one that was held back after 5 s | passes | | 0 |

In a queue each action came to the head only when it was nearly out of time. And a retry that a full cell turned away could never be called refused, so it held up all others for ten seconds.

**A crowd.** `festival` with 300 players among 500 peers, for two minutes: one run each of one seed, against the last release. Other changes lie between the two as well.

| | before | after |
| --- | --- | --- |
| `crowd_seen_ms.p99` | 230 | 193 |
| `seen_p99_ms` | 201.5 | 182.0 |
| packets a second, mean | 118 | 117 |
| refused, of about 59,900 | 29 | 10 |

**Four stories (620)** failed just after this change, and were put down to it. None showed a wrong order.

| story | what it showed | what was found |
| --- | --- | --- |
| `overload::a_full_cell_that_loses_its_coordinator_…` | Seven running voters of nine. | An older fault, mended below. |
| `overload::a_cell_that_is_offered_three_times_too_much_…` | 326 of 991 late, and 190 saved a second for 275. | It passed again half an hour later, with no change meant for it. |
| `crowds::a_relay_that_dies_stalls_or_drops_…` and `…_alters_batches_…` | A silence of 1.4 s, where the limit is 1. | So did these. |

In the first, the trace shows a steady cell with no queue, and two learners that have their snapshots. The cell kept 74% of its rate, which left 340 kbit/s for them.
Each needed 215 only to keep pace with the log, so both fell further behind for as long as the cell was full.
Now a group that has been short for fifteen seconds reckons with two copies of the log for each learner, and keeps at least half its rate. It has nine voters 21 s after the deaths, where it had seven after 45.
Not from the start, since a cell should keep two thirds of its rate through an ordinary repair. Serving one learner at a time was not built: by arithmetic the second would have needed until the 55th second.

The other three were not traced, since no build at hand still failed them. Any change of a message's size gives these stories another course, so they may fail again.
The guesses were that refused actions hold up or multiply later ones, and that `Early` costs too much. Nothing bore them out: in the passing run the full cell takes its usual 300 kbit/s of log.
But 190 is near 74% of 275, and a tenth member that lags costs just that. In the mended run one did so for 25 s, until the load ended. A whole group is not slowed further for it.

**Two late retries swapped.** The judge caught it in `repairs`, where a cell refuses most of twenty actions a second. The peer remembered 256 numbers, and gave an older retry the last that it had dropped.
That number rises with time, so of two old retries the one that came later passed for the later action. Now the dropped numbers are kept as runs, which is exact for any number of consecutive ids, and for 4,096 others. Beyond that a retry gets the number zero (605), so it has its recorded outcome or is refused as overtaken.

**Cost.** An action behind a crossing waits for it, which takes four seconds if the destination is silent. The retry of an `unknown` action is refused if the player has acted since.

**Tests.** The stories in `order_of_actions`. The lab's judge checks the order in every run.
