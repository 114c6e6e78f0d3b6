//! Whom a member hears, and what it takes for committed.
//!
//! * Only a member of a believed configuration is heard.
//! * A change is taken for committed only with its certificate, and so is a dismissal.
//! * A snapshot's state is taken only with its checkpoint's certificate, or our own signature. Without that its entries may still be of use.
//!
//! [`stored_logs`](super::stored_logs) has the exceptions.

use wire::{Contact, Index, PeerId};

use super::Proof;
use super::Standpoint;
use crate::history::{LogAnchor, Relation};
use crate::log::Tip;
use crate::message::Body;
use crate::{Entry, Group, LogSnapshot, Message, Notable, Output, Payload};

impl Group {
    /// Takes the certificates that come with a message, and returns whether the rest of it may be acted on.
    /// [`step`](Self::step) does this too. The owner calls it first for a snapshot, so as to fetch no chunks for a false one.
    pub fn screen(&mut self, sender: Contact, message: &mut Message) -> bool {
        if message.to != self.me || message.from == self.me || !message.is_sound() {
            return false;
        }
        if self.passes_for_another(sender.id, message) {
            return false;
        }
        // Before all else, since even who is a member differs between two histories.
        match self.relation_to(message) {
            Relation::Compatible => {}
            Relation::Irrelevant => return false,
            Relation::TooOld => {
                self.note_beyond_proof(message.from);
                return false;
            }
            Relation::Forked => {
                self.outputs.push(Output::Forked(sender));
                return false;
            }
        }
        message.evidence.iter().for_each(|evidence| self.take_proof(&evidence.proof));
        if self.passes_for_another(sender.id, message) || self.is_from_an_earlier_era(message) {
            return false;
        }
        if self.contact(message.from).is_none() && !self.trust_newcomer(sender, message) {
            self.turn_away(sender, message);
            return false;
        }
        self.hear(message);
        match &message.body {
            Body::Unproven(from) if from.member == message.from => self.on_unproven(sender, from),
            Body::Proof => message.evidence.iter().for_each(|evidence| self.take_skipped(&evidence.proof)),
            Body::WantPast => self.owe_chain(message.from),
            Body::Unproven(_) | Body::Past => {}
            _ => return self.is_borne_out_by_certificates(sender, message),
        }
        false
    }

    fn passes_for_another(&self, sender: PeerId, message: &Message) -> bool {
        self.contact(message.from).is_some_and(|member| member.id != sender) || message.passes_for_another(sender)
    }

    /// The sender has been removed, or says that it has joined since.
    fn turn_away(&mut self, sender: Contact, message: &Message) {
        if message.config > self.certified().index {
            return self.ask_for_proof(sender, message);
        }
        let proof = match &message.body {
            Body::Unproven(from) => self.proof_for(from),
            // Not an append, which may be of another history for all that its anchor shows. A heartbeat will follow.
            Body::RequestVote { .. }
            | Body::ProbeCoordinator { .. }
            | Body::Confirm { .. }
            | Body::Heartbeat { .. } => {
                self.note(Notable::RemovedMemberReturned);
                Some(Proof::default())
            }
            _ => None,
        };
        proof.into_iter().for_each(|proof| self.prove(sender, message.from, self.dismissal(), proof));
    }

    fn hear(&mut self, message: &Message) {
        // The answer of a peer that has no replica only repeats our own configuration.
        let has_replica = message.anchor != LogAnchor::None;
        let certified = message.evidence.as_ref().and_then(|it| it.certified).unwrap_or(message.config);
        self.exchange.hear(message.from, has_replica.then_some(certified));
        if let Some(evidence) =
            message.evidence.as_ref().filter(|_| message.body == Body::Past || message.snapshot().is_some())
        {
            self.take_past(&evidence.proof);
        }
    }

    /// Not in answer to the very proof that was asked for, or the two might go on for ever.
    fn ask_for_proof(&mut self, sender: Contact, message: &Message) {
        let is_answer = message.evidence.as_ref().is_some_and(|it| !it.proof.0.is_empty())
            && matches!(message.body, Body::Proof | Body::Removed { .. });
        if !is_answer && !matches!(message.body, Body::Unproven(_)) {
            self.outbox.push((sender, self.envelope(message.from, self.epoch(), Body::Unproven(self.standpoint()))));
        }
    }

    /// A frozen group makes no later checkpoint, so the signers of the one that it has must be found. So must those of an entry.
    pub fn ask_for_skipped(&mut self, sender: Contact, message: &Message) {
        if self.has_skipped() {
            let applied = Body::Unproven(Standpoint::of(self.me, self.config()));
            self.outbox.push((sender, self.envelope(message.from, self.epoch(), applied)));
        }
    }

    fn is_borne_out_by_certificates(&mut self, sender: Contact, message: &mut Message) -> bool {
        let is_beyond = message.config > self.certified().index && !self.chain.has_unsigned(message.config);
        if let Body::Removed { .. } = message.body {
            if is_beyond && !self.is_dismissed() {
                self.on_disclaimer(message.from, self.epoch());
                self.ask_for_proof(sender, message);
            }
            return self.is_dismissed();
        }
        if self.chain.is_yet_to_begin() || !is_beyond && self.commits_only_what_is_certified(message) {
            if !self.keep_own_state_unless_certified(message) {
                self.ask_for_skipped(sender, message);
                return false;
            }
            return !self.node.is_leader() || message.epoch != self.epoch() || self.collect_signatures(sender, message);
        }
        let theirs = message.evidence.as_ref().and_then(|it| it.certified).unwrap_or(message.config);
        if theirs.max(message.config) > self.certified().index {
            self.ask_for_proof(sender, message);
        } else if matches!(message.body, Body::Append { .. } | Body::Heartbeat { .. }) && self.doubt().is_none() {
            // Our chain has skipped these changes, so the log must skip them too.
            self.tell(message.from, Body::Unfilled);
        }
        // A vote does not depend on what the candidate knows to be committed, so an election need not wait for the proof.
        let (Body::RequestVote { committed, .. }
        | Body::Ballot { committed, .. }
        | Body::ProbeCoordinator { committed }) = &mut message.body
        else {
            return false;
        };
        *committed = self.committed();
        true
    }

    fn commits_only_what_is_certified(&self, message: &Message) -> bool {
        let is_current = message.epoch >= self.epoch();
        let (through, entries, committed): (_, &[Entry], _) = match &message.body {
            Body::Append { after, entries, committed } if is_current && self.node.has_entry(*after) => {
                (after.index, entries, *committed)
            }
            Body::Heartbeat { committed } if is_current => (self.last_index(), &[], *committed),
            Body::Install(snapshot) | Body::Fetched(snapshot) => return self.believes_configuration_of(snapshot),
            body => match body.committed().filter(|&it| self.node.has_entry(it)) {
                Some(committed) => (self.last_index(), &[], committed.index),
                None => return true,
            },
        };
        // One that is certified shows all before it to be committed.
        self.logged(through, entries)
            .iter()
            .rfind(|it| it.after.index <= committed)
            .is_none_or(|it| self.believes(&it.after))
    }

    pub(super) fn believes(&self, config: &crate::Configuration) -> bool {
        self.believed().any(|it| it == config) || self.chain.is_unsigned(config)
    }

    fn believes_configuration_of(&self, snapshot: &LogSnapshot) -> bool {
        let config = &snapshot.config;
        let mut committed = (snapshot.checkpoint.index.0 + 1..).map(Index).zip(snapshot.history());
        let has_later = committed.any(|(index, entry)| {
            matches!(&entry.payload, Payload::Change(it) if index > config.index && config.after(index, **it).is_some())
        });
        snapshot.committed <= self.applied() || self.believes(config) && !has_later
    }

    /// Puts our own checkpoint under a snapshot's entries, unless its own is certified. False if they do not reach back to our log.
    fn keep_own_state_unless_certified(&self, message: &mut Message) -> bool {
        let (Body::Install(snapshot) | Body::Fetched(snapshot)) = &mut message.body else { return true };
        let certificate = message.evidence.as_ref().and_then(|it| it.checkpoint.as_ref());
        let (theirs, ours) = (&snapshot.checkpoint, self.checkpoint());
        if theirs == ours || snapshot.tip().index < self.applied() {
            return true;
        }
        let is_proven = |it| self.is_certified(it) || self.has_signed_later_checkpoint(it);
        if theirs.index >= ours.index && certificate.is_some_and(|it| it.hash == theirs.hash() && is_proven(it)) {
            return true;
        }
        let shared = theirs.index.max(self.applied());
        if shared > self.applied() && !self.node.has_entry(Tip { epoch: theirs.epoch, index: theirs.index }) {
            return self.chain.lacks_first_checkpoint();
        }
        let LogSnapshot { checkpoint, mut entries, .. } = self.snapshot();
        entries.truncate((shared.0 - checkpoint.index.0) as usize);
        entries.extend(snapshot.entries.drain((shared.0 - snapshot.checkpoint.index.0) as usize..));
        let (committed, config) = (snapshot.committed, snapshot.config.clone());
        **snapshot = self.keeping_what_is_committed(LogSnapshot { checkpoint, entries, committed, config });
        message.is_sound()
    }
}
