# Bug 15: one lost chunk stopped a cell from recruiting

**Found by** the review at `ac880b5`.

**How it showed.** A cell with a mural that nobody had kept one voter among three friends, and that voter's goodbye froze it. `doctor` saw nothing.

**Cause.** A recruit and an image waited for every chunk. Each "I lack it" also made the asker shun the holder, which starved its other copies.

**Fix.** A copy notes who lacks what, and asks that holder for the next chunk. It goes on without a chunk once every running holder has said that it lacks it, *and* the peer that named the chunk has. So a
partition gives up nothing. The chunk stays pinned, is asked for again every half minute or so, and raises the alarm `chunk_lost` for as long as it is missed (`env/losses.rs`).

**Still open: a thaw.** A deposit waits for every chunk, so a frozen cell with a lost chunk does not thaw (`thaws::a_cell_thaws_though_nobody_has_one_of_its_chunks`). Letting a voter
leave out what it lacks was considered, and not built: it is often online alone, so it cannot tell a chunk that nobody has from one that eight absent voters have. The custodian would
have to collect that from the promises.

That was then tried: each promise names what its voter lacks, and a chunk is left out once *every* voter has named it. Its story still ended frozen, for a reason that was not traced, and it was
dropped. It would also have taken nine voters, not six. Six cannot show that the other three lack the chunk, and one of those erases its replica when it meets the successor. To go on after six, a
superseded voter would have to keep its chunks until the successor says that it has them.

**Test.** `chunks::a_cell_with_chunks_that_nobody_has_is_replicated_without_them_and_raises_an_alarm`.

**Cost.** A new value of `trouble`. If the only holder is offline, the group may replace it, and gets the chunk only if that peer returns while it still has it.
