# Bug 108: a peer coordinated a cell, and could not find it

**Found by** a tester of the fixes to votes, on real processes.

**How it showed.** A peer expelled the only voter while its client kept asking about cells. It was handed them all, but some answered it nothing for five minutes.

**Cause.** Its route named only the expelled voter, whose word about successors no longer counts ([bug 10](bug-10-erased-on-one-word.md)), and who then said that it had no replica. The empty route stayed
vouched for. A search asked the peer's own replica only in its first round, which fell in the handover, and each retry kept that search open.

**Fix.** A search asks the peer's own replica in every round if the world is small, or if the route names no voter.

**Test.** `expulsions::a_peer_that_keeps_asking_finds_the_cells_that_it_has_taken_over_from_the_only_voter`.

**Cost.** None: the question is no packet.
