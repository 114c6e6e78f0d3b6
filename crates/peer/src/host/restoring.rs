//! The keeper's part in the birth of [dormant](crate::cell::Dormant) cells: filling their seats from its backup, and asking for
//! the birth of those that nobody has needed yet, as fast as their groups fill up.
//!
//! A parent commits a child's founder once. So the keeper offers a seat only when it has stored all of that cell: another folder
//! with its key, or one whose backup is away, offers none, and the cell stays dormant.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use group::{Configuration, Era, LogSnapshot};
use wire::{Blob, Bytes, CellId, ChunkRef, Contact, Index, MemberId, PeerId, Time, decode, encode};

use super::Host;
use crate::Effect;
use crate::backup::MAX_COPIED_CELLS;
use crate::cell::{Applied, State, tree};
use crate::disk::{Record, Waiter};
use crate::env::Env;
use crate::io::RestoredCell;
use crate::message::{Message, OfferTalk};
use crate::sizes::GROUP_SIZE;

/// Cells that nobody waits for, from the call for their birth until their groups are whole. Their copies share one uplink.
const AT_ONCE: usize = 16;
const GLANCE: Duration = Duration::from_millis(50);
const GLANCE_WHILE_IDLE: Duration = Duration::from_secs(2);
const CALL_AGAIN: Duration = Duration::from_secs(1);
/// After that another cell gets the turn of one whose parent does not answer, or whose group stays short.
const PATIENCE: Duration = Duration::from_secs(30);
const READ_AGAIN: Duration = Duration::from_secs(5);
/// Cells that are being read for a parent that has yet to commit their birth. It asks again for any other.
const MAX_BIRTHS: usize = 256;
/// The record only spares calls after a restart, and keeps the count.
const SAVE_EVERY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Restoring {
    dormant: BTreeSet<CellId>,
    /// Whether the log had the record of those. One that was damaged has not.
    has_record: bool,
    /// When each was first called for, and last.
    called: BTreeMap<CellId, (Time, Time)>,
    last_called: CellId,
    births: BTreeMap<CellId, Birth>,
    /// Born at that time, and still without a whole group.
    young: BTreeMap<CellId, Time>,
    /// All that were born here and have yet to have a whole group. They are in the record too.
    short: BTreeSet<CellId>,
    /// Of each parent that this peer hosts, as of that entry. A parent never gains dormant children.
    keepers: RefCell<BTreeMap<CellId, (Index, Option<PeerId>)>>,
    recount_at: Time,
    /// When `dormant` is next written, if it has changed.
    save_at: Option<Time>,
    wake: Time,
}

/// A cell that is being read from the backup.
struct Birth {
    parent: Contact,
    stage: Stage,
    read_at: Time,
    /// With the chunks that are being stored, and are pinned meanwhile.
    restored: Option<(Box<RestoredCell>, Vec<ChunkRef>)>,
}

enum Stage {
    /// Its parent last asked for a seat at that time.
    Asked(Time),
    /// And has been offered one.
    Prepared(Time),
    Woken(Era, Vec<(MemberId, Contact)>),
}

/// Each number as its distance from the one before, which is one byte.
pub(crate) fn dormant_record(cells: &BTreeSet<CellId>) -> Bytes {
    let gaps = cells.iter().scan(0, |last, cell| Some(cell.0 - std::mem::replace(last, cell.0)));
    encode(&Vec::from_iter(gaps))
}

pub(crate) fn read_dormant_record(record: &Bytes) -> Vec<CellId> {
    let next = |last: &mut u32, gap: u32| {
        *last = last.checked_add(gap)?;
        Some(CellId(*last))
    };
    decode::<Vec<u32>>(record).unwrap_or_default().into_iter().scan(0, next).collect()
}

impl Host {
    pub fn load_dormant(&mut self, record: Option<&Bytes>) {
        let cells = record.map(read_dormant_record).unwrap_or_default();
        self.restoring.has_record = record.is_some();
        (self.restoring.short, self.restoring.dormant) =
            cells.into_iter().partition(|it| self.replicas.contains_key(it));
    }

    /// These are all the cells that the backup has for births. Without a record, each counts as dormant until it is seen to run.
    pub fn on_backup_opened(&mut self, now: Time, cells: BTreeSet<CellId>) {
        if !self.restoring.has_record {
            self.load_dormant(Some(&dormant_record(&cells)));
            (self.restoring.save_at, self.restoring.wake) = (Some(now), now);
        }
    }

    /// How many cells of this peer's backup are dormant, or have yet to have a whole group.
    pub fn cells_on_backup(&self) -> usize {
        self.restoring.dormant.len() + self.restoring.short.len()
    }

    /// In a sentence, what dormant cells wait for: what the shell has `told` of this peer's backup, or a keeper who is away.
    pub fn births_wait(&self, env: &Env, told: Option<&String>) -> Option<String> {
        let Restoring { dormant, has_record, births, .. } = &self.restoring;
        if told.is_some() && (!has_record || !dormant.is_empty() || !births.is_empty()) {
            return told.cloned();
        }
        let keeper = self.absent_keeper(env)?;
        Some(format!(
            "Some cells have yet to be born from this world's backup. They wait for its founder, peer {keeper:.8}."
        ))
    }

    /// A sleeping parent's state is read for this, and read again only if it has changed and its keeper is away.
    fn absent_keeper(&self, env: &Env) -> Option<PeerId> {
        let net = &env.net;
        net.world.ancestor?;
        let is_away = |keeper: &PeerId| *keeper != net.me.id && !net.is_responsive(*keeper);
        let keeper_in = |state: &State| Some(state.additions.dormant.as_ref()?.keeper.id);
        let mut known = self.restoring.keepers.borrow_mut();
        known.retain(|cell, _| self.replicas.contains_key(cell));
        let mut parents = self.replicas.values().filter(|it| !tree::children(&net.world, it.cell).is_empty());
        parents.find_map(|replica| {
            if let Some(state) = replica.state() {
                return keeper_in(state).filter(is_away);
            }
            let (group, cell) = (&replica.group, replica.cell);
            let is_stale = known.get(&cell).is_none_or(|(index, keeper)| {
                *index != group.applied() && (*index == Index(0) || keeper.as_ref().is_some_and(is_away))
            });
            if is_stale && !group.is_halted() {
                let out = &mut Applied::default();
                let state = State::replay(env.game, &net.world, env.planted, group.checkpoint(), group.history(), out);
                known.insert(cell, (group.applied(), state.as_ref().and_then(keeper_in)));
            }
            known.get(&cell)?.1.filter(is_away)
        })
    }

    pub fn restoring_wake(&self) -> Time {
        let Restoring { dormant, births, young, short, save_at, wake, .. } = &self.restoring;
        if dormant.is_empty() && births.is_empty() && young.is_empty() && short.is_empty() && save_at.is_none() {
            Time::NEVER
        } else {
            *wake
        }
    }

    pub(super) fn prepare_dormant(&mut self, env: &mut Env, parent: Contact, cell: CellId) {
        let births = &self.restoring.births;
        let may_ask = births.get(&cell).map_or(births.len() < MAX_BIRTHS, |it| !matches!(it.stage, Stage::Woken(..)));
        if may_ask {
            self.restoring.enter(env.net.now, parent, cell, Stage::Asked(env.net.now));
        }
    }

    pub(super) fn wake_dormant(
        &mut self,
        env: &mut Env,
        parent: Contact,
        cell: CellId,
        era: Era,
        voters: Vec<(MemberId, Contact)>,
    ) {
        self.restoring.enter(env.net.now, parent, cell, Stage::Woken(era, voters));
    }

    pub fn on_restored(&mut self, env: &mut Env, mut restored: Box<RestoredCell>) {
        let Some(birth) = self.restoring.births.get_mut(&restored.cell).filter(|it| it.restored.is_none()) else {
            return;
        };
        let names = Vec::from_iter(restored.contents.iter().map(|&(name, _)| name));
        env.chunks.pin(&names);
        for (name, contents) in std::mem::take(&mut restored.contents) {
            env.chunks.store(&mut env.net, name, Blob::Bytes(contents));
        }
        (birth.restored, self.restoring.wake) = (Some((restored, names)), env.net.now);
    }

    pub fn tend_restoring(&mut self, env: &mut Env) {
        let now = env.net.now;
        self.tend_dormant_births(env);
        let whole = GROUP_SIZE.min(env.net.overlay.len() + 1);
        self.restoring.young.retain(|cell, born| {
            let members = self.replicas.get(cell).map_or(GROUP_SIZE, |it| it.members().count());
            members < 2 || members < whole && now < *born + PATIENCE
        });
        self.call_for_births(env);
        let Restoring { dormant, called, births, young, short, recount_at, save_at, wake, .. } = &mut self.restoring;
        if now >= *recount_at {
            let before = short.len();
            short.retain(|cell| self.replicas.get(cell).is_some_and(|it| it.members().count() < whole.max(2)));
            *recount_at = now + GLANCE_WHILE_IDLE;
            if short.len() < before {
                save_at.get_or_insert(now + SAVE_EVERY);
            }
        }
        // The folder of one who has left must say what still depends on it.
        if save_at.take_if(|at| now >= *at || env.net.goodbye.is_some() || dormant.is_empty()).is_some() {
            env.disk.put_casually(Record::Dormant, dormant_record(&(&*dormant | &*short)));
        }
        let is_busy = !called.is_empty() || !births.is_empty() || young.values().any(|&born| now < born + PATIENCE);
        *wake = now + if is_busy { GLANCE } else { GLANCE_WHILE_IDLE };
    }

    fn tend_dormant_births(&mut self, env: &mut Env) {
        let (now, mut over) = (env.net.now, Vec::new());
        for (&cell, birth) in &mut self.restoring.births {
            if birth.restored.is_none() && now >= birth.read_at {
                birth.read_at = now + READ_AGAIN;
                env.net.effects.push(Effect::Restore(cell));
            }
            let is_stored = birth.restored.as_ref().is_some_and(|(_, names)| env.chunks.has_all(names));
            match (&birth.stage, tree::parent(cell)) {
                (&Stage::Asked(at), Some(parent)) if is_stored => {
                    self.seats.prepare(env, cell, parent, birth.parent);
                    birth.stage = Stage::Prepared(at);
                }
                (&(Stage::Asked(at) | Stage::Prepared(at)), _) if now >= at + PATIENCE => over.push(cell),
                (Stage::Woken(..), _) if is_stored => over.push(cell),
                _ => {}
            }
        }
        for cell in over {
            let Some(Birth { parent, stage, restored: Some((restored, names)), .. }) =
                self.restoring.births.remove(&cell)
            else {
                continue;
            };
            if let Stage::Woken(era, voters) = stage {
                self.fill_from_backup(env, parent, era, &voters, *restored);
            }
            env.chunks.unpin(now, &names);
        }
    }

    fn fill_from_backup(
        &mut self,
        env: &mut Env,
        parent: Contact,
        era: Era,
        voters: &[(MemberId, Contact)],
        restored: RestoredCell,
    ) {
        let (now, RestoredCell { cell, state, chunks, tick, .. }) = (env.net.now, restored);
        let member = self.seats.prepared(cell).filter(|_| !self.replicas.contains_key(&cell));
        if let Some((member, mut seat)) = member.and_then(|id| Some((id, self.seats.seat(now, cell, id)?))) {
            seat.clock.observe(tick, now);
            self.fill(
                env,
                cell,
                member,
                seat,
                LogSnapshot::first_in(era, Configuration::of_voters(voters), state, chunks),
            );
        }
        if let Some((replica, of)) = self.touch(cell).zip(tree::parent(cell)) {
            voters.first().into_iter().for_each(|&(first, _)| replica.group.begin_with(now, first));
            self.drive(env);
            env.disk.wait(Waiter::Send(parent, Box::new(Message::Offer(of, OfferTalk::Woken { child: cell }))));
            self.restoring.young.insert(cell, now);
            self.restoring.short.insert(cell);
            self.restoring.forget(now, cell);
        }
    }

    fn call_for_births(&mut self, env: &mut Env) {
        let (now, restoring) = (env.net.now, &mut self.restoring);
        // Born before a restart, and since left to others, or copied back from them.
        let runs = |cell: &CellId| {
            self.replicas.contains_key(cell)
                || env.routes.vouched(now, *cell).is_some_and(|it| it.coordinator.is_some() && !it.names(env.net.me.id))
        };
        for cell in Vec::from_iter(restoring.called.keys().copied().filter(runs)) {
            restoring.forget(now, cell);
        }
        restoring.called.retain(|_, (first, _)| now < *first + PATIENCE);
        // Among few, everybody hosts every cell, and no peer can carry a large world.
        let has_room = self.replicas.len() < MAX_COPIED_CELLS;
        let free = if has_room { AT_ONCE.saturating_sub(restoring.called.len() + restoring.young.len()) } else { 0 };
        let later = restoring.dormant.range(CellId(restoring.last_called.0.saturating_add(1))..);
        let in_turn = later.chain(restoring.dormant.range(..=restoring.last_called));
        for cell in Vec::from_iter(in_turn.filter(|it| !restoring.called.contains_key(it)).take(free).copied()) {
            restoring.called.insert(cell, (now, Time::NEVER));
            restoring.last_called = cell;
        }
        for (&cell, (_, last)) in &mut restoring.called {
            if *last == Time::NEVER || now >= *last + CALL_AGAIN {
                *last = now;
                env.routes.seek_destination(&mut env.net, cell);
                env.doubt(cell);
            }
        }
    }
}

impl Restoring {
    pub(super) fn has(&self, cell: CellId) -> bool {
        self.dormant.contains(&cell)
    }

    fn enter(&mut self, now: Time, parent: Contact, cell: CellId, stage: Stage) {
        let (read_at, restored) = self.births.remove(&cell).map_or((now, None), |it| (it.read_at, it.restored));
        self.births.insert(cell, Birth { parent, stage, read_at, restored });
        self.wake = now;
    }

    fn forget(&mut self, now: Time, cell: CellId) {
        self.called.remove(&cell);
        if self.dormant.remove(&cell) {
            self.save_at.get_or_insert(now + SAVE_EVERY);
        }
    }
}
