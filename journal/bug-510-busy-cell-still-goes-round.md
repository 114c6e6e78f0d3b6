# 510. A busy cell was still handed round on equal lines

**Found by** a tester (a model). Seven friends on 1.5 Mbit/s, shaped by `tc`, wrote 300 bytes twice a second and 15 KB now and then. The cell had 17 to 38 coordinators a minute.

**Cause.** The guard of 336 goes by measurements. In a trace of 35 handovers, equal lines read from 1,052 to 2,106 kbit/s, several seemed shared with another's upload,
and the cell's traffic had decayed while the delay that it caused had not. So some follower always seemed a relief.

**Fix.** Go by what happens instead. Each replica notes when epochs begin. A strained coordinator whose predecessor reigned for under 30 s keeps a cell of four or more players for 20 s, unless a voter has three times its line.
I thought of holding the traffic's peak for longer, but that would not have covered the lines that seemed shared.

**Result.** The tester's script had 35 new coordinators before, and 3, 4 and 5 after, with no `unknown`. It refused 95 actions as `overloaded` before, and 102 to 192 after.

**Cost.** A line that really worsens just after two changes of coordinator keeps its cell for up to 20 s.

**Left.** A coordinator at ease may still hand over for a few milliseconds' gain, every three seconds.

**Test.** `busy_cells::a_long_writing_now_and_then_…`: 14 changes without the fix, and 7 with it. The simulator measures better, and showed nothing at the tester's figures, so the story has the one of four settings that showed it.
