# 17: goodbyes that overlapped froze cells

**Found by** the review at `ac880b5`.

**How it showed.** Friends who quit within a few tenths of a second kept their votes, and whoever stayed could not play. Of 20 peers, 13 that quit in a second froze cells too.

**Causes.** `shed` counted leavers as gone, so it saw no majority to shed them with. A goodbye ended after 1.6 s whatever was left to do. And a leaver would not stand,
recruit or serve a chunk, so a group whose voters were all leaving could do nothing.

**Fix.**

- Leavers count as answering, and vote each other out. The dead are shed first, while that majority lasts. Where fewer than three voters stay, leavers keep their copies.
- A leaver stands for election, last in line. As coordinator it promotes or recruits somebody who stays, and hands over. Its chunks are asked for if no other holder is fit.
- It also sheds those who began to leave before it did, so the last to quit can open the world alone. Those who quit at the same moment all keep their votes.
- A goodbye that overlaps another lasts up to 19 s, while a group that can still change counts on its vote and somebody is there to have it (`peer/src/env/goodbye.rs`).
- One that leaves with a vote that is needed logs a warning.

**Tests.** `friends_who_quit_together_leave_their_votes_with_whoever_stays`, `goodbyes_of_most_of_a_large_world_freeze_no_cell`, `goodbyes_just_after_a_death_shed_the_dead_first`,
`the_last_to_quit_opens_the_world_alone`. `goodbyes_that_leave_nobody_behind_are_soon_over` shows that the longer stay is not taken in vain.

**Cost.** Quitting may take twenty seconds, so the launcher waits 22 and the service 25. The shell's own deadline, for a peer that hangs, is 19.5 s for every goodbye.
Windows ends a process five seconds after a log-off, and the lab's scenarios still kill a leaver after two, which is then a crash.
