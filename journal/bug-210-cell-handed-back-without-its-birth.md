# 210. A cell that was handed back without its birth went on

**Found by** a tester, by reading. A developer confirmed it.

**How it showed.** Bo handed Ann a cell that was born since her backup, and left before she had its parent's log. She accepted the loss. The cell went on with what was given up, beside a parent that did not have it as born.

**Cause.** Both began the same era, so the parent could not disown the cell as in [bug 170](bug-170-cell-born-in-a-lost-end.md).

**Fix.** Among a few friends, a cell does not take the word if an ancestor that does take it lacks the birth. It is set aside once that goes on, and is born anew.

**Test.** `given_up::a_cell_that_is_handed_back_without_its_birth_is_given_up_with_that` (gone since `ef464858`).

**Cost.** What was saved in that cell is given up with the rest, though a copy had turned up.
