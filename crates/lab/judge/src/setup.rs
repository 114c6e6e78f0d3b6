//! What the judge is told about a run, apart from what happens in it.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub scenario: String,
    pub about: String,
    pub mode: Mode,
    pub seed: u64,
    pub peers: u32,
    pub cells: u32,
    pub cell_kb: u32,
    pub commit: String,
    /// The command that runs this again.
    pub replay: String,
    /// From the end of the warmup to the start of the settling, counted from the start of the run.
    pub timed: Range<Duration>,
    pub expect: Vec<Expect>,
    /// Which part of the players this judge sees, if the run is spread over machines.
    pub share: Option<Share>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Sim,
    Live,
}

/// One line of a scenario's `[expect]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expect {
    /// A path into the report, such as `seen_ms.p99`.
    pub figure: String,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

/// One machine of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub of: u32,
}

/// What the run cost, which is known only at its end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub wall_s: f64,
    pub machines: u32,
    /// The share of the machine's cores that was in use, from 0 to 1.
    pub busy: Option<f64>,
    /// Measures of the lab itself, such as how late its emulator ran. They go into the report under `lab`.
    pub lab: Vec<(String, f64)>,
    pub time_use: crate::TimeUse,
}
