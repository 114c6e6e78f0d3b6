//! What goes wrong, when, and to whom.

use serde::{Deserialize, Serialize};

use super::table::EventTable;
use super::{Offset, Span};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "EventTable", into = "EventTable")]
pub struct Event {
    /// From the end of the warm-up.
    pub at: Span,
    /// Written `for`. Without it, the event lasts until the run settles.
    pub lasts: Option<Span>,
    pub every: Option<Span>,
    pub until: Option<Span>,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    Logoff {
        who: Who,
        over: Span,
        silent: Option<f64>,
    },
    Login {
        share: f64,
        over: Span,
    },
    Crowd {
        players: u32,
        over: Span,
        actions_per_s: Option<f64>,
        host_uplink_mbit: Option<f64>,
        home_within: Option<Span>,
    },
    Scatter {
        who: Who,
        over: Span,
    },
    Crash {
        who: Who,
        disk: DiskFate,
    },
    Pause {
        who: Who,
    },
    Partition {
        who: Who,
        direction: Direction,
        links: f64,
    },
    Flaky {
        who: Who,
        links: f64,
    },
    Degrade {
        who: Who,
        to: Degradation,
    },
    Upload {
        who: Who,
    },
    Stall {
        who: Who,
    },
    DiskFull {
        who: Who,
    },
    Clock {
        who: Who,
        offset: Offset,
        rate: f64,
    },
    Lie {
        who: Who,
        only: Option<Vec<peer::Falsehood>>,
    },
    Upgrade {
        who: Who,
        over: Span,
    },
    Order,
    Patch,
    Moderate,
    Amend,
    Refound,
    Panic,
    Backup {
        downlink_mbit: f64,
    },
}

/// What a crashed peer finds when it starts again. All but `Kept` are reboots too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskFate {
    #[default]
    Kept,
    UnsyncedLost,
    /// Only the key is left.
    Empty,
    /// As when the run began, or the peer arrived.
    Old,
    /// Flipped bits.
    Corrupt,
}

impl DiskFate {
    /// Whether it may take what had been synced.
    pub fn sets_back(self) -> bool {
        matches!(self, Self::Empty | Self::Old | Self::Corrupt)
    }
}

/// Which packets a partition stops, as seen by those who are cut off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    In,
    Out,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Degradation {
    pub uplink_mbit: Option<f64>,
    pub delay_ms: Option<f64>,
    pub fsync_ms: Option<f64>,
    pub loss: Option<f64>,
    pub duplicate: Option<f64>,
    pub reorder: Option<f64>,
    pub cores: Option<f64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Who {
    pub of: Pool,
    pub cell: Option<CellChoice>,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pool {
    Peers,
    Coordinators,
    Hosts,
    Followers,
    Oldest,
    /// The peer that makes the backups.
    Backup,
    Doors,
    Visitors,
    Region(String),
    Continent(String),
    Line(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellChoice {
    /// The most popular cell is the first.
    Popular(u32),
    /// The latest crowd's.
    Crowd,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Amount {
    Share(f64),
    Count(u32),
    /// The largest minority of the cell's group.
    Minority,
    /// Its smallest majority.
    Majority,
}

/// Borrows a kind's `who` in the way that the kind itself is borrowed.
macro_rules! who_of {
    ($kind:expr) => {
        match $kind {
            Kind::Login { .. }
            | Kind::Crowd { .. }
            | Kind::Order
            | Kind::Patch
            | Kind::Moderate
            | Kind::Amend
            | Kind::Backup { .. }
            | Kind::Refound
            | Kind::Panic => None,
            Kind::Logoff { who, .. }
            | Kind::Scatter { who, .. }
            | Kind::Crash { who, .. }
            | Kind::Upgrade { who, .. }
            | Kind::Lie { who, .. }
            | Kind::Pause { who }
            | Kind::Partition { who, .. }
            | Kind::Flaky { who, .. }
            | Kind::Degrade { who, .. }
            | Kind::Upload { who }
            | Kind::Stall { who }
            | Kind::DiskFull { who }
            | Kind::Clock { who, .. } => Some(who),
        }
    };
}

impl Kind {
    /// As a file writes it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Logoff { .. } => "logoff",
            Self::Login { .. } => "login",
            Self::Crowd { .. } => "crowd",
            Self::Scatter { .. } => "scatter",
            Self::Crash { .. } => "crash",
            Self::Pause { .. } => "pause",
            Self::Partition { .. } => "partition",
            Self::Flaky { .. } => "flaky",
            Self::Degrade { .. } => "degrade",
            Self::Upload { .. } => "upload",
            Self::Stall { .. } => "stall",
            Self::DiskFull { .. } => "disk_full",
            Self::Clock { .. } => "clock",
            Self::Lie { .. } => "lie",
            Self::Upgrade { .. } => "upgrade",
            Self::Order => "order",
            Self::Patch => "patch",
            Self::Moderate => "moderate",
            Self::Amend => "amend",
            Self::Refound => "refound",
            Self::Panic => "panic",
            Self::Backup { .. } => "backup",
        }
    }

    pub fn who(&self) -> Option<&Who> {
        who_of!(self)
    }

    pub fn who_mut(&mut self) -> Option<&mut Who> {
        who_of!(self)
    }
}
