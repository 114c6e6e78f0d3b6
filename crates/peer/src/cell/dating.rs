//! Which copy of an avatar counts, after a loss that was accepted in only some cells.
//!
//! Such a loss may leave two copies, or a home that has heard of crossings which were given up. So the count of crossings
//! has an [`Era`] in its upper bits. The copy that its player enters after a loss is **dated** with that loss's era, and its
//! home is told. It then outranks every copy and lead from before, however far those had sailed.

use group::Era;
use serde::{Deserialize, Serialize};
use wire::PlayerId;

use super::{DeadEnd, Fact, Login, Passport, Setting, State, Whereabouts};

/// Room for a crossing a second for 30 years. The rest holds any era that a date gives.
const COUNT_BITS: u32 = 30;

/// Goes with each knock of a player who has heard of a loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AfterLoss {
    /// The latest among the cells that its peer hosts, and its home. The cell of its avatar may never have gone back.
    pub era: Era,
    /// A copy with fewer crossings is not the one that it looks for.
    pub crossings: u64,
    pub dead_end: Option<DeadEnd>,
}

impl Whereabouts {
    pub fn era(self) -> Era {
        Era(self.crossings >> COUNT_BITS)
    }

    /// The same stay in the same cell, in `era` at the earliest.
    pub fn dated(self, era: Era) -> Self {
        let (era, count) = (era.0.min(u64::MAX >> (COUNT_BITS + 1)), self.crossings % (1 << COUNT_BITS));
        Self { crossings: self.crossings.max(era << COUNT_BITS | count), ..self }
    }
}

impl State {
    /// That of a resident, unless the knock is for a copy with more `crossings`. A new login may know of none, so a home
    /// also minds what it has heard itself of a dated copy.
    pub fn sought_passport(&self, player: PlayerId, login: Login, crossings: u64) -> Option<&Passport> {
        let (_, passport) = self.passport(player)?;
        let dated = self.homed.get(&player).filter(|it| it.era() > Era::default() && it.cell != self.id());
        let is_outranked = passport.login != login && dated.is_some_and(|it| it.crossings > passport.crossings);
        (passport.crossings >= crossings && !is_outranked).then_some(passport)
    }

    /// Where a resident would be once dated, if that changes anything.
    pub fn dated(&self, player: PlayerId, era: Era) -> Option<Whereabouts> {
        let here = Whereabouts { cell: self.id(), crossings: self.passport(player)?.1.crossings };
        Some(here.dated(era)).filter(|&dated| dated != here)
    }

    pub(super) fn date(&mut self, setting: &mut Setting, player: PlayerId, era: Era) {
        let Some(here) = self.dated(player, era) else { return };
        self.passports.entry(player).and_modify(|(_, passport)| passport.crossings = here.crossings);
        if !self.note_at_home(player, here) {
            self.border.trails.insert(player, here);
            setting.out.facts.push(Fact::Dated(player));
        }
    }
}
