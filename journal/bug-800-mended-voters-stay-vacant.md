# 800. Voters that had halted stayed vacant after they were mended

**Found by** the swarm's seed 131083000114, which has panics. A peer never got its vote back.

**Cause.** Most voters of a cell halted and its coordinator did not, so it could remove none. They came back with a mended program, and the cell played on. But the coordinator still took their seats for vacant,
and a roll call does not count those. So it could make no change of voters for as long as it reigned, and tried every two seconds.

**Fix.** A peer's restart ends the vacancy of a voter among three or more, as it did a learner's. One that is still halted, or has lost its replica, says so again.

**Test.** `a_group_changes_again_once_its_halted_voters_are_back_…` replays the seed.
