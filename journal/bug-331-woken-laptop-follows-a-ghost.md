# 331. A woken laptop was locked out of an island that ran

**Found by** a tester, which is a model, on real processes.

**How it showed.** A voter slept through more changes than the certificates reach. On waking, its player was refused `no_majority` until its former coordinator quit.

**Cause.** That peer had put its own log to sleep, and a sleeping seat answered nothing. A follower gave up its coordinator only if told so, or if the peer was down. So the replica seemed to work, and the true coordinator's answers were dropped as a stranger's.

**Fix.** A sleeping seat answers a probe: it does not coordinate. And since older peers stay silent, a follower gives up a coordinator that has left its probes unanswered for 3 s.

**Test.** `laggards::a_laptop_that_wakes_after_a_night_of_churn_plays` and `so_it_does_if_its_former_coordinator_answers_no_probe`.

**Cost.** A coordinator that is only slow may meet a pre-vote.
