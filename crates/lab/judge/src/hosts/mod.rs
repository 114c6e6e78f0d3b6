//! The lab's own record of who is running and what is on their disks.
//!
//! From it follow each cell's group (the one with the highest index on any disk), whether a majority of that group
//! runs, how long repairs take, and whether an election was needed. Its facts are few, so it runs on one thread.

mod cuts;
mod fragility;
mod group;
mod liars;
mod majority;
mod pace;
mod peril;
mod routers;
mod usage;

use std::collections::BTreeSet;
use std::time::Duration;

use cuts::Cuts;
use fragility::Fragility;
use group::{Group, Holder, Reign};
use liars::Liars;
pub(crate) use liars::{CellExcuse, ExcusedCells};
pub(crate) use majority::{Ack, BLUR};
use pace::Pace;
use peril::Blows;
pub use routers::Nat;
use usage::Meters;
use wire::{CellId, Map, MemberId, PeerId};

use crate::at::{At, Who};
use crate::fact::{CutKind, Happening, HostFact, Life, Outage, Voters};
use crate::setup::Mode;
use crate::tally::{Count, Gauge, Laggard, Measure, Slow, Span, Tally};
use crate::violation::{Kind, Violation};

/// For this long after a pause, a cut or an outage, a coordinator may still be deposed because of it.
const AFTERMATH: Duration = Duration::from_secs(10);

/// The id of a cut between this machine and all others. A scenario's ids are hashes.
const MACHINE_CUT: u64 = u64::MAX;

/// Whether packets get from the first peer to the second.
pub(crate) type Reach<'a> = &'a mut dyn FnMut(PeerId, PeerId) -> bool;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Down,
    Running,
    Leaving,
    Paused,
}

#[derive(Debug)]
struct Host {
    key: PeerId,
    nat: Nat,
    state: State,
    since: At,
    started: At,
    has_stopped: bool,
    has_rebooted: bool,
    /// Whether its disk may ever have lost what it had synced.
    was_set_back: bool,
    pace: Pace,
    /// The cells on its disk.
    cells: Vec<CellId>,
}

#[derive(Default)]
pub(crate) struct Hosts {
    /// Set when most peers are on other machines. Questions are then answered as well as may be, and nothing is judged.
    partial: bool,
    /// Set when disks are real, and so are read some time after they are written.
    reads_late: bool,
    hosts: Map<Who, Host>,
    groups: Map<CellId, Group>,
    cuts: Cuts,
    liars: Liars,
    meters: Meters,
    blows: Blows,
    fragility: Fragility,
    /// When the latest fact was.
    last: At,
    running: usize,
    repairing: usize,
    frozen: usize,
    /// Acknowledgments that look like minority writes, until the disks have had time to say otherwise.
    suspects: Vec<Ack>,
    /// Coordinators that vanished silently, for their cells to time.
    pub vanished: Vec<(At, CellId, Who)>,
}

impl Hosts {
    pub fn new(partial: bool, mode: Mode) -> Self {
        Self { partial, reads_late: mode == Mode::Live, ..Self::default() }
    }

    pub fn happen(&mut self, at: At, happening: &Happening, tally: &mut Tally) {
        match happening {
            Happening::Seeded { group, bytes, .. } => self.seed(at, group, *bytes, tally),
            Happening::Cut { id, who, kind } if !self.partial => self.cuts.begin(at, *id, who, *kind),
            Happening::Healed { id } => self.cuts.heal(at, *id),
            Happening::Outage(outage) => {
                self.cuts.heal(at, MACHINE_CUT);
                // One machine can judge this cut alone, since a majority on its side would be on its own disks.
                if *outage == Some(Outage::CutOff) {
                    let here = self.hosts.values().filter(|host| host.state != State::Down || host.has_stopped);
                    self.cuts.begin(at, MACHINE_CUT, &Vec::from_iter(here.map(|host| host.key)), CutKind::Both);
                }
            }
            _ => {}
        }
    }

    pub fn seed(&mut self, at: At, group: &Voters, bytes: u64, tally: &mut Tally) {
        for &(member, peer) in &group.voters {
            self.hold(peer, group.cell, member, true);
        }
        self.learn(at, group, Some(bytes), tally);
    }

    pub fn record(&mut self, at: At, peer: PeerId, fact: &HostFact, reach: Reach, tally: &mut Tally) {
        self.last = at;
        match *fact {
            HostFact::Life(life) => self.live(at, peer, life, tally),
            HostFact::Holds { member, ref group, bytes, whole } => {
                self.hold(peer, group.cell, member, whole);
                self.learn(at, group, whole.then_some(bytes), tally);
            }
            HostFact::Behind(nat) => self.host(peer).nat = nat,
            HostFact::Dropped(cell) => self.release(at, peer, cell, tally),
            HostFact::DiskReplaced => {
                for cell in self.host(peer).cells.clone() {
                    self.release(at, peer, cell, tally);
                }
            }
            HostFact::Elected { cell, epoch, handover } => {
                self.host(peer);
                let reign = Reign { who: peer.into(), epoch, since: at, ended_while_fit: None };
                self.elect(cell, reign, handover, reach, tally);
            }
            HostFact::SteppedDown { cell, epoch } => {
                let fit = self.fit_to_reign(at, cell, reach);
                let reign = self.groups.get_mut(&cell).and_then(|group| group.reign.as_mut());
                if let Some(reign) = reign.filter(|reign| (reign.who, reign.epoch) == (peer.into(), epoch)) {
                    reign.ended_while_fit.get_or_insert(fit);
                }
            }
            HostFact::ClockRate(rate) => self.host(peer).pace.set(at, rate),
            HostFact::HostedCrowd { cell, sessions, handshakes } => {
                if tally.crowds.phase(cell, at).is_some() {
                    tally.measure(at, Measure::CrowdHostSessions, sessions.into());
                }
                if tally.crowds.is_gathering(cell, at) {
                    tally.count(at, Count::CrowdHandshakes, handshakes.into());
                }
            }
            HostFact::Copied(bytes) => tally.count(at, Count::CopiedBytes, bytes),
            HostFact::Alarm(cell, trouble) => {
                // A cell that has taken a forged arrival blames its source for the next true one.
                let is_misled =
                    |led: &CellId| trouble == api::Trouble::Forked && tally.excused_cells.may_be_forged(*led);
                let cell = self.coordinated_by(peer.into()).find(is_misled).unwrap_or(cell);
                let violation = Violation::new(Kind::Diverged, cell, "a peer found that the replicas differ");
                tally.violated(violation.given(at, format!("{} raised the alarm {trouble:?}", Who::from(peer))));
            }
            HostFact::Rare(path) => tally.reason("rare_paths", &path, 1),
            HostFact::Rebooted { is_set_back } => {
                let host = self.host(peer);
                (host.has_rebooted, host.was_set_back) = (true, host.was_set_back || is_set_back);
            }
            HostFact::Lying(is_lying) => self.liars.set(peer.into(), is_lying),
            HostFact::Lied(cell, lie) => {
                tally.reason("lies", &lie, 1);
                if !self.partial && self.seat(cell, peer.into()).is_some() {
                    self.liars.on_lie(at, cell, lie, &self.groups[&cell], tally);
                }
            }
            HostFact::Convicted(cell, liar) => self.liars.on_convicted(at, cell, liar.into(), peer.into(), tally),
            HostFact::Used(ref usage) => {
                let replicas = self.host(peer).cells.len();
                self.meters.read(at, peer.into(), usage, replicas, tally);
            }
        }
        self.fragility.follow(at, self.running, tally);
    }

    pub fn gauge(&self, at: At, tally: &mut Tally) {
        tally.gauge(at, Gauge::Population, self.running);
        tally.gauge(at, Gauge::Backlog, self.repairing);
        tally.gauge(at, Gauge::Frozen, self.frozen);
    }

    /// Counts what never ended. Gives the cells that were ever frozen, and those that still are.
    pub fn finish(&mut self, tally: &mut Tally) -> (BTreeSet<CellId>, BTreeSet<CellId>) {
        self.convict(At::NEVER, tally);
        self.meters.finish(tally);
        self.fragility.end(self.last, tally);
        for (&cell, group) in &mut self.groups {
            end_repairs(At::NEVER, cell, group, tally);
            group.peril.finish(self.last, cell, tally);
            count_freeze(group.frozen_since, tally);
        }
        let kept_apart = self.cells_that_lack_an_open_peer();
        tally.count_in(Span::Whole, Count::CellsWithoutOpenPeer, kept_apart.len() as u64);
        let at_end: BTreeSet<_> =
            self.groups.keys().copied().filter(|cell| self.is_frozen(*cell)).chain(kept_apart).collect();
        let thawed = self.groups.iter().filter(|(_, group)| group.has_thawed).map(|(cell, _)| cell);
        (thawed.chain(&at_end).copied().collect(), at_end)
    }

    pub fn is_frozen(&self, cell: CellId) -> bool {
        let lacks_majority = |group: &Group| !group.voters.is_empty() && group.spare_voters().is_none();
        !self.partial && self.groups.get(&cell).is_some_and(lacks_majority)
    }

    /// Whether the cell surely has a majority, and no reason to wait for more.
    pub fn must_answer(&self, cell: CellId) -> bool {
        let has_majority = |group: &Group| group.spare_voters().is_some();
        !self.partial && self.groups.get(&cell).is_some_and(has_majority) && !self.awaits_one_more(cell)
    }

    /// Whether a bare majority runs, has no coordinator, and includes a peer that has rebooted. It waits like that for one
    /// more voter, since it cannot know that its disks are current.
    pub fn awaits_one_more(&self, cell: CellId) -> bool {
        let rebooted = |holder: &Holder| self.hosts[&holder.who].has_rebooted;
        let in_doubt = |group: &Group| group.spare_voters() == Some(0) && group.working().any(rebooted);
        !self.partial
            && self.groups.get(&cell).is_some_and(in_doubt)
            && !self.coordinator(cell).is_some_and(|who| self.is_running(who))
    }

    /// Whether the running voters' disks may all lack something that was saved. It takes such a wait, and a disk that went back.
    pub fn may_lack_saves(&self, cell: CellId) -> bool {
        self.awaits_one_more(cell) && self.groups[&cell].working().any(|holder| self.hosts[&holder.who].was_set_back)
    }

    pub fn deadline(&self, who: Who, since: At, span: Duration) -> At {
        self.hosts.get(&who).map_or(since + span, |host| host.pace.after(since, span))
    }

    pub fn key(&self, who: Who) -> Option<PeerId> {
        self.hosts.get(&who).map(|host| host.key)
    }

    pub fn has_lied(&self, who: Who) -> bool {
        self.liars.has_lied(who)
    }

    pub fn is_running(&self, who: Who) -> bool {
        self.hosts.get(&who).is_some_and(|host| host.state == State::Running)
    }

    pub fn running(&self) -> impl Iterator<Item = PeerId> {
        self.hosts.values().filter(|host| host.state == State::Running).map(|host| host.key)
    }

    pub fn voters(&self, cell: CellId) -> impl Iterator<Item = Who> {
        self.groups.get(&cell).into_iter().flat_map(|group| group.voters.iter().map(|(_, who)| *who))
    }

    pub fn seat(&self, cell: CellId, who: Who) -> Option<MemberId> {
        self.groups.get(&cell)?.voters.iter().find(|(_, voter)| *voter == who).map(|(member, _)| *member)
    }

    /// Who was last elected, unless it has since stepped down or been restarted.
    pub fn coordinator(&self, cell: CellId) -> Option<Who> {
        let reign = self.groups.get(&cell)?.reign.as_ref().filter(|reign| reign.ended_while_fit.is_none())?;
        (self.hosts.get(&reign.who)?.started <= reign.since).then_some(reign.who)
    }

    pub fn coordinated_by(&self, who: Who) -> impl Iterator<Item = CellId> {
        let held = self.hosts.get(&who).into_iter().flat_map(|host| host.cells.iter().copied());
        held.filter(move |cell| self.coordinator(*cell) == Some(who))
    }

    fn host(&mut self, key: PeerId) -> &mut Host {
        let absent = || Host {
            key,
            nat: Nat::Open,
            state: State::Down,
            since: At(0),
            started: At(0),
            has_stopped: false,
            has_rebooted: false,
            was_set_back: false,
            pace: Pace::default(),
            cells: Vec::new(),
        };
        self.hosts.entry(key.into()).or_insert_with(absent)
    }

    fn live(&mut self, at: At, peer: PeerId, life: Life, tally: &mut Tally) {
        let (who, host) = (Who::from(peer), self.host(peer));
        let was = host.state;
        let state = match (life, was) {
            (Life::Started, _) | (Life::Resumed, State::Paused) => State::Running,
            (Life::Stopped, _) => State::Down,
            (Life::Leaving, State::Running) => State::Leaving,
            (Life::Paused, State::Running | State::Leaving) => State::Paused,
            _ => return,
        };
        (host.state, host.since) = (state, at);
        if life == Life::Started {
            host.started = at;
        }
        host.has_stopped |= life == Life::Stopped;
        let cells = host.cells.clone();
        self.running = self.running + usize::from(state == State::Running) - usize::from(was == State::Running);
        let vanishes = was == State::Running && state != State::Running;
        let takes_its_disk = matches!((was, state), (State::Running | State::Paused, State::Down | State::Leaving));
        if vanishes && state != State::Leaving && !self.partial {
            let lost: Vec<_> = self.coordinated_by(who).map(|cell| (at, cell, who)).collect();
            self.vanished.extend(lost);
        }
        let departs = vanishes && !self.partial && !cells.is_empty() && tally.timed.contains(&at);
        tally.exposure.departures += u64::from(departs);
        for cell in cells {
            let Some(group) = self.groups.get_mut(&cell) else { continue };
            group.holders.iter_mut().filter(|holder| holder.who == who).for_each(|holder| holder.state = state);
            if group.seated().any(|holder| holder.who == who) {
                if vanishes && !self.partial {
                    self.repairing += usize::from(group.repairs.is_empty());
                    group.repairs.push((at, who));
                    group.peril.lose(at, who);
                }
                if takes_its_disk {
                    tally.count(at, Count::LostBytes, group.bytes);
                }
            }
            self.reassess(at, cell, tally);
        }
    }

    fn hold(&mut self, peer: PeerId, cell: CellId, member: MemberId, whole: bool) {
        let (who, state) = (peer.into(), self.host(peer).state);
        let (holders, holder) =
            (&mut self.groups.entry(cell).or_default().holders, Holder { who, member, whole, state });
        match holders.iter_mut().find(|holder| holder.who == who) {
            Some(known) => *known = holder,
            None => {
                holders.push(holder);
                self.host(peer).cells.push(cell);
            }
        }
    }

    fn release(&mut self, at: At, peer: PeerId, cell: CellId, tally: &mut Tally) {
        self.host(peer).cells.retain(|held| *held != cell);
        if let Some(group) = self.groups.get_mut(&cell) {
            group.holders.retain(|holder| holder.who != peer.into());
            self.reassess(at, cell, tally);
        }
    }

    fn learn(&mut self, at: At, seen: &Voters, bytes: Option<u64>, tally: &mut Tally) {
        let group = self.groups.entry(seen.cell).or_default();
        group.bytes = bytes.unwrap_or(group.bytes);
        if group.adopt(at, seen) {
            seen.voters.iter().for_each(|(_, peer)| _ = self.host(*peer));
        }
        self.reassess(at, seen.cell, tally);
    }

    /// Draws the consequences of any change to a group or to those who hold its cell.
    fn reassess(&mut self, at: At, cell: CellId, tally: &mut Tally) {
        let Some(group) = self.groups.get_mut(&cell).filter(|_| !self.partial) else { return };
        if !group.repairs.is_empty() && group.is_whole(self.running) {
            self.repairing -= 1;
            end_repairs(at, cell, group, tally);
        }
        self.fragility.note(cell, group.spare_voters());
        let was_frozen = group.frozen_since.is_some();
        count_freeze(group.track_majority(at, self.reads_late), tally);
        let mut peril = std::mem::take(&mut group.peril);
        peril.follow(at, cell, group, self.running, &mut self.blows, tally);
        group.peril = peril;
        match (was_frozen, group.frozen_since.is_some()) {
            (false, true) => {
                self.frozen += 1;
                tally.gauge(at, Gauge::Frozen, self.frozen);
            }
            (true, false) => self.frozen -= 1,
            _ => {}
        }
    }

    fn elect(&mut self, cell: CellId, reign: Reign, planned: bool, reach: Reach, tally: &mut Tally) {
        let (at, last) = (reign.since, self.groups.get(&cell).and_then(|group| group.reign));
        if last.is_some_and(|last| last.epoch >= reign.epoch) {
            return;
        }
        if let Some(last) = last.filter(|_| !planned && !self.partial) {
            tally.count(at, Count::Elections, 1);
            if last.ended_while_fit.unwrap_or_else(|| self.fit_to_reign(at, cell, reach)) {
                tally.count(at, Count::NeedlessElections, 1);
            }
        }
        self.groups.entry(cell).or_default().reign = Some(reign);
    }

    /// Whether the cell's coordinator is running and in reach of a majority, and has been for a while.
    fn fit_to_reign(&self, at: At, cell: CellId, reach: Reach) -> bool {
        let Some((group, who)) = self.groups.get(&cell).zip(self.coordinator(cell)) else { return false };
        let host = &self.hosts[&who];
        let calm = |since: At| since + AFTERMATH <= at;
        let undisturbed = host.state == State::Running && (host.since == host.started || calm(host.since));
        if !undisturbed || self.liars.has_lied(who) || !group.outages.last().is_none_or(|outage| calm(outage.end)) {
            return false;
        }
        let mut hears = |other: Who| {
            let key = self.hosts[&other].key;
            let open = !self.cuts.any_in_force(at) || (reach(host.key, key) && reach(key, host.key));
            open && !self.cuts.healed_between(who, other, at - AFTERMATH..at)
        };
        let heard = group.working().filter(|holder| holder.who == who || hears(holder.who));
        heard.count() >= group.majority()
    }
}

fn count_freeze(began: Option<At>, tally: &mut Tally) {
    tally.exposure.freezes += u64::from(began.is_some_and(|began| tally.timed.contains(&began)));
}

fn end_repairs(at: At, cell: CellId, group: &mut Group, tally: &mut Tally) {
    for (began, peer) in std::mem::take(&mut group.repairs) {
        let ms = at.ms_since(began);
        tally.measure(began, Measure::Repair, ms / 1000.0);
        tally.slow(Slow::Repairs, Laggard { ms, began, cell: Some(cell), peer });
    }
}
