# 1263, 1273, 1351 and 1448. A restore lost something without asking

**Found by** testers, which are models, on real processes.

**How it showed.** After one lost page every backup was partial, and `refound --from FOLDER` passed them all over in silence (1351). A damaged chunk in a folder of backups founded a world (1263). A later copy that had lost a sealed page won over a backup that had the page's beginning (1273). The same happened with no fault, while friends wrote during a `refound` (1448).

**Cause.** The choice of a backup reported nothing, and a missing chunk never counted towards `--partial`. In 1448, as read from the code, the founder's `copies/` had gained a copy after the collection, and not yet its chunks.

**Fix.** `Sources::left_out_of` is the one place that says what a new world would leave out though a source has it, and any of that needs `--partial`. A chunk that every voter in reach says it lacks spoils only the first backup. A copy that is later than the one which its running cell confirmed is left out if it lacks a new chunk.

**Not done.** The open page is not joined to the later state, since the `game` traits have no call for that.

**Cost.** `--backup-only` reads the chunks of a backup of up to 1 GB, and looks at the length of each in a larger one.

**Tests.** `restored_archives::`, `sources::tests`, and `archives::a_restore_is_told_of_a_later_partial_backup` in `store`.
