# 430. After a crash, the mailbox that was shown last went backward

**Found by** a tester (a model), on real processes.

**How it showed.** A player peeked at his mailbox, at 66 other cells, and at the mailbox again. After a crash, a letter was gone from it.

**Cause.** Whether a view was news to the disk was judged by memory, which has 1,024 cells. The record has 64.

**Fix.** It is also judged by what was last written.

**Cost.** One sync for a cell that comes back into the record.

**Test.** `a_cell_that_has_dropped_out_of_the_record_…` in `player/shown.rs`.
