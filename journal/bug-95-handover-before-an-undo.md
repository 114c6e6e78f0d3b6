# Bug 95: a handover kept a demotion from being undone

**Found by** the swarm, seed 1000103725.

**How it showed.** Two of five voters lost their disks while the demotion of a third was in the log. The other three elected a coordinator, which committed it, and so had two of four. It would have
undone that (bug 20), but handed over to a better peer in the same instant. The successor's campaign deposed it, and the cell was frozen for good.

**The fix.** A coordinator that may have to undo a change tells nobody of a handover until a majority of the new voters has acknowledged that change. Otherwise it resigns as usual, and undoes it.

**The test.** `votes::a_coordinator_does_not_hand_over_while_it_may_have_to_undo_a_change`, in the group.

**The cost.** Such a handover may take one round trip more.
