//! Carries out the director's orders on this machine's peers, and keeps the judge informed.
//!
//! Every machine hears every order. It passes over those for peers that are elsewhere.

mod backups;
mod rejoin;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use judge::{Happening, Judge, Life};
use stage::judging::{self, JudgedGroups};
use stage::scenario::DiskFate;
use stage::scenario::Start;
use stage::{Arrival, Conditions, Cuts, Director, FOUNDER, Order, PeerNo, dice};
use store::{Marks, Seed};
use wire::{CellId, Contact, Invite, Map, PeerId, Time};

use crate::machine::{Computer, Places, Scratch, Syncs};
use crate::machines::GroupsHere;
use crate::seat::{Seat, Venue};
use crate::{ask, seed};

/// Orders that come closer together than this are given on the same knowledge.
const FRESH_ENOUGH: Duration = Duration::from_millis(100);
/// How many peers a newcomer asks for an invite.
const INVITERS: usize = 3;
/// As many as a peer names in its own invites.
const WRITTEN_DOORS: usize = 3;

pub struct Conductor<'a> {
    venue: &'a Arc<Venue>,
    scratch: &'a Scratch,
    director: Director,
    pub judge: Judge,
    /// The judge knows peers by their keys, and the director by number.
    numbers: Map<PeerId, PeerNo>,
    fed_at: Time,
    cuts: Cuts,
    backing_up: Option<backups::BackingUp>,
    /// Crashed peers whose disks may have forgotten whom they knew.
    forgetful: BTreeSet<PeerNo>,
    /// Peers that have left for good. Their seats go once the judge has their last facts.
    gone: Vec<PeerNo>,
    pub syncs: Syncs,
    /// Peers that ended when nobody had asked them to.
    pub deaths: Vec<String>,
    /// Newcomers for whom nobody had an invite ready, so that the lab wrote one.
    pub written_invites: u64,
}

impl<'a> Conductor<'a> {
    pub fn new(venue: &'a Arc<Venue>, scratch: &'a Scratch, judge: Judge) -> Self {
        let population = &venue.population;
        Self {
            venue,
            scratch,
            director: Director::new(population),
            judge,
            numbers: population.first().map(|peer| (population.identity(peer).id(), peer)).collect(),
            fed_at: Time(0),
            cuts: Cuts::default(),
            backing_up: None,
            forgetful: BTreeSet::new(),
            gone: Vec::new(),
            syncs: Syncs::default(),
            deaths: Vec::new(),
            written_invites: 0,
        }
    }

    /// Opens the pages of the starting world's visitors.
    pub fn seat_first_visitors(&self) -> Result<()> {
        let (population, plan) = (&self.venue.population, self.venue.network.plan());
        for visitor in population.seeded().filter(|peer| plan.is_here(*peer) && population.is_visitor(*peer)) {
            self.seat(visitor)?.start(self.venue, None)?;
        }
        Ok(())
    }

    pub fn next_at(&self) -> Time {
        self.director.next_at()
    }

    /// Carries out all orders that are due.
    pub fn conduct(&mut self) -> Result<()> {
        let now = self.venue.clock.now();
        if self.next_at() > now {
            return Ok(());
        }
        if now - self.fed_at > FRESH_ENOUGH {
            self.feed()?;
        }
        let (judged, venue) = (JudgedGroups { judge: &self.judge, numbers: &self.numbers }, &**self.venue);
        let orders = match venue.network.plan().machines() {
            1 => self.director.advance(now, &judged),
            _ => self.director.advance(now, &GroupsHere { judged, venue }),
        };
        // A power cut strikes everybody at once, however long it then takes to see to their disks.
        for order in &orders {
            if let Order::Crash { peer, .. } = order {
                self.silence(*peer, Life::Stopped);
            }
        }
        orders.into_iter().try_for_each(|order| self.obey(order))
    }

    /// Gives the judge every fact so far.
    pub fn feed(&mut self) -> Result<()> {
        let seats = self.venue.all_seats();
        for seat in &seats {
            if let Some(status) = seat.reap() {
                let seconds = (self.venue.clock.now() - Time(0)).as_secs_f64();
                let death = format!("{} ended by itself at {seconds:.1} s ({status})", seat.no);
                self.venue.transcript.iter().for_each(|transcript| transcript.note_death(&death));
                self.deaths.push(death);
            }
        }
        self.tend_backup()?;
        self.fed_at = self.venue.clock.now();
        let tapes = seats.iter().flat_map(|seat| seat.desk.take_tapes()).collect();
        // After the tapes, so that nothing in them comes of a healing that the judge does not know of.
        for (at, outage) in self.venue.network.take_outages() {
            self.judge.observe(at, Happening::Outage(outage));
        }
        let Self { judge, numbers, cuts, .. } = self;
        let severed = |from, to| numbers.get(&from).zip(numbers.get(&to)).is_some_and(|(a, b)| cuts.sever(*a, *b));
        judge.feed(self.fed_at, tapes, &|from, to| !severed(from, to))?;
        for seat in self.gone.drain(..).filter_map(|peer| self.venue.seats.write().remove(&peer)) {
            self.venue.network.disconnect(seat.no);
            seat.count_syncs(&mut self.syncs);
            // What cannot be removed now goes with the rest, at the end.
            self.venue.runtime.spawn_blocking(move || seat.clear_away());
        }
        Ok(())
    }

    fn obey(&mut self, order: Order) -> Result<()> {
        self.announce(&order);
        self.carry_out(order)
    }

    fn announce(&mut self, order: &Order) {
        let (venue, population) = (self.venue, &self.venue.population);
        if let Some(peer) = order.peer().filter(|peer| venue.network.plan().is_here(*peer)) {
            venue.log.write(venue.clock.now(), peer, &format!("{order:?}"));
        }
        let id = |peer| population.identity(peer).id();
        for happening in judging::happenings(order, venue.clock.now(), population.scenario(), id) {
            self.judge.observe(venue.clock.now(), happening);
        }
    }

    fn carry_out(&mut self, order: Order) -> Result<()> {
        let (venue, population) = (self.venue, &self.venue.population);
        match order {
            Order::Start { peer, arrival, inviter } => self.start(peer, arrival, inviter)?,
            Order::Terminate(peer) => self.at(peer, |seat| {
                seat.desk.play(|player, _, _| player.stop());
                seat.strike(Life::Leaving);
            }),
            Order::Vanish(peer) => self.vanish(peer)?,
            Order::Crash { peer, disk } => {
                if let Some(job) = self.backing_up.as_mut().filter(|it| it.peer == peer) {
                    job.kill();
                }
                self.crash(peer, disk)?
            }
            Order::BackUp(peer) => self.back_up(peer)?,
            Order::Pause(peer) => self.silence(peer, Life::Paused),
            Order::Resume(peer) => {
                self.at(peer, |seat| seat.strike(Life::Resumed));
                self.tell_visitors_of(peer, true);
            }
            Order::Condition { peer, conditions } => {
                self.at(peer, |seat| seat.set_conditions(&venue.network, conditions));
            }
            Order::Gather { peer, crowd } => {
                self.at(peer, |seat| seat.desk.play(|player, now, moves| player.gather(now, crowd, moves)));
            }
            Order::GoHome(peer) => {
                self.at(peer, |seat| seat.desk.play(|player, now, moves| player.go_home(now, moves)))
            }
            Order::Install(peer) => _ = venue.upgraded.write().insert(peer),
            Order::Switch(peer) => self.at(peer, |seat| {
                _ = venue.runtime.spawn(crate::ask::publish(seat.places.folder.clone(), population.order(0)))
            }),
            Order::Patch { peer, number } => self.at(peer, |seat| {
                _ = venue.runtime.spawn(crate::ask::publish(seat.places.folder.clone(), population.patch(0, number)))
            }),
            Order::Cut(cut) => {
                self.cuts.add(cut);
                venue.network.set_cuts(&self.cuts);
            }
            Order::Mend(id) => {
                self.cuts.mend(id);
                venue.network.set_cuts(&self.cuts);
            }
            Order::Move(_) | Order::Began { .. } | Order::Degraded(_) | Order::Dispersed(_) => {}
            Order::Settle => {
                venue.all_seats().iter().for_each(|seat| seat.desk.play(|player, now, _| player.settle(now)))
            }
        }
        Ok(())
    }

    fn at(&self, peer: PeerNo, act: impl FnOnce(&Seat)) {
        if let Some(seat) = self.venue.seat(peer) {
            act(&seat);
        }
    }

    fn start(&mut self, peer: PeerNo, arrival: Arrival, inviter: PeerNo) -> Result<()> {
        let population = &self.venue.population;
        self.numbers.insert(population.identity(peer).id(), peer);
        if !self.venue.network.plan().is_here(peer) {
            return Ok(());
        }
        // Its whole first visit may have passed while this machine was down.
        let is_new = arrival != Arrival::Founder && self.venue.seat(peer).is_none();
        let arrival = if is_new { Arrival::New } else { arrival };
        let invite = match arrival {
            Arrival::New => Some(population.first_invite(peer, self.invite(peer, inviter))),
            _ => self.forgetful.remove(&peer).then(|| self.invite(peer, inviter)),
        };
        let seat = match self.venue.seat(peer) {
            Some(seat) => seat,
            None if population.is_visitor(peer) => self.seat(peer)?,
            None => self
                .furnish(peer, arrival, invite.clone())
                .with_context(|| format!("cannot make a folder for {peer}"))?,
        };
        if arrival != Arrival::Restarted && population.scenario().needs_old_disks() && !population.is_visitor(peer) {
            seat.places.back_up().with_context(|| format!("cannot keep a copy of {peer}'s folder"))?;
        }
        seat.start(self.venue, invite.as_ref())
    }

    /// A newcomer's folder has only a key, which the lab must know, and its addresses. A founder's has the root too.
    fn furnish(&self, peer: PeerNo, arrival: Arrival, invite: Option<Invite>) -> Result<Arc<Seat>> {
        let (population, places) = (&self.venue.population, Places::of(self.scratch, peer));
        let profile = seed::profile(population, self.venue.network.plan(), peer, invite);
        let (identity, marks) = (population.identity(peer), Marks::Dir(places.marks.clone()));
        let mut seed = Seed { identity: &identity, profile: &profile, records: Vec::new(), mark: None };
        if arrival == Arrival::Founder {
            let (records, mark) = seed::founding(population, self.venue.network.plan())?;
            (seed.records, seed.mark) = (records, Some((&marks, mark)));
        }
        seed.write(&places.folder)?;
        if self.venue.transcript.is_some() {
            places.sync()?;
        }
        self.seat(peer)
    }

    fn seat(&self, peer: PeerNo) -> Result<Arc<Seat>> {
        let conditions = Conditions::sound(&self.venue.population.traits(peer));
        let seat = Seat::new(self.venue, peer, Computer::new(Places::of(self.scratch, peer), &conditions)?)?;
        self.venue.seats.write().insert(peer, seat.clone());
        Ok(seat)
    }

    /// From the director's choice of inviter if that one is on this machine, and else from others that are.
    fn invite(&mut self, newcomer: PeerNo, chosen: PeerNo) -> Invite {
        let population = &self.venue.population;
        let luck = dice::hash(population.scenario().seed, "inviter", &[newcomer.0.into()]);
        let mut seats = self.venue.running_peers();
        seats.sort_by_cached_key(|seat| {
            (seat.desk.cell().is_none(), seat.no != chosen, dice::mix(luck, seat.no.0.into()))
        });
        let ask = |seat: &Arc<Seat>| self.venue.runtime.block_on(ask::invite(&seat.places.folder));
        seats.iter().take(INVITERS).find_map(ask).unwrap_or_else(|| {
            self.written_invites += 1;
            let (id, addr) = (population.identity(chosen).id(), self.venue.network.plan().advertised(chosen).into());
            // Only a seeded peer's lineage is known without asking it.
            let has_all_cells = population.scenario().world.start == Start::Seeded;
            let is_seeded = has_all_cells && chosen.0 < population.scenario().peers.online;
            let (maker, serial) = (if is_seeded { chosen } else { FOUNDER }, dice::mix(luck, self.written_invites));
            let contacts = vec![Contact::new(id, addr)];
            let cell = if has_all_cells { population.haunt(chosen) } else { CellId(0) };
            let contact =
                |door| Contact::new(population.identity(door).id(), self.venue.network.plan().advertised(door).into());
            let doors = population.doors_near(chosen).into_iter().take(WRITTEN_DOORS);
            let doors = doors.map(|door| population.door(contact(door), door)).collect();
            Invite { doors, ..population.written_invite((maker, &population.lineage(maker)), serial, cell, contacts) }
        })
    }

    fn vanish(&mut self, peer: PeerNo) -> Result<()> {
        self.silence(peer, Life::Stopped);
        let Some(seat) = self.venue.seat(peer) else { return Ok(()) };
        seat.desk.play(|player, _, _| player.stop());
        if !self.venue.population.scenario().has_returns() {
            self.gone.push(peer);
        }
        seat.survey()
    }

    fn crash(&mut self, peer: PeerNo, fate: DiskFate) -> Result<()> {
        let Some(seat) = self.venue.seat(peer) else { return Ok(()) };
        if matches!(fate, DiskFate::Empty | DiskFate::Corrupt) {
            self.forgetful.insert(peer);
        }
        self.silence(peer, Life::Stopped);
        let second = self.venue.clock.now().0 / 1_000_000;
        seat.crash(fate, &mut dice::rng(self.venue.population.scenario().seed, "harm", &[peer.0.into(), second]))
    }

    /// Their recorders, that is. The pages find out for themselves.
    fn tell_visitors_of(&self, door: PeerNo, is_there: bool) {
        if self.venue.population.is_door(door) {
            let url = Some(self.venue.population.door_url(door));
            for seat in self.venue.all_seats().iter().filter(|seat| seat.door() == url) {
                seat.desk.record(|recorder, now| recorder.has_a_door(now, is_there));
            }
        }
    }

    /// Stops or pauses a peer. If it was running, another player of each cell that it coordinated begins to probe.
    fn silence(&self, peer: PeerNo, life: Life) {
        let (Self { judge, numbers, venue, .. }, id) = (self, self.venue.population.identity(peer).id());
        let was_running = venue.seat(peer).is_none_or(|seat| seat.is_running());
        self.at(peer, |seat| seat.strike(life));
        if !was_running {
            return;
        }
        self.tell_visitors_of(peer, false);
        if venue.network.plan().machines() > 1 {
            return venue.all_seats().iter().for_each(|seat| seat.desk.suspect(id));
        }
        for cell in judge.coordinated_by(id) {
            let mut players = judge.players_in(cell).into_iter().filter_map(|id| venue.seat(*numbers.get(&id)?));
            if let Some(prober) = players.find(|seat| seat.is_running() && seat.desk.cell() == Some(cell)) {
                prober.desk.play(|player, now, _| player.probe(now));
            }
        }
    }
}
