# K38. A hidden peer took itself for open after a start

**Found by** [a live run](hidden-peers-that-seemed-open.md#not-done). **Mended in part.**

**Cause.** One symmetric peer that gets in is a majority of those that a peer has met just after its start.

**Fix.** A peer that was hidden in its last run draws nothing from symmetric callers for the 35 s in which it distrusts old holes.

**Cost.** One whose owner has opened a port meanwhile learns so no sooner than that.

**Test.** `reach::tests::those_who_get_in_show_nothing_…` fails without the fix. The live run was not repeated.

**Left.** A first start, or a lucky caller who is still the only one after 35 s. And a router that filters by address only.
To this rule both look like an open peer that has moved, which existing tests require to be called open.

**Expected to fail:** `routers::no_peer_takes_itself_for_open_behind_a_router_that_filters_by_address_only`, `routers::nor_when_all_restart_in_their_first_seconds`.
The simulator now has a router that filters by address. Three newcomers behind one took themselves for open, and none behind the usual kind.
For a first start, forty peers restart half a second after all have come into play. Six hidden ones still say open 45 s later.
