# A damaged log took a frozen cell's sound pages with it

**Found by** a tester (a model). The last of three voters had a bit flipped in its log, and then erased about 40 pages that nobody else had.

**Cause.** The chunks of a log that was set aside were kept only for groups of one or two.

**Fix.** They are kept for every group, for as long as that log is.

**Nearby.** Names in `copies/` and `damaged/` were never synced, nor was a chunk that had to be copied for want of links. Now they are, at one more sync for each file in `copies/`.

**Cost.** They count towards `--max-disk` until the owner deletes `log.damaged`, even once the cell has gone on.

**Tests.** `disks::a_log_that_was_set_aside_keeps_its_chunks_…`, and `copies::tests::a_copy_counts_as_kept_…`. Both failed before.
