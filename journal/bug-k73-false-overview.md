# K73. One liar alters the overview (open)

**Found by** a reader of the code, which is a model.

**How it shows.** A peer with `InventFrozen` has a working root shown as frozen. That much is mended.

**What no quorum mends.** A frozen cell has no majority to speak for it, and may have one voter online. So one peer's word must be enough to list it. And a peer's release is its own word in any design.
That covers neither a cell that answers, nor what a liar says of other peers' cells and releases.

**Mended in part.** The watcher asks each listed cell for an audit (`overview/checks.rs`). It strikes the cell if that is answered, and a second voter follows the one who answered.
The second is there so that one lying voter cannot hide a frozen cell, which no test tries. `false_reports::no_peer_can_have_a_working_cell_shown_as_frozen` was the expected failure, and passes.

**Cost.** While a cell is frozen, a fresh overview takes two seconds more, and up to sixteen searches that find no coordinator. A working cell that is named commits an entry.

**Still open.** An unborn cell does not answer, and stays listed: `no_peer_can_have_an_unborn_cell_shown_as_frozen` is expected to fail.
By reading: sixteen silent cells use up the checks, so a working one can be shown behind them. The count of unnamed cells is not checked, and a client that cannot wait gets the unchecked list.
Two independent walks would show a liar that hides cells or shifts releases, at twice the packets. That was not attempted. [The bounds](overview.md#what-one-liar-can-do) are as they were.
