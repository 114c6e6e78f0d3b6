# K78. Crossings into two frozen cells were not refused with the reason

**Found by** a tester, which is a model.

**How it showed.** Twenty sails at once went by turns to two frozen cells, and not all were refused as `destination_unavailable`.

**Cause.** A refusal was passed on only to the very next crossing, if that led the same way.

**Fix.** It marks every waiting crossing that leads that way. Each is refused when its turn comes.

**Cost.** None.

**Test.** `requests::so_is_each_of_many_into_two_frozen_cells`, which was an expected failure.

**Left.** Each further cell is still tried in its turn, since a crossing starts where the last one ends. So refusals come late, and with six cells time runs out: `so_is_each_of_many_into_six_frozen_cells`.
