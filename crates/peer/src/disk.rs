//! The peer's one log: gathering edits into batches, and knowing who waits for which.

use std::collections::VecDeque;
use std::time::Duration;

use group::Doubt;
use protocol::Reply;
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Contact, Rng, Time, encode};

use crate::io::PEER_SHELF;
use crate::message::Message;
use crate::net::{Net, STALL};
use crate::{Batch, Counter, Edit, Guard, Key, Mark};

/// Clients wait so much longer than a [`STALL`]. A busy disk often recovers by then, and they give up by themselves soon after.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(4);

/// The disk is judged by the median of so many syncs. One slow sync, or two, say nothing.
const TIMED_SYNCS: usize = 5;
/// A sync that takes so much longer than the median is more than the timeouts allow for.
const HITCH: Duration = Duration::from_millis(500);

/// The slots of the peer's own shelf.
#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Record {
    Stamp,
    Contacts,
    Whereabouts,
    AddressBook,
    FormerCells,
    /// The shell's own.
    Anchor,
    Friends,
    LastSeen,
    HostNames,
    Habit,
    Clocks,
    Providers,
    Lineage,
    Expulsions,
    Shown,
    Spared,
    Successors,
    Announcements,
    Order,
    /// Whether the peer last found itself behind a router that lets no stranger in.
    Hidden,
    Verdict,
    /// Those that have come since [`Self::Clocks`] was written.
    NewClocks,
    /// Those of this peer's long invites that their cell is not known to have recorded.
    Permits,
    /// Where in its cell's history the player has been.
    SeenPosition,
    /// The order, bans and expulsions of the world that this one succeeds, as followers had them.
    LeftBehind,
    /// The signers whose last rulings this founder has yet to fetch from the root.
    Handovers,
    /// The cells that have yet to be born from the backup that this peer keeps.
    Dormant,
    Doors,
    /// The cell that the player last set out for. It is written sooner than [`Self::Whereabouts`], and the crossing may have failed.
    Bearing,
    /// This folder's id and serial.
    Folder,
    /// Those of other peers' folders.
    Serials,
    /// Evidence against this disk that may be another folder's doing.
    Charge,
    /// The tables that this peer's clients have read, and may be editing.
    SeenTables,
    /// The epochs that the groups of one or two were in when this folder came from a release without serials.
    UpdateEpochs,
}

impl Record {
    pub fn key(self) -> Key {
        Key { shelf: PEER_SHELF, slot: self as u64 }
    }

    pub fn of(key: Key) -> Option<Self> {
        // A variant is encoded as its number.
        wire::decode(&wire::encode(&key.slot)).ok().filter(|_| key.shelf == PEER_SHELF)
    }

    /// Its values among the records of any number of folders.
    pub fn each_in(self, records: &[(Key, Bytes)]) -> impl Iterator<Item = &Bytes> {
        records.iter().filter(move |(key, _)| *key == self.key()).map(|(_, value)| value)
    }
}

/// How far this data folder has got. Every batch raises it, on the disk and in the [`Guard`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Drawn afresh whenever the folder cannot be shown to continue its past.
    lineage: [u8; 8],
    pub counter: Counter,
}

impl Mark {
    /// The number of its batch. Those go on through every branch of a folder.
    pub fn batch(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

impl Stamp {
    pub fn first(rng: &mut Rng) -> Self {
        Self { lineage: rng.u64(..).to_le_bytes(), counter: Counter::default() }
    }

    pub fn mark(self) -> Mark {
        Mark((u128::from(u64::from_le_bytes(self.lineage)) << 64 | u128::from(self.counter.batch)).to_le_bytes())
    }

    /// Whether a folder with this stamp holds all that had been acknowledged when `mark` was kept.
    pub fn reaches(self, mark: Mark) -> bool {
        let (ours, kept) = (u128::from_le_bytes(self.mark().0), u128::from_le_bytes(mark.0));
        ours >> 64 == kept >> 64 && ours >= kept
    }

    pub fn precedes(self, mark: Mark) -> bool {
        self.counter.batch < mark.batch()
    }

    /// What speaks against a folder with this stamp. `None` if it is proven current.
    pub fn doubt(self, guard: Guard) -> Option<Doubt> {
        match guard.mark {
            _ if guard.counter > Some(self.counter) => Some(Doubt::Outdated),
            // A mark speaks only of this machine. The folder may have been away, and what is here now its backup.
            Some(mark) if self.reaches(mark) => guard.copied.then_some(Doubt::Copied),
            Some(mark) if mark.0[8..] == self.lineage => Some(Doubt::Outdated),
            _ if guard.copied => Some(Doubt::Copied),
            // Another copy has been started here, which may have been the older one.
            Some(mark) if mark.batch() >= self.counter.batch => Some(Doubt::Copied),
            // No later state of this folder has left that. It may have run under another name since, as the counter would know.
            Some(_) if guard.counter.is_none() => Some(Doubt::Contested),
            Some(_) | None => Some(if guard.suspect { Doubt::Contested } else { Doubt::Unproven }),
        }
    }

    /// The stamp with which an unproven folder goes on.
    pub fn branch(self, rng: &mut Rng) -> Self {
        Self { counter: self.counter, ..Self::first(rng) }
    }
}

pub(crate) enum Waiter {
    Replica(CellId),
    Player,
    /// A message that vouches for what was written.
    Send(Contact, Box<Message>),
    /// It waits for one more write, since damage to the last looks like a torn write, which is dropped without a word.
    Reply(crate::ClientId, Box<Reply>),
}

pub(crate) struct Disk {
    stamp: Stamp,
    /// The number that this run will have, until it [takes part](Self::take_part).
    next_run: Option<u64>,
    /// The number of the batch being gathered.
    next: u64,
    /// The last batch that has more than a stamp.
    last_filled: u64,
    /// The last that was durable before another was begun, and so has no frame in common with that.
    last_followed: u64,
    edits: Vec<Edit>,
    /// When those must be handed to the shell.
    due: Time,
    /// Edits that are not worth an fsync of their own.
    casual: Vec<Edit>,
    unfinished: VecDeque<Write>,
    /// All edits that were made before this time are durable.
    durable_before: Time,
    /// Each with its batch, and whether it then waits for another.
    waiters: VecDeque<(u64, bool, Waiter)>,
    /// How long the last few syncs took, the latest last.
    took: Option<[Duration; TIMED_SYNCS]>,
    /// When the last sync with a [`HITCH`] ended.
    hitched_at: Time,
}

struct Write {
    seq: u64,
    began: Time,
    /// The same, unless it has had to wait for an earlier sync, or the peer has since been paused.
    timed_from: Time,
}

impl Disk {
    pub fn new(stamp: Stamp, kept: Option<Counter>) -> Self {
        let (edits, casual) = (Vec::new(), Vec::new());
        Self {
            stamp,
            next_run: Some(stamp.counter.max(kept.unwrap_or_default()).run.saturating_add(1)),
            next: 1,
            last_filled: 0,
            last_followed: 0,
            edits,
            due: Time::NEVER,
            casual,
            unfinished: VecDeque::new(),
            durable_before: Time(0),
            waiters: VecDeque::new(),
            took: Default::default(),
            hitched_at: Time(0),
        }
    }

    /// A replica acts as a member, so from now on every other copy of this folder is an old one.
    pub fn take_part(&mut self) {
        self.stamp.counter.run = self.next_run.take().unwrap_or(self.stamp.counter.run);
    }

    /// The batch that edits made now will be part of.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn edit(&mut self, edit: Edit) {
        self.edit_by(Time(0), edit);
    }

    /// Until `due`, the edit waits for another whose sync it can share. The order of edits is kept.
    pub fn edit_by(&mut self, due: Time, edit: Edit) {
        self.edits.push(edit);
        self.due = self.due.min(due);
    }

    /// Ends that wait.
    pub fn write_now(&mut self) {
        if !self.edits.is_empty() {
            self.due = Time(0);
        }
    }

    pub fn wake(&self) -> Time {
        self.due
    }

    pub fn put_casually(&mut self, record: Record, value: Bytes) {
        self.casual.retain(|edit| !matches!(edit, Edit::Put(key, _) if *key == record.key()));
        self.casual.push(Edit::Put(record.key(), value));
    }

    /// Sees to it that casual edits are written even if nothing else is.
    pub fn hurry(&mut self) {
        if !self.casual.is_empty() {
            self.edits.append(&mut self.casual);
            self.write_now();
        }
    }

    /// The last batch that has any of the edits so far.
    pub fn latest(&self) -> u64 {
        if self.edits.is_empty() { self.next - 1 } else { self.next }
    }

    /// Waits for all edits so far.
    pub fn wait(&mut self, waiter: Waiter) {
        if !matches!(waiter, Waiter::Replica(_)) {
            self.write_now();
        }
        let batch = self.latest();
        let is_followed = self.edits.is_empty() && self.last_followed >= self.last_filled;
        let needs_another = matches!(waiter, Waiter::Reply(..)) && !is_followed;
        self.waiters.push_back((batch, needs_another, waiter));
    }

    /// The same, and for a write even if there is nothing to keep. An idle disk may have filled up or stopped unnoticed.
    pub fn test_and_wait(&mut self, waiter: Waiter) {
        self.force_a_write();
        self.wait(waiter);
    }

    fn force_a_write(&mut self) {
        if self.edits.is_empty() {
            self.edit(Edit::Put(Record::Stamp.key(), encode(&self.stamp)));
        }
        self.write_now();
    }

    pub fn take_batch(&mut self, now: Time) -> Option<Batch> {
        if now < self.due {
            return None;
        }
        self.hurry();
        self.due = Time::NEVER;
        if !matches!(self.edits[..], [Edit::Put(key, _)] if key == Record::Stamp.key()) {
            self.last_filled = self.next;
        }
        self.last_followed = self.durable();
        self.stamp.counter.batch = self.stamp.counter.batch.saturating_add(1);
        self.edits.push(Edit::Put(Record::Stamp.key(), encode(&self.stamp)));
        self.unfinished.push_back(Write { seq: self.next, began: now, timed_from: now });
        self.next += 1;
        let (mark, counter) = (self.stamp.mark(), self.next_run.is_none().then_some(self.stamp.counter));
        Some(Batch { seq: self.next - 1, edits: std::mem::take(&mut self.edits), mark, counter })
    }

    pub fn written(&mut self, now: Time, seq: u64) {
        if let Some(write) = self.unfinished.iter().find(|write| write.seq == seq) {
            self.durable_before = write.began;
            let sync = now - self.unfinished[0].timed_from;
            if self.is_in_a_hitch(now) {
                self.hitched_at = now;
            }
            let took = self.took.get_or_insert([sync; TIMED_SYNCS]);
            took[0] = sync;
            took.rotate_left(1);
            self.forgive(now);
        }
        while self.unfinished.pop_front_if(|write| write.seq <= seq).is_some() {}
    }

    /// How long a sync takes. Until the first has ended, as long as that has taken so far.
    pub fn sync_time(&self, now: Time) -> Duration {
        let median = self.took.map(|mut took| *took.select_nth_unstable(TIMED_SYNCS / 2).1);
        let so_far = self.unfinished.front().map(|write| now - write.timed_from);
        median.or(so_far).unwrap_or_default()
    }

    fn is_in_a_hitch(&self, now: Time) -> bool {
        self.unfinished.front().is_some_and(|write| now - write.timed_from >= STALL.min(self.sync_time(now) + HITCH))
    }

    /// Whether a sync has taken much longer than usual since then, or is doing so now.
    pub fn has_hitched_since(&self, since: Time, now: Time) -> bool {
        self.hitched_at > since || self.is_in_a_hitch(now)
    }

    /// The last batch that is durable.
    pub fn durable(&self) -> u64 {
        self.unfinished.front().map_or(self.next, |write| write.seq) - 1
    }

    pub fn next_released(&mut self) -> Option<Waiter> {
        let durable = self.durable();
        loop {
            match self.waiters.pop_front_if(|(seq, ..)| *seq <= durable)? {
                (_, true, waiter) => {
                    self.force_a_write();
                    self.waiters.push_back((self.next, false, waiter));
                }
                (_, false, waiter) => return Some(waiter),
            }
        }
    }

    /// The disk has stalled. A client that waits for it is told so, before it gives up without knowing why.
    pub fn fail_replies(&mut self, net: &mut Net) {
        if net.now < self.stalls_at() || net.now - self.stalls_at() < CLIENTS_PATIENCE {
            return;
        }
        self.waiters.retain(|(.., waiter)| {
            let Waiter::Reply(client, reply) = waiter else { return true };
            let tag = match **reply {
                Reply::Invitations { tag, .. } | Reply::Bans { tag, .. } | Reply::Ordered { tag, .. } => Some(tag),
                Reply::Error { tag, .. } => tag,
                _ => return true,
            };
            let message = "this peer's disk is full or stalled, so it cannot keep what it knows of invites, \
                           expulsions, bans and orders. Make room, and try again";
            net.reply(*client, Reply::Error { tag, message: message.into() });
            false
        });
    }

    pub fn is_idle(&self) -> bool {
        self.edits.is_empty() && self.unfinished.is_empty()
    }

    /// When the last write was begun.
    pub fn last_used(&self) -> Time {
        self.unfinished.back().map_or(self.durable_before, |write| write.began)
    }

    /// All edits that were made before this time are durable.
    pub fn durable_before(&self, now: Time) -> Time {
        if self.is_idle() { now } else { self.durable_before }
    }

    /// When the disk will count as stalled, if nothing is finished before.
    pub fn stalls_at(&self) -> Time {
        self.unfinished.front().map_or(Time::NEVER, |write| write.timed_from + STALL)
    }

    /// The time so far says nothing about the sync that is under way: it had not begun, or the peer was not running.
    pub fn forgive(&mut self, now: Time) {
        self.unfinished.iter_mut().for_each(|write| write.timed_from = now);
    }
}

#[test]
fn a_reply_rests_on_no_write_that_could_pass_for_a_torn_one() {
    let mut disk = Disk::new(Stamp::first(&mut Rng::with_seed(0)), None);
    let writes_before_a_reply = |disk: &mut Disk| {
        let reply = Reply::Invitations { tag: 0, invites: Vec::new(), is_complete: true, is_unconfirmed: false };
        disk.wait(Waiter::Reply(crate::ClientId(0), Box::new(reply)));
        let mut writes = 0;
        while disk.next_released().is_none() {
            let batch = disk.take_batch(Time(0)).unwrap();
            // Or the two could share a frame.
            assert!(disk.next_released().is_none() && disk.take_batch(Time(0)).is_none());
            disk.written(Time(0), batch.seq);
            writes += 1;
        }
        writes
    };
    disk.edit(Edit::Put(Record::Expulsions.key(), Bytes::new()));
    assert_eq!(writes_before_a_reply(&mut disk), 2);
    assert_eq!(writes_before_a_reply(&mut disk), 0);
}

#[test]
fn an_edit_that_can_wait_goes_ahead_of_the_next_in_its_batch_or_alone_when_it_is_due() {
    let mut disk = Disk::new(Stamp::first(&mut Rng::with_seed(0)), None);
    let (put, due) = (|record: Record| Edit::Put(record.key(), Bytes::new()), Time(200));
    disk.edit_by(due, put(Record::Habit));
    assert!(disk.take_batch(Time(199)).is_none() && !disk.is_idle() && disk.wake() == due);
    disk.edit(put(Record::Order));
    assert_eq!(disk.take_batch(Time(199)).unwrap().edits[..2], [put(Record::Habit), put(Record::Order)]);
    assert_eq!(disk.wake(), Time::NEVER);

    disk.edit_by(due, put(Record::Habit));
    assert!(disk.take_batch(due).is_some());
    disk.edit_by(Time(400), put(Record::Habit));
    disk.wait(Waiter::Player);
    assert!(disk.take_batch(due).is_some());
}

#[test]
fn a_mark_from_before_the_folder_last_ran_does_not_make_it_a_copy() {
    let (rng, at) = (&mut Rng::with_seed(0), |batch| Counter { run: 1, batch });
    let first = Stamp { counter: at(10), ..Stamp::first(rng) };
    let renamed = Stamp { counter: at(20), ..first.branch(rng) };
    let guard = |of: Stamp, counter| Guard { mark: Some(of.mark()), counter, ..Guard::default() };
    assert_eq!(renamed.doubt(guard(first, Some(at(20)))), Some(Doubt::Unproven));
    assert_eq!(renamed.doubt(guard(first, None)), Some(Doubt::Contested));
    assert_eq!(renamed.doubt(Guard { copied: true, ..guard(first, Some(at(20))) }), Some(Doubt::Copied));
    assert_eq!(first.doubt(guard(renamed, Some(at(10)))), Some(Doubt::Copied));
}
