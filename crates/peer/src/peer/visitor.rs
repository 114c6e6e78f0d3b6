//! The peer that a door runs for one visitor, under a [borrowed](wire::Loan) key.
//!
//! It is an ordinary peer with no disk, which takes no seat and has no place in anybody's routing table. So a visitor is shown,
//! promised and barred exactly what any player is. What must outlast the run is the page's to keep: see [`Peer::take_memory`].

use std::time::Duration;

use group::Era;
use protocol::{Admission, Moderation, Reply, Request, Tag};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Chain, Contact, Hash, Loan, PeerId, Question, Seal, Time, decode, encode};

use super::Peer;
use crate::cell::{Mail, Matter, Whereabouts};
use crate::disk::Record;
use crate::lineages::Bans;
use crate::message::Hint;
use crate::sizes::GROUP_SIZE;
use crate::{ClientId, Key};

type Asker = (ClientId, Tag);

/// Requests that wait for the page to sign or seal.
const MAX_WAITING: usize = 64;
/// A player who is not in play asks somebody more often than this.
const CUT_OFF: Duration = Duration::from_secs(3);
/// A vanished door's visitors all come at once. If each then shook hands with every peer of a small world, their next door
/// would be busy for seconds. So one who is back in play does that at some time between these, in milliseconds.
const JOINS_AFTER_MS: std::ops::Range<u64> = 3_000..15_000;

pub(super) struct Visitor {
    joins_at: Time,
    /// Its door's own peer, as this one reaches it.
    nearby: Contact,
    waiting: Vec<Waiting>,
    /// What the page was last given to keep, in short.
    remembered: Option<(bool, Option<Whereabouts>, Option<PeerId>, usize)>,
    changes_of_muted: usize,
}

pub(super) enum Waiting {
    Post(ClientId, Request),
    Submission(Asker, CellId, Matter, u64),
}

/// It comes back from a stranger's browser, and can mislead only that stranger's own player.
#[derive(Serialize, Deserialize)]
struct Memory {
    chain: Option<Chain>,
    whereabouts: Option<(Whereabouts, u32, Era)>,
    muted: (Key, Bytes),
    /// To the avatar's cell. It spares the next door a lookup, and is only hearsay there.
    route: Option<Hint>,
}

/// For [`Boot::records`](crate::Boot::records), from what [`Peer::take_memory`] gave in an earlier run.
pub fn visitors_records(memory: &[u8]) -> Vec<(Key, Bytes)> {
    let Ok(Memory { chain, whereabouts, muted, .. }) = decode(memory) else { return Vec::new() };
    let mut records = Vec::from_iter(Some(muted).filter(|(key, _)| Bans::is_record_of_muted(*key)));
    records.extend(chain.map(|chain| (Record::Lineage.key(), encode(&chain))));
    records.extend(whereabouts.map(|it| (Record::Whereabouts.key(), encode(&it))));
    records.sort_by_key(|(key, _)| *key);
    records
}

/// For the lab: what a page remembers whose player has been admitted so.
pub fn visitors_memory(lineage: &wire::Lineage) -> Bytes {
    let muted = Bans::default().record_of_muted();
    encode(&Memory { chain: Some(lineage.chain()), whereabouts: None, muted, route: None })
}

impl Peer {
    /// Before the first input of a peer with a borrowed key. `door` is how others reach the door's own peer, and `nearby` how this
    /// one does. `last_login` is the highest that the page has signed.
    pub fn enter_by(&mut self, door: Contact, nearby: Contact, last_login: u32, memory: &[u8]) {
        let joins_at = self.env.net.now + Duration::from_millis(self.env.net.rng.u64(JOINS_AFTER_MS));
        self.visitor =
            Some(Box::new(Visitor { joins_at, nearby, waiting: Vec::new(), remembered: None, changes_of_muted: 0 }));
        self.rendezvous_peers.door = Some(door);
        self.player.log_in_above(last_login);
        self.env.net.overlay.put_off_join();
        self.call_own_door();
        // Only a member may have the door dial addresses.
        let route =
            decode::<Memory>(memory).ok().and_then(|it| it.route).filter(|_| self.env.net.lineages.own.is_some());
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

    /// Whether the player cannot play, and this door seems to have lost the other peers. Another door might do better.
    pub fn is_door_cut_off(&self) -> bool {
        let (net, admission) = (&self.env.net, self.admission());
        let waits_anyway = admission.is_queued() || admission == Admission::Unapproved;
        let is_trying = self.player.is_wanted() && !self.player.is_in_play() && !self.player.is_fenced();
        let Some(visitor) = self.visitor.as_ref().filter(|_| is_trying && !waits_anyway) else {
            return false;
        };
        net.now - net.links.last_heard_but(visitor.nearby.id).unwrap_or(net.booted) >= CUT_OFF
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

    /// What the page should bring to its next door, if that has changed: the lineage, where the avatar is and the way there, and who is muted.
    pub fn take_memory(&mut self) -> Option<Bytes> {
        let (visitor, lineages) = (self.visitor.as_mut()?, &self.env.net.lineages);
        // A lineage from a long invite holds for one run only.
        let (own, whereabouts) =
            (lineages.own.as_ref().filter(|_| self.applicant.is_none()), self.player.whereabouts());
        let lead = whereabouts.map(|(lead, ..)| lead);
        let route = lead.and_then(|lead| self.env.routes.vouched(self.env.net.now, lead.cell));
        let gist = Some((own.is_some(), lead, route.and_then(|it| Some(it.coordinator?.id)), visitor.changes_of_muted));
        (std::mem::replace(&mut visitor.remembered, gist) != gist).then(|| {
            let (chain, muted) = (own.map(|it| it.chain()), lineages.bans.record_of_muted());
            encode(&Memory { chain, whereabouts, muted, route: route.cloned() })
        })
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
            Request::Moderate { change: Some(Moderation::Mute { .. } | Moderation::Unmute { .. }), .. } => {
                if let Some(visitor) = &mut self.visitor {
                    visitor.changes_of_muted += 1;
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
            | Request::Moderate { change: None, .. } => {}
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
