# Bug 191: a coordinator went by the lineage from before a peer's restart

**Found by** the swarm, seed 400604, which excused it for a while.

**How it showed.** A peer lost its log and was admitted anew, nearer to the founder. It was then the outsider that a group lacked, but was never recruited, and the group stayed as it was for good.

**The cause.** The last lineage that a peer has shown counts, but nobody who had one ever asked again.

**The fix.** After a peer's restart, its lineage is in doubt until it shows one. A coordinator asks such a member at once, and such a neighbour of the cell in its slow round. Meanwhile the old one counts.

**The test.** The swarm's kept scenario `400604-19.toml`: the same faults with other draws, since the seed's own had shifted.

**The cost.** One question and one lineage for each restart and coordinator, unless it has been shown anyway.
