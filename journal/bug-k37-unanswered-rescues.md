# K37. Asks that nobody answered held up all other copies

**Found by** [a reader](durability.md#140-endangered-cells-at-once). **Mended in part.**

**How it showed.** With three endangered cells whose holders run but send nothing, no chunk of a fourth cell was asked for in a minute.

**Cause.** Any open ask for an endangered cell kept the others back, and one that timed out was followed at once by another.

**Fix.** If such an ask times out, and no endangered cell has had a chunk meanwhile, those cells go last for five seconds, or until one of their chunks comes.

**Cost.** Their next asks may wait behind others for that long.

**Test.** `chunks::tests::endangered_cells_whose_holders_send_nothing_…` fails without the fix.

**Left,** with no attempt and no test: a recruit that gave a cell back can be picked again. The 39 to 49 s of other seeds were not measured again.
