# 26. Promises were split between two custodians, and there was no thaw

**Found by** the review at `ac880b5`.

**Seen.** Four voters promised to the root. While that was frozen, four promised to the middle cell. Neither ever had six.

**Cause.** Only a voter could move its promise, and only while it was online.

**Fix.** A custodian asks those before it in line, every 15 seconds, whether they have a thaw of its ward. If one has, it commits that it *cedes* its promises for that one's
current round, and sends them on. They count there exactly as if their voters had sent them in that round. The first never frees those voters: it tells them where their promise has gone.

**Tests.** `custodians::promises_to_two_custodians_count_together`, `a_voter_follows_its_ceded_promise_and_is_released_there`, and the model's `one_custodian_may_cede_its_promises_to_the_other`, which fails without either new guard.

**Cost.** A message, four commands and two tables in custody's format. A release at the earlier custodian in just that moment voids the ceded promises. Both custodians must run.
