# 531. A made-up key got a vote at once

**Found by** the swarm's seed 700000003. The lab panicked on a voter that it did not know. It now counts such voters, and demands that they are gone after the recovery, which that seed passes.

**How it showed.** Six voted, two of them were paused, and the coordinator lied. Three followers doubted its promotion of a key without a lineage, and took it within a second.

**Cause,** by reading. `doubted_changes` checks nothing once `depends_on` holds, and that holds as soon as the paused voters count as down. The ten seconds and the warning of a yield are skipped.

**Fix.** A promotion passes unchecked only once the follower yields. A follower never yields to a sender outside its certified configuration, so there `depends_on` still decides.

**What is left.** This only puts the harm off, and has it logged. In the test's scene the key voted after 11.9 s. No expected failure shows that.

**Cost,** by reading. A bare majority waits ten seconds for an honest promotion if nobody in reach has the recruit's lineage.

**Test.** `needed_liars::it_gives_a_made_up_key_no_vote_before_the_others_yield`, which was the expected failure. The seed was not run again.
