# 249. Two pauses of one voter slowed the next failover

**Found by** the check of every promise, on real processes. It was what [128](bug-128-a-pause-slows-the-next-failover.md) had left.

**How it showed.** Voters were paused twice, some seconds apart, and then the coordinator was killed. It was replaced after 2.3 to 4.1 s, not 1.

**Cause.** A lapse counted in full, as a sign of starvation, if any earlier one was still remembered, which is for eight seconds.

**Fix.** What marks a starved peer is that it is never punctual for long. A lapse that follows two punctual seconds counts as a first one (`link/src/lateness.rs`).

**Test.** `small_worlds::nor_do_several_that_are_seconds_apart`: 5.5 s without the fix, against 2.5 with no pause.

**Cost.** A peer that loses long stretches with over two punctual seconds between them is given less patience. One that is paused again within two seconds is taken for starved, as is meant.
