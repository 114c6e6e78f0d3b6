# U13. Marbles' peers lost each other, in a test

**Found by** CI, which refused a piece of work for it, and traced by a tester (a model). `a_bug_in_the_rules_ends_no_peer_…` hung at its last action in 2 runs of 60.

**Cause.** The test's. It restarted three peers in turn, each on a new port, with no DHT and no LAN. It waited for "2 contacts" after each, but that counts remembered ones, so the wait held at once.
A peer that was killed before it had stored a friend's new address knew only dead ones, and nobody knew its own.

**Fix.** A peer keeps its ports, on a loopback address of its own, so no other test takes them while it is down. The wait is for `partners_up`, which counts only peers that have been heard in this run. Two process tests had the same wait, and now have that one.

**Not taken.** Keeping the new ports, and waiting until they are on every disk. A changed address is saved only with the periodic chores, so the test would have waited for those after each restart.

**Shown by** `cargo xtask repeat real-time a_bug_in_the_rules --times 50`. All fifty passed on a machine with a load of 40.
