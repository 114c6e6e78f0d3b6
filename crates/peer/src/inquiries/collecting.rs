//! Collecting friends' copies for a successor. Each friend is asked by name, since the cells may have no group left.

use protocol::{Reply, Tag};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Contact, Data, Hash, PeerId};

use super::{Inquiries, Inquiry, Subject, URGENCY};
use crate::Key;
use crate::io::Part;
use crate::message::{ChunkTalk, CopyTalk, Message};
use crate::net::Net;

/// What a shell asks, and what it gets.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Collect {
    /// The contacts of the members who are online.
    Friends,
    /// A [snapshot](crate::backup::Snapshot), with the entries that it does not know to be committed.
    Log(Contact, CellId),
    /// Nothing, if the friend says that it has none.
    Chunk(Contact, Hash),
    /// The same, for a part of its whole folder.
    Part(Contact, Part),
    /// The record of this peer's lineage, if it has one. It has stored none while its admission is unconfirmed.
    Lineage,
    /// How long it has had to find its friends.
    Uptime,
    /// Whether that peer is known to be banned or expelled.
    IsOut(PeerId),
    /// The [`Standings`]. Each new number begins a poll of the peers in reach, which goes on while it is asked about.
    Standings(u64),
    /// The cell and the tick of each of its replicas.
    Clocks(Contact),
    /// The cell's image for this number, which it takes up first. See [`crate::cuts`].
    Cut(CellId, crate::cell::Cut),
    /// The cell's voters who are not known to be down, and whether it has a coordinator.
    Hosts(CellId),
    /// The [`Digests`](crate::backup::Digests) of the cell's voters.
    Digests(CellId, crate::backup::Stretch),
    /// One of a cell's chunks, for a backup. It may wait long for its turn.
    Fetch(CellId, wire::ChunkRef),
    /// True once that friend has heard from the root cell, or from another machine with this peer's key. False while it may yet.
    SignOfLife(Contact),
}

/// Who rules the world and who is out of it.
#[derive(Serialize, Deserialize)]
pub enum Standings {
    Pending,
    /// Nobody has answered who would know.
    Unknown,
    /// As records. The disk may not have them yet.
    Whole(Vec<(Key, Bytes)>),
}

impl Collect {
    pub(super) fn ask(self, net: &mut Net, serial: Tag) {
        match self {
            Self::Friends | Self::Lineage | Self::Uptime | Self::IsOut(_) | Self::Standings(_) => {}
            Self::Cut(..) | Self::Hosts(_) | Self::Digests(..) | Self::Fetch(..) => {}
            Self::Part(friend, part) => net.send(&friend, Message::Copies(CopyTalk::CollectPart { serial, part })),
            Self::Clocks(friend) => net.send(&friend, Message::Copies(CopyTalk::Clocks { serial })),
            Self::SignOfLife(friend) => net.send(&friend, Message::Copies(CopyTalk::SignOfLife { serial })),
            Self::Log(friend, cell) => net.send(&friend, Message::Copies(CopyTalk::Collect { serial, cell })),
            Self::Chunk(friend, hash) => net.send(&friend, Message::Chunk(hash, ChunkTalk::Want { ahead: URGENCY })),
        }
    }
}

impl Inquiries {
    pub fn on_lack(&mut self, net: &mut Net, from: PeerId, hash: Hash) {
        let was_asked = |it: &Collect| matches!(*it, Collect::Chunk(friend, it) if (friend.id, it) == (from, hash));
        let is_it = |it: &mut Inquiry| matches!(&it.subject, Subject::Collect(it) if was_asked(it));
        for Inquiry { client, tag, .. } in self.open.extract_if(.., is_it) {
            net.reply(client, Reply::Read { tag, data: Data::default() });
        }
    }

    pub fn on_collected(&mut self, net: &mut Net, from: PeerId, serial: Tag, data: Bytes) {
        let was_asked = |it: &Collect| match it {
            Collect::Log(to, _) | Collect::Part(to, _) | Collect::Clocks(to) | Collect::SignOfLife(to) => to.id == from,
            _ => false,
        };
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
