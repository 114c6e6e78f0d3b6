# K16. The overview hid frozen cells

**Found by** [a run of 4,000 peers](overview.md#measured). A walk outlasted its client, who got the last sum.

**Cause.** The more complete sum was preferred, however old.

**Fix.** The client gets what the walk has so far, with its coverage. While that is a part, the last sum's frozen cells stay listed.

**Cost.** A client that waits briefly sees partial figures during each walk.

**A cell with no voter online** had nobody to report it. Now each voter names its cells and their children, in a field at the end of a sum. A cell that was born, and that nobody speaks for, is listed as frozen.
For a minute a parent speaks for a newborn, whose voters may have been counted before the birth. No test has that race. `overview::a_cell_with_no_voter_online_shows_as_frozen` failed before.
It costs up to three bytes for each cell in a sum, and a sleeping parent's state is read for each count.

**Left.** With part of the world silent, or a peer of protocol 22 online, absence shows nothing. The answer then says so, in `counts_offline_cells`. Below a parent with no voter online, only that parent is listed.

**Test.** `overview::a_walk_that_outlasts_its_client_…`. Before the fix it got a sum of 56 s with full coverage. The way in which it holds up the walk was changed afterwards. The 4,000 were not run again.
