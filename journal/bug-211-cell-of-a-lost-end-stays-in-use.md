# 211. Beyond a few friends, a cell that was born in a lost end stays in use

**Found by** the developer of [bug 170](bug-170-cell-born-in-a-lost-end.md).

**How it shows.** A loss is accepted in a cell, and with it the birth of a child that has a majority of its own. Players still sail to that child, and find there what was given up.

**Why it is open.** [No design can mend it](unavoidable.md#a-cell-whose-birth-was-given-up-elsewhere) without taking back actions that nobody has given up.

**What followed from it.** The parent did not have the child as born. If somebody needed the child while none of its hosts could be found, it was born a second time, and the two forked.
Now, for an hour after a loss, each coordinator of the parent looks once for every child that it lacks, and adopts those of which it finds [two hosts](bug-251-false-adoption.md) and [a coordinator](bug-269-adoption-of-a-child-that-cannot-run.md) (`coordinator/adoption.rs`,
`partial_losses::a_parent_adopts_a_child_whose_birth_it_gave_up_and_does_not_bear_it_again` (gone since `ef464858`)). That costs up to 512 lookups, five a second, each time that the parent wakes in that hour.
A child that no such search finds can still be born twice: nothing tells it from one that was never born.

**Tests.** `given_up::beyond_a_few_friends_a_cell_that_was_born_in_the_lost_end_is_born_anew_too` (gone since `ef464858`) is expected to fail. So is
`partial_losses::a_child_whose_hosts_are_away_when_its_birth_is_given_up_is_not_born_again` (gone since `ef464858`), which shows the second birth.

**Since then.** It went with `vouch --accept-loss`, as did its tests: see [successor worlds](successor-worlds.md).
