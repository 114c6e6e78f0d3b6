# K10. A thaw leaves out a chunk that an absent voter has

**Found by** a review of the known issues. **Not changed.**

It takes a page or mural that all six promisers lack, and that none of their logs can make. The chunk stays named in the cell, and the new group raises `chunk_lost` and goes on asking for it.

We meant to have a returning voter offer it sooner than it becomes an orphan. The test for that passed without the change, so the change was dropped: a voter that came for 25 s had its chunk fetched.

No thaw can have bytes that are only on a disk that is away. It could wait for that voter, but then one damaged page would keep every avatar in the cell frozen, and the page would be no less absent.

**Tests.** `thaws::that_voter_need_stay_no_longer_than_one_who_promises`. `thaws::a_successor_has_that_chunk_while_its_only_holder_is_away` is expected to fail.

## Holders that run

A second reader asked about a former voter, and a friend's `copies/`. The 40 known peers nearest the cell were asked already, and `thaws::a_successor_has_a_chunk_that_only_a_former_voter_still_keeps` now shows that.
But a friend answered only from its own store, and read its copies only for itself. In a small world it now looks there when it is asked for a chunk that it does not know, and serves it at the next asking.
The test is `chunks::tests::a_chunk_that_only_the_copies_…`. It was not tried on real processes.

## Holders that are far from the cell

A peer that misses a chunk now also looks up a random key every twenty seconds, and asks the sixteen peers around it. That is one lookup for the whole peer, however much it misses, and none while it misses nothing.
A peer of a world that has grown looks among its old copies too.

Nine replicas ask 144 strangers in a round. So by calculation one holder is found in half a minute among 200 peers, and in an hour and a half among 40,000, or twice that if only its copies have the chunk. Former voters are near the cell, and are asked at once as before.
Asking everybody at once would be quicker, but one chunk that nobody has would then cost the world 40,000 handshakes at each try.

**A wrong guess.** The search first began only at a peer that knew 40 others, since one that knows fewer asks them all. But a routing table has 32 neighbours and one contact in each slot beyond, so it is short of 40 in a world of 80, and the story failed as before.

**Test.** `thaws::so_it_has_one_that_only_the_peer_farthest_from_the_cell_keeps`, among 90 peers. Without the search the chunk is still missing after 300 s.
