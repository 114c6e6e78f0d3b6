# 36: a handover to a sole voter aborted the peer

**Found by** the review at `ac880b5`.

**How it showed.** Random stories of a group hit an assertion in `raft`.

**Cause.** A sole voter wins at once, and Raft insists that a winner's log is on disk. `take_over` did not wait for that, as an ordinary campaign does.

**Fix.** It waits. **Test:** `a_sole_voter_takes_over_while_it_writes_the_last_entry`. **Cost:** one write, in that case alone.

Three more faults of a handover had been found by reading. Each proved real:

| what was wrong | the fix | test |
| --- | --- | --- |
| Raft opened the cell again if the successor's removal committed meanwhile. | The group goes by its own record of the handover. | `a_handover_stands_though_the_successors_removal_is_committed_meanwhile` |
| A successor with dead entries took them for the last one, and deposed the coordinator with a log that could not win. | It compares the epoch too. | `a_successor_does_not_take_a_dead_entry_for_the_last_one` |
| Any member could order a handover, even one without a vote. | It must come from the epoch's coordinator. | `only_the_coordinator_can_hand_over` |
