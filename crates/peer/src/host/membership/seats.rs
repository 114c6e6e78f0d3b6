//! Seats that this peer keeps for replicas that it does not have yet.
//!
//! A replica comes into being only by filling a seat, and a seat is filled only once. That is why a peer that has lost
//! its disk can never be talked into being a member that it used to be. `lost_seats` has the one exception.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use group::{Act, Doubt};
use serde::{Deserialize, Serialize};
use wire::{CellId, ChunkRef, Contact, MemberId, PeerId, Tick, Time, encode};

use crate::cell::Clock;
use crate::chunks::Source;
use crate::disk::Waiter;
use crate::env::Env;
use crate::message::{Message, OfferTalk};
use crate::sizes::{ENDANGERED, SHED_FLOOR};
use crate::{Edit, Key};

/// An invitation stands for this long after it was last repeated, or the group last spoke to the seat.
const INVITATION: Duration = Duration::from_secs(20);
/// Cells that a peer copies at once. More would only make each wait longer. It takes as many again for each voter that
/// an endangered cell is short of, since those are copied first and must not wait at the door.
const MAX_COPYING: usize = 12;
/// Each chunk takes a sync, so a slow disk may hold copies up longer than any line. So may a busy processor. This much of such work is taken on, and
/// as much again in the same way.
const MAX_WRITING: Duration = Duration::from_secs(10);
/// On a slower disk the log is nearly always being synced, and each chunk waits for that too.
const SLOW_SYNC: Duration = Duration::from_millis(60);
/// A seat whose copy is done costs no uplink, and may wait long: its inviter may have died. It holds up no other.
const MAX_INVITED: usize = 256;
/// The chunks that one peer's open invitations may name between them. Each is kept track of, here yet or not.
const MAX_LISTED: usize = 2 * crate::cell::MAX_LISTED;

/// How many early requests for votes are kept, and how long each may be.
const MAX_EARLY: (usize, usize) = (32, 1 << 10);

pub(crate) fn prepared_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: group::records::SPARE.start }
}

#[derive(Default)]
pub(in crate::host) struct Seats {
    /// In memory only: if one is lost, the group admits a learner that says it is vacant, and sheds it.
    invited: BTreeMap<CellId, Invited>,
    /// On disk: a founder is a voter from the start. Nothing tells us that a birth came to nothing, and one that was
    /// committed needs its seats, so they stay until they are filled. That is ten bytes for each cell at most.
    prepared: BTreeMap<CellId, Prepared>,
    /// Requests for the votes of prepared seats. A founder that was woken sooner may ask before the parent's word has come.
    early: VecDeque<(CellId, Contact, group::Message)>,
}

struct Invited {
    seat: MemberId,
    inviter: Contact,
    chunks: Vec<ChunkRef>,
    clock: Clock,
    until: Time,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Prepared {
    seat: MemberId,
    /// Set once the disk may be an old one, on which the seat is empty though it has been filled since.
    doubt: Option<Doubt>,
}

/// A seat that is being filled.
pub(in crate::host) struct Seat {
    pub doubt: Option<Doubt>,
    pub clock: Clock,
}

impl Prepared {
    fn set_doubt(&mut self, env: &mut Env, cell: CellId, doubt: Option<Doubt>) {
        if std::mem::replace(&mut self.doubt, doubt) != doubt {
            env.disk.edit(Edit::Put(prepared_key(cell), encode(self)));
        }
    }
}

impl Seats {
    /// A later copy of the disk may have filled any seat that is not known to be empty.
    pub fn revise_doubts(&mut self, env: &mut Env, revised: impl Fn(Doubt) -> Doubt) {
        self.prepared.iter_mut().for_each(|(&cell, it)| it.set_doubt(env, cell, it.doubt.map(&revised)));
    }

    pub fn load(&mut self, env: &mut Env, cell: CellId, mut prepared: Prepared, doubt: Option<Doubt>) {
        prepared.set_doubt(env, cell, prepared.doubt.max(doubt));
        self.prepared.insert(cell, prepared);
    }

    pub fn keep_if_early(&mut self, cell: CellId, from: Contact, message: &group::Message) {
        if self.prepared(cell) == Some(message.addressee())
            && message.seeks_coordinator()
            && wire::encoded_len(message) <= MAX_EARLY.1
        {
            self.early.retain(|it| it.0 != cell);
            self.early.truncate(MAX_EARLY.0 - 1);
            self.early.push_front((cell, from, message.clone()));
        }
    }

    pub fn take_early(&mut self, cell: CellId) -> Option<(Contact, group::Message)> {
        let (_, from, message) = self.early.remove(self.early.iter().position(|it| it.0 == cell)?)?;
        Some((from, message))
    }

    pub fn copying(&self) -> impl Iterator<Item = CellId> {
        self.invited.keys().copied()
    }

    /// A cell whose chunks it `holds` from an earlier seat waits behind no copy.
    pub fn has_room_for(&self, env: &Env, cell: CellId, ahead: usize, holds: bool) -> bool {
        let shortage = (ENDANGERED + 1).saturating_sub(ahead.max(SHED_FLOOR - 1));
        let unwritten = env.chunks.unwritten(|cell| self.invited.contains_key(&cell));
        let sync = env.disk.sync_time(env.net.now);
        let per_chunk = if sync > SLOW_SYNC { 2 * sync } else { sync };
        let has_time = ahead <= ENDANGERED || !env.net.links.is_starved(env.net.now);
        let can_copy = has_time
            && env.chunks.copies() < MAX_COPYING * (1 + shortage)
            && (per_chunk * unwritten as u32).max(env.chunks.processor_backlog(&env.net))
                < MAX_WRITING * (1 + shortage as u32);
        (can_copy || holds) && self.invited.len() < MAX_INVITED || self.invited.contains_key(&cell)
    }

    /// Whether an offer names few enough chunks, and few enough strangers as their holders.
    pub fn may_list(
        &self,
        env: &mut Env,
        cell: CellId,
        inviter: PeerId,
        chunks: &[ChunkRef],
        holders: &[Contact],
    ) -> bool {
        let others = self.invited.iter().filter(|(other, invited)| **other != cell && invited.inviter.id == inviter);
        others.map(|(_, invited)| invited.chunks.len()).sum::<usize>() + chunks.len() <= MAX_LISTED
            && env.may_fetch_from(inviter, cell, chunks, &holders[..holders.len().min(group::Configuration::MAX)])
    }

    pub fn keeps(&self, cell: CellId, seat: MemberId) -> bool {
        self.invited.get(&cell).is_some_and(|invited| invited.seat == seat) || self.prepared(cell) == Some(seat)
    }

    /// The group has admitted this seat, and invites no more. Its snapshot may be minutes in coming.
    pub fn renew(&mut self, now: Time, cell: CellId, seat: MemberId) {
        if let Some(invited) = self.invited.get_mut(&cell).filter(|invited| invited.seat == seat) {
            invited.until = now + INVITATION;
        }
    }

    /// Whether it is kept, and cannot have been filled by a later copy of this folder.
    pub fn is_unfilled(&self, cell: CellId, seat: MemberId) -> bool {
        self.seat(Time::NEVER, cell, seat).is_some_and(|seat| seat.doubt.is_none())
    }

    pub fn prepared(&self, cell: CellId) -> Option<MemberId> {
        self.prepared.get(&cell).map(|prepared| prepared.seat)
    }

    pub fn on_invite(
        &mut self,
        env: &mut Env,
        cell: CellId,
        inviter: Contact,
        chunks: Vec<ChunkRef>,
        source: Source,
        tick: Tick,
    ) {
        let now = env.net.now;
        env.chunks.pin(&chunks);
        let earlier = self.invited.remove(&cell).inspect(|earlier| env.chunks.unpin(now, &earlier.chunks));
        let seat = earlier.map_or_else(|| MemberId::draw(&mut env.secrets), |earlier| earlier.seat);
        let mut clock = Clock::new(now);
        clock.observe(tick, now);
        if !env.chunks.has_all_there_is(cell, &chunks) {
            env.net.send(&inviter, Message::Offer(cell, OfferTalk::Copying(seat)));
        }
        env.chunks.gather(&mut env.net, cell, &chunks, source, inviter.id);
        self.invited.insert(cell, Invited { seat, inviter, chunks, clock, until: now + INVITATION });
    }

    pub fn on_copied(&self, env: &mut Env, cell: CellId) {
        if let Some(invited) =
            self.invited.get(&cell).filter(|invited| env.chunks.has_all_there_is(cell, &invited.chunks))
        {
            env.net.send(&invited.inviter, Message::Offer(cell, OfferTalk::Ready(invited.seat)));
        }
    }

    pub fn prepare(&mut self, env: &mut Env, child: CellId, parent: CellId, asker: Contact) {
        let answer = Message::Offer(parent, OfferTalk::Prepared { child, seat: self.keep(env, child) });
        env.disk.wait(Waiter::Send(asker, Box::new(answer)));
    }

    /// A founder's seat. Nobody may be told of it before it is on disk.
    pub fn keep(&mut self, env: &mut Env, child: CellId) -> MemberId {
        // Nothing lifts a seat's doubt, and a lone founder would never open. No other copy can have filled a new seat.
        if self.prepared.get(&child).and_then(|it| it.doubt).is_some_and(|doubt| !doubt.allows(Act::GiveBirth)) {
            self.prepared.remove(&child);
        }
        let draw = || {
            let prepared = Prepared { seat: MemberId::draw(&mut env.secrets), doubt: None };
            env.disk.edit(Edit::Put(prepared_key(child), encode(&prepared)));
            prepared
        };
        self.prepared.entry(child).or_insert_with(draw).seat
    }

    /// The cell's shelf has been erased with a replica. A seat in its successor stays.
    pub fn restore(&self, env: &mut Env, cell: CellId) {
        self.prepared.get(&cell).inspect(|prepared| env.disk.edit(Edit::Put(prepared_key(cell), encode(prepared))));
    }

    fn unprepare(&mut self, env: &mut Env, cell: CellId) {
        if self.prepared.remove(&cell).is_some() {
            let slot = prepared_key(cell).slot;
            env.disk.edit(Edit::Erase { shelf: cell.0, slots: slot..slot + 1 });
        }
    }

    /// What a replica that fills `seat` starts with. The caller must [`vacate`](Self::vacate) in the same batch.
    pub fn seat(&self, now: Time, cell: CellId, seat: MemberId) -> Option<Seat> {
        let invited = self.invited.get(&cell).filter(|invited| invited.seat == seat);
        let prepared = self.prepared.get(&cell).filter(|prepared| prepared.seat == seat);
        (invited.map(|invited| Seat { doubt: None, clock: invited.clock }))
            .or(prepared.map(|prepared| Seat { doubt: prepared.doubt, clock: Clock::new(now) }))
    }

    pub fn vacate(&mut self, env: &mut Env, cell: CellId) {
        self.invited.remove(&cell).inspect(|invited| env.chunks.unpin(env.net.now, &invited.chunks));
        self.unprepare(env, cell);
    }

    pub fn expire(&mut self, env: &mut Env) {
        for (_, lapsed) in self.invited.extract_if(.., |_, invited| env.net.now >= invited.until) {
            env.chunks.unpin(env.net.now, &lapsed.chunks);
        }
    }
}
