# 270. A cell that had gone back gave out the ids of items that still existed

**Found by** a tester, on real processes.

**How it showed.** Bo carried an item out of a cell, and the loss was accepted in that cell alone. The next item made there had the same id. When both lay on the ground and Bo picked them up, dropping one destroyed the other.

**Cause.** A cell numbers what it makes by a counter in its state, which went back with the rest.

**Fix.** The platform tells the game each entry's era (`game::Cell::set_era`), and each era has numbers of its own, from 2^52 up and 2^19 for each second (`rules/src/serial.rs`). That covers a cell that is
born anew, and a second loss from the same backup. The view's counter leaps with the first thing that is made, so it still changes only by events, and clients need no change. All numbers stay below 2^53.
A world that is made from backups goes back to the numbers of its generation.

**Tests.** `partial_losses::item_ids::`, and `eras::` in the rules' tests.

**Cost.** After a loss an id has 16 digits, and takes 8 bytes where it took 1 to 4. So that the fullest cell still fits a message, a cell is home to at most 5,000 avatars, not 6,000.
It still keeps 6,000 before it sends any away. The judge lets a cell's numbers leap, to the first of a later era and nowhere else.

**What is left.** Two groups that go on apart in one era give out the same numbers, as the two histories of any fork do.
