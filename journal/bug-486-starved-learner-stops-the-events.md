# Bug 486: a starved learner stops the events

**Found by** `repairs::a_busy_cell_on_the_thinnest_uplinks_replaces_four_voters`: a player had nothing saved for 5 s. That story is the test.

**The cause** is the fix of [462](bug-462-learners-never-catch-up.md). After two minutes of repair, all that the first learner has missed goes ahead of the events.
In the trace the events fell from 13 kB/s to about 1 kB/s, and the players were told that they were out of touch.

**The fix.** In a cell that copes by cascading, that learner goes first only while an event would wait at most 250 ms, and no earlier append of its own waits in the slower lane
(`has_room_ahead_of_events` in `host/replica/outputs.rs`). Nothing changes in the first two minutes of a repair.

| seed | before | now: whole after, longest wait |
| --- | --- | --- |
| 1, the story's | fails | 175 s, 0.6 s |
| 2 | fails | 145 s, 1.2 s |
| 3 | fails | still fails |
| 4 | the same as now | 97 s, 1.1 s |
| 5 | the same as now | 116 s, 2.2 s |
| 6 | fails | 181 s, 1.7 s |

**The cost.** `a_cell_that_overruns_each_voter_in_turn_…` is whole 64 s later on its own seed, only about 10 s within its limit. On seeds 2 to 5 it takes as long as before.

| also tried | result |
| --- | --- |
| The learner's appends share the events' lane | the player still waits over 5 s |
| The same yielding in a cell that does not count as heavily loaded | seeds 1 to 8 pass, but `a_cell_that_overruns_each_voter_in_turn_…` fails |

**What is left.** On seed 3 a learner's entries fill the line as soon as it has its image. The cell seems not to count as heavily loaded then, so nothing yields.
The cure is still the one that 462 names: a fixed share of the line for learners.
