//! Who coordinates: a coordinator's choice of a successor, and a follower's part in changing the coordinator.

mod crowd;
pub(super) mod handover;
pub(super) mod held;
pub(super) mod ousting;
pub(super) mod reigns;
mod score;
pub(super) mod standby;
