//! The one module that knows the `raft` crate. Everything that the group needs of it is a method here, in our own types.
//!
//! The crate expects a caller that ticks it and whose disks never go back. Ours does neither, so the methods under
//! "Reaching in" set fields that the crate leaves public but does not mean to be set. They are what to check when it is upgraded.

mod parking;
mod translation;

use raft::eraftpb::{self, ConfChange, ConfChangeType, MessageType};
use raft::{ProgressState, SnapshotStatus, StateRole};
use wire::{Bytes, Epoch, Index, MemberId, encode};

pub(crate) use self::parking::{MAX_IN_FLIGHT, Node};
use self::translation::raft_id;
use crate::log::{Log, Tip};
use crate::message::Body;
use crate::{Change, Configuration, Entry, Message};

/// What a coordinator knows of a member.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// The last entry that it has acknowledged, and the last that it knows to be committed.
    pub matched: Index,
    pub committed: Index,
    /// It is sent entries as they come, and has room for more.
    pub is_streaming: bool,
    /// The checkpoint of a snapshot that it has been sent, and has not answered.
    pub snapshot: Option<Index>,
}

/// Raft's progress since it was last asked.
pub(crate) struct Ready {
    /// For [`Node::on_written`].
    pub number: u64,
    /// They must be put in the log before the node is used again.
    pub entries: Vec<(Index, Entry)>,
    /// A coordinator's, which may leave at once.
    pub prompt: Vec<Outgoing>,
    pub once_written: Vec<Outgoing>,
    /// [`Node::on_applied`] must follow.
    pub committed: Vec<(Index, Entry)>,
}

pub(crate) struct Outgoing {
    pub to: MemberId,
    pub epoch: Epoch,
    /// `None` asks for a snapshot.
    pub body: Option<Body>,
}

/// Looking.
impl Node {
    /// It neither coordinates nor campaigns.
    pub fn is_follower(&self) -> bool {
        self.raw().raft.state == StateRole::Follower
    }

    pub fn committed(&self) -> Tip {
        let (index, epoch) = self.raw().raft.raft_log.commit_info();
        Tip { epoch: Epoch(epoch), index: Index(index) }
    }

    pub fn commit_index(&self) -> Index {
        Index(self.raw().raft.raft_log.committed)
    }

    pub fn has_entry(&self, Tip { epoch, index }: Tip) -> bool {
        self.raw().raft.raft_log.match_term(index.0, epoch.0)
    }

    pub fn is_all_written(&self) -> bool {
        self.raw().raft.raft_log.persisted >= self.last_index().0
    }

    /// The entries that the next [`Ready`] will hand over, and the index of the first.
    pub fn unstored(&self) -> (Index, impl ExactSizeIterator<Item = Entry>) {
        let unstable = &self.raw().raft.raft_log.unstable;
        (Index(unstable.offset), unstable.entries.iter().map(Entry::from_raft))
    }

    pub fn has_pending_change(&self) -> bool {
        self.raw().raft.has_pending_conf()
    }

    pub fn progress(&self, member: MemberId) -> Option<Progress> {
        self.raw().raft.prs().get(member.0).map(|it| Progress {
            matched: Index(it.matched),
            committed: Index(it.committed_index),
            is_streaming: it.state == ProgressState::Replicate && !it.ins.full(),
            snapshot: (it.state == ProgressState::Snapshot).then_some(Index(it.pending_snapshot)),
        })
    }
}

/// Driving it, as it is meant to be.
impl Node {
    pub fn store_mut(&mut self) -> &mut Log {
        self.raw_mut().mut_store()
    }

    pub fn step(&mut self, message: Message) {
        // An error is an answer from a member that has since been removed.
        message.into_raft().map(|message| self.raw_mut().step(message));
    }

    pub fn propose(&mut self, data: Bytes) -> bool {
        self.raw_mut().propose(Vec::new(), data.into()).is_ok()
    }

    pub fn propose_change(&mut self, change: Change) -> bool {
        self.raw_mut().propose_conf_change(encode(&change).into(), ConfChange::default()).is_ok()
    }

    /// Has Raft count by this configuration. It matters only to candidates and coordinators, so a follower may keep
    /// any.
    pub fn count_by(&mut self, config: &Configuration) {
        let tracker = self.raw().raft.prs();
        let counted = |id: u64| tracker.get(id).map(|_| tracker.conf().voters().contains(id));
        let amiss = config.members.iter().filter(|member| counted(member.id.0) != Some(member.voter));
        let kind = |voter| if voter { ConfChangeType::AddNode } else { ConfChangeType::AddLearnerNode };
        let mut steps: Vec<_> = amiss.map(|member| (kind(member.voter), member.id.0)).collect();
        let gone = tracker.iter().filter(|(id, _)| config.get(MemberId(**id)).is_none());
        steps.extend(gone.map(|(id, _)| (ConfChangeType::RemoveNode, *id)));
        // Additions come first, so that there is always a voter.
        steps.sort_by_key(|&(kind, id)| (kind != ConfChangeType::AddNode, id));
        for (change_type, node_id) in steps {
            let step = ConfChange { change_type, node_id, ..Default::default() };
            self.raw_mut().apply_conf_change(&step).expect("each step changes one member, and leaves a voter");
        }
    }

    pub fn campaign(&mut self) {
        self.raw_mut().campaign().expect("a campaign can always be begun");
    }

    /// The same without a pre-vote.
    pub fn campaign_at_once(&mut self) {
        let raft = &self.raw().raft;
        let (to, term, msg_type) = (raft.id, raft.term, MessageType::MsgTimeoutNow);
        let order = eraftpb::Message { to, term, msg_type, ..Default::default() };
        self.raw_mut().raft.step(order).expect("a follower takes an order of its own epoch");
    }

    pub fn heartbeat_all(&mut self) {
        self.raw_mut().ping();
    }

    /// How many appends may be on their way to `member`.
    pub fn set_window(&mut self, member: MemberId, window: usize) {
        self.raw_mut().raft.adjust_max_inflight_msgs(member.0, window);
    }

    /// Takes a full window of appends for lost. Raft would free only one of them for each heartbeat.
    pub fn reopen_window(&mut self, member: MemberId) {
        if self.raw().raft.prs().get(member.0).is_some_and(|progress| progress.ins.full()) {
            self.raw_mut().report_unreachable(member.0);
        }
    }

    pub fn give_up_snapshot(&mut self, member: MemberId) {
        self.raw_mut().report_snapshot(member.0, SnapshotStatus::Failure);
    }

    pub fn take_ready(&mut self) -> Ready {
        let entries = |all: &[eraftpb::Entry]| all.iter().map(|it| (Index(it.index), Entry::from_raft(it))).collect();
        let outgoing = |message: eraftpb::Message| {
            let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
            let body = if is_snapshot { None } else { Some(Body::from_raft(&message)?) };
            Some(Outgoing { to: MemberId(message.to), epoch: Epoch(message.term), body })
        };
        let mut raw = self.raw_mut().ready();
        let ready = Ready {
            number: raw.number(),
            entries: entries(raw.entries()),
            prompt: raw.take_messages().into_iter().filter_map(outgoing).collect(),
            once_written: raw.take_persisted_messages().into_iter().filter_map(outgoing).collect(),
            committed: entries(raw.committed_entries()),
        };
        self.raw_mut().advance_append_async(raw);
        ready
    }

    pub fn on_applied(&mut self) {
        self.raw_mut().advance_apply();
    }

    pub fn on_written(&mut self, ready: u64) {
        self.raw_mut().on_persist_ready(ready);
    }
}

/// Reaching in.
impl Node {
    pub fn become_follower(&mut self, epoch: Epoch, leader: Option<MemberId>) {
        self.raw_mut().raft.become_follower(epoch.0, raft_id(leader));
    }

    pub fn set_leader(&mut self, leader: Option<MemberId>) {
        self.raw_mut().raft.leader_id = raft_id(leader);
    }

    /// While there is one, nothing is proposed.
    pub fn set_successor(&mut self, successor: Option<MemberId>) {
        self.raw_mut().raft.lead_transferee = successor.map(|successor| successor.0);
    }

    /// Proposes a change even during a handover, or while the last is being applied, when Raft takes that for pending.
    pub fn force_change(&mut self, change: Change) {
        let raft = &mut self.raw_mut().raft;
        (raft.pending_conf_index, raft.lead_transferee) = (0, None);
        self.propose_change(change);
    }

    /// Votes for nobody else in this epoch.
    pub fn abstain(&mut self) {
        let raft = &mut self.raw_mut().raft;
        raft.vote = raft.id;
    }

    pub fn drop_unsent(&mut self) {
        self.raw_mut().raft.msgs.clear();
    }

    /// Returns whether that is news, of an entry that this member has.
    pub fn learn_committed(&mut self, Tip { epoch, index }: Tip) -> bool {
        let raft = &mut self.raw_mut().raft;
        raft.state != StateRole::Leader && epoch.0 > 0 && raft.raft_log.maybe_commit(index.0, epoch.0)
    }

    /// Lets the next entry go to the members whose first answer is still awaited.
    pub fn resume_probes(&mut self) {
        self.raw_mut().raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
    }

    /// Forgets all that `member` has acknowledged.
    pub fn forget_progress(&mut self, member: MemberId) {
        let next = self.last_index().next();
        self.with_progress(member, |progress| {
            (progress.matched, progress.committed_index) = (0, 0);
            progress.become_probe();
            progress.next_idx = next.0;
        });
    }

    /// Forgets how much `member` knows to be committed.
    pub fn forget_commit_index(&mut self, member: MemberId) {
        self.with_progress(member, |progress| progress.committed_index = 0);
    }

    /// Sends `member` nothing until it has answered a snapshot. Returns whether it is a member.
    pub fn await_snapshot(&mut self, member: MemberId) -> bool {
        let checkpoint = self.store().checkpoint.index;
        self.with_progress(member, |progress| progress.become_snapshot(checkpoint.0))
    }

    /// Fills in the entry that Raft has just appended for a new coordinator.
    pub fn set_opening(&mut self, opening: [u8; 8]) {
        let (opening, raft) = (encode(&opening), &mut self.raw_mut().raft);
        let epoch = raft.term;
        let Some(index) = raft.raft_log.unstable.entries.iter().find(|it| it.term == epoch).map(|it| it.index) else {
            return;
        };
        let is_opening = |entry: &&mut eraftpb::Entry| (entry.index, entry.term) == (index, epoch);
        let draw = |entry: &mut eraftpb::Entry| entry.context = opening.clone();
        raft.raft_log.unstable.entries.iter_mut().filter(is_opening).for_each(draw);
        raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut()).filter(is_opening).for_each(draw);
    }

    /// Only for the planted bug.
    pub fn commit_without_majority(&mut self) {
        let log = &mut self.raw_mut().raft.raft_log;
        log.commit_to(log.persisted);
    }

    fn with_progress(&mut self, member: MemberId, change: impl FnOnce(&mut raft::Progress)) -> bool {
        self.raw_mut().raft.mut_prs().get_mut(member.0).map(change).is_some()
    }
}
