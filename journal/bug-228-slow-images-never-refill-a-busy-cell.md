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

**What is left.** An image is often in vain if the cell changes hands while it is on its way, since the next coordinator lacks the entries that follow it. On lines so full that coordinators change all the time even with no voter lost,
the group was still whole in every run, but after up to 210 s, and a player waited up to 7 s (5 s with none lost). Having every member keep those entries for a recruit made that up to three times as quick, but the players then waited 15 s while it caught up, so it was not kept.
