//! What a cell remembers of a birth, which is part of its own history and can be given up with that.

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, MemberId};

use super::State;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Child {
    /// That of the entry that committed the birth. The child's log begins in it.
    pub era: Era,
    /// Until they have woken.
    pub founders: Vec<(MemberId, Contact)>,
}

impl State {
    /// The earliest era in which a log of `child`, or of any of its descendants, can end, if this state is of `era`. An
    /// earlier log comes of a birth that was given up.
    pub fn first_era_of(&self, child: CellId, era: Era) -> Era {
        self.children.get(&child).map_or(era, |child| child.era)
    }

    /// In a large world a cell whose birth was given up may stay in use. What has come to it since is nowhere else.
    pub fn has_been_entered_since(&self, era: Era) -> bool {
        self.border.last_taken().any(|(_, departure)| Era::of(departure.epoch) >= era)
    }
}
