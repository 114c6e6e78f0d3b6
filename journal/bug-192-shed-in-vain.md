# Bug 192: leavers shed one voter of an odd group in vain

**Found by** the swarm, seed 1000600132, which excused it for a while.

**How it showed.** One of three crashed, and the other two quit at the same moment. They took its vote, and both kept theirs. The one who had crashed came back with one of them, and the cell waited for the third.

**The cause.** A leaver shed whomever it could. But an odd group that sheds just one needs as many voters as before, and has fewer to choose from.

**The fix.** If no member stays and only one voter of an odd group could be shed, a leaver leaves it its vote, unless it has lost its replica.

**The test.** `votes::two_who_quit_together_just_after_a_death_leave_the_cell_to_any_two`.

**The cost.** If the dead one never returns, the others start as a bare majority, which waits if one of them cannot prove its disk.
