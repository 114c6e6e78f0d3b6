# 72. A thaw whose best log was lost had no fallback

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**Seen.** Suspected from reading. One voter had an entry more than the rest, and was lost with its log's holders. Seven others promised, in vain.

**Cause.** The custodian kept only the best rank, so it could not tell which promises a lesser log would satisfy.

**Fix.** It keeps each promise's rank, and a promise counts for a log only if its voter had no better. While the best is lost, a lesser log that has enough such promises takes its place.
It does so only if that ends the thaw, since the best may yet be found.

**Tests.** `custodians::a_lesser_log_serves_if_the_best_is_lost_and_enough_voters_had_no_more`, and the model's `a_lesser_log_may_stand_in_for_one_that_is_lost`.

**Cost.** A rank for each promise in custody's format.
