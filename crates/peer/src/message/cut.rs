//! What a cell says to a backup that has told it a cut's number.

use group::{EpochHistory, ExportCertificate, LogHash};
use serde::{Deserialize, Serialize};
use wire::{Index, Tick};

use crate::cell::{Cut, Image};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CutAnswer {
    Image(Box<ShownImage>),
    /// It has no image for that number, and this is its own.
    Number(Cut),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShownImage {
    pub image: Image,
    /// The cell's time, after the question came.
    pub now: Tick,
    /// These two tell this history from another. Voters remember different stretches of it, and so do not sign them.
    pub openings: Vec<(Index, LogHash)>,
    pub epoch_history: EpochHistory,
    pub certificate: ExportCertificate,
}
