# 450. Goodbyes ended before a cell had had its turn

**Found by** a tester (a model) who tried to break the fix of [333](bug-333-explored-world-elects-for-ever.md). It was in no release.

**How it showed.** Three of four friends with 120 cells on 1 Mbit/s quit two seconds apart, and up to 13 cells froze. The last release handed all on in two seconds.

**Cause.** A cell that was half way through shedding its leavers went back into a shuffled round with all the finished ones, so the last few came ever more seldom.

**Fix.** A coordinator that has a voter to shed goes before all others.

**Cost.** In `many_cells::seven_who_quit_together_…` the goodbyes went from 31 s to 39.

**Test.** `many_cells::so_do_three_who_quit_two_seconds_apart`, which fails without the fix. The tester's script held once.
