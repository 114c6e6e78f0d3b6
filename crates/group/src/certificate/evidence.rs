//! Collecting a change's signatures, and sending each member the certificates that it lacks.

use serde::{Deserialize, Serialize};
use wire::{Contact, Index, MemberId, Signature};

use super::proof::Step;
use super::{CheckpointCertificate, Link, Proof, Signatures, Standpoint, Statement};
use crate::change::can_go_ahead;
use crate::log::Tip;
use crate::mandate::Mandate;
use crate::message::Body;
use crate::{Change, Configuration, Doubt, Entry, Group, Liveness, Member, Message, Payload, Standing};

/// A member that lacks no more links than this is sent them unasked. One that lacks more has to ask.
const UNASKED: usize = 4;

/// What a message carries beside its body. Most have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// The sender's last certified configuration, if it has yet to apply that.
    pub certified: Option<Index>,
    pub proof: Proof,
    /// With an acknowledgment, for each change in it that has no certificate yet.
    pub signatures: Vec<(Index, Signature)>,
    /// With a snapshot. As a pair settles, it has only the sender's signature.
    pub checkpoint: Option<CheckpointCertificate>,
    pub mandate: Option<Mandate>,
    /// The coordinator's signature on a handover, with the order and with its successor's request for votes.
    pub handover: Option<Signature>,
}

/// What a member remembers of this. None of it is on disk.
#[derive(Default)]
pub(crate) struct Exchange {
    /// The last configuration that each other member has said it believes.
    heard: Vec<(MemberId, Index)>,
    /// The last that each has been sent with an append. Several of those leave before its answer to the first has come.
    shown: Vec<(MemberId, Index)>,
    /// Of changes that are not committed yet.
    signatures: Vec<(Statement, MemberId, Signature)>,
    /// Recruits whose snapshots had only the last links, and members that have caught up without any.
    recruits: Vec<MemberId>,
    /// Whom a proof was last sent to, and from which configuration.
    proved: Option<(MemberId, Index)>,
    /// The last member found to be behind all that could be proved to it.
    beyond_proof: Option<MemberId>,
}

/// A change that is in the log.
pub(crate) struct Logged {
    pub before: Configuration,
    pub change: Change,
    pub after: Configuration,
}

impl Evidence {
    pub fn of(proof: Proof) -> Option<Box<Self>> {
        Some(Box::new(Self { proof, ..Self::default() }))
    }

    pub fn of_votes(mandate: Mandate) -> Box<Self> {
        Box::new(Self { mandate: Some(mandate), ..Self::default() })
    }

    pub fn is_sound(&self) -> bool {
        self.proof.is_sound()
            && self.mandate.as_ref().is_none_or(|it| it.votes.len() <= Configuration::MAX)
            && self.checkpoint.as_ref().is_none_or(CheckpointCertificate::is_sound)
    }
}

impl Exchange {
    pub fn hear(&mut self, member: MemberId, config: Option<Index>) {
        if self.believed_by(member) != config {
            self.beyond_proof.take_if(|it| *it == member);
            self.heard.retain(|&(id, _)| id != member);
            self.heard.drain(..self.heard.len().saturating_sub(Configuration::MAX));
            self.heard.extend(config.map(|config| (member, config)));
        }
    }

    /// A follower hears only from its coordinator, so what it knows of the others would be ever more out of date.
    pub fn forget_all_but(&mut self, coordinator: Option<MemberId>) {
        self.heard.retain(|&(id, _)| Some(id) == coordinator);
        self.beyond_proof = None;
    }

    /// Returns what it had been shown before.
    fn show(&mut self, member: MemberId, config: Index) -> Option<Index> {
        let before = self.shown.extract_if(.., |(id, _)| *id == member).last().map(|(_, before)| before);
        self.shown.drain(..self.shown.len().saturating_sub(Configuration::MAX));
        self.shown.extend((self.believed_by(member) < Some(config)).then_some((member, config)));
        self.shown.is_empty().then(|| self.shown.shrink_to_fit());
        before
    }

    fn believed_by(&self, member: MemberId) -> Option<Index> {
        self.heard.iter().find(|&&(id, _)| id == member).map(|&(_, config)| config)
    }
}

impl Logged {
    fn has_voter(&self, member: MemberId) -> bool {
        [&self.before, &self.after].iter().any(|config| config.get(member).is_some_and(|it| it.voter))
    }
}

impl Group {
    /// The changes that are not applied, in our log up to `through` and then in `entries`.
    pub(crate) fn logged(&self, through: Index, entries: &[Entry]) -> Vec<Logged> {
        let (applied, (first, unstored)) = (self.applied(), self.node.unstored());
        let change = |entry: &Entry| if let Payload::Change(change) = &entry.payload { Some(**change) } else { None };
        let stored = self.node.store().after(applied).take_while(|&(index, _)| index < first);
        let own = stored
            .map(|(index, entry)| (index, change(entry)))
            .chain((first.0..).map(Index).zip(unstored.map(|entry| change(&entry))));
        // Another member names `through`, which may be the greatest number.
        let added = (through.0..u64::MAX).map(|before| Index(before + 1)).zip(entries.iter().map(change));
        let mut logged = Vec::<Logged>::new();
        for (index, change) in own.take_while(|&(index, _)| index <= through).chain(added) {
            let before = logged.last().map_or(self.config(), |last| &last.after);
            if let Some(change) = change.filter(|_| index > applied)
                && let Some(after) = before.after(index, change)
            {
                logged.push(Logged { before: before.clone(), change, after });
            }
        }
        logged
    }

    /// The changes that an acknowledgment must sign. One of an earlier epoch's entry commits nothing, so it signs nothing.
    fn signed_by(&self, message: &Message) -> Vec<Logged> {
        let Body::Appended { index, .. } = message.body else { return Vec::new() };
        let mut logged = self.logged(index, &[]);
        logged.retain(|it| {
            it.after.index > self.certified().index
                && it.has_voter(message.from)
                && self.node.has_entry(Tip { epoch: message.epoch, index })
        });
        logged
    }

    /// Takes the signatures of an acknowledgment. False if one is lacking, so that it must not count.
    pub(super) fn collect_signatures(&mut self, sender: Contact, message: &Message) -> bool {
        let given = message.evidence.as_ref().map_or(&[][..], |it| &it.signatures);
        self.signed_by(message).iter().all(|Logged { before, after, .. }| {
            let statement = Statement::change(before, after, message.epoch);
            let collected = &mut self.exchange.signatures;
            if collected.iter().any(|&(of, by, _)| (of, by) == (statement, message.from)) {
                return true;
            }
            let signature = given.iter().find(|(index, _)| *index == after.index).map(|&(_, signature)| signature);
            let signature =
                signature.filter(|signature| self.signer.verifies(sender.id, message.from, statement, signature));
            collected.drain(..collected.len().saturating_sub(4 * Configuration::MAX));
            collected.extend(signature.map(|signature| (statement, message.from, signature)));
            signature.is_some() || self.chain.is_unsigned(after)
        })
    }

    /// Makes the certificate of each change that this member has just committed. Only a coordinator finds any.
    pub(crate) fn certify_commits(&mut self) {
        if self.node.commit_index() == self.applied() {
            return;
        }
        for Logged { before, change, after } in self.logged(self.node.commit_index(), &[]) {
            if after.index <= self.certified().index {
                continue;
            }
            let epoch = self.committed().epoch;
            let statement = Statement::change(&before, &after, epoch);
            let others = self.exchange.signatures.extract_if(.., |(of, ..)| *of == statement);
            let all = Signatures(
                others
                    .map(|(_, by, signature)| (by, signature))
                    .chain([(self.me, self.signer.sign(self.me, statement))])
                    .collect(),
            );
            self.exchange.signatures.shrink_to_fit();
            match all.just_enough(&before).or(all.just_enough(&after).filter(|_| can_go_ahead(&before, &after))) {
                Some(signatures) => {
                    let link = Link { before: None, index: after.index, change, epoch, signatures };
                    self.extend_chain(Step { before, link, after });
                }
                None => {
                    let is_stored = self.chain.is_unsigned(&after) || self.chain.is_yet_to_begin();
                    debug_assert!(is_stored, "committing a change yields its certificate");
                    self.chain.believe([after]);
                }
            }
        }
    }

    /// Adds what the addressee needs in order to believe a message that is about to leave.
    pub(crate) fn attach_evidence(&mut self, message: &mut Message) {
        let mut evidence = message.evidence.take().map(|it| *it).unwrap_or_default();
        evidence.certified = Some(self.certified().index).filter(|&certified| certified != message.config);
        match self.exchange.believed_by(message.to) {
            _ if !evidence.proof.0.is_empty() => {}
            Some(config) if self.chain.count_after(config) <= UNASKED => {
                let is_append = matches!(message.body, Body::Append { .. } | Body::Checkpoint { .. });
                let shown = is_append.then(|| self.exchange.show(message.to, self.chain.last_link()?)).flatten();
                let known = shown.map_or(config, |shown| shown.max(config));
                evidence.proof = self.chain.links_after(known).for_one_at(known);
            }
            None if message.snapshot().is_some() => {
                let links = self.most_links_that_a_voter_lacks().max(1);
                evidence.proof = self.chain.latest(links);
                let config = &self.node.store().config;
                self.exchange.recruits.retain(|&it| it != message.to && config.get(it).is_some());
                self.exchange.recruits.extend((self.chain.count_after(Index(0)) > links).then_some(message.to));
            }
            _ => {}
        }
        let sign = |it: &Logged| {
            (it.after.index, self.signer.sign(self.me, Statement::change(&it.before, &it.after, message.epoch)))
        };
        // An old disk would go on from a pair that it has signed for, so a liar must not be able to make one up.
        let may_sign = |it: &&Logged| !it.before.depends_on(self.me) || self.believes(&it.before);
        evidence.signatures = self.signed_by(message).iter().filter(may_sign).map(sign).collect();
        evidence.checkpoint = evidence.checkpoint.or_else(|| self.countersign_checkpoint(message));
        evidence.mandate = evidence.mandate.or_else(|| self.votes_for(message));
        evidence.handover = self.signature_of_handover(message);
        message.evidence = (evidence != Evidence::default()).then(|| Box::new(evidence));
    }

    /// A recruit may soon need that voter for a majority, and be the only one left to show it who the members are.
    fn most_links_that_a_voter_lacks(&self) -> usize {
        let others = self.config().voters().filter(|voter| voter.id != self.me && !self.is_vacant(voter.id));
        let earliest = others.map(|voter| self.exchange.believed_by(voter.id).unwrap_or_default()).min();
        earliest.map_or(0, |config| self.chain.count_after(config))
    }

    pub(super) fn owe_chain(&mut self, member: MemberId) {
        if self.chain.last_link().is_some() && !self.exchange.recruits.contains(&member) {
            self.exchange.recruits.push(member);
        }
    }

    /// Recruits that have filled their seats get the rest of the chain, once no copy waits for the uplink.
    pub(crate) fn hand_down_chain(&mut self, peers: &impl Liveness) {
        if self.exchange.recruits.is_empty() || peers.is_copying() {
            return;
        }
        for recruit in std::mem::take(&mut self.exchange.recruits) {
            match (self.contact(recruit), self.exchange.believed_by(recruit)) {
                (Some(contact), Some(_)) => self.prove(contact, recruit, Body::Past, self.chain.latest(usize::MAX)),
                (Some(_), None) => self.exchange.recruits.push(recruit),
                (None, _) => {}
            }
        }
    }

    /// Whether a majority of the voters run, still have their seats, and know of no later configuration. No change is made
    /// without one of them, so whoever says that the group has gone on is not to be believed.
    pub fn has_majority_in_place(&self, peers: &impl Liveness) -> bool {
        let config = self.certified();
        let is_in_place = |voter: &&Member| match voter.id == self.me {
            true => self.doubt() <= Some(Doubt::Unproven),
            false => {
                self.exchange.believed_by(voter.id) == Some(config.index)
                    && peers.standing(voter.contact.id) == Standing::Up
            }
        };
        !self.is_defunct() && !self.is_suspended && config.voters().filter(is_in_place).count() >= config.majority()
    }

    pub(crate) fn prove(&mut self, contact: Contact, to: MemberId, body: Body, proof: Proof) {
        self.outbox.push((contact, Message { evidence: Evidence::of(proof), ..self.envelope(to, self.epoch(), body) }));
    }

    /// A member has ignored a message of ours, for want of certificates.
    pub(super) fn on_unproven(&mut self, sender: Contact, from: &Standpoint) {
        match self.proof_for(from) {
            Some(proof) => {
                self.prove(sender, from.member, Body::Proof, proof);
                // If that proof has failed already, saying the same again at once would never end.
                if self.exchange.proved.replace((from.member, from.config)) != Some((from.member, from.config)) {
                    self.greet(sender.id);
                }
            }
            // It has been away for longer than our chain reaches. It keeps its log, and can be given a new seat.
            None if self.chain.last_link() > Some(from.config) && self.has_certified_checkpoint() => {
                self.note_beyond_proof(from.member)
            }
            None => {}
        }
    }

    pub(super) fn note_beyond_proof(&mut self, member: MemberId) {
        self.exchange.beyond_proof = Some(member);
        if self.node.is_leader() {
            self.on_vacant(member);
        }
    }

    /// Whether it has shown this member that it is too far behind to be brought up to date. A coordinator takes its seat for vacant.
    pub fn is_beyond_proof(&self, member: MemberId) -> bool {
        self.exchange.beyond_proof == Some(member)
    }
}
