//! A whole simulated run: the director's orders go to the hosts, and what they record goes to the judge.

mod audit;
mod guest;
mod orders;
mod rendezvous;
mod script;
mod seek;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use judge::{Breakdown, Happening, Judge, Machine, Report, Setup};
use peer::Origin;
use rayon::prelude::*;
use stage::scenario::{Kind, Nat, Start};
use stage::{Director, FOUNDER, Order, PeerNo, Population, Scenario, StartingWorld, judging};
use wire::{CellId, Chain, Invite, Lineage, Planted, Time};

use self::rendezvous::Rendezvous;
use crate::breakdown::critical_path;
use crate::disk::{Contents, Disk};
use crate::engine::Engine;
use crate::host::{Guest, Network};
use crate::{address, trace};

/// How often the judge is given what the hosts have recorded, and the rendezvous takes a step.
const FEED_EVERY: Duration = Duration::from_secs(1);
/// The span of one reading of each uplink, as the report defines it.
const METER_EVERY: Duration = Duration::from_secs(10);
/// An invite names others too, in case its maker has left.
const SPARE_CONTACTS: usize = 4;
const SPARE_DOORS: usize = 3;
/// The largest world that runs the real QUIC unless it is told otherwise.
const MAX_REAL_QUIC: u32 = 4000;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Whether a light model takes the place of QUIC and TLS. Left out, it goes by the size of the world.
    pub model_quic: Option<bool>,
    /// Sign with Ed25519, and not with a quick stand-in. A run with liars or a script always does.
    pub real_signatures: bool,
    /// A bug that every peer has.
    pub planted: Planted,
    /// A folder in which the judge keeps all facts, so that they can be checked again.
    pub record: Option<PathBuf>,
    /// Keep every reply and note, and a backup of every first disk, for a script to use.
    pub scripted: bool,
    /// After the audit, look for every cell through the overlay.
    pub seek: bool,
    /// Find out where each action's time went.
    pub breakdown: bool,
    /// Another game than Driftmoor: see [`Sim::of_game`].
    pub game: Option<&'static dyn game::Game>,
}

pub struct Sim {
    population: Population,
    options: Options,
    engine: Engine,
    director: Director,
    judge: Judge,
    breakdown: Breakdown,
    rendezvous: Option<Rendezvous>,
    next_feed: Time,
    next_meter: Time,
    /// Cells whose coordinators have fallen silent since the last feed, and in which nobody probes.
    unprobed: Vec<(CellId, PeerNo)>,
    /// The first failure to record, which is told at the end.
    failure: Result<(), judge::Error>,
    spent: Spent,
    /// How many have been asked for.
    invites: u64,
}

/// Where the wall time goes. Nothing in a run depends on it.
struct Spent {
    began: Instant,
    setting_up: Duration,
    judging: Duration,
}

impl Sim {
    pub fn new(scenario: &Scenario, setup: Setup, options: Options) -> Result<Self, judge::Error> {
        trace::install();
        let (began, population) = (Instant::now(), Population::new(scenario));
        let mut sim = Self {
            engine: Engine::new(&population),
            director: Director::new(&population),
            judge: Judge::new(setup, options.record.as_deref())?,
            breakdown: Breakdown::default(),
            rendezvous: Rendezvous::new(&population),
            next_feed: Time(0) + FEED_EVERY,
            next_meter: Time(scenario.timed_from().0 % METER_EVERY.as_micros() as u64),
            unprobed: Vec::new(),
            failure: Ok(()),
            invites: 0,
            spent: Spent { began, setting_up: Duration::ZERO, judging: Duration::ZERO },
            population,
            options,
        };
        sim.engine.network.addresses = sim.population.addresses().clone();
        let is_large = scenario.peers.online > MAX_REAL_QUIC;
        sim.engine.network.models_quic = sim.options.model_quic.unwrap_or(is_large);
        let has_liars = scenario.events.iter().any(|event| matches!(event.kind, Kind::Lie { .. }));
        let Options { scripted, real_signatures, .. } = sim.options;
        sim.engine.network.models_signatures = !(real_signatures || scripted || has_liars);
        sim.engine.network.has_doors = sim.population.doors().next().is_some();
        sim.engine.network.least_delay = stage::Path::least_delay(&sim.population);
        sim.make_homes(sim.population.first().last().unwrap_or_default());
        if scenario.world.start == Start::Seeded {
            sim.seed();
        }
        sim.run_to(Time(0));
        sim.spent.setting_up = began.elapsed();
        Ok(sim)
    }

    /// Plays a scenario to its end. `progress` is told the virtual time now and then.
    pub fn play(&mut self, progress: impl Fn(Time)) {
        let end = self.population.scenario().ends_at();
        while self.now() < end {
            self.run_to(end.min(self.now() + FEED_EVERY));
            progress(self.now());
        }
    }

    pub fn now(&self) -> Time {
        self.engine.now()
    }

    /// Whether the director has more to come.
    pub fn has_orders(&self) -> bool {
        self.director.next_at() != Time::NEVER
    }

    pub fn run_to(&mut self, end: Time) {
        self.run_watched(end, |_, _| {});
    }

    /// Shows `watch` each of the director's orders, just before it is carried out.
    pub fn run_watched(&mut self, end: Time, mut watch: impl FnMut(&Self, &Order)) {
        loop {
            let now = end.min(self.next_feed).min(self.next_meter).min(self.director.next_at());
            self.engine.run_to(now);
            if now == self.next_meter {
                self.next_meter += METER_EVERY;
                self.engine.with_all(|host, _| {
                    host.read_meter(now, METER_EVERY);
                    None::<()>
                });
            }
            if now == self.next_feed {
                self.next_feed += FEED_EVERY;
                self.feed();
                self.probe_the_rest();
                self.rendezvous.iter_mut().for_each(|rendezvous| rendezvous.glance(&mut self.engine));
            }
            let groups = judging::JudgedGroups { judge: &self.judge, numbers: &self.engine.network.numbers };
            for order in self.director.advance(now, &groups) {
                watch(self, &order);
                self.obey(order);
            }
            if now >= end {
                return;
            }
        }
    }

    /// Audits every cell, and judges the run.
    pub fn finish(self) -> Result<Report, judge::Error> {
        self.finish_on(None)
    }

    /// The same, for a caller who knows how busy the machine was.
    pub fn finish_on(mut self, busy: Option<f64>) -> Result<Report, judge::Error> {
        self.feed();
        let Spent { began, setting_up, judging } = self.spent;
        let (now, played) = (self.now(), began.elapsed());
        self.audit();
        self.feed();
        self.judge.observe(now, Happening::Explained(std::mem::take(&mut self.breakdown)));
        let sought = self.options.seek.then(|| self.seek());
        self.failure?;
        let pace = |spent: Duration| spent.as_secs_f64() * 1e6 / now.0.max(1) as f64;
        let lab = [
            ("setup_wall_s", setting_up.as_secs_f64()),
            ("wall_s_per_simulated_s", pace(played - setting_up)),
            ("judge_wall_s_per_simulated_s", pace(judging)),
            ("audit_wall_s", (began.elapsed() - played).as_secs_f64()),
            ("quic_modelled", f64::from(self.engine.network.models_quic)),
            ("signatures_modelled", f64::from(self.engine.network.models_signatures)),
            ("steps", self.engine.steps() as f64),
        ];
        let sought = sought.map(|(all, lost)| [("cells_sought", all as f64), ("cells_not_found", lost as f64)]);
        let lab = lab.into_iter().chain(sought.into_iter().flatten());
        let lab = lab.map(|(name, value)| (name.to_owned(), value)).collect();
        self.judge.finish(
            now,
            Machine { wall_s: began.elapsed().as_secs_f64(), machines: 1, busy, lab, ..Machine::default() },
        )
    }

    fn feed(&mut self) {
        let began = Instant::now();
        if let Some(peer) = self.population.backup_peer().filter(|it| it.index() < self.engine.len()) {
            let ended =
                self.engine.with(peer, |host, _| host.backing_up.as_mut().map(|it| std::mem::take(&mut it.ended)));
            ended.into_iter().flatten().for_each(|(at, backup)| self.judge.observe(at, backup));
        }
        let tapes = self.engine.with_all(|host, _| host.recorder.take());
        let network = &self.engine.network;
        let reaches = |from, to| !network.cuts.sever(network.numbers[&from], network.numbers[&to]);
        let fed = self.judge.feed(self.engine.now(), tapes, &reaches);
        if self.options.breakdown {
            self.explain();
        }
        self.spent.judging += began.elapsed();
        if self.failure.is_ok() {
            self.failure = fed;
        }
    }

    /// Adds the sightings that the judge has just timed to the breakdown.
    fn explain(&mut self) {
        let Network { numbers, places, .. } = &self.engine.network;
        let diaries = Vec::from_iter(self.peers().filter_map(|peer| self.engine.host(peer).diary.as_deref()));
        let sighted = Vec::from_iter(self.judge.sighted().filter_map(|it| it.renamed(|id| numbers.get(&id).copied())));
        let paths: Vec<_> = sighted.into_par_iter().map(|sighted| critical_path(sighted, &diaries, places)).collect();
        paths.iter().for_each(|path| self.breakdown.add(path));
    }

    fn make_homes(&mut self, last: PeerNo) {
        let first = self.engine.len() as u32;
        self.engine.grow_to(&self.population, last);
        for peer in (first..=last.0).map(PeerNo) {
            trace::introduce(self.now(), peer, self.id(peer));
            let transcript = self.options.scripted.then(Box::default);
            let guest = self.options.game.map(|game| Box::new(Guest { game, replies: Vec::new() }));
            let diary = self.options.breakdown.then(Box::default);
            self.engine.with(peer, |host, _| (host.transcript, host.guest, host.diary) = (transcript, guest, diary));
        }
    }

    fn seed(&mut self) {
        let (population, options) = (&self.population, &self.options);
        let world =
            StartingWorld::new(population, |peer| address::main(population.addresses(), peer), |page| page.simulated());
        judging::seeded(&world).for_each(|cell| self.judge.observe(Time(0), cell));
        let back_up = options.scripted || population.scenario().needs_old_disks();
        self.engine.with_all(|host, context| {
            if population.is_visitor(host.no()) {
                host.open_page(context, population, None, wire::Data(peer::visitors_memory(world.lineage(host.no()))));
                return None;
            }
            let disk = world.disk(host.no());
            let contents = Contents::new(disk.records, disk.chunks.into_iter().map(|(chunk, _)| chunk));
            host.disk = Disk::seeded(contents, disk.mark, back_up);
            host.boot(context, population, Origin::Return, options.planted);
            None::<()>
        });
        if let Some(rendezvous) = &mut self.rendezvous {
            population.first().for_each(|peer| rendezvous.on_start(Time(0), peer));
        }
    }

    /// The inviter's own invite, or if it cannot give one just now, what it would have given earlier.
    fn invite_from(&mut self, inviter: PeerNo) -> Invite {
        let made = self.engine.with(inviter, |host, context| host.make_invite(context));
        let is_open =
            |peer: &PeerNo| self.population.traits(*peer).nat == Nat::Open && !self.population.is_visitor(*peer);
        let open = self.peers().filter(|peer| *peer != inviter).filter(is_open);
        let (up, down): (Vec<_>, Vec<_>) = open.partition(|peer| self.engine.host(*peer).has_process());
        // Nobody can call a maker behind a NAT, so it has always named somebody else.
        let others = up.into_iter().chain(down.into_iter().filter(|_| !is_open(&inviter)));
        self.invites += 1;
        made.unwrap_or_else(|| {
            let contacts = [inviter].into_iter().chain(others.take(SPARE_CONTACTS)).map(|peer| self.contact(peer));
            // One who has yet to be admitted can only pass on somebody else's.
            let own = self.lineage(inviter).filter(|lineage| lineage.depth() < wire::MAX_DEPTH);
            let (maker, lineage) = own.map_or_else(|| (FOUNDER, self.population.lineage(FOUNDER)), |it| (inviter, it));
            let cell = self.cell_of(inviter).unwrap_or(CellId(0));
            let doors = self.population.doors_near(inviter).into_iter().take(SPARE_DOORS);
            let doors = doors.map(|door| self.population.door(self.contact(door), door)).collect();
            Invite {
                doors,
                ..self.population.written_invite((maker, &lineage), self.invites, cell, contacts.collect())
            }
        })
    }

    /// Through whom a peer was admitted, by its own word or else by its disk.
    pub fn lineage(&self, peer: PeerNo) -> Option<Lineage> {
        let host = self.engine.host(peer);
        host.peer().and_then(|peer| peer.lineage().cloned()).or_else(|| {
            let (_, chain) = host.disk.contents.records.iter().find(|(key, _)| *key == peer::stored::lineage_key())?;
            wire::decode::<Chain>(&chain).ok()?.verify(self.population.world())
        })
    }
}
