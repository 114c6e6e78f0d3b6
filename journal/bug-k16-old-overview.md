# K16. The overview hid frozen cells

**Found by** [a run of 4,000 peers](overview.md#measured). A walk outlasted its client, who got the last sum.

**Cause.** The more complete sum was preferred, however old.

**Fix.** The client gets what the walk has so far, with its coverage. While that is a part, the last sum's frozen cells stay listed.

**Cost.** A client that waits briefly sees partial figures during each walk.

**Left.** A cell with no voter online has nobody to report it: `overview::a_cell_with_no_voter_online_shows_as_frozen` is expected to fail. Parents could name their children, and coordinators their cells. That was not tried.

**Test.** `overview::a_walk_that_outlasts_its_client_…`. Before the fix it got a sum of 56 s with full coverage. The way in which it holds up the walk was changed afterwards. The 4,000 were not run again.
