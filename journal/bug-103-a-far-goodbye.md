# Bug 103: the only voter's goodbye was cut short among far friends

**Found by** a tester of the fixes to votes, on real processes. The roll call of [bug 16](bug-16-promoted-without-a-replica.md) had made it likelier.

**How it showed.** With no fault, and a round trip of 260 ms or more, the always-on peer left with its votes after 1.6 s, and the friend who stayed could not play.

**Causes.** To hand on the only vote takes some seven round trips, and only a goodbye that overlapped another could stay longer. Beyond 600 ms the handover also ran out before the new voter's
first answer came, which undid its promotion, again and again.

**Fix.** A goodbye also stays while a cell would stop without it and a member is there to have the vote. A far pair settles before its coordinator hands over.

**Test.** `votes::the_only_voter_stays_until_a_far_friend_has_its_votes`, with 100, 200 and 400 ms of delay on each line.

**Cost.** Such a goodbye takes more than its two seconds, and at most twenty. It could not keep both halves of that promise, and an open world matters more.
