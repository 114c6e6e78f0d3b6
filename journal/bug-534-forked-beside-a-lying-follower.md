# 534. Honest peers raise `forked` beside a lying follower

**Found by** the swarm's seed 700000009. It had passed before other mends changed its course.

**How it showed.** The liar posed as the coordinator of cell 5 at 16.7 s and 17.8 s. At 18.0 s the true coordinator raised `forked` and stepped down, and a second honest peer raised it too.
By then the checker had seen no lie in that cell among under five voters, though the run has one.

**Cause.** Not traced. Nor is it known whether the alarm is false, as in K65, or a member took false entries, as in K54. Only the run's first violation was read, so a loss is not ruled out.

**Not mended,** and no fix was tried.

**Test.** None yet. It shows at `f73a47dc`. The expected failure `a_follower_that_poses_as_the_coordinator_…` was never shrunk, and later changes took its scene away:
none of 32 runs of that scenario, on consecutive seeds, ended in `diverged`. So it was removed. That does not show that the cause is gone.
