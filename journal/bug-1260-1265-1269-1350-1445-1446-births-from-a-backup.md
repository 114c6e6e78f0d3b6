# 1260, 1265, 1269, 1350, 1445 and 1446. Cells that are born from a backup

**Found by** testers, which are models, on real processes.

**How it showed.** The old world's backups pruned the one that a successor rested on (1260), also after an update (1446). Cells were born without their murals while the backup was being moved (1269). `--restore-from` missed a successor's backup (1445). After a damaged log `status` no longer named the backup (1265). One panic of the rules ended all births (1350).

**Cause.** Nothing tied the backup to the folder that needed it. A chunk that could not be read was taken for lost. Only the log listed the dormant cells, and the thread that made them caught no panic.

**Fix.** See [dormant cells](dormant-cells.md). The founder's peer opens the backup at each start, pins it, and finds it by its hash. A missing chunk or a panic makes that one cell wait, and `status` says why. A log without the list gets it from the backup.

**Tests.** `dormant_cells::`, `archives::the_old_worlds_later_backups_leave_…`, and the marbles' `a_dormant_yard_in_which_the_rules_panic_…`.
