//! Subscribing to a cell's events, and passing them on.

use group::Receipt;
use serde::{Deserialize, Serialize};
use wire::{Bytes, Contact, Epoch, Hash, Index, Signature, Tick, Version};

use super::{Said, SessionReply, WordTalk};
use crate::cell::{AnswerDigest, Events};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FeedTalk {
    /// From the coordinator: take your events from `parent`, and, as a `relay`, pass them on.
    Assign {
        epoch: Epoch,
        parent: Contact,
        relay: bool,
        /// The coordinator's signature on this place, for a parent that is a relay. The coordinator knows its own children.
        pass: Option<Box<Signature>>,
    },
    /// Send me what follows this version, or a snapshot, and the attachment unless it is this one.
    Subscribe {
        have: Option<Version>,
        attachment: Option<Hash>,
        relay: bool,
        pass: Option<Box<Signature>>,
    },
    Renew,
    Unsubscribe,
    /// With events, the coordinator says how far it has committed.
    Batch(SealedBatch, Option<(Epoch, Index)>),
    /// `proof` is the signed batch that ends with these `events`. A coordinator needs none.
    Snapshot {
        events: Events,
        tick: Tick,
        view: Bytes,
        proof: Option<SealedBatch>,
    },
    /// In the body.
    Attachment,
    /// From the coordinator: what follows from an entry that is on its own disk. It counts once a majority has sent receipts.
    Draft(Receipt, Draft),
    /// From the coordinator to a voter: these watchers get drafts.
    Watchers(Vec<Contact>),
    /// The same: send them your receipt, once your disk has this entry. Add the share only if you know of just these incarnations.
    Notify(Epoch, Index, Option<KeyShare>, Option<[u8; 8]>),
    /// From a voter to a watcher, with what its log has come to.
    Receipt(Receipt, Vec<(Index, KeyShare)>, Said),
    Word(WordTalk),
    /// From a relay: a clock further up the tree gains on its own, so the ticks that it passes on may hide a growing delay.
    ClockGains,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    /// How many voters make a majority. The coordinator knows that at first hand, and a watcher's route may not.
    pub majority: u8,
    pub content: Drafted,
}

/// What a coordinator will say once an entry is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Drafted {
    Batch(Bytes),
    /// To a relay.
    Locked(Bytes, Box<LockedSignature>),
    /// To the traveller whom the entry takes in.
    Reply(Box<SessionReply>, AnswerDigest),
}

/// An encoded batch of events, signed by its coordinator if it may pass through other hands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SealedBatch {
    pub batch: Bytes,
    pub signature: Option<Signature>,
}

/// A batch's signature, under a key that a majority's [`KeyShare`]s give: see `feed/locks.rs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LockedSignature(pub Signature);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct KeyShare {
    /// Its voter's, in the configuration.
    pub place: u8,
    pub value: u64,
}
