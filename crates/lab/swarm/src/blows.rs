//! What the faults did to each group, as it was when they struck.
//!
//! A *blow* ends a peer's process or changes its disk. Just before each, every cell's voters are read from the disks. A vote
//! is *lost* to a blow if its peer had it then, and never serves with it again. So a vote that is given to somebody who has
//! already gone was lost to no blow, and neither was one that a goodbye should have handed on. A founder has its vote from
//! when it has prepared its seat.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use api::Role;
use peer::genesis;
use peer::stored::{self, Group};
use sim::Sim;
use stage::scenario::DiskFate;
use stage::{Arrival, Conditions, CutId, Order, PeerNo};
use wire::{CellId, Index, MemberId, PeerId, Time};

use crate::hermits::Hermits;
use crate::shut_out::ShutOut;

/// From a crash until its peer is back and its fellows have spoken for it.
const TIME_TO_BE_CONFIRMED: std::time::Duration = std::time::Duration::from_secs(30);

/// Nobody can know at once that a peer has gone, so a vote that it is given within this long counts as one that it had.
pub(crate) const UNNOTICED: Duration = Duration::from_millis(1500);
/// How often the disks are read in that time.
const GLANCE: Duration = Duration::from_secs(1);
/// A goodbye has no excuse if nothing has gone wrong for this long, and nothing does until it is over.
pub(crate) const CALM: Duration = Duration::from_secs(10);

type Seat = (MemberId, PeerId);
type Voters = Vec<Seat>;

#[derive(Default)]
pub(crate) struct Blows {
    blows: Vec<Blow>,
    /// The latest reading. A cell's entry outlasts the disks that it was read from.
    groups: Rc<BTreeMap<CellId, Reading>>,
    read_at: Option<Time>,
    /// The faults that are in force, and each time at which one began or ended.
    troubles: BTreeSet<Trouble>,
    troubled_at: Vec<Time>,
    /// When each peer was last started, unless it has run from the beginning.
    started: BTreeMap<PeerNo, Time>,
    /// By newcomer, the peers that its inviter must have known to be online.
    known_to_inviter: BTreeMap<PeerNo, Vec<PeerNo>>,
    pub shut_out: ShutOut,
    pub hermits: Hermits,
    /// Who has lost a disk, in each cell where it has not been seen confirmed since.
    unmended: BTreeSet<(CellId, PeerNo)>,
    /// When each seat was last seen confirmed after such a loss.
    mended_at: BTreeMap<(CellId, MemberId), Time>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Cut(CutId),
    Paused(PeerNo),
    Unsound(PeerNo),
}

struct Blow {
    at: Time,
    peer: PeerNo,
    id: PeerId,
    /// When it had last been started.
    started: Option<Time>,
    /// Otherwise only its disk was struck.
    ends_process: bool,
    disk: DiskFate,
    goodbye: Option<Goodbye>,
    groups: Rc<BTreeMap<CellId, Reading>>,
    /// The groups in which it was about to get a vote.
    joining: Vec<(CellId, Voters)>,
    /// The cells that were on no disk yet, and for which it had prepared a founder's seat. A calm goodbye has none.
    founding: Vec<CellId>,
    /// The changes that its lost disk had written down, and that were committed before anybody could know of the loss.
    acknowledged: BTreeMap<CellId, Voters>,
    /// Who had lost a disk before, in each cell where they had yet to be confirmed since.
    unmended: BTreeSet<(CellId, PeerNo)>,
    /// After a reboot, the cells that its victim held, each with whether it has been seen confirmed there since.
    confirmed: BTreeMap<CellId, bool>,
    /// Whether it is a goodbye that has not been seen to end.
    is_leaving: bool,
    /// The cells that such a goodbye left to a majority that ran and was staying.
    handed_on: Vec<CellId>,
}

/// One that began with no fault in force.
struct Goodbye {
    /// The cells whose voters all ran.
    sound: Vec<CellId>,
    /// Who had been in play for a while, or always on.
    others: Vec<PeerNo>,
}

/// One cell's group, on all disks.
#[derive(Clone)]
struct Reading {
    committed: Group,
    /// What each log would make of it, where that is more.
    logged: Vec<(PeerId, Group)>,
}

impl Reading {
    /// A change that a majority has written down is as good as committed.
    fn voters(&self) -> &Voters {
        let Self { committed, logged } = self;
        let holds = |voter: &Seat, next: &Group| logged.iter().any(|(peer, it)| *peer == voter.1 && it == next);
        let is_certain = |next: &&Group| {
            committed.voters.iter().filter(|voter| holds(voter, next)).count() > committed.voters.len() / 2
        };
        &logged.iter().map(|(_, next)| next).find(is_certain).unwrap_or(committed).voters
    }
}

impl Blows {
    /// Runs the scenario to its end, and on to the last of any comings and goings that were put off beyond it.
    pub fn play(&mut self, sim: &mut Sim, mut glance: impl FnMut(&mut Sim)) {
        let end = sim.population().scenario().ends_at();
        while sim.now() < end || sim.has_orders() {
            let next = sim.now() + GLANCE;
            sim.run_watched(if sim.now() < end { next.min(end) } else { next }, |sim, order| self.note(sim, order));
            self.note_late_votes(sim);
            self.note_mended(sim);
            self.note_handovers(sim);
            self.forget_idle_founders(sim);
            self.shut_out.glance(sim);
            glance(sim);
        }
    }

    #[cfg(test)]
    pub fn deal(&mut self, sim: &mut Sim, order: Order) {
        self.note(sim, &order);
        sim.obey(order);
    }

    /// Takes an order that is about to be carried out.
    pub fn note(&mut self, sim: &Sim, order: &Order) {
        self.note_handovers(sim);
        self.shut_out.note(sim, order);
        self.hermits.note(sim, order);
        let (trouble, begins) = match *order {
            Order::Terminate(peer) => return self.strike(sim, peer, DiskFate::Kept, true),
            Order::Vanish(peer) => return self.strike(sim, peer, DiskFate::Kept, false),
            Order::Crash { peer, disk } => return self.strike(sim, peer, disk, false),
            Order::Start { peer, arrival, inviter } => {
                let known = (arrival == Arrival::New).then(|| self.surely_known(sim, inviter));
                self.known_to_inviter.extend(known.map(|known| (peer, known)));
                return self.started.extend([(peer, sim.now())]);
            }
            Order::Cut(ref cut) => (Trouble::Cut(cut.id), true),
            Order::Mend(id) => (Trouble::Cut(id), false),
            Order::Pause(peer) => (Trouble::Paused(peer), true),
            Order::Resume(peer) => (Trouble::Paused(peer), false),
            Order::Condition { peer, conditions } => {
                (Trouble::Unsound(peer), conditions != Conditions::sound(&sim.population().traits(peer)))
            }
            Order::Install(_) | Order::Switch(_) | Order::Patch { .. } => return,
            Order::Move(_)
            | Order::Gather { .. }
            | Order::GoHome(_)
            | Order::Began { .. }
            | Order::Degraded(_)
            | Order::Dispersed(_)
            | Order::BackUp(_)
            | Order::Settle => return,
        };
        _ = if begins { self.troubles.insert(trouble) } else { self.troubles.remove(&trouble) };
        self.troubled_at.push(sim.now());
    }

    fn strike(&mut self, sim: &Sim, peer: PeerNo, disk: DiskFate, is_goodbye: bool) {
        let (at, ends_process) = (sim.now(), sim.peer(peer).is_some());
        if !ends_process && disk == DiskFate::Kept {
            return;
        }
        self.read(sim);
        let goodbye = (is_goodbye && self.troubles.is_empty()).then(|| self.goodbye(sim));
        if !is_goodbye {
            self.troubles.remove(&Trouble::Paused(peer));
            self.troubled_at.push(at);
        }
        let (started, groups) = (self.started.get(&peer).copied(), self.groups.clone());
        let unborn = (0..sim.population().world().cells).map(CellId).filter(|cell| !groups.contains_key(cell));
        let is_calm = is_goodbye && self.is_calm(at);
        let founding = unborn.filter(|cell| !is_calm && !sim.shelf(peer, *cell).is_empty()).collect();
        self.note_mended(sim);
        let doubted = groups.keys().filter(|cell| disk != DiskFate::Kept && !sim.shelf(peer, **cell).is_empty());
        let confirmed = doubted.map(|cell| (*cell, false)).collect();
        let blow = Blow {
            at,
            peer,
            id: sim.id(peer),
            started,
            ends_process,
            disk,
            goodbye,
            groups,
            joining: Vec::new(),
            founding,
            acknowledged: BTreeMap::new(),
            unmended: self.unmended.clone(),
            confirmed,
            is_leaving: is_goodbye,
            handed_on: Vec::new(),
        };
        if blow.takes_disk() {
            self.unmended.extend(self.groups.keys().map(|cell| (*cell, peer)));
        }
        self.blows.push(blow);
        self.note_late_votes(sim);
    }

    fn note_mended(&mut self, sim: &Sim) {
        let rebooted = self.blows.iter().filter(|it| it.confirmed.values().any(|is_confirmed| !is_confirmed));
        let victims = rebooted.map(|blow| blow.peer).chain(self.unmended.iter().map(|(_, peer)| *peer));
        for victim in BTreeSet::from_iter(victims) {
            let hosted = sim.peer(victim).map(|it| it.status().hosted).unwrap_or_default();
            for confirmed in hosted.iter().filter(|it| it.role != Role::Unconfirmed) {
                for blow in self.blows.iter_mut().filter(|blow| blow.peer == victim) {
                    blow.confirmed.entry(confirmed.cell).and_modify(|it| *it = true);
                }
                if self.unmended.remove(&(confirmed.cell, victim)) {
                    let shelf = sim.shelf(victim, confirmed.cell);
                    let replica = shelf.iter().find_map(|(key, value)| stored::group(*key, value));
                    self.mended_at.extend(replica.map(|(member, _)| ((confirmed.cell, member), sim.now())));
                }
            }
        }
    }

    /// A goodbye that has ended took nothing from a group that it left able to go on.
    fn note_handovers(&mut self, sim: &Sim) {
        let has_ended = |blow: &Blow| blow.is_leaving && sim.peer(blow.peer).is_none();
        if !self.blows.iter().any(has_ended) {
            return;
        }
        self.read(sim);
        for blow in self.blows.iter_mut().filter(|blow| has_ended(blow)) {
            let goes_on = |group: &Group| group.voters.iter().all(|(_, id)| *id != blow.id) && can_go_on(sim, group);
            blow.handed_on =
                self.groups.values().map(|it| &it.committed).filter(|it| goes_on(it)).map(|it| it.cell).collect();
            blow.is_leaving = false;
        }
    }

    /// A parent that has run undisturbed for a while has finished or given up each birth for which a victim had prepared a seat.
    fn forget_idle_founders(&mut self, sim: &Sim) {
        let now = sim.now();
        let is_due = |blow: &Blow| !blow.founding.is_empty() && blow.at + CALM <= now;
        if !self.is_calm(now) || self.started.values().any(|at| now < *at + CALM) || !self.blows.iter().any(is_due) {
            return;
        }
        self.read(sim);
        let runs = |parent| self.groups.get(&parent).is_some_and(|it| can_go_on(sim, &it.committed));
        let is_prepared = |cell| sim.peers().any(|peer| sim.is_running(peer) && !sim.shelf(peer, cell).is_empty());
        for blow in self.blows.iter_mut().filter(|blow| is_due(blow)) {
            blow.founding.retain(|cell| !(genesis::parent(*cell).is_some_and(runs) && is_prepared(*cell)));
        }
    }

    fn is_calm(&self, now: Time) -> bool {
        self.troubles.is_empty() && self.troubled_at.last().is_none_or(|at| *at + CALM <= now)
    }

    /// Whether `peer` was rebooted too late for `wiped` to have confirmed it, and before that one had been made good.
    pub fn rebooted_around_wipe_of(&self, cell: CellId, peer: PeerNo, wiped: PeerNo) -> bool {
        let wipes = || self.blows.iter().filter(|it| it.peer == wiped && it.takes_disk());
        self.blows.iter().filter(|it| it.peer == peer && it.leaves_in_doubt(cell)).any(|reboot| {
            reboot.unmended.contains(&(cell, wiped))
                || wipes().any(|wipe| (reboot.at..reboot.at + TIME_TO_BE_CONFIRMED).contains(&wipe.at))
        })
    }

    /// Whether the second of them lost its disk before the first had been made good in this cell.
    pub fn took_both_disks(&self, cell: CellId, [one, other]: [PeerNo; 2]) -> bool {
        let followed = |first, second| {
            self.blows.iter().any(|it| it.peer == second && it.takes_disk() && it.unmended.contains(&(cell, first)))
        };
        followed(one, other) || followed(other, one)
    }

    fn goodbye(&self, sim: &Sim) -> Goodbye {
        let is_settled = |peer: &PeerNo| self.started.get(peer).is_none_or(|since| *since + CALM <= sim.now());
        let is_inside = |peer: &PeerNo| sim.is_in_play(*peer) || sim.population().is_always_on(*peer);
        let runs = |(_, voter): &Seat| sim.owner_of(*voter).is_some_and(|it| sim.is_running(it) && is_settled(&it));
        let sound = self.groups.iter().filter(|(_, reading)| reading.voters().iter().all(runs));
        Goodbye {
            sound: sound.map(|(cell, _)| *cell).collect(),
            others: sim.peers().filter(|peer| sim.is_running(*peer)).filter(is_settled).filter(is_inside).collect(),
        }
    }

    /// Those who are staying, if nothing has gone wrong for a while.
    fn surely_known(&self, sim: &Sim, inviter: PeerNo) -> Vec<PeerNo> {
        let mut staying = self.goodbye(sim).others;
        staying.retain(|peer| sim.peer(*peer).is_some_and(|it| !it.is_leaving()));
        if self.is_calm(sim.now()) && staying.contains(&inviter) { staying } else { Vec::new() }
    }

    pub fn known_to_inviter_of(&self, newcomer: PeerNo) -> &[PeerNo] {
        self.known_to_inviter.get(&newcomer).map_or(&[], Vec::as_slice)
    }

    pub fn note_late_votes(&mut self, sim: &Sim) {
        let recent = self.blows.partition_point(|blow| blow.at + UNNOTICED < sim.now());
        if recent < self.blows.len() {
            self.read(sim);
        }
        for blow in self.blows[recent..].iter_mut().filter(|blow| blow.ends_process) {
            let votes = |voters: &Voters| voters.iter().any(|(_, peer)| *peer == blow.id);
            for (&cell, now) in self.groups.iter() {
                let had_vote = blow.groups.get(&cell).is_some_and(|then| votes(then.voters()));
                let mut groups = [&now.committed].into_iter().chain(now.logged.iter().map(|(_, group)| group));
                let is_news = !had_vote && blow.joining.iter().all(|(joined, _)| *joined != cell);
                let joined = groups.find(|group| is_news && votes(&group.voters));
                blow.joining.extend(joined.map(|group| (cell, group.voters.clone())));
                let mut logged = blow.groups.get(&cell).into_iter().flat_map(|then| &then.logged);
                if blow.takes_disk() && logged.any(|(peer, group)| *peer == blow.id && *group == now.committed) {
                    blow.acknowledged.insert(cell, now.committed.voters.clone());
                }
            }
        }
    }

    fn read(&mut self, sim: &Sim) {
        if self.read_at.replace(sim.now()) == Some(sim.now()) {
            return;
        }
        let read = |cell| {
            let shelves: Vec<_> = sim.peers().map(|peer| (sim.id(peer), sim.shelf(peer, cell))).collect();
            let records = shelves.iter().flat_map(|(_, shelf)| shelf);
            let written = records.filter_map(|(key, value)| stored::group(*key, value)).map(|(_, group)| group);
            let known = self.groups.get(&cell).map(|reading| reading.committed.clone());
            let committed = written.chain(known).max_by_key(|group| group.index)?;
            let logged = shelves.iter().filter_map(|(peer, shelf)| Some((*peer, stored::logged_group(shelf)?)));
            let logged = logged.filter(|(_, group)| group.index > committed.index).collect();
            Some((cell, Reading { committed, logged }))
        };
        self.groups = Rc::new((0..sim.population().world().cells).map(CellId).filter_map(read).collect());
        for blow in &mut self.blows {
            for cell in blow.founding.extract_if(.., |cell| self.groups.contains_key(cell)) {
                let first = &self.groups[&cell].committed;
                let is_founder = first.index == Index(1) && first.voters.iter().any(|(_, peer)| *peer == blow.id);
                blow.joining.extend(is_founder.then(|| (cell, first.voters.clone())));
            }
        }
    }

    pub fn took_disk_of(&self, peer: PeerNo) -> bool {
        self.blows.iter().any(|blow| blow.peer == peer && blow.takes_disk())
    }

    /// What this cell has lost for good, given the voters that serve it at the end.
    pub fn losses(&self, sim: &Sim, cell: CellId, serving: &[PeerNo]) -> Losses<'_> {
        let mut lost = Vec::new();
        for blow in self.blows.iter().filter(|blow| blow.ends_process && !blow.handed_on.contains(&cell)) {
            let mut same_absence = self.blows.iter().filter(|it| (it.peer, it.started) == (blow.peer, blow.started));
            let loses_disk = same_absence.any(Blow::takes_disk);
            let is_last = self.started.get(&blow.peer).copied() == blow.started;
            if (loses_disk || is_last) && !self.should_have_handed_on(sim, blow, cell) {
                let seats = blow.configs(cell).flatten().filter(|(_, peer)| *peer == blow.id);
                let serves = |seat: &Seat| serving.contains(&blow.peer) && sim.seat(cell, blow.peer) == Some(seat.0);
                lost.extend(seats.filter(|seat| !serves(seat)).map(|seat| (*seat, blow)));
            }
        }
        Losses { cell, lost, blows: &self.blows }
    }

    /// Whether a blow left three or more voters without a majority, given that the `copies` vouch for nobody, and those who are
    /// `witnesses` at the end. A copy counts only from the blow that set it back, and no seat that was confirmed again is lost.
    pub fn left_too_few_witnesses(&self, sim: &Sim, cell: CellId, witnesses: &[PeerNo], copies: &[PeerNo]) -> bool {
        let mut losses = self.losses(sim, cell, witnesses);
        losses.lost.retain(|(seat, blow)| self.mended_at.get(&(cell, seat.0)).is_none_or(|at| *at <= blow.at));
        // One who has left the configuration, as by a goodbye that handed its vote on, took nothing from the group that
        // waits.
        let voters = sim.voters(cell);
        losses.lost.retain(|(_, blow)| voters.contains(&blow.peer));
        let is_of_copy =
            |(seat, blow): &(Seat, &Blow)| copies.contains(&blow.peer) && sim.seat(cell, blow.peer) == Some(seat.0);
        let Some(since) = losses.lost.iter().find(|it| is_of_copy(it)).map(|(_, blow)| blow.at) else { return false };
        let mut later = losses.lost.iter().filter(|(_, blow)| blow.at >= since);
        later.any(|(_, blow)| losses.left(blow, |left, all| all > 2 && left <= all / 2))
    }

    /// Whether this was a goodbye that no fault disturbed, with somebody staying who could have taken its vote.
    fn should_have_handed_on(&self, sim: &Sim, blow: &Blow, cell: CellId) -> bool {
        let Some(goodbye) = &blow.goodbye else { return false };
        let over = blow.at + sim.population().scenario().churn.grace.0;
        let is_near = |at: Time| blow.at <= at + CALM && at <= over;
        let stays = |other: &PeerNo| !self.blows.iter().any(|it| it.peer == *other && is_near(it.at));
        goodbye.sound.contains(&cell)
            && !self.troubled_at.iter().copied().any(is_near)
            && goodbye.others.iter().any(stays)
    }
}

/// Whether a majority of its voters run, are staying, and know that they are the group.
fn can_go_on(sim: &Sim, group: &Group) -> bool {
    let serves = |voter: &PeerNo| {
        let known = sim.shelf(*voter, group.cell).iter().find_map(|(key, value)| stored::group(*key, value));
        sim.peer(*voter).is_some_and(|it| !it.is_leaving()) && known.is_some_and(|(_, it)| it.voters == group.voters)
    };
    group.voters.iter().filter_map(|(_, id)| sim.owner_of(*id)).filter(serves).count() > group.voters.len() / 2
}

impl Blow {
    fn takes_disk(&self) -> bool {
        self.disk.sets_back()
    }

    /// Whether it was a reboot since which its victim has not been confirmed in this cell.
    fn leaves_in_doubt(&self, cell: CellId) -> bool {
        self.disk != DiskFate::Kept && self.confirmed.get(&cell) != Some(&true)
    }

    /// The cell's voters when it struck, before and after a change that was all but committed, and with its victim if that was about to be one of them.
    /// A change that a lost disk had written down counts too, if its acknowledgment was on the way and committed it.
    fn configs(&self, cell: CellId) -> impl Iterator<Item = &Voters> {
        let joining = self.joining.iter().filter(move |(joined, _)| *joined == cell).map(|(_, voters)| voters);
        let read = self.groups.get(&cell).into_iter().flat_map(|it| [&it.committed.voters, it.voters()]);
        read.chain(joining).chain(self.acknowledged.get(&cell))
    }
}

pub(crate) struct Losses<'a> {
    cell: CellId,
    lost: Vec<(Seat, &'a Blow)>,
    blows: &'a [Blow],
}

impl Losses<'_> {
    /// Whether any of these losses left the group with so few of its voters: `is_few(left, all)`.
    pub fn ever_left(&self, is_few: impl Fn(usize, usize) -> bool) -> bool {
        self.lost.iter().any(|(_, blow)| self.left(blow, &is_few))
    }

    pub fn include(&self, voter: PeerNo) -> bool {
        self.lost.iter().any(|(_, blow)| blow.peer == voter)
    }

    /// As [`ever_left`](Self::ever_left), if this voter's disk met such a fate and has not been confirmed since. That may have been the last blow.
    pub fn ever_left_with(&self, voter: PeerNo, fate: fn(DiskFate) -> bool, is_few: fn(usize, usize) -> bool) -> bool {
        let had_vote = |blow: &Blow| blow.configs(self.cell).flatten().any(|(_, peer)| *peer == blow.id);
        let struck = self.blows.iter().filter(|blow| blow.peer == voter && fate(blow.disk) && had_vote(blow));
        struck
            .filter(|blow| blow.leaves_in_doubt(self.cell))
            .any(|blow| self.left(blow, is_few) || self.ever_left(is_few))
    }

    pub fn rebooted_one_of_a_bare_majority(&self, voter: PeerNo) -> bool {
        self.ever_left_with(voter, |disk| disk != DiskFate::Kept, |left, all| left < all && left <= all / 2 + 1)
    }

    fn left(&self, blow: &Blow, is_few: impl Fn(usize, usize) -> bool) -> bool {
        let is_left = |seat: &&Seat| !self.lost.iter().any(|(lost, by)| lost == *seat && by.at <= blow.at);
        blow.configs(self.cell).any(|voters| is_few(voters.iter().filter(is_left).count(), voters.len()))
    }
}
