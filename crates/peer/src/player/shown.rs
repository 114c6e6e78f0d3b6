//! How far this peer's clients have been shown each cell, so that none is shown less, even after a crash.
//!
//! A subscriber says what it has seen when it comes back. A client that only looks cannot, since it may be a new process
//! each time. So its answer waits until the disk knows how far it went. So does every `peek`, since `seen` cannot speak of a mailbox,
//! and every stale look.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use group::Era;
use protocol::Reply;
use serde::{Deserialize, Serialize};
use wire::{CellId, Epoch, Time, Version, encode};

use crate::ClientId;
use crate::disk::{Disk, Record, Waiter};
use crate::net::Net;

/// Cells that are remembered, and those of them that are written down. The longest unseen go first.
pub(super) const MAX_SEEN: usize = 1024;
const MAX_WRITTEN: usize = 64;
/// By then the disk counts as stalled, and the client is told so. A subscriber goes on seeing its cell.
const LONGEST_HOLD: Duration = Duration::from_secs(4);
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
    has_news: bool,
    /// The batch that has the last that was written.
    written: u64,
    /// Each with the batch that it waits for, once there is one, and its deadline.
    held: VecDeque<(ClientId, Reply, Option<u64>, Time)>,
}

impl Shown {
    pub fn recall(&mut self, earlier: Vec<(CellId, Extent)>) {
        self.earlier = earlier;
    }

    pub fn in_this_run(&self, cell: CellId) -> Option<Extent> {
        self.cells.get(&cell).map(|&(extent, _)| extent)
    }

    pub fn ever(&self, cell: CellId) -> Extent {
        let earlier = self.earlier.iter().find(|(of, _)| *of == cell).map(|&(_, extent)| extent);
        self.in_this_run(cell).unwrap_or_default().with(earlier.unwrap_or_default())
    }

    /// The cell has vouched for a state that lacks some of what earlier runs showed.
    pub fn overrule(&mut self, cell: CellId) {
        self.earlier.retain(|(of, _)| *of != cell);
    }

    pub fn note(&mut self, cell: CellId, extent: Extent) {
        self.has_news |= !self.ever(cell).includes(extent);
        let extent = self.in_this_run(cell).unwrap_or_default().with(extent);
        self.turn += 1;
        self.cells.insert(cell, (extent, self.turn));
        if self.cells.len() > MAX_SEEN {
            let oldest = self.cells.values().map(|&(_, turn)| turn).min();
            self.cells.retain(|_, (_, turn)| Some(*turn) != oldest);
        }
    }

    pub fn hold(&mut self, net: &mut Net, client: ClientId, reply: Reply) {
        self.held.push_back((client, reply, None, net.now + LONGEST_HOLD + net.slowness_of(net.me.id)));
        if let Some((client, reply, ..)) = (self.held.len() > MAX_HELD).then(|| self.held.pop_front()).flatten() {
            net.reply(client, withhold(reply, "too many requests are waiting; try again"));
        }
    }

    pub fn must_write(&self) -> bool {
        self.has_news && self.held.back().is_some_and(|(.., batch, _)| batch.is_none())
    }

    pub fn write(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            let mut latest = Vec::from_iter(&self.cells);
            latest.sort_by_key(|(_, (_, turn))| Reverse(*turn));
            let earlier = self.earlier.iter().copied().filter(|(cell, _)| !self.cells.contains_key(cell));
            let all = latest.into_iter().map(|(&cell, _)| (cell, self.ever(cell))).chain(earlier);
            disk.put_casually(Record::Shown, encode(&Vec::from_iter(all.take(MAX_WRITTEN))));
            self.written = disk.next();
        }
    }

    /// Sends the answers that need wait no longer, and returns when the next will not.
    pub fn release(&mut self, net: &mut Net, disk: &mut Disk) -> Time {
        let mut unassigned = self.held.iter_mut().filter(|(.., batch, _)| batch.is_none()).peekable();
        if unassigned.peek().is_some() && self.written > disk.durable() {
            disk.hurry();
            disk.wait(Waiter::Player);
        }
        unassigned.for_each(|(.., batch, _)| *batch = Some(self.written));
        let (now, durable) = (net.now, Some(disk.durable()));
        while let Some((client, reply, batch, _)) =
            self.held.pop_front_if(|(.., batch, by)| *batch <= durable || now >= *by)
        {
            let why = "this peer's disk is full or stalled, so it cannot note how far you have seen. Make room";
            net.reply(client, if batch <= durable { reply } else { withhold(reply, why) });
        }
        self.held.front().map_or(Time::NEVER, |&(.., by)| by)
    }

    /// A subscriber must have its answers about a cell before anything later of it.
    pub fn release_to(&mut self, net: &mut Net, cell: CellId, is_to_be_told: impl Fn(ClientId) -> bool) {
        self.held.retain(|(client, reply, ..)| {
            let is_about = matches!(reply, Reply::Look { scene, .. } | Reply::Peek { scene, .. } if scene.cell == cell);
            (is_about && is_to_be_told(*client)).then(|| net.reply(*client, reply.clone())).is_none()
        });
    }
}

/// A scene that the disk does not know of could be followed by an older one, after a crash.
fn withhold(reply: Reply, why: &str) -> Reply {
    match reply {
        Reply::Look { tag, .. } | Reply::Peek { tag, .. } => Reply::Error { tag: Some(tag), message: why.into() },
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
