//! The logs that a peer has set aside, and the one rule by which they make room.
//!
//! **A log is *held* unless one of its own members has said, at first hand, that it is past. Held logs are pushed out last.**
//! [`Host::retire`] and [`Host::step_with_precaution`] are the only ways by which anybody but a member changes a replica, and
//! both go through [`Aside::add`].
//!
//! Most strangers are honest newcomers, and their word may never be borne out. So nobody is refused for want of room. The oldest
//! held log and the newest always stay, and of those between them the one goes that stood for the shortest time.
//! A replica that has promised gives way to its custodian unheld. A stranger can pass for that, so the oldest such stays too.

use std::time::Duration;

use group::records::{CONFIGURATION, Stored, read_config};
use group::{Configuration, Doubt, Era, Group};
use protocol::Trouble;
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, MemberId, PeerId, decode, encode};

use super::rests_on_hearsay;
use crate::cell::Clock;
use crate::env::Env;
use crate::host::recovery::referrals::referrals_key;
use crate::host::replica::Replica;
use crate::host::thaw::promises::BOND;
use crate::host::{Host, bond_key};
use crate::io::diverged_key;
use crate::message::Referrals;
use crate::net::Net;
use crate::{Edit, Key};

/// So many replicas of one cell may be set aside. A friend who is often away may be left behind again and again.
pub(super) const MAX_ASIDE: usize = 4;
/// A hold lapses after so long, which is enough for friends to meet again.
const HELD_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

pub(crate) fn aside_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: group::records::SPARE.end - 1 }
}

/// On whose word a replica gives way.
#[derive(Clone, Copy)]
pub(crate) struct Teller {
    pub id: PeerId,
    /// It is a member of the replica's group, and does not itself rest on a stranger's word.
    pub is_fellow: bool,
}

impl Teller {
    pub fn stranger(id: PeerId) -> Self {
        Self { id, is_fellow: false }
    }
}

/// Whole replicas, the oldest first, in one record beside the one that took their place.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Aside(pub(super) Vec<Former>, Option<ReturnedSeat>);

/// Its peer had no log by which to tell a false one, so it rests on a stranger's word as much as one that has kept a copy.
#[derive(Serialize, Deserialize)]
struct ReturnedSeat {
    seat: MemberId,
    date: Duration,
    /// The members of the log that it was given.
    members: Vec<MemberId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Former {
    pub teller: PeerId,
    pub ground: Ground,
    /// The date, if it was set aside on the word of one who is no fellow.
    held_since: Option<Duration>,
    /// If it was left on the word that its configuration had changed, and knew of no change.
    stand: Option<(Era, wire::Index)>,
    slots: Vec<(u64, Bytes)>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::host) enum Ground {
    /// Its place was needed.
    Displaced,
    /// Its owners gave its history up, so it is never taken up again.
    GivenUp,
    /// It is only a copy, and the member went on: see [`precautions`](super::precautions).
    Precaution,
    /// Two strangers have said that its group went on: see [`outlived`](super::outlived).
    Outlived,
    /// Our replica of an ancestor lacked its birth. The log is of this era.
    Disowned(Era),
    /// A further copy in one seat, against a fellow's secondhand word. It does not make our own word secondhand any longer.
    FurtherPrecaution,
    /// It is a false log of this era, and is never taken up again.
    Refuted(Era, (Era, wire::Index)),
}

impl Former {
    pub fn read(&self) -> Option<Stored> {
        Stored::read(self.slots.iter().map(|(slot, value)| (*slot, value)))
    }

    pub fn config(&self) -> Option<(MemberId, Configuration)> {
        self.slots.iter().find(|(slot, _)| *slot == CONFIGURATION).and_then(|(_, value)| read_config(value))
    }

    pub fn had_fellow(&self, member: MemberId, peer: PeerId) -> bool {
        self.config()
            .is_some_and(|(me, config)| me != member && config.get(member).is_some_and(|it| it.contact.id == peer))
    }

    pub fn had_member(&self, peer: PeerId) -> bool {
        self.config().is_some_and(|(_, config)| config.on_peer(peer).is_some())
    }

    /// It had promised, and gave way to a custodian that was none of its members.
    fn was_succeeded(&self) -> bool {
        let has_promised = self.slots.iter().any(|(slot, _)| *slot == BOND);
        has_promised && self.ground == Ground::Displaced && !self.had_member(self.teller)
    }

    pub fn is_held(&self, date: Duration) -> bool {
        self.held_since.is_some_and(|since| since.abs_diff(date) < HELD_FOR)
    }

    /// Not if it only waits for its birth, unless the `seat` of the replica that runs is its own.
    fn was_left_on_a_strangers_word(&self, date: Duration, seat: Option<MemberId>) -> bool {
        match self.ground {
            Ground::FurtherPrecaution => false,
            Ground::Disowned(_) => self.is_held(date) && self.config().map(|it| it.0) == seat,
            _ => self.is_held(date),
        }
    }
}

impl Aside {
    pub fn replicas(&self) -> impl Iterator<Item = Stored> {
        self.0.iter().filter_map(Former::read)
    }

    pub(in crate::host) fn write(&self, env: &mut Env, cell: CellId) {
        env.disk.edit(Edit::Put(aside_key(cell), encode(self)));
    }

    fn chunks(&self) -> Vec<ChunkRef> {
        self.replicas().flat_map(|stored| stored.snapshot.checkpoint.chunks.to_vec()).collect()
    }

    /// The members of those logs.
    pub(super) fn left_on_a_strangers_word(&self, date: Duration, seat: Option<MemberId>) -> Vec<PeerId> {
        let left = self.0.iter().filter(|it| it.was_left_on_a_strangers_word(date, seat));
        left.filter_map(Former::config).flat_map(|(_, config)| config.members).map(|it| it.contact.id).collect()
    }

    /// If the seat was lately returned, the only ones to whom it speaks at first hand: those who were recruited since, and
    /// have no other log to lose. An accepted loss does not end that.
    pub(super) fn recruited_since_its_return(&self, date: Duration, group: &Group) -> Option<Vec<PeerId>> {
        let returned = self.1.as_ref().filter(|it| it.seat == group.me() && it.date.abs_diff(date) < HELD_FOR)?;
        let recruits = group.config().members.iter().filter(|it| !returned.members.contains(&it.id));
        Some(recruits.map(|it| it.contact.id).collect())
    }

    /// How long after the one before it a log was set aside. So much is lost if it is pushed out, and was the true one.
    fn stood_for(&self, place: usize) -> Duration {
        let dates = self.0[place].held_since.zip(self.0[place - 1].held_since);
        dates.map_or(Duration::MAX, |(until, since)| until.abs_diff(since))
    }

    /// The one that is pushed out next.
    fn spare(&self, date: Duration) -> Option<usize> {
        let succeeded = self.0.iter().position(Former::was_succeeded);
        let places = (0..self.0.len()).filter(|&place| Some(place) != succeeded);
        let later = places.clone().filter(|&place| place > 0);
        let never_held = places.clone().find(|&place| self.0[place].held_since.is_none());
        never_held
            .or_else(|| later.clone().find(|&place| !self.0[place].is_held(date)))
            .or_else(|| later.rev().min_by_key(|&place| self.stood_for(place)))
    }

    fn add(&mut self, date: Duration, former: Former) {
        if let Some(spare) = self.spare(date).filter(|_| self.0.len() >= MAX_ASIDE) {
            // One that a member has called past does not push out one that is held.
            let is_first_succeeded = former.was_succeeded() && !self.0.iter().any(Former::was_succeeded);
            if former.held_since.is_none() && !is_first_succeeded && self.0[spare].is_held(date) {
                return;
            }
            self.0.remove(spare);
        }
        self.0.push(former);
    }

    /// The place of the one that comes next, if the cell has no replica.
    fn next(&self) -> Option<usize> {
        self.0.iter().rposition(|it| !matches!(it.ground, Ground::Outlived | Ground::GivenUp | Ground::Refuted(..)))
    }
}

impl Host {
    pub(super) fn formers(&self, cell: CellId) -> impl DoubleEndedIterator<Item = &Former> {
        self.asides.get(&cell).into_iter().flat_map(|aside| &aside.0)
    }

    /// Whether we have left a log that `peer` shared on the word of a stranger. Then we can only pass that word on.
    pub(in crate::host) fn is_secondhand(&self, net: &Net, cell: CellId, peer: PeerId) -> bool {
        let Some((aside, Replica { group, .. })) =
            self.asides.get(&cell).zip(self.replicas.get(&cell).map(Box::as_ref))
        else {
            return false;
        };
        aside.recruited_since_its_return(net.date(), group).is_some_and(|recruits| !recruits.contains(&peer))
            || aside.left_on_a_strangers_word(net.date(), Some(group.me())).contains(&peer)
    }

    /// Whether the replica has had no other log in its seat than the one that its fellows gave it.
    pub(super) fn is_unbroken(&self, cell: CellId, me: MemberId) -> bool {
        let mut formers = self.formers(cell).filter(|it| !matches!(it.ground, Ground::Refuted(..)));
        formers.all(|it| it.config().is_some_and(|(member, _)| member != me))
    }

    /// Whether the replica can show others that they were not misled.
    pub(super) fn is_firsthand(&self, cell: CellId, group: &Group) -> bool {
        let returned = self.asides.get(&cell).and_then(|aside| aside.1.as_ref());
        self.is_unbroken(cell, group.me())
            && !rests_on_hearsay(group)
            && returned.is_none_or(|it| it.seat != group.me())
    }

    pub(in crate::host) fn note_returned_seat(&mut self, env: &mut Env, cell: CellId) {
        let (group, aside) = (&self.replicas[&cell].group, self.asides.entry(cell).or_default());
        let members = group.config().members.iter().map(|it| it.id).collect();
        aside.1 = Some(ReturnedSeat { seat: group.me(), date: env.net.date(), members });
        aside.write(env, cell);
    }

    /// Stops the cell's replica, if there is one, and sets it aside.
    pub(in crate::host) fn retire(&mut self, env: &mut Env, cell: CellId, teller: Teller, ground: Ground) {
        let Some(old) = self.replicas.get(&cell) else { return };
        self.shelve(env, cell, old.group.stored(), teller, ground);
        self.erase(env, cell);
    }

    /// With the records that bind the cell's replica. The caller writes the result.
    pub(super) fn shelve(&mut self, env: &mut Env, cell: CellId, mut log: Stored, teller: Teller, ground: Ground) {
        let (old, date, mut slots) = (&self.replicas[&cell], env.net.date(), log.slots());
        slots.extend(old.group.is_halted().then(|| (diverged_key(cell).slot, Bytes::new())));
        slots.extend(self.promises.bond(cell).map(|bond| (bond_key(cell).slot, encode(&bond))));
        slots.extend(old.referrals.record().map(|record| (referrals_key(cell).slot, record)));
        let former =
            Former { teller: teller.id, ground, held_since: (!teller.is_fellow).then_some(date), stand: None, slots };
        let mut aside = self.drop_aside(env, cell).unwrap_or_default();
        aside.add(date, former);
        self.load_aside(env, cell, aside);
    }

    /// The era of the log that would be taken up, if its birth had not been disowned.
    pub(in crate::host) fn disowned(&self, cell: CellId) -> Option<Era> {
        let aside = self.asides.get(&cell).filter(|_| !self.replicas.contains_key(&cell))?;
        if let Ground::Disowned(era) = aside.0[aside.next()?].ground { Some(era) } else { None }
    }

    /// The cell's replica has just been erased.
    pub(in crate::host) fn take_up_aside(&mut self, env: &mut Env, cell: CellId) {
        if self.formers(cell).next().is_none() {
            self.drop_aside(env, cell);
        } else if self.disowned(cell).is_none() {
            self.take_up_next(env, cell);
        }
    }

    /// It is like any replica that is read from an unproven disk.
    pub(in crate::host) fn take_up_next(&mut self, env: &mut Env, cell: CellId) {
        let Some(place) = self.asides.get(&cell).and_then(Aside::next) else { return };
        let Some(mut aside) = self.drop_aside(env, cell) else { return };
        let former = aside.0.remove(place);
        self.keep_the_rest(env, cell, aside);
        self.take_up(env, cell, former);
    }

    pub(super) fn take_up(&mut self, env: &mut Env, cell: CellId, former: Former) {
        let Some(stored) = former.read() else { return self.take_up_aside(env, cell) };
        let record = |key: Key| former.slots.iter().find(|(slot, _)| *slot == key.slot).map(|(_, value)| value);
        let mut group = Group::resume(env.net.now, stored, false, env.net.rng.fork(), env.planted);
        if matches!(former.ground, Ground::Precaution | Ground::FurtherPrecaution) {
            group.doubt_disk(Doubt::Outdated);
        }
        if let Some(bond) = record(bond_key(cell)).and_then(|bond| decode(bond).ok()) {
            self.promises.load(env, cell, &mut group, bond);
        }
        let has_diverged = record(diverged_key(cell)).is_some();
        let referrals = Referrals::read(record(referrals_key(cell)));
        for (slot, value) in former.slots {
            env.disk.edit(Edit::Put(Key { shelf: cell.0, slot }, value));
        }
        self.insert(env, cell, group, Clock::new(env.net.now)).referrals = referrals;
        if has_diverged {
            self.touch(cell).into_iter().for_each(|replica| replica.halt(env, Trouble::Diverged));
        }
    }

    pub(in crate::host) fn load_aside(&mut self, env: &mut Env, cell: CellId, aside: Aside) {
        env.chunks.pin(&aside.chunks());
        self.asides.insert(cell, aside);
    }

    pub(super) fn keep_the_rest(&mut self, env: &mut Env, cell: CellId, aside: Aside) {
        if !aside.0.is_empty() || aside.1.is_some() {
            aside.write(env, cell);
            self.load_aside(env, cell, aside);
        }
    }

    pub(super) fn drop_aside(&mut self, env: &mut Env, cell: CellId) -> Option<Aside> {
        let (aside, slot) = (self.asides.remove(&cell)?, aside_key(cell).slot);
        env.chunks.unpin(env.net.now, &aside.chunks());
        env.disk.edit(Edit::Erase { shelf: cell.0, slots: slot..slot + 1 });
        Some(aside)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds logs, each on its day and held or not, and returns the numbers of those that are kept.
    fn kept(logs: &[(u64, bool)]) -> Vec<u8> {
        let mut aside = Aside::default();
        for (number, &(day, is_held)) in (0..).zip(logs) {
            let date = Duration::from_secs(day * 24 * 3600);
            let (teller, held_since) = (PeerId([number; 32]), is_held.then_some(date));
            aside.add(date, Former { teller, ground: Ground::Displaced, held_since, stand: None, slots: Vec::new() });
        }
        aside.0.iter().map(|it| it.teller.0[0]).collect()
    }

    #[test]
    fn held_logs_are_pushed_out_last_and_the_oldest_never() {
        assert_eq!(kept(&[(0, false); 6]), [2, 3, 4, 5]);
        assert_eq!(kept(&[(0, false), (0, true), (0, false), (0, false), (0, false), (0, false)]), [1, 3, 4, 5]);
        assert_eq!(kept(&[(0, true), (1, true), (2, true), (3, true), (7, true), (7, false)]), [0, 1, 2, 4]);
        assert_eq!(kept(&[(0, true), (1, true), (2, true), (3, true), (8, true), (900, true)]), [0, 3, 4, 5]);
    }

    #[test]
    fn a_burst_of_logs_pushes_out_none_that_stood_for_longer() {
        assert_eq!(kept(&[0, 1, 3, 3, 3, 3, 3, 3].map(|day| (day, true))), [0, 1, 2, 7]);
    }

    /// Three copies are of the days before. The fourth is of the true log, and the fifth of a false one.
    #[test]
    #[should_panic(expected = "known issue 223: the true log is pushed out")]
    fn nor_one_that_is_later_than_those() {
        let kept = kept(&[0, 2, 4, 5, 5].map(|day| (day, true)));
        assert!(kept.contains(&3), "known issue 223: the true log is pushed out");
    }

    #[test]
    fn the_first_that_gave_way_to_a_custodian_is_not_pushed_out() {
        let mut aside = Aside::default();
        for number in 0..6 {
            let (teller, slots) = (PeerId([number; 32]), vec![(BOND, Bytes::new())]);
            aside.add(
                Duration::ZERO,
                Former { teller, ground: Ground::Displaced, held_since: None, stand: None, slots },
            );
        }
        assert_eq!(Vec::from_iter(aside.0.iter().map(|it| it.teller.0[0])), [0, 3, 4, 5]);
    }

    #[test]
    fn it_finds_room_among_four_that_are_held() {
        let mut aside = Aside::default();
        for number in 0..5 {
            let (held_since, slots) =
                if number < 4 { (Some(Duration::ZERO), Vec::new()) } else { (None, vec![(BOND, Bytes::new())]) };
            let teller = PeerId([number; 32]);
            aside.add(Duration::ZERO, Former { teller, ground: Ground::Displaced, held_since, stand: None, slots });
        }
        assert_eq!(aside.0.last().map(|it| it.teller.0[0]), Some(4));
    }
}
