# 1262, 1442 and 1443. The backups of a successor

**Found by** testers, which are models, on real processes.

**How it showed.** `--backup-to` failed for ever after a successor, and no command said so (1262). Once successors had folders below their ancestors', `--check` read only the last (1442), and a world from `new --from` could become "the latest" (1443).

**Cause.** A folder belongs to one world. A failure went only to the log, and later to a file that only `doctor` read.

**Fix.** A world saves below any world that its data folder has left, or whose members it has. A restore asks if another world there is no ancestor, or has gone on since. `--check` reads them all. A failure is a field of the peer's status, so whatever shows that shows it.

**Tests.** `archives::scheduled_backups_go_on_in_a_successor_…`, `restored_archives::a_check_reads_…`, and `archives::only_a_successor_saves_below_…` in `store`.
