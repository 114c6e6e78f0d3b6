# 293. A transfer that was delivered has not ended at its source

**Found by** the swarm, at seed 2003100272, in a world with thaws.

**How it showed.** `stuck_transfer`: at the final audit the root still had an avatar on its way to cell 1, "which is not frozen", and cell 1 held it.

**Cause.** No transfer was at fault. The faults had taken all six open peers for good. Five of cell 1's seven voters ran, three behind symmetric routers and two behind cones, and
a symmetric router lets its peer talk only to an open one or through one. So no four could meet, and the cell could not confirm the delivery. The judge counted voters that run, and
knew nothing of routers. The swarm did know, and had "these are open: []" in its failure to recover, but it reports a violation first.

**The wrong guess** was that it was akin to [bug 280](bug-280-finished-transfer-is-called-stuck.md), because the judge's words were the same.

**Options.**

- *Excuse the cell, as a lost majority is.* Nothing would then check that it comes back, or that the transfer ends.
- *Never draw faults that take the last open peer.* That changes the seeds, and real worlds do lose theirs.
- *Call any cell without a coordinator frozen.* A bug that stops elections would pass.
- **Taken:** the judge is told each peer's router, and counts a cell as frozen only if no code could do better (`judge/src/hosts/routers.rs`). The swarm then starts one open peer,
  no voter if it can help it, and demands the whole recovery (`swarm/src/open_peer.rs`).

**Tests.** `a_transfer_to_a_cell_whose_voters_cannot_meet_…` in the swarm's `seeds.rs`, and three in `open_peer.rs`.
