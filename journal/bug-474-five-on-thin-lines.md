# 474. Five heavy writers at 500 kbit/s stopped their cell

**Found by** a tester (a model), in three runs of three. Five players each wrote 16,000 bytes a second. Coordinators changed, and nearly all actions ended `unknown` until the writing stopped.

**Causes,** from a trace of each writing that was taken. One takes the whole line for a second.

1. The cell counted as the line's load only while it was in debt, and a debt is forgiven after half a second. So a queue of two seconds read as none.
2. [Rationing](bug-336-busy-cell-is-handed-round.md) began only after a second of excess, in which five seconds of writings were taken.
3. An action that had waited five seconds was taken whatever the queue, and by then all had.

**Fix.** A debt that is still in the queue is not forgiven, for this purpose. A queue that will stand for a second counts as having done so. And one that long admits no overdue action either.

At first those two held for short actions as well. `repairs::so_does_one_whose_players_leave_nothing_of_any_line` then ended with five voters, by a way that was not traced. Short actions were never the cause, so they are treated as before.

**Cost.** A burst of long actions that queues for over 1.25 s is refused at once, where it had a second's grace.

**Test.** `busy_cells::so_it_does_with_long_writings_on_the_thinnest_line`, which was the expected failure. In its last 30 s, 5 were saved and 202 ended otherwise than refused. Now 15 and none.
