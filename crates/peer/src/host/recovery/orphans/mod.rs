//! Replicas whose groups are said to have gone on without them.
//!
//! Those who say so may be strangers to the replica, and nothing in its log can prove them right. So one peer's word
//! erases nothing: the replica runs on, and is only *set aside* on disk when its place is needed for a new seat. It is
//! taken up again, with any promise that binds it, if that seat is lost. A running replica is stopped on the word of two
//! (see [`outlived`]), and not even then among a few friends. Nor is it given up while it has a chunk that its successor lacks.
//! There is room for only a few that have been set aside: [`aside`] says which stay.

mod aside;
mod outlived;
mod precautions;

use std::time::Duration;

use group::{Doubt, Group, LogSnapshot, Standing};
use protocol::Trouble;
use wire::{CellId, Contact, MemberId, PeerId};

pub(crate) use self::aside::{Aside, aside_key};
pub(in crate::host) use self::aside::{Ground, Teller};
pub(crate) use self::outlived::Revival;
pub(in crate::host) use self::precautions::Precaution;
use crate::env::Env;
use crate::host::Host;
use crate::host::replica::Replica;
use crate::host::storage::new_chunks::remake;
use crate::message::{Answer, Comparison, FeedTalk, Hint, Message, OfferTalk};
use crate::net::{Net, Quest};

/// A member that has had no coordinator for this long looks whether the group has moved on without it.
pub(super) const ORPHANED: Duration = Duration::from_secs(30);
/// It does so in one of this many tours of the replicas.
const TOURS_A_LOOK: u32 = 3;
/// A majority that is in reach has a coordinator well within this time.
const ELECTION: Duration = Duration::from_secs(10);

/// Whether groups have too few peers to do without this one. While it starts, those whom it remembers may pass for running.
pub(in crate::host) fn is_needed_at_once(net: &Net) -> bool {
    net.is_small_world() || net.is_tiny_world()
}

/// Whether the replica may be no more than a seat that somebody has [returned](super::lost_seats), with a log of any contents.
pub(in crate::host) fn rests_on_hearsay(group: &Group) -> bool {
    group.doubt() == Some(Doubt::Outdated)
}

impl Host {
    pub fn on_comparison(&mut self, env: &mut Env, from: Contact, cell: CellId, comparison: Comparison) {
        let seat = match &comparison {
            Comparison::Compatible { lacked, seat, .. } if lacked.is_empty() => *seat,
            _ => None,
        };
        self.compare(env, from, cell, comparison);
        seat.into_iter().for_each(|seat| self.on_fellows_word(env, cell, seat, from.id));
    }

    fn compare(&mut self, env: &mut Env, from: Contact, cell: CellId, comparison: Comparison) {
        let is_successor = self.successor(env, cell).is_some_and(|hint| hint.names(from.id));
        let Some(replica) = self.touch(cell) else { return };
        let ours = replica.group.position();
        match comparison {
            Comparison::State(digest) => replica.on_digest(env, from.id, digest),
            Comparison::History(theirs) if replica.group.contradicts(&theirs) => {
                self.on_other_history(env, from, cell, theirs)
            }
            Comparison::History(theirs) if theirs.index > ours.index => {
                env.net.send(&from, Message::Compare(cell, Comparison::History(ours)))
            }
            Comparison::History(theirs) => {
                let lacked = Vec::from_iter(replica.chunks().into_iter().filter(|chunk| !env.chunks.has(chunk.hash)));
                env.chunks.recover(&mut env.net, cell, &lacked, replica.members().chain([from]).collect());
                let seat = self.seat_that_outlives(cell, &self.replicas[&cell].group, from.id, theirs.index);
                let is_secondhand =
                    self.is_secondhand(&env.net, cell, from.id) || rests_on_hearsay(&self.replicas[&cell].group);
                env.net.send(&from, Message::Compare(cell, Comparison::Compatible { lacked, seat, is_secondhand }));
                self.show_referrals(&mut env.net, cell, from);
            }
            Comparison::Referred(referrals) => self.on_referrals(&env.net, cell, from.id, &referrals),
            Comparison::Unreferred => self.refer_fellow(&mut env.net, cell, from),
            Comparison::Referring(_) if replica.group.config().on_peer(from.id).is_none() => {}
            Comparison::Referring(referrals) => self.take_referrals(env, cell, referrals),
            Comparison::Compatible { lacked, is_secondhand, .. } => {
                if is_successor && remake(env, || replica.group.snapshot(), &lacked) {
                    // It has asked too soon, and asks again on hearing this.
                    env.net.send(&from, Message::Compare(cell, Comparison::History(ours)));
                }
                let is_needed = lacked.iter().any(|chunk| env.chunks.is_present(chunk.hash));
                if is_successor && !is_needed {
                    self.on_superseded(env, cell, from, !is_secondhand && self.has_member(cell, from.id));
                }
            }
            Comparison::Followed(theirs) => self.bear_out(env, from, cell, theirs),
            Comparison::BorneOut(position, fingerprint) => self.on_borne_out(env, from.id, cell, position, fingerprint),
            Comparison::Forked => {
                replica.group.shun(from.id);
                env.raise(cell, Trouble::Forked, Some(from.id));
            }
        }
    }

    /// A stranger may be believed to be a cell's voter, and one word of a voter's can end a player's session. So none is heard
    /// against a replica of our own whose group works. That probes its coordinator in case it has been left behind, and
    /// the player asks again.
    pub fn gainsays(&mut self, net: &Net, from: PeerId, message: &Message) -> bool {
        let cell = match *message {
            Message::Answer(_, Answer::Beside(_)) => return false,
            Message::Answer(cell, _) | Message::Feed(cell, FeedTalk::Assign { .. }) => cell,
            _ => return false,
        };
        // A word that can end the session, or lead the player away for good, can also wait for an election.
        let is_final = matches!(
            message,
            Message::Answer(_, Answer::Forked | Answer::Fenced(_) | Answer::SessionReply(_) | Answer::Elsewhere(_))
        );
        let adrift_since = self.replicas.get(&cell).and_then(|it| it.group.adrift_since());
        let may_wait = is_final && adrift_since.is_none_or(|since| net.now - since < ELECTION);
        let works = |own: Hint| {
            !own.is_stranded() && (may_wait || own.coordinator.is_some_and(|it| net.standing(it.id) == Standing::Up))
        };
        let is_gainsaid = !self.has_member(cell, from) && self.hint(net, cell).is_some_and(works);
        if is_gainsaid {
            self.touch(cell).into_iter().for_each(|replica| replica.group.probe_coordinator());
        }
        is_gainsaid
    }

    /// The tour has come to this cell. Orphans take turns, so that an outage brings no burst of lookups.
    pub(in crate::host) fn look_for_kin(&mut self, env: &mut Env, cell: CellId) {
        self.ask_for_referrals(&mut env.net, cell);
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        replica.tours = (replica.tours + 1) % TOURS_A_LOOK;
        let is_orphaned = replica.group.adrift_since().is_some_and(|since| env.net.now - since >= ORPHANED);
        if is_orphaned && replica.tours == cell.0 % TOURS_A_LOOK {
            env.net.look_up(Quest::Kin(cell));
        }
    }

    /// An orphan's own lookup has met a host of its cell, whose configuration may show that the group has gone on
    /// without it. They are asked whether they find our history in theirs.
    pub fn on_kin_found(&mut self, env: &mut Env, cell: CellId) {
        let Some(voters) = self.successor(env, cell).map(|hint| hint.voters.clone()) else { return };
        let question = Comparison::History(self.replicas[&cell].group.position());
        voters.iter().for_each(|voter| env.net.send(voter, Message::Compare(cell, question.clone())));
    }

    /// The group that is said to have gone on without our replica.
    fn successor<'a>(&self, env: &'a Env, cell: CellId) -> Option<&'a Hint> {
        let hint = env.routes.vouched(env.net.now, cell)?;
        let left_behind = |replica: &Replica| {
            let voter = replica.group.config().get(replica.group.me()).is_some_and(|me| me.voter);
            // A small group keeps those whom it may still count on.
            let is_wanted = is_needed_at_once(&env.net) && hint.coordinator.is_some();
            let orphaned =
                replica.group.adrift_since().is_some_and(|since| is_wanted || env.net.now - since >= ORPHANED)
                    || replica.group.needs_poll() && replica.group.doubt() == Some(Doubt::Outdated);
            // A learner is in no hint. It gives up its seat only to a group that works without it.
            orphaned && hint.config > replica.group.config().index && (voter || hint.coordinator.is_some())
        };
        (hint.voters.iter().all(|voter| voter.id != env.net.me.id) && left_behind(self.replicas.get(&cell)?))
            .then_some(hint)
    }

    fn on_superseded(&mut self, env: &mut Env, cell: CellId, from: Contact, is_fellow: bool) {
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        let teller = Teller { id: from.id, is_fellow };
        let first = replica.superseded_by.replace(Box::new(teller)).filter(|first| first.id != teller.id);
        let recruiter = replica.wanted_by.take().map_or(from, |it| *it);
        if let Some(first) = first {
            let teller = if first.is_fellow { *first } else { teller };
            replica.superseded_by = Some(Box::new(teller));
            if !(is_needed_at_once(&env.net) && self.has_place_for(env, cell)) {
                self.outlive(env, cell, teller);
            }
        }
        if self.has_place_for(env, cell) {
            env.net.send(&recruiter, Message::Offer(cell, OfferTalk::Willing { burden: 0 }));
        }
    }

    /// Whether a new seat in the cell could be filled.
    pub(in crate::host) fn has_place_for(&self, env: &Env, cell: CellId) -> bool {
        let Some(Replica { group, superseded_by, .. }) = self.replicas.get(&cell).map(Box::as_ref) else { return true };
        superseded_by.is_some() && !group.is_halted() && !group.is_suspended() && self.successor(env, cell).is_some()
    }

    /// What the word of a custodian's voter is worth against the cell's replica. One that has promised has asked for a successor.
    pub(in crate::host) fn custodian(&self, cell: CellId, id: PeerId) -> Teller {
        Teller { id, is_fellow: self.replicas.get(&cell).is_some_and(|it| it.group.is_suspended()) }
    }

    /// Whether the cell's replica, if there is one, may give way to a successor that a custodian founds.
    pub(in crate::host) fn may_be_succeeded(&self, net: &Net, cell: CellId) -> bool {
        // Anybody may pass for a custodian among friends, where no true thaw begins.
        self.replicas.get(&cell).is_none_or(|old| old.group.is_suspended() || !is_needed_at_once(net))
    }

    /// Sets the cell's replica aside, if this snapshot will fill a new seat in its place.
    pub(in crate::host) fn make_way(&mut self, env: &mut Env, cell: CellId, seat: MemberId, snapshot: &LogSnapshot) {
        let fills = self.seats.keeps(cell, seat) && Group::can_fill(seat, snapshot) && self.has_place_for(env, cell);
        let Some(old) = self.replicas.get(&cell).filter(|old| fills && old.group.me() != seat) else { return };
        let Some(&teller) = old.superseded_by.as_deref() else { return };
        self.retire(env, cell, teller, Ground::Displaced);
    }

    /// A chunk that no member has may come of a log that was set aside.
    pub(in crate::host) fn mend_from_aside(&self, env: &mut Env, cell: CellId) {
        let Some((aside, replica)) = self.asides.get(&cell).zip(self.replicas.get(&cell)) else { return };
        if !env.chunks.has_all(&replica.chunks()) {
            aside.replicas().for_each(|former| _ = remake(env, || former.snapshot, &replica.chunks()));
        }
    }
}
