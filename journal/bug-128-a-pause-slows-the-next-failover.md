# Bug 128: one pause slowed the next failover

**Found by** the check of every promise, on real processes.

**How it showed.** For some seconds after voters had been paused, a dead coordinator was replaced in up to 4.5 s, not 1. So two kills that were four seconds
apart froze four cells.

**Cause.** A pause counted as a second of lateness, which stretches the failure detector and every turn to stand. That is the guard against collapse under load.

**Fix.** The first lapse after a punctual while counts for 100 ms at most. A starved peer soon has another, which counts as before.

**Test.** `small_worlds::one_pause_of_the_voters_does_not_hold_up_the_next_failover`: 2.5 s with pauses and without, where it was 4.5.

**Cost.** The guard sets in one lapse later. Two pauses of one peer within eight seconds still slowed a failover: see [249](bug-249-two-pauses-slow-a-failover.md).
