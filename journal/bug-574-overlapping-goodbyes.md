# 574: the last to quit lacked votes

**Problem.** Two friends with 300 islands on 1 Mbit/s quit 2 s apart. The second came back alone, and 235 cells stayed frozen.
`1e4cb48e` did not show it, since it handed everything on at once, in 1.6 s. Pacing has stretched that to 10 s, so the second goodbye now begins inside the first.

**Cause.** A leaver handed a cell only to a voter who was staying. Once the friend was leaving too, the cells that the first still coordinated had nobody to go to.
The friend would have shed the first's vote, but only a coordinator can. Both then waited a second for a change that nobody would make, and left.
The first could not simply hand over to any other leaver: two who quit at the same moment would pass the cell back and forth, and each knew only whose goodbye it had heard before its own.

**Options.**

| | why not, or why |
| --- | --- |
| Take the pacing out of goodbyes | It was added because a friend on a thin line was swamped (483), and a longer list of cells overlaps again. |
| Hand over to a leaver whose goodbye came a round trip or more after ours | Both sides can believe that behind long queues, which is just when it matters. |
| **A rank in the goodbye:** one more than the highest among the partners who are leaving | Both sides read the same two numbers, so they agree with no clock. Equal ranks are "the same moment". It costs a byte in each ping. |

**What was built.** Where nobody stays, the members of the highest rank count as successors: they can be handed the cell, and a learner among them can be promoted.
Earlier and last leavers both stay while an earlier one still votes. A goodbye's progress is now the sum of the voters in its groups, which also falls for the one who receives the votes.
No step of a change of voters is new, so no model changed.

**Checked.** Three stories in `many_cells.rs` failed before and pass now. On real processes, the last to quit opened every cell in all six runs:

| friends | islands | uplink | gap | longest goodbye |
| --- | --- | --- | --- | --- |
| 2 (three runs) | 300 | 1 Mbit/s | 2 s | 10.1 s |
| 2 | 600 | 10 Mbit/s | 1 s | 2.4 s |
| 3 | 300 | 1 Mbit/s | 1.5 s | 8.6 s |
| 4 | 300 | 1 Mbit/s | 5 s | about 10 s |

**Left.** The goodbye is as slow as it was. Only speaking once for all the cells of a pair can bring it to 2 s.
