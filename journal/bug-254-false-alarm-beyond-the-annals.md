# 254. A replica from before the annals raises a false alarm (open)

**Found by** a reader of the documents. It came with the fix of bug 82.

**How it shows.** A replica comes back after its group has had 100,000 elections, or 16,000 in a cell that is full of avatars. It raises `forked` in a sound world, and does not catch up. Its fellows go on.

**Cause.** The annals no longer reach its position, and what cannot be checked counts as another history.

**Why it is open.** [Nothing that the group still has tells it from another history](unavoidable.md#a-replica-from-before-the-annals). To set it aside in silence would hide a true fork, with its saved actions, which is bug 82 again.

**Test.** `forks::so_does_one_from_before_the_annals` is expected to fail.
