# 211. Beyond a few friends, a cell that was born in a lost end stays in use (open)

**Found by** the developer of [bug 170](bug-170-cell-born-in-a-lost-end.md).

**How it shows.** A loss is accepted in a cell, and with it the birth of a child that has a majority of its own. Players still sail to that child, and find there what was given up.

**Why it is open.** [No design can mend it](unavoidable.md#a-cell-whose-birth-was-given-up-elsewhere) without taking back actions that nobody has given up.

**What follows from it,** by reading. The parent does not have the child as born. If somebody needs the child while none of its hosts can be found, it is born a second time, and the two raise `forked`.

**Test.** `given_up::beyond_a_few_friends_a_cell_that_was_born_in_the_lost_end_is_born_anew_too` is expected to fail.
