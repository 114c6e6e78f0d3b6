# 1268 and 1272. A folder of backups lost its best one

**Found by** testers, which are models, on real processes.

**How it showed.** After a whole disk was rolled back, the next backup exited 0 and pruned the only good one (1272). A backup that was made under a fast clock stayed "the latest" for ever (1268).

**Cause.** Backups were ordered by their names, and compared by each cell's epoch and index. A restored disk begins a new epoch, so it seemed to be ahead. Pruning counted backups, and never looked into them.

**Fix.** See [ordering backups](ordering-backups.md). A backup that has the date of another no longer takes its name. A damaged one does not count towards `--keep`.

**Cost.** A backup and a restore read every manifest in the folder. A world that has gone back saves nothing in that folder until its owner chooses.

**Tests.** `store`'s `archives`, one of which draws random orders of writings, elections, rollbacks, lost chunks, renames, moves and dates. It has no kills. `restored_archives::a_world_whose_disk_has_gone_back_…` on a process.
