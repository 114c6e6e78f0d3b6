# 1070. A slow poll contests a current disk

**Found by** the swarm's seed 91000000001 at `e183f359`. Cells 8, 34 and 267 were still frozen four minutes after the last fault, though p0 and p4, the two voters of cell 8, ran and reached each other. The swarm saw no loss.
The seed passes since `7e1c2b01`, by a shift of timing.

**Cause,** by a trace of every message. It begins in other cells.

| second | what happens |
| --- | --- |
| to 39 | Goodbyes take many cells from three voters to the unsettled pair p0 and p4. Both lose their power. |
| 47 | Both are back. In cell 9, p4 has p0's answer. That is too few for an unsettled pair, so it waits for a poll. One is open already, and counts only for the cells that waited from its beginning. |
| 49.6 | The demoted third voter does not know that its demotion is committed. p0 elects it, and those two commit entry 12. |
| 51.9 | The next poll tells p4 of that entry, and of the like in four more cells. `on_later_entry` takes it that nothing can be committed without one of a pair. So every unconfirmed replica on p4's disk is contested. |
| 53 | In cell 9 the third voter answers, and p4 is confirmed. |
| 58.7 | Cell 8 has its turn to ask. Its third voter has quit by then, and does not return. A contested disk cannot go on by a poll. |
| 62.7 | p0 has rebooted again, and p4 is no witness for it. So both are unconfirmed. |

The mistake is that of second 51.9. An unsettled pair is excused a later entry only while it has a mark and has yet to hear from the others. One that has rebooted is not, though the other voter's answer may be seconds old.

**Wrong guesses:** the [last call](several-old-disks.md), and the leap of [1012](bug-1012-a-copy-and-the-demoted-third.md). p4's incarnation did leap, but only because its disk was contested already. The story fails in the same way at `9b006db6`, which has neither.

**The rule for restarts does not allow this wait.** That rule has a rebooted bare majority wait for one more voter, or for `vouch`. Here every voter runs, and no word helps.
p0's says nothing of p4's disk. And by reading, p4's counts only once all who objected are expelled, of whom p0 is one. The cell goes on if its third voter returns. Otherwise it takes a successor.

**Fix.** Where a demoted third may have committed the entry, it contests only that cell, which the third can confirm. That same entry was how an old disk of such a pair was caught for its other cells. Its [serial](serials.md) now does that,
and a folder that has none yet is treated as before.

**Test.** `polls::so_it_does_though_another_cell_has_gone_on_during_its_poll` was the expected failure. It has one crew for each of the two cells, and carries the verdict from one to the other as the peer does.
