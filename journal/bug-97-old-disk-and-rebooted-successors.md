# Bug 97: an old disk never asked the voters who were waiting for it

**Found by** the swarm, seed 1000100359.

**How it showed.** One of three voters came back with a disk from before it knew the other two, who had both rebooted. All three ran, and stayed unconfirmed for good.

**The cause.** An unconfirmed member asks whoever calls with a later roster, but did not if the call was itself a request to be confirmed. That is all that rebooted voters send.

**The fix.** It asks those too.

**The test.** `restarts::a_disk_that_knows_no_other_member_is_confirmed_by_successors_who_have_rebooted`, in the group.

**The cost.** One more message in that case.
