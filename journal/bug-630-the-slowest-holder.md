# 630. A won thaw never found the last holder of its log

**Found by** `custodians::promises_to_two_custodians_count_together`, once other changes had moved the root to another coordinator.

**How it showed.** Eight of nine voters had promised, and one holder of the log was online. Two visits of 20 s found no holder, and the next was ten minutes off.

**Cause.** A visit used the lookup of births, which ends once 15 of the nearest 20 have answered. Both of this coordinator's lookups ended after 0.1 s, without the holder, though that was the nearest to the key.
A new coordinator knows no holders, so those whom it asked had no source. Another coordinator's lookup had found the holder a moment before.

**Fix.** After a visit that has found no holder, the lookup waits for all 20. The first visit is as quick as it was.

**Wrong guess.** That the holder had been ranked out of the 20 by its load. Candidates of a visit have none.

**Left.** A holder that is silent through that second visit too is looked for again only after ten minutes, unless a voter offers the log.
