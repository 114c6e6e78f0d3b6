# 529. An unlisted guest is shut out of the successor that it has founded

**Found by** a tester (a model), in one run on real processes. A public link's unlisted guest founded a successor, and its log was damaged. It was told that its invite had been withdrawn. A listed guest played.

**Cause,** by reading. A successor withdraws every invite, and the spare lineage of 351 is kept only for a profile that has none.

**Fix.** Everybody in a successor keeps the spare, and each start renews it if the lineage has changed.

**Test.** `inheritance::an_unlisted_guest_who_has_founded_a_successor_is_let_in_after_losing_his_log`. It gives him an invite that has no record of him, in place of 40 earlier guests.

**Cost.** One small file in each follower's folder.
