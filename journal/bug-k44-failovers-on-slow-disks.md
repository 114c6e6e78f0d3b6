# K44. On very slow disks a failover outlasts an action

**Found by** [a scenario](slow-disks.md). **Not mended,** and no code was tried.

With syncs of 2 s everywhere, an action is saved in 2 to 4 s. One that is sent as the coordinator dies is `unknown` after 10 s, and the player next saves after 18 and 20 s, on two seeds. That is more than the mean of 13 s that was known.

Votes and commits each wait for syncs, and timeouts grow with them. How the seconds divide was not traced.

**Test.** `long_waits::a_failover_on_disks_…` is expected to fail.
