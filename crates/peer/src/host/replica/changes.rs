//! Which changes of the voters a follower signs.
//!
//! A coordinator chooses them, and a lying one could vote its fellows out, or keys of its own in. So a follower doubts (`vetting`)
//!
//! * the promotion of a peer whose lineage it has not seen, and
//! * where there are recruits, the loss of the fifth voter while that one seems well.

use std::time::Duration;

use group::{Change, Output, Payload, Standing};
use wire::{Chain, Contact, Index, PeerId};

use super::Replica;
use crate::env::Env;
use crate::message::{Message, VettingTalk};
use crate::net::Net;
use crate::sizes::{GROUP_SIZE, SHED_FLOOR};

/// A voter that has run for less may rightly be shed for having gone. It takes that change, and so seconds it to the others.
const JUST_BACK: Duration = Duration::from_secs(5);

impl Replica {
    pub(super) fn doubted_changes(&mut self, env: &mut Env, sender: PeerId, message: &group::Message) -> Vec<Index> {
        let mut doubted = Vec::new();
        for (index, before, change) in self.group.uncertified_changes(message) {
            let (Change::Promote(id) | Change::Demote(id) | Change::Remove(id)) = change else { continue };
            let Some(&member) = before.get(id).filter(|_| !self.depends_on(env, sender)) else { continue };
            let (net, peer) = (&mut env.net, member.contact.id);
            if change == Change::Promote(id) {
                if net.lineage(peer).is_none() && !self.introduced.contains(&peer) {
                    net.ask_lineage(&member.contact);
                    doubted.push(index);
                }
            } else if member.voter
                && before.voters().count() == SHED_FLOOR
                && !net.is_small_world()
                && net.standing(peer) == Standing::Up
                && (peer != net.me.id || net.now - net.booted >= JUST_BACK)
                && !net.is_unfit(peer)
                && !self.group.has_vacated(id)
            {
                net.check(member.contact);
                self.group.ask_if_seated(id);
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
                {
                    self.introduce(net, to, recruit.id);
                }
            }
        }
    }

    /// `member` doubts our entries.
    pub(super) fn introduce_learners(&self, net: &mut Net, member: &Contact) {
        let learners = self.group.config().members.iter().filter(|it| !it.voter);
        learners.for_each(|learner| self.introduce(net, member, learner.contact.id));
    }

    fn introduce(&self, net: &mut Net, to: &Contact, recruit: PeerId) {
        if let Some(chain) = net.lineage(recruit).filter(|_| !net.is_backed_up()).map(|it| it.chain()) {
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
