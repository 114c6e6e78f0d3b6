//! Within a group: gathering the signatures for what its cell exports.

use group::{Attestation, Subject};
use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, Index};

use crate::cell::{Cut, ExportSummary};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SigningTalk {
    Sign(Box<SigningRequest>),
    Signed(Subject, Box<Attestation>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SigningRequest {
    /// The state after this entry bears it out.
    pub index: Index,
    pub to: CellId,
    pub summary: ExportSummary,
    pub cut: Cut,
    /// That cell's coordinator, if a player waits. It is sent the signature too.
    pub tell: Option<Contact>,
}
