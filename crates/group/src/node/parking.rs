//! Starting the `raft` crate's node, which an idle follower does without.
//!
//! A node takes five kilobytes, mostly to track the other members, and nine replicas in ten are idle followers. All
//! that such a one knows is its log, its epoch, its vote and whom it follows. So it can be *parked*: only those are
//! kept, and a node is made of them again as it is after a restart. That happens by itself at any use of the node
//! but the few questions that [`Node`] answers, so no caller needs to know.

use std::cell::OnceCell;
use std::sync::LazyLock;

use raft::{Config, RawNode, StateRole};
use wire::{Epoch, Index, MemberId};

use super::translation::{member, raft_id};
use crate::LogSnapshot;
use crate::log::{Log, Tip};

/// Appends in flight to one member: a crowd's fifty entries a second, over a bad round trip.
pub(crate) const MAX_IN_FLIGHT: usize = 32;
/// An append for a member that is catching up stays within a short burst on a slow uplink.
const MAX_APPEND_BYTES: u64 = 8 << 10;

pub(crate) enum Node {
    Running(Box<RawNode<Log>>),
    /// With the node that a reader has needed, if one has.
    Parked(Box<Parked>, OnceCell<Box<RawNode<Log>>>),
}

pub(crate) struct Parked {
    me: MemberId,
    log: Log,
    leader: Option<MemberId>,
}

impl Node {
    pub fn new(me: MemberId, snapshot: LogSnapshot, epoch: Epoch, vote: Option<MemberId>) -> Self {
        let log = Log::new(snapshot, epoch, vote);
        Self::Running(Parked { me, log, leader: None }.start())
    }

    /// Frees what an idle member does not need. Nothing is lost, whenever it is called.
    pub fn park(&mut self) {
        match self {
            Self::Parked(_, lent) => drop(lent.take()),
            Self::Running(node) => {
                let (raft, log) = (&node.raft, &node.raft.raft_log);
                let settled = log.persisted == log.last_index() && log.committed == raft.store().applied.0;
                if raft.state == StateRole::Follower && settled && !node.has_ready() {
                    let mut log = raft.store().clone();
                    (log.epoch, log.vote) = (Epoch(raft.term), member(raft.vote));
                    let parked = Parked { me: MemberId(raft.id), log, leader: member(raft.leader_id) };
                    *self = Self::Parked(Box::new(parked), OnceCell::new());
                } else {
                    node.raft.maybe_free_inflight_buffers();
                }
            }
        }
    }

    pub fn anticipate(&self) {
        self.ask(wire::prefetch, |_| ());
    }

    pub fn store(&self) -> &Log {
        self.ask(|node| node.store(), |parked| &parked.log)
    }

    pub fn has_ready(&self) -> bool {
        self.ask(RawNode::has_ready, |_| false)
    }

    pub fn is_leader(&self) -> bool {
        self.ask(|node| node.raft.state == StateRole::Leader, |_| false)
    }

    pub fn is_campaigning(&self) -> bool {
        self.ask(|node| matches!(node.raft.state, StateRole::PreCandidate | StateRole::Candidate), |_| false)
    }

    pub fn epoch(&self) -> Epoch {
        self.ask(|node| Epoch(node.raft.term), |parked| parked.log.epoch)
    }

    pub fn last_index(&self) -> Index {
        self.ask(|node| Index(node.raft.raft_log.last_index()), |parked| parked.log.last())
    }

    pub fn tip(&self) -> Tip {
        let running = |node: &RawNode<Log>| Epoch(node.raft.raft_log.last_term());
        let parked = |Parked { log, .. }: &Parked| log.entry(log.last()).map_or(log.base().epoch, |it| it.epoch);
        Tip { epoch: self.ask(running, parked), index: self.last_index() }
    }

    pub fn vote(&self) -> Option<MemberId> {
        self.ask(|node| member(node.raft.vote), |parked| parked.log.vote)
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.ask(|node| member(node.raft.leader_id), |parked| parked.leader)
    }

    fn ask<'a, T>(&'a self, running: impl FnOnce(&'a RawNode<Log>) -> T, parked: impl FnOnce(&'a Parked) -> T) -> T {
        match self {
            Self::Running(node) => running(node),
            Self::Parked(kept, _) => parked(kept),
        }
    }

    pub(super) fn raw(&self) -> &RawNode<Log> {
        match self {
            Self::Running(node) => node,
            Self::Parked(parked, lent) => lent.get_or_init(|| parked.start()),
        }
    }

    pub(super) fn raw_mut(&mut self) -> &mut RawNode<Log> {
        if let Self::Parked(parked, lent) = self {
            *self = Self::Running(lent.take().unwrap_or_else(|| parked.start()));
        }
        match self {
            Self::Running(node) => node,
            Self::Parked(..) => unreachable!("it has just been started"),
        }
    }
}

impl Parked {
    #[cold]
    fn start(&self) -> Box<RawNode<Log>> {
        static SILENT: LazyLock<slog::Logger> = LazyLock::new(|| slog::Logger::root(slog::Discard, slog::o!()));
        let config = Config {
            id: self.me.0,
            applied: self.log.applied.0,
            max_inflight_msgs: MAX_IN_FLIGHT,
            max_size_per_msg: MAX_APPEND_BYTES,
            // The news that an entry is committed rides on the next one.
            skip_bcast_commit: true,
            pre_vote: true,
            // Raft is never ticked. These only leave its own random generator nothing to choose from.
            heartbeat_tick: 1,
            election_tick: 2,
            min_election_tick: 2,
            max_election_tick: 3,
            ..Config::default()
        };
        let mut node =
            RawNode::new(&config, self.log.clone(), &SILENT).expect("the log was checked, and the settings are fixed");
        node.raft.leader_id = raft_id(self.leader);
        Box::new(node)
    }
}
