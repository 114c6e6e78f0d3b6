# 281. A player could not get rid of a claim that its island did not know

**Found by** the outside check, on real processes.

**How it showed.** After a partial loss Bo's avatar had a claim that its island lacked: the island had gone back to before it, or his old copy had brought it back ([274](bug-274-old-copy-undid-abandon-and-rename.md)).
`abandon` was refused with `no_homestead`, and a claim elsewhere with `has_homestead`.

**Cause.** An avatar that came home [forgot such a claim](bug-230-forgotten-claim-blocks-every-other.md) only if the island was no longer wild, and before it had taken the claim of a copy that waited there.
The other way round, an avatar never learnt of an island that was its own. It could claim a second, and abandoning the first made it forget that one.

**Fix.** On each arrival, after any merge, the avatar takes the island's word: a claim that the island does not know ends, and one that only the island knows is the avatar's again. No island is changed by that.
`has_homestead` now says to sail home. A claim cannot be dropped from afar, where nobody can tell whether the island honours it.

**Tests.** `partial_losses::doubles::a_claim_that_its_island_has_given_up_…`. In the rules, `copies::a_claim_that_its_island_does_not_know_…`, `an_island_that_she_had_forgotten_…` and `whatever_both_have_done_…`.

**Cost.** The way to an island that has forgotten him is free only once.
