//! The cells that this peer hosts: making, waking, driving and erasing their replicas.

mod bequests;
mod consistency;
mod copies;
mod deposits;
mod electorate;
mod given_up;
mod heir;
mod images;
mod keeper;
mod leaving;
mod limits;
mod lost_seats;
mod orphans;
mod ousting;
mod poll;
mod promises;
mod recruiting;
pub(crate) mod referrals;
mod replica;
mod sealed;
mod seats;
mod stalls;
mod strained;
mod unborn;
mod votes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use group::records::Stored;
use group::{Doubt, Era, Group, Image, Roster, Standing};
use link::{Class, Condition};
use overlay::LookupId;
use protocol::Trouble;
use wire::{Bug, Bytes, CellId, Contact, Hash, Index, MemberId, PeerId, Time, decode};

use self::bequests::Bequests;
use self::deposits::Deposits;
use self::images::Images;
use self::limits::Allowance;
use self::lost_seats::CalledSeats;
use self::orphans::is_needed_at_once;
pub(crate) use self::orphans::{Aside, Revival, aside_key};
pub(crate) use self::poll::FormerCells;
use self::poll::Polling;
use self::promises::Promises;
pub(crate) use self::promises::bond_key;
pub(crate) use self::referrals::{Referrals, referrals_key};
pub(crate) use self::replica::diverged_key;
use self::replica::{Fate, Replica};
#[cfg(test)]
pub(crate) use self::seats::Prepared;
use self::seats::{Seat, Seats, prepared_key};
use crate::cell::{Clock, Instance, State, tree};
use crate::env::{Env, Net, Quest, Reader, Source, Waiter};
use crate::message::{Answer, Comparison, Hint, Message, OfferTalk, Petition, RouteTalk, SeatTalk, ThawTalk, Word};
use crate::sizes::{ENDANGERED, GROUP_SIZE};
use crate::{Key, Unreadable};

/// Every replica is looked in on once in this many rounds of chores.
const ROUNDS_A_TOUR: usize = 10;
/// A cell being copied counts as this many more seats, so that one dead peer's cells go to many recruits.
const COPYING_WEIGHT: u32 = 5;
/// A group in danger goes where it will be copied soonest, however many seats are there.
const URGENT_WEIGHT: u32 = 100;
/// A candidate that already holds the chunks wins over any that does not.
const WITHOUT_CHUNKS: u32 = 100_000;
/// Chunks read back in a round of chores to find damage: a whole disk in about an hour, or in a minute or two after a
/// reboot.
const SCRUB: (usize, usize) = (1, 24);

#[derive(Default)]
pub(crate) struct Host {
    /// Of a replica that has come since the clocks were last written down.
    pub has_new_clock: bool,
    replicas: BTreeMap<CellId, Box<Replica>>,
    asides: BTreeMap<CellId, Aside>,
    seats: Seats,
    called_seats: CalledSeats,
    images: Images,
    bequests: Bequests,
    weight_of_the_unborn: usize,
    promises: Promises,
    deposits: Deposits,
    allowance: Allowance,
    polling: Polling,
    former: FormerCells,
    dirty: Vec<CellId>,
    timers: BinaryHeap<Reverse<(Time, CellId)>>,
    outputs: Vec<group::Output>,
    /// How far the tour and the scrubbing have got.
    toured: CellId,
    scrubbed: (CellId, usize),
    suspect_disk: bool,
    known_peers: usize,
}

/// A cell as it is when born.
fn newborn(env: &Env, cell: CellId, era: Era, founders: &[(MemberId, Contact)]) -> Image {
    let (state, chunks) = State::new(Instance::create(env.game, &env.net.world, cell)).checkpoint();
    Image::first_in(era, Roster::of_voters(founders), state, chunks)
}

impl Host {
    /// There is no `doubt` if the disk is known to be the one that was last written.
    pub fn load(
        env: &mut Env,
        records: &[(Key, Bytes)],
        former: FormerCells,
        doubt: Option<Doubt>,
    ) -> Result<Self, Unreadable> {
        let proven = doubt.is_none();
        let mut host = Self { suspect_disk: !proven, former, ..Self::default() };
        for shelf in records.chunk_by(|(a, _), (b, _)| a.shelf == b.shelf) {
            let (first, cell) = (shelf[0].0, CellId(shelf[0].0.shelf));
            let record = |wanted| shelf.iter().find(|(key, _)| *key == wanted).map(|(_, value)| value);
            if let Some(prepared) = record(prepared_key(cell)) {
                host.seats.load(env, cell, decode(prepared).map_err(|_| Unreadable(prepared_key(cell)))?, doubt);
            }
            if let Some(aside) = record(aside_key(cell)) {
                host.load_aside(env, cell, decode(aside).map_err(|_| Unreadable(aside_key(cell)))?);
            }
            if !group::records::SPARE.contains(&first.slot) && env.net.world.contains(cell) {
                let stored =
                    Stored::read(shelf.iter().map(|(key, value)| (key.slot, value))).ok_or(Unreadable(first))?;
                let mut group = Group::resume(env.net.now, stored, proven, env.net.rng.fork(), env.planted);
                if let Some(bond) = record(bond_key(cell)) {
                    host.promises.load(env, cell, &mut group, decode(bond).map_err(|_| Unreadable(bond_key(cell)))?);
                }
                group.await_poll();
                let referrals = Referrals::read(record(referrals_key(cell)));
                host.insert(env, cell, group, Clock::new(env.net.now)).referrals = referrals;
                if record(diverged_key(cell)).is_some() {
                    host.touch(cell).into_iter().for_each(|replica| replica.halt(env, Trouble::Diverged));
                }
            }
        }
        host.take_up_the_outlived(env, Revival::AtTheStart);
        doubt.into_iter().for_each(|doubt| host.doubt_disk(doubt));
        env.chunks.spare_the_rest(env.net.now);
        Ok(host)
    }

    pub fn ticks(&self, now: Time) -> Vec<(CellId, wire::Tick)> {
        self.replicas.values().map(|replica| (replica.cell, replica.clock.tick_at(now))).collect()
    }

    pub fn set_clocks(&mut self, now: Time, ticks: impl Iterator<Item = (CellId, wire::Tick)>) {
        for (cell, tick) in ticks {
            self.replicas.get_mut(&cell).into_iter().for_each(|replica| replica.clock.observe(tick, now));
        }
    }

    /// Begins a world, as the one voter of its root.
    pub fn found(&mut self, env: &mut Env) {
        let seat = MemberId::draw(&mut env.secrets);
        let image = newborn(env, tree::ROOT, Era::default(), &[(seat, env.net.me)]);
        self.fill(env, tree::ROOT, seat, Seat { doubt: None, clock: Clock::new(env.net.now) }, image);
    }

    fn insert(&mut self, env: &mut Env, cell: CellId, group: Group, clock: Clock) -> &mut Replica {
        let mut replica = Box::new(Replica::new(env, cell, group, clock));
        replica.mend(env);
        self.has_new_clock = true;
        self.replicas.insert(cell, replica);
        self.touch(cell).expect("it has just been inserted")
    }

    fn fill(&mut self, env: &mut Env, cell: CellId, member: MemberId, seat: Seat, image: Image) {
        let proven = seat.doubt.is_none();
        if let Some(mut group) = Group::fill(env.net.now, member, image, proven, env.net.rng.fork(), env.planted) {
            seat.doubt.into_iter().for_each(|doubt| group.doubt_disk(doubt));
            self.insert(env, cell, group, seat.clock).referrals = self.seats.keep_referrals(env, cell, member);
            self.seats.vacate(env, cell);
        }
    }

    fn erase(&mut self, env: &mut Env, cell: CellId) {
        if let Some(replica) = self.replicas.remove(&cell) {
            self.former.note(env, cell, replica.group.position());
            env.routes.note_era(&mut env.net, cell, Era::default());
            if let Some(recruiter) = &replica.wanted_by {
                env.net.send(recruiter, Message::Offer(cell, OfferTalk::Willing { burden: 0 }));
            }
            replica.erase(env);
            self.promises.forget(env, cell);
            self.seats.restore(env, cell);
            self.asides.get(&cell).inspect(|aside| aside.write(env, cell));
        }
    }

    /// The replica, which will be driven before the next flush ends.
    fn touch(&mut self, cell: CellId) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(&cell)?;
        wire::prefetch::<Replica>(replica);
        if !std::mem::replace(&mut replica.dirty, true) {
            replica.anticipate();
            self.dirty.push(cell);
        }
        Some(replica)
    }

    fn touch_where(&mut self, wanted: impl Fn(&Replica) -> bool, mut job: impl FnMut(&mut Replica)) {
        for replica in self.replicas.values_mut().filter(|replica| wanted(replica)) {
            if !std::mem::replace(&mut replica.dirty, true) {
                self.dirty.push(replica.cell);
            }
            job(replica);
        }
    }

    pub fn hint(&self, net: &Net, cell: CellId) -> Option<Hint> {
        self.replicas.get(&cell).map(|replica| net.hint_of(&replica.group))
    }

    /// Whether `peer` is to get a cell's events straight from its coordinator. `None` unless this peer is that, and knows.
    pub fn feeds_directly(&self, cell: CellId, peer: PeerId) -> Option<bool> {
        self.replicas.get(&cell)?.coordinator()?.feeds_directly(peer)
    }

    pub fn status(&self, env: &Env) -> (Vec<protocol::Hosted>, Vec<CellId>) {
        (self.replicas.values().map(|replica| replica.status(env)).collect(), self.seats.copying().collect())
    }

    /// The other members of all groups that include `with`.
    pub fn partners(&self, net: &Net, with: PeerId) -> Vec<Contact> {
        let shared = self.replicas.values().filter(|replica| replica.group.roster().on_peer(with).is_some());
        let mut partners: Vec<_> =
            shared.flat_map(|replica| replica.members()).filter(|m| m.id != with && m.id != net.me.id).collect();
        partners.sort_by_key(|partner| partner.id);
        partners.dedup_by_key(|partner| partner.id);
        partners
    }

    pub fn is_partner(&self, peer: PeerId) -> bool {
        self.replicas.keys().any(|&cell| self.has_member(cell, peer))
    }

    pub fn has_member(&self, cell: CellId, peer: PeerId) -> bool {
        self.replicas.get(&cell).is_some_and(|replica| replica.group.roster().on_peer(peer).is_some())
    }

    /// Whether a peer outside the roster claims to have joined since, or to have another history.
    pub fn is_strangers_claim(&self, cell: CellId, sender: PeerId, message: &group::Message) -> bool {
        let group = self.replicas.get(&cell).map(|replica| &replica.group);
        group.is_some_and(|it| it.is_from_later_roster(sender, message) || it.is_forked_by_stranger(sender, message))
    }

    /// Whether the sender claims to have joined a group that is working well without it. A former member knows enough
    /// to do that. A group that has no coordinator must take its word, for it may be the only one who can lead.
    pub fn is_unheard_of(&self, net: &Net, cell: CellId, sender: PeerId, message: &group::Message) -> bool {
        self.replicas.get(&cell).is_some_and(|replica| {
            let group = &replica.group;
            group.is_from_later_roster(sender, message)
                && group.coordinator().is_some_and(|coordinator| net.standing(coordinator.id) == Standing::Up)
        })
    }

    /// Whether this is about a thaw of ours that already knows its sender. A frozen cell has no witnesses to spare.
    pub fn knows_promiser(&self, from: PeerId, message: &Message) -> bool {
        let Message::Petition(custodian, Petition::Thaw(ward, talk)) = message else { return false };
        let state = self.replicas.get(custodian).and_then(|replica| replica.state());
        let thaw = state.and_then(|state| state.custody.thaws.get(ward));
        let Some(thaw) = thaw.filter(|_| message.speaks_for() == Some(*ward)) else { return false };
        thaw.knows(from) || matches!(talk, ThawTalk::Release { .. }) && thaw.has_only_the_claim_of(from)
    }

    pub fn on_group(&mut self, env: &mut Env, from: Contact, cell: CellId, message: group::Message) {
        let member = message.addressee();
        let amnesiac = env.planted.has(Bug::VoteFromEmptyDisk);
        if env.net.condition() == Condition::Sick || self.has_no_room_for_message(env, cell, &message) {
            return;
        }
        if message.passes_for_another(from.id) {
            return;
        }
        let ours = match self.replicas.get(&cell).inspect(|replica| wire::prefetch::<Replica>(replica)) {
            Some(replica) if replica.group.me() == member => {
                // The group would turn it away, so nothing may be fetched for it.
                if message.image().is_some() && !replica.group.may_listen_to(from.id, &message) {
                    return;
                }
                true
            }
            _ if self.returned_seat(env, from, cell, &message).is_some() => true,
            _ => {
                self.seats.renew(env.net.now, cell, member);
                message.image().is_some()
                    && (self.seats.keeps(cell, member) || amnesiac)
                    && self.has_place_for(env, cell)
            }
        };
        if ours && !self.bequests.admit_image(env, &from, &message) {
            return;
        }
        if ours {
            self.images
                .admit(env, cell, from, message)
                .into_iter()
                .for_each(|message| self.step(env, from, cell, message));
        } else if let Some(answer) =
            if amnesiac { message.answer_from_nothing() } else { message.bounce(self.seats.keeps(cell, member)) }
        {
            // The answer is as long as the question, and goes ahead of the game.
            if env.net.is_backed_up() && !env.net.lineages.is_admitted(from.id) {
                return env.net.ask_lineage(&from);
            }
            env.net.send(&from, Message::Group(cell, answer));
            self.ask_for_lost_seat(env, from, cell, &message);
        }
    }

    /// Gives a message to the replica, which its image may first have to make.
    fn step(&mut self, env: &mut Env, from: Contact, cell: CellId, message: group::Message) {
        if !self.admits_if_unborn(env, cell, &message) {
            return;
        }
        self.reclaim(env, from, cell, &message);
        message.image().inspect(|image| self.make_way(env, cell, message.addressee(), image));
        if let Some(image) = message.image().filter(|_| !self.replicas.contains_key(&cell)) {
            let (now, member) = (env.net.now, message.addressee());
            let amnesiac =
                env.planted.has(Bug::VoteFromEmptyDisk).then(|| Seat { doubt: None, clock: Clock::new(now) });
            if let Some(seat) = self.seats.seat(now, cell, member).or(amnesiac) {
                self.fill(env, cell, member, seat, image.clone());
            }
        }
        if let Some(replica) = self.touch(cell) {
            // A new coordinator, or a cell's first player, must not be able to write before our room is known.
            let reign = |replica: &Replica| (replica.group.epoch(), replica.group.coordinator().is_some());
            let (before, may_be_entered) = (reign(replica), replica.crowd() == 0 && !message.entries().is_empty());
            self.step_with_precaution(env, from, cell, message);
            if reign(&self.replicas[&cell]) != before || may_be_entered {
                self.tell_room(env, Some(cell));
            }
        }
    }

    pub fn on_petition(&mut self, env: &mut Env, from: Contact, cell: CellId, petition: Petition) {
        if let Petition::Act { key, .. } = petition
            && self.has_no_room_for_petition(env, cell, &petition)
        {
            return env.net.answer(&from, cell, Answer::Overloaded(key));
        }
        let replica = self.touch(cell).filter(|_| env.net.condition() != Condition::Sick);
        if replica
            .and_then(|replica| {
                replica.coordinate(env, |coordinator, desk| coordinator.on_petition(desk, from, petition))
            })
            .is_none()
        {
            self.on_where(env, from, cell, false, Index(0));
        }
    }

    /// Whether this is the offer of a player for whom there is no room just now, and has been answered so.
    pub fn puts_off(&mut self, env: &mut Env, from: Contact, message: &Message) -> bool {
        let Message::Petition(cell, Petition::Word { from: source, word: Word::Offer { player, .. }, .. }) = message
        else {
            return false;
        };
        let replica = self
            .replicas
            .get_mut(cell)
            .filter(|it| it.is_coordinating_awake() && env.net.lineages.is_admitted(from.id));
        replica.and_then(|it| it.coordinate(env, |it, desk| it.puts_off(desk, from, *source, player.id))) == Some(true)
    }

    /// One who knows no roster is looking for witnesses, and believes only those who have been admitted.
    pub fn offer_to_witness(&self, net: &mut Net, asker: Contact, cell: CellId, known: Index) {
        if known == Index(0) && self.replicas.contains_key(&cell) && !net.is_backed_up() {
            net.show_lineage(Class::Event, &asker);
        }
    }

    pub fn on_where(&mut self, env: &mut Env, from: Contact, cell: CellId, doubt: bool, known: Index) {
        if doubt && env.net.is_backed_up() {
            return;
        }
        let mut hint = self.hint(&env.net, cell).map(|hint| hint.beyond(known));
        if let Some(hint) = &mut hint {
            hint.coordinator
                .take_if(|coordinator| coordinator.id == env.net.me.id && env.net.condition() == Condition::Sick);
            hint.coordinator.filter(|_| doubt).inspect(|&coordinator| env.net.check(coordinator));
        }
        env.net.send(&from, Message::Route(cell, hint.map_or(RouteTalk::NotHere, RouteTalk::Here)));
        if doubt {
            self.explain_stall(&mut env.net, from, cell);
        }
    }

    pub fn on_peek(&mut self, env: &mut Env, from: Contact, cell: CellId, afar: Option<protocol::Tag>) {
        self.touch(cell).into_iter().for_each(|replica| replica.glimpse(env, from, afar));
    }

    pub fn on_seat(&mut self, env: &mut Env, from: Contact, cell: CellId, talk: SeatTalk) {
        let willing =
            env.net.condition() == Condition::Well && self.has_place_for(env, cell) && env.net.world.contains(cell);
        let is_in = from.id == env.net.me.id || env.net.lineage(env.net.me.id).is_some();
        match talk {
            SeatTalk::Canvass { .. } | SeatTalk::Invite { .. }
                if willing && self.may_be_of_a_given_up_birth(env, cell) =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Unwilling))
            }
            SeatTalk::Canvass { ahead, .. } | SeatTalk::Invite { ahead, .. }
                if willing && !self.seats.has_room_for(env, cell, ahead) =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Busy { ahead }))
            }
            SeatTalk::Invite { ahead, ref chunks, ref voters, .. }
                if willing && !self.seats.may_list(env, cell, from.id, chunks, voters) =>
            {
                env.net.send(&from, Message::Offer(cell, OfferTalk::Busy { ahead }))
            }
            SeatTalk::Canvass { sample, ahead } if willing && self.may_consider(env, cell) => {
                let lacking = sample.is_some_and(|hash| !env.chunks.has(hash))
                    && self.seats.copying().all(|copying| copying != cell);
                let seats = self.replicas.len() + self.seats.copying().count();
                let weight = if ahead < ENDANGERED { URGENT_WEIGHT } else { COPYING_WEIGHT };
                let load = seats as u32 + weight * env.chunks.copies_before(ahead) as u32;
                env.net.send(
                    &from,
                    Message::Offer(cell, OfferTalk::Willing { burden: load + WITHOUT_CHUNKS * u32::from(lacking) }),
                );
            }
            SeatTalk::Canvass { .. } if willing => env.net.send(&from, Message::Offer(cell, OfferTalk::Full)),
            SeatTalk::Invite { chunks, mut voters, ahead, tick, referrals }
                if willing
                    && self.may_copy(env, cell, &chunks)
                    && self.bequests.admit_chunks(env, from.id, &chunks) =>
            {
                voters.truncate(Roster::MAX);
                self.seats.on_invite(env, cell, from, chunks, Source { holders: voters, ahead }, tick);
                self.seats.note_referrals(cell, referrals);
            }
            SeatTalk::Canvass { .. } | SeatTalk::Invite { .. } => {
                // If we have a replica, the group seems not to count it. Or it is another group.
                if let Some(replica) = self.touch(cell) {
                    replica.group.hail();
                    if is_needed_at_once(&env.net) && replica.group.adrift_since().is_some() {
                        replica.wanted_by = Some(Box::new(from));
                        env.routes.warm(&mut env.net, cell);
                        env.net.send(&from, Message::Route(cell, RouteTalk::Where { doubt: false, roster: Index(0) }));
                    }
                    env.net.send(&from, Message::Compare(cell, Comparison::History(replica.group.position())));
                }
                env.net.send(&from, Message::Offer(cell, OfferTalk::Unwilling));
            }
            SeatTalk::Prepare { parent } if willing && is_in && tree::parent(cell) == Some(parent) => {
                self.seats.prepare(env, cell, parent, from)
            }
            SeatTalk::Wake { parent, era, voters }
                if tree::parent(cell) == Some(parent) && env.net.condition() != Condition::Sick =>
            {
                let member = self.seats.prepared(cell).filter(|_| !self.replicas.contains_key(&cell));
                if let Some((member, seat)) = member.and_then(|id| Some((id, self.seats.seat(env.net.now, cell, id)?)))
                {
                    let image = newborn(env, cell, era, &voters);
                    self.fill(env, cell, member, seat, image);
                    self.drive(env);
                }
                // The parent forgets the founders once all have said so.
                if self.replicas.contains_key(&cell) {
                    env.disk
                        .wait(Waiter::Send(from, Box::new(Message::Offer(parent, OfferTalk::Woken { child: cell }))));
                }
            }
            SeatTalk::Prepare { .. } | SeatTalk::Wake { .. } => {}
        }
    }

    pub fn on_offer(&mut self, env: &mut Env, from: Contact, cell: CellId, offer: OfferTalk) {
        let Some(replica) = self.touch(cell) else { return };
        match offer {
            OfferTalk::Prepared { child, seat } => {
                replica.coordinate(env, |parent, _| parent.on_prepared(from, child, seat));
            }
            OfferTalk::Woken { child } => {
                replica.coordinate(env, |parent, desk| parent.on_woken(desk, from.id, child));
            }
            OfferTalk::Retiring | OfferTalk::Room { .. } if replica.group.roster().on_peer(from.id).is_none() => {}
            offer => {
                replica.keeper.iter_mut().for_each(|keeper| keeper.on_offer(env, &replica.group, from, offer.clone()));
                if let OfferTalk::Room { bytes } = offer {
                    self.on_room(env, cell, from.id, bytes);
                }
            }
        }
    }

    pub fn on_peers_found(&mut self, env: &mut Env, lookup: LookupId, quest: Quest, closest: Vec<Contact>) {
        match quest {
            Quest::Recruits(cell) => {
                if let Some(Replica { keeper: Some(keeper), group, .. }) = self.touch(cell) {
                    keeper.recruiter.on_found(&mut env.net, group, lookup, &closest);
                }
            }
            Quest::Founders { parent, child } => {
                self.touch(parent).and_then(|replica| {
                    replica.coordinate(env, |parent, desk| parent.on_founders_found(desk, child, closest))
                });
            }
            Quest::Census(_) => env.net.on_census(&closest),
            Quest::Route(_) | Quest::Kin(_) => {}
        }
    }

    /// A birth looks again by itself.
    pub fn on_lookup_refused(&mut self, env: &mut Env, lookup: LookupId, quest: Quest) {
        if let Quest::Recruits(_) = quest {
            self.on_peers_found(env, lookup, quest, Vec::new());
        }
    }

    /// Something has changed about a peer. If it is `back`, it may have missed or lost something.
    pub fn on_peer(&mut self, peer: PeerId, back: bool) {
        let concerned = |replica: &Replica| {
            replica.group.roster().on_peer(peer).is_some()
                || replica.keeper.as_ref().is_some_and(|keeper| keeper.recruiter.has_recruit(peer))
        };
        self.touch_where(concerned, |replica| {
            if back {
                replica.group.greet(peer)
            }
        });
    }

    /// A crowd's recruit is most likely its next coordinator, for whom all its players wait. So a follower may fill its line.
    pub fn class_of_copy(&self, net: &Net, chunk: Hash, ahead: usize) -> Class {
        let mut crowded = self.replicas.values().filter(|replica| replica.keeper.is_none() && replica.is_crowded(net));
        match crowded.any(|replica| replica.chunks().iter().any(|it| it.hash == chunk)) {
            true => Class::View,
            false if ahead < ENDANGERED => Class::Rescue,
            false => Class::Repair,
        }
    }

    /// This peer's line has become worse, so somebody else may now make a better coordinator.
    pub fn on_strained(&mut self) {
        self.touch_where(Replica::is_coordinating_awake, |replica| {
            replica.keeper.iter_mut().for_each(|it| it.compare_now())
        });
    }

    /// This peer's own condition has changed, or it has been out of touch.
    pub fn stir_all(&mut self, hail: bool) {
        self.touch_where(
            |_| true,
            |replica| {
                if hail {
                    replica.pulse.is_in_touch = false;
                    replica.group.hail()
                }
            },
        );
    }

    /// What is known against one replica's disk is known against all.
    fn doubt_disk(&mut self, doubt: Doubt) {
        self.touch_where(|it| it.group.doubt().is_some_and(|held| held < doubt), |it| it.group.doubt_disk(doubt));
    }

    /// The owner says that the disk is current. Returns the cells that had use for that.
    pub fn take_owners_word(&mut self) -> Vec<CellId> {
        let mut cells = Vec::new();
        self.touch_where(
            |it| it.group.doubt().is_some(),
            |it| cells.extend(it.group.take_owners_word().then_some(it.cell)),
        );
        cells
    }

    /// The gravest that any replica is still in.
    pub fn doubt(&self) -> Option<Doubt> {
        self.replicas.values().filter_map(|replica| replica.group.doubt()).max()
    }

    pub fn on_routed(&mut self, env: &mut Env, cell: CellId) {
        self.touch_where(Replica::is_coordinating_awake, |replica| {
            replica.coordinate(env, |coordinator, desk| coordinator.on_routed(desk, cell));
        });
    }

    pub fn on_copied(&mut self, env: &mut Env, cell: CellId) {
        self.seats.on_copied(env, cell);
        self.on_deposit_copied(env, cell);
        if let Some((from, message)) = self.images.release(env, cell) {
            self.step(env, from, cell, message);
        }
    }

    pub fn on_chunk_lost(&mut self, env: &mut Env, hash: Hash) {
        let needing = self.replicas.values_mut().filter(|replica| replica.needed().any(|chunk| chunk.hash == hash));
        needing.for_each(|replica| replica.mend(env));
    }

    pub fn on_written(&mut self, cell: CellId, write: u64) {
        self.touch(cell).into_iter().for_each(|replica| replica.group.written(write));
    }

    pub fn do_chores(&mut self, env: &mut Env) {
        self.seats.expire(env);
        self.ask_fellows(env);
        self.images.expire(env);
        self.deposits.expire(env);
        self.end_trials(env);
        self.tend_promises(env);
        self.outputs = Vec::new();
        self.mind_limits(env);
        self.continue_poll(env);
        if env.net.links.own_vitals().is_strained() {
            self.touch_where(|replica| replica.keeper.is_some(), |_| {});
        }
        self.welcome_new_peers(&env.net);
        for _ in 0..self.replicas.len().div_ceil(ROUNDS_A_TOUR) {
            let Some(replica) = self.after(self.toured).and_then(|cell| self.touch(cell)) else { break };
            replica.look_in(env);
            self.toured = replica.cell;
            self.look_for_kin(env, self.toured);
            self.review_birth(env, self.toured);
            self.mend_from_aside(env, self.toured);
        }
        for _ in 0..if self.suspect_disk { SCRUB.1 } else { SCRUB.0 } {
            self.scrub(env);
        }
    }

    /// Groups that are short of voters search again.
    fn welcome_new_peers(&mut self, net: &Net) {
        if std::mem::replace(&mut self.known_peers, net.overlay.len()) < self.known_peers {
            let short =
                |replica: &Replica| replica.keeper.is_some() && replica.group.roster().voters().count() < GROUP_SIZE;
            self.touch_where(short, |replica| {
                replica.keeper.iter_mut().for_each(|keeper| keeper.recruiter.hurry(net.now))
            });
        }
    }

    /// The next hosted cell, going round.
    fn after(&self, cell: CellId) -> Option<CellId> {
        self.replicas.range(cell.next()..).chain(&self.replicas).next().map(|(&cell, _)| cell)
    }

    fn scrub(&mut self, env: &mut Env) {
        let (cell, at) = self.scrubbed;
        if let Some(chunk) = self.replicas.get(&cell).and_then(|replica| replica.needed().nth(at)) {
            env.chunks.read(&mut env.net, chunk.hash, Reader::Nobody);
            self.scrubbed.1 += 1;
        } else {
            let next = self.after(cell).unwrap_or(cell);
            self.suspect_disk &= next > cell;
            self.scrubbed = (next, 0);
        }
    }

    pub fn wake(&self) -> Time {
        self.timers.peek().map_or(Time::NEVER, |&Reverse((time, _))| time)
    }

    /// Drives every replica that something has happened to, or whose time has come.
    pub fn drive(&mut self, env: &mut Env) {
        if env.net.is_small_world() {
            self.welcome_new_peers(&env.net);
        }
        self.drive_replicas(env);
        if matches!(self.polling, Polling::Wanted) {
            self.begin_poll(env);
            self.drive_replicas(env);
        }
    }

    fn drive_replicas(&mut self, env: &mut Env) {
        while let Some(&Reverse((time, cell))) = self.timers.peek().filter(|Reverse((time, _))| *time <= env.net.now) {
            self.timers.pop();
            if self.replicas.get(&cell).is_some_and(|replica| replica.wake == time) {
                self.touch(cell).into_iter().for_each(|replica| replica.wake = Time::NEVER);
            }
        }
        while let Some(cell) = self.dirty.pop() {
            let Some(replica) = self.replicas.get_mut(&cell) else { continue };
            replica.dirty = false;
            self.asides.get(&cell).inspect(|aside| replica.mind_aside(&env.net, aside));
            env.routes.note_era(&mut env.net, cell, replica.group.era());
            let fate = replica.drive(env, &mut self.outputs);
            replica.take_pulse(env.net.now);
            replica.group.adrift_since().inspect(|&since| self.promises.notice(cell, since));
            match replica.group.doubt() {
                _ if replica.group.needs_poll() => self.polling.want(),
                None => env.disk.take_part(),
                Some(_) => {}
            }
            match fate {
                // A timer that is too early is left to fire: that is cheaper than moving it with every message.
                Fate::WakeAt(time) if time < replica.wake => {
                    replica.wake = time;
                    self.timers.push(Reverse((time, cell)));
                }
                Fate::WakeAt(_) => {}
                Fate::Removed => {
                    self.erase(env, cell);
                    self.take_up_aside(env, cell);
                }
            }
        }
    }
}
