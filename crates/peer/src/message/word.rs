//! A voter's word on what the log has come to, on its way to a player through the coordinator (`feed/agreement.rs`).

use serde::{Deserialize, Serialize};
use wire::{Index, PeerId, PlayerId, Version};

use crate::cell::{Events, RequestKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WordTalk {
    /// From a voter to its coordinator: my log comes to this. With a code for each player.
    Events(Events, Vec<(KeyTag, Code)>),
    /// From the coordinator to a watcher, with the index of its configuration.
    Passed(Index, Vec<CodedWord>),
    /// From a watcher to the coordinator: I hold events that too few have borne out.
    Wanted,
    /// The same from a player who is told that its departure is saved, and does not follow the events that would show it.
    WantedOutcome(RequestKey),
    /// From the coordinator to a voter: give your word again, and to this watcher too.
    AskEvents(Option<PlayerId>),
    /// The same: what came of this request?
    AskOutcome(PlayerId, RequestKey),
    /// The answer. Its code is of the request and the outcome.
    Outcome(PlayerId, RequestKey, Code),
    /// From the coordinator to the player: this voter has answered so.
    PassedOutcome(PeerId, RequestKey, Code),
}

/// The code is of the [`Events`] at `version`, which the watcher works out for itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CodedWord {
    pub voter: KeyTag,
    pub version: Version,
    pub code: Code,
}

/// See `net/codes.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Code(pub [u8; 8]);

/// Enough of a key to pick it out from a few dozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyTag([u8; 2]);

impl KeyTag {
    pub fn of(PeerId([first, second, ..]): PeerId) -> Self {
        Self([first, second])
    }
}
