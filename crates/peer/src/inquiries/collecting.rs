//! Collecting friends' replicas for a successor. Each friend is asked by name, since the cells may have no group left.

use protocol::{Reply, Tag};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Contact, Data, Hash, PeerId, encode};

use super::{Inquiries, Inquiry, Subject, URGENCY};
use crate::ClientId;
use crate::cell::tree;
use crate::friends::is_online;
use crate::message::{ChunkTalk, CopyTalk, Message};
use crate::net::Net;

/// What a shell asks, and what it gets.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Collect {
    /// The contacts of the members who are online.
    Friends,
    /// The cell and the [tip](crate::backup::Tip) of each of its replicas.
    Tips(Contact),
    /// A [snapshot](crate::backup::Snapshot), with the entries that it does not know to be committed.
    Log(Contact, CellId),
    Chunk(Contact, Hash),
}

impl Collect {
    pub(super) fn ask(self, net: &mut Net, serial: Tag) {
        match self {
            Self::Friends => {}
            Self::Tips(friend) => net.send(&friend, Message::Copies(CopyTalk::Collect { serial, cell: None })),
            Self::Log(friend, cell) => {
                net.send(&friend, Message::Copies(CopyTalk::Collect { serial, cell: Some(cell) }))
            }
            Self::Chunk(friend, hash) => net.send(&friend, Message::Chunk(hash, ChunkTalk::Want { ahead: URGENCY })),
        }
    }
}

impl Inquiries {
    pub fn collect(&mut self, net: &mut Net, client: ClientId, tag: Tag, what: Collect) {
        if what != Collect::Friends {
            return self.begin(net, client, tag, tree::ROOT, Subject::Collect(Box::new(what)));
        }
        let mut friends = net.overlay.contacts();
        friends.retain(|it| is_online(net, it.id) && net.lineages.is_admitted(it.id));
        net.reply(client, Reply::Read { tag, data: Data(encode(&friends)) });
    }

    pub fn on_collected(&mut self, net: &mut Net, from: PeerId, serial: Tag, data: Bytes) {
        let was_asked =
            |it: &Collect| matches!(it, Collect::Tips(friend) | Collect::Log(friend, _) if friend.id == from);
        let is_it =
            |it: &mut Inquiry| it.serial == serial && matches!(&it.subject, Subject::Collect(it) if was_asked(it));
        for Inquiry { client, tag, .. } in self.open.extract_if(.., is_it) {
            net.reply(client, Reply::Read { tag, data: Data(data.clone()) });
        }
    }
}

impl Subject {
    pub(super) fn chunk(&self) -> Option<Hash> {
        match self {
            Self::Chunk(hash) => Some(*hash),
            Self::Collect(what) if let Collect::Chunk(_, hash) = **what => Some(hash),
            _ => None,
        }
    }
}
