# One power cut that tore three voters' writes closed their world

**Found by** a tester (a model). All three logs were set aside.

**Cause.** The fix of 405 padded frames only while a group could not do without the peer. Also, a start wrote an unsealed last frame again in place, so a second cut could tear an acknowledged commit.

**Fix.** Every frame is padded. A start that finds no seal compacts into a new file, and writes in place only if that fails, as on a full disk.

**Cost.** Every commit takes at least 4 KB, so a small log is compacted after some 500. Compaction is due by size, so the log's share of `--max-disk` is as before, and in the long run it writes no more than the commits did. The scrub reads 256 KB at a time, not 64. A start after a power cut may write all records once. No time was measured.

**Tests.** In the store's `log::faults`: `a_write_that_spoils_its_first_sector_…` and the two after it. In `log::tests`: `a_start_writes_an_unsealed_commit_again_…`.
