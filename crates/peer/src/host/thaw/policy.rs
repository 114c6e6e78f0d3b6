//! How far a peer goes along with thaws, by the size of the world as it sees it.
//!
//! Peers need not agree. One that gives no promise is, to a thaw, a voter that has not come back yet. A promise that has been
//! given is kept, passed on and released at any size.

use crate::net::Net;
use crate::sizes::{LARGE_WORLD, SMALL_WORLD};

/// Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    /// Among friends a cell depends on its own voters alone.
    None,
    /// It holds a log for a custodian, so a thaw can end in a world that has shrunk since.
    Holds,
    /// It promises in a thaw that another voter has begun. Estimates differ, and a thaw that only some join costs without gaining.
    Joins,
    Begins,
}

pub(super) fn part(net: &Net) -> Part {
    match net.overlay.population() as usize {
        _ if net.world.thaws && net.is_small_world() => Part::Holds,
        online if net.world.thaws || online >= LARGE_WORLD => Part::Begins,
        online if online >= LARGE_WORLD / 2 => Part::Joins,
        online if online > SMALL_WORLD => Part::Holds,
        _ => Part::None,
    }
}
