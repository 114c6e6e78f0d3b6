//! What `crate::cuts` has collected: a short record of each cell's image, whose contents are on a [`Shelf`].

use std::collections::{BTreeMap, BTreeSet};

use group::{Checkpoint, EpochHistory, LogHash};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, Hash, Index, Tick, decode};

use super::census::Roll;
use super::{Snapshot, Tip, UnreadableCell};
use crate::cell::{Cut, Image, pieces_of, redact_state};

/// Where the pieces of images are read from.
pub trait Pieces {
    /// `None` unless it has a sound one.
    fn piece(&self, name: ChunkRef) -> Option<Bytes>;
}

/// Where a backup puts what it fetches. The peer has checked each against its name.
pub trait Shelf: Pieces {
    type Error: From<UnreadableCell>;

    /// Called for every piece of the cut, at least once, even if an earlier backup has it.
    fn keep_piece(&mut self, name: ChunkRef, contents: Bytes) -> Result<(), Self::Error>;
    /// What the last backup has of a cell.
    fn earlier_copies(&self, cell: CellId) -> Vec<Snapshot>;
    /// Where each earlier backup ends in a cell's log. The new image keeps the elections by which it is compared with those.
    fn earlier_ends(&self, _: CellId) -> Vec<Index> {
        Vec::new()
    }
    /// A chunk of one of those copies that is not on the shelf, but can be had without asking a host.
    fn spare_chunk(&self, _: CellId, _: ChunkRef) -> Option<Bytes> {
        None
    }
    fn has_chunk(&self, name: ChunkRef) -> bool;
    fn keep_chunk(&mut self, name: ChunkRef, contents: Bytes) -> Result<(), Self::Error>;
}

/// For a small world's images, and for the simulator, whose chunks have only names.
#[derive(Default)]
pub struct MemoryShelf {
    pieces: BTreeMap<Hash, Bytes>,
    pub chunks: BTreeSet<ChunkRef>,
    earlier: Vec<Snapshot>,
}

impl MemoryShelf {
    /// It begins with the images among these.
    pub fn with(earlier: &[Snapshot]) -> Self {
        let pieces_in = |Snapshot { checkpoint, .. }: &Snapshot| {
            let unmarked = redact_state(&checkpoint.state, &checkpoint.chunks, None);
            unmarked.map(|(state, chunks)| pieces_of(&state, &chunks)).unwrap_or_default()
        };
        let pieces = earlier.iter().flat_map(pieces_in).map(|(name, contents)| (name.hash, contents));
        Self { pieces: pieces.collect(), chunks: BTreeSet::new(), earlier: earlier.to_vec() }
    }
}

impl Pieces for MemoryShelf {
    fn piece(&self, name: ChunkRef) -> Option<Bytes> {
        self.pieces.get(&name.hash).cloned()
    }
}

impl Shelf for MemoryShelf {
    type Error = UnreadableCell;

    fn keep_piece(&mut self, name: ChunkRef, contents: Bytes) -> Result<(), UnreadableCell> {
        self.pieces.insert(name.hash, contents);
        Ok(())
    }

    fn earlier_copies(&self, cell: CellId) -> Vec<Snapshot> {
        self.earlier.iter().filter(|it| it.cell == cell).cloned().collect()
    }

    fn has_chunk(&self, name: ChunkRef) -> bool {
        self.chunks.contains(&name)
    }

    fn keep_chunk(&mut self, name: ChunkRef, _: Bytes) -> Result<(), UnreadableCell> {
        self.chunks.insert(name);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ImageRecord {
    pub image: Image,
    /// The time in its cell when that answered.
    pub now: Tick,
    pub openings: Vec<(Index, LogHash)>,
    pub epoch_history: EpochHistory,
}

impl ImageRecord {
    /// It has no entries. `whole` is the contents of the image's pieces. `None` if that cannot be read.
    pub fn snapshot(&self, cell: CellId, cut: Cut, whole: &[u8]) -> Option<Snapshot> {
        let (state, chunks) = decode(whole).ok()?;
        let ((state, chunks), chain) = (redact_state(&state, &chunks, Some(cut))?, LogHash::default());
        let (Image { epoch, index, .. }, openings) = (&self.image, self.openings.clone());
        let epoch_history = self.epoch_history.clone();
        let checkpoint = Checkpoint { index: *index, epoch: *epoch, chain, openings, epoch_history, state, chunks };
        Some(Snapshot { cell, checkpoint, entries: Vec::new(), committed: 0, openings: Some(self.openings.clone()) })
    }
}

/// The cells that have missed the cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gaps {
    /// Their voters have given their logs, and no other cell shows anything that those lack.
    pub frozen: BTreeSet<CellId>,
    /// All the others. With any, a backup is partial.
    pub lacking: BTreeSet<CellId>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Collection {
    pub(crate) cut: Cut,
    pub(crate) images: BTreeMap<CellId, ImageRecord>,
    /// What the voters of the cells that missed the cut have given, and the copies of those that were at hand.
    pub copies: Vec<Snapshot>,
    pub gaps: Gaps,
    /// No host could give these.
    pub lacking_chunks: BTreeMap<CellId, BTreeSet<ChunkRef>>,
    pub(super) roll: Roll,
}

impl Collection {
    pub fn has_image_of(&self, cell: CellId) -> bool {
        self.images.contains_key(&cell)
    }

    /// Those that it has an image or a copy of, and how far each has got.
    pub fn tips(&self) -> BTreeMap<CellId, Tip> {
        let mut tips = Vec::from_iter(self.copies.iter().map(|it| (it.cell, it.tip())));
        tips.sort();
        tips.extend(self.images.iter().map(|(&cell, it)| (cell, (it.image.epoch, it.image.index))));
        tips.into_iter().collect()
    }

    pub fn avatars(&self) -> usize {
        self.roll.places.len()
    }

    /// The time in each cell that gave its image, when it did.
    pub fn ticks(&self) -> impl Iterator<Item = (CellId, Tick)> {
        self.images.iter().map(|(&cell, it)| (cell, it.now))
    }

    pub(super) fn image(&self, cell: CellId, pieces: &impl Pieces) -> Result<Option<Snapshot>, UnreadableCell> {
        let Some(record) = self.images.get(&cell) else { return Ok(None) };
        let all: Option<Vec<_>> = record.image.pieces.iter().map(|&name| pieces.piece(name)).collect();
        all.and_then(|all| record.snapshot(cell, self.cut, &all.concat())).map(Some).ok_or(UnreadableCell(cell))
    }

    /// Its image, if that can be read, or its copies.
    pub fn copies_of(&self, cell: CellId, pieces: &impl Pieces) -> Vec<Snapshot> {
        let copies = self.copies.iter().filter(|it| it.cell == cell).cloned();
        self.image(cell, pieces).ok().flatten().into_iter().chain(copies).collect()
    }

    /// The images, one at a time, and then the copies.
    pub fn snapshots(&self, pieces: &impl Pieces) -> impl Iterator<Item = Result<Snapshot, UnreadableCell>> {
        let images = self.images.keys().filter_map(|&cell| self.image(cell, pieces).transpose());
        images.chain(self.copies.iter().cloned().map(Ok))
    }
}
