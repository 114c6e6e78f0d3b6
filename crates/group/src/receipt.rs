//! Acknowledgments that somebody outside the group can count.
//!
//! An entry is committed once a majority holds it in its own epoch, whether or not its coordinator ever hears of that. A coordinator
//! voids an acknowledgment when it learns that its sender has restarted. An outsider learns nothing, so it counts only those whose
//! senders all knew of the same incarnations. `models/src/restart/receipts.rs` checks this.

use serde::{Deserialize, Serialize};
use wire::{Epoch, Index};

use crate::message::Body;
use crate::{Group, Message};

/// Its sender's disk has the log of this epoch's coordinator up to `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub epoch: Epoch,
    pub config: Index,
    pub index: Index,
    /// A hash of those that the sender knew, if any member has had more than one.
    pub incarnations: Option<[u8; 8]>,
}

impl Receipt {
    /// Whether it counts towards a majority for the entry that the coordinator's `own` is of.
    pub fn covers(&self, own: &Self) -> bool {
        self.up_to(own.index) == *own
    }

    /// What it says of the log up to `index`.
    pub fn up_to(self, index: Index) -> Self {
        Self { index: self.index.min(index), ..self }
    }
}

impl Message {
    /// If it is an acknowledgment. That is true only once the group has put the message out.
    pub fn receipt(&self) -> Option<Receipt> {
        let Body::Appended { index, .. } = self.body else { return None };
        Some(Receipt { epoch: self.epoch, config: self.config, index, incarnations: self.incarnations.digest() })
    }
}

impl Group {
    /// As a [`Receipt`] would name them.
    pub fn known_incarnations(&self) -> Option<[u8; 8]> {
        self.incarnations.digest()
    }

    /// How far a coordinator's own disk has got. `None` while it could not commit by a plain majority of its configuration.
    pub fn own_receipt(&self) -> Option<Receipt> {
        let is_plain = self.is_established() && !self.node.has_pending_change() && !self.may_be_sole_witness();
        let index = is_plain.then(|| self.node.progress(self.me))??.matched;
        Some(Receipt {
            epoch: self.epoch(),
            config: self.config().index,
            index,
            incarnations: self.incarnations.digest(),
        })
    }
}
