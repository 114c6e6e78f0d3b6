# 491. After `patch --release`, a peer of the last release drops its copies

**Found by** a tester (a model), in four runs of four.

A voter on `1e4cb48e` quits within seconds of joining, and the founder orders rules 19. When it runs again it loses its copies, and its `refound` makes a successor without avatars. The report says so.
The live world loses nothing. It does not happen if that peer updates first, or had stayed twelve seconds longer.

**Cause** (read; the controls fit it). A peer first copies its replicas five seconds after it starts. By then its groups have told it that it was removed as too old, and it has dropped them.
Today's program did the same against the next release: after eight seconds its folder held "no copy of any cell".

**Fix.** A peer reads its replicas before it meets anybody, and copies those that have no copy yet.

**Test.** `losses::a_replica_that_had_no_copy_yet_outlasts_its_peers_removal_from_the_group`.

**Cost.** In a small world, each start decodes the replicas once more.

**Later.** Since [560](bug-560-too-old-is-absent.md) a peer is not removed for its age, and the programs that dropped their replicas no longer talk to this one.
