# Bug 7: one voyage to a new cell emptied a whole island

**Found by** the review at `ac880b5`.

**How it showed.** `new --from FOLDER` emptied the satchels of eleven players who never moved, since the twelfth had just sailed to a new cell.

**Cause.** The folder's replica of the new cell was ahead of its copy of the old one, and `choose` gave up when a cell had no older copy.

**Fix.** Such a cell goes back to before its birth, if some copy of an ancestor shows that it was unborn. (A cell that came from an earlier world has a short log too.) It is kept if
leaving it out would change what somebody carries, while emptying the others takes nothing.

Two more ways to the same loss are closed. A busy cell makes 300 entries in seconds, so the limit is now 300 entries or 300 seconds, whichever allows more. And `copies/` could
itself be unfit, after a round that failed or was cut short. So a replaced copy stays as `CELL.earlier` until a later set fits.

**Test.** `backup::tests::a_cell_that_was_born_after_a_whole_copy_is_left_out_rather_than_empty_the_others`.

**Cost.** A second copy on disk of each cell that changed in the last round.
