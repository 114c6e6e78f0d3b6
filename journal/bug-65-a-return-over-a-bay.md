# Bug 65: a player who left over a bay came back in the open sky

**Found by** the review at `ac880b5`.

**How it showed.** Swarm seed 2020270613 reported `wrong_outcome`: the checker refused a `Returned` event, since its spot was not land.

**The cause.** A walk is a straight line, and may cross a bay. A player who went offline just then was remembered at that spot, and came back there.
The checker was right: every other way onto an island ends on land.

**The fix.** `Cell::set_present` puts the avatar on the nearest shore towards the middle, as it leaves and as it returns.

**The test.** `a_player_who_went_offline_while_walking_over_a_bay_may_return`, in the rules. The seed is kept in the swarm's `tests/failed/`.

**The cost.** A change of the rules, within this release's `RULES_VERSION`.
