//! A voter's word on what the log has come to, on its way to a player through the coordinator (`feed/agreement.rs`).

use serde::{Deserialize, Serialize};
use wire::{Index, PeerId, PlayerId, Version};

use crate::cell::{AnswerDigest, Events, RequestKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WordTalk {
    /// From a voter to its coordinator: my log comes to this. With a code for each player.
    Events(Events, Vec<(KeyTag, Code)>),
    /// From the coordinator to a watcher, with the index of its configuration.
    Passed(Index, Vec<CodedWord>),
    /// From a watcher to the coordinator: I hold events that too few have borne out.
    Wanted,
    /// The same from a player who is told that an action is saved, and will get no event that shows it.
    WantedOutcome(RequestKey),
    /// From the coordinator to a voter: give your word again, and to this watcher too.
    AskEvents(Option<Listener>),
    /// The same: what came of this request?
    AskOutcome(PlayerId, RequestKey),
    /// The answer, for the player's peer. Its code is of the request and the outcome.
    Outcome(PeerId, RequestKey, Code),
    /// From the coordinator to the player: this voter has answered so.
    PassedOutcome(PeerId, RequestKey, Code),
    /// From a voter to its coordinator: my log gives these answers (`coordinator/answers.rs`).
    Answers(Vec<AnswerDigest>),
    /// From a parent to a child, beside a batch, with the index of the coordinator's configuration.
    Joint(Index, JointWord),
}

/// Whom a code is for. A visitor's peer has only the lent key to check it with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listener {
    pub player: PlayerId,
    pub lent_key: Option<PeerId>,
}

impl Listener {
    pub fn machine(self) -> PeerId {
        self.player.machine(self.lent_key)
    }
}

/// A majority's word on one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JointWord {
    pub voters: Vec<KeyTag>,
    pub version: Version,
    /// For the child and for the players under it: all those voters' codes, [joined](Code::join).
    pub codes: Vec<(KeyTag, Code)>,
}

/// What a voter says with one acknowledgment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Said {
    /// After each of the entries, oldest first.
    pub events: Vec<Events>,
    pub answers: Vec<AnswerDigest>,
}

/// The word of one voter or more on the [`Events`] at `version`, which the watcher works out for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CodedWord {
    pub voters: Vec<KeyTag>,
    pub version: Version,
    /// All of their codes, [joined](Code::join).
    pub code: Code,
}

/// See `net/codes.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Code(pub [u8; 8]);

/// Enough of a key to pick it out from a few dozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyTag([u8; 2]);

impl Code {
    /// The exclusive or of codes under different keys is as hard to forge as any one of them.
    pub fn join(self, other: Self) -> Self {
        Self((u64::from_le_bytes(self.0) ^ u64::from_le_bytes(other.0)).to_le_bytes())
    }
}

impl KeyTag {
    pub fn of(PeerId([first, second, ..]): PeerId) -> Self {
        Self([first, second])
    }
}
