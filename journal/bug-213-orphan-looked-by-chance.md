# 213. A replica that had been left behind could take minutes to find that out

**Found by** the swarm, seed 1001304861.

**How it showed.** A friend came back with an old folder, and one of its replicas had no two fellows left to tell it that it had been removed. A minute and a half later it still had that replica, and `status` still called the
folder a copy, in a world that was sound.

**The cause.** A replica that has had no coordinator for 30 s looks up its cell. It did so with a chance of one in three on each tour of the replicas, so there was no bound on the wait.

**The fix.** It does so on every third tour, and the cells take turns (`host/orphans.rs`).

**Test.** `repairs::a_peer_whose_fellows_have_all_gone_…` fails without the fix.

**Cost.** None: there are as many lookups as before.
