# 24. A voter that had promised under an old roster never asked for its release

**Found by** the review at `ac880b5`.

**Seen.** Four of seven voters were online and the cell stayed frozen. One had been away while two were shed, counted four of nine, and kept its promise.

**Cause.** `can_resume` went by the member's own applied roster alone.

**Fix.** Only a member with a majority in reach canvasses or sends heartbeats. So either of those, from a later roster, now counts for ten seconds as proof that the group can
resume. A roster that is logged and may be gone ahead by counts too. Asking for a release is always safe.

**Test.** `custodians::a_voter_with_an_outdated_configuration_is_released_for_the_majority_that_needs_it`.

**Cost.** None.
