# A later expulsion made a follower drop an earlier one

Found by a tester, which is a model.

**How it showed.** A guest was expelled before a founding, and by somebody higher after it. A follower brought neither.

**Cause.** The later one replaced the earlier, and was then cut off by its date.

**Fix.** [A date alone cuts nothing off](bug-469-old-worlds-expulsion.md). And an expulsion that any higher signer covers is kept, as one under the first key was already. Those are always brought.

**Cost.** More covered expulsions are stored, within the same bounds.

**Test.** `standings::later_expulsions_cost_no_earlier_one_that_they_have_replaced`, which failed before.
