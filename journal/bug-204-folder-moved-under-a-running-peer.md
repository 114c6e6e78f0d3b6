# 204. A peer whose folder was moved confirmed into nothing, or wrote over another folder's log

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A lone voter's folder was moved to another disk while it ran. Twenty more writings were answered `saved`, and all were gone. When another world's folder was given the name, the next compaction replaced that world's log.

**Cause.** The peer writes by path. Only the reading back of [bug 148](bug-148-damage-in-a-running-log.md) asked whether that was still its folder, and its failure stopped nothing. Nor did a damaged log that could not be written again.

**Fix.** Every commit, every chunk that is stored or erased, and every change to `copies/` first checks the folder's identity (`store/src/place.rs`). While it is away the disk counts as stalled, and it goes on when the folder is back. A log that is known to be damaged takes no commit until it has been written again.

**Test.** `nothing_is_confirmed_or_written_elsewhere_while_the_folder_is_away` in `store/tests/disk.rs`, and `log::tests::nothing_is_committed_to_a_damaged_log_…`.

**Cost.** One `stat` for each write. A copy that is taken of a running peer's folder is still as old as the moment when its log was read.
