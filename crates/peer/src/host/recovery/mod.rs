//! Replicas that may be out of date, that have been lost, or that their groups have left behind.

pub(super) mod given_up;
pub(super) mod lost_seats;
pub(super) mod orphans;
pub(super) mod poll;
pub(super) mod sleeping;
pub(super) mod unborn;
pub(super) mod verdict;
