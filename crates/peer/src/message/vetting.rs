//! Within a group: a second voter's word on what a follower cannot check by itself.

use serde::{Deserialize, Serialize};
use wire::{CellId, Chain, Epoch, Hash, Index, PeerId, PlayerId, Tick};

use super::Hint;
use crate::cell::{Complaint, Endorsement, Import};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum VettingTalk {
    /// From the coordinator: find out who signs for this cell. It has the `signers` of a certificate that is waiting, if any is.
    Endorse {
        source: CellId,
        hint: Box<Hint>,
        signers: Vec<PeerId>,
    },
    Endorsed(CellId, Box<Endorsement>),
    /// This peer has sent me these entries, and I do not take them on its word.
    Doubt(PeerId, Vec<(Index, Hash)>),
    /// My log has these of them, and my clock says this.
    Opinion(Vec<(Index, Hash)>, Tick),
    /// To the coordinator: the source of this delivery has had no answer from you.
    Overdue(Box<Import>),
    /// The same: this player has complained to me.
    Unanswered(PlayerId, Option<Box<Complaint>>),
    /// To each voter: I have passed a complaint on to this epoch's coordinator, and nothing has come of it.
    Neglects(Epoch),
    /// From the coordinator: the lineage of a peer whom it means to promote.
    Recruit(Chain),
}
