# 280. The simulator's audit calls a finished transfer stuck (open)

**Found by** the swarm, at seeds 1002200184 and 2400297. `106a80b` fails both too.

**How it shows.** `stuck_transfer`: a source still has an avatar on its way, which the destination holds. No player is held up.

**Cause.** That audit reads the voters' disks, as far as they say that the log is committed. In both seeds the entry that ends the transfer is the last in every voter's log, and no disk says yet that it is committed.
In the small one we saw the delivery confirmed, a hundred seconds before. Why those cells never noted the commit on disk was not traced.

**What would mend it.** The cell could note that commit, or the audit count an entry that a majority's logs hold. Neither was tried.

**Test.** `a_transfer_whose_end_is_in_every_log_is_not_taken_for_stuck` in the swarm's `seeds.rs` is expected to fail.
