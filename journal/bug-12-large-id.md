# Bug 12: one large id ended the page for good

**Found by** the review at `ac880b5`.

**How it showed.** After one action with an id in nanoseconds, the page was told `saved` for actions that were never applied.

**Cause.** The peer took any id, and `last_action` never falls. From 2^53 on, JavaScript's `last_action + 1` is `last_action`. Enforcing
the bound alone would have left 2^53 - 1, after which no id is left.

**Fix.** An id of 2^53 or more gets an `error`. In the last quarter below that, an id may be at most 65,536 above the last, or it is
refused `id_taken` (`Ids::is_in_reach`). So at least 2^35 actions are left whatever a client sends. The libraries ignore a clock that is that far ahead.

**Test.** `requests::no_id_leaves_the_player_without_a_next_one`.

**Cost.** A client cannot begin at an id above 3 × 2^51.
