# 451. A departed peer kept its votes for 14 s

**Found by** the tester of [450](bug-450-goodbye-starves-behind-turns.md). It was in no release.

**How it showed.** One of four friends with 300 cells on 3 Mbit/s went, and another crashed five seconds later. Some 220 cells froze. The last release had shed the first in two seconds.

**Cause.** Turns were sized for groups of eight, and shedding had no more of them than any other upkeep.

**Fix.** The line counts for more where groups are smaller, so that world now takes no turns at all. Shedding gets four times as many, since its cost falls on the coordinator's own uplink, whose queue it sees.

**What is left.** Eight friends with 1,000 cells on 1 Mbit/s need 121 s to shed one of them, where they needed 160. The last release stopped saving there.

**Test.** `many_cells::on_an_ordinary_line_a_dead_friend_loses_its_votes_before_the_next_dies`, which fails without the fix. The tester's script held once.
