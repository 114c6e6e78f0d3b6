//! A player who returns to a world that was rolled back meanwhile, under disk format 16.

use group::Era;
use wire::{CellId, Contact};

use super::Player;
use crate::env::Env;
use crate::message::{Answer, Assertion};

impl Player {
    /// If the cell has been rolled back since the avatar was last found, the crossings that we know of may never have happened.
    /// Returns whether the answer can be taken.
    pub(super) fn mind_era(&mut self, env: &mut Env, from: Contact, cell: CellId, answer: &Answer) -> bool {
        let era = env.routes.hint(cell).map_or(Era::default(), |hint| Era::of(hint.epoch));
        let known = self.lead.map_or(0, |lead| lead.crossings);
        match answer {
            _ if era <= self.era => {}
            // The home may not have heard yet that the avatar has been played since.
            _ if !self.logged_in && self.lead.is_some_and(|lead| lead.cell != cell && lead.era() >= era) => {
                self.era = era
            }
            Answer::SessionReply(_) | Answer::Elsewhere(_) if !self.logged_in => (self.lead, self.era) = (None, era),
            Answer::SessionReply(reply) if reply.crossings >= known => self.era = era,
            // Any voter can put a later era into the route.
            Answer::SessionReply(reply) if Era::of(reply.position.epoch) > self.era => {
                self.check(env, cell, from, Assertion::Has(reply.position, reply.version));
                return false;
            }
            _ => {}
        }
        true
    }
}
