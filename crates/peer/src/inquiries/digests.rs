//! Asking a cell's hosts for the digest of a stretch of its log, so that no copy rests on one host's word.

use std::collections::BTreeMap;

use group::Standing;
use protocol::{Reply, Tag};
use wire::{CellId, Contact, Data, PeerId, encode};

use super::{Inquiries, Inquiry, Subject};
use crate::backup::{Digest, Digests, Stretch};
use crate::message::{CopyTalk, Message};
use crate::net::Net;

#[derive(PartialEq)]
pub(crate) struct Digesting {
    stretch: Stretch,
    /// Each host that was asked, and whether it has answered.
    hosts: BTreeMap<PeerId, bool>,
    given: Vec<Digest>,
}

impl Digesting {
    pub fn of(stretch: Stretch) -> Self {
        Self { stretch, hosts: BTreeMap::new(), given: Vec::new() }
    }

    pub(super) fn ask(&mut self, net: &mut Net, cell: CellId, serial: Tag, voters: &[Contact]) {
        for voter in voters {
            if net.standing(voter.id) != Standing::Down && !*self.hosts.entry(voter.id).or_default() {
                net.send(voter, Message::Copies(CopyTalk::Digest { serial, cell, stretch: self.stretch }));
            }
        }
    }

    fn is_settled(&self) -> bool {
        let is_seconded = |digest: &Digest| self.given.iter().filter(|it| *it == digest).count() > 1;
        self.hosts.values().all(|&has_answered| has_answered)
            || self.given.iter().any(|it| it.end == self.stretch.end && is_seconded(it))
    }

    fn reply(self, tag: Tag) -> Reply {
        Reply::Read { tag, data: Data(encode(&Digests { hosts: self.hosts.len(), given: self.given })) }
    }
}

impl Inquiries {
    pub fn on_digest(&mut self, net: &mut Net, from: PeerId, serial: Tag, digest: Option<Digest>) {
        let Some(inquiry) = self.open.iter_mut().find(|it| it.serial == serial) else { return };
        if let Subject::Digests(digesting) = &mut inquiry.subject
            && let Some(has_answered @ false) = digesting.hosts.get_mut(&from)
        {
            *has_answered = true;
            digesting.given.extend(digest);
            self.answer_with_digests(net);
        }
    }

    /// A host that is silent is asked twice, and then the others' answers are all there is.
    pub(super) fn answer_with_digests(&mut self, net: &mut Net) {
        let now = net.now;
        let is_over = |it: &mut Inquiry| {
            matches!(&it.subject, Subject::Digests(digesting)
                if !digesting.hosts.is_empty() && (digesting.is_settled() || it.tries > 1 && now >= it.next))
        };
        for Inquiry { client, tag, subject, .. } in self.open.extract_if(.., is_over) {
            if let Subject::Digests(digesting) = subject {
                net.reply(client, digesting.reply(tag));
            }
        }
    }
}
