//! Replicas whose groups are said to have gone on without them.
//!
//! Those who say so may be strangers to the replica, and nothing in its log can prove them right. So one peer's word
//! erases nothing: the replica runs on, and is only *set aside* on disk when its place is needed for a new seat. It is
//! taken up again, with any promise that binds it, if that seat is lost. A running replica is stopped on the word of two
//! (see [`outlived`]), and not even then among a few friends. Nor is it given up while it has a chunk that its successor lacks.

mod outlived;
mod precautions;

use std::time::Duration;

use group::records::{ROSTER, Stored, read_roster};
use group::{Doubt, Group, Image, Roster};
use protocol::Trouble;
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, Contact, MemberId, PeerId, decode, encode};

pub(super) use self::precautions::Precaution;
use super::referrals::{Referrals, referrals_key};
use super::replica::Replica;
use super::sealed::remake;
use super::{Host, bond_key, diverged_key};
use crate::cell::Clock;
use crate::env::{Env, Net, Quest};
use crate::message::{Comparison, Hint, Message, OfferTalk};
use crate::{Edit, Key};

/// A member that has had no coordinator for this long looks whether the group has moved on without it.
pub(super) const ORPHANED: Duration = Duration::from_secs(30);
/// It does so in one of this many tours of the replicas.
const TOURS_A_LOOK: u32 = 3;

pub(crate) fn aside_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: group::records::SPARE.end - 1 }
}

/// So many replicas of one cell may be set aside. A friend who is often away may be left behind again and again.
const MAX_ASIDE: usize = 4;

/// Whole replicas, the oldest first, in one record beside the one that took their place.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Aside(Vec<Former>);

#[derive(Serialize, Deserialize)]
struct Former {
    /// On whose word it was set aside.
    teller: PeerId,
    ground: Ground,
    slots: Vec<(u64, Bytes)>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Ground {
    /// Its place was needed.
    Displaced,
    /// Its owners gave its history up, so it is never taken up again.
    GivenUp,
    /// It is only a copy, and the member went on: see [`precautions`].
    Precaution,
    /// Two strangers have said that its group went on: see [`outlived`].
    Outlived,
}

impl Former {
    fn is_precaution(&self) -> bool {
        self.ground == Ground::Precaution
    }

    fn read(&self) -> Option<Stored> {
        Stored::read(self.slots.iter().map(|(slot, value)| (*slot, value)))
    }

    fn roster(&self) -> Option<(MemberId, Roster)> {
        self.slots.iter().find(|(slot, _)| *slot == ROSTER).and_then(|(_, value)| read_roster(value))
    }

    fn had_fellow(&self, member: MemberId, peer: PeerId) -> bool {
        self.roster()
            .is_some_and(|(me, roster)| me != member && roster.get(member).is_some_and(|it| it.contact.id == peer))
    }
}

impl Aside {
    pub fn replicas(&self) -> impl Iterator<Item = Stored> {
        self.0.iter().filter_map(Former::read)
    }

    pub(super) fn write(&self, env: &mut Env, cell: CellId) {
        env.disk.edit(Edit::Put(aside_key(cell), encode(self)));
    }

    fn chunks(&self) -> Vec<ChunkRef> {
        self.replicas().flat_map(|stored| stored.image.checkpoint.chunks.to_vec()).collect()
    }

    /// No peer may push out a replica that was set aside on its own word.
    fn has_room_for(&self, teller: PeerId) -> bool {
        self.0.len() < MAX_ASIDE || self.0[0].teller != teller
    }
}

/// Whether groups have too few peers to do without this one. While it starts, those whom it remembers may pass for running.
pub(super) fn is_needed_at_once(net: &Net) -> bool {
    net.is_small_world() || net.is_tiny_world()
}

impl Host {
    pub fn on_comparison(&mut self, env: &mut Env, from: Contact, cell: CellId, comparison: Comparison) {
        let seat = match &comparison {
            Comparison::Compatible(lacked, seat) if lacked.is_empty() => *seat,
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
            Comparison::GivenUp(era) => self.on_given_up(env, from.id, cell, era),
            Comparison::History(theirs) if theirs.index > ours.index => {
                env.net.send(&from, Message::Compare(cell, Comparison::History(ours)))
            }
            Comparison::History(theirs) => {
                let lacked = Vec::from_iter(replica.chunks().into_iter().filter(|chunk| !env.chunks.has(chunk.hash)));
                env.chunks.recover(&mut env.net, cell, &lacked, replica.members().chain([from]).collect());
                let seat = self.seat_that_outlives(cell, &self.replicas[&cell].group, from.id, theirs.index);
                env.net.send(&from, Message::Compare(cell, Comparison::Compatible(lacked, seat)));
                self.show_referrals(&mut env.net, cell, from);
            }
            Comparison::Referred(referrals) => self.on_referrals(&env.net, cell, from.id, &referrals),
            Comparison::Compatible(lacked, _) => {
                if is_successor && remake(env, || replica.group.image(), &lacked) {
                    // It has asked too soon, and asks again on hearing this.
                    env.net.send(&from, Message::Compare(cell, Comparison::History(ours)));
                }
                let is_needed = lacked.iter().any(|chunk| env.chunks.is_present(chunk.hash));
                if is_successor && !is_needed {
                    self.on_superseded(env, cell, from);
                }
            }
            Comparison::Followed(theirs) => self.bear_out(env, from, cell, theirs),
            Comparison::BorneOut(position) => self.on_borne_out(env, from.id, cell, position),
            Comparison::Forked => {
                replica.group.shun(from.id);
                env.raise(cell, Trouble::Forked, Some(from.id));
            }
        }
    }

    /// The tour has come to this cell. Orphans take turns, so that an outage brings no burst of lookups.
    pub(super) fn look_for_kin(&mut self, env: &mut Env, cell: CellId) {
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        replica.tours = (replica.tours + 1) % TOURS_A_LOOK;
        let is_orphaned = replica.group.adrift_since().is_some_and(|since| env.net.now - since >= ORPHANED);
        if is_orphaned && replica.tours == cell.0 % TOURS_A_LOOK {
            env.net.look_up(Quest::Kin(cell));
        }
    }

    /// An orphan's own lookup has met a host of its cell, whose roster may show that the group has gone on without it.
    /// They are asked whether they find our history in theirs.
    pub fn on_kin_found(&mut self, env: &mut Env, cell: CellId) {
        let Some(voters) = self.successor(env, cell).map(|hint| hint.voters.clone()) else { return };
        let question = Comparison::History(self.replicas[&cell].group.position());
        voters.iter().for_each(|voter| env.net.send(voter, Message::Compare(cell, question.clone())));
    }

    /// The group that is said to have gone on without our replica.
    fn successor<'a>(&self, env: &'a Env, cell: CellId) -> Option<&'a Hint> {
        let hint = env.routes.vouched(env.net.now, cell)?;
        let left_behind = |replica: &Replica| {
            let voter = replica.group.roster().get(replica.group.me()).is_some_and(|me| me.voter);
            // A small group keeps those whom it may still count on.
            let is_wanted = is_needed_at_once(&env.net) && hint.coordinator.is_some();
            let orphaned =
                replica.group.adrift_since().is_some_and(|since| is_wanted || env.net.now - since >= ORPHANED)
                    || replica.group.needs_poll() && replica.group.doubt() == Some(Doubt::Outdated);
            // A learner is in no hint. It gives up its seat only to a group that works without it.
            orphaned && hint.roster > replica.group.roster().index && (voter || hint.coordinator.is_some())
        };
        (hint.voters.iter().all(|voter| voter.id != env.net.me.id) && left_behind(self.replicas.get(&cell)?))
            .then_some(hint)
    }

    fn on_superseded(&mut self, env: &mut Env, cell: CellId, teller: Contact) {
        let Some(replica) = self.replicas.get_mut(&cell) else { return };
        let first = replica.superseded_by.replace(Box::new(teller.id)).filter(|first| **first != teller.id);
        let recruiter = replica.wanted_by.take().map_or(teller, |it| *it);
        if let Some(first) = first
            && !(is_needed_at_once(&env.net) && self.has_place_for(env, cell))
        {
            self.outlive(env, cell, [*first, teller.id]);
        }
        if self.has_place_for(env, cell) {
            env.net.send(&recruiter, Message::Offer(cell, OfferTalk::Willing { burden: 0 }));
        }
    }

    /// Whether a new seat in the cell could be filled.
    pub(super) fn has_place_for(&self, env: &Env, cell: CellId) -> bool {
        let Some(Replica { group, superseded_by, .. }) = self.replicas.get(&cell).map(Box::as_ref) else { return true };
        let Some(&teller) = superseded_by.as_deref() else { return false };
        self.may_set_aside(cell, teller)
            && !group.is_halted()
            && !group.is_suspended()
            && self.successor(env, cell).is_some()
    }

    /// A member can have a replica removed in any case.
    pub(super) fn may_set_aside(&self, cell: CellId, teller: PeerId) -> bool {
        self.asides.get(&cell).is_none_or(|it| it.has_room_for(teller)) || self.has_member(cell, teller)
    }

    /// Whether the cell's replica, if there is one, may give way to a successor that `teller` founds.
    pub(super) fn may_be_succeeded(&self, net: &Net, cell: CellId, teller: PeerId) -> bool {
        let Some(old) = self.replicas.get(&cell) else { return true };
        // Anybody may pass for a custodian among friends, where no true thaw begins.
        let is_credible = old.group.is_suspended() || !is_needed_at_once(net);
        // Or a custodian that keeps its coordinator would run out of founders.
        let is_tellers_own = self.asides.get(&cell).and_then(|it| it.0.last()).is_some_and(|it| it.teller == teller);
        is_credible && (self.may_set_aside(cell, teller) || is_tellers_own)
    }

    /// Sets the cell's replica aside, if this image will fill a new seat in its place.
    pub(super) fn make_way(&mut self, env: &mut Env, cell: CellId, seat: MemberId, image: &Image) {
        let fills = self.seats.keeps(cell, seat) && Group::can_fill(seat, image) && self.has_place_for(env, cell);
        let Some(old) = self.replicas.get(&cell).filter(|old| fills && old.group.me() != seat) else { return };
        let Some(&teller) = old.superseded_by.as_deref() else { return };
        self.set_aside(env, cell, teller);
    }

    pub(super) fn set_aside(&mut self, env: &mut Env, cell: CellId, teller: PeerId) {
        self.shelve(env, cell, teller, Ground::Displaced);
        self.erase(env, cell);
    }

    pub(super) fn give_up(&mut self, env: &mut Env, cell: CellId, teller: PeerId) {
        self.shelve(env, cell, teller, Ground::GivenUp);
        self.erase(env, cell);
        env.routes.forget(&mut env.net, cell);
    }

    fn shelve(&mut self, env: &mut Env, cell: CellId, teller: PeerId, ground: Ground) {
        let Some(old) = self.replicas.get(&cell) else { return };
        let mut former = Former { teller, ground, slots: old.group.slots() };
        former.slots.extend(old.group.is_halted().then(|| (diverged_key(cell).slot, Bytes::new())));
        former.slots.extend(self.promises.bond(cell).map(|bond| (bond_key(cell).slot, encode(&bond))));
        former.slots.extend(old.referrals.record().map(|record| (referrals_key(cell).slot, record)));
        let mut aside = self.drop_aside(env, cell).unwrap_or_default();
        if aside.has_room_for(teller) {
            aside.0.drain(..(aside.0.len() + 1).saturating_sub(MAX_ASIDE));
            aside.0.push(former);
        }
        self.load_aside(env, cell, aside);
    }

    /// No word of the new group bears the first out, since a liar may have seated its honest members too. Only one does
    /// that comes from a fellow of the old replica's, in the very seat that it had there.
    pub(super) fn review_asides(&mut self, env: &mut Env) {
        let borne_out = |(&cell, aside): (&CellId, &Aside)| {
            let group = &self.replicas.get(&cell)?.group;
            let coordinator = group.roster().on_peer(group.coordinator()?.id)?;
            let is_past = |it: &Former| !it.is_precaution() && it.had_fellow(coordinator.id, coordinator.contact.id);
            Some((cell, aside.0.iter().position(is_past)?))
        };
        let found = self.asides.iter().filter(|_| !is_needed_at_once(&env.net)).find_map(borne_out);
        let Some((cell, place)) = found else { return };
        let Some(mut aside) = self.drop_aside(env, cell) else { return };
        aside.0.remove(place);
        self.keep_the_rest(env, cell, aside);
    }

    fn keep_the_rest(&mut self, env: &mut Env, cell: CellId, aside: Aside) {
        if !aside.0.is_empty() {
            aside.write(env, cell);
            self.load_aside(env, cell, aside);
        }
    }

    /// A chunk that no member has may come of a log that was set aside.
    pub(super) fn mend_from_aside(&self, env: &mut Env, cell: CellId) {
        let Some((aside, replica)) = self.asides.get(&cell).zip(self.replicas.get(&cell)) else { return };
        if !env.chunks.has_all(&replica.chunks()) {
            aside.replicas().for_each(|former| _ = remake(env, || former.image, &replica.chunks()));
        }
    }

    pub(super) fn load_aside(&mut self, env: &mut Env, cell: CellId, aside: Aside) {
        env.chunks.pin(&aside.chunks());
        self.asides.insert(cell, aside);
    }

    /// The cell's replica has just been erased. The last that was set aside is like any that is read from an unproven disk.
    pub(super) fn take_up_aside(&mut self, env: &mut Env, cell: CellId) {
        let Some(Aside(formers)) = self.asides.get(&cell) else { return };
        let last = formers.iter().rposition(|it| it.ground != Ground::Outlived);
        let Some(place) = last.filter(|&place| formers[place].ground != Ground::GivenUp) else { return };
        let Some(mut aside) = self.drop_aside(env, cell) else { return };
        let former = aside.0.remove(place);
        let has_forgotten = former.is_precaution();
        let (Some(stored), slots) = (former.read(), former.slots) else { return };
        self.keep_the_rest(env, cell, aside);
        let record = |key: Key| slots.iter().find(|(slot, _)| *slot == key.slot).map(|(_, value)| value);
        let mut group = Group::resume(env.net.now, stored, false, env.net.rng.fork(), env.planted);
        if has_forgotten {
            group.doubt_disk(Doubt::Outdated);
        }
        if let Some(bond) = record(bond_key(cell)).and_then(|bond| decode(bond).ok()) {
            self.promises.load(env, cell, &mut group, bond);
        }
        let has_diverged = record(diverged_key(cell)).is_some();
        let referrals = Referrals::read(record(referrals_key(cell)));
        for (slot, value) in slots {
            env.disk.edit(Edit::Put(Key { shelf: cell.0, slot }, value));
        }
        self.insert(env, cell, group, Clock::new(env.net.now)).referrals = referrals;
        if has_diverged {
            self.touch(cell).into_iter().for_each(|replica| replica.halt(env, Trouble::Diverged));
        }
    }

    fn drop_aside(&mut self, env: &mut Env, cell: CellId) -> Option<Aside> {
        let (aside, slot) = (self.asides.remove(&cell)?, aside_key(cell).slot);
        env.chunks.unpin(env.net.now, &aside.chunks());
        env.disk.edit(Edit::Erase { shelf: cell.0, slots: slot..slot + 1 });
        Some(aside)
    }
}
