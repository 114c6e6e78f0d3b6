# K16. The overview hid frozen cells

**Found by** [a run of 4,000 peers](overview.md#measured). A walk outlasted its client, who got the last sum.

**Cause.** The more complete sum was preferred, however old.

**Fix.** The client gets what the walk has so far, with its coverage. While that is a part, the last sum's frozen cells stay listed.

**Cost.** A client that waits briefly sees partial figures during each walk.

**A cell with no voter online** had nobody to report it. Now each voter names its cells and their children, in a field at the end of a sum. A cell that was born, and that nobody speaks for, is listed as frozen.
For a minute a parent speaks for a newborn, whose voters may have been counted before the birth. No test has that race. `overview::a_cell_with_no_voter_online_shows_as_frozen` failed before.
It costs up to three bytes for each cell in a sum, and a sleeping parent's state is read for each count.

**Below a parent with no voter online** only that parent was listed, and the answer still claimed to have counted all. Now every copy of a cell, even a learner's, and every route to one, tells of its birth, and so of its parent's.
A route costs up to three bytes in a peer's own sum, and drops out where a voter speaks for the cell. Having the root record its grandchildren was rejected: it would commit for every birth in the world, and can be offline too.
The test is `overview::below_a_parent_with_no_voter_online_…`.

**The limit.** A cell of which no peer that is online holds any trace cannot be named. Whenever that is possible, or part of the world is silent, the answer says so in `counts_offline_cells`.

**Test.** `overview::a_walk_that_outlasts_its_client_…`. Before the fix it got a sum of 56 s with full coverage. The way in which it holds up the walk was changed afterwards. The 4,000 were not run again.
