# 335. Cells had no coordinator while newcomers took their seats

**Found by** a tester of size and age (a model), on real processes.

**How it showed.** Seven friends joined a founder who had 1,000 cells, on 3 Mbit/s. Up to a quarter of the cells lost their coordinator for minutes.

**Cause and fix.** All cells recruited at once. They now [take turns](bug-333-explored-world-elects-for-ever.md).

**Failed attempts.** The script still showed the bug after the first two versions, which the story passed. Its founder had just sailed through the cells, so they were awake and had lately been asked for, and both exempted them.
The story now sails through 400 first.

**Cost.** Seven newcomers vote in all of 500 cells after 103 s, in the simulator. Before, it took 66 s, in which coordinators resigned.

**Test.** `many_cells::no_cell_loses_its_coordinator_while_newcomers_take_their_seats`. It failed before the fix, when it had no sailing yet.

## It came back

At `73ce476d` the script showed the bug in four runs of four, while the story passed. A trace of the founder had some 200 cells recruiting at once, where its line allows thirteen.

**Cause.** A real newcomer asks where each cell is, for its copies, and a simulated one keeps none. A replica that is asked needs no turn, and once driven it also began to recruit. So the askers set the pace.

**Wrong guesses:** that turns ended too soon, and that only cells which had just been sailed through were to blame. With a pause before the joins, as many recruited at once after ten seconds.

**Fix.** A cell that is called while it waits for its turn answers, but begins no search for three seconds. By then it is waiting again. The script held three times of three.

**Cost.** On a peer that takes turns, an empty cell that somebody asks after may recruit three seconds later.

**Test.** Only that script shows it. A story in which newcomers ask for copies passed without the fix too, and was removed.
