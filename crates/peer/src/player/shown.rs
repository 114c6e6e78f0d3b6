//! How far this peer's clients have been shown each cell, so that none is shown less, even after a crash.
//!
//! A subscriber says what it has seen when it comes back. A client that only looks cannot, since it may be a new process
//! each time. So its answer waits until the disk knows how far it went. So does every `peek`, since `seen` cannot speak of a mailbox,
//! every audit and every stale look. What a subscriber is told meanwhile waits behind an answer that it would overtake.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use group::Era;
use protocol::Reply;
use serde::{Deserialize, Serialize};
use wire::{CellId, Epoch, Hash, Time, Version, encode};

use crate::ClientId;
use crate::disk::{Disk, Record, Waiter};
use crate::net::Net;

/// Cells that are remembered, and those of them that are written down. The longest unseen go first.
pub(super) const MAX_SEEN: usize = 1024;
const MAX_WRITTEN: usize = 64;
/// By then the disk counts as stalled, and the client is told so. A subscriber goes on seeing its cell.
const LONGEST_HOLD: Duration = Duration::from_secs(4);
/// The libraries give up on a question after 15 s.
const LONGEST_QUESTION: Duration = Duration::from_secs(14);
/// No answer holds up for longer the news that a subscriber's view is stale.
const LONGEST_HOLD_UP: Duration = Duration::from_secs(1);
const MAX_HELD: usize = 256;

/// A place in a cell's history. Letters make no events, so only `proposals` orders two states of a mailbox.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// A history that was rolled back went on in a later one, which owes nothing to what was shown before.
    pub era: Era,
    pub version: Version,
    /// Zero if it is not known.
    pub proposals: u64,
}

impl Extent {
    pub fn new(epoch: Epoch, version: Version, proposals: u64) -> Self {
        Self { era: Era::of(epoch), version, proposals }
    }

    /// The least that includes both.
    fn with(self, other: Self) -> Self {
        match self.era.cmp(&other.era) {
            Ordering::Less => other,
            Ordering::Greater => self,
            Ordering::Equal => Self {
                version: self.version.max(other.version),
                proposals: self.proposals.max(other.proposals),
                ..self
            },
        }
    }

    pub fn includes(self, other: Self) -> bool {
        self.with(other) == self
    }
}

#[derive(Default)]
pub(super) struct Shown {
    /// In this run, each with the turn at which it was last shown.
    cells: BTreeMap<CellId, (Extent, u64)>,
    turn: u64,
    /// By earlier runs, the latest first. A session reply overrules these, since the cell may have been rolled back.
    earlier: Vec<(CellId, Extent)>,
    /// What was last written. It has fewer cells than memory does.
    recorded: Vec<(CellId, Extent)>,
    has_news: bool,
    /// The batch that has the last that was written.
    written: u64,
    held: VecDeque<Held>,
    pub letters_read: Vec<Hash>,
}

struct Held {
    client: ClientId,
    reply: Reply,
    /// The letters that count as shown once it is sent.
    read: Vec<Hash>,
    /// The one that it waits for, once there is one.
    batch: Option<u64>,
    deadline: Time,
    /// Whatever its client is told later must wait for it.
    is_in_the_way: bool,
}

impl Shown {
    pub fn recall(&mut self, earlier: Vec<(CellId, Extent)>) {
        self.recorded.clone_from(&earlier);
        self.earlier = earlier;
    }

    pub fn in_this_run(&self, cell: CellId) -> Option<Extent> {
        self.cells.get(&cell).map(|&(extent, _)| extent)
    }

    pub fn ever(&self, cell: CellId) -> Extent {
        self.in_this_run(cell).unwrap_or_default().with(extent_in(&self.earlier, cell))
    }

    /// The cell has vouched for a state that lacks some of what earlier runs showed.
    pub fn overrule(&mut self, cell: CellId) {
        self.earlier.retain(|(of, _)| *of != cell);
    }

    pub fn note(&mut self, cell: CellId, extent: Extent) {
        self.has_news |= !self.ever(cell).includes(extent) || !extent_in(&self.recorded, cell).includes(extent);
        let extent = self.in_this_run(cell).unwrap_or_default().with(extent);
        self.turn += 1;
        self.cells.insert(cell, (extent, self.turn));
        if self.cells.len() > MAX_SEEN {
            let oldest = self.cells.values().map(|&(_, turn)| turn).min();
            self.cells.retain(|_, (_, turn)| Some(*turn) != oldest);
        }
    }

    /// Sends the answer to what a client `asked` at that time, once the disk knows all that has been noted.
    pub fn hold(&mut self, net: &mut Net, (client, asked): (ClientId, Time), reply: Reply, read: Vec<Hash>) {
        let deadline = (net.now + LONGEST_HOLD + net.slowness_of(net.me.id)).min(asked + LONGEST_QUESTION);
        self.enqueue(net, Held { client, reply, read, batch: None, deadline, is_in_the_way: false });
    }

    /// Sends a subscriber what needs no disk. It must have its answers about a cell before anything later of it.
    pub fn tell(&mut self, net: &mut Net, client: ClientId, reply: Reply) {
        let due = match reply {
            _ if net.condition() == link::Condition::Sick => net.now,
            Reply::Stale { why: Some(_), .. } => net.now + LONGEST_HOLD_UP,
            _ => Time::NEVER,
        };
        let mut must_wait = false;
        for held in self.held.iter_mut().filter(|held| held.client == client) {
            if reach(&held.reply).zip(reach(&reply)).is_some_and(|(old, new)| old.0 == new.0 && old.1 < new.1) {
                (held.is_in_the_way, held.deadline) = (true, held.deadline.min(due));
            }
            must_wait |= held.is_in_the_way;
        }
        if must_wait {
            self.enqueue(
                net,
                Held { client, reply, read: Vec::new(), batch: Some(0), deadline: Time::NEVER, is_in_the_way: true },
            );
        } else {
            net.reply(client, reply);
        }
    }

    fn enqueue(&mut self, net: &mut Net, held: Held) {
        self.held.push_back(held);
        if let Some(Held { client, reply, .. }) = (self.held.len() > MAX_HELD).then(|| self.held.pop_front()).flatten()
        {
            net.reply(client, withhold(reply, "too many requests are waiting; try again"));
        }
    }

    /// The client has left, so the letters in its answers will never be shown.
    pub fn forget(&mut self, client: ClientId) {
        self.held.iter_mut().filter(|held| held.client == client).for_each(|held| held.read.clear());
    }

    /// Whether the news that a subscriber is in play waits behind an answer, which waits for the disk.
    pub fn holds_up_a_view(&self) -> bool {
        self.held.iter().any(|held| {
            matches!(held.reply, Reply::View { .. } | Reply::Resumed { .. } | Reply::Stale { why: None, .. })
        })
    }

    pub fn must_write(&self) -> bool {
        self.has_news && self.held.iter().any(|held| held.batch.is_none())
    }

    pub fn write(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            let mut latest = Vec::from_iter(&self.cells);
            latest.sort_by_key(|(_, (_, turn))| Reverse(*turn));
            let earlier = self.earlier.iter().copied().filter(|(cell, _)| !self.cells.contains_key(cell));
            let all = latest.into_iter().map(|(&cell, _)| (cell, self.ever(cell))).chain(earlier);
            self.recorded = all.take(MAX_WRITTEN).collect();
            disk.put_casually(Record::Shown, encode(&self.recorded));
            self.written = disk.next();
        }
    }

    /// Sends the answers that need wait no longer, and returns when the next will not.
    pub fn release(&mut self, net: &mut Net, disk: &mut Disk) -> Time {
        let mut unassigned = self.held.iter_mut().filter(|held| held.batch.is_none()).peekable();
        if unassigned.peek().is_some() && self.written > disk.durable() {
            disk.hurry();
            disk.wait(Waiter::Player);
        }
        unassigned.for_each(|held| held.batch = Some(self.written));
        let mut held_up = BTreeSet::new();
        for held in std::mem::take(&mut self.held) {
            let is_durable = held.batch <= Some(disk.durable());
            if held_up.contains(&held.client) || !is_durable && net.now < held.deadline {
                held_up.extend(held.is_in_the_way.then_some(held.client));
                self.held.push_back(held);
            } else if is_durable {
                net.reply(held.client, held.reply);
                self.letters_read.extend(held.read);
            } else {
                let why = "this peer's disk is full or stalled, so it cannot note how far you have seen. Make room";
                net.reply(held.client, withhold(held.reply, why));
            }
        }
        self.held.iter().map(|held| held.deadline).filter(|&by| by > net.now).min().unwrap_or(Time::NEVER)
    }
}

fn extent_in(record: &[(CellId, Extent)], cell: CellId) -> Extent {
    record.iter().find(|(of, _)| *of == cell).map(|&(_, extent)| extent).unwrap_or_default()
}

/// How far a reply shows which cell.
fn reach(reply: &Reply) -> Option<(CellId, Version)> {
    match reply {
        Reply::View { scene } | Reply::Look { scene, .. } | Reply::Peek { scene, .. } => {
            Some((scene.cell, scene.version))
        }
        Reply::Audit { audit, .. } => Some((audit.cell, audit.version)),
        Reply::Events { cell, events, .. } => Some((*cell, events.last()?.version)),
        Reply::Resumed { cell, through, .. } => Some((*cell, *through)),
        _ => None,
    }
}

/// A scene that the disk does not know of could be followed by an older one, after a crash.
fn withhold(reply: Reply, why: &str) -> Reply {
    match reply {
        Reply::Look { tag, .. } | Reply::Peek { tag, .. } | Reply::Audit { tag, .. } => {
            Reply::Error { tag: Some(tag), message: why.into() }
        }
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_that_has_dropped_out_of_the_record_is_written_again_when_it_is_shown_unchanged() {
        let mut disk = Disk::new(crate::disk::Stamp::first(&mut wire::Rng::with_seed(0)), None);
        let (mut shown, extent) = (Shown::default(), Extent::new(Epoch(1), Version(1), 1));
        for cell in 0..=MAX_WRITTEN as u32 {
            shown.note(CellId(cell), extent);
            shown.write(&mut disk);
        }
        for (cell, is_news) in [(1, false), (0, true), (0, false)] {
            shown.note(CellId(cell), extent);
            assert_eq!(shown.has_news, is_news);
            shown.write(&mut disk);
        }
    }

    #[test]
    fn what_was_shown_of_a_history_that_was_given_up_does_not_hold_up_the_next() {
        let (mut shown, cell, later) = (Shown::default(), CellId(0), Epoch(7_000_000));
        shown.recall(vec![(cell, Extent::new(Epoch(3), Version(10), 500))]);
        shown.note(cell, Extent::new(later, Version(12), 0));
        assert!(Extent::new(later, Version(12), 40).includes(shown.ever(cell)));
        assert!(!Extent::new(later, Version(11), 40).includes(shown.ever(cell)));
        assert!(!Extent::new(Epoch(3), Version(20), 900).includes(shown.ever(cell)));
    }
}
