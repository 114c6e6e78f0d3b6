# 194. One of a pair did not take its seat back in a large world

**Found by** a developer, with the faults of swarm seed 401082 on another draw.

**How it showed.** Half of the peers leave and four disks are emptied, which takes the majorities of three cells for good. A fourth is down to two voters. Both run, but one has lost its disk and never takes its seat back,
so that cell stayed frozen too. Nothing was lost or forked.

**The cause** had nothing to do with the lost cells. A seat is returned only by a peer that is known as a voter (`host/lost_seats.rs`), and only in a small world did the loser try to find that out. In a large one it
knew only if it happened to have other business with the cell.

**The fix.** When an admitted peer that seeks a coordinator calls a seat that this peer lacks, this peer searches for the cell. The proof that it needs is the same as before. A coordinator's calls prompt no search, so a
peer that is simply being replaced does not look up every cell that it had.

**Test.** `lost_seats::one_of_a_pair_takes_its_seats_back_in_a_large_world_…` fails without the fix. The scenario that was an expected failure passes, and is kept as `tests/failed/401082-20.toml`.

**Cost.** A peer that has lost its disk searches for those of its former cells that have no coordinator, until it has a route to each.
