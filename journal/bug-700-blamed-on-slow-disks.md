# 700. An honest coordinator was blamed on slow disks

**Found by** `lying_voters::a_coordinator_is_not_blamed_for_shedding_a_fifth_voter_…`, when other changes shifted its timing. **Mended.**

**Cause.** Followers doubt the loss of a fifth voter that seems well, and a voter that is just back seconds its own. This one was still asking who leads when the entry came, and did not log it.
The followers gave up on the coordinator 400 ms later, while syncs took 800 ms.

**Fix.** Their patience with a doubted change grows by twice the measured slowness. The story passes unchanged, but we did not trace that run, so the timing may have shifted again.
