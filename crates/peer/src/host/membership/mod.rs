//! Who is in each group, and who votes: the coordinator's choices, and a recruit's side of them.

pub(super) mod bequests;
pub(super) mod changes;
pub(super) mod electorate;
mod housemates;
pub(super) mod leaving;
mod moving;
mod offers;
pub(super) mod recruiting;
pub(super) mod seats;
pub(super) mod strained;
mod visitors;
pub(super) mod votes;
