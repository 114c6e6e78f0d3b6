# 344, K28. A change of voters lost its undo

**Found by** an outside check of faults that were known only by reading.

**How it showed.** Two of three voters promoted a fourth. The coordinator crashed with the third and the fourth, and was started again. The two saved nothing.

**Cause.** The undo was only in the coordinator's memory. It cannot be logged after a restart, since the old epoch may have sent other entries, and half of four elects nobody.

**Fix.** The coordinator stores the undo with the change, and erases it once the new voters have borne that out. While it stands, the member may be elected by the voters before the change,
only to log the reverse (`group/src/undo.rs`). That covers an heir between its two syncs too.

[Going back by the voters before](more-fresh-seeds.md) was once turned down as unsafe, since another may be going ahead, two changes away. That takes a committed roll call after the change, so only a log without one stands.
The model `restart::undo` finds two coordinators in one epoch without that rule. With it, it holds in the scene that is kept, and in these, which were run once:

| voters | epochs | old disk | states |
| --- | --- | --- | --- |
| 3, 4, then another 3 | 2 | yes | 9.0 million |
| the same | 3 | no | 1.0 million |
| 3, 4, then 5 | 3 | no | 11.9 million |
| 5, 4, then 3 | 2 | no | 0.6 million |

The last did not finish with three epochs.

**Eleven voters** became ten by a removal, which has no reverse. A group of ten now drops its spare voter before it promotes another, if it has one to drop.

**Left.** A change that leaves two voters. The restart rule counts on a pair's two needing each other, and would take a later entry for proof of an old disk. A coordinator that has logged an empty entry for a vacant seat
cannot tell that from a roll call, and does not stand. Nothing was done about a cut in a goodbye's last second.

**Cost.** A slot on disk, and one more write at the coordinator for most changes to an even number.

**Tests.** `undoing::` among the group's stories, of which the first two failed before and the last is expected to fail, and `nearness::a_group_that_moves_never_has_eleven_voters`, which failed before.
