# A frozen home locked out a player whose peer had died just after a sail

**Found by** a tester (a model). Both islands ran, and her actions were refused.

**Cause.** Her peer remembered the island that she had left. That had dropped her trail, and only the home's coordinator led on.

**Fix.** A member of the home that has no coordinator gives its last lead to a player who asks after it. The player follows only a later lead than its own, as before.

**Cost.** The replica wakes to answer. If no member of the home runs at all, she still waits.

**Tests.** `frozen_homes::a_player_who_was_killed_at_sea_…`, which failed before.

**Left.** `frozen_homes::so_does_one_of_whose_home_no_host_runs` is expected to fail. Her peer would have to sync the destination before each crossing, or the source keep every trail. Neither was tried.
