//! Altered code, for the simulator's `lie` event. Each file is a family of lies, and steps in by [`Altered`].
//!
//! To add a lie, name it in [`Falsehood`](crate::Falsehood), and tell it only if `Env::tells` says so.

mod births;
mod consensus;
mod entries;
mod exports;
mod guests;
mod reports;
mod thaws;
mod travellers;
mod unguarded;

use crate::env::{Alterations, Altered};
use crate::{Falsehoods, Peer};

fn families() -> Vec<Box<dyn Altered>> {
    vec![
        Box::new(births::Births),
        Box::new(consensus::Consensus::default()),
        Box::new(entries::Entries::default()),
        Box::new(exports::Exports::default()),
        Box::new(guests::Guests),
        Box::new(reports::Reports::default()),
        Box::new(travellers::Travellers),
        Box::new(unguarded::Unguarded),
    ]
}

impl Peer {
    /// For the simulator: from now on this peer tells these lies, in every role that it holds.
    pub fn set_lies(&mut self, allowed: Falsehoods) {
        if allowed != self.env.alterations.allowed {
            let families = if allowed == Falsehoods::NONE { Vec::new() } else { families() };
            self.env.alterations = Alterations { allowed, families };
        }
    }
}
