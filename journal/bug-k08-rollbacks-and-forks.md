# K8. A successor after a rollback, or of two histories

**Found by** a tester, which is a model ([bug 273](bug-273-item-twice-in-a-new-world.md)). The manual admitted the rest.

**Two histories.** Copies from both sides of a fork gave an item twice, and no loss was reported. Copies of one cell are now compared by the elections that both have committed.
If those differ, the report names the cell, and each item is kept once, as after a rollback. `copies_from_both_sides_of_a_fork_are_reported_and_give_each_item_once` had the item twice before.
The random histories' checkpoints had to learn to list their elections, as real ones do: without that they looked forked.
A fork shows only if both sides' copies of that cell are at hand. A friend's older copy is not fetched while the newest fit.

**An item beside what it became.** A released program rolled one cell back to before the item left, and another cell had used it up. A checkpoint has the product's id, and not its ingredients'.
So a world in which the product was made of that item, and one in which it was made of another of its kind that was gathered in the lost entries, leave the same checkpoints. The item must go in one and stay in the other.
No program can tell from those which it has. Until that checkpoint the entry can be read, and a successor now drops every item that a kept log shows to be used up (`Game::used_up`).
New checkpoints could record ingredients. That was not built, so a fork can still do the same harm. The old world has both things too. `nor_once_a_checkpoint_has_replaced_the_craft` is the expected failure.

**An avatar that the rollback took** is in no log of the old world. Its player begins again in a successor. That was left as it is.
