# K61. A needed coordinator jumps the clock

**Found by** a review of what a liar can do. **Not mended.** An [earlier guard](used-up-epochs.md) was taken out.

**What followers cannot tell today.** Two followers and their coordinator are a bare majority, and its clock is a year ahead of theirs. Either it lies, or they were away for a year with clocks that did not show it,
while it committed entries of that date with voters who are now gone. If they refuse those entries, an honest majority waits for good.

**Not covered.**

- In the honest past, the voters who are gone could have signed that date. The two pasts are alike only because entries and acknowledgments are unsigned.
- The argument needs wall clocks that cannot be trusted. That is this design's choice, and not the brief's.
- It covers one jump, in entries from before the coordinator's election. New entries could be held to the pace of the followers' own timers, so jump after jump is an open bug.
- A voter that is unconfirmed believes the sender even where a majority without it is in reach.

**Test.** `unguarded::nor_jump_its_clock` is expected to fail. Its jumps are in new entries.

**Tried, and not kept.** A needed sender's far tick was taken only in entries of an earlier epoch. The cell then saved nothing for 30 s while the lie went on.
In a second run the liar stopped after 30 s. The cell resumed with its clock two days ahead.
