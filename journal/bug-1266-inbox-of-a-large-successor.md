# 1266. `refound --backup-only` dropped the moderators' inbox

**Found by** testers, which are models, on real processes.

**How it showed.** A saved report was gone, though the founder's folder hosted it.

**Cause.** The inbox goes into its cell's state at the founding, and that cell was left dormant.

**Fix.** It is made at once, as the parents are.

**Tests.** `dormant_cells::a_successor_of_a_backup_alone_has_the_inbox_…`.
