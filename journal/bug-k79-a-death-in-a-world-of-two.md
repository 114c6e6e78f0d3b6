# K79. In a world of two, a death is noticed after up to four seconds

**Known from** [the design](noticing-a-death.md). **Mended.**

The slowest of sixteen moments took 4.0 s. Two partners ping each other every three seconds, and there is nobody out of phase to notice sooner. A peer with one partner now pings every second, unless it is idle, so an idle world pays nothing.

The slow failover after two pauses does not show since [249](bug-249-two-pauses-slow-a-failover.md): a player saved 1.1 and 1.2 s after the death, on two seeds.

**Tests.** `liveness::one_of_two_peers_notices_the_others_death_within_…` failed before. `failovers::two_pauses_of_all_voters_…` passes.
