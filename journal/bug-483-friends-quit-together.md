# 483. Friends who quit together froze every cell for the one on a thin line

**Found by** a tester (a model), on real processes. It is what the fix of [334](bug-334-goodbyes-run-out.md) had left.

**Causes.** Each peer sized its [turns](bug-333-explored-world-elects-for-ever.md) by its own line. Five leavers on 10 Mbit/s took none, and handed 414 cells at once to a friend on 1 Mbit/s. The handovers ran out, and began again.
With that mended, one to three cells were still left: they had lost their coordinator, and waited for a turn behind hundreds that had only learners to remove.

**Fix.** Among fewer than eighteen, the thinnest partner's line sets the pace. Cells go first only if they have a *voter* to shed, or lack a coordinator while a voter is leaving.

| six friends, 414 cells, simulated, one seed | cells left | the goodbyes took |
| --- | --- | --- |
| Before | 414 | 19 s |
| By the thinnest line | 2 | 104 s |
| **And that order** | 0 | 148 s |
| And leavers vote each other out before they hand over | 0 | 72 s |

The last was not kept. It changes who leaves a group when, and the promise does not need it. On real processes, with only the first change, the tester's script held once, in 124 s.

**That did not close it.** With that fix, a second tester's run of that script froze all 413 cells, at a load near 300. That is not traced.
And with seven leavers the simulator leaves one cell of 216. Four leavers hand it round for fifty epochs, until their goodbyes run out. `so_do_seven_who_quit_together` is that case.

**Cost.** One thin line slows the upkeep of idle cells for all friends, and such a goodbye takes minutes.

**Tests.** `many_cells::friends_who_quit_together_…` and `so_do_other_numbers_of_friends_…`.

## The second attempt

**Cause,** from a trace of each election. The stayer's entries queued for 1.8 s, while votes went ahead of them. So it won each handover in 0.15 s, and was deposed a second later, before its first entry had left.
A leaver won, and handed the cell back. Each round added to the queue, and no voter was ever shed.

**Fix.** While all who stay report a queue of 200 ms, a leaving coordinator sheds its fellow leavers itself, down to three voters, and only then hands over. Those are the changes that the stayer would have made, so no rule of the group is new, and no model was run.

| simulated, one seed each | seven quit, 216 cells | five quit, 414 cells |
| --- | --- | --- |
| Before | one cell frozen | 148 s |
| No leaver stands as standby (a wrong guess) | one cell frozen | |
| Leavers wait until the queue has gone | 43 s | 75 s |
| **Leavers shed each other meanwhile** | 30 s | 56 s |
| Both | 24 s | 52 s |

Waiting was not kept: a stayer whose own play fills its line would never be handed anything.

**Test.** `so_do_seven_who_quit_together`, which was the expected failure.

**Still open on real processes.** One run of the tester's script with this fix, at a load of about 120 on 32 cores, left 78 of 415 cells waiting. That is not traced, and it was not run on a quiet machine.

**Expected to fail:** `many_cells::so_do_friends_who_quit_together_while_its_machine_is_busy`.
The simulator shows it once the stayer has time for only 150 datagrams a second, where it uses 39 at rest. Five who quit together leave 199 of 216 cells waiting, and five seconds apart none.
Of 414 cells, 118 were left at 200 a second, and none with everybody at 500. It is not traced.
