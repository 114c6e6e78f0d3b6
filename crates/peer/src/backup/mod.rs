//! Copies of cells, and a new world made of them when the old one cannot go on.
//!
//! Cells are copied at different times, and avatars cross in between:
//!
//! ```text
//!   cell A  ---[copy]---- Ada takes a plank ---- departs
//!                                                   \
//!   cell B  ------------------------------------- arrives ---- builds a chest of it ---[copy]---
//! ```
//!
//! These copies have Ada twice, and the plank beside the chest. Things leave a cell only in a transfer, so copies in which every
//! arrival has its departure are a state that the world could have been in: a *consistent cut*. A new world is the latest
//! cut that the copies have (`cut`). Above, B goes back to before Ada's arrival, and keeps what was written since.
//!
//! Copies may have no cut, as when a cell is in none of them. Then the newest are used, and each cell from which something
//! may have gone into another's copy is **outdated**, and forfeits all that can travel. A [`Survey`] finds those:
//!
//! 1. A copy that has taken a transfer which the source's copy never sent is **ahead**.
//! 2. Every chain of transfers from beyond the copies back into them ends in a copy that is ahead. So its vector clock
//!    names each outdated cell. If it has none (`cell/past.rs`), every cell with a lower Lamport clock may be one,
//!    so the world goes back to the images of a late cut (`images`): of those only the cells that missed it are.
//!
//! A log's last entries may have been committed, and their players told so, without its knowing. So they count, unless the
//! cell is outdated. If they never were committed, they are a future that nothing else contradicts.

mod census;
mod collection;
mod cut;
mod digest;
mod erased;
mod history;
mod images;
mod inbox;
mod patch;
mod refound;
mod salvage;
mod survey;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;

use game::guard;
pub use group::records::Reached;
use group::records::Stored;
use group::{Checkpoint, Entry, Era, Group, LogHash, LogSnapshot};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, Epoch, Index};

pub(crate) use self::census::Census;
pub(crate) use self::collection::ImageRecord;
pub use self::collection::{Collection, Gaps, MemoryShelf, Pieces, Shelf};
pub use self::cut::{going_back, still_needed};
pub(crate) use self::digest::Digest;
pub use self::digest::{Digests, Stretch};
pub use self::history::Extent;
use self::history::Trail;
pub use self::inbox::InboxCopy;
pub use self::patch::{Outline, Patch};
pub use self::refound::{Losses, NewWorld, Restoration, Terms};
pub use self::salvage::Salvage;
pub use self::survey::{Survey, UnreadableCell};
use crate::Key;
use crate::cell::{Applied, State, redact_checkpoint, redact_entry};
use crate::io::PEER_SHELF;

/// A world with more cells than this is not small, and its friends keep no copies of it.
pub const MAX_COPIED_CELLS: usize = 10_000;

/// The last entry of a log. The epoch comes first: a deposed coordinator's log, or one that was given up, may be the longer.
pub type Tip = (Epoch, Index);

/// A [`Tip`], and how far the log is known to be committed. The greater is the newer.
pub type Age = (Epoch, Index, Index);

/// One cell as one replica had it, without its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub cell: CellId,
    checkpoint: Checkpoint,
    entries: Vec<Entry>,
    /// How many of `entries` are known to be committed.
    committed: usize,
    /// If it is redacted, how the log's epochs opened. Its own entries no longer hash to that.
    openings: Option<Vec<(Index, LogHash)>>,
}

impl Snapshot {
    /// Every replica among a peer's records, which are in the order of their keys.
    pub fn all_in(records: &[(Key, Bytes)]) -> impl Iterator<Item = Self> {
        let shelves = records.chunk_by(|(a, _), (b, _)| a.shelf == b.shelf);
        shelves.filter(|shelf| shelf[0].0.shelf != PEER_SHELF).filter_map(|shelf| {
            let cell = CellId(shelf[0].0.shelf);
            // One that was outvoted about its state is no copy of the cell.
            shelf.iter().all(|(key, _)| *key != crate::io::diverged_key(cell)).then_some(())?;
            let snapshot = Stored::read(shelf.iter().map(|(key, value)| (key.slot, value)))?.snapshot;
            let (committed, LogSnapshot { checkpoint, entries, .. }) = (snapshot.history().count(), snapshot);
            Some(Self { cell, checkpoint, entries, committed, openings: None })
        })
    }

    /// What a running replica knows to be committed, for anybody to see. `None` if it cannot be read.
    pub(crate) fn of(cell: CellId, group: &Group) -> Option<Self> {
        Self::of_entries(cell, group, Vec::from_iter(group.history().cloned()))
    }

    /// The same, with the entries that may have been committed without its knowing.
    pub(crate) fn of_whole_log(cell: CellId, group: &Group) -> Option<Self> {
        Self::of_entries(cell, group, Vec::from_iter(group.entries().cloned()))
    }

    fn of_entries(cell: CellId, group: &Group, entries: Vec<Entry>) -> Option<Self> {
        let (checkpoint, committed) = (group.checkpoint().clone(), group.history().count());
        Self { cell, checkpoint, entries, committed, openings: None }.redacted()
    }

    /// As it may leave its host's folder. `None` if it cannot be read.
    pub fn redacted(self) -> Option<Self> {
        if self.openings.is_some() {
            return Some(self);
        }
        Some(Self {
            openings: Some(self.checkpoint.openings_with(&self.entries)),
            checkpoint: redact_checkpoint(&self.checkpoint)?,
            entries: self.entries.iter().map(redact_entry).collect::<Option<_>>()?,
            ..self
        })
    }

    /// The tip of what [`of`](Self::of) would give.
    pub(crate) fn tip_of(group: &Group) -> Tip {
        (group.history().last().map_or(group.checkpoint().epoch, |entry| entry.epoch), group.applied())
    }

    /// The chunks that must be kept with it. Its entries hold those that were stored later.
    pub fn chunks(&self) -> Vec<ChunkRef> {
        self.checkpoint.chunks.to_vec()
    }

    /// After all its entries. `None` if it cannot be read, or is of another cell.
    pub(crate) fn state(&self, rules: &'static dyn game::Game, world: &wire::World) -> Option<State> {
        let (planted, out) = (wire::Planted::default(), &mut Applied::default());
        State::replay(rules, world, planted, &self.checkpoint, self.entries.iter(), out)
            .filter(|it| it.id() == self.cell)
    }

    /// If the game's rules panic on it: all up to the last state that they can reach and save. A mended release can read the rest.
    pub fn up_to_a_panic(&self, rules: &'static dyn game::Game, world: &wire::World) -> Option<Self> {
        guard::take_fault();
        guard::contain(Some(self.cell), || self.state(rules, world).map(|mut it| it.checkpoint()));
        guard::take_fault()?;
        let (mut sound, planted, out) = (None, wire::Planted::default(), &mut Applied::default());
        guard::contain(Some(self.cell), || {
            let mut state = State::replay(rules, world, planted, &self.checkpoint, [].iter(), out)?;
            for (done, entry) in self.entries.iter().enumerate() {
                state.checkpoint();
                sound = Some(done);
                state.apply(world, planted, entry, out).ok()?;
            }
            Some(())
        });
        guard::take_fault();
        Some(self.shortened(sound?, self.index(self.committed)))
    }

    /// By Raft's rule for elections, so the newer has every committed entry of the older.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.age() > other.age()
    }

    /// Whether it is known to have all that was committed in `older`.
    fn continues(&self, older: &Self) -> bool {
        Trail::of(self).continues(&Trail::of(older)) == Some(true)
    }

    /// Whether the two have committed different elections, as far as both remember those.
    fn has_forked_from(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(Self::openings);
        let sure = self.index(self.committed).min(other.index(other.committed));
        ours.first().zip(theirs.first()).is_some_and(|(a, b)| {
            let shared = |it: &&(Index, _)| (a.0.max(b.0)..=sure).contains(&it.0);
            ours.iter().filter(shared).ne(theirs.iter().filter(shared))
        })
    }

    fn openings(&self) -> Vec<(Index, LogHash)> {
        self.openings.clone().unwrap_or_else(|| self.checkpoint.openings_with(&self.entries))
    }

    /// Leaves out the copies of histories that were given up with `vouch --accept-loss`. They may well be the longer.
    fn not_given_up<'a>(snapshots: impl IntoIterator<Item = &'a Self>) -> Vec<&'a Self> {
        let mut all = Vec::from_iter(snapshots);
        let mut newest = BTreeMap::<CellId, &Self>::new();
        for &copy in &all {
            let known = newest.entry(copy.cell).or_insert(copy);
            if copy.is_newer_than(known) {
                *known = copy;
            }
        }
        all.retain(|it| it.era() == newest[&it.cell].era() || newest[&it.cell].continues(it));
        all
    }

    /// Its first `entries`, if its cell is known to have committed all up to `sure`.
    fn shortened(&self, entries: usize, sure: Index) -> Self {
        let (committed, end) = (sure.0.saturating_sub(self.checkpoint.index.0) as usize, self.index(entries));
        let openings = self.openings.as_ref().map(|all| all.iter().copied().filter(|it| it.0 <= end).collect());
        Self { entries: self.entries[..entries].to_vec(), committed: committed.min(entries), openings, ..self.clone() }
    }

    /// The last entry that it has, committed or not.
    pub fn end(&self) -> Index {
        self.index(self.entries.len())
    }

    pub fn tip(&self) -> Tip {
        (self.age().0, self.end())
    }

    fn era(&self) -> Era {
        Era::of(self.age().0)
    }

    pub fn age(&self) -> Age {
        let epoch = self.entries.last().map_or(self.checkpoint.epoch, |entry| entry.epoch);
        (epoch, self.index(self.entries.len()), self.index(self.committed))
    }

    fn index(&self, entries: usize) -> Index {
        Index(self.checkpoint.index.0.saturating_add(entries as u64))
    }
}
