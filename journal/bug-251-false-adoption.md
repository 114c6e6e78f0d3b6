# 251. A stranger kept a cell from ever being born

**Found by** a reader of the documents. It came with the adoption of bug 211.

**How it showed.** While a parent waited for its owners to accept a loss, it could bear no child. So its voters believed a lone stranger who claimed to host an unborn one.
After the loss the parent adopted that cell. The stranger left, and the cell had no hosts and was never born.

**Cause.** Adoption rested on the route. A route may rest on one witness because it lapses in five minutes, and an adoption never does.

**Fix.** The parent asks the hosts itself, and adopts only if two other peers, at two addresses and near the key, bear each other out (`env/routes/parents.rs`).
Neither the route nor the coordinator's own replica counts.

**Test.** `partial_losses::a_stranger_who_passes_for_an_unborn_child_after_a_loss_does_not_keep_it_from_being_born` (gone since `ef464858`).

**Cost.** One more question to each voter of a child that is found. A child of which only one other host can be found is not adopted, and may be born a second time.

**What is left.** Two keys still do it, as would one with a peer that it has seated in a cell of its own making. [No design can mend that](unavoidable.md#two-witnesses-of-a-child-that-was-never-born) without
giving honest cells a second birth. `partial_losses::nor_do_two_who_bear_each_other_out` (gone since `ef464858`) is expected to fail.

**Since then.** It went with `vouch --accept-loss`, as did its tests: see [successor worlds](successor-worlds.md).
