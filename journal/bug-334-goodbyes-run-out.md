# 334. Goodbyes ran out in an explored world

**Found by** a tester of size and age (a model), on real processes.

**How it showed.** Seven of eight friends with 300 cells on 3 Mbit/s quit together. They gave up after 19 s, and every cell still needed some of them.

**Cause.** All cells advanced side by side, as in [333](bug-333-explored-world-elects-for-ever.md), and the goodbye had a fixed end.

**Fix.** With turns, one cell is finished before the next begins. A goodbye that is still needed goes on until it has handed on no vote for 12 s. The shell's own deadline asks the peer first.
The launcher and the service file wait up to 15 minutes.

**Failed attempt.** The shell's deadline first asked through a channel that does not lead to the peer. The story passed, and real peers still left after 19.5 s. Only the tester's script showed that.

**Cost.** That goodbye takes about 31 s in the simulator. A system that kills a program sooner at log-off still cuts it short, and so does a service file of the last release.

**Test.** `many_cells::seven_who_quit_together_…`, which failed before the fix. The shell's part has no test but that script.

## It came back

At `73ce476d` the script left 29 to 69 of some 315 cells waiting, in five runs of five, while the story passed. Which change brought that back was not looked for.

**Cause.** The loop of [483](bug-483-friends-quit-together.md#the-second-attempt), among three voters, where leavers stop shedding each other. In one run the stayer won 9,379 handovers behind a queue of two seconds, and was deposed 9,228 times.
Leavers also took four times as many turns, as one who sheds a dead voter may, though theirs fall on another's uplink.

**Fix.** A leaver takes no more turns than usual. While the stayer is swamped it keeps its empty cells, but only until it has handed on no vote for six seconds. So a stayer whose own play fills its line is still handed them.
The two changes were not tried apart. The script held three times of three, and the goodbyes took 24 to 35 s, where they had run out after 67 to 97 s.

**Test.** Only that script shows it. In 483's expected failure, 123 cells are now left in place of 199.
