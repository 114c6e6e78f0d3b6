# 374. Of many crossings into a frozen cell, the later ones ended `unknown`

**Found by** an outside check (a model).

**Cause.** Crossings are tried one at a time, and each waited for the same silence.

**Fix.** A refusal for a silent destination also goes to the next crossings that lead there, if no copy of them has left.

**Left** (K78). Crossings into different frozen cells still wait in turn: `requests::so_is_each_of_many_into_two_frozen_cells` is expected to fail.

**Test.** `requests::each_of_many_crossings_…`, which failed before.
