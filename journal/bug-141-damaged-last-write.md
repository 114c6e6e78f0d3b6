# Bug 141: a lone voter's damaged last write passed for a torn one

**Found by** the swarm, seed 1000400276.

**How it showed.** A lone voter saved an action, its power was cut, and the write that held the action was damaged. The only friend who had it was away. The voter opened without the
action, and gave its version out again. [Bug 94](bug-94-last-write-of-a-lone-voter.md) had mended this only for a friend who is in reach.

**The cause.** The log tells damage from a torn write by a sound frame behind it. The empty frame that follows each commit is not synced, and neither is the rollback counter, so a power cut
takes both. Other voters make up for a last write that is dropped, but a lone voter has none.

**The fix.** A coordinator that may be the only one to hold an entry counts its own copy only once a second write is durable (`group/src/ready.rs`). Damage to the last write then costs nothing
that was saved. Damage to any other is seen, and the voter takes its friends' logs and waits for its owner, as after [any damaged log](bug-13-damaged-log.md). The same holds in the moment in which one or three voters become two.

**The test.** `restarts::a_lone_voter_loses_nothing_that_is_saved_if_its_last_write_is_damaged_and_looks_torn`.

**The cost.** With one voter an action waits for two fsyncs where it waited for one, and a watched cell syncs up to twice as often. Larger groups pay nothing.

A friend's way back to a vote passes several such commits. That tipped `always_on::friends_whom_the_groups_dropped_…`, which needed 9.05 s of the 9.06 that it had. The fsyncs could not be told from the noise: on eight draws it took 8.57 to 9.45 s,
all but 0.7 of them to copy through a line of 3 Mbit/s that the lone voter had drawn. The story now allows 9.5 s. It runs again on lines of 10 Mbit/s, on which eight draws took 5.90 to 6.24 s, and allows 6.5.
