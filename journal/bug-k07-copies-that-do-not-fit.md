# A successor lost more than it had to

The manual admitted both losses. This is a part of a fix.

**Set back.** A cell went back to a whole older copy, and so lost what was saved between that and the entry that did not fit. It now goes on along the newer
log for as long as no other cell falls behind. That costs a few replays of each such cell.
`a_cell_that_is_set_back_keeps_what_was_saved_before_the_entry_that_does_not_fit` fails without it.

**Past 256 cells.** Without a vector clock, every cell with a lower Lamport clock was emptied. Now the items that the arrival carried are looked for in the other copies, and only
the cells that have them are outdated. Of 100 random histories, 99 emptied more than a vector clock would, and with the first form of this, 68.
The first test asked for under 25, counting histories whose cargo is unknown, and failed. It was split: `without_a_vector_clock_an_arrival_whose_cargo_is_known_empties_only_the_cells_that_it_came_through`
allows none, and `no_cell_is_emptied_for_want_of_a_vector_clock` is an expected failure.

**What is left.** An item that no copy has may have been made of anything, in cells of which no copy knows, and a checkpoint does not say what arrived. The copies of today cannot tell.
Cells could: by keeping the latest 256 departures with their Lamport clocks, and the clock of the last that was dropped. That changes what every transfer carries, and was not tried.

Since then a cell that is set back keeps its writings, and cargo that can be traced empties nothing: see [bug 406](bug-406-long-set-back.md#short-visits-over-days).

## Since then

Tracing and the limit of five minutes are gone, with the tests of them that this page names: [a successor is one cut](successor-is-one-cut.md).

A world of up to 2,000 cells is now cut every few minutes, and `refound` goes back to the hosts' images: see [fresh sets](fresh-sets.md). What is left is a world that was never cut.
