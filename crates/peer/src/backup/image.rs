//! A cell's image for a cut (`cell/cuts.rs`), as a snapshot without entries.

use group::{Checkpoint, EpochHistory, LogHash};
use wire::{Bytes, CellId, ChunkRef, Index, decode};

use super::Snapshot;
use crate::cell::{Cut, Image, pieces_of, redact_state};

impl Snapshot {
    /// `whole` is the contents of the image's pieces. `None` if that cannot be read.
    pub(crate) fn of_image(
        (cell, cut): (CellId, Cut),
        &Image { epoch, index, .. }: &Image,
        whole: &[u8],
        (openings, epoch_history): (Vec<(Index, LogHash)>, EpochHistory),
    ) -> Option<Self> {
        let (state, chunks) = decode(whole).ok()?;
        let ((state, chunks), chain) = (redact_state(&state, &chunks, Some(cut))?, LogHash::default());
        let checkpoint = Checkpoint { index, epoch, chain, openings: openings.clone(), epoch_history, state, chunks };
        Some(Self { cell, checkpoint, entries: Vec::new(), committed: 0, openings: Some(openings) })
    }

    /// The pieces that it came in, if it is an image.
    pub(crate) fn pieces(&self) -> Vec<(ChunkRef, Bytes)> {
        let unmarked = redact_state(&self.checkpoint.state, &self.checkpoint.chunks, None);
        unmarked.map(|(state, chunks)| pieces_of(&state, &chunks)).unwrap_or_default()
    }
}
