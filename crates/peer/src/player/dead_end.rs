//! After a loss, the trail may end in a cell that does not have the avatar. Its home is then asked to search for it.

use group::Era;
use wire::{CellId, Contact};

use super::{Place, Player};
use crate::cell::{DeadEnd, Whereabouts};
use crate::env::Env;
use crate::message::Answer;

impl Player {
    /// If a loss has been accepted since the avatar was last found, the crossings that we know of may never have happened.
    pub(super) fn mind_era(&mut self, env: &mut Env, from: Contact, cell: CellId, answer: &Answer) {
        let era = env.routes.hint(cell).map_or(Era::default(), |hint| Era::of(hint.epoch));
        let known = self.lead.map_or(0, |lead| lead.crossings);
        match answer {
            _ if era <= self.era => {}
            Answer::Welcome(_) | Answer::Elsewhere(_) if !self.logged_in => (self.lead, self.era) = (None, era),
            Answer::Welcome(welcome) if welcome.crossings >= known => self.era = era,
            Answer::Welcome(_) => self.stop_at_fork(env, cell, from),
            // It has neither the avatar that it had, nor a trail.
            Answer::Elsewhere(lead)
                if matches!(&self.place, Place::In(visit) if visit.cell == cell)
                    && lead.as_ref().is_none_or(|(lead, _)| lead.crossings < known) =>
            {
                self.stop_at_fork(env, cell, from)
            }
            _ => {}
        }
        let crossings = match answer {
            Answer::Welcome(welcome) if welcome.crossings < known => None,
            Answer::Elsewhere(lead) => lead.as_ref().map(|(lead, _)| lead.crossings),
            _ => return,
        };
        if self.cell() == Some(cell) && crossings <= Some(known) && era.max(self.era) > Era::default() {
            self.dead_end = self.lead;
        }
    }

    pub(super) fn dead_end(&self) -> Option<Box<DeadEnd>> {
        let is_seeking = matches!(self.place, Place::Seeking { .. }) && self.welcome.is_none();
        let lead = self.dead_end.filter(|_| is_seeking && self.dead_end == self.lead)?;
        Some(Box::new(DeadEnd { lead, remembered: self.remembered, start: self.start.0.clone() }))
    }

    /// Clients that have been shown the avatar are not led back to an earlier copy of it.
    pub(super) fn on_found(&mut self, env: &mut Env, home: Contact, dead_end: Whereabouts, now: Whereabouts) {
        if self.dead_end().is_none_or(|it| it.lead != dead_end) || !env.net.world.contains(now.cell) {
            return;
        }
        self.dead_end = None;
        // The dead end may be the word of a home that is ahead, and nothing that was shown.
        let follows_on = self.welcomed.is_some_and(|last| now == last || now.crossings > last.crossings);
        if !self.logged_in || now.crossings > dead_end.crossings || follows_on {
            self.follow_lead(env, now, env.net.now);
        } else if now != dead_end {
            self.stop_at_fork(env, dead_end.cell, home);
        }
    }
}
