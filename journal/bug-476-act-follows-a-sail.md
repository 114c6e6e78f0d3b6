# 476. `act gather N` still followed a sail

**Found by** a tester (a model), on real processes.

**How it showed.** A sail overtook the first look, and the command gathered on the other island.

**Cause.** The cell was bound by a look that came after the first try.

**Fix.** Every verb but `say`, `craft`, `rename`, `sail` and `letter` is bound to the cell in the peer's `status`, which takes no round trip. The page binds a crossing too, outside a sandbox.

**Cost.** None.

**Test.** `acts::a_crossing_whose_first_look_…`.

**What is left.** While `status` says `unsettled`, its cell may be a guess, so the first look binds as before.
