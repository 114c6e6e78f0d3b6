# Bug 114: the retry of an unknown action was done on the next island

**Found by** a tester of the clients, on real processes, attacking the fix of [bug 75](bug-75-action-on-the-next-island.md).

**How it showed.** A `claim` ended `unknown`. The player sailed on and retried it, as the protocol says to, and claimed the next island.

**Cause.** Only requests that were open when a crossing was told `saved` were bound to their cell.

**Fix.** A local action that ends `unknown` is bound to the cell that it was put to. Open ones are also bound when the avatar is found to have left in any other
way.

**Test.** `requests::the_retry_of_an_action_that_ended_unknown_is_not_done_on_the_next_island`.

**Cost.** None. A peer still forgets this at a restart, so a client that cares names the `cell`.
