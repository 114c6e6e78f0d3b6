//! A follower's part in changing the coordinator.

pub(super) mod held;
pub(super) mod ousting;
pub(super) mod reigns;
pub(super) mod standby;
