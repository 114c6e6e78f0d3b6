# 465. A lone voter's goodbye ended while a friend was still taking its cells

**Found by** a tester (a model). `1e4cb48e` has it too.

**How it showed.** Ada had 340 cells, and quit just after Bo joined. Between 49 and 152 froze.

**Cause.** Bo takes twelve cells at a time. A goodbye counted only cells that had a recruit at that instant, and between two dozens there was none.

**Fix.** While it is still getting rid of votes, a leaver also waits for a cell that a partner could take.

**Cost.** If that partner takes no more, the goodbye lasts up to its usual bound of 19 s, or 12 s after its last vote went.

**Test.** `many_cells::a_lone_voter_who_quits_as_a_friend_joins_…`. Without the fix it leaves 49 cells. The tester's two runs of 23 s were not traced.
