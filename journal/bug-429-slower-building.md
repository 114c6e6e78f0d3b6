# 429. A patch that slowed a building took back what it had finished

**Found by** a tester (a model), on real processes.

**How it showed.** A kiln had three bricks ready. After a patch of its `every` from 300 to 3000 it gave one.

**Cause.** What is ripe was the time since the crop's tick, divided by today's pace.

**Fix.** Under rules 19, a patch that changes a pace counts what is ripe into the view's `finished`, and the item that is begun takes no longer than it would have. Moving the crop's tick back, as a beacon does, cannot serve: on a young island it would have to go below zero. Under rules 18 the signer refuses a slower building or a weaker beacon (`Game::check_tables`).

**Cost.** Under rules 18, a patch that made a building faster cannot be undone either. A beacon that is removed from a very young island still moves the tick back.

**Test.** `patches::what_a_kiln_has_finished_or_begun_outlasts_a_patch_of_its_pace`, and `rules_18::a_patch_that_slows_a_building_is_refused_until_the_release_is_ordered`.

**Expected to fail:** `patches::finished_bricks_outlast_an_earlier_releases_patch_that_slows_their_kiln`.
It gives a cell under rules 18 the patch that only an earlier release signs. One brick of three is left.
