//! Keeping within the limits that the owner has set, without endangering a group.
//!
//! As its room fills, a peer first *declines* new seats. Then it *retires* from some: their coordinators add a tenth
//! voter and only then remove this one, so no group is ever short for its sake. Where nobody can take its place it stays,
//! and at the *brim* it takes no more bulk: it ignores entries with *costly* actions, as if they were lost, and refuses such
//! actions. They are the long ones, and those of any length that add to a chunk or make one. It tells its fellow voters
//! beforehand how much room is left, and whichever coordinates refuses what a majority would not take.
//! An entry may slip past that, and cannot be withdrawn. So one that outlasts its coordinator is taken even at the brim.
//! New cells and chat take room too, and without end for a player who keeps travelling. So where a group cannot do without this
//! peer, it last of all refuses crossings into new cells.
//! Nothing that it has acknowledged is given up until the group has removed it.
//!
//! `journal/limits.md` says why. An uplink that stays nearly full counts as a limit, whether the owner set one or not.

use std::collections::VecDeque;
use std::time::Duration;

use game::Game;
use group::Role;
use protocol::Limit;
use wire::{CellId, ChunkRef, Epoch, Index, Map, PeerId, Time};

use crate::Limits;
use crate::cell::{Command, Cut, Proposal, Recall};
use crate::chunks::Chunks;
use crate::env::Env;
use crate::host::Host;
use crate::host::membership::strained::{Credits, STRAINED_COST};
use crate::host::replica::Replica;
use crate::message::{CellRequest, Message, OfferTalk};
use crate::net::Net;
use crate::sizes::{CROWD, GROUP_SIZE};

/// Percentages of the room. The gaps let cells grow while others are handed on, and keep seats from going to and fro.
const DECLINE: u64 = 70;
const RETIRE: u64 = 80;
const OFFERED: u64 = 88;
const BRIM: u64 = 95;
/// A log grows to twice its records, and compacting it takes a second file.
const LOG_COPIES: u64 = 4;
/// More than a cell can write before it would hear of it. A peer with this much room says nothing of it.
const AMPLE: u64 = 16 << 20;
/// A candidate poll does not say how big its cell is.
const USUAL_CELL: u64 = 2 << 20;
/// Cells that proved too big. A peer with few seats wins every candidate poll, and would keep those from being
/// repaired. Each is considered again once there is the room that it would have taken.
const MAX_TOO_BIG: usize = 32;
/// Longer than a line of chat or a crossing, and shorter than what fills a disk.
const BULK: usize = 2 << 10;
/// How far beyond its room a peer goes for crossings into new cells. The store has over 4 MB more, for a log
/// that is not yet due for compaction, and compacts sooner when that runs short.
const OVERDRAFT: u64 = 1 << 20;
/// About what a cell's records have beside its state: its group, and the certificates.
const BESIDE_THE_STATE: u64 = 1 << 10;
/// More entries than a learner can lack when it is given a vote.
const PROMOTED_LAG: u64 = 64;
/// Each costs the world a copy.
const MAX_RETIRING: usize = 3;
/// An uplink is strained once less than one part in so many has been spare for so many rounds of chores.
const STRAINED: (u32, u32) = (3, 10);
/// A handover holds up the cell for a moment, and may be undone if nobody can take the seat.
const HAND_OVER_AGAIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(in crate::host) struct Allowance {
    limits: Limits,
    too_big: VecDeque<(CellId, u64)>,
    credits: Map<CellId, Credits>,
    /// The commit index at which entries were last ignored, and the first epoch in which they were.
    ignored: Map<CellId, (Epoch, Index)>,
    strained_rounds: u32,
    hand_over_at: Time,
}

fn records(replica: &Replica) -> u64 {
    let checkpoint = replica.group.checkpoint();
    LOG_COPIES * (checkpoint.state.len() + size_of_val(&replica.chunks()[..]) + replica.log_bytes()) as u64
}

fn weight(replica: &Replica) -> u64 {
    records(replica) + replica.chunks().iter().map(|chunk| Limits::on_disk(chunk.len.into())).sum::<u64>()
}

/// The room that a costly action takes on disk, and zero for any other.
fn cost(game: &dyn Game, action: &[u8]) -> u64 {
    let intent = game.inspect(action).unwrap_or_default();
    let chunk = intent.stores.map_or(0, |len| Limits::on_disk(len as u64));
    if chunk > 0 || intent.bulk > 0 || action.len() > BULK { LOG_COPIES * action.len() as u64 + chunk } else { 0 }
}

fn cost_of_entry(game: &dyn Game, entry: &group::Entry) -> u64 {
    let group::Payload::Data(data) = &entry.payload else { return 0 };
    let commands = wire::decode(data).map_or(Vec::new(), |proposal: Proposal| proposal.commands);
    commands.iter().map(|command| cost_of_command(game, command)).sum()
}

fn cost_of_command(game: &dyn Game, command: &Command) -> u64 {
    if let Command::Act { action, .. } | Command::UnorderedAct { action, .. } = command {
        cost(game, action)
    } else {
        0
    }
}

impl Limits {
    /// The room in which a peer takes every seat of cells that have so many bytes of records and of chunks.
    pub fn room_to_take(records: u64, chunks: u64) -> u64 {
        (LOG_COPIES * records + chunks + USUAL_CELL).div_ceil(DECLINE) * 100
    }
}

impl Host {
    pub fn set_limits(&mut self, limits: Limits) {
        self.allowance.limits = limits;
    }

    /// The limit that keeps this peer from taking more seats.
    pub fn at_limit(&self, chunks: &Chunks) -> Option<Limit> {
        if self.is_over(chunks, DECLINE, USUAL_CELL) {
            return Some(Limit::Disk);
        }
        (self.allowance.strained_rounds >= STRAINED.1).then_some(Limit::Upload)
    }

    /// Half of what is free, since a spare chunk must not stand in the way of a new seat.
    pub fn room_for_spares(&self, chunks: &Chunks) -> Option<u64> {
        Some(self.share(DECLINE)?.saturating_sub(self.needed(chunks)) / 2)
    }

    pub(in crate::host) fn may_consider(&self, env: &Env, cell: CellId) -> bool {
        let is_too_big = |&(other, more): &(CellId, u64)| other == cell && !self.fits(&env.chunks, DECLINE, more);
        self.at_limit(&env.chunks).is_none() && !self.allowance.too_big.iter().any(is_too_big)
    }

    pub(in crate::host) fn may_copy(&mut self, env: &Env, cell: CellId, chunks: &[ChunkRef]) -> bool {
        let Some(_) = self.allowance.limits.disk else { return true };
        let more = env.chunks.room_to_pin(chunks);
        // A cell that grows while it is copied is not given up lightly.
        let percent = if self.seats.copying().any(|copying| copying == cell) { RETIRE } else { DECLINE };
        // At the brim, its spare chunks are counted already.
        let to_fetch = env.chunks.room_to_fetch(chunks);
        let fits = !self.is_over(&env.chunks, percent, more) && !self.is_brimful(&env.chunks, to_fetch);
        if !fits {
            self.allowance.too_big.retain(|&(other, _)| other != cell);
            self.allowance.too_big.truncate(MAX_TOO_BIG - 1);
            self.allowance.too_big.push_front((cell, more));
        }
        fits
    }

    pub(in crate::host) fn has_no_room_for_message(
        &mut self,
        env: &Env,
        cell: CellId,
        message: &group::Message,
    ) -> bool {
        let is_outrun = self.replicas.get(&cell).is_some_and(|replica| replica.is_outrun());
        if self.allowance.limits.disk.is_none() && !is_outrun {
            return false;
        }
        if let Some(snapshot) = message.snapshot() {
            // Spare chunks that the snapshot names are counted as spare already.
            let more =
                wire::encoded_len(message) as u64 + env.chunks.room_to_fetch(&snapshot.checkpoint.chunks.to_vec());
            return more > BULK as u64 && self.is_brimful(&env.chunks, more);
        }
        let cost = |entry| cost_of_entry(env.game, entry);
        let more = message.entries().iter().map(cost).sum::<u64>();
        let Some((epoch, committed)) = message.progress().filter(|_| more > 0) else { return false };
        if is_outrun {
            self.touch(cell).into_iter().for_each(Replica::skip_ahead);
            return true;
        }
        if !self.is_brimful(&env.chunks, more / LOG_COPIES) {
            return false;
        }
        // If a whole epoch has committed nothing, the group may have come to need this peer while it was behind.
        let ignored = self.allowance.ignored.entry(cell).or_insert((epoch, committed));
        if ignored.1 != committed {
            *ignored = (epoch, committed);
        }
        let lag = if ignored.0 < epoch { PROMOTED_LAG } else { 0 };
        more > message.inherited(lag).map(cost).sum::<u64>()
    }

    /// If it is this peer that has none, somebody with more had better coordinate.
    pub(in crate::host) fn has_no_room_for_request(
        &mut self,
        env: &mut Env,
        player: PeerId,
        cell: CellId,
        request: &CellRequest,
    ) -> bool {
        let CellRequest::Act { action, key, .. } = request else { return false };
        let bytes = cost(env.game, action).div_ceil(LOG_COPIES) as u32;
        let is_barred = self.has_no_room_for_crossing(env, cell, action);
        // It takes actions from the moment of its election, before it has a controller.
        let Some(replica) =
            self.replicas.get(&cell).filter(|it| (bytes > 0 || is_barred) && it.group.role() == Role::Coordinator)
        else {
            return false;
        };
        // One that is answered from the record takes none.
        let session = replica.state().and_then(|state| state.session(player));
        if session.is_some_and(|(_, session)| matches!(session.recall(*key), Recall::Known(_))) {
            return false;
        }
        let credits = self.allowance.credits.get_mut(&cell);
        if is_barred
            || replica.is_outrun()
            || credits.is_some_and(|it| !it.take_room(&env.net, replica.group.config(), bytes))
        {
            return true;
        }
        let is_brimful = self.is_brimful(&env.chunks, 0);
        if is_brimful {
            self.hand_over(&mut env.net, cell);
        }
        is_brimful
    }

    /// A cut's number spreads with every crossing, and brings each cell an image. Refusing it only makes a backup take the logs.
    pub(in crate::host) fn has_no_room_for_cut(&self, env: &Env, cell: CellId, cut: Cut) -> bool {
        let is_new =
            |it: &Replica| it.group.config().voters().count() <= 2 && it.state().is_none_or(|it| it.cut() < cut);
        let images = || self.replicas.values().map(|it| Limits::on_disk(records(it) / LOG_COPIES)).sum();
        self.allowance.limits.disk.is_some()
            && self.replicas.get(&cell).is_some_and(|it| is_new(it))
            && self.is_brimful(&env.chunks, images())
    }

    fn has_no_room_for_crossing(&self, env: &Env, cell: CellId, action: &[u8]) -> bool {
        let is_needed = || self.replicas.get(&cell).is_some_and(|it| it.group.config().voters().count() <= 2);
        let Some(room) = self.allowance.limits.disk.filter(|_| is_needed()) else { return false };
        let way = env.game.inspect(action).unwrap_or_default().way;
        way.and_then(|way| way.end(game::Grid::of(&env.net.world), cell)).is_some_and(|to| {
            let taken = self.needed(&env.chunks) + LOG_COPIES * BESIDE_THE_STATE * self.replicas.len() as u64;
            !self.replicas.contains_key(&to) && taken.saturating_sub(room) > OVERDRAFT
        })
    }

    /// The member has not counted what is still on its way to it.
    pub(in crate::host) fn on_room(&mut self, env: &Env, cell: CellId, member: PeerId, bytes: u32) {
        let Some(replica) = self.replicas.get(&cell) else { return };
        let queued =
            replica.coordinator().into_iter().flat_map(|it| it.queued()).map(|it| cost_of_command(env.game, it));
        let unapplied = replica.group.entries().skip(replica.group.history().count());
        let on_its_way: u64 = unapplied.map(|it| cost_of_entry(env.game, it)).chain(queued).sum();
        let left = u64::from(bytes).saturating_sub(on_its_way / LOG_COPIES);
        self.allowance.credits.entry(cell).or_default().hear(env.net.now, member, left as u32);
    }

    /// Once in each round of chores.
    pub(in crate::host) fn mind_limits(&mut self, env: &mut Env) {
        let (vitals, rounds) = (env.net.links.own_vitals(), &mut self.allowance.strained_rounds);
        *rounds = if vitals.spare_kbit < vitals.uplink_kbit / STRAINED.0 { rounds.saturating_add(1) } else { 0 };
        self.allowance.credits.retain(|_, credits| !credits.have_lapsed(env.net.now));
        self.allowance.ignored.retain(|cell, _| self.replicas.contains_key(cell));
        self.tell_room(env, None);
        // Somebody else's upload is likely to end before a copy would have paid for itself.
        let too_busy = self.too_busy(&env.net).filter(|_| !env.net.links.is_uplink_shared());
        for cell in self.too_heavy(&env.chunks).into_iter().chain(too_busy) {
            match self.replicas[&cell].group.coordinator() {
                Some(coordinator) if coordinator.id == env.net.me.id => self.hand_over(&mut env.net, cell),
                Some(coordinator) => env.net.send(&coordinator, Message::Offer(cell, OfferTalk::Retiring)),
                None => {}
            }
        }
    }

    /// Shares out the room that is left among the cells that have players, and tells their voters, or `only` one cell's.
    pub(in crate::host) fn tell_room(&self, env: &mut Env, only: Option<CellId>) {
        let Some(offered) = self.share(OFFERED) else { return };
        let busy = || self.replicas.values().filter(|replica| replica.crowd() > 0);
        let free = offered.saturating_sub(self.needed(&env.chunks) + env.chunks.footprint().1);
        let bytes = free / LOG_COPIES / busy().count().max(1) as u64;
        let is_told = |replica: &&Replica| only.map_or(replica.crowd() > 0, |cell| cell == replica.cell);
        for replica in self.replicas.values().map(Box::as_ref).filter(|_| bytes < AMPLE).filter(is_told) {
            for voter in replica.group.config().voters() {
                env.net.send(&voter.contact, Message::Offer(replica.cell, OfferTalk::Room { bytes: bytes as u32 }));
            }
        }
    }

    /// The fewest seats whose going would make enough room.
    fn too_heavy(&self, chunks: &Chunks) -> Vec<CellId> {
        let excess = self.share(RETIRE).map_or(0, |share| self.needed(chunks).saturating_sub(share));
        if excess == 0 {
            return Vec::new();
        }
        let mut seats: Vec<_> = self.replaceable().map(|replica| (weight(replica), replica.cell)).collect();
        seats.sort();
        let freed =
            |freed: &mut u64, (weight, cell)| (std::mem::replace(freed, *freed + weight) < excess).then_some(cell);
        seats.into_iter().rev().scan(0, freed).take(MAX_RETIRING).collect()
    }

    /// Coordinating costs more than following, and is cheaper to hand on, so that goes first. But a crowd fills
    /// whichever line it is given, and already has the best. So may a few busy players.
    fn too_busy(&self, net: &Net) -> Option<CellId> {
        if self.allowance.strained_rounds < STRAINED.1 {
            return None;
        }
        let may_go = |it: &Replica| {
            let is_weaker = |it: wire::Contact| net.vitals(it.id).uplink_kbit / 2 > net.links.own_vitals().uplink_kbit;
            match &it.controller {
                Some(controller) => it.crowd() < CROWD && !controller.lead.would_pass_strain_on(net, &it.group),
                // A crowd's log is passed on by whoever follows it.
                None => it.crowd() < CROWD || it.group.coordinator().is_none_or(is_weaker),
            }
        };
        let busy = self.replaceable().filter(|it| it.crowd() > 0 && may_go(it));
        busy.max_by_key(|replica| (replica.controller.is_some(), replica.crowd())).map(|replica| replica.cell)
    }

    /// A group that is short has found nobody to recruit, or has better things to do.
    fn replaceable(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().map(Box::as_ref).filter(|replica| replica.group.config().voters().count() >= GROUP_SIZE)
    }

    fn hand_over(&mut self, net: &mut Net, cell: CellId) {
        if net.now < self.allowance.hand_over_at {
            return;
        }
        self.allowance.hand_over_at = net.now + HAND_OVER_AGAIN;
        if let Some(Replica { controller: Some(controller), group, .. }) = self.touch(cell) {
            controller.lead.hand_over(&controller.members, net, group, 0, |cost| cost < STRAINED_COST);
        }
    }

    fn share(&self, percent: u64) -> Option<u64> {
        self.allowance.limits.disk.map(|room| room / 100 * percent)
    }

    /// All but the spare chunks. It looks at every chunk and every entry.
    fn needed(&self, chunks: &Chunks) -> u64 {
        chunks.footprint().0 + self.replicas.values().map(|replica| records(replica)).sum::<u64>()
    }

    fn is_over(&self, chunks: &Chunks, percent: u64, more: u64) -> bool {
        self.share(percent).is_some_and(|share| self.needed(chunks) + more > share)
    }

    fn fits(&self, chunks: &Chunks, percent: u64, more: u64) -> bool {
        !self.is_over(chunks, percent, more) && !self.is_brimful(chunks, more)
    }

    /// Spare chunks count here, since they cannot be erased at once.
    fn is_brimful(&self, chunks: &Chunks, more: u64) -> bool {
        self.allowance.limits.disk.is_some() && self.is_over(chunks, BRIM, chunks.footprint().1 + more)
    }
}
