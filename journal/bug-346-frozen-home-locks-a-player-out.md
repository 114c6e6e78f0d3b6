# A frozen home locked out a player whose peer had died just after a sail

**Found by** a tester (a model). Both islands ran, and her actions were refused.

**Cause.** Her peer remembered the island that she had left. That had dropped her trail, and only the home's coordinator led on.

**Fix.** A member of the home that has no coordinator gives its last lead to a player who asks after it. The player follows only a later lead than its own, as before.

**Cost.** The replica wakes to answer.

**Tests.** `frozen_homes::a_player_who_was_killed_at_sea_…`, which failed before.

**If no member of the home runs at all,** her peer asks the cell that she last set out for. It writes that down as the crossing is sent, and does not wait for the disk: a sync is far quicker than a crossing.
That costs one sync a crossing. `frozen_homes::so_does_one_of_whose_home_no_host_runs` failed before.
