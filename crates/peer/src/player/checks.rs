//! Getting a second voter's word before the player acts on one that cannot be taken back.
//!
//! An assertion holds as soon as two voters bear it out. If time runs out, it is dropped if any voter has denied it. Otherwise
//! it holds too: the others may be out of reach, and the one may be honest.

use std::mem::discriminant;
use std::time::Duration;

use group::Standing;
use wire::{CellId, Contact, PeerId, Time};

use super::{Place, Player};
use crate::env::Env;
use crate::message::{Assertion, Message, RouteTalk};
use crate::sizes::SHED_FLOOR;

/// Several times a handshake and an answer.
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct Checks {
    open: Vec<Check>,
    /// The voters of the player's cell when it was first known to have enough. Any one of them can rewrite the route.
    first_voters: Option<(CellId, Vec<Contact>)>,
}

struct Check {
    cell: CellId,
    assertion: Assertion,
    teller: Contact,
    /// All but the teller.
    voters: Vec<Contact>,
    ask_at: Time,
    until: Time,
    is_seconded: bool,
    is_denied: bool,
}

impl Checks {
    /// Whether the session may be about to end.
    pub fn are_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// `None` if they are too few to outweigh a liar.
    fn voters(&self, env: &Env, cell: CellId) -> Option<Vec<Contact>> {
        let mut voters = env.routes.hint(cell).map(|hint| hint.voters.clone()).unwrap_or_default();
        for first in self.first_voters.iter().filter(|(of, _)| *of == cell).flat_map(|(_, voters)| voters) {
            if voters.iter().all(|it| it.id != first.id) {
                voters.push(*first);
            }
        }
        (voters.len() >= SHED_FLOOR).then_some(voters)
    }

    fn note_voters(&mut self, env: &Env, cell: CellId) {
        self.first_voters.take_if(|(of, _)| *of != cell);
        if let Some(hint) = env.routes.vouched(env.net.now, cell).filter(|it| it.voters.len() >= SHED_FLOOR) {
            self.first_voters.get_or_insert_with(|| (cell, hint.voters.clone()));
        }
    }
}

impl Player {
    /// `teller` has said what would end the session.
    pub(super) fn check(&mut self, env: &mut Env, cell: CellId, teller: Contact, assertion: Assertion) {
        let now = env.net.now;
        let Some(mut voters) = self.checks.voters(env, cell).filter(|_| teller.id != env.net.me.id) else {
            return self.believe(env, cell, teller, assertion);
        };
        if self.checks.open.iter().all(|it| discriminant(&it.assertion) != discriminant(&assertion)) {
            voters.retain(|voter| voter.id != teller.id);
            let (until, is_seconded, is_denied) = (now + PATIENCE + 2 * env.net.slowness(), false, false);
            self.checks.open.push(Check {
                cell,
                assertion,
                teller,
                voters,
                ask_at: now,
                until,
                is_seconded,
                is_denied,
            });
        }
    }

    pub fn on_checked(&mut self, now: Time, voter: PeerId, subject: (CellId, Assertion), holds: bool) {
        let was_asked =
            |it: &&mut Check| (it.cell, it.assertion) == subject && it.voters.iter().any(|it| it.id == voter);
        if let Some(check) = self.checks.open.iter_mut().find(was_asked) {
            check.is_seconded |= holds;
            check.is_denied |= !holds;
            self.wake = now;
        }
    }

    /// Returns when to be called again.
    pub(super) fn tend_checks(&mut self, env: &mut Env) -> Time {
        let now = env.net.now;
        self.cell().inspect(|&cell| self.checks.note_voters(env, cell));
        for check in Vec::from_iter(self.checks.open.extract_if(.., |it| it.is_seconded || now >= it.until)) {
            if check.is_seconded || !check.is_denied {
                self.believe(env, check.cell, check.teller, check.assertion);
            } else {
                tracing::warn!(cell = %check.cell, peer = ?check.teller.id, "other voters deny what one has told the player");
            }
        }
        if matches!(self.place, Place::Out(..)) {
            self.checks.open.clear();
        }
        for check in self.checks.open.iter_mut().filter(|it| now >= it.ask_at) {
            check.ask_at = now + ASK_AGAIN;
            for voter in &check.voters {
                if env.net.standing(voter.id) != Standing::Down {
                    env.net.send(voter, Message::Route(check.cell, RouteTalk::Check(check.assertion.into())));
                }
            }
        }
        self.checks.open.iter().map(|it| it.ask_at.min(it.until)).min().unwrap_or(Time::NEVER)
    }

    fn believe(&mut self, env: &mut Env, cell: CellId, teller: Contact, assertion: Assertion) {
        match assertion {
            Assertion::Fenced(_) => self.on_fenced(env.net.now),
            Assertion::Lacks(..) | Assertion::Has(..) => {
                matches!(assertion, Assertion::Has(..)).then(|| env.report_fork(cell, teller));
                self.stop_at_fork(env, cell, teller);
            }
        }
    }
}
