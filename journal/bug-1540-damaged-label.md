# 1540. One bit in a label hid a successor's backups

**Found by** a tester, which is a model, on real processes.

**How it showed.** `--check` exited 0, and `refound --from` took the old world's backup unasked. It came with [the ordering of backups](ordering-backups.md).

**Cause.** The label has no checksum, and yet it decided which backups counted. The others were passed over in silence.

**Fix.** The backups overrule a label that names none of them, and their world's next backup writes it anew. `--check` names it. A restore also sees a successor's folder whose label is gone, and names a backup of another world that lies among the rest.

**Cost.** To find its folder, a successor reads one manifest of each ancestor. A folder with no label at all still takes no new backup, and says so.

**Tests.** `store`'s `archives::a_damaged_label_hides_no_backup_…` and `…_put_among_the_old_worlds`, and `restored_archives::a_check_names_a_damaged_label_…`.
