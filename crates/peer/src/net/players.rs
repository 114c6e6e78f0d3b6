//! Which player is at which peer.
//!
//! The network knows machines, and a cell knows players. An installed peer has its player's key for an id. A visitor's has an id
//! of its own, which counts for nothing among hosts.

use wire::{Contact, PeerId, PlayerId};

use super::Net;
use crate::message::{BanPage, BanTalk, Message};

impl Net {
    /// This peer's own.
    pub fn player(&self) -> PlayerId {
        self.identity.id()
    }

    /// That of a peer which has been heard.
    pub fn player_at(&self, peer: PeerId) -> PlayerId {
        match peer.is_visitor() {
            false => peer,
            true if peer == self.me.id => self.player(),
            true => self.links.visitor(peer).map_or(peer, |visitor| visitor.player),
        }
    }

    /// A sender as a cell's log names it: by its player's key.
    pub fn as_logged(&self, sender: Contact) -> Contact {
        Contact { id: self.player_at(sender.id), ..sender }
    }

    /// Undoes [`as_logged`](Self::as_logged), for the answer.
    pub fn sender_of(&self, logged: Contact) -> Contact {
        self.links.visitor_at(logged.id, logged.addr).unwrap_or(logged)
    }

    /// A door turns its visitor away as soon as that seems banned. So a visitor gets no ban ahead of its lift.
    pub fn send_ban_pages(&mut self, to: &Contact, mut pages: Vec<BanPage>, is_news: bool) {
        if let Some(lineage) = self.lineage(to.id).filter(|_| to.id.is_visitor()) {
            pages = self.lineages.bans.with_lifts(pages, lineage);
        }
        self.send(to, Message::Bans(BanTalk::Pages { pages, is_news }));
    }
}
