//! Logs that no longer run, and that no certificate has dismissed.
//!
//! A peer runs one replica of a cell. Hearsay can have it take another seat there, or stop, but the log of the old seat then only
//! *sleeps*: it stays on disk with its chunks and any promise that binds it, and costs no packet.
//!
//! | a sleeping log | if |
//! | --- | --- |
//! | wakes | a majority of its own voters still have their seats ([`roll_call`]), or nobody has gone on with the cell |
//! | is erased | certificates lead from its configuration to one without it, or a large group has answered for the cell on several days ([`retirement`]) |

mod format_16;
mod retirement;
mod roll_call;

use std::collections::BTreeMap;

use group::records::{BEYOND, Stored};
use group::{Act, Doubt, Group};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, MemberId, decode, encode};

pub(in crate::host) use self::format_16::Objection;
#[cfg(test)]
pub(crate) use self::format_16::SetAside;
use self::retirement::{Days, Search};
use self::roll_call::RollCall;
use crate::cell::{Bond, Clock};
use crate::env::Env;
use crate::host::storage::new_chunks::remake;
use crate::host::{Host, bond_key};
use crate::{Edit, Key, Unreadable};

/// A peer that has so many of one cell takes no further seat in it. None is ever pushed out.
const MOST_OF_A_CELL: usize = 16;

/// By cell, the oldest first.
pub(in crate::host) type SleepingLogs = BTreeMap<CellId, Vec<SleepingLog>>;

pub(in crate::host) struct SleepingLog {
    key: Key,
    /// It is never driven.
    group: Group,
    about: About,
    search: Search,
    roll_call: RollCall,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct About {
    reason: Reason,
    bond: Option<Bond>,
    days: Days,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::host) enum Reason {
    /// Its group is said to have gone on without it.
    Superseded,
    /// An older log has woken in its place, or a fellow says that its history was given up. It wakes only in place of an orphan.
    Displaced,
    /// Our replica of an ancestor lacks its birth. Only that can wake it.
    Disowned,
    /// It never wakes: its history was given up, or it had halted.
    Void,
}

/// One whole log, in one record.
#[derive(Serialize, Deserialize)]
pub(crate) struct SleepingRecord {
    about: About,
    slots: Vec<(u64, Bytes)>,
}

fn read(slots: &[(u64, Bytes)]) -> Option<Stored> {
    Stored::read(slots.iter().map(|(slot, value)| (*slot, value)))
}

/// The seats of the logs that sleep on a cell's shelf, the oldest first.
pub(crate) fn sleeping_seats(shelf: &[(Key, Bytes)]) -> Vec<MemberId> {
    let records = shelf.iter().filter(|(key, _)| BEYOND.contains(&key.slot));
    records.filter_map(|(_, record)| Some(read(&decode::<SleepingRecord>(record).ok()?.slots)?.me)).collect()
}

/// The last log on a cell's shelf that was only superseded, as the records that a replica would have.
pub(crate) fn superseded_log(shelf: &[(Key, Bytes)]) -> Option<Vec<(Key, Bytes)>> {
    shelf.iter().rev().filter(|(key, _)| BEYOND.contains(&key.slot)).find_map(|(key, record)| {
        let log = decode::<SleepingRecord>(record).ok().filter(|it| it.about.reason == Reason::Superseded)?;
        Some(log.slots.into_iter().map(|(slot, value)| (Key { slot, ..*key }, value)).collect())
    })
}

impl SleepingLog {
    fn write(&self, env: &mut Env) {
        let record = SleepingRecord { about: self.about, slots: self.group.stored().slots() };
        env.disk.edit(Edit::Put(self.key, encode(&record)));
    }

    fn chunks(&self) -> Vec<ChunkRef> {
        self.group.checkpoint().chunks.to_vec()
    }

    /// Whether it could count in a majority, were it awake.
    fn is_fit(&self) -> bool {
        self.may_wake() && self.about.bond.is_none() && self.group.may(Act::Witness)
    }

    /// An outdated log that its group depends on would have the whole folder taken for an old copy.
    fn may_wake(&self) -> bool {
        let is_indispensable = self.group.config().depends_on(self.group.me());
        matches!(self.about.reason, Reason::Superseded | Reason::Displaced)
            && !(is_indispensable && self.group.doubt().is_some_and(Doubt::suspects_later_copy))
            && !self.group.is_dismissed()
    }
}

impl Host {
    /// What is known against the disk is known against these too.
    pub(in crate::host) fn load_sleeping(
        &mut self,
        env: &mut Env,
        shelf: &[(Key, Bytes)],
        doubt: Option<Doubt>,
    ) -> Result<(), Unreadable> {
        for (key, record) in shelf.iter().filter(|(key, _)| BEYOND.contains(&key.slot)) {
            let SleepingRecord { about, slots } = decode(record).map_err(|_| Unreadable(*key))?;
            let stored = read(&slots).ok_or(Unreadable(*key))?;
            let is_news = doubt > stored.doubt();
            let log = self.add_sleeping(env, *key, stored, about, doubt);
            is_news.then(|| log.write(env));
        }
        self.load_set_aside(env, shelf, doubt)
    }

    fn add_sleeping(
        &mut self,
        env: &mut Env,
        key: Key,
        stored: Stored,
        about: About,
        doubt: Option<Doubt>,
    ) -> &mut SleepingLog {
        let cell = CellId(key.shelf);
        let mut group =
            Group::resume(env.net.now, stored, doubt.is_none(), env.net.signer(cell), env.net.rng.fork(), env.planted);
        doubt.into_iter().for_each(|doubt| group.doubt_disk(doubt));
        let log = SleepingLog { key, group, about, search: Search::default(), roll_call: RollCall::default() };
        env.chunks.pin(&log.chunks());
        self.sleeping.entry(cell).or_default().push_mut(log)
    }

    fn next_sleeping_key(&self, cell: CellId) -> Key {
        Key { shelf: cell.0, slot: self.sleeping_in(cell).last().map_or(BEYOND.start, |last| last.key.slot + 1) }
    }

    fn sleeping_in(&self, cell: CellId) -> &[SleepingLog] {
        self.sleeping.get(&cell).map_or(&[], Vec::as_slice)
    }

    /// Whether the cell's replica, if there is one, may be stopped. Nobody can have gone on without a lone voter whose disk is current.
    pub(in crate::host) fn may_sleep(&self, cell: CellId) -> bool {
        self.replicas.get(&cell).map(|it| &it.group).is_none_or(|group| {
            let is_alone = group.config().has_only(group.me()) && group.doubt() < Some(Doubt::Copied);
            !is_alone && self.has_room_to_sleep(cell)
        })
    }

    pub(super) fn has_room_to_sleep(&self, cell: CellId) -> bool {
        self.sleeping_in(cell).len() < MOST_OF_A_CELL
    }

    /// Stops the cell's replica, if there is one, and keeps its log.
    pub(in crate::host) fn put_to_sleep(&mut self, env: &mut Env, cell: CellId, reason: Reason) {
        let Some(group) = self.replicas.get(&cell).map(|it| &it.group) else { return };
        let reason = if group.is_halted() { Reason::Void } else { reason };
        let (stored, about) = (group.stored(), About { reason, bond: self.promises.bond(cell), days: Days::default() });
        let log = self.add_sleeping(env, self.next_sleeping_key(cell), stored, about, None);
        log.search.put_off(env.net.now);
        log.write(env);
        self.erase(env, cell);
    }

    fn remove_sleeping(&mut self, env: &mut Env, cell: CellId, place: usize) -> Option<SleepingLog> {
        let logs = self.sleeping.get_mut(&cell)?;
        let log = logs.remove(place);
        logs.is_empty().then(|| self.sleeping.remove(&cell));
        env.chunks.unpin(env.net.now, &log.chunks());
        env.disk.edit(Edit::Erase { shelf: cell.0, slots: log.key.slot..log.key.slot + 1 });
        Some(log)
    }

    /// It takes the place of the cell's replica, which sleeps in its turn.
    fn wake_log(&mut self, env: &mut Env, cell: CellId, place: usize) {
        let Some(SleepingLog { group, about, .. }) = self.remove_sleeping(env, cell, place) else { return };
        tracing::info!(cell = cell.0, "a sleeping log wakes");
        if self.replicas.contains_key(&cell) {
            self.put_to_sleep(
                env,
                cell,
                if about.reason == Reason::Displaced { Reason::Superseded } else { Reason::Displaced },
            );
            env.routes.forget(&mut env.net, cell);
        }
        let mut group =
            Group::restore(env.net.now, group.stored(), true, env.net.signer(cell), env.net.rng.fork(), env.planted);
        if let Some(bond) = about.bond {
            env.disk.edit(Edit::Put(bond_key(cell), encode(&bond)));
            self.promises.load(env, cell, &mut group, bond);
        }
        self.insert(env, cell, group, Clock::new(env.net.now));
    }

    /// The latest log that sleeps for want of a birth.
    pub(super) fn disowned(&self, cell: CellId) -> Option<(usize, &Group)> {
        let logs = self.sleeping_in(cell);
        let place = logs.iter().rposition(|it| it.about.reason == Reason::Disowned)?;
        Some((place, &logs[place].group))
    }

    /// If the cell has had a replica since, a roll call decides between the two.
    pub(super) fn wake_the_disowned(&mut self, env: &mut Env, cell: CellId) {
        let Some((place, _)) = self.disowned(cell) else { return };
        if !self.replicas.contains_key(&cell) {
            self.wake_log(env, cell, place);
        } else if let Some(logs) = self.sleeping.get_mut(&cell) {
            logs[place].about.reason = Reason::Superseded;
            logs[place].write(env);
        }
    }

    /// Whether a roll call could wake this seat, which must then not be called vacant.
    pub(in crate::host) fn can_be_woken(&self, cell: CellId, seat: MemberId) -> bool {
        self.sleeping_in(cell).iter().any(|it| it.group.me() == seat && it.is_fit())
    }

    /// Whether a seat is only asleep, and so has not been lost.
    pub(super) fn is_asleep(&self, cell: CellId, seat: MemberId) -> bool {
        let is_current = |it: &SleepingLog| {
            it.about.reason != Reason::Void && !it.group.doubt().is_some_and(Doubt::suspects_later_copy)
        };
        self.sleeping_in(cell).iter().any(|it| it.group.me() == seat && is_current(it))
    }

    /// For a successor world: the cell's replica, or else the last log of it that was only superseded.
    pub(in crate::host) fn best_log(&self, cell: CellId) -> Option<&Group> {
        let asleep = || self.sleeping_in(cell).iter().rfind(|it| it.about.reason == Reason::Superseded);
        let awake = self.replicas.get(&cell).map(|it| &it.group).filter(|it| !it.is_halted());
        awake.or_else(|| asleep().map(|it| &it.group))
    }

    /// A chunk that no member has may come of a sleeping log.
    pub(in crate::host) fn mend_from_sleeping(&self, env: &mut Env, cell: CellId) {
        let Some((logs, replica)) = self.sleeping.get(&cell).zip(self.replicas.get(&cell)) else { return };
        if !env.chunks.has_all(&replica.chunks()) {
            logs.iter().for_each(|log| _ = remake(env, || log.group.snapshot(), &replica.chunks()));
        }
    }

    pub(in crate::host) fn tend_sleeping(&mut self, env: &mut Env) {
        self.call_rolls(&mut env.net);
        self.seek_successors(env);
        for cell in Vec::from_iter(self.sleeping.keys().copied().filter(|it| self.replicas.contains_key(it))) {
            self.retire_beside_replica(env, cell);
        }
    }
}
