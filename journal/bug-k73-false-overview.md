# K73. One liar alters the overview (open)

**Found by** a reader of the code, which is a model.

**How it shows.** A peer with `InventFrozen` has a working root shown as frozen. `no_peer_can_have_a_working_cell_shown_as_frozen` is expected to fail.

**What no quorum mends.** A frozen cell has no majority to speak for it, and may have one voter online. So one peer's word must be enough to list it. And a peer's release is its own word in any design.
That covers neither a cell that answers, nor what a liar says of other peers' cells and releases.

**What would narrow it.** The watcher could ask each listed cell for an audit, and strike those that answer. Two independent walks would show a liar that hides its range's cells or shifts its releases, at twice the packets.
Neither was attempted. [The bounds](overview.md#what-one-liar-can-do) are as they were.
