# 532. What a liar does among under five outlasts it

**Found by** the swarm, in three of the first thirty small worlds with a liar. It belongs to K56. After other mends they were five, with 1700000000 and 1700000012.

**How it showed.** In 1700000029 a player never got back into play. Its cell had one to three voters when the liar forged logins there. In 1700000014, a world of three, a player's last action was refused as not in play.
In 1700000011 a cell forked, and a learner whose log stayed behind never got its vote. The checker found a lie among under five in that cell.

**Cause.** Followers vet no entry in a group of under five. The last two seeds were not traced further.

**Not mended,** and no fix was tried.

**Test.** `needed_liars::one_of_three_locks_nobody_out_for_longer_than_it_lies` is expected to fail. The swarm still reports such worlds as failures. Its test allows six of 42 not to recover, and only after such a lie.
