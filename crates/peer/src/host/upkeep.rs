//! The one queue of jobs for cells that nobody waits for.
//!
//! A reboot, a goodbye or a newcomer concerns all of a peer's cells at once. If each confirmed, elected and recruited by its
//! own timers, their messages would wait for the uplink until they timed out, and each cell would begin again, for ever.
//!
//! So on a peer with many cells, an idle replica speaks in [bundles](crate::net::Bundles), and *begins* something only as a job:
//! asking to be confirmed, standing, changing the members, or acting on a timer. Jobs start by [`Urgency`], as far as the partners'
//! credit reaches. A replica that gets a message answers it at once. A cell that somebody waits for passes the queue and the bundles.
//!
//! Waiting is always safe: to its group the replica is only slow.

use std::collections::BTreeSet;
use std::time::Duration;

use group::{Group, Role, Standing};
use wire::{CellId, Epoch, Hash, Index, PeerId, Time};

use super::Host;
use super::replica::Replica;
use crate::env::Env;
use crate::net::{Manner, Net, Peers};
use crate::sizes::GROUP_SIZE;

/// A line carries the elections of one cell for every so many kbit/s before any times out. A peer with no more needs no queue.
const KBIT_A_CELL: u32 = 20;
/// Past the second, disks and processors are the limit.
const FEW_CELLS: (usize, usize) = (64, 512);
/// About what a job sends to each member, where that has first to be written.
const STEP_BYTES: usize = 150;
/// So many jobs are looked at for one whose members have credit.
const LOOK_AHEAD: usize = 16;
/// Whoever waits for a cell asks again sooner.
const WANTED_FOR: Duration = Duration::from_secs(10);
/// An exchange has ended by then.
const ANSWERS_FOR: Duration = Duration::from_secs(3);

/// The most urgent comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// A voter is leaving or has gone, so the next loss may freeze the cell.
    Shed,
    Confirm,
    /// A coordinator's work in a group that can spare no voter. Every cell gets three before any gets nine.
    Pair,
    Lone,
    /// A coordinator's work, or the election of one for a group that is short of voters.
    Tend,
    /// Probes, and whatever has been tried before in vain. These go in a round, so that no frozen cell can hold up the others.
    Routine,
    /// An idle cell that is whole needs no coordinator until it is wanted.
    Elect,
}

type Job = (Urgency, u64, CellId);

#[derive(Default)]
pub(super) struct Upkeep {
    jobs: BTreeSet<Job>,
    /// How many have joined the round.
    tickets: u64,
    /// Whose job is being done.
    serving: Option<CellId>,
}

/// One replica's part in that.
#[derive(Default)]
pub(super) struct Pacing {
    job: Option<Job>,
    /// Something has come for this very cell since it was last driven.
    pub is_called: bool,
    /// Since its last job, it has had news that may call for another.
    pub has_news: bool,
    /// How far it had got after the last job that said anything.
    tried: Option<Progress>,
    served_at: Time,
    /// It last spoke in bundles, some of which may have yet to leave.
    was_bundled: bool,
    wanted_until: Time,
    /// It has had a request that may wait for an entry.
    requested_until: Time,
    /// Another member waits for it.
    hurried_until: Time,
    /// Whether its last message came in a bundle, and until when its answers go the same way.
    answers: (bool, Time),
    /// What is put off until its job.
    pub to_greet: Vec<PeerId>,
    pub must_probe: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Progress(Epoch, Index, Index, Role);

impl Progress {
    fn of(group: &Group) -> Self {
        Self(group.epoch(), group.last_index(), group.applied(), group.role())
    }
}

impl Pacing {
    pub fn want(&mut self, now: Time) {
        self.wanted_until = now + WANTED_FOR;
    }

    pub fn is_wanted(&self, now: Time) -> bool {
        now < self.wanted_until
    }

    pub fn note_request(&mut self, now: Time) {
        self.requested_until = now + ANSWERS_FOR;
    }

    pub fn hurry(&mut self, now: Time) {
        self.hurried_until = now + ANSWERS_FOR;
    }

    pub fn is_queued(&self) -> bool {
        self.job.is_some()
    }

    /// A voter that seeks a coordinator outside a bundle has somebody waiting. A learner or a former member may only have few cells,
    /// and no commit waits for it.
    pub fn hear(&mut self, net: &Net, group: &Group, from: PeerId, message: &group::Message) {
        let is_bundled = net.bundles.manner.is_bundled;
        // A snapshot may have been too long for a bundle, or have waited for its chunks.
        if is_bundled || message.snapshot().is_none() {
            self.answers = (is_bundled, net.now + ANSWERS_FOR);
        }
        let can_wait = group.role() == Role::Coordinator && group.config().on_peer(from).is_none_or(|it| !it.voter);
        if !is_bundled && !can_wait && (message.seeks_coordinator() || message.is_handover()) {
            self.hurry(net.now);
        }
    }

    fn was_last_called_by_bundle(&self, now: Time) -> Option<bool> {
        (now < self.answers.1).then_some(self.answers.0)
    }
}

impl Upkeep {
    pub fn is_behind(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Says how this replica, one of so many, is to speak, and whether it is to be driven. If not, it only writes and sends what it has.
    pub fn admit(&mut self, net: &mut Net, replica: &mut Replica, replicas: usize) -> bool {
        let (now, is_called) = (net.now, std::mem::take(&mut replica.pacing.is_called));
        let by_bundle = replica.pacing.was_last_called_by_bundle(now);
        // A better reading of the line must not let all who wait go at once.
        let is_one_of_many = self.is_behind() || are_many(net, replicas);
        let (is_bundled, begins_nothing) = if is_awaited(replica, now) {
            (false, false)
        } else if self.serving == Some(replica.cell) {
            (true, false)
        } else if !is_one_of_many {
            (by_bundle == Some(true), false)
        } else if replica.controller.is_some() {
            // A coordinator's answer goes to all members, and one of them may have too few cells to speak in bundles.
            (now >= replica.pacing.hurried_until, true)
        } else {
            (by_bundle != Some(false), true)
        };
        net.bundles.manner = Manner { is_bundled, begins_nothing, is_one_of_many };
        if std::mem::replace(&mut replica.pacing.was_bundled, is_bundled) && !is_bundled {
            net.unbundle(replica.cell, replica.group.config());
        }
        if net.bundles.manner.begins_nothing {
            replica.pacing.has_news |= is_called && replica.controller.is_some();
            return is_called;
        }
        self.cancel(replica);
        let pacing = &mut replica.pacing;
        (pacing.served_at, pacing.has_news) = (now, false);
        for peer in std::mem::take(&mut pacing.to_greet) {
            replica.group.greet(peer);
        }
        if std::mem::take(&mut pacing.must_probe) {
            replica.probe_coordinator(now);
        }
        true
    }

    /// Queues a replica that could begin nothing, if it may have something to begin.
    pub fn put_off(&mut self, net: &Net, replica: &mut Replica, was_driven: bool) {
        let pacing = &replica.pacing;
        let follows = replica.controller.is_none() && replica.group.adrift_since().is_none();
        if was_driven && follows && !pacing.is_queued() && pacing.to_greet.is_empty() && !pacing.must_probe {
            return;
        }
        let is_repeat = !pacing.has_news && pacing.tried == Some(Progress::of(&replica.group));
        let urgency = match urgency(net, &replica.group) {
            Urgency::Pair | Urgency::Lone if is_repeat => Urgency::Tend,
            urgency if is_repeat => urgency.max(Urgency::Routine),
            urgency => urgency,
        };
        let kept = pacing.job.filter(|it| it.0 == urgency).map(|it| it.1);
        let ticket = match urgency {
            // Those whom others are asking about go first, so that one cell is finished before the next begins.
            Urgency::Confirm if pacing.was_last_called_by_bundle(net.now).is_some() => 0,
            Urgency::Confirm => kept.unwrap_or(1),
            Urgency::Routine => kept.unwrap_or_else(|| {
                self.tickets += 1;
                self.tickets
            }),
            // The same for all of a cell's steps. Peers that took their cells in one order would stand in the same cell at once.
            _ => kept.unwrap_or_else(|| Hash::of(&wire::encode(&(net.me.id, replica.cell))).short()),
        };
        self.cancel(replica);
        replica.pacing.job = Some((urgency, ticket, replica.cell));
        self.jobs.extend(replica.pacing.job);
    }

    pub fn cancel(&mut self, replica: &mut Replica) {
        if let Some(job) = replica.pacing.job.take() {
            self.jobs.remove(&job);
        }
    }
}

pub(super) fn is_awaited(replica: &Replica, now: Time) -> bool {
    let Replica { group, pacing, .. } = replica;
    let is_voter = || group.config().get(group.me()).is_some_and(|me| me.voter);
    replica.crowd() > 0
        || now < pacing.requested_until && replica.controller.is_some() && group.backlog() > 0
        || now < pacing.hurried_until && !group.is_established()
        || pacing.is_wanted(now) && group.coordinator().is_none() && is_voter()
        || replica.coordinator().is_some_and(|it| !it.is_idle())
}

fn urgency(net: &Net, group: &Group) -> Urgency {
    let voters = || group.config().voters().map(|it| it.contact.id);
    let has_coordinator = group.coordinator().is_some_and(|it| net.standing(it.id) != Standing::Down);
    match group.role() {
        Role::Unconfirmed if voters().any(|it| net.is_leaving(it)) => Urgency::Shed,
        Role::Unconfirmed => Urgency::Confirm,
        Role::Learner => Urgency::Routine,
        Role::Follower if has_coordinator => Urgency::Routine,
        _ if voters().any(|it| net.standing(it) != Standing::Up) => Urgency::Shed,
        Role::Follower if voters().count() >= GROUP_SIZE.min(net.overlay.len() + 1) => Urgency::Elect,
        Role::Follower | Role::Coordinator => match voters().count() {
            1 => Urgency::Lone,
            2 => Urgency::Pair,
            _ => Urgency::Tend,
        },
    }
}

/// Friends share every cell, so each piece of news concerns them all, and one friend's line says nothing of the others'.
fn are_many(net: &Net, replicas: usize) -> bool {
    let is_among_few = net.overlay.len() < 2 * GROUP_SIZE;
    let carried = if is_among_few { 0 } else { (net.links.cautious_kbit() / KBIT_A_CELL) as usize };
    replicas > carried.clamp(FEW_CELLS.0, FEW_CELLS.1)
}

impl Host {
    /// Whether the replica has had no job since it lost its coordinator, and so cannot know whether its group is in reach.
    pub(super) fn has_yet_to_try(&self, cell: CellId) -> bool {
        let waits = |it: &Replica| it.pacing.is_queued() && Some(it.pacing.served_at) <= it.group.adrift_since();
        self.replicas.get(&cell).is_some_and(|it| waits(it))
    }

    /// Starts as many jobs as there is credit for, and sends the bundles.
    pub(super) fn do_upkeep(&mut self, env: &mut Env) {
        let (now, window) = (env.net.now, env.net.upkeep_window());
        env.net.bundles.follow_disk(now, window, env.disk.latest(), env.disk.durable());
        while let Some(job @ (.., cell)) = self.next_job(&env.net, window) {
            self.upkeep.jobs.remove(&job);
            self.do_job(env, cell);
        }
        if self.upkeep.is_behind() {
            // A better coordinator for an empty cell is the least of what waits.
            env.empty_handover_at = env.empty_handover_at.max(now + ANSWERS_FOR);
        }
        env.net.bundles.follow_disk(now, window, env.disk.latest(), env.disk.durable());
        let is_busy = self.upkeep.jobs.first().is_some_and(|&(urgency, ..)| urgency < Urgency::Routine);
        env.net.bundles.send(now, &mut env.net.links, is_busy);
    }

    fn next_job(&self, net: &Net, window: usize) -> Option<Job> {
        let is_flooded = net.bundles.is_flooded(&net.links, window);
        let can_begin = |&(urgency, _, cell): &Job| {
            let Some(Replica { group, .. }) = self.replicas.get(&cell).map(Box::as_ref) else { return true };
            // A leaver's jobs are for the very partner that may be the slowest.
            let is_repair = matches!(urgency, Urgency::Shed | Urgency::Tend) && net.goodbye.is_none();
            let can_spare_one = is_repair && group.voters_up(&Peers { net, crowd: 0 }) > group.config().majority();
            let members = group.config().members.iter().map(|it| it.contact.id);
            net.bundles.has_credit(net.now, &net.links, members, can_spare_one)
                && (urgency == Urgency::Shed || !is_flooded)
                && (urgency != Urgency::Elect || !net.bundles.is_any_partner_busy(net.now))
        };
        if !self.upkeep.is_behind() || !net.bundles.has_room(net.now, &net.links, window) {
            return None;
        }
        self.upkeep.jobs.iter().copied().take(LOOK_AHEAD).find(can_begin)
    }

    fn do_job(&mut self, env: &mut Env, cell: CellId) {
        let before = self.stir(cell).map(|it| (Progress::of(&it.group), env.net.sent));
        self.upkeep.serving = Some(cell);
        self.drive_replicas(env);
        self.upkeep.serving = None;
        let (Some((progress, sent)), Some(replica)) = (before, self.replicas.get_mut(&cell)) else { return };
        let has_spoken = env.net.sent != sent;
        let will_speak = replica.group.holds_messages() || !has_spoken && Progress::of(&replica.group) != progress;
        if will_speak {
            for member in replica.members().filter(|it| it.id != env.net.me.id) {
                env.net.bundles.expect(&member, STEP_BYTES);
            }
        }
        if has_spoken || will_speak {
            replica.pacing.tried = Some(Progress::of(&replica.group));
        }
    }

    /// The message that a member has abbreviated, if our replica has what was left out.
    pub fn expand(&self, sender: PeerId, cell: CellId, brief: group::Brief) -> Option<group::Message> {
        self.replicas.get(&cell)?.group.expand(sender, brief)
    }
}
