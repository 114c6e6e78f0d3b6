//! One peer's links to the others: liveness, detours and the uplink.
