# Bug 185: a peer that was turned away drew a seat for a birth

**Found by** the swarm, seed 401901.

**How it showed.** The peer had a record of ten bytes on a cell's shelf. It never hosted the cell: the parent takes no such answer from a peer without a lineage.

**The cause.** A parent may ask anybody in its routing table, and whoever was asked obeyed.

**The fix.** A peer without a lineage draws no seat for another's birth.

**The test.** `outsiders::a_caller_draws_no_seat_for_a_birth_though_it_is_asked`.

**The cost.** A newcomer who is asked just before it is admitted is no founder of that cell.
