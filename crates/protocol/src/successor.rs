//! News of a world that was made from copies of this one.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Hash, PeerId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Successor {
    pub world: Hash,
    /// A member who has not been expelled, as far as this peer knows. All else is on their signed word.
    pub founder: PeerId,
    pub founder_name: String,
    /// In seconds since 1970.
    #[ts(type = "number")]
    pub founded: u64,
    /// When the copies that it was made from were last played in, if they showed that.
    #[ts(type = "number | null")]
    pub last_played: Option<u64>,
    /// What this player would lose by following. A very large world does not say, nor does a rival.
    pub loss: Option<SuccessorLoss>,
    /// It was made from a world that this one succeeds too, so it has nothing that was played here.
    #[serde(default)]
    pub is_rival: bool,
    /// Why it cannot be followed.
    pub obstacle: Option<Obstacle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// It is a rival whose players are told to come here.
    GivesWay,
    /// All who are known to have played there have gone on to another successor.
    Deserted,
}

/// It counts only what this peer has, or has seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct SuccessorLoss {
    /// These have saved events that the successor lacks, so many in all.
    pub cells_ahead: Vec<CellId>,
    #[ts(type = "number")]
    pub events: u64,
    /// In the successor these have lost all that can be carried away.
    pub cells_emptied: Vec<CellId>,
    pub avatar: AvatarFate,
    /// In the successor these have lost chunks.
    #[serde(default)]
    pub cells_incomplete: Vec<CellId>,
    /// More may have been saved in these than this peer knows.
    #[serde(default)]
    pub cells_unsure: Vec<CellId>,
    /// Those to or from this player that it lacks. Null if the news does not say, and chunks may then be lost in any cell.
    pub letters: Option<u32>,
    /// Those in the moderators' inbox that it lacks. Null likewise.
    pub reports: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum AvatarFate {
    /// As it was in those copies.
    Kept,
    EmptyHanded,
    Missing,
}
