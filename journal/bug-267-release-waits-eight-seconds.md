# 267. With thaws, a majority that was together again waited nine seconds

**Found by** a tester, on real processes. The fix of bug 247 caused it.

**How it showed.** Four voters on thin lines had promised, and a log of 2 MB was being deposited, when a fifth came back. The first save came after 9 s, and not after one.

**Cause.** The custodian held each release for the early promises of the others, though those were asking for their own release.

**Fix.** It waits only for early promisers that have not asked since they last promised (`coordinator/custodian/early.rs`).

**Test.** `wards::a_majority_that_is_together_again_does_not_wait_for_a_deposit`.

**Cost.** None. The wait of up to eight seconds remains if an early promiser has left.
