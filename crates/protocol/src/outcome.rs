use game::Breach;
use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Version};

/// How an action ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
#[ts(concrete(B = ()))]
pub enum Outcome<B = Breach> {
    /// A majority of the cell's group has it on disk. Its event has this version.
    Saved { cell: CellId, version: Version },
    /// The cell considered it and it changed nothing.
    AgainstRules {
        #[ts(type = "Breach")]
        why: B,
    },
    /// It certainly was not saved.
    Refused { why: Refusal },
    /// It may have been saved, and may yet be. Retry with the same id to find out.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the cell cannot reach a majority of its hosts; try again when it is no longer stale")]
    NoMajority,
    #[error("too many actions are waiting, or a host's disk has no room for this; slow down and try again")]
    Overloaded,
    #[error("the cell that you were going to does not answer; you are still where you were")]
    DestinationUnavailable,
    #[error("the cell that you were going to is full; you are still where you were")]
    DestinationFull,
    #[error("your avatar is not in play yet; try again once you can see its cell")]
    NotInPlay,
    #[error("this key has logged in somewhere else; restart this peer to play here again")]
    PlayingElsewhere,
    #[error("this id is another request's, or too far from the last; act again with one just above `last_action`")]
    IdTaken,
    #[error("you had left the cell that this was meant for")]
    LeftTheCell,
    #[error("this world has gone on to a later release; start that on the same folder, and you have lost nothing")]
    TooOld,
    #[error("that comes with a later release, whose rules this cell has not taken up yet")]
    TooNew,
    #[error("you are on probation, and can do that once a moderator has approved of you")]
    OnProbation,
    #[error("that is longer than any action may be")]
    TooLong,
    #[error("this got through only after a later action of yours; act again if you still want it")]
    Overtaken,
    #[error("that met a bug in the game's rules, and changed nothing")]
    Bug,
}
