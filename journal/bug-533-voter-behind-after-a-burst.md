# 533. A voter is still behind long after a burst

**Found by** the swarm's seed 31000000004, one of the first twelve with a far voter.

**How it showed.** Six players painted ten murals of 16 KB a second each, for 24 s, on lines of 1,000 Mbit/s up and 50 down. Followers deposed one coordinator after another for neglect.
Half a minute after the burst, one voter's log ended 267 entries short of what had been committed. It was not the far one. Until at least 25 s after the burst, with no fault in force, retried actions still ended `unknown`. No promise was broken.

**Cause.** A member that is far behind is sent two messages at a time, and each held one entry of 16 KB. That is six entries a second, or 1.5 Mbit/s of a line of 1,000.
The coordinator kept all those entries for it, to spare it a snapshot that was a small fraction of their size.

**Fix.** A member that lacks over 512 KB of entries before the checkpoint, and four times the checkpoint's size, is sent a snapshot.

| of the test's 16 seeds | fail |
| --- | --- |
| Before | the seventh, where we stopped looking |
| One such snapshot until the member has caught up | 2: it was used up during the burst |
| **Another after eight seconds** | 0 |

The pause is there so that a member beside a busy log can still catch up by entries. A wider window on fast lines was not tried.

**Tests.** `catching_up::a_member_that_lacks_megabytes_…` in `group`. `every_voter_catches_up_after_…`, in the swarm's `seeds.rs`, is now an ordinary test, and the one beside it allows no failure.
