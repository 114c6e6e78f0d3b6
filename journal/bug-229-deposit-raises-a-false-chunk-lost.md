# Bug 229: a deposit that could not be fetched raises a false `chunk_lost`

**Found by** a tester, with the audit's overlapping faults in a world with thaws.

**How it showed.** A voter of a frozen cell promised, and was killed before the holders had fetched its log. The majority came back and recruited those holders. They raised `chunk_lost` for some seconds, though nothing was lost.

**The cause.** A peer kept one copy under way for each cell, and a later one took over all that the earlier lacked. So the recruit asked the live group for the parts of the deposit, which it had never had, and took its word that they were lost.

**The fix.** A copy that waits for every chunk, as a deposit's does, is kept apart from one that may do without some (`Chunks::copy`). Each asks its own holders.

**The test.** `thaws::a_deposit_that_could_not_be_fetched_is_no_loss_to_the_group_that_recruits_its_holder`.

**The cost.** None.
