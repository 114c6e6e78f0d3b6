//! The whole world's figures, as any one peer can gather them. `docs/RUNNING-A-WORLD.md` tells it for founders.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::CellId;

use crate::Refusal;

/// The sum of what the peers that are online say of themselves. Whatever counts events is of the minute before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, TS)]
pub struct Overview {
    /// How long ago the oldest part was counted.
    pub age_ms: u32,
    /// The share of the world that has answered, from 0 to 1. Nothing is added for the rest.
    pub coverage: f64,
    pub peers: u32,
    /// Peers whose player can act.
    pub playing: u32,
    /// Peers whose player has been unable to for eight seconds or more.
    pub stalled: u32,
    /// The map is cut into squares of so many cells a side.
    pub area_side: u32,
    /// The players in each square that has any, by its north-west cell.
    pub areas: Vec<PlayerCount>,
    /// The cells with most players, the fullest first.
    pub busiest: Vec<PlayerCount>,
    /// Cells that have a working coordinator.
    pub working: u32,
    /// Cells that save nothing, by the word of a voter, or because none of their voters has answered.
    pub frozen: CellList,
    /// Whether `frozen` has the latter. That takes full coverage, and a voter of every parent cell.
    #[serde(default)]
    pub counts_offline_cells: bool,
    /// Cells that one more loss would freeze, and in a large world all that are down to seven voters.
    pub endangered: CellList,
    /// In a successor: the cells that have yet to be born from the backup that its founder keeps.
    #[serde(default)]
    pub on_backup: u32,
    /// From a player's action until its peer knew that it was saved. Crossings are timed apart.
    pub actions: Timings,
    pub crossings: Timings,
    /// From a peer's start until its player could act.
    pub joins: Timings,
    pub refusals: Vec<RefusalCount>,
    /// Actions whose outcome was unknown.
    pub unknown: u32,
    /// The latest first.
    pub releases: Vec<ReleaseCount>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct PlayerCount {
    pub cell: CellId,
    pub players: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct CellList {
    pub count: u32,
    /// All of them, unless they are many thousands.
    pub cells: Vec<CellId>,
}

/// How often something happened, and how long it took, to within 5%. The times are zero if it never did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Timings {
    pub count: u32,
    pub p50_ms: u32,
    pub p90_ms: u32,
    pub p99_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct RefusalCount {
    pub why: Refusal,
    pub actions: u32,
}

/// How many peers run a program with these latest rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct ReleaseCount {
    pub rules: u16,
    pub peers: u32,
}
