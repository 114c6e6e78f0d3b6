# Bug 123: a seat that was taken back forgot a lost chunk

**Found by** a tester of the operator's tools, on real processes, while attacking the fixes of bugs [13](bug-13-damaged-log.md) and [15](bug-15-lost-chunk-stops-recruiting.md).

**How it showed.** A cell lacked one chunk, and its voter took its seat back after a damaged log. It then raised no `chunk_lost`, and did not take up the file when that was put into `chunks/`.

**Cause.** A loss is remembered only while the chunk is pinned. An image's pins end before its replica's begin, and only a replica that was read at the start looked for what it lacked.

**Fix.** A replica looks for missing chunks whenever it is made, and whenever an image replaces its log.

**Test.** `chunks::a_seat_that_is_taken_back_goes_on_missing_a_chunk_that_nobody_has`.

**Cost.** A lost chunk is asked for once more after each image.
