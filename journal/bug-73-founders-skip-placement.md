# 73. A thaw's founders skipped the limits on homes and branches

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**Seen.** Suspected from reading. A successor could begin with one guest's peers in the majority, or with too many of one home.

**Cause.** The custodian chose founders as a birth does, but without `has_room` and `withheld`.

**Fix.** It applies both. Its own coordinator, which no lookup of its finds, is a candidate too where one branch has most of the others.

**Test.** `custodians::one_guests_peers_are_no_majority_of_a_successor`. The limit on homes has none, since simulated worlds relax it.

**Cost.** As for a birth.
