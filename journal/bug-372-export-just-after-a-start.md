# 372. `key export` was allowed in a peer's first seconds

**Found by** a tester (a model), on real processes.

**How it showed.** The only voter, with her friend offline, got her key just after a start.

**Cause.** Any partner that was not yet known to be down passed for company.

**Fix.** `status` has `partners_up`: those that have been heard in this run, answer, and are not leaving. The export and the launcher go by it.

**Cost.** A running peer of an earlier release counts as alone.

**Test.** `exports::a_friend_who_has_said_goodbye_…`.
