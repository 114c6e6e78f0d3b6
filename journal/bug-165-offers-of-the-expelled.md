# 165. An expelled peer filled a friend's disk with offers, and hung it

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** An expelled peer passed for the only host of unborn cells, and offered seats in them. Two offers had 391 MB of junk stored in 45 s.
Sixty, of 16,384 made-up chunks each, cost 85 s of processor time. It is bug 48 by another door.

**Cause.** Each list of chunks was bounded, and their sum was not. Each chunk that was pinned moved half of one table for all cells. Nothing bounded what is copied on the word of the expelled.

**Fix.**

- All the expelled together can have 64 MB copied in one run of a peer, by offers, images or deposits (`host/bequests.rs`).
- One peer's open offers name 32,768 chunks between them. A list of over 2,048 is charged to its sender's allowance.
- A list is pinned, and unpinned, in one pass over the table.

**Tests.** `impositions::the_expelled_can_hand_on_a_large_cell_but_not_fill_a_disk` and `one_peers_offers_name_only_so_many_chunks_between_them`.

**Cost.** An expelled peer that alone has over 64 MB hands the rest to another peer, or to this one after a restart. A liar can use that room up first.

**Left.** Once it has seated a peer, it is a lying coordinator of that cell, and can fill its log.
