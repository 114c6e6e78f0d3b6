//! A cell's part in a *cut*: one state of the whole world, made of cells that are copied at different times.
//!
//! Every export carries its cell's latest cut number, and no import counts until its receiver has that number too. A cell's
//! *image* for a number is its state before the first entry that has that number or a later one. So no image has heard of
//! anything that another lacks, and the transfers between them are in `outbound` and `taken`. `crate::cuts` collects them.
//!
//! An image is stored in chunks, which the cell lists after the game's, as it does those that the game has since dropped. So
//! restarts, repairs and thaws keep images with no code of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use group::ChunkList;
use serde::{Deserialize, Serialize};
use wire::{Bytes, ChunkRef, Epoch, Hash, Index, Tick, Version, encode};

use super::redaction::redact_state;
use super::{Command, Setting, State};

/// A backup whose image has been pushed out by later ones begins again.
pub(crate) const MAX_IMAGES: usize = 4;
/// Twice what the largest world takes on a home's line.
const KEPT_TICKS: u64 = 20 * 3600 * Tick::PER_SECOND;
const PIECE: usize = 64 << 10;
/// The most that a checkpoint lists: the game's chunks, as many for its images, and the pieces of the last.
pub(crate) const MAX_LISTED: usize = 2 * game::MAX_CHUNKS + 2 * link::MAX_MESSAGE / PIECE;

/// Zero until the world's first backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cut(pub(crate) u64);

impl Cut {
    /// No number is taken up that exceeds the date in milliseconds, so nobody can use them all up. Those of honest backups
    /// stay far below a date that has long passed, and pass whatever the clock says.
    pub(crate) fn is_plausible(self, date: Duration) -> bool {
        u128::from(self.0) <= date.as_millis().max(1 << 40)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Image {
    /// It serves for the numbers above `after`, up to and with `upto`.
    pub after: Cut,
    pub upto: Cut,
    /// Of the entry before the one that brought `upto`.
    pub epoch: Epoch,
    pub index: Index,
    /// When that one came.
    pub tick: Tick,
    /// The names of what [`pieces_of`] gives.
    pub pieces: Vec<ChunkRef>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cuts {
    number: Cut,
    /// Oldest first.
    images: Vec<Image>,
    /// That of the last image, if there has been no command since but `Cut`.
    unchanged_at: Option<Version>,
    /// Only in a backup's copy of an image, until an entry is applied to it. Two images of one cut always fit.
    pub image_of: Option<Cut>,
    /// Each chunk that an image needs, and the place of the last that does.
    #[serde(skip)]
    kept: BTreeMap<ChunkRef, u8>,
    /// As of the last checkpoint: the same for each chunk in its list, and how many at the end are not the game's.
    listing: (Vec<Option<u8>>, usize),
}

/// The chunks that hold a redacted checkpoint's two parts.
pub(crate) fn pieces_of(state: &Bytes, chunks: &ChunkList) -> Vec<(ChunkRef, Bytes)> {
    let whole = encode(&(state, chunks));
    let named = |piece: &[u8]| (ChunkRef { hash: Hash::of(piece), len: piece.len() as u32 }, whole.slice_ref(piece));
    whole.chunks(PIECE).map(named).collect()
}

impl Cuts {
    /// Adds the images' chunks to the game's, for a checkpoint.
    pub(super) fn list(&mut self, mut chunks: Vec<ChunkRef>) -> ChunkList {
        self.listing = Default::default();
        if !self.images.is_empty() {
            let (games, before) = (BTreeSet::from_iter(chunks.iter().copied()), chunks.len());
            chunks.extend(self.kept.keys().filter(|chunk| !games.contains(chunk)));
            self.listing = (chunks.iter().map(|chunk| self.kept.get(chunk).copied()).collect(), chunks.len() - before);
        }
        chunks.into()
    }

    /// The reverse: returns the game's.
    pub(super) fn unlist(&mut self, list: &ChunkList) -> Option<Vec<ChunkRef>> {
        let (mut chunks, (needed_by, added)) = (list.to_vec(), std::mem::take(&mut self.listing));
        self.kept = chunks.iter().zip(needed_by).filter_map(|(&chunk, image)| Some((chunk, image?))).collect();
        chunks.truncate(chunks.len().checked_sub(added)?);
        Some(chunks)
    }

    pub(super) fn forget_images(&mut self, image_of: Option<Cut>) {
        *self = Self { number: self.number, image_of, ..Self::default() };
    }

    fn drop_oldest(&mut self) {
        self.images.remove(0);
        self.kept.retain(|_, image| *image > 0);
        self.kept.values_mut().for_each(|image| *image -= 1);
    }

    /// An image of the present state keeps next to nothing, and saves the next backup a fetch.
    fn expire(&mut self, now: Tick) {
        while self.images.len() > usize::from(self.unchanged_at.is_some())
            && now.0.saturating_sub(self.images[0].tick.0) > KEPT_TICKS
        {
            self.drop_oldest();
        }
    }
}

impl State {
    pub fn cut(&self) -> Cut {
        self.additions.cuts.number
    }

    pub fn images(&self) -> &[Image] {
        &self.additions.cuts.images
    }

    pub fn image(&self, cut: Cut) -> Option<&Image> {
        self.additions.cuts.images.iter().find(|it| it.after < cut && cut <= it.upto)
    }

    /// Before anything else of an entry is applied, wherever its `Cut` stands.
    pub(super) fn cut_before(&mut self, setting: &mut Setting, tick: Tick, commands: &[Command]) {
        let tick = tick.max(self.game.tick());
        if let Some(&Command::Cut { number, after }) = commands.iter().find(|it| matches!(it, Command::Cut { .. }))
            && number > self.cut()
        {
            self.take_image(setting, number, after, tick);
        }
        let cuts = &mut self.additions.cuts;
        if commands.iter().any(|it| !matches!(it, Command::Cut { .. })) {
            cuts.unchanged_at = None;
        }
        cuts.image_of = None;
        cuts.expire(tick);
    }

    fn take_image(&mut self, setting: &mut Setting, upto: Cut, index: Index, tick: Tick) {
        let (epoch, cuts) = (setting.epoch, &mut self.additions.cuts);
        // Only time has passed, which the image's cell makes up for when it runs again.
        if cuts.unchanged_at == Some(self.version)
            && let Some(last) = cuts.images.last_mut()
        {
            (last.upto, last.epoch, last.index, last.tick, cuts.number) = (upto, epoch, index, tick, upto);
            return;
        }
        let (state, chunks) = self.checkpoint();
        let (state, chunks) = redact_state(&state, &chunks, None).expect("we encoded the checkpoint ourselves");
        let (pieces, cuts) = (pieces_of(&state, &chunks), &mut self.additions.cuts);
        let names = Vec::from_iter(pieces.iter().map(|&(name, _)| name));
        let place = cuts.images.len() as u8;
        cuts.kept.extend(chunks.to_vec().into_iter().chain(names.iter().copied()).map(|chunk| (chunk, place)));
        cuts.images.push(Image { after: cuts.number, upto, epoch, index, tick, pieces: names });
        (cuts.number, cuts.unchanged_at) = (upto, Some(self.version));
        while cuts.images.len() > MAX_IMAGES || cuts.images.len() > 1 && cuts.kept.len() > game::MAX_CHUNKS {
            cuts.drop_oldest();
        }
        setting.out.sealed.extend(pieces);
    }
}

#[cfg(test)]
mod tests;
