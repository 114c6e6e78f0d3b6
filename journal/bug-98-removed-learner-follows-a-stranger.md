# Bug 98: a removed learner kept its old replica, and so could never be recruited again

**Found by** the swarm, seed 1000101421.

**How it showed.** Among ten peers a group stayed at eight members. The two others had replicas from earlier seats, and refused every invitation.

**The cause.** A learner had heard from a coordinator who was not in its old roster, and was then removed. Such a stranger's word erases nothing (bug 10), but it was ignored altogether. So the learner
went on taking it for its coordinator, and never looked whether the group had gone on without it.

**The fix.** A member that is told so by its coordinator no longer follows it, and is then an orphan like any other.

**The test.** `reconfiguration::a_removed_member_does_not_go_on_following_a_coordinator_that_it_never_knew_as_a_member`, in the group.

**The cost.** None.
