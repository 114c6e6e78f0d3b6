# 189. A lost last sector passed for a torn write

**Found by** a tester of the fix of [bug 141](bug-141-damaged-last-write.md), on real processes.

**How it showed.** A lone voter's power was cut, and the sector of its last write was damaged. It opened with no alarm, lacked 21 of 39 saved writings, and gave their versions out again.

**Cause.** The second write of bug 141 is small, and lies in the same sector as what it vouches for, with up to fifty earlier commits. So no sound frame lay behind the damage.

**Fix.** Each commit also writes, at the start of the next sector, how far the log was durable before it. A start, a backup and salvage all look for that.

**Test.** `log::tests::a_lost_last_sector_does_not_pass_for_a_torn_write`.

**Cost.** Each fsync covers one more sector. The log is no longer for it.
