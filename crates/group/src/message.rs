//! What members say to each other, and its translation to and from the `raft` crate's messages.

use serde::{Deserialize, Serialize};
use wire::{Contact, Epoch, Hash, Index, MemberId, PeerId, Signature};

use crate::certificate::Evidence;
use crate::history::LogAnchor;
use crate::log::{NUMBER_LIMIT, Tip, epochs_rise};
use crate::mandate::{Backing, Mandate};
use crate::restart::{DiskClaim, Incarnations};
use crate::{Change, Entry, LogSnapshot, Payload, Standpoint, Verdict};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from: MemberId,
    pub(crate) to: MemberId,
    pub(crate) epoch: Epoch,
    /// The index of the sender's configuration, by which a removed member is told from a new one.
    pub(crate) config: Index,
    pub(crate) incarnations: Incarnations,
    pub(crate) anchor: LogAnchor,
    pub(crate) evidence: Option<Box<Evidence>>,
    /// Nobody waits for the entries in it: see [`slack`](crate::slack).
    pub(crate) is_unhurried: bool,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    // Raft's own.
    Append {
        after: Tip,
        entries: Vec<Entry>,
        committed: Index,
    },
    Appended {
        index: Index,
        committed: Index,
    },
    Mismatch {
        index: Index,
        hint: Tip,
        committed: Index,
    },
    Heartbeat {
        committed: Index,
    },
    HeartbeatReply {
        committed: Index,
    },
    RequestVote {
        pre_vote: bool,
        tip: Tip,
        committed: Tip,
    },
    Ballot {
        pre_vote: bool,
        granted: bool,
        committed: Tip,
    },
    Install(Box<LogSnapshot>),

    /// The coordinator proposes nothing after `last`, and `successor` is to stand at once.
    HandOver {
        successor: MemberId,
        last: Index,
        committed: Tip,
        /// The first copies may all have been lost, so whoever hears of it by this one passes it on.
        is_repeat: bool,
    },
    /// Do you coordinate? Answered by a heartbeat or by `NotCoordinating`.
    ProbeCoordinator {
        committed: Tip,
    },
    NotCoordinating,
    /// Your seat is not in the configuration that this message names. It is `seconded` if one teller's word will do.
    Removed {
        seconded: bool,
    },
    /// This peer has no such seat, and never will again, or its replica has halted for want of a sound copy.
    Vacant,
    /// Its replica has halted for want of a mended program, and has a sound log.
    Halted,
    /// This peer keeps the seat, and waits for a snapshot.
    Unfilled,

    // The restart rule.
    Confirm {
        disk: DiskClaim,
    },
    Vouch {
        tip: Tip,
        committed: Tip,
        /// Otherwise the sender's own disk is in doubt, so what its log lacks shows nothing.
        is_witness: bool,
        /// Otherwise the sender has rebooted too, and its disk may have gone back without a trace.
        is_proven: bool,
    },
    Fetch,
    Fetched(Box<LogSnapshot>),
    /// This peer may have lost its replica. Answered by `Fetched`, if the group cannot go on without it.
    Reclaim,

    /// The sender has promised a custodian to take no part. It is only for telling people whom the group lacks.
    Suspended,
    /// It would take that promise back. Answered by `Unbound`, if the receiver has given none and is confirmed.
    Renounce,
    /// With the last configuration that the sender has applied, or a later one in its log that has other voters.
    Unbound {
        config: Index,
    },

    // Certificates.
    /// Your message was ignored, for want of certificates that lead on from here. Answered by `Proof` or `Removed`.
    Unproven(Standpoint),
    /// They are in the evidence.
    Proof,
    /// To a recruit: the evidence has those from before your time.
    Past,
    /// Sign your state at this entry, or with the `verdict`, save it.
    Checkpoint {
        at: Tip,
        verdict: Option<Verdict>,
    },
    CheckpointSigned {
        index: Index,
        hash: Hash,
        signature: Box<Signature>,
    },

    /// You are my standby, or no longer are.
    Standby(bool),

    // Mandates.
    /// They are in the evidence.
    MoreVotes,
    /// This member says that it coordinates. Answered by `Backs`, or by that member with its votes.
    WhoLeads {
        claimant: MemberId,
    },
    Backs {
        backing: Backing,
        end: Tip,
    },
    /// This member's word is ending my epoch.
    UnseatedBy(MemberId),

    /// The sender has taken changes on trust. Answered by `Past`, if there are any certificates.
    WantPast,
}

impl Body {
    /// The entry that it says is committed, if it names its epoch too.
    pub fn committed(&self) -> Option<Tip> {
        match *self {
            Self::RequestVote { committed, .. } | Self::Ballot { committed, .. } => Some(committed),
            _ => self.committed_beside_raft(),
        }
    }

    pub fn set_committed(&mut self, to: Tip) {
        if let Self::RequestVote { committed, .. }
        | Self::Ballot { committed, .. }
        | Self::ProbeCoordinator { committed }
        | Self::Vouch { committed, .. }
        | Self::HandOver { committed, .. }
        | Self::Checkpoint { at: committed, .. } = self
        {
            *committed = to;
        }
    }

    /// As [`committed`](Self::committed), in a message that the `raft` crate does not see.
    pub fn committed_beside_raft(&self) -> Option<Tip> {
        match *self {
            Self::ProbeCoordinator { committed }
            | Self::Vouch { committed, .. }
            | Self::HandOver { committed, .. }
            | Self::Checkpoint { at: committed, .. } => Some(committed),
            _ => None,
        }
    }
}

impl Message {
    pub fn addressee(&self) -> MemberId {
        self.to
    }

    /// The sender's epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The index of the sender's configuration.
    pub fn config(&self) -> Index {
        self.config
    }

    /// The snapshot in this message. Its chunks must be on disk before the message is stepped.
    pub fn snapshot(&self) -> Option<&LogSnapshot> {
        match &self.body {
            Body::Install(snapshot) | Body::Fetched(snapshot) => Some(snapshot),
            _ => None,
        }
    }

    pub(crate) fn mandate(&self) -> Option<&Mandate> {
        self.evidence.as_ref()?.mandate.as_ref()
    }

    /// The entries that it would append.
    pub fn entries(&self) -> &[Entry] {
        if let Body::Append { entries, .. } = &self.body { entries } else { &[] }
    }

    /// The same, each with its index.
    pub fn numbered_entries(&self) -> impl Iterator<Item = (Index, &Entry)> {
        let after = if let Body::Append { after, .. } = &self.body { after.index.0 } else { 0 };
        self.entries().iter().zip(1..).map(move |(entry, nth)| (Index(after.saturating_add(nth)), entry))
    }

    /// For appends that travel together, and carry their common entries once.
    pub fn replace_entries(&mut self, others: Vec<Entry>) {
        if let Body::Append { entries, .. } = &mut self.body {
            *entries = others;
        }
    }

    /// How far it says that the sender's disk has the log.
    pub fn acknowledged(&self) -> Option<Index> {
        if let Body::Appended { index, .. } = self.body { Some(index) } else { None }
    }

    /// Whether its own log puts the member that it speaks as on another peer than `sender`.
    pub fn passes_for_another(&self, sender: PeerId) -> bool {
        let is_other = |id, contact: &Contact| id == self.from && contact.id != sender;
        let admits_other = |entry: &Entry| matches!(&entry.payload, Payload::Change(change) if matches!(&**change, Change::Admit(id, it) if is_other(*id, it)));
        let names_other = |snapshot: &LogSnapshot| {
            snapshot.config.members.iter().any(|it| is_other(it.id, &it.contact))
                || snapshot.entries.iter().any(admits_other)
        };
        self.entries().iter().any(admits_other) || self.snapshot().is_some_and(names_other)
    }

    /// Those of its entries that an earlier coordinator failed to commit. The sender cannot give them up, and commits
    /// nothing until a majority has them. Committed ones count too, if the addressee lacks no more than `lag` of those.
    pub fn inherited(&self, lag: u64) -> impl Iterator<Item = &Entry> {
        let committed = match &self.body {
            Body::Append { after, committed, .. } => committed.0.saturating_sub(after.index.0),
            _ => 0,
        };
        let skipped = if committed > lag { committed as usize } else { 0 };
        self.entries().iter().skip(skipped).filter(|entry| entry.epoch < self.epoch)
    }

    /// The epoch and the commit index of a coordinator that appends.
    pub fn progress(&self) -> Option<(Epoch, Index)> {
        if let Body::Append { committed, .. } = self.body { Some((self.epoch, committed)) } else { None }
    }

    /// Whether it belongs to an election, and so should never wait behind entries.
    pub fn is_urgent(&self) -> bool {
        !matches!(self.body, Body::Append { .. } | Body::Heartbeat { .. } | Body::Removed { .. })
            && !matches!(self.body, Body::Proof | Body::Past | Body::Checkpoint { .. } | Body::CheckpointSigned { .. })
            && self.snapshot().is_none()
    }

    /// Whether its receiver may put off writing its entries.
    pub fn is_unhurried(&self) -> bool {
        self.is_unhurried
    }

    /// Whether it is long, and nothing waits for it.
    pub fn is_bulk(&self) -> bool {
        self.body == Body::Past
    }

    /// Whether its sender has no coordinator, or is not sure of it.
    pub fn seeks_coordinator(&self) -> bool {
        matches!(self.body, Body::RequestVote { .. } | Body::ProbeCoordinator { .. } | Body::Confirm { .. })
    }

    /// Whether only a coordinator would send it.
    pub fn is_of_a_coordinator(&self) -> bool {
        matches!(self.body, Body::Append { .. } | Body::Heartbeat { .. } | Body::Install(_))
    }

    /// Whether the whole cell waits for it, and nothing follows it that would show its loss.
    pub fn is_handover(&self) -> bool {
        matches!(self.body, Body::HandOver { .. })
    }

    /// Whether its sender goes on sending it, so that the transport need not.
    pub fn is_repeated(&self) -> bool {
        matches!(self.body, Body::HandOver { is_repeat: true, .. })
    }

    /// Whether it is the everyday business of replication, which a majority can finish without any one member.
    pub fn is_routine(&self) -> bool {
        match &self.body {
            // A certificate is sent only once.
            Body::Append { entries, .. } => {
                !entries.is_empty() && self.evidence.as_ref().is_none_or(|it| it.proof.0.is_empty())
            }
            // The coordinator asks again for those that it misses.
            body => matches!(body, Body::Appended { .. } | Body::HeartbeatReply { .. } | Body::CheckpointSigned { .. }),
        }
    }

    /// The answer of a peer that has no replica for the addressee, though it may keep a `seat` for it.
    pub fn bounce(&self, seat: bool) -> Option<Self> {
        let body = match (&self.body, seat) {
            (Body::Append { .. } | Body::Heartbeat { .. }, true) => Body::Unfilled,
            (Body::RequestVote { .. } | Body::Confirm { .. }, true) => Body::Unfilled,
            (
                Body::Append { .. } | Body::Heartbeat { .. } | Body::Install(_) | Body::ProbeCoordinator { .. },
                false,
            ) => Body::Vacant,
            (Body::RequestVote { .. } | Body::Confirm { .. } | Body::WhoLeads { .. }, false) => Body::Vacant,
            _ => return None,
        };
        Some(self.answer(body))
    }

    /// The answer of a seat whose log is kept, and does not run. It is not vacant, but nobody may go on following it.
    pub fn answer_asleep(&self) -> Option<Self> {
        matches!(self.body, Body::ProbeCoordinator { .. }).then(|| self.answer(Body::NotCoordinating))
    }

    /// What a peer would answer if it took an empty disk for a member's. Only for the planted bug.
    pub fn answer_from_nothing(&self) -> Option<Self> {
        let nothing = Tip { epoch: Epoch(0), index: Index(0) };
        match &self.body {
            &Body::RequestVote { pre_vote, .. } => {
                Some(self.answer(Body::Ballot { pre_vote, granted: true, committed: nothing }))
            }
            _ => self.bounce(true),
        }
    }

    fn answer(&self, body: Body) -> Self {
        Self {
            from: self.to,
            to: self.from,
            epoch: self.epoch,
            config: self.config,
            incarnations: self.incarnations.clone(),
            anchor: LogAnchor::None,
            evidence: None,
            is_unhurried: false,
            body,
        }
    }

    /// Whether its numbers are such as a member could send. Raft trusts them, and panics on some that are not.
    pub(crate) fn is_sound(&self) -> bool {
        let sound_body = match &self.body {
            Body::Append { after, entries, .. } => {
                after.index.0 < NUMBER_LIMIT && epochs_rise(after.epoch, entries, self.epoch)
            }
            Body::Install(snapshot) | Body::Fetched(snapshot) => {
                snapshot.is_sound() && snapshot.tip().epoch <= self.epoch
            }
            Body::Checkpoint { verdict: Some(Verdict(Some(certificate))), .. } => certificate.is_sound(),
            _ => true,
        };
        sound_body && self.evidence.as_ref().is_none_or(|it| it.is_sound()) && (1..NUMBER_LIMIT).contains(&self.epoch.0)
    }
}
