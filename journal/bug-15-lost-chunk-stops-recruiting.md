# Bug 15: one lost chunk stopped a cell from recruiting

**Found by** the review at `ac880b5`.

**How it showed.** A cell with a mural that nobody had kept one voter among three friends, and that voter's goodbye froze it. `doctor` saw nothing.

**Cause.** A recruit and an image waited for every chunk. Each "I lack it" also made the asker shun the holder, which starved its other copies.

**Fix.** A copy notes who lacks what, and asks that holder for the next chunk. It goes on without a chunk once every running holder has said that it lacks it, *and* the peer that named the chunk has. So a
partition gives up nothing. The chunk stays pinned, is asked for again every half minute or so, and raises the alarm `chunk_lost` for as long as it is missed (`env/losses.rs`).

**In a thaw** a deposit waited for every chunk too. A voter that is online alone cannot tell a chunk that nobody has from one that eight absent voters have, so the custodian collects that.
A promise names its voter's *gaps*, and counts only once it has filled all those of the best log that it can. The successor starts without what all six lack. One of the other three may have it,
so a superseded replica is kept for as long as it has a chunk that the successor lacks, and is asked for it at once.

An earlier attempt was dropped because its story ended frozen. That story could not pass: it asked the judge, to whom a cell is frozen while its voters lack a chunk.

**Tests.** `chunks::a_cell_with_chunks_that_nobody_has_is_replicated_without_them_and_raises_an_alarm`. In `thaws`: `a_cell_thaws_though_nobody_has_one_of_its_chunks`,
`a_successor_has_a_chunk_that_only_one_of_those_who_promised_had` and `a_voter_that_comes_after_the_thaw_keeps_its_replica_until_the_successor_has_its_chunk`.

**Cost.** A new value of `trouble`. If the only holder is offline, the group may replace it, or be thawed without it, and gets the chunk only if that peer returns while it still has it.
The formats of messages and of a cell's state have changed.
