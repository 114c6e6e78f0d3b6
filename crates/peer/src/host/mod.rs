//! The cells that this peer hosts: making, waking, driving and erasing their replicas.

mod cascade;
mod chores;
mod controller;
mod dispatch;
mod figures;
mod leadership;
mod membership;
mod recovery;
mod replica;
mod restoring;
mod storage;
mod thaw;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};

use group::{Configuration, Doubt, Era, Group, LogSnapshot};
use link::Class;
use overlay::LookupId;
use wire::{Bug, CellId, Contact, Hash, MemberId, PeerId, Time};

use self::membership::bequests::Bequests;
#[cfg(test)]
pub(crate) use self::membership::seats::Prepared;
use self::membership::seats::{Seat, Seats};
use self::recovery::lost_seats::CalledSeats;
pub(crate) use self::recovery::poll::FormerCells;
use self::recovery::poll::Polling;
use self::recovery::sleeping::SleepingLogs;
#[cfg(test)]
pub(crate) use self::recovery::sleeping::{SetAside, SleepingRecord};
pub(crate) use self::recovery::sleeping::{sleeping_seats, superseded_log};
#[cfg(test)]
pub(crate) use self::recovery::verdict::Charge;
pub(crate) use self::recovery::verdict::Verdict;
use self::replica::{Fate, Replica};
use self::restoring::Restoring;
pub(crate) use self::restoring::{dormant_record, read_dormant_record};
use self::storage::limits::Allowance;
use self::storage::snapshots::PendingSnapshots;
use self::thaw::deposits::Deposits;
use self::thaw::promises::Promises;
pub(crate) use self::thaw::promises::bond_key;
use self::upkeep::Upkeep;
use crate::cell::{Clock, NewClocks, State, base_version, tree};
use crate::env::Env;
use crate::message::{Hint, Message, OfferTalk};
use crate::net::{Manner, Net, Quest};
use crate::sizes::{AWAITED, ENDANGERED};

#[derive(Default)]
pub(crate) struct Host {
    pub new_clocks: NewClocks,
    replicas: BTreeMap<CellId, Box<Replica>>,
    sleeping: SleepingLogs,
    seats: Seats,
    restoring: Restoring,
    called_seats: CalledSeats,
    ignored_twins: BTreeSet<PeerId>,
    snapshots: PendingSnapshots,
    bequests: Bequests,
    weight_of_the_unborn: usize,
    promises: Promises,
    deposits: Deposits,
    allowance: Allowance,
    polling: Polling,
    /// While this is a rebooted door, whose callers have yet to be given their time: the other doors that they try.
    callers_doors: Option<Vec<PeerId>>,
    verdict: Verdict,
    former: FormerCells,
    dirty: Vec<CellId>,
    upkeep: Upkeep,
    /// Each replica's `wake`, unless that is never.
    timers: BTreeSet<(Time, CellId)>,
    outputs: Vec<group::Output>,
    /// How far the tour and the scrubbing have got.
    toured: CellId,
    scrubbed: (CellId, usize),
    /// The reads that the scrubbing is owed.
    unscrubbed: usize,
    /// The few cells whose coordinators were awake here when they were last driven.
    coordinated: Vec<CellId>,
    /// How many replicas in a row the tour has found asleep under a coordinator, with no news of any peer meanwhile.
    found_well: usize,
    /// The same, asleep or not, and whether or not this peer is idle.
    found_led: usize,
    tours: usize,
    suspect_disk: bool,
    known_peers: usize,
}

/// A cell as it is when born. `None` if the game panics.
fn newborn(env: &mut Env, cell: CellId, era: Era, rules: u16, founders: &[(MemberId, Contact)]) -> Option<LogSnapshot> {
    let create = || State::newborn(env.game, &env.net.world, cell, rules).checkpoint();
    let Some((state, chunks)) = game::guard::contain(Some(cell), create) else {
        env.report_fault(cell, protocol::Trouble::HaltedByBug, &game::guard::take_fault()?);
        return None;
    };
    Some(LogSnapshot::first_in(era, Configuration::of_voters(founders), state, chunks))
}

impl Host {
    pub fn ticks(&self, now: Time) -> Vec<(CellId, wire::Tick)> {
        self.replicas.values().map(|replica| (replica.cell, replica.clock.tick_at(now))).collect()
    }

    /// A replica's clock is dated on the disk no later than the replica itself.
    pub fn save_new_clocks(&mut self, env: &mut Env) {
        let tick = |cell| Some(self.replicas.get(&cell)?.clock.tick_at(env.net.now));
        if let Some(clocks) = self.new_clocks.take_unsaved(env.net.date(), tick) {
            env.disk.put_casually(crate::disk::Record::NewClocks, wire::encode(&clocks));
        }
    }

    pub fn set_clocks(&mut self, now: Time, ticks: impl Iterator<Item = (CellId, wire::Tick)>) {
        for (cell, tick) in ticks {
            self.replicas.get_mut(&cell).into_iter().for_each(|replica| replica.clock.observe(tick, now));
        }
    }

    /// Begins a world, as the one voter of its root.
    pub fn found(&mut self, env: &mut Env) {
        let seat = MemberId::draw(&mut env.secrets);
        let me = env.net.me;
        let Some(snapshot) = newborn(env, tree::ROOT, Era::default(), base_version(env.game), &[(seat, me)]) else {
            return;
        };
        self.fill(env, tree::ROOT, seat, Seat { doubt: None, clock: Clock::new(env.net.now) }, snapshot);
    }

    fn insert(&mut self, env: &mut Env, cell: CellId, group: Group, clock: Clock) -> &mut Replica {
        let mut replica = Box::new(Replica::new(env, cell, group, clock));
        replica.mend(env);
        self.new_clocks.note(cell);
        self.replicas.insert(cell, replica);
        self.stir(cell).expect("it has just been inserted")
    }

    fn fill(&mut self, env: &mut Env, cell: CellId, member: MemberId, seat: Seat, snapshot: LogSnapshot) {
        let proven = seat.doubt.is_none();
        if let Some(mut group) =
            Group::fill(env.net.now, member, snapshot, proven, env.net.signer(cell), env.net.rng.fork(), env.planted)
        {
            seat.doubt.into_iter().for_each(|doubt| group.doubt_disk(doubt));
            self.insert(env, cell, group, seat.clock).check_inherited_clock(env);
            self.touch(cell);
            self.seats.vacate(env, cell);
        }
    }

    fn erase(&mut self, env: &mut Env, cell: CellId) {
        if let Some(mut replica) = self.replicas.remove(&cell) {
            self.upkeep.cancel(&mut replica);
            self.coordinated.retain(|&other| other != cell);
            self.timers.remove(&(replica.wake, cell));
            self.former.note(env, cell, replica.group.position());
            env.routes.note_era(&mut env.net, cell, Era::default());
            if let Some(recruiter) = &replica.wanted_by {
                env.net.send(recruiter, Message::Offer(cell, OfferTalk::Willing { burden: 0 }));
            }
            replica.erase(env);
            self.promises.forget(env, cell);
            self.verdict.acquit(cell);
            self.seats.restore(env, cell);
        }
    }

    /// The replica, which will be driven before the next flush ends.
    fn touch(&mut self, cell: CellId) -> Option<&mut Replica> {
        let replica = self.stir(cell)?;
        replica.pacing.is_called = true;
        Some(replica)
    }

    /// The same, but if the cell is idle it only writes and sends what it has. The rest waits in the [queue](upkeep).
    fn stir(&mut self, cell: CellId) -> Option<&mut Replica> {
        let replica = self.replicas.get_mut(&cell)?;
        wire::prefetch::<Replica>(replica);
        if !std::mem::replace(&mut replica.dirty, true) {
            replica.anticipate();
            self.dirty.push(cell);
        }
        Some(replica)
    }

    /// [Stirs](Self::stir) many.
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
        let shared = self.replicas.values().filter(|replica| replica.group.config().on_peer(with).is_some());
        let mut partners: Vec<_> =
            shared.flat_map(|replica| replica.members()).filter(|m| m.id != with && m.id != net.me.id).collect();
        partners.sort_by_key(|partner| partner.id);
        partners.dedup_by_key(|partner| partner.id);
        partners
    }

    /// Whether any of its cells has a coordinator. A peer that hosts none need only know somebody.
    pub fn is_in_touch(&self, net: &Net) -> bool {
        self.replicas.values().any(|replica| replica.group.coordinator().is_some())
            || self.replicas.is_empty() && !net.overlay.is_empty()
    }

    pub fn is_partner(&self, peer: PeerId) -> bool {
        self.replicas.keys().any(|&cell| self.has_member(cell, peer))
    }

    pub fn has_member(&self, cell: CellId, peer: PeerId) -> bool {
        self.replicas.get(&cell).is_some_and(|replica| replica.group.config().on_peer(peer).is_some())
    }

    /// Whether our replica's log has grown in this run, as it does not while its group is out of reach.
    pub fn has_followed(&self, cell: CellId) -> bool {
        self.replicas.get(&cell).is_some_and(|replica| replica.group.last_index() > replica.first_end)
    }

    pub fn on_peers_found(&mut self, env: &mut Env, lookup: LookupId, quest: Quest, closest: Vec<Contact>) {
        match quest {
            Quest::Recruits(cell) => {
                if let Some(Replica { controller: Some(controller), group, .. }) = self.touch(cell) {
                    controller.members.recruiter.on_found(&mut env.net, group, lookup, &closest);
                }
            }
            Quest::Founders { parent, child } => {
                self.touch(parent).and_then(|replica| {
                    replica.coordinate(env, |parent, desk| parent.on_founders_found(desk, child, closest))
                });
            }
            Quest::Holders { custodian, ward } => {
                self.touch(custodian).and_then(|replica| {
                    replica.coordinate(env, |it, desk| it.custodian.on_found(&desk.env.net, ward, &closest))
                });
            }
            Quest::OldHosts(cell, _) => env.chunks.on_old_hosts(&mut env.net, cell, closest),
            Quest::Strangers(_) => env.chunks.losses.on_strangers(closest),
            Quest::Census(_) => env.net.on_census(&closest),
            Quest::Route(_) | Quest::Way(_) | Quest::Kin(_) | Quest::Range(_) => {}
        }
    }

    /// A birth looks again by itself.
    pub fn on_lookup_refused(&mut self, env: &mut Env, lookup: LookupId, quest: Quest) {
        if let Quest::Recruits(_) | Quest::OldHosts(..) = quest {
            self.on_peers_found(env, lookup, quest, Vec::new());
        }
    }

    /// Something has changed about a peer. If it is `back`, it may have missed or lost something.
    pub fn on_peer(&mut self, peer: PeerId, back: bool) {
        (self.found_well, self.found_led) = (0, 0);
        let concerned = |replica: &Replica| {
            replica.group.config().on_peer(peer).is_some()
                || replica.controller.as_ref().is_some_and(|controller| controller.members.recruiter.has_recruit(peer))
        };
        self.touch_where(concerned, |replica| {
            replica.pacing.has_news = true;
            if back && !replica.pacing.to_greet.contains(&peer) {
                replica.pacing.to_greet.push(peer)
            }
        });
    }

    pub fn on_restart(&mut self, peer: PeerId) {
        self.touch_where(|it| it.group.config().on_peer(peer).is_some(), |it| it.group.on_restart_of(peer));
    }

    /// A crowd's recruit is most likely its next coordinator, for whom all its players wait. So a follower may fill its line.
    pub fn class_of_copy(&self, net: &Net, chunk: Hash, ahead: usize) -> Class {
        if ahead == crate::sizes::FOR_A_BACKUP {
            return Class::Repair;
        }
        // A follower sees nothing of those who wait outside. But only they make a whole group's copy so urgent.
        let is_awaited = |it: &Replica| ahead == AWAITED && it.is_stirring() && it.members().count() >= ENDANGERED;
        let mut crowded =
            self.replicas.values().filter(|it| it.controller.is_none() && (it.is_crowded(net) || is_awaited(it)));
        match crowded.any(|replica| replica.chunks().iter().any(|it| it.hash == chunk)) {
            true => Class::View,
            false if ahead < ENDANGERED => Class::Rescue,
            false => Class::Repair,
        }
    }

    /// This peer's line has become worse, so somebody else may now make a better coordinator.
    pub fn on_strained(&mut self) {
        self.touch_where(Replica::is_coordinating_awake, |replica| {
            replica.controller.iter_mut().for_each(|it| it.lead.compare = true)
        });
    }

    /// This peer's own condition has changed, or it has been out of touch.
    pub fn stir_all(&mut self, probe: bool) {
        self.touch_where(
            |_| true,
            |replica| {
                replica.pacing.has_news = true;
                if probe {
                    replica.pulse.is_in_touch = false;
                    replica.pacing.must_probe = true;
                }
            },
        );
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
        if let Some((from, message)) = self.snapshots.release(env, cell) {
            self.step(env, from, cell, message);
        }
    }

    pub fn on_chunk_lost(&mut self, env: &mut Env, hash: Hash) {
        let needing = self.replicas.values_mut().filter(|replica| replica.needed().any(|chunk| chunk.hash == hash));
        needing.for_each(|replica| replica.mend(env));
    }

    pub fn on_written(&mut self, env: &mut Env, cell: CellId) {
        if let Some(replica) = self.touch(cell) {
            replica.group.written(env.disk.durable());
        }
        env.serial.on_written(&env.net, &env.disk);
        self.tell_serial(env, cell);
    }

    pub fn wake(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(time, _)| time)
    }

    /// The first drive. The poll waits for the next, by when the shell has said whether this peer is a door.
    pub fn start(&mut self, env: &mut Env) {
        self.drive_replicas(env);
        self.save_verdict(env);
    }

    /// Drives every replica that something has happened to, or whose time has come.
    pub fn drive(&mut self, env: &mut Env) {
        if env.net.is_small_world() {
            self.notice_new_peers(&env.net);
        }
        self.drive_replicas(env);
        if matches!(self.polling, Polling::Wanted) {
            self.begin_poll(env);
            self.drive_replicas(env);
        }
        self.do_upkeep(env);
        self.save_verdict(env);
    }

    fn drive_replicas(&mut self, env: &mut Env) {
        while let Some(&(_, cell)) = self.timers.first().filter(|(time, _)| *time <= env.net.now) {
            self.timers.pop_first();
            self.stir(cell).into_iter().for_each(|replica| replica.wake = Time::NEVER);
        }
        while let Some(cell) = self.dirty.pop() {
            let hosted = self.replicas.len();
            let Some(replica) = self.replicas.get_mut(&cell) else { continue };
            replica.dirty = false;
            env.routes.note_era(&mut env.net, cell, replica.group.era());
            let is_driven = self.upkeep.admit(&mut env.net, replica, hosted);
            let mut fate = if is_driven {
                let fate = replica.contain(env, |replica, env| replica.drive(env, &mut self.outputs));
                // One that has just halted has yet to tell its group.
                let fate = fate.unwrap_or(Fate::WakeAt(env.net.now));
                replica.take_pulse(&env.net);
                let is_at_leisure = !self.upkeep.is_behind() && !env.net.links.is_starved(env.net.now);
                if is_at_leisure || replica.pacing.is_wanted(env.net.now) {
                    replica.ask_why(&mut env.net);
                    replica.look_if_lost(&mut env.net);
                }
                fate
            } else {
                replica.stand_by(env, &mut self.outputs)
            };
            if let (Manner { begins_nothing: true, .. }, Fate::WakeAt(time)) =
                (std::mem::take(&mut env.net.bundles.manner), &mut fate)
            {
                self.upkeep.put_off(&env.net, replica, is_driven);
                // What it has just applied may have brought it players.
                if upkeep::is_awaited(replica, env.net.now) {
                    *time = env.net.now;
                } else if replica.pacing.is_queued() {
                    *time = Time::NEVER;
                }
            }
            match self.coordinated.binary_search(&cell) {
                Err(at) if replica.is_coordinating_awake() => self.coordinated.insert(at, cell),
                Ok(at) if !replica.is_coordinating_awake() => _ = self.coordinated.remove(at),
                _ => {}
            }
            if env.planted.has(Bug::EraseHaltedLog) && replica.group.is_halted() {
                fate = Fate::Removed;
            }
            replica.group.adrift_since().inspect(|&since| self.promises.notice(cell, since));
            match replica.group.doubt() {
                _ if replica.group.needs_poll() => self.polling.want(),
                None => env.disk.take_part(),
                Some(_) => {}
            }
            let refutations = replica.group.take_refutations();
            let is_settled = replica.group.doubt().is_none() || matches!(fate, Fate::Removed);
            match fate {
                // Moving a timer with every message costs far less than waking the process in vain.
                Fate::WakeAt(time) if time != replica.wake => {
                    self.timers.remove(&(std::mem::replace(&mut replica.wake, time), cell));
                    self.timers.extend((time != Time::NEVER).then_some((time, cell)));
                }
                Fate::WakeAt(_) => {}
                Fate::Removed => {
                    self.erase(env, cell);
                    self.search_again(cell);
                }
            }
            self.hear_refutations(env, cell, refutations);
            if is_settled {
                self.verdict.acquit(cell);
            }
        }
    }
}
