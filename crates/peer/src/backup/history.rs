//! Whether one backup has all that another has. That is read from the cells' histories, and never from a name or a date.
//!
//! A later tip shows nothing: a disk that has been rolled back begins a new epoch when it starts. But a second history begins
//! with an election, so two logs of one history agree on how each epoch opened.

use std::collections::{BTreeMap, BTreeSet};

use group::{EpochHistory, LogHash};
use wire::{CellId, ChunkRef, Index, PlayerId};

use super::{Collection, ImageRecord, Snapshot, Tip};

/// Where one copy of a cell ends, and by which elections it got there.
pub(super) struct Trail {
    tip: Tip,
    /// The last entry that is known to be committed.
    sure: Index,
    openings: Vec<(Index, LogHash)>,
    earlier_epochs: EpochHistory,
}

impl Trail {
    pub fn of(copy: &Snapshot) -> Self {
        let earlier_epochs = copy.checkpoint.epoch_history.clone();
        Self { tip: copy.tip(), sure: copy.index(copy.committed), openings: copy.openings(), earlier_epochs }
    }

    fn of_image(ImageRecord { image, openings, epoch_history, .. }: &ImageRecord) -> Self {
        let (openings, earlier_epochs) = (openings.clone(), epoch_history.clone());
        Self { tip: (image.epoch, image.index), sure: image.index, openings, earlier_epochs }
    }

    /// Whether it has all that `older` knew to be committed, and by Raft's rule all else that was. `None` if it is further on,
    /// and no longer shows which epoch `older` ended in.
    pub fn continues(&self, older: &Self) -> Option<bool> {
        let sure = older.sure;
        let [ours, theirs] = [self, older].map(|it| it.openings.first().map_or(sure, |&(index, _)| index));
        let shared = |it: &&(Index, _)| (ours.max(theirs)..=sure).contains(&it.0);
        let agree = self.openings.iter().filter(shared).eq(older.openings.iter().filter(shared));
        if self.tip < older.tip || self.tip.1 < sure || !agree {
            return Some(false);
        }
        match older.openings.iter().rfind(|&&(index, _)| index <= sure) {
            Some(&(_, opening)) if ours > sure => self.earlier_epochs.judge(sure, opening),
            _ => Some(true),
        }
    }
}

/// What one [`Collection`] has, as far as it takes to compare it with others.
pub struct Extent {
    trails: BTreeMap<CellId, Trail>,
    /// A majority has signed the images of all other cells.
    copied: BTreeSet<CellId>,
    lacking_chunks: BTreeMap<CellId, BTreeSet<ChunkRef>>,
    emptied_cells: BTreeSet<CellId>,
    emptied_avatars: BTreeSet<PlayerId>,
}

impl Extent {
    pub fn of(Collection { images, copies, lacking_chunks, roll, .. }: &Collection) -> Self {
        let mut copies = Vec::from_iter(copies.iter().filter(|it| !images.contains_key(&it.cell)));
        copies.sort_by_key(|it| it.age());
        let mut trails = BTreeMap::from_iter(images.iter().map(|(&cell, it)| (cell, Trail::of_image(it))));
        trails.extend(copies.iter().map(|it| (it.cell, Trail::of(it))));
        Self {
            trails,
            copied: copies.iter().map(|it| it.cell).collect(),
            lacking_chunks: lacking_chunks.clone(),
            emptied_cells: &roll.emptied | &roll.begun_again,
            emptied_avatars: &roll.empty_handed | &roll.missing_avatars,
        }
    }

    /// It is never less than that of one which this is not [behind](Self::behind).
    pub fn rank(&self) -> (usize, u128, u128) {
        let sum = |part: fn(Tip) -> u64| self.trails.values().map(|it| u128::from(part(it.tip))).sum();
        (self.trails.len(), sum(|(epoch, _)| epoch.0), sum(|(_, index)| index.0))
    }

    /// The last entry of a cell that it knows to be committed.
    pub fn end_of(&self, cell: CellId) -> Option<Index> {
        self.trails.get(&cell).map(|it| it.sure)
    }

    /// The cells of which `other` has entries that this lacks.
    pub fn behind(&self, other: &Self) -> BTreeSet<CellId> {
        let lacks = |cell, theirs| self.trails.get(cell).is_none_or(|ours| ours.continues(theirs) == Some(false));
        other.trails.iter().filter(|(cell, theirs)| lacks(*cell, *theirs)).map(|(&cell, _)| cell).collect()
    }

    /// Those of them that gave their images to both. If this is the later collection, the world has gone back.
    pub fn gone_back_from(&self, other: &Self) -> BTreeSet<CellId> {
        let mut cells = self.behind(other);
        cells.retain(|it| self.trails.contains_key(it) && !self.copied.contains(it) && !other.copied.contains(it));
        cells
    }

    pub fn lacks_chunk(&self, cell: CellId, chunk: ChunkRef) -> bool {
        self.lacking_chunks.get(&cell).is_some_and(|all| all.contains(&chunk))
    }

    /// Whether a world that is made of this loses nothing that `other` has. Even of a chunk that was made later, that may have
    /// the beginning: a page that was still open.
    pub fn covers(&self, other: &Self) -> bool {
        let is_no_better = |(&cell, chunks): (&CellId, &BTreeSet<_>)| {
            !other.trails.contains_key(&cell) || chunks.iter().all(|&it| other.lacks_chunk(cell, it))
        };
        self.behind(other).is_empty()
            && self.lacking_chunks.iter().all(is_no_better)
            && self.emptied_cells.is_subset(&other.emptied_cells)
            && self.emptied_avatars.is_subset(&other.emptied_avatars)
    }
}
