# 316. A successor set islands' clocks back

**Found by** a tester, which is a model, on the real program.

**How it showed.** Logs that had been in a sawmill for long enough were not ready in the successor.

**Cause.** A sleeping cell's time is only in its hosts' record of clocks, which was not carried on.

**Fix.** The founder gets the latest clock of each cell from all sources, in `new --from` too. A cell that none of the sources hosts has no such record, and still goes on from its last entry.

**Tests.** `inheritance::an_islands_clock_has_run_on_in_a_new_world`.

**Cost.** None.
