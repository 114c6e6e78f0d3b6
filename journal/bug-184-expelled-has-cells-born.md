# 184. An expelled peer had cells born

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** An expelled peer claimed to host an unborn cell, and the friends gave birth to it.

**Cause.** A lone witness with any lineage made the cell needed, so that an unborn cell would have true hosts before the witness was believed.

**Fix.** For an expelled witness the parent is only asked whether the cell was born, and so on upwards (`env/routes/parents.rs`). If not, the witness is not believed.

**Test.** `pretenders::an_expelled_peer_has_no_cell_born_and_seats_nobody_in_one_that_is_unborn`.

**Cost.** A new petition and its answer.
