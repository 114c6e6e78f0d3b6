# K13. A slow clock showed an old view as current

**Found by** a review (a model), from the manual's own limits.

**Cause.** The stale mark went by the player's clock alone.

**Fix.** The player compares the cell's ticks with its clock. Where they are over a tenth faster, it takes its own clock for slow: the deadlines shrink by that factor, up to two, and only session replies prove a commit.

**Cost.** Where two clocks differ so, a session request every three seconds of the faster.

**Left.** A clock that slows just as the cell falls silent is [beyond any design](unavoidable.md). Two cases are not. Below half speed the mark is still late, since a fast coordinator would otherwise leave no time for a round trip.
And a fast coordinator whose events fall behind at just the rate that hides it is not noticed. Regular session requests would catch that, at an entry each. Neither has a test.

**Test.** `slow_clocks::a_player_whose_clock_has_been_slow_…`, which failed before.
