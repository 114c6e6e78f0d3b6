//! What the director tells a run to do, and the little that it needs to ask.

use std::time::Duration;

use wire::CellId;

use crate::scenario::DiskFate;
use crate::{Conditions, Cut, CutId, PeerNo};

/// From SIGTERM to SIGKILL, unless a scenario says otherwise.
pub const GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Start the peer's process. It needs the `inviter`'s invite if it is new, or its disk has lost its contacts.
    Start {
        peer: PeerNo,
        arrival: Arrival,
        inviter: PeerNo,
    },
    /// SIGTERM. [`Order::Vanish`] follows after the scenario's grace.
    Terminate(PeerNo),
    /// SIGKILL, if it still runs: it has left. Its disk is needed again only if [`Scenario::has_returns`].
    ///
    /// [`Scenario::has_returns`]: crate::Scenario::has_returns
    Vanish(PeerNo),
    /// SIGKILL, if it still runs, and then do this to its disk. A start always follows.
    Crash {
        peer: PeerNo,
        disk: DiskFate,
    },
    /// From its next start on, the peer runs the next release.
    Install(PeerNo),
    /// Give the peer the founder's order to switch to the next release's rules.
    Switch(PeerNo),
    /// Give it her patch of the catalog. A later one has a higher number.
    Patch {
        peer: PeerNo,
        number: u32,
    },
    /// The peer, which is not running, gets another address. Only `sim` can do that.
    Move(PeerNo),
    Pause(PeerNo),
    Resume(PeerNo),
    /// These replace the peer's conditions, and outlast its process.
    Condition {
        peer: PeerNo,
        conditions: Conditions,
    },
    Cut(Cut),
    Mend(CutId),
    /// The player goes to this crowd and stays, or with `None` is free again. This outlasts a crash.
    Gather {
        peer: PeerNo,
        crowd: Option<Crowd>,
    },
    /// The scenario's event with this index begins, perhaps once more. A crowd's comes with its cell.
    Began {
        event: usize,
        crowd: Option<CellId>,
    },
    /// The player leaves its crowd, and sails to its haunt.
    GoHome(PeerNo),
    /// A `degrade` has just changed these peers' conditions.
    Degraded(Vec<PeerNo>),
    /// Back the world up through this peer, again after each crash, until one has ended.
    BackUp(PeerNo),
    /// The crowd in this cell is over.
    Dispersed(CellId),
    /// Every fault has just been healed. From now on nobody acts or leaves.
    Settle,
}

impl Order {
    /// The one peer that this is done to, if it is.
    pub fn peer(&self) -> Option<PeerNo> {
        match *self {
            Self::Start { peer, .. }
            | Self::Terminate(peer)
            | Self::Vanish(peer)
            | Self::Crash { peer, .. }
            | Self::Install(peer)
            | Self::Switch(peer)
            | Self::Patch { peer, .. }
            | Self::Move(peer)
            | Self::Pause(peer)
            | Self::GoHome(peer)
            | Self::BackUp(peer)
            | Self::Resume(peer)
            | Self::Condition { peer, .. }
            | Self::Gather { peer, .. } => Some(peer),
            Self::Cut(_)
            | Self::Mend(_)
            | Self::Began { .. }
            | Self::Degraded(_)
            | Self::Dispersed(_)
            | Self::Settle => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// Begins a world that is not seeded.
    Founder,
    New,
    /// An earlier peer, with its key and disk.
    Returning,
    /// After a crash.
    Restarted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Crowd {
    pub cell: CellId,
    pub actions_per_s: f64,
}

/// A cell's group, as far as the run knows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    pub coordinator: Option<PeerNo>,
    pub voters: Vec<PeerNo>,
}

/// The only things that a schedule depends on besides the seed. They are asked only for a `who` of coordinators,
/// hosts or followers, and for a crowd's hosts.
pub trait Groups {
    /// The cells that have players in them.
    fn occupied(&self) -> Vec<CellId>;
    fn group(&self, cell: CellId) -> Group;
}

/// For reading a schedule before there is a world.
pub struct NoGroups;

impl Groups for NoGroups {
    fn occupied(&self) -> Vec<CellId> {
        Vec::new()
    }

    fn group(&self, _: CellId) -> Group {
        Group::default()
    }
}
