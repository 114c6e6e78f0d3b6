# 69. Sixty-four births that waited for their founders stopped a parent

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**Seen.** Suspected from reading. With the founders' wakes lost, a parent committed 64 births and began no other.

**Cause.** Births that were committed counted against `MAX_BIRTHS`, and have no deadline.

**Fix.** Only those that are yet to be committed count. The others are bounded by the parent's 512 children.

**Test.** `births::births_that_wait_for_their_founders_hold_up_no_other`.

**Cost.** None.
