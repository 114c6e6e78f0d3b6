# K13. A slow clock showed an old view as current

**Found by** a review (a model), from the manual's own limits.

**Cause.** The stale mark went by the player's clock alone.

**Fix.** The player compares the cell's ticks with its clock. Where they are over a tenth faster, it takes its own clock for slow: the deadlines shrink by that factor, up to two, and only session replies prove a commit.

**Cost.** Where two clocks differ so, a session request every three seconds of the faster.

**Left.** A clock that slows just as the cell falls silent is [beyond any design](unavoidable.md). Two cases are not. Below half speed the mark is still late, since a fast coordinator would otherwise leave no time for a round trip.
And a fast coordinator whose events fall behind at just the rate that hides it is not noticed. Regular session requests would catch that, at an entry each.

**Test.** `slow_clocks::a_player_whose_clock_has_been_slow_…`, which failed before.

**Expected to fail:** `slow_clocks::so_does_one_whose_clock_has_long_run_at_under_half_speed`, `slow_clocks::so_does_one_whose_events_fall_behind_as_fast_as_its_coordinators_clock_gains`.
The first has a clock at 0.3 for half a minute. In the second the coordinator's is a quarter fast, and a view that is 7.9 s old has no mark. With a true clock and the same delays the mark is on time.
