# 1261, 1264, 1267, 1274, 1444 and 1447. Dormant cells were left behind

**Found by** testers, which are models, on real processes.

**How it showed.** A second `refound` blanked them (1261), wherever it ran (1444), or had no way to keep them (1447). `key export` let their founder go (1264). Another folder with that key (1267), or one whose backup was away (1274), took a cell's only birth and never filled it.

**Cause.** Only the thread that gives birth knew of the backup. Any folder with the keeper's key offered a seat, and a parent commits a founder once.

**Fix.** A dormant cell is a copy like any other, from before its birth, for `refound`, `new --from` and `backup FILE`. Where the backup cannot be had, they ask for `--partial`. A keeper offers a seat only once it has stored the whole cell. `key export` and the launcher's move refuse, and the goodbye warns.

**Left.** Of the guests, only a parent's hosts are told that cells wait, and only while the founder is away. A seat that an earlier release has committed for another folder stays unborn until a `refound`, and so does one whose keeper loses its log between its offer and the cell's second voter.

**Cost.** A birth reads its cell before the parent's commit, and not after it. `SeatTalk::Prepare` has one more field.

**Tests.** `dormant_cells::`.
