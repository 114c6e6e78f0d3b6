# 407. `refound` overlooked a successor that its folder knew of

**Found by** a tester, which is a model, on the real program.

**How it showed.** In a world of 500 cells it founded a rival without `--anyway`.

**Cause.** It looked at `status`, which shows no successor until every replica has been read.

**Fix.** It reads the notices themselves, in every source: before asking, after finding friends, after collecting their records, and after the peer has left. A running peer has ten seconds from its start to find friends. `status` no longer waits for the replicas to be read one by one, since the shell counts them all at once.

**Tests.** `collections::a_folder_of_many_cells_founds_no_rival_just_after_its_start`.

**Cost.** The sources are read four times, not twice.
