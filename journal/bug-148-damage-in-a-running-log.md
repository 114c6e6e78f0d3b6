# 148. Damage to a running peer's log cost all that it saved afterwards

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One bit flipped in an old frame of a lone voter's log. It confirmed 20 more writings, while `copies/` stopped in silence and `backup` failed. The next start set the log aside, and `new --from` had none of the 20.

**Cause.** Compaction, copies and backups all read the file, though the peer had everything in memory.

**Fix.** The log keeps its records in memory, and compacts from there. Every five seconds it reads the file back, and compacts at once if that is unsound.

**Test.** `log::tests::damage_to_an_open_log_costs_nothing_…`, and `an_idle_peer_mends_its_log` in `store/tests/disk.rs`.

**Cost.** The records stay in memory, some 130 KB for the median peer, and the log is read every five seconds. Damage in the five seconds before a crash, or that the page cache hides, is found at the next start, as before.

**A tester of the fix** found that a log which was removed or renamed over went unseen, and that a goodbye did not read it. It is now opened afresh by its name, and once more at the end
(`a_log_that_is_removed_or_replaced_…`, `so_does_one_that_ends_just_after_the_damage`).
