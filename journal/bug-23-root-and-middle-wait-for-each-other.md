# 23. The root and the middle cell waited for each other for ever

**Found by** the review at `ac880b5`.

**Seen.** Four voters of each had promised to the other, and neither could go on without them.

**Cause.** The line of custodians is a ring, so that the root can be thawed. Nothing kept both directions from being used at once.

**Fix.** Every cycle has a custodian whose ward is its own ancestor. Such a custodian shows that thaw to nobody until all its own voters have it in their logs, which
none that has promised can. And a voter with such a thaw in its log promises nothing. So that custodian waits for nobody. Taking the middle cell out of everybody's care would
have been shorter, but then the cell where all begin could never thaw.

**Test.** `custodians::the_root_and_the_middle_cell_never_wait_for_each_other`, in both orders.

**Cost.** The root's thaw begins only when all of the middle cell's voters answer or have been shed. A middle cell that freezes while it holds the root's thaw was not thawed,
so bug 124 has replaced this rule.
