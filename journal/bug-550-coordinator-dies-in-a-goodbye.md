# 550. A coordinator dies just as a leaver has logged its demotion

**Found by** a developer (a model), in simulation, while setting the scene of [495](bug-495-leaver-strands-a-pair.md). **Not mended,** and not tried on real processes.

**How it showed.** Three vote. A follower quits, and the coordinator dies 0, 30 or 100 ms after that one has logged its demotion. In all 24 runs the leaver went within 1.6 s, with no warning, and the cell waited.
In 20 it went on once the leaver was back. In the other four, with the latest death and the shortest delays, it did not.

**The cause is not known.** In one trace the third voter is elected, and resigns 0.2 s later, just as the leaver has gone.

**Wrong guess:** that `strands_a_pair` misses it only because somebody else commits the demotion. Without `has_unseated_itself` in that condition, all 24 runs ended just as before.

**Expected to fail:** `goodbyes::nor_for_one_whose_coordinator_dies_just_as_its_demotion_is_logged`.
