# 247. Cells whose logs one voter had were not thawed, though it stayed half a minute

**Found by** the story of [bug 175](bug-175-many-wards-outlasted-a-visit.md), on a new draw.

**How it showed.** 13 of about 150 frozen cells stayed frozen. They lay close together, and had the same two voters among those who stayed.

**Cause.** Three. Each holder fetched that voter's chunks one round trip at a time, so the last deposits were under way when it left. A holder that had said yes and then died kept its place for the whole visit. And a voter that took the leavers to be still there asked for its release, which ended the round of their early promises.

**Fix.** A holder asks for up to four small chunks of deposits at once. One that is down makes way for the next. A release waits for up to eight seconds while a deposit is under way that others' promises need.

**Test.** `wards::half_a_minute_will_do_for_the_voters_of_hundreds_of_wards`, unchanged. It still failed with the last two alone, which were not tried apart.

**Cost.** A majority that returns during such a deposit may resume up to eight seconds later. Since [bug 267](bug-267-release-waits-eight-seconds.md) that is so only if one of those who promised has left.
