//! How far this peer's clients have been shown each cell, so that none is shown less, even after a crash.
//!
//! A subscriber says what it has seen when it comes back. A client that only looks cannot, since it may be a new process
//! each time. So its answer waits until the disk knows how far it went. So does every `peek`, since `seen` cannot speak of a mailbox,
//! every audit and every stale look. What a subscriber is told meanwhile waits behind an answer that it would overtake.
//!
//! A host's answer passes only if it has all that was shown. On a busy island events outrun every answer, so one that comes too late
//! keeps a *place* for the next: what its client is told meanwhile waits, and the next must have only what was shown until then.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use group::Era;
use protocol::{Reply, Tag};
use serde::{Deserialize, Serialize};
use wire::{CellId, Epoch, Hash, Time, Version, encode};

use crate::ClientId;
use crate::disk::{Disk, Record, Waiter};
use crate::net::Net;

/// Cells that are written down. The longest unseen go first.
const MAX_WRITTEN: usize = 64;
/// By then the disk counts as stalled, and the client is told so. A subscriber goes on seeing its cell.
const LONGEST_HOLD: Duration = Duration::from_secs(4);
/// The libraries give up on a question after 15 s.
const LONGEST_QUESTION: Duration = Duration::from_secs(14);
/// No answer holds up for longer the news that a subscriber's view is stale, and no place is kept for longer.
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

    /// For comparing it with what shows no mailbox.
    fn without_letters(self) -> Self {
        Self { proposals: 0, ..self }
    }

    pub fn includes(self, other: Self) -> bool {
        self.with(other) == self
    }
}

#[derive(Default)]
pub(super) struct Shown {
    /// In this run. None is forgotten: a whole world's take a few megabytes.
    cells: BTreeMap<CellId, Extent>,
    /// Those of them that are to be written down, the latest first.
    latest: VecDeque<CellId>,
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

/// What a host has answered to a client's `peek`, `mailbox` or `audit`.
pub(crate) struct Answer {
    pub client: ClientId,
    pub tag: Tag,
    pub asked: Time,
    pub cell: CellId,
    pub extent: Extent,
    pub reply: Reply,
    /// The letters that count as shown once it is sent.
    pub read: Vec<Hash>,
}

enum Content {
    /// With its [`Extent::proposals`].
    Reply(Reply, u64),
    /// For the answer to that question, which must include this much.
    Place(Tag, Extent),
}

impl Content {
    fn reply(&self) -> Option<&Reply> {
        if let Self::Reply(reply, _) = self { Some(reply) } else { None }
    }

    fn is_later_than(&self, cell: CellId, extent: Extent) -> bool {
        let Self::Reply(reply, proposals) = self else { return false };
        reach(reply)
            .is_some_and(|(of, version)| of == cell && (version, *proposals) > (extent.version, extent.proposals))
    }
}

struct Held {
    client: ClientId,
    content: Content,
    /// The letters that count as shown once it is sent.
    read: Vec<Hash>,
    /// The one that it waits for, once there is one.
    batch: Option<u64>,
    deadline: Time,
    /// Whatever its client is told later must wait for it.
    is_in_the_way: bool,
}

impl Held {
    /// It waits for no disk.
    fn in_line(client: ClientId, content: Content, deadline: Time) -> Self {
        Self { client, content, read: Vec::new(), batch: Some(0), deadline, is_in_the_way: true }
    }

    fn for_the_disk(net: &Net, (client, asked): (ClientId, Time), content: Content, read: Vec<Hash>) -> Self {
        let deadline = (net.now + LONGEST_HOLD + net.slowness_of(net.me.id)).min(asked + LONGEST_QUESTION);
        Self { client, content, read, batch: None, deadline, is_in_the_way: false }
    }

    fn withhold(self, net: &mut Net, why: &str) {
        if let Content::Reply(reply, _) = self.content {
            net.reply(self.client, withhold(reply, why));
        }
    }
}

impl Shown {
    pub fn recall(&mut self, earlier: Vec<(CellId, Extent)>) {
        self.recorded.clone_from(&earlier);
        self.earlier = earlier;
    }

    pub fn in_this_run(&self, cell: CellId) -> Option<Extent> {
        self.cells.get(&cell).copied()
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
        self.cells.insert(cell, extent);
        if self.latest.front() != Some(&cell) {
            self.latest.retain(|&it| it != cell);
            self.latest.push_front(cell);
            self.latest.truncate(MAX_WRITTEN);
        }
    }

    /// Whether a view of the cell has all that has been shown of it.
    pub fn is_included_in(&self, cell: CellId, extent: Extent) -> bool {
        extent.includes(self.ever(cell).without_letters())
    }

    /// Sends the answer on, unless it would take its client back. Then the question should be put again at once.
    pub fn admit(&mut self, net: &mut Net, answer: Answer) -> bool {
        let Answer { client, tag, asked, cell, extent, reply, read } = answer;
        let place = self.held.iter().enumerate().find_map(|(at, held)| match held.content {
            Content::Place(of, floor) if (held.client, of) == (client, tag) => Some((at, floor)),
            _ => None,
        });
        let floor = place.map_or(self.ever(cell), |(_, floor)| floor);
        if !extent.includes(if matches!(reply, Reply::Audit { .. }) { floor.without_letters() } else { floor }) {
            if place.is_none() {
                let place = Content::Place(tag, floor);
                self.enqueue(net, self.held.len(), Held::in_line(client, place, net.now + LONGEST_HOLD_UP));
            }
            return false;
        }
        self.note(cell, extent);
        let mut held = Held::for_the_disk(net, (client, asked), Content::Reply(reply, extent.proposals), read);
        let mut at = self.held.len();
        if let Some((place, _)) = place {
            self.held.remove(place);
            let is_later = |it: &Held| it.client == client && it.content.is_later_than(cell, extent);
            at = place + self.held.range(place..).take_while(|it| !is_later(it)).count();
            held.is_in_the_way = at < self.held.len();
            if self.held.range(at..).any(|it| it.client == client && it.content.reply().is_some_and(is_stale_mark)) {
                held.deadline = held.deadline.min(net.now + LONGEST_HOLD_UP);
            }
        }
        self.enqueue(net, at, held);
        true
    }

    /// Sends the answer to what a client `asked` at that time, once the disk knows all that has been noted.
    pub fn hold(&mut self, net: &mut Net, asker: (ClientId, Time), reply: Reply) {
        self.enqueue(net, self.held.len(), Held::for_the_disk(net, asker, Content::Reply(reply, 0), Vec::new()));
    }

    /// Sends a subscriber what needs no disk. It must have its answers about a cell before anything later of it.
    pub fn tell(&mut self, net: &mut Net, client: ClientId, reply: Reply) {
        let due = match reply {
            _ if net.condition() == link::Condition::Sick => net.now,
            _ if is_stale_mark(&reply) => net.now + LONGEST_HOLD_UP,
            _ => Time::NEVER,
        };
        let mut must_wait = false;
        for held in self.held.iter_mut().filter(|held| held.client == client) {
            let reaches = held.content.reply().and_then(reach).zip(reach(&reply));
            held.is_in_the_way |= reaches.is_some_and(|(old, new)| old.0 == new.0 && old.1 < new.1);
            if held.is_in_the_way {
                (must_wait, held.deadline) = (true, held.deadline.min(due));
            }
        }
        if must_wait {
            self.enqueue(net, self.held.len(), Held::in_line(client, Content::Reply(reply, 0), Time::NEVER));
        } else {
            net.reply(client, reply);
        }
    }

    fn enqueue(&mut self, net: &mut Net, at: usize, held: Held) {
        self.held.insert(at, held);
        if self.held.len() > MAX_HELD
            && let Some(oldest) = self.held.pop_front()
        {
            oldest.withhold(net, "too many requests are waiting; try again");
        }
    }

    /// The client has left, so the letters in its answers will never be shown.
    pub fn forget(&mut self, client: ClientId) {
        self.held.iter_mut().filter(|held| held.client == client).for_each(|held| held.read.clear());
    }

    /// Whether the news that a subscriber is in play waits behind an answer, which waits for the disk.
    pub fn holds_up_a_view(&self) -> bool {
        let mut replies = self.held.iter().filter_map(|held| held.content.reply());
        replies.any(|it| matches!(it, Reply::View { .. } | Reply::Resumed { .. } | Reply::Stale { why: None, .. }))
    }

    pub fn must_write(&self) -> bool {
        self.has_news && self.held.iter().any(|held| held.batch.is_none())
    }

    pub fn write(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            let earlier = self.earlier.iter().copied().filter(|(cell, _)| !self.cells.contains_key(cell));
            let all = self.latest.iter().map(|&cell| (cell, self.ever(cell))).chain(earlier);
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
            let is_ready = held.batch <= Some(disk.durable()) && held.content.reply().is_some();
            if held_up.contains(&held.client) || !is_ready && net.now < held.deadline {
                held_up.extend(held.is_in_the_way.then_some(held.client));
                self.held.push_back(held);
            } else if !is_ready {
                let why = "this peer's disk is full or stalled, so it cannot note how far you have seen. Make room";
                held.withhold(net, why);
            } else if let Content::Reply(reply, _) = held.content {
                net.reply(held.client, reply);
                self.letters_read.extend(held.read);
            }
        }
        self.held.iter().map(|held| held.deadline).filter(|&by| by > net.now).min().unwrap_or(Time::NEVER)
    }
}

fn extent_in(record: &[(CellId, Extent)], cell: CellId) -> Extent {
    record.iter().find(|(of, _)| *of == cell).map(|&(_, extent)| extent).unwrap_or_default()
}

fn is_stale_mark(reply: &Reply) -> bool {
    matches!(reply, Reply::Stale { why: Some(_), .. })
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
    fn no_number_of_other_cells_makes_it_forget_one() {
        let (mut shown, at) = (Shown::default(), |version| Extent::new(Epoch(1), Version(version), 0));
        for cell in 0..20_000 {
            shown.note(CellId(cell), at(811));
        }
        assert_eq!([564, 811].map(|version| shown.is_included_in(CellId(0), at(version))), [false, true]);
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
