//! Which copy of an avatar counts, in a world of which only some cells were rolled back under disk format 16.
//!
//! The count of crossings has an [`Era`] in its upper bits. The copy that its player entered after the rollback was **dated**
//! with that era, and outranks every copy and lead from before. Nothing is dated any more, but stored logs hold such entries.

use group::Era;
use wire::PlayerId;

use crate::cell::{Fact, Login, SessionRecord, Setting, State, Whereabouts};

/// Room for a crossing a second for 30 years. The rest holds any era that a date gives.
const COUNT_BITS: u32 = 30;

impl Whereabouts {
    pub fn era(self) -> Era {
        Era(self.crossings >> COUNT_BITS)
    }

    /// The same stay in the same cell, in `era` at the earliest.
    fn dated(self, era: Era) -> Self {
        let (era, count) = (era.0.min(u64::MAX >> (COUNT_BITS + 1)), self.crossings % (1 << COUNT_BITS));
        Self { crossings: self.crossings.max(era << COUNT_BITS | count), ..self }
    }
}

impl State {
    /// That of a resident, unless this is its home and has heard of a dated copy elsewhere.
    pub fn sought_session(&self, player: PlayerId, login: Login) -> Option<&SessionRecord> {
        let (_, session) = self.session(player)?;
        let dated = self.homed.get(&player).filter(|it| it.era() > Era::default() && it.cell != self.id());
        let is_outranked = session.login != login && dated.is_some_and(|it| it.crossings > session.crossings);
        (!is_outranked).then_some(session)
    }

    /// Where a resident would be once dated, if that changes anything.
    fn dated(&self, player: PlayerId, era: Era) -> Option<Whereabouts> {
        let here = Whereabouts { cell: self.id(), crossings: self.session(player)?.1.crossings };
        Some(here.dated(era)).filter(|&dated| dated != here)
    }

    pub(in crate::cell) fn date(&mut self, setting: &mut Setting, player: PlayerId, era: Era) {
        let Some(here) = self.dated(player, era) else { return };
        self.sessions.entry(player).and_modify(|(_, session)| session.crossings = here.crossings);
        if !self.note_at_home(player, here) {
            self.border.trails.insert(player, here);
            setting.out.facts.push(Fact::NewsForHome(player));
        }
    }
}
