# Bug 228: on thin uplinks a busy cell never replaces its lost voters

**Found by** a tester: twenty players in one cell, each with `--max-upload 400kbit`, and three voters killed.

**How it showed.** The group admitted three learners, dropped them after 30 s, admitted the same three again, and so on. It stayed at six voters for as long as anybody watched. Play went on, so nobody was warned.

**The cause.** A long image takes only what the players leave over, which may be a twelfth of the line. But every clock ran from when it was queued, and took it to go at 50 kB/s:

- After 9 s the coordinator queued another behind it.
- After 20 s the recruit, who is no longer invited once it is admitted, gave up its seat.
- After 30 s it was dropped as stuck, and the image for its new seat waited behind all those for the old one.
- After 2,400 entries the coordinator no longer kept those that follow the image.

**The fix.** The coordinator's clocks for a member stand still while the transport has an image for it that waits only for our own uplink (`Debt::note_hold_up` in `group/src/replication.rs`). So no second one is queued, and a member that really
makes no progress is still dropped. Meanwhile it gets a heartbeat every 5 s, which renews its seat, and four times as many entries are kept for it. Images go no faster than they did.

**The tests,** in `repairs::`: `a_busy_cell_on_the_thinnest_uplinks_replaces_three_voters` and `_four_voters`, `a_small_crowd_on_thin_uplinks_replaces_three_voters`, `a_crowd_on_thin_uplinks_replaces_four_voters`.
Without the fix the second and third are not whole after four minutes. With it, all are after 26 to 63 s.

**The cost.** Up to 9,600 entries in a coordinator's memory. The entries that a recruit has missed go ahead of events, as any member's do, so on a line that is nearly full the players wait once for each recruit: up to 3 s in simulation.

**A tester of the fix** saw six voters still after 200 s, in one round of eleven, while the cell kept changing hands. No figure is promised for a repair, but GUARANTEES.md says that a lost voter is replaced. In simulation a somewhat busier cell
was not whole after 400 s: its events overran whichever line coordinated it, so it was handed on every second or two. Each handover forgets the recruits, and an image that is on its way is often in vain.

**The second fix.** A coordinator that has handed a short group over for want of uplink keeps it if it has it again 45 s to six minutes later, unless a voter has a much stronger line (`HOLD_FOR_REPAIR` in `host/keeper.rs`).
The test is `a_cell_that_overruns_each_voter_in_turn_…`. Three voters lost, 400 kbit/s, one simulated run each:

| players | actions a second, each | whole after, before | now |
| --- | --- | --- | --- |
| 20 | 1.5 | 59 s | 68 s |
| 20 | 2 | 163 s, 69 s | 205 s, 111 s |
| 20 | 3 | 88 s, 166 s | 198 s, 181 s |
| 20 | 4 | not in 400 s, twice | 178 s, 183 s |
| 14 | 6 | not in 400 s | 143 to 193 s in six runs |
| 30 | 2 | 316 s, not in 400 s | 233 s, 193 s |

So it costs time where the handovers would have ended well, and there a player waits over 5 s up to two more times. A coordinator whose line turns bad in those minutes hands over only to a much stronger one.
The tester's own round was not traced, and was not run again.

**The third fix.** Where the players left nothing of any voter's line, the group stayed short. We took it that the images did not get through, but a count showed that none had ever been queued: the coordinator never
got as far as a recruit. Lookups were guaranteed a twelfth of the line, reckoned as if each datagram were full, and got about a quarter of that. Their trickle now goes by bytes (`link/src/transport/scheduler.rs`).
`so_does_one_whose_players_leave_nothing_of_any_line` passes. The cell's announced rate came in at the same time, and the two were not measured apart.

**What is left.** Such a repair still takes over four minutes.
Having every member keep the entries that follow a recruit's image made slow repairs up to three times as quick, but the players then waited 15 s while it caught up, so it was not kept.
