//! How far this peer's clients have been shown each cell, so that none is shown less, even after a crash.
//!
//! A subscriber says what it has seen when it comes back. A client that only looks cannot, since it may be a new process
//! each time. So its answer waits until the disk knows how far it went.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::{Position, Reply};
use serde::{Deserialize, Serialize};
use wire::{CellId, Time, Version, encode};

use crate::ClientId;
use crate::env::{Disk, Net, Record, Waiter};

/// Cells that are remembered, and those of them that are written down. The longest unseen go first.
pub(super) const MAX_SEEN: usize = 1024;
const MAX_WRITTEN: usize = 64;
/// A disk that has stopped must not leave the player blind as well.
const LONGEST_HOLD: Duration = Duration::from_secs(2);
const MAX_HELD: usize = 256;

/// A place in a cell's history. Letters make no events, so only `proposals` orders two states of a mailbox.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub version: Version,
    /// Zero if it is not known.
    pub proposals: u64,
}

#[derive(Default)]
pub(super) struct Shown {
    /// In this run, each with the turn at which it was last shown.
    cells: BTreeMap<CellId, (Extent, u64)>,
    turn: u64,
    /// By earlier runs, the latest first. A cell's own word overrules these, since its owner may have accepted a loss.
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
        self.in_this_run(cell).or(earlier).unwrap_or_default()
    }

    /// The cell has vouched for a state that lacks some of what earlier runs showed.
    pub fn overrule(&mut self, cell: CellId) {
        self.earlier.retain(|(of, _)| *of != cell);
    }

    pub fn note(&mut self, Position { cell, version }: Position, proposals: u64) {
        let before = self.ever(cell);
        let extent = Extent { version: version.max(before.version), proposals: proposals.max(before.proposals) };
        self.has_news |= extent != before;
        self.turn += 1;
        self.cells.insert(cell, (extent, self.turn));
        if self.cells.len() > MAX_SEEN {
            let oldest = self.cells.values().map(|&(_, turn)| turn).min();
            self.cells.retain(|_, (_, turn)| Some(*turn) != oldest);
        }
    }

    pub fn hold(&mut self, net: &mut Net, client: ClientId, reply: Reply) {
        self.held.push_back((client, reply, None, net.now + LONGEST_HOLD));
        if let Some((client, reply, ..)) = (self.held.len() > MAX_HELD).then(|| self.held.pop_front()).flatten() {
            net.reply(client, reply);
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
            let all = latest.into_iter().map(|(&cell, &(extent, _))| (cell, extent)).chain(earlier);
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
        while let Some((client, reply, ..)) = self.held.pop_front_if(|(.., batch, by)| *batch <= durable || now >= *by)
        {
            net.reply(client, reply);
        }
        self.held.front().map_or(Time::NEVER, |&(.., by)| by)
    }

    /// A client that has since subscribed must have its answers before anything later.
    pub fn release_to(&mut self, net: &mut Net, is_subscriber: impl Fn(ClientId) -> bool) {
        self.held
            .retain(|(client, reply, ..)| is_subscriber(*client).then(|| net.reply(*client, reply.clone())).is_none());
    }
}
