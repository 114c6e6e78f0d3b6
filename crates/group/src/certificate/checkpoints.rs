//! Agreeing on a checkpoint before any entry is dropped for it.
//!
//! The coordinator calls for one at an entry that it has applied. Each voter works out its own state there, and signs a hash of
//! it. A majority for one hash is the certificate, which goes to all. So whoever has a checkpoint can prove it to a member that is
//! behind, with nobody else online.
//!
//! The same finds a replica that has diverged, be it the coordinator's: the certificate is for another hash than its own.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash, Index, MemberId, Signature, Time};

use super::{Signatures, Statement};
use crate::log::Tip;
use crate::message::Body;
use crate::{ChunkList, Group, Liveness, Output, Standing};

/// A voter that was away, or unconfirmed, has missed the call.
const CALL_AGAIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointCertificate {
    pub index: Index,
    pub hash: Hash,
    pub signatures: Signatures,
}

/// Leave to save a checkpoint. It has no certificate if no majority of the voters agree, so that their logs stay short all the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict(pub(crate) Option<Box<CheckpointCertificate>>);

pub(crate) struct Round {
    at: Tip,
    caller: MemberId,
    own: Option<Hash>,
    verdict: Option<Verdict>,
    /// These two are the caller's.
    answers: Vec<(MemberId, Hash, Signature)>,
    call_at: Time,
}

impl CheckpointCertificate {
    pub fn is_sound(&self) -> bool {
        self.signatures.is_sound()
    }

    pub(super) fn statement(&self) -> Statement {
        Statement::Checkpoint(self.index, self.hash)
    }
}

impl Round {
    fn new(at: Tip, caller: MemberId) -> Box<Self> {
        Box::new(Self { at, caller, own: None, verdict: None, answers: Vec::new(), call_at: Time(0) })
    }

    fn signatures_for(&self, hash: Hash) -> Signatures {
        Signatures(self.answers.iter().filter(|it| it.1 == hash).map(|&(by, _, signature)| (by, signature)).collect())
    }
}

impl Group {
    /// For a coordinator whose log is long enough. It does nothing while a checkpoint of its own is under way.
    pub fn call_for_checkpoint(&mut self, now: Time, peers: &impl Liveness) {
        let at = Tip { epoch: self.epoch(), index: self.applied() };
        let is_free = self.round.as_ref().is_none_or(|round| round.at.epoch != at.epoch);
        if is_free && self.is_established() && at.index > self.checkpoint().index {
            self.round = Some(Round::new(at, self.me));
            self.call_the_silent(now, peers);
        }
    }

    /// Where the owner is to work out its state: for [`sign_checkpoint`](Self::sign_checkpoint), and then for
    /// [`take_verdict`](Self::take_verdict).
    pub fn checkpoint_due(&self) -> Option<Index> {
        let round = self.round.as_ref().filter(|round| round.own.is_none() || round.verdict.is_some())?;
        let is_in_reach = self.checkpoint().index < round.at.index && round.at.index <= self.applied();
        (is_in_reach && !self.is_halted()).then_some(round.at.index)
    }

    /// Takes the owner's state at [`checkpoint_due`](Self::checkpoint_due).
    pub fn sign_checkpoint(&mut self, state: &Bytes, chunks: &ChunkList) {
        let Some(round) = self.round.as_mut().filter(|round| round.own.is_none()) else { return };
        round.own = Some(self.node.store().checkpoint_at(round.at.index, state.clone(), chunks.clone()).hash());
        self.answer_call();
    }

    /// Ends the round, if its outcome is known. There is no verdict for a member that has been outvoted, nor for a
    /// [pair](Self::is_one_of_a_pair) that differs.
    pub fn take_verdict(&mut self) -> Option<Verdict> {
        let round = self.round.take_if(|round| round.own.is_some() && round.verdict.is_some())?;
        match &round.verdict.as_ref()?.0 {
            Some(certificate) if Some(certificate.hash) != round.own => {
                self.outputs.extend(self.is_certified(certificate).then_some(Output::Outvoted));
                return None;
            }
            Some(_) => {}
            None => {
                let other = round.answers.iter().find(|it| Some(it.1) != round.own).map_or(round.caller, |it| it.0);
                self.outputs.extend(self.contact(other).map(|other| Output::Disputed(other.id)));
                if self.is_one_of_a_pair() {
                    return None;
                }
            }
        }
        round.verdict
    }

    /// Such a voter halts on a dispute, and keeps its last agreed checkpoint for a restart to replay. Either of two can stop
    /// the cell anyway. Among more, a coordinator's word that there is a dispute would stop an honest majority.
    pub fn is_one_of_a_pair(&self) -> bool {
        self.config().voters().count() == 2 && self.config().voters().any(|voter| voter.id == self.me)
    }

    pub(crate) fn is_certified(&self, certificate: &CheckpointCertificate) -> bool {
        self.believed().any(|config| certificate.signatures.certify(&self.signer, certificate.statement(), config))
    }

    /// From the coordinator, with the `verdict` once there is one.
    pub(crate) fn on_checkpoint_call(&mut self, caller: MemberId, at: Tip, verdict: Option<Verdict>) {
        let is_amiss = |Verdict(certificate): &Verdict| certificate.as_ref().is_some_and(|it| it.index != at.index);
        // It may have halted on that verdict, and word of that may have come first.
        let has_called = self.round.as_ref().is_some_and(|round| (round.at, round.caller) == (at, caller));
        let is_entitled = self.node.leader() == Some(caller) || has_called && self.is_one_of_a_pair();
        if at.epoch != self.epoch() || !is_entitled || verdict.as_ref().is_some_and(is_amiss) {
            return;
        }
        self.round.take_if(|round| round.at < at);
        if at.index > self.checkpoint().index
            && let round = self.round.get_or_insert_with(|| Round::new(at, caller))
            && round.at == at
        {
            round.verdict = verdict.or(round.verdict.take());
            self.answer_call();
        }
    }

    fn answer_call(&mut self) {
        let Some(&Round { at, caller, own: Some(hash), verdict: None, .. }) = self.round.as_deref() else { return };
        let signature = self.signer.sign(self.me, Statement::Checkpoint(at.index, hash));
        match caller == self.me {
            true => self.count_answer(self.me, hash, signature),
            false => {
                self.tell(caller, Body::CheckpointSigned { index: at.index, hash, signature: Box::new(signature) })
            }
        }
    }

    pub(crate) fn on_checkpoint_signed(&mut self, voter: MemberId, index: Index, hash: Hash, signature: Signature) {
        let is_awaited =
            self.open_round().is_some_and(|it| it.at.index == index && it.answers.iter().all(|it| it.0 != voter));
        let is_theirs =
            |it: wire::Contact| self.signer.verifies(it.id, voter, Statement::Checkpoint(index, hash), &signature);
        if is_awaited && self.contact(voter).is_some_and(is_theirs) {
            self.count_answer(voter, hash, signature);
        }
    }

    fn open_round(&self) -> Option<&Round> {
        let round = self.round.as_deref().filter(|round| round.caller == self.me && round.verdict.is_none())?;
        (round.at.epoch == self.epoch() && self.node.is_leader()).then_some(round)
    }

    fn count_answer(&mut self, voter: MemberId, hash: Hash, signature: Signature) {
        self.round.iter_mut().for_each(|round| round.answers.push((voter, hash, signature)));
        self.conclude_round();
    }

    fn conclude_round(&mut self) {
        let (Some(round), config) = (self.open_round(), self.config()) else { return };
        let votes = |hash| round.signatures_for(hash).of_voters(config).count();
        let Some(hash) = round.answers.iter().map(|it| it.1).max_by_key(|&hash| votes(hash)) else { return };
        let silent = config.voters().filter(|voter| round.answers.iter().all(|it| it.0 != voter.id)).count();
        let (at, signatures) = (round.at, round.signatures_for(hash).just_enough(config));
        if signatures.is_some() || votes(hash) + silent < config.majority() {
            let verdict = Verdict(
                signatures.map(|signatures| Box::new(CheckpointCertificate { index: at.index, hash, signatures })),
            );
            for member in self.others() {
                if self.is_in_touch_with(member) {
                    self.tell_at_once(member, Body::Checkpoint { at, verdict: Some(verdict.clone()) });
                }
            }
            self.round.iter_mut().for_each(|round| round.verdict = Some(verdict.clone()));
        }
    }

    /// One that has acknowledged nothing since the last checkpoint will need a snapshot, which has the certificate too.
    fn is_in_touch_with(&self, member: MemberId) -> bool {
        self.node.progress(member).is_some_and(|it| it.matched > self.checkpoint().index)
    }

    pub(crate) fn next_call(&self) -> Time {
        self.open_round().map_or(Time::NEVER, |round| round.call_at)
    }

    pub(crate) fn call_the_silent(&mut self, now: Time, peers: &impl Liveness) {
        let Some(round) = self.open_round().filter(|round| now >= round.call_at) else { return };
        let silent = self
            .config()
            .voters()
            .filter(|voter| voter.id != self.me && round.answers.iter().all(|it| it.0 != voter.id));
        let silent =
            Vec::from_iter(silent.filter(|it| peers.standing(it.contact.id) != Standing::Down).map(|it| it.id));
        let at = round.at;
        silent.into_iter().for_each(|voter| self.tell_at_once(voter, Body::Checkpoint { at, verdict: None }));
        self.round.iter_mut().for_each(|round| round.call_at = now + CALL_AGAIN + peers.queue());
        // The voters may be fewer by now.
        self.conclude_round();
    }
}
