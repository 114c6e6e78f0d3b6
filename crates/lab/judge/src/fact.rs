//! What the lab observes. Every verdict and figure follows from these facts, and from nothing else.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use api::{Audit, Committed, Outcome, Position, Scene};
use peer::Rare;
use rules::{Action, Ledger};
use serde::{Deserialize, Serialize};
use wire::{ActionId, CellId, ChunkRef, Epoch, Hash, Index, MemberId, PeerId, Tick};

use crate::at::At;
use crate::breakdown::Breakdown;
use crate::hosts::Nat;

/// What was done to a peer's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Life {
    Started,
    /// Asked to say goodbye. `Stopped` follows.
    Leaving,
    Stopped,
    Paused,
    Resumed,
}

/// One cell, as one disk holds it.
#[derive(Clone, Debug)]
pub struct Replica {
    pub member: MemberId,
    pub group: peer::stored::Group,
    /// The size of all the chunks that it needs.
    pub bytes: u64,
    /// Whether they are all there, undamaged.
    pub whole: bool,
}

/// What one peer used in the span that has just ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub span: Duration,
    /// Sent, with IP and UDP headers.
    pub bytes: u64,
    pub packets: u64,
    pub uplink_mbit: f64,
    pub cpu: Option<Duration>,
    /// Proportional set size.
    pub memory_mb: Option<f64>,
    pub stock: Option<Stock>,
    pub household: Household,
}

/// What the rest of a peer's home had of their uplink.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Household {
    /// Of the samples of the router's queue, how many found it empty, and the waits that the others found.
    pub queue_empty: u32,
    pub queue_waits_us: Vec<u32>,
    /// How long somebody was uploading, what they got through, and what the line could have carried meanwhile.
    pub upload_time: Duration,
    pub upload_bytes: u64,
    pub upload_capacity_bytes: f64,
}

impl Household {
    pub fn sample_queue(&mut self, wait: Duration) {
        match u32::try_from(wait.as_micros()).unwrap_or(u32::MAX) {
            0 => self.queue_empty += 1,
            micros => self.queue_waits_us.push(micros),
        }
    }

    /// The share of the line that an upload got, if there was one.
    pub fn upload_share(&self) -> Option<f64> {
        (self.upload_capacity_bytes > 0.0).then(|| self.upload_bytes as f64 / self.upload_capacity_bytes)
    }
}

/// What one peer has piled up. None of it may grow with the age of the world.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stock {
    pub chunk_bytes: u64,
    /// All records that have not been erased: checkpoints and entries.
    pub log_bytes: u64,
    /// Peers in its routing table.
    pub contacts: u32,
}

/// Something that concerns the world, not one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Happening {
    /// A cell of the starting world. Each of its voters holds all its `bytes`.
    Seeded {
        group: Voters,
        bytes: u64,
        ledger: Ledger,
    },
    /// An event of the scenario, to be marked on the plots.
    Mark {
        label: String,
        lasts: Duration,
    },
    /// Players gather in this cell.
    Crowd {
        cell: CellId,
        lasts: Duration,
    },
    Cut {
        id: u64,
        who: Vec<PeerId>,
        kind: CutKind,
    },
    /// Follows that cut: these of its `who` have their whole continent with them.
    ContinentCut {
        id: u64,
        who: Vec<PeerId>,
    },
    Healed {
        id: u64,
    },
    /// From now on this peer's own line is, or is not, under an `upload` or a `stall`.
    Line {
        peer: PeerId,
        troubled: bool,
    },
    /// This peer has the next release from its next start on.
    Installed(PeerId),
    /// Some peer has been given the order to switch to that release's rules.
    Ordered {
        rules: u16,
    },
    /// Where the time of all sightings went.
    Explained(Breakdown),
    /// A cell's contents once the run has settled.
    Audited(Box<Audit>),
    /// The final audit of this cell got no answer.
    AuditFailed(CellId),
    /// A page was asked for through the client API; `intact` if it came, and had this hash.
    PageRead {
        cell: CellId,
        hash: Hash,
        intact: bool,
    },
    /// This befalls the judge's whole machine, in place of whatever did before.
    Outage(Option<Outage>),
    /// The true names of the pages that a cell began with, if it was seeded with stand-ins.
    PagesNamed(CellId, Vec<ChunkRef>),
    /// Follows `Crowd`: its players are called over this span.
    Gathering {
        cell: CellId,
        over: Duration,
    },
    Degraded(PeerId),
    BackupBegan,
    BackedUp(Box<crate::BackedUp>),
}

/// What can befall one machine of several. No scenario orders it: its lab notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outage {
    /// It hears no other machine.
    CutOff,
    Paused,
    /// Its lab and all its peers were killed.
    Down,
}

/// The part of a [`peer::stored::Group`] that decides majorities.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    pub cell: CellId,
    pub index: Index,
    pub voters: Vec<(MemberId, PeerId)>,
}

impl From<peer::stored::Group> for Voters {
    fn from(group: peer::stored::Group) -> Self {
        Self { cell: group.cell, index: group.index, voters: group.voters }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutKind {
    /// Nothing passes between `who` and the rest.
    Both,
    /// Nothing passes between them in one of the two directions.
    OneWay,
    /// Only some pairs are cut.
    Partial,
}

/// One peer's facts, in the order of their times.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tape {
    pub(crate) peer: PeerId,
    /// What its client sent and got.
    pub(crate) client: Vec<(At, ClientFact)>,
    /// What became of its process and its disk.
    pub(crate) host: Vec<(At, HostFact)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ClientFact {
    Life(Life),
    AtHomeIn(Range<u32>),
    Acted {
        id: ActionId,
        due: At,
        action: Box<Action>,
        timed: bool,
    },
    Unsent {
        crossing: bool,
    },
    Subscribed,
    Looked {
        tag: api::Tag,
    },
    Answered {
        id: ActionId,
        outcome: Outcome,
    },
    Viewed(Box<Scene>),
    Shown {
        tag: api::Tag,
        scene: Box<Scene>,
    },
    Resumed(Position),
    Events {
        cell: CellId,
        tick: Tick,
        events: Arc<[Committed]>,
    },
    Marked {
        cell: CellId,
        stale: bool,
    },
    Waiting,
    ToldTooOld,
    Lying(bool),
    Comes(Way),
    /// False when its door vanishes, and true when it can act again.
    HasADoor(bool),
}

/// How a player reaches the world.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Way {
    #[default]
    Native,
    Visitor,
    Blocked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HostFact {
    Life(Life),
    Holds { member: MemberId, group: Box<Voters>, bytes: u64, whole: bool },
    Dropped(CellId),
    Behind(Nat),
    DiskReplaced,
    ClockRate(f64),
    Elected { cell: CellId, epoch: Epoch, handover: bool },
    SteppedDown { cell: CellId, epoch: Epoch },
    Copied(u64),
    Alarm(CellId, api::Trouble),
    Rare(Rare),
    Used(Box<Usage>),
    Lying(bool),
    Lied(CellId, peer::Falsehood),
    Convicted(CellId, PeerId),
    Rebooted { is_set_back: bool },
    HostedCrowd { cell: CellId, sessions: u32, handshakes: u32 },
}
