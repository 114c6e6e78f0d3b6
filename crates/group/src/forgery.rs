//! What a peer that runs altered code might say. Only tests and the lab call this.

use wire::{Bytes, Epoch, Index, MemberId};

use crate::certificate::{CheckpointCertificate, Evidence, Link, Signatures, Statement};
use crate::history::LogAnchor;
use crate::log::Tip;
use crate::message::Body;
use crate::restart::Incarnations;
use crate::{Change, ChunkList, Configuration, Entry, Group, LogSnapshot, Message, Payload, Proof, Signer, Verdict};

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

    /// A true message, without its signatures and certificates.
    pub fn stripped(self) -> Self {
        Self { evidence: None, ..self }
    }
}
