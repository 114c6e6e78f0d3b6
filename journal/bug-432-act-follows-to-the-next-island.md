# 432. `act gather 1` followed a sail to the next island

**Found by** a tester (a model), on real processes.

**How it showed.** A sail overtook the walk of `act gather 1`, or of `act cross east`. The command went on from the new island, and exited 0.

**Cause.** Only words that needed a look named their cell. The walk and the repeat named none.

**Fix.** They name the cell in which the walk began. That came with the fix of 306.

**Cost.** None.

**Test.** `acts::a_crossing_whose_walk_a_sail_overtakes_…`, written after the fix.
