# 243. A false cell stays after the liar has gone (open)

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member gave two of three friends, each alone, one false log in which those two voted. They elected a coordinator, removed her and took the third in.
The island was gone, also after a restart, with no alarm, and no cell took `vouch --accept-loss`.

**Cause.** The limit of bug 223. A copy is taken up only when the seat above it is lost. To its hosts, a false group that works looks like one that a true newcomer has handed on.

**Why it is open.** Only the owners can tell the two apart, and there is no command by which they could go back to a log that is set aside. None was attempted.

**Test.** `forgeries::a_false_cell_that_elects_a_coordinator_gives_way_once_the_liar_has_gone`, expected to fail.
