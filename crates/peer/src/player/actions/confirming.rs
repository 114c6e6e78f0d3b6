//! Holding `saved` back from the clients until a second voter has applied the action and says the same.
//!
//! In calm play that comes with the receipts that commit a draft, and costs no time. Otherwise voters are asked, and their
//! denials and silence count as in `player/checks.rs`. A crowd's voters could not answer all, so there nobody is asked.

use std::time::Duration;

use group::Standing;
use protocol::{Outcome, Reply};
use wire::{CellId, Contact, PeerId, Time};

use super::{Actions, Open};
use crate::cell::RequestKey;
use crate::env::Env;
use crate::message::{Assertion, Message, RouteTalk};
use crate::net::Net;
use crate::player::checks::{Checks, PATIENCE};

/// The nearest. After that, all are asked.
const FIRST_ASKED: usize = 2;
const ASK_AGAIN: Duration = Duration::from_millis(400);
/// After all voters have been silent, as those of an earlier release are, none is waited for within this long, or until one speaks.
const EXCUSED_FOR: Duration = Duration::from_secs(60);

/// The cell whose voters are asked, and what about.
type Subject = (CellId, RequestKey, Outcome);

#[derive(Default)]
pub(super) struct Confirming {
    held: Vec<Held>,
    excused_until: Time,
}

/// Who has said what of one action.
#[derive(Default)]
pub(super) struct Words {
    teller: Option<(CellId, PeerId)>,
    seconds: Vec<(PeerId, Subject)>,
}

struct Held {
    subject: Subject,
    open: Open,
    /// Those from whom the first word may have come.
    tellers: Option<[Option<PeerId>; 3]>,
    asked: Vec<PeerId>,
    ask_at: Time,
    until: Time,
    denials: usize,
}

impl Confirming {
    pub fn hold(&mut self, net: &Net, (saved_in, key, outcome): Subject, open: Open) {
        // A retry is answered by the cell that has the session record now.
        let subject = (open.words.teller.map_or(saved_in, |(cell, _)| cell), key, outcome);
        let (ask_at, until) = (net.now, net.now + PATIENCE);
        self.held.push(Held { subject, open, tellers: None, asked: Vec::new(), ask_at, until, denials: 0 });
    }
}

impl Held {
    fn ask(&mut self, Env { net, routes, .. }: &mut Env, mut voters: Vec<Contact>) {
        let (cell, key, outcome) = self.subject;
        voters.retain(|it| net.standing(it.id) != Standing::Down);
        if self.asked.is_empty() {
            voters.sort_by_key(|it| (it.id != net.me.id, net.round_trips_to(it), net.links.rough_rtt(it.id)));
            let coordinates = routes.coordinator(cell).is_some_and(|it| it.id == net.me.id);
            voters.truncate(if coordinates { 1 } else { FIRST_ASKED });
        }
        let check = RouteTalk::Check(Assertion::Decided(key, outcome).into());
        voters.iter().for_each(|voter| net.send(voter, Message::Route(cell, check.clone())));
        (self.asked, self.ask_at) = (voters.iter().map(|it| it.id).collect(), net.now + ASK_AGAIN);
    }
}

impl Actions {
    pub fn note_teller(&mut self, key: RequestKey, cell: CellId, teller: PeerId) {
        self.open.entry(key).and_modify(|open| open.words.teller = Some((cell, teller)));
    }

    pub fn on_seconded(&mut self, voter: PeerId, subject: Subject) {
        let held = self.confirming.held.iter_mut().filter(|it| it.subject == subject).map(|it| &mut it.open);
        for open in held.chain(self.open.get_mut(&subject.1)) {
            open.words.seconds.retain(|&(other, _)| other != voter);
            open.words.seconds.push((voter, subject));
        }
    }

    pub fn on_checked(&mut self, voter: PeerId, subject: Subject, holds: bool) {
        match self.confirming.held.iter_mut().find(|it| it.subject == subject && it.asked.contains(&voter)) {
            Some(_) if holds => self.on_seconded(voter, subject),
            Some(held) => {
                held.denials += 1;
                // Both may be among those who get their entries late.
                held.ask_at = if held.denials == FIRST_ASKED { Time(0) } else { held.ask_at };
            }
            None => {}
        }
    }

    /// Answers the clients of those that are seconded, and opens again those that are denied. Returns when to be called again.
    pub fn confirm(&mut self, env: &mut Env, checks: &Checks) -> Time {
        let (now, me) = (env.net.now, env.net.me.id);
        for mut held in std::mem::take(&mut self.confirming.held) {
            let ((cell, key, outcome), words) = (held.subject, &held.open.words);
            let coordinator = env.routes.coordinator(cell).map(|it| it.id);
            let tellers =
                *held.tellers.get_or_insert([words.teller.map(|it| it.1), env.feeds.perch(cell), coordinator]);
            let counts = |voter| voter == me || !tellers.contains(&Some(voter));
            let is_seconded = words.seconds.iter().any(|&(voter, said)| counts(voter) && said == held.subject);
            if is_seconded {
                self.confirming.excused_until = now;
            }
            let needs_more = !is_seconded && now >= self.confirming.excused_until && !env.routes.is_in_a_crowd();
            // A client is owed its answer by the action's deadline.
            held.until = held.until.min(held.open.deadline());
            match needs_more.then(|| checks.voters(env, cell)).flatten() {
                Some(mut voters) if now < held.until => {
                    voters.retain(|it| counts(it.id));
                    (now >= held.ask_at).then(|| held.ask(env, voters));
                    self.confirming.held.push(held);
                    continue;
                }
                Some(_) if held.denials > 0 || now >= held.open.deadline() => {
                    let askers = std::mem::take(&mut held.open.askers);
                    let open = self.open.entry(key).or_insert(held.open);
                    open.askers.extend(askers);
                    open.has_a_past = true;
                    continue;
                }
                Some(_) => self.confirming.excused_until = now + EXCUSED_FOR,
                None => {}
            }
            held.open.askers.into_iter().for_each(|it| env.net.reply(it, Reply::Outcome { id: key.id, outcome }));
        }
        self.confirming.held.iter().map(|it| it.ask_at.min(it.until)).min().unwrap_or(Time::NEVER)
    }
}
