# K15. Two clients without a nonce were both told `saved`

**Found by** a review (a model), from the manual's own limits.

**Cause.** A retry on a new connection was taken for the saved request's, even where the peer had refused an equal one.

**Fix.** Where the peer has had equal first tries on two connections, such a retry is `unknown`. That is also the cost, for the one that was saved.

**Left.** A first try that never arrived is [beyond any design](unavoidable.md). One that the peer has forgotten in a restart is not: each refusal would have to be written down.

**Test.** `requests::a_retry_without_a_nonce_is_not_told_saved_…`, which failed before.
