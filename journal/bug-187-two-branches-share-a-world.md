# Bug 187: two branches that share a world keep its groups at seven voters

**Found by** the swarm, seeds 401912, 2000400377 and 2000400380.

**How it showed.** The founder had gone, and everybody else had come by one of two invites. Groups had nine members and seven voters, four of one branch and three of the other. Play went on.

**The cause.** Of nine members one branch has five, and it is held to a minority. The other then has the majority, so the two votes are withheld for no gain. The swarm demands more voters wherever they would end no minority.

**Not mended.** The rule is there so that a guest with many peers cannot outvote a few friends, and the peers cannot tell that from two large branches. Such a group survives three failures where it could four.

**The test.** `outages::two_chains_of_guests_have_nine_voters_once_their_founder_has_gone` is expected to fail.
