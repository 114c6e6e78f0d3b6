//! The peer that a door runs for one visitor, under a [borrowed](wire::Loan) key.
//!
//! It is an ordinary peer with no disk, which takes no seat and has no place in anybody's routing table. So a visitor is shown,
//! promised and barred exactly what any player is. What must outlast the run is the page's to keep: see [`Peer::take_memory`].

mod memory;

use std::time::Duration;

use protocol::visit::Resumption;
use protocol::{Moderation, Reply, Request, Tag};
use wire::{CellId, Contact, Hash, Invite, Loan, Question, Seal, Time};

use self::memory::{Changes, Tail};
pub use self::memory::{visitors_memory, visitors_records};
use super::Peer;
use crate::cell::{Mail, Matter};
use crate::sizes::GROUP_SIZE;
use crate::{Batch, ClientId};

type Asker = (ClientId, Tag);

/// Requests that wait for the page to sign or seal.
const MAX_WAITING: usize = 64;
/// A vanished door's visitors all come at once. If each then shook hands with every peer of a small world, their next door
/// would be busy for seconds. So one who is back in play does that at some time between these, in milliseconds.
const JOINS_AFTER_MS: std::ops::Range<u64> = 3_000..15_000;

pub(super) struct Visitor {
    joins_at: Time,
    /// Its door's own peer, as this one reaches it.
    pub nearby: Contact,
    waiting: Vec<Waiting>,
    changes: Changes,
}

impl Visitor {
    /// The page is its disk.
    pub fn write(&mut self, batch: &Batch) {
        self.changes.note(batch);
    }
}

/// What a page has brought.
pub struct Visit<'a> {
    /// The highest that it has signed.
    pub last_login: u32,
    pub resumes: Option<Resumption>,
    pub memory: &'a [u8],
    /// With the player's name.
    pub invite: Option<(&'a Invite, &'a str)>,
}

pub(super) enum Waiting {
    Post(ClientId, Request),
    Submission(Asker, CellId, Matter, u64),
}

impl Peer {
    /// Before the first input of a peer with a borrowed key. `door` is how others reach the door's own peer, and `nearby` how this
    /// one does.
    pub fn enter_by(&mut self, door: Contact, nearby: Contact, Visit { last_login, resumes, memory, invite }: Visit) {
        let joins_at = self.env.net.now + Duration::from_millis(self.env.net.rng.u64(JOINS_AFTER_MS));
        self.visitor =
            Some(Box::new(Visitor { joins_at, nearby, waiting: Vec::new(), changes: Changes::since(memory) }));
        self.rendezvous_peers.door = Some(door);
        let Tail { route, carryover, .. } = memory::tail_of(memory);
        self.player.begin_visit(last_login, resumes, carryover);
        // A page keeps no expulsions, so any link may be the one that pardons it.
        if let Some((invite, name)) = invite.filter(|_| self.applicant.is_none()) {
            self.keep_in_reserve(invite, name);
        }
        self.env.net.overlay.put_off_join();
        self.call_own_door();
        // Only a member may have the door dial addresses.
        let route = route.filter(|_| self.env.net.lineages.own.is_some());
        if let Some((cell, route)) = self.player.cell().zip(route) {
            self.env.net.overlay.put_off_join_among(GROUP_SIZE);
            self.env.routes.recall(&mut self.env.net, cell, route);
        }
    }

    pub(super) fn waits_its_turn_to_join(&self) -> bool {
        let net = &self.env.net;
        let is_early = self.visitor.as_ref().is_some_and(|visitor| net.now < visitor.joins_at);
        is_early && net.overlay.is_join_held() && self.player.is_in_play()
    }

    /// The door is a visitor's only way into the overlay, and may have been too busy to answer.
    pub(super) fn call_own_door(&mut self) {
        if let Some(visitor) = self.visitor.as_ref().filter(|_| self.env.net.overlay.is_empty()) {
            crate::discovery::dial(&mut self.env.net, visitor.nearby);
        }
    }

    /// What the page must be asked. It may have more after any turn.
    pub fn take_questions(&mut self) -> Vec<Question> {
        self.env.net.identity.lender().map(wire::Lender::take_questions).unwrap_or_default()
    }

    /// Each with the [id](Question::id) of its question.
    pub fn on_answers(&mut self, now: Time, answers: impl IntoIterator<Item = (Hash, Option<Vec<u8>>)>) {
        self.set_time(now);
        let (Some(lender), Some(visitor)) = (self.env.net.identity.lender(), &mut self.visitor) else { return };
        for (question, answer) in answers {
            lender.take_answer(question, answer);
        }
        for waiting in std::mem::take(&mut visitor.waiting) {
            match waiting {
                Waiting::Post(client, request) => self.on_visitors_request(client, request),
                Waiting::Submission(asker, cell, matter, nonce) => self.submit(asker, cell, matter, Some(nonce)),
            }
        }
        self.player.on_signed(now);
        self.inquiries.on_signed(now);
    }

    /// Returns whether it is a renewal of the loan that this peer runs under.
    pub fn renew_loan(&mut self, now: Time, loan: Loan) -> bool {
        let net = &mut self.env.net;
        let is_renewed = net.identity.lender().is_some_and(|lender| lender.renew(net.world.id(), loan));
        if is_renewed {
            net.links.show_loan(now, loan);
        }
        is_renewed
    }

    /// Only what a player does is served. The rest needs a folder, or a signature that should not be a door's to ask for.
    pub(super) fn on_visitors_request(&mut self, client: ClientId, mut request: Request) {
        let net = &mut self.env.net;
        match &mut request {
            Request::Post { tag, to, action, nonce } => {
                let (tag, nonce) = (*tag, *nonce.get_or_insert_with(|| net.rng.u64(..)));
                let seal = || self.env.game.seal(action.clone(), &Seal::between(&net.identity, *to)?).ok();
                let sign =
                    |sealed| net.identity.attempt(|| Mail::signed(&net.identity, &net.world, *to, sealed, nonce));
                // What cannot be sealed gets its refusal below.
                let is_ready = action.len() > game::MAX_ACTION
                    || net.identity.attempt(seal).is_some_and(|sealed| sealed.is_none_or(|it| sign(it).is_some()));
                if !is_ready {
                    return self.wait_for_the_page((client, tag), Waiting::Post(client, request));
                }
            }
            Request::Subscribe { .. }
            | Request::Act { .. }
            | Request::Look { .. }
            | Request::Audit { .. }
            | Request::Peek { .. }
            | Request::Mailbox { .. }
            | Request::Read { .. }
            | Request::Status { .. }
            | Request::Report { .. }
            | Request::Moderate { change: None | Some(Moderation::Mute { .. } | Moderation::Unmute { .. }), .. } => {}
            other => {
                return self.refuse(
                    client,
                    other.tag(),
                    "that needs an installed peer, to which you can move your key",
                );
            }
        }
        self.on_request(client, request)
    }

    pub(super) fn wait_for_the_page(&mut self, (client, tag): Asker, waiting: Waiting) {
        match self.visitor.as_mut().filter(|visitor| visitor.waiting.len() < MAX_WAITING) {
            Some(visitor) => visitor.waiting.push(waiting),
            None => self.refuse(client, Some(tag), "too many requests wait for this page's signature"),
        }
    }

    fn refuse(&mut self, client: ClientId, tag: Option<Tag>, why: &str) {
        self.env.net.reply(client, Reply::Error { tag, message: why.into() });
    }
}
