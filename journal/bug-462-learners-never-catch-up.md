# Bug 462: the learners of an overrun cell never catch up

**Found by** `repairs::a_cell_that_overruns_each_voter_in_turn_…`, once the round's fixes were merged. Six voted after five minutes on 2 seeds of 14, and on none of 14 at `1e4cb48e`.

**The cause.** In a heavily loaded cell the entries that a member has missed yield to the events, and get a twelfth of the line. Here that was 3.7 kB/s for three learners, less than the log grew by.
The rule is old. Which of the round's changes brought it out is not known. The coordinator never changed in the failing run, so [336](bug-336-busy-cell-is-handed-round.md) is suspect.

**The fix.** Once a short group without a crowd has had learners for two minutes, the first of them no longer yields (`starved_learner` in `host/replica/outputs.rs`).

| also tried | result |
| --- | --- |
| Letting such a cell be handed on again, in three ways | still six voters on the story's seed |
| Rationing actions while a learner lags | six or seven voters |
| The first learner never yields | 14 seeds of 14 pass, but in two lighter stories a player waits over 5 s |
| The same after 70 s | a player waits in one lighter story |
| The same after 90 s | a player waits there too, and this story has only seven voters |

**What is left.** The two minutes were chosen by these runs, and were tried on the story's own seed only. So the margin is thin, and players wait while the learner catches up.
The cure is a share of the line for learners that always exceeds the log's growth, with no timer.

**Expected to fail:** `repairs::a_cell_whose_play_fills_the_lines_replaces_three_voters_soon_and_keeps_nobody_waiting`.
With four actions a second each, three voters take 151 s to replace, and a player waits 17 s, against 1 s before. With three actions nobody waited 2 s, but the group was still short after five minutes.
