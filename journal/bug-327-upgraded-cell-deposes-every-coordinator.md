# 327. A cell with one laggard deposed every coordinator

**Found by** a tester, which is a model, on real processes.

**How it showed.** After an upgrade, cells with five voters online elected a coordinator every 14 s, and deposed it at once.

**Cause.** No certificate reached the fifth voter, so each coordinator took its seat for vacant and shed it. The followers saw a sound voter, and took that for a lie.

**Fix.** The stored laggard now catches up ([326](bug-326-upgraded-world-never-opens.md)). A voter that was away for longer than the certificates reach would meet the same, so there are two more changes.
A follower that asks such a voter draws the coordinator's conclusion. And whatever else only coordinators know, followers take a change once a second voter has proposed it, since one of the two is honest.

**Test.** `long_absences::followers_too_find_out_that_no_certificate_reaches_a_member` and `doubted_entries::a_fifth_voter_that_only_coordinators_know_to_be_lost_is_shed_by_the_second_of_them`.

**Cost.** In the last case one honest coordinator is still deposed. For a minute, a liar can repeat a change that an honest one had proposed.
