# 166. A caller had a peer dial without end, by naming voters

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A caller claimed to speak for some cells, and named made-up voters at a third party's address. 55 kbit/s drew 2,746 kbit/s. With 256 searches open
it filled 3,984 of 4,096 sessions, and the peer's own searches were turned down. It is bug 49 by another door.

**Cause.** Anybody's claim began a search, anybody's hint became hearsay, and a search dials whomever hearsay names.

**Fix.** A hint becomes hearsay only if its teller is *heeded*: it has been admitted, or a lookup asked it, or the route already names it and it is not known to be expelled.
Anybody else still counts as a first witness, and is asked for its lineage. In `env/tellers.rs`, all who are not heeded share four claims a second, and each
who is may name two strangers a second, after 120. Taking hearsay back begins no search, and a search that somebody waits for has room of its own.

**Tests.** `impositions::a_caller_has_nobody_dialled_by_naming_voters` (1,878 dials in a minute before, none now) and `a_guest_has_only_a_few_dialled_each_second` (2,060, and 285).

**Cost.** A coordinator that has not shown its lineage, and that no route names, takes a round trip longer to be believed.

**Left.** A former voter that a route still names is heeded for that cell, until it is known to be expelled. Each admitted key has an allowance of its own.
