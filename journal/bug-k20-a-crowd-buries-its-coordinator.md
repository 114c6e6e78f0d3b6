# K20, K21. A crowd buried a coordinator that was short of processor time

**Found by** the live run of 40,000, whose logs were not kept. **Mended in part.**

**How it was shown.** The simulator now has a processor that has time for only so many datagrams (`Sim::starve`). Sixty players stand in one cell, whose coordinator handles 3,700 a second, and then every peer gets 500.
The coordinator's time then went to pings and to questions where the cell is, about 400 a second, since every answer was overdue.

**Fix.** A peer already tells its partners how much time it has lost. Nobody now probes or asks after a starved peer more often than once in that time, and a starved peer raises no alarms.

| share of lines saved within about 2 s, in four steps of 10 s; one seed | |
| --- | --- |
| Before | 6, 28, 53, 73% |
| Only a starved peer itself holds back, and gives what it has sent as its uplink | 5, 16, 0, 0% |
| **Others hold back too** | 8, 55, 80, 91% |
| That, and every timeout grows by the time lost | 8, 60, 86, 100% |
| That, with the lower uplink in place of the timeouts | 5, 70, 100, 100% |

The last two were not kept: one seed does not show that they gain enough for another mechanism.

**K21.** A peer with no inviter and no memory told the middle cell to expect it. In a large world it no longer does. This has no test, and was not run at a size where it shows.

**What is left.** The coordinator is deposed once as the shortage begins, and stays at its limit, since duties are shared out by uplink alone.
Before the fix, 150 players who gathered on peers with 700 a second had 114 crossings refused. That was not run again.

**What one machine cannot show** is whether this was the stall at 40,000.

**Test.** `starved::a_crowd_does_not_bury_…`, which fails with starvation ignored.

**Expected to fail:** `starved::nor_does_it_stall_as_the_shortage_begins`.
The nine voters of a crowd of sixty get 300 datagrams a second. With only the coordinator at 500, one scene stalled for fifteen seconds and refused five crossings of eight, and another did not stall. The test checks no crossing.
