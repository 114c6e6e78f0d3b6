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

**Not closed.** With the whole fix, a second tester's run of that script froze all 413 cells, at a load near 300. That is not traced.
And with seven leavers the simulator leaves one cell of 216. Four leavers hand it round for fifty epochs, until their goodbyes run out. `so_do_seven_who_quit_together` is that case, as an expected failure.

**Cost.** One thin line slows the upkeep of idle cells for all friends, and such a goodbye takes minutes.

**Tests.** `many_cells::friends_who_quit_together_…` and `so_do_other_numbers_of_friends_…`.
