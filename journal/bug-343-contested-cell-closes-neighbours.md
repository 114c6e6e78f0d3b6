# One contested cell closed its sound neighbours at each restart (K40)

**Found by** a tester (a model). After a crash, cells that a friend had confirmed waited again.

**Cause.** The contested replica got the same answer at every start, and nothing recorded that the disk had been told.

**Fix.** The verdict stores how far each replica has been contradicted at first hand. Only evidence that goes further counts against the rest.

**A flag is not enough.** The model loses a saved entry with one (`Guard::Heights`): the snapshot may hold the flag.

**Cost.** A second friend who has seen more of the same lost history counts as new evidence.

**Tests.** `rolled_back_disks::a_contested_cell_does_not_close_…`, which failed before.
