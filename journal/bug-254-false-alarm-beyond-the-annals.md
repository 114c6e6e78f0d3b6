# 254. A replica from before the annals raises a false alarm

**Found by** a reader of the documents. It came with the fix of bug 82.

**How it shows.** A replica comes back after its group has had 100,000 elections, or 16,000 in a cell that is full of avatars. It raises `forked` in a sound world, and does not catch up. Its fellows go on.

**Cause.** The annals no longer reach its position, and what cannot be checked counts as another history.

**Why it stayed open.** [Nothing that the group still has tells it from another history](unavoidable.md#a-replica-from-before-the-annals). To set it aside in silence would hide a true fork, with its saved actions, which is bug 82 again.

**Fix.** Since logs are kept by seat, one that is too old to compare is neither overwritten nor called forked. Its group replaces the member, and the log sleeps.

**Test.** `forks::one_from_before_the_epoch_history_keeps_its_log_raises_no_alarm_and_is_replaced`.
