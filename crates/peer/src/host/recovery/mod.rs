//! Replicas that may be out of date, that have been lost, or that their groups have left behind.

pub(super) mod given_up;
pub(super) mod lost_seats;
pub(super) mod orphans;
pub(super) mod poll;
mod serials;
pub(super) mod sleeping;
mod twins;
pub(super) mod unborn;
pub(super) mod verdict;
