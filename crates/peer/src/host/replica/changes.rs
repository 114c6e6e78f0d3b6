//! Which changes of the voters a follower signs.
//!
//! A coordinator chooses them, and a lying one could vote its fellows out, or keys of its own in. So a follower doubts (`vetting`)
//!
//! * the promotion of a peer whose lineage it has not seen, and
//! * where there are recruits, the loss of the fifth voter while that one seems well.
//!
//! An honest coordinator may know more than its followers. So they take a change once a second voter has proposed it too, since
//! one of those two is honest.

use std::time::Duration;

use group::{Change, Output, Payload, Standing};
use wire::{Chain, Contact, Index, PeerId, Time};

use super::Replica;
use crate::env::Env;
use crate::message::{Message, VettingTalk};
use crate::net::Net;
use crate::sizes::{GROUP_SIZE, SHED_FLOOR};

/// A voter that has run for less may rightly be shed for having gone. It takes that change, and so seconds it to the others.
const JUST_BACK: Duration = Duration::from_secs(5);
/// Several elections, even once they have grown rare.
const PROPOSAL_LASTS: Duration = Duration::from_secs(60);

/// The last doubted change of each voter that has proposed one.
#[derive(Default)]
pub(super) struct Proposals(Vec<Proposal>);

struct Proposal {
    by: PeerId,
    change: Change,
    at: Time,
}

impl Proposals {
    /// Returns whether another has proposed the same.
    fn add(&mut self, now: Time, by: PeerId, change: Change) -> bool {
        // Either takes the vote.
        let change = if let Change::Remove(member) = change { Change::Demote(member) } else { change };
        self.0.retain(|it| it.by != by && now - it.at < PROPOSAL_LASTS);
        let is_second = self.0.iter().any(|it| it.change == change);
        self.0.push(Proposal { by, change, at: now });
        is_second
    }
}

impl Replica {
    pub(super) fn doubted_changes(&mut self, env: &mut Env, sender: PeerId, message: &group::Message) -> Vec<Index> {
        let mut doubted = Vec::new();
        for (index, before, change) in self.group.uncertified_changes(message) {
            let (Change::Promote(id) | Change::Demote(id) | Change::Remove(id)) = change else { continue };
            // A promotion waits for the yield, and so for its warning, wherever one can come.
            let is_unchecked = if change == Change::Promote(id) && self.group.certified().on_peer(sender).is_some() {
                self.vetting.yields_to(env.net.now, sender)
            } else {
                self.depends_on(env, sender)
            };
            let Some(&member) = before.get(id).filter(|_| !is_unchecked) else { continue };
            let (net, peer) = (&mut env.net, member.contact.id);
            if change == Change::Promote(id) {
                if net.lineage(peer).is_some() || self.introduced.contains(&peer) {
                    continue;
                }
                net.ask_lineage(&member.contact);
            } else if member.voter
                && before.voters().count() == SHED_FLOOR
                && !net.is_small_world()
                && net.standing(peer) == Standing::Up
                && (peer != net.me.id || net.now - net.booted >= JUST_BACK)
                && !net.is_unfit(peer)
                && !self.group.has_vacated(id)
                && !self.group.is_beyond_proof(id)
            {
                net.check(member.contact);
                self.group.ask_if_seated(id);
            } else {
                continue;
            }
            let is_voter = before.on_peer(sender).is_some_and(|it| it.voter);
            if !is_voter || !self.proposals.add(net.now, sender, change) {
                doubted.push(index);
            }
        }
        doubted
    }

    /// At the coordinator. A recruit's lineage goes with its admission, so that its promotion waits for no handshake.
    pub(super) fn introduce_recruits(&self, net: &mut Net, outputs: &[Output]) {
        for output in outputs {
            let Output::Send(to, message) = output else { continue };
            for (_, entry) in message.numbered_entries().filter(|&(index, _)| index > self.group.applied()) {
                if let Payload::Change(change) = &entry.payload
                    && let Change::Admit(_, recruit) = **change
                    && !net.is_backed_up()
                {
                    self.introduce(net, to, recruit.id);
                }
            }
        }
    }

    /// `member` doubts our entries. Nothing commits behind a doubted promotion, so that lineage goes out even on a full line.
    pub(super) fn introduce_learners(&self, net: &mut Net, member: &Contact) {
        let is_promoted = |id| {
            let promotion = Payload::Change(Box::new(Change::Promote(id)));
            self.group.entries_after(self.group.applied()).any(|(_, entry)| entry.payload == promotion)
        };
        let has_room = !net.is_backed_up();
        let learners = self.group.config().members.iter().filter(|it| !it.voter && (has_room || is_promoted(it.id)));
        learners.for_each(|learner| self.introduce(net, member, learner.contact.id));
    }

    fn introduce(&self, net: &mut Net, to: &Contact, recruit: PeerId) {
        if let Some(chain) = net.lineage(recruit).map(|it| it.chain()) {
            net.send(to, Message::Vetting(self.cell, VettingTalk::Recruit(chain)));
        }
    }

    /// It is not taken for that peer's lineage, since it may be one that the peer has replaced.
    pub(super) fn on_introduced(&mut self, net: &Net, chain: &Chain) {
        if let Some(recruit) = chain.verify(&net.world).map(|it| it.peer()).filter(|&it| net.lineage(it).is_none()) {
            let config = self.group.config();
            self.introduced.retain(|&it| it != recruit && config.on_peer(it).is_none_or(|it| !it.voter));
            self.introduced.truncate(GROUP_SIZE - 1);
            self.introduced.insert(0, recruit);
            self.introduced.shrink_to_fit();
        }
    }
}
