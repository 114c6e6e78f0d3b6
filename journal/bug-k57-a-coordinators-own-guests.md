# K57. A coordinator fills its group with its own guests

**Found by** [the design of mandates](mandates.md). **Not mended.**

**Why no design can once everybody else has left.** In one past a player invites four friends, the other voters leave for good, and the group must recruit the four or die. In the other, the four are that player's own keys.
Every message is the same in both. Only somebody who vouches that two keys are two people could tell them apart, and a world has no such authority.

**Not covered.** The argument needs the others to leave, with nobody else to recruit. The lab's liar needs neither: it removes voters who are well, down to five, and passes over willing strangers.
Followers could refuse a change that gives one branch the majority while they see outsiders online. They see other peers than the coordinator does, so that needs a way out, such as a second voter proposing the same.

**Test.** `unguarded::a_coordinator_cannot_give_its_own_guests_the_majority` is expected to fail. It shows the case that is not covered.

**Tried, and not kept.** Followers doubted a change that gave the sender's branch the majority while they saw three fit outsiders online. The test passed, and so did all of `guests`.
But honest changes were doubted 66 times in `a_large_world_in_which_nearly_everybody_came_by_one_invite_has_whole_groups`, and 390 times in `nobody_loses_a_vote_because_a_member_who_would_get_none_lags`, repeats included.
By reading, a liar would get past it by leading with one of its guests' keys.
