# 310. A successor forgot the last orders

**Found by** a tester, which is a model, on the real program.

**How it showed.** `recovery use --stolen` in a frozen world was undone by `refound`, and so were patches and dismissals that no cell had taken up.

**Cause.** A successor had a loader of its own, which took the order only from the cells.

**Fix.** A start and a successor share `Authority::load`. It takes the orders of all sources as a peer would, own folder first, so the first recovery key is final. Followers bring theirs too. `succession/records.rs` decides every record's fate in one exhaustive match.

**Tests.** `inheritance::a_takeover_that_no_cell_has_taken_up_…` and `orders_that_were_given_while_nobody_played_hold_in_a_successor`.

**Cost.** A successor is refused if the last order needs rules that the program lacks.
