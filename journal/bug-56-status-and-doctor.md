# Bug 56: `doctor` passed dead worlds, and `status` asked for the wrong friends

**Found by** the review at `ac880b5`.

**How it showed.** Of five friends, four crashed and one of those rebooted. The survivor asked for one more, who came, and nothing happened. Where all voters were online
and the cell was dead all the same, `waiting` was empty and `doctor` exited 0.

**Cause.** A cell was judged by how many voters could be reached. A stall for which nobody could be named was left out.

**Fix.**
- *A stall is reported whatever its cause.* That is a player who has been unable to act for eight seconds, or a replica that has waited so long and seen no commit
  (`peer/src/player/hold.rs`, `host/stalls.rs`). `waiting` has a `cause`, which may be `unknown`.
- *Voters are counted by what they can do* (`group/src/lack.rs`). A member notes who has said that it is vacant, unconfirmed or suspended, and works out by the restart rule how many must come.
- *Members tell players who have no replica,* when those ask for the coordinator.
- *A roster from before an absence is not taken for the present one.* The last to leave has all the votes, and may be anybody, so all are asked for, with "fewer may do".
- *`doctor` waits* for up to ten seconds while the peer cannot yet tell a stall from an election. A damaged log counts as made up for when nothing waits, and not when the player remembers a cell.

*A wrong guess:* that a follower whose entries wait is in a stalled cell. In one swarm run of thirty it had only been removed, and not told. A coordinator that commits nothing resigns, so a follower waits for that.
Another was that a hold ends when the cell answers. Swarm seed 92 caught `status` silent while the client still had only a stale view, so it ends when subscribers have a current one.

**Tests.** `stalls::` among the simulator's stories, and `a_damaged_log_is_made_up_for_…`. Every swarm run demands that a held player is told and that a sound world reports nothing, and
`swarm/tests/advice.rs` that those who are asked for suffice.

**Cost.** Two more kinds of message, sent only while a cell has no coordinator. `doctor` takes two seconds when something waits, and up to ten on a peer that has just started. A peer that has been away asks for more friends than it may need.

**What no peer can know.** Whether an absent friend has rebooted, and who was given a vote while it was away or cut off. It asks again once it has learned that. [No design can do better](unavoidable.md).
