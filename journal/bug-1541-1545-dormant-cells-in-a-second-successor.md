# 1541 and 1545. A second successor lost dormant cells, or their time

**Found by** a tester, which is a model, on real processes.

**How it showed.** After a second `refound`, dormant cells' clocks were back at their last entries (1541). A backup of a frozen successor into a folder lacked its dormant cells, and a founding on that blanked them (1545).

**Cause.** No copy of a cell shows its time, and dormant cells came without a record of clocks. Only a backup file looked into the backup that the world rests on.

**Fix.** That backup now gives its clocks with its cells, and stands in for any cell that misses the cut and is in no earlier backup. A cell that is born from a copy, and not from an image, takes its time from the backup's record.

The collector also asked the hosts for a chunk that it had just put on the shelf, whose writer had yet to finish, and could then list it as lacking. It no longer asks.

**Cost.** Each backup in the founder's folder opens the first one while cells are dormant. **Left (1590):** a backup that is made in another folder cannot have them, and a founding on that alone, with `--partial`, does not add them.

**Tests.** `dormant_cells::their_clocks_run_on_…` and `dormant_cells::a_last_backup_into_the_folder_has_those_whose_parents_are_frozen`.
