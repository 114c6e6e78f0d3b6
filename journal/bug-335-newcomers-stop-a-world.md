# 335. Cells had no coordinator while newcomers took their seats

**Found by** a tester of size and age (a model), on real processes.

**How it showed.** Seven friends joined a founder who had 1,000 cells, on 3 Mbit/s. Up to a quarter of the cells lost their coordinator for minutes.

**Cause and fix.** All cells recruited at once. They now [take turns](bug-333-explored-world-elects-for-ever.md).

**Failed attempts.** The script still showed the bug after the first two versions, which the story passed. Its founder had just sailed through the cells, so they were awake and had lately been asked for, and both exempted them.
The story now sails through 400 first.

**Cost.** Seven newcomers vote in all of 500 cells after 103 s, in the simulator. Before, it took 66 s, in which coordinators resigned.

**Test.** `many_cells::no_cell_loses_its_coordinator_while_newcomers_take_their_seats`. It failed before the fix, when it had no sailing yet.
