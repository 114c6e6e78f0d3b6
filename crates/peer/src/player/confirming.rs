//! Holding a `saved` that no event shows, such as a retry's, until a majority of the voters has it in its records too.
//!
//! The player has the coordinator ask them, and pass their codes on. Most such answers are to a copy whose event is on its way, and
//! for those nobody is asked. The action stays open meanwhile, so its next copy makes up for whatever is lost.

use protocol::Outcome;
use wire::{CellId, Contact, PeerId};

use super::{Place, Player};
use crate::cell::RequestKey;
use crate::env::Env;
use crate::message::{Code, FeedTalk, Message, WordTalk};

#[derive(Default)]
pub(super) struct Confirming(Vec<Unconfirmed>);

struct Unconfirmed {
    /// The one that has the session record. It need not be where the action was saved.
    cell: CellId,
    key: RequestKey,
    /// Who has said what.
    told: Option<(PeerId, Outcome)>,
    codes: Vec<(PeerId, Code)>,
}

impl Confirming {
    fn of(&mut self, cell: CellId, key: RequestKey) -> &mut Unconfirmed {
        let known = self.0.iter().position(|it| (it.cell, it.key) == (cell, key));
        let at = known.unwrap_or_else(|| {
            self.0.push(Unconfirmed { cell, key, told: None, codes: Vec::new() });
            self.0.len() - 1
        });
        &mut self.0[at]
    }
}

impl Unconfirmed {
    fn confirmed(&self, Env { net, routes, feeds, .. }: &mut Env) -> Option<Outcome> {
        let (teller, saved) = self.told?;
        if feeds.is_crowd(self.cell) {
            return Some(saved);
        }
        let hint = routes.hint(self.cell)?;
        let mut bears_out = |voter| {
            let mut codes = self.codes.iter().filter(|&&(of, _)| of == voter);
            voter == teller || codes.any(|&(_, code)| net.is_code_of(voter, self.cell, &(self.key, saved), code))
        };
        (hint.voters.iter().filter(|it| bears_out(it.id)).count() >= hint.majority()).then_some(saved)
    }
}

impl Player {
    pub(super) fn hold_saved(&mut self, env: &mut Env, teller: Contact, cell: CellId, key: RequestKey, saved: Outcome) {
        self.confirming.of(cell, key).told = Some((teller.id, saved));
        let will_be_shown = match (&self.place, saved) {
            (Place::In(visit), Outcome::Saved { cell, version }) => visit.cell == cell && visit.version < version,
            _ => false,
        };
        if !will_be_shown && !self.actions.is_borne_out_unasked(key) && !env.feeds.is_crowd(cell) {
            env.net.send(&teller, Message::Feed(cell, FeedTalk::Word(WordTalk::WantedOutcome(key))));
        }
    }

    pub fn on_outcome_code(&mut self, env: &mut Env, cell: CellId, voter: PeerId, key: RequestKey, code: Code) {
        if self.actions.was_put_to(key, cell) {
            let codes = &mut self.confirming.of(cell, key).codes;
            codes.retain(|&(other, _)| other != voter);
            codes.drain(..codes.len().saturating_sub(group::Configuration::MAX));
            codes.push((voter, code));
            self.wake = env.net.now;
        }
    }

    pub(super) fn conclude_confirmed(&mut self, env: &mut Env) {
        self.confirming.0.retain(|it| self.actions.was_put_to(it.key, it.cell));
        for unconfirmed in &self.confirming.0 {
            if let Some(saved) = unconfirmed.confirmed(env) {
                self.actions.on_outcome(&mut env.net, unconfirmed.key, saved);
            }
        }
    }
}
