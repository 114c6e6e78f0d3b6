# 533. A voter is still behind long after a burst

**Found by** the swarm's seed 31000000004, one of the first twelve with a far voter.

**How it showed.** Six players painted ten murals of 16 KB a second each, for 24 s, on lines of 1,000 Mbit/s up and 50 down. Followers deposed one coordinator after another for neglect.
Half a minute after the burst, one voter's log ended 267 entries short of what had been committed. It was not the far one. Until at least 25 s after the burst, with no fault in force, retried actions still ended `unknown`. No promise was broken.

**Cause.** Not traced, nor whether it ends by itself.

**Not mended,** and no fix was tried.

**Test.** `every_voter_catches_up_after_…`, in the swarm's `seeds.rs`, is expected to fail. The test beside it allows this failure in two worlds of twelve, and no other.
