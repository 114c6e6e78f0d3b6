# 195. A log that another custodian ceded could reopen a gap

**Found by** a tester of the fix of [bug 15](bug-15-lost-chunk-stops-recruiting.md), by reading.

**How it showed.** Only in a unit test. A successor would have started without a chunk that one of its promisers had deposited.

**Cause.** The better of the two logs replaced the other, with its own list of gaps.

**Fix.** Each fills the gaps of the other, as when a claim is believed.

**Test.** `custody::tests::of_two_custodians_logs_each_fills_the_gaps_of_the_other`.

**Cost.** None.
