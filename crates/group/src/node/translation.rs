//! Our entries, messages and log, in the `raft` crate's types. None of those is ever sent or stored.

use raft::eraftpb::{self, ConfState, EntryType, MessageType, Snapshot};
use raft::{GetEntriesContext, INVALID_ID, RaftState, Storage, StorageError};
use wire::{Epoch, Index, MemberId, decode, encode};

use crate::log::{Log, Tip};
use crate::message::Body;
use crate::{Entry, Message, Payload};

pub(super) fn raft_id(member: Option<MemberId>) -> u64 {
    member.map_or(INVALID_ID, |member| member.0)
}

pub(super) fn member(id: u64) -> Option<MemberId> {
    (id != INVALID_ID).then_some(MemberId(id))
}

impl Entry {
    pub(super) fn to_raft(&self, index: u64) -> eraftpb::Entry {
        let mut entry = eraftpb::Entry { index, term: self.epoch.0, ..Default::default() };
        match &self.payload {
            Payload::Data(data) => entry.data = data.clone(),
            // The change rides in the context, so that no bytes from the network reach a protobuf parser.
            Payload::Change(change) => (entry.entry_type, entry.context) = (EntryType::EntryConfChange, encode(change)),
            Payload::Opening(drawn) => entry.context = encode(drawn),
        }
        entry
    }

    pub(super) fn from_raft(entry: &eraftpb::Entry) -> Self {
        let payload = match entry.entry_type {
            EntryType::EntryNormal if let Some(&drawn) = entry.context.first_chunk() => Payload::Opening(drawn),
            EntryType::EntryNormal => Payload::Data(entry.data.clone()),
            _ => Payload::Change(decode(&entry.context).expect("we encoded the change ourselves")),
        };
        Self { epoch: Epoch(entry.term), payload }
    }
}

impl Message {
    /// `None` unless it is one of Raft's own.
    pub(super) fn into_raft(self) -> Option<eraftpb::Message> {
        let mut m = eraftpb::Message { from: self.from.0, to: self.to.0, term: self.epoch.0, ..Default::default() };
        m.msg_type = match self.body {
            Body::Append { after, entries, committed } => {
                (m.index, m.log_term, m.commit) = (after.index.0, after.epoch.0, committed.0);
                m.entries = (after.index.0 + 1..).zip(&entries).map(|(index, entry)| entry.to_raft(index)).collect();
                MessageType::MsgAppend
            }
            Body::Appended { index, committed } => {
                (m.index, m.commit) = (index.0, committed.0);
                MessageType::MsgAppendResponse
            }
            Body::Mismatch { index, hint, committed } => {
                (m.index, m.commit) = (index.0, committed.0);
                (m.reject, m.reject_hint, m.log_term) = (true, hint.index.0, hint.epoch.0);
                MessageType::MsgAppendResponse
            }
            Body::Heartbeat { committed } => {
                m.commit = committed.0;
                MessageType::MsgHeartbeat
            }
            Body::HeartbeatReply { committed } => {
                m.commit = committed.0;
                MessageType::MsgHeartbeatResponse
            }
            Body::RequestVote { pre_vote, tip, committed } => {
                (m.index, m.log_term) = (tip.index.0, tip.epoch.0);
                (m.commit, m.commit_term) = (committed.index.0, committed.epoch.0);
                if pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Body::Ballot { pre_vote, granted, committed } => {
                (m.reject, m.commit, m.commit_term) = (!granted, committed.index.0, committed.epoch.0);
                if pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            _ => return None,
        };
        Some(m)
    }
}

impl Body {
    /// `None` for a snapshot, which needs the log, for an order to take over, which `handover` gives itself,
    /// and for the kinds that we never cause.
    pub(super) fn from_raft(m: &eraftpb::Message) -> Option<Self> {
        let tip = |index, term| Tip { epoch: Epoch(term), index: Index(index) };
        let (index, committed) = (Index(m.index), Index(m.commit));
        Some(match m.msg_type {
            MessageType::MsgAppend => {
                let entries = m.entries.iter().map(Entry::from_raft).collect();
                Self::Append { after: tip(m.index, m.log_term), entries, committed }
            }
            MessageType::MsgAppendResponse if m.reject => {
                Self::Mismatch { index, hint: tip(m.reject_hint, m.log_term), committed }
            }
            MessageType::MsgAppendResponse => Self::Appended { index, committed },
            MessageType::MsgHeartbeat => Self::Heartbeat { committed },
            MessageType::MsgHeartbeatResponse => Self::HeartbeatReply { committed },
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => Self::RequestVote {
                pre_vote: m.msg_type == MessageType::MsgRequestPreVote,
                tip: tip(m.index, m.log_term),
                committed: tip(m.commit, m.commit_term),
            },
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => Self::Ballot {
                pre_vote: m.msg_type == MessageType::MsgRequestPreVoteResponse,
                granted: !m.reject,
                committed: tip(m.commit, m.commit_term),
            },
            _ => return None,
        })
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let ids = |voter| self.config.members.iter().filter(move |m| m.voter == voter).map(|m| m.id.0);
        let (term, vote) = (self.epoch.0, raft_id(self.vote));
        let start = eraftpb::HardState { term, vote, commit: self.applied.0, ..Default::default() };
        Ok(RaftState::new(start, ConfState::from((ids(true), ids(false)))))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base().index.0 {
            return Err(StorageError::Compacted.into());
        }
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let mut found = Vec::new();
        for (index, entry) in self.after(Index(low - 1)).take((high - low) as usize) {
            let size = entry.size() as u64;
            if size > room && !found.is_empty() {
                break;
            }
            room = room.saturating_sub(size);
            found.push(entry.to_raft(index.0));
        }
        Ok(found)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = if index < self.base().index.0 { StorageError::Compacted } else { StorageError::Unavailable };
        self.link(Index(index)).map(|(epoch, _)| epoch.0).ok_or(missing.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().0)
    }

    /// Only a token: a [`LogSnapshot`](crate::LogSnapshot) is sent in its place.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.checkpoint.index.0;
        snapshot.mut_metadata().term = self.checkpoint.epoch.0;
        Ok(snapshot)
    }
}
