//! What a peer that runs altered code might say. Only tests and the lab call this.

use wire::{Bytes, Epoch, Index, MemberId};

use crate::certificate::{CheckpointCertificate, Evidence, Link, Signatures, Statement};
use crate::history::LogAnchor;
use crate::log::{Log, Tip};
use crate::mandate::{Backing, End, Mandate};
use crate::message::Body;
use crate::restart::Incarnations;
use crate::{Change, ChunkList, Configuration, Entry, Group, LogSnapshot, Message, Payload, Proof, Signer, Verdict};

/// What a voter might tell a fellow. A place in a log is an epoch and an index.
#[derive(Clone)]
pub enum Lie {
    /// These entries follow that one, and are committed if it says so.
    Append {
        after: (Epoch, Index),
        entries: Vec<Entry>,
        is_committed: bool,
    },
    Install(LogSnapshot),
    /// Its log, as if that had been asked for.
    Fetched(LogSnapshot),
    /// It stands, with a log that ends there.
    Stand {
        end: (Epoch, Index),
        pre_vote: bool,
    },
    /// It votes for the addressee, and does not sign.
    Ballot,
    /// It answers a coordinator from a later epoch.
    Reply,
    Committed((Epoch, Index)),
    /// The coordinator has handed over to it.
    HandOver,
    /// It follows this member, with a floor that is in no log.
    Seconds(MemberId),
    /// Another disk of the addressee has run since.
    Superseded,
    /// This member has restarted so often.
    Restarted(MemberId, u32),
}

/// Each signs as the member that it is, if it is one.
fn signed(signers: &[Signer], config: &Configuration, statement: Statement) -> Signatures {
    let sign = |it: &Signer| config.on_peer(it.peer()).map(|member| (member.id, it.sign(member.id, statement)));
    Signatures(signers.iter().filter_map(sign).collect())
}

impl Proof {
    /// One change at `index`, with the signatures of whoever's keys are at hand.
    pub fn forged(before: &Configuration, index: Index, change: Change, signers: &[Signer]) -> Self {
        let link = before.after(index, change).map(|after| {
            let signatures = signed(signers, before, Statement::change(before, &after, Epoch(1)));
            Link { before: Some(before.clone()), index, change, epoch: Epoch(1), signatures }
        });
        Self(Vec::from_iter(link))
    }
}

impl Group {
    /// This member's lie, as of any epoch.
    pub fn forge(&self, to: MemberId, epoch: Epoch, lie: Lie) -> Message {
        let (tip, nothing) = (|(epoch, index)| Tip { epoch, index }, Tip { epoch: Epoch(0), index: Index(0) });
        let mut incarnations = self.incarnations_now();
        let body = match lie {
            Lie::Append { after, entries, is_committed } => {
                let committed = Index(if is_committed { after.1.0 + entries.len() as u64 } else { 0 });
                Body::Append { after: tip(after), entries, committed }
            }
            Lie::Install(snapshot) => Body::Install(Box::new(snapshot)),
            Lie::Fetched(snapshot) => Body::Fetched(Box::new(snapshot)),
            Lie::Stand { end, pre_vote } => Body::RequestVote { pre_vote, tip: tip(end), committed: nothing },
            Lie::Ballot => Body::Ballot { pre_vote: false, granted: true, committed: nothing },
            Lie::Reply => Body::HeartbeatReply { committed: Index(0) },
            Lie::Committed(place) => Body::ProbeCoordinator { committed: tip(place) },
            Lie::HandOver => {
                Body::HandOver { successor: self.me, last: self.last_index(), committed: nothing, is_repeat: false }
            }
            Lie::Seconds(coordinator) => {
                let floor = End { tip: tip((Epoch(1), Index(1 << 40))), chain: Default::default() };
                Body::Backs { backing: Backing::Followed { coordinator, floor: Some(floor) }, end: nothing }
            }
            Lie::Superseded => {
                incarnations.forge(to, u32::MAX);
                Body::NotCoordinating
            }
            Lie::Restarted(member, count) => {
                incarnations.forge(member, count);
                Body::NotCoordinating
            }
        };
        Message { anchor: LogAnchor::None, incarnations, ..self.envelope(to, epoch, body) }
    }

    /// A coordinator's change, without the roll call that would show a made-up member to be absent.
    pub fn forge_change(&mut self, change: Change) {
        self.node.propose_change(change);
    }

    /// Leave to save this state at the last applied entry, with the signatures of whoever's keys are at hand.
    pub fn forged_verdict(&self, state: &Bytes, chunks: &ChunkList, signers: &[Signer]) -> Verdict {
        let index = self.applied();
        let hash = self.node.store().checkpoint_at(index, state.clone(), chunks.clone()).hash();
        let signatures = signed(signers, self.config(), Statement::Checkpoint(index, hash));
        Verdict(Some(Box::new(CheckpointCertificate { index, hash, signatures })))
    }
}

impl Message {
    /// What a former member that runs altered code might say to another: that it has been removed, or else that the
    /// liar now coordinates. Only for the lab's attacks.
    pub fn forged(to: MemberId, dismissing: bool) -> Self {
        let body = if dismissing { Body::Removed { seconded: true } } else { Body::Heartbeat { committed: Index(0) } };
        Self {
            from: MemberId(1),
            to,
            epoch: Epoch(1 << 40),
            config: Index(1 << 40),
            incarnations: Incarnations::default(),
            anchor: LogAnchor::None,
            evidence: None,
            is_unhurried: false,
            body,
        }
    }

    /// The same liar's snapshot, with or without the claim of a later configuration.
    pub fn forged_snapshot(to: MemberId, snapshot: LogSnapshot, is_later: bool) -> Self {
        let heartbeat = Self::forged(to, false);
        Self {
            config: if is_later { heartbeat.config } else { Index(0) },
            body: Body::Install(Box::new(snapshot)),
            ..heartbeat
        }
    }

    /// The same, as if it had been asked for to fill a lost seat.
    pub fn forged_return(to: MemberId, snapshot: LogSnapshot) -> Self {
        Self { body: Body::Fetched(Box::new(snapshot)), ..Self::forged(to, false) }
    }

    /// The same liar's entry, which follows nothing and is of too early an epoch to be taken.
    pub fn forged_append(to: MemberId) -> Self {
        let (epoch, index) = (Epoch(1), Index(1 << 30));
        let entries = vec![Entry { epoch, payload: Payload::Data(wire::Bytes::new()) }];
        let body = Body::Append { after: Tip { epoch, index }, entries, committed: Index(0) };
        Self { epoch, body, ..Self::forged(to, false) }
    }

    /// The same liar's changes, in a row after the entry at `end`. It says that none is committed.
    pub fn forged_changes(to: MemberId, end: (Epoch, Index), epoch: Epoch, changes: &[Change]) -> Self {
        let entries = changes.iter().map(|&change| Entry { epoch, payload: Payload::Change(Box::new(change)) });
        let after = Tip { epoch: end.0, index: end.1 };
        let body = Body::Append { after, entries: entries.collect(), committed: Index(0) };
        Self { config: Index(0), epoch, body, ..Self::forged(to, false) }
    }

    /// The same liar says that all up to this entry is committed, and claims no later configuration.
    pub fn forged_commit(to: MemberId, committed: Index) -> Self {
        Self { config: Index(0), body: Body::Heartbeat { committed }, ..Self::forged(to, false) }
    }

    /// The same liar coordinates no more.
    pub fn forged_resignation(to: MemberId) -> Self {
        Self { body: Body::NotCoordinating, ..Self::forged(to, false) }
    }

    /// Any of these, in another name and epoch.
    pub fn forged_as(self, from: MemberId, epoch: Epoch) -> Self {
        Self { from, epoch, ..self }
    }

    /// The same liar's claim of another history, without that of a later configuration.
    pub fn forged_fork(to: MemberId) -> Self {
        Self { config: Index(0), anchor: LogAnchor::forged(), ..Self::forged(to, false) }
    }

    /// Any of these with a proof, and the claim of the configuration that it ends in.
    pub fn forged_with(self, proof: Proof) -> Self {
        Self { config: proof.0.last().map_or(self.config, |link| link.index), evidence: Evidence::of(proof), ..self }
    }

    /// The same message, whose snapshot's checkpoint these have signed.
    pub fn forged_by(mut self, signers: &[Signer]) -> Self {
        if let Some(LogSnapshot { checkpoint, config, .. }) = self.snapshot() {
            let (index, hash) = (checkpoint.index, checkpoint.hash());
            let signatures = signed(signers, config, Statement::Checkpoint(index, hash));
            self.evidence.get_or_insert_default().checkpoint = Some(CheckpointCertificate { index, hash, signatures });
        }
        self
    }

    /// The same message with the votes in these ballots. The floor is the end that the first of them names.
    pub fn forged_on(mut self, ballots: &[Message]) -> Self {
        let votes = Vec::from_iter(ballots.iter().filter_map(|it| it.mandate()?.votes.first().copied()));
        self.evidence.get_or_insert_default().mandate = Some(Mandate { floor: votes.first().map(|it| it.end), votes });
        self
    }

    /// The same message, with a floor at the end of this log.
    pub fn forged_floor(mut self, log: &LogSnapshot) -> Self {
        let (tip, log) = (log.tip(), Log::new(log.clone(), Epoch(0), None));
        let mandate = self.evidence.get_or_insert_default().mandate.get_or_insert_default();
        mandate.floor = log.link(tip.index).map(|(_, chain)| End { tip, chain });
        self
    }

    /// A true message, without its signatures and certificates.
    pub fn stripped(self) -> Self {
        Self { evidence: None, ..self }
    }
}
