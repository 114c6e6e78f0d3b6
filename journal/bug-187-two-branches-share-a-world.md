# Bug 187: two branches that share a world kept its groups at seven voters

**Found by** the swarm, seeds 401912, 2000400377, 2000400380 and 2001200071.

**How it showed.** The founder had gone, and everybody else had come by one of two invites. Groups had nine members and seven voters, four of one branch and three of the other. Play went on.

**The cause.** Of nine members one branch has five, and that was always the one to be held to a minority. The other then had the majority, so two votes were withheld for no gain. Where a guest with many peers
happened to have four seats, the rule even gave him the majority. The swarm demands more voters wherever they would end no minority.

**The fix.** The branch that is held is the one with more peers online, whatever its seats (`placement/minority.rs`). If it has four, all nine vote. If it has five, the group swaps one of them for a peer of the other
branch, and makes no swap that would undo that (`host/recruiting.rs`). A branch that is a minority already counts for a fifth more, so that two of about one size do not take turns.

**The tests.** `outages::two_chains_of_guests_have_nine_voters_…` was an expected failure. `of_two_chains_of_guests_the_longer_has_four_votes_…` also shows that the seats come to rest.

**Cost.** One more copy of a cell where the larger branch had five seats, and again if the other outgrows it. A guest with fewer peers than the friends who came by one invite now has the majority in all their groups if he has
five, where he had it in some. `status` warns of that as before.
