//! One cell on one peer: its group, its state while it is awake, and, on the coordinator, those who tend it.

mod callers;
mod changes;
mod checkpoints;
mod complaints;
mod imports;
mod outputs;
mod probes;
mod receipts;
mod second_opinion;
mod signing;
mod sleep;
mod stale_read;
mod stalls;
mod travellers;
mod vetting;
mod words;

use std::time::Duration;

use group::{ChunkList, Group, Output, Role};
use link::Condition;
use protocol::Hosted;
use wire::{CellId, ChunkRef, Contact, Epoch, Index, PeerId, Time, prefetch};

use self::stalls::Pulse;
use super::controller::Controller;
use super::figures::Newborns;
use super::leadership::held::HeldRequests;
use super::leadership::ousting::Ousting;
use super::leadership::reigns::Reigns;
use super::leadership::standby::{Standby, mind_silence};
use super::storage::new_chunks::NewChunks;
use super::upkeep::Pacing;
use crate::cell::{Applied, Clock, DeferredApply, State, StateAhead};
use crate::chunks::Source;
use crate::coordinator::{Coordinator, Desk};
use crate::disk::Waiter;
use crate::env::Env;
use crate::net::{Net, Peers};
use crate::sizes::CROWD;
use crate::{Edit, Note, Rare};

const ENTRY_OVERHEAD: usize = 64;
/// A log that has grown this much more, while its checkpoint waits for chunks, is given no more bulk.
const MAX_OVERDUE: usize = 8 << 20;
/// Changes of configuration pile up in a sleeping cell's log. So many wake it for a checkpoint.
const MAX_ASLEEP_ENTRIES: u64 = 32;
/// A member measures its uplink again when the crowd reaches this, and each time that it has grown fourfold.
const FIRST_GAUGE: usize = 6;
/// How often an idle member checks that its group still has it.
const PROBE_EVERY: Duration = Duration::from_secs(180);

pub(super) struct Replica {
    pub cell: CellId,
    pub group: Group,
    pub clock: Clock,
    /// When the replica was loaded or made, which its stored tick is no later than. The clock is set by that once.
    loaded: Option<Time>,
    /// When it last applied an entry, took a snapshot or was loaded.
    pub changed: Time,
    /// Where its log ended when it was loaded or made.
    pub first_end: Index,
    /// Where it ended when it last raised the folder's serial.
    pub numbered_end: Index,
    pub pulse: Pulse,
    /// At most one of these two. With neither, the cell sleeps.
    awake: Option<Box<Awake>>,
    deferring: Option<Box<Deferring>>,
    pub controller: Option<Box<Controller>>,
    reigns: Reigns,
    pub newborns: Newborns,
    /// A recruiter who was turned down because of this replica, and is to be told when it has been given up.
    pub wanted_by: Option<Box<Contact>>,
    /// The last to say that its group has gone on without it.
    pub superseded_by: Option<Box<PeerId>>,
    /// How often the tour has come by, for [taking turns](super::Host::look_for_kin) as an orphan.
    pub tours: u32,
    /// The members whose health we watch, and the chunks that we have pinned.
    partners: Vec<PeerId>,
    pinned: ChunkList,
    probe_at: Time,
    /// When its coordinator was first probed, since one was last heard.
    unanswered_since: Option<Time>,
    /// Who is to be sent a receipt for which entry.
    owed: Option<Box<receipts::Owed>>,
    callers: Option<Box<callers::Callers>>,
    /// The last epoch in which the players were called ahead of an election.
    called_in: Epoch,
    signing: Option<Box<signing::Signing>>,
    words: Option<Box<words::Words>>,
    /// For signing and for words.
    ahead: StateAhead,
    ousting: Ousting,
    /// Recruits whose lineages the coordinator has shown.
    introduced: Vec<PeerId>,
    proposals: changes::Proposals,
    complaints: Option<Box<complaints::Complaints>>,
    vetting: vetting::Vetting,
    travellers: travellers::Travellers,
    pub held: HeldRequests,
    /// When it is to be driven again, as the host has noted it.
    pub wake: Time,
    pub dirty: bool,
    pub pacing: Pacing,
    /// Since when the group has been short of voters and had a learner.
    repairing_since: Option<Time>,
}

struct Awake {
    state: State,
    /// The last entry that `state` includes.
    index: Index,
    active: Time,
    log_bytes: usize,
    /// The crowd at which to measure our uplink again, since a coordinator may be about to be chosen by it.
    gauge_at: usize,
    /// When a player in a crowd may next have a stale read.
    stale_read_at: Time,
    sealed: NewChunks,
    coordinator: Option<Coordinator>,
    standby: Standby,
}

/// What is left of [`Awake`] on a follower that has put the state aside.
struct Deferring {
    deferred: DeferredApply,
    active: Time,
    gauge_at: usize,
}

pub(super) enum Fate {
    WakeAt(Time),
    Removed,
}

impl Replica {
    pub fn new(env: &mut Env, cell: CellId, group: Group, clock: Clock) -> Self {
        let now = env.net.now;
        let mut replica = Self {
            cell,
            first_end: group.last_index(),
            numbered_end: Index(0),
            group,
            clock,
            loaded: Some(now),
            changed: now,
            pulse: Pulse::default(),
            awake: None,
            deferring: None,
            controller: None,
            reigns: Reigns::default(),
            newborns: Newborns::default(),
            repairing_since: None,
            wanted_by: None,
            superseded_by: None,
            tours: 0,
            partners: Vec::new(),
            pinned: ChunkList::default(),
            ousting: Ousting::default(),
            introduced: Vec::new(),
            proposals: Default::default(),
            complaints: None,
            vetting: Default::default(),
            travellers: Default::default(),
            held: HeldRequests::default(),
            probe_at: now + PROBE_EVERY + PROBE_EVERY * env.net.rng.u32(..100) / 100,
            unanswered_since: None,
            called_in: Epoch(0),
            signing: None,
            words: None,
            ahead: StateAhead::of_a_follower(),
            owed: None,
            callers: None,
            wake: Time::NEVER,
            dirty: false,
            pacing: Pacing::default(),
        };
        replica.hold_partners(env);
        replica.pin_checkpoint(env);
        replica
    }

    /// Gives up all that the replica holds, on disk too.
    pub fn erase(mut self, env: &mut Env) {
        self.unload(env);
        self.drop_controller(env);
        self.partners.iter().for_each(|&partner| env.net.release(partner));
        env.chunks.unpin(env.net.now, &self.chunks());
        env.disk.edit(Edit::Erase { shelf: self.cell.0, slots: 0..group::records::BEYOND.start });
    }

    /// Prefetches what driving it will need.
    pub fn anticipate(&self) {
        self.awake.as_deref().map(prefetch);
        self.deferring.as_deref().map(prefetch);
        self.controller.as_deref().map(prefetch);
        self.group.anticipate();
    }

    pub fn is_awake(&self) -> bool {
        self.awake.is_some() || self.deferring.is_some()
    }

    pub fn chunks(&self) -> Vec<ChunkRef> {
        self.pinned.to_vec()
    }

    /// Of the entries since the checkpoint.
    pub fn log_bytes(&self) -> usize {
        self.awake.as_ref().map_or_else(|| self.group.history().map(log_bytes).sum(), |awake| awake.log_bytes)
    }

    /// Whether its checkpoint is long overdue, because the disk does not keep up with the chunks that it must list.
    pub fn is_outrun(&self) -> bool {
        self.awake.as_ref().is_some_and(|awake| awake.log_bytes > self.group.checkpoint().state.len() + MAX_OVERDUE)
    }

    pub fn crowd(&self) -> usize {
        let estimate = self.deferring.as_ref().map_or(0, |deferring| deferring.deferred.crowd);
        self.awake.as_ref().map_or(estimate, |awake| awake.state.game.present_count())
    }

    pub fn is_stirring(&self) -> bool {
        self.is_awake() || self.deferring.is_some() || self.group.last_index() > self.group.applied()
    }

    /// Whether the cell has a crowd, or would have one if its coordinator could let it in.
    pub fn is_crowded(&self, net: &Net) -> bool {
        let is_overrun = || self.group.coordinator().is_some_and(|it| net.vitals(it.id).is_strained());
        self.crowd() >= CROWD || self.crowd() >= FIRST_GAUGE && is_overrun()
    }

    pub fn members(&self) -> impl Iterator<Item = Contact> {
        self.group.config().members.iter().map(|member| member.contact)
    }

    pub fn status(&self, env: &Env) -> Hosted {
        let peers =
            |voter| self.group.config().members.iter().filter(|m| m.voter == voter).map(|m| m.contact.id).collect();
        let down =
            |all: Vec<PeerId>| all.into_iter().filter(|&it| env.net.standing(it) == group::Standing::Down).collect();
        Hosted {
            cell: self.cell,
            role: match self.group.role() {
                Role::Coordinator => protocol::Role::Coordinator,
                Role::Follower => protocol::Role::Follower,
                Role::Learner => protocol::Role::Learner,
                Role::Unconfirmed => protocol::Role::Unconfirmed,
            },
            epoch: self.group.epoch(),
            coordinator: self.group.coordinator().map(|coordinator| coordinator.id),
            voters: peers(true),
            learners: peers(false),
            voters_up: self.group.voters_up(&Peers { net: &env.net, crowd: 0 }) as u32,
            voters_down: down(peers(true)),
            learners_down: down(peers(false)),
            awake: self.is_awake(),
        }
    }

    pub fn step(&mut self, env: &mut Env, from: Contact, message: group::Message) {
        if self.ousting.ignores(env.net.now, &self.group, from.id) {
            return;
        }
        self.pacing.hear(&env.net, &self.group, from.id, &message);
        self.unanswered_since.take_if(|_| message.is_of_a_coordinator());
        let Some(message) = self.contain(env, |replica, env| replica.vet(env, from, message)).flatten() else { return };
        self.probe_at = self.probe_at.max(env.net.now + PROBE_EVERY);
        self.group.step(env.net.now, from, message, &Peers { net: &env.net, crowd: self.crowd() });
        self.pulse.is_in_touch |= self.group.coordinator().is_some();
    }

    /// Replaces chunks that the disk has lost: the checkpoint's from other members, and later ones from the log.
    pub fn mend(&mut self, env: &mut Env) {
        if self.awake.as_ref().is_some_and(|awake| !env.chunks.has_all(&awake.sealed.chunks)) {
            let mut applied = Applied::default();
            State::replay(
                env.game,
                &env.net.world,
                env.planted,
                self.group.checkpoint(),
                self.group.history(),
                &mut applied,
            );
            for (name, contents) in applied.sealed {
                env.chunks.store(&mut env.net, name, wire::Blob::Bytes(contents));
            }
        }
        if !env.chunks.has_all(&self.chunks()) {
            env.net.rare(self.cell, Rare::ChunkMended);
            let mut holders: Source = self.members().collect();
            holders.ahead = self.group.config().voters().count();
            let lost = env.chunks.losses.due(env.net.now, self.cell);
            if !lost.is_empty() {
                let others = env.chunks.losses.whom_else_to_ask(&mut env.net, self.cell);
                holders.holders.extend(others.into_iter().filter(|it| self.group.config().on_peer(it.id).is_none()));
            }
            lost.into_iter().for_each(|hash| env.chunks.look_again(&mut env.net, hash));
            let me = env.net.me.id;
            env.chunks.gather(&mut env.net, self.cell, &self.chunks(), holders, me);
        }
    }

    /// The checkpoint's chunks, and those sealed since. In a quiet cell the next checkpoint may be many minutes away.
    pub fn needed(&self) -> impl Iterator<Item = ChunkRef> {
        self.chunks().into_iter().chain(self.awake.iter().flat_map(|awake| awake.sealed.chunks.iter().copied()))
    }

    /// The slow round that every replica gets, asleep or not. While the peer `is_behind`, even a probe is a job.
    /// `patience` is how many probes may be left out.
    pub fn look_in(&mut self, env: &mut Env, is_behind: bool, patience: u32) {
        let now = env.net.now;
        if !self.is_awake() {
            self.owed = None;
        }
        if now >= self.probe_at + PROBE_EVERY * patience {
            self.probe_at = now + PROBE_EVERY;
            if is_behind {
                self.pacing.must_probe = true
            } else {
                self.probe_coordinator(now)
            }
            self.mend(env);
        } else if !env.chunks.losses.due(now, self.cell).is_empty() {
            self.mend(env);
        }
        if self.group.applied().0 - self.group.checkpoint().index.0 > MAX_ASLEEP_ENTRIES && self.controller.is_some() {
            self.rouse(env, self.group.applied());
        }
        let crowd = self.crowd();
        let is_heavy = crowd >= CROWD && self.coordinator().is_some_and(Coordinator::is_heavily_loaded);
        if let Some(controller) = self.controller.as_mut().filter(|_| !is_heavy) {
            controller.look_in(env, &self.group, crowd);
        }
    }

    /// Runs `job` as the cell's coordinator, waking the cell for it. `None` if this member does not coordinate.
    pub fn coordinate<T>(&mut self, env: &mut Env, job: impl FnOnce(&mut Coordinator, &mut Desk) -> T) -> Option<T> {
        self.contain(env, |replica, env| replica.do_at_desk(env, job))?
    }

    fn do_at_desk<T>(&mut self, env: &mut Env, job: impl FnOnce(&mut Coordinator, &mut Desk) -> T) -> Option<T> {
        if self.group.role() != Role::Coordinator {
            return None;
        }
        let index = self.awake.as_ref().map_or(self.group.applied(), |awake| awake.index);
        self.rouse(env, index)?;
        let awake = self.awake.as_mut()?;
        let desk = &mut Desk { env, group: &mut self.group, state: &awake.state, clock: &self.clock };
        awake.coordinator.take_if(|coordinator| coordinator.epoch() != desk.group.epoch());
        let coordinator = match &mut awake.coordinator {
            Some(coordinator) => coordinator,
            vacant => vacant.insert(Coordinator::new(desk, std::mem::take(&mut awake.standby).recent)),
        };
        Some(job(coordinator, desk))
    }

    /// If it is loaded.
    pub fn state(&self) -> Option<&State> {
        self.awake.as_ref().map(|awake| &awake.state)
    }

    pub fn state_to_spoil(&mut self) -> Option<&mut State> {
        self.awake.as_mut().map(|awake| &mut awake.state)
    }

    pub fn coordinator(&self) -> Option<&Coordinator> {
        self.awake.as_ref()?.coordinator.as_ref()
    }

    pub fn is_coordinating_awake(&self) -> bool {
        self.coordinator().is_some()
    }

    fn drop_controller(&mut self, env: &mut Env) {
        if let Some(controller) = self.controller.take() {
            env.net.note(Note::SteppedDown { cell: self.cell, epoch: controller.epoch });
            controller.members.recruiter.disband(&mut env.net);
        }
    }

    /// Lets everybody react to what has happened, until nothing more comes of it.
    pub fn drive(&mut self, env: &mut Env, outputs: &mut Vec<Output>) -> Fate {
        env.alter(|lie, env| lie.drives(env, self.cell, &mut self.group, self.awake.as_ref().map(|it| &it.state)));
        loop {
            // First the log, since nothing may look at the state while it is behind.
            if self.group.has_news() && !self.flush(env, outputs) {
                return Fate::Removed;
            }
            self.sign_applied(env);
            self.tend_state_ahead(env);
            let vigil =
                self.awake.as_mut().map_or(Time::NEVER, |it| it.standby.keep_vigil(&mut env.net, &mut self.group));
            let ousting = self.ousting.tend(&mut env.net, &mut self.group);
            let ousting =
                ousting.min(self.tend_doubts(env)).min(self.tend_travellers(env)).min(self.tend_complaints(env));
            let silence = if self.is_awake() { mind_silence(&env.net, &mut self.group) } else { Time::NEVER };
            self.group.review(env.net.now, &Peers { net: &env.net, crowd: self.crowd() });
            self.call_players_ahead(env);
            self.redirect_callers(&mut env.net);
            self.held.release(&mut env.net, self.cell, &self.group);
            let wake = self.tend(env).min(self.group.next_wake()).min(vigil).min(ousting).min(silence);
            if !self.group.has_news() {
                if !self.is_awake() {
                    self.group.park();
                }
                return Fate::WakeAt(wake);
            }
        }
    }

    fn tend_state_ahead(&mut self, env: &Env) {
        let is_following = self.is_stirring() && self.group.role() != Role::Coordinator;
        if !is_following {
            self.words = None;
        }
        if is_following && (self.crowd() > 0 || self.gives_words()) {
            self.ahead.keep_up((env.game, &env.net.world, env.planted), &self.group);
        } else {
            self.ahead = StateAhead::of_a_follower();
        }
    }

    /// Writes and sends what the group has ready, and begins nothing.
    pub fn stand_by(&mut self, env: &mut Env, outputs: &mut Vec<Output>) -> Fate {
        while self.group.has_news() {
            if !self.flush(env, outputs) {
                return Fate::Removed;
            }
        }
        if !self.is_awake() {
            self.group.park();
        }
        Fate::WakeAt(Time::NEVER)
    }

    /// Returns false if the member has been removed.
    fn flush(&mut self, env: &mut Env, outputs: &mut Vec<Output>) -> bool {
        let wrote = self.group.flush(env.net.now, env.disk.next(), outputs);
        if outputs.iter().any(|output| matches!(output, Output::Committed(..) | Output::Reset)) {
            self.changed = env.net.now;
        }
        let stays = self.contain(env, |replica, env| replica.carry_out(env, outputs)).unwrap_or(true);
        if wrote && stays {
            self.raise_serial(env);
            env.disk.wait(Waiter::Replica(self.cell));
        }
        // Credit for upkeep, and the end of a goodbye, wait for every write.
        if self.group.is_waiting_for_disk() || env.net.bundles.manner.is_bundled || env.net.goodbye.is_some() {
            env.disk.write_now();
        }
        stays
    }

    /// Opens sessions to the players while the election runs, and not after it. A crowd's standby has them open already.
    fn call_players_ahead(&mut self, env: &mut Env) {
        let (crowd, epoch) = (self.crowd(), self.group.epoch());
        // It is about to choose a successor by our figures.
        let is_in_trouble = |it: Contact| it.id != env.net.me.id && env.net.vitals(it.id).is_overrun();
        if crowd >= CROWD && self.group.coordinator().is_some_and(is_in_trouble) {
            env.net.links.allow_more_probes(env.net.now);
        }
        if crowd > 0 && self.called_in < epoch && self.group.may_soon_take_over(&Peers { net: &env.net, crowd }) {
            self.called_in = epoch;
            if crowd >= CROWD {
                // Calling its roll at a pace that the line has since lost would overflow the router for seconds.
                if self.members().any(|it| env.net.vitals(it.id).is_overrun()) {
                    env.net.links.doubt_uplink(env.net.now);
                }
                return env.net.links.probe_soon(env.net.now);
            }
            let Some(awake) = self.rouse(env, self.group.applied()) else { return };
            awake.state.present().for_each(|player| env.net.check(player));
        }
    }

    fn tend(&mut self, env: &mut Env) -> Time {
        let mut wake = Time::NEVER;
        if self.is_coordinating_awake() && env.net.condition() != Condition::Sick {
            wake = self.coordinate(env, |coordinator, desk| coordinator.tend(desk)).unwrap_or(wake);
        }
        if let Some(controller) = self.controller.as_mut().filter(|_| !env.net.bundles.manner.begins_nothing) {
            let mut coordinator = self.awake.as_mut().and_then(|awake| awake.coordinator.as_mut());
            if let Some(coordinator) = &mut coordinator {
                coordinator.awaits_relief = controller.lead.expects_relief(&controller.members, &env.net, &self.group);
                coordinator.relief =
                    controller.lead.relief(&env.net).or(coordinator.relief.filter(|_| !self.group.is_open()));
            }
            let coordinator = coordinator.as_deref();
            wake = wake.min(controller.tend(env, &mut self.group, self.clock.tick_at(env.net.now), coordinator));
        }
        wake.min(self.rest(env))
    }

    fn hold_partners(&mut self, env: &mut Env) {
        self.vetting.note_voters(self.group.config());
        self.members().for_each(|member| env.net.hold(member));
        let partners = self.members().map(|member| member.id).collect();
        std::mem::replace(&mut self.partners, partners).into_iter().for_each(|former| env.net.release(former));
    }

    fn pin_checkpoint(&mut self, env: &mut Env) {
        // Even an equal list is replaced, for the old one would keep the whole of its checkpoint in memory.
        let former = std::mem::replace(&mut self.pinned, self.group.checkpoint().chunks.clone());
        if former != self.pinned {
            env.chunks.pin(&self.chunks());
            env.chunks.unpin(env.net.now, &former.to_vec());
        }
    }
}

fn log_bytes(entry: &group::Entry) -> usize {
    ENTRY_OVERHEAD + entry.size()
}
