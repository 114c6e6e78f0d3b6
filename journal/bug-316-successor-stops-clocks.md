# 316. A successor set islands' clocks back

**Found by** a tester, which is a model, on the real program.

**How it showed.** Logs that had been in a sawmill for long enough were not ready in the successor.

**Cause.** A sleeping cell's time is only in its hosts' record of clocks, which was not carried on.

**Fix.** The founder gets the latest clock of each cell from all sources, in `new --from` too.
That left the cells which no source hosts. A peer now asks its friends for the clock of each cell that it only copies, and keeps those in `copies/clocks`.
A running peer's backup dates each cell that has answered. The clocks of replicas that came just before a crash are carried on too.

**Tests.** `inheritance::an_islands_clock_has_run_on_in_a_new_world`, and `inheritance::the_clock_of_an_island_that_a_folder_only_has_a_copy_of_…`, which had gone on by 0 s of 6.

**Cost.** One kind of message, sent only while some copied cell's clock is unknown. A round of copying may wait a second for it.

**Left.** An earlier release neither answers that nor dates its copies, so a cell that only it has copied goes on from its last entry.
