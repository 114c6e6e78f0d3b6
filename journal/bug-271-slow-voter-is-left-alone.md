# 271. A voter that was slow for a moment was left alone until it had gone

**Found by** the story of [bug 175](bug-175-many-wards-outlasted-a-visit.md), on a new draw.

**How it showed.** One of about 150 frozen cells stayed frozen, though the voter with its best log had stayed for half a minute.

**Cause.** In the rush of promises that voter's chunks came more than five seconds late. So every holder left it alone for five seconds more, though the chunks came meanwhile, and by then it had gone.

**Fix.** A late chunk ends that wait, if a deposit is being copied from its sender (`env/chunks.rs`). Recruits wait as before.

**Test.** `wards::half_a_minute_will_do_for_the_voters_of_hundreds_of_wards`, unchanged.

**Cost.** A slow voter is asked for deposits again sooner.
