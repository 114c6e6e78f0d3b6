# 148. Damage to a running peer's log cost all that it saved afterwards

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One bit flipped in an old frame of a lone voter's log. It confirmed 20 more writings, while `copies/` stopped in silence and `backup` failed. The next start set the log aside, and `new --from` had none of the 20.

**Cause.** Compaction, copies and backups all read the file, though the peer had everything in memory.

**Fix.** The log keeps its records in memory, and compacts from there. Every five seconds it reads the file back, and compacts at once if that is unsound.

**Test.** `log::tests::damage_to_an_open_log_costs_nothing_…`, and `an_idle_peer_mends_its_log` in `store/tests/disk.rs`.

**Cost.** The records stay in memory, some 130 KB for the median peer, and the log is read every five seconds. Damage that comes in a run's last five seconds, or that the page cache hides, is found at the next start, as before.
