//! What all parts of a peer share: the network, the disk, and what is known of other cells.

mod altered;

use game::Game;
use wire::{Blob, Bytes, CellId, ChunkRef, Contact, Hash, Order, PeerId, Planted, Secrets};

pub(crate) use self::altered::{Alterations, Altered};
use crate::chunks::Chunks;
use crate::disk::{Disk, Record};
use crate::feed::{Feeds, WithReceipt};
use crate::message::{CellRequest, Draft, Drafted};
use crate::net::{Net, Signal};
use crate::routes::Routes;
use crate::serials::OwnSerial;

pub(crate) struct Env {
    pub game: &'static dyn Game,
    pub net: Net,
    pub disk: Disk,
    pub serial: OwnSerial,
    pub routes: Routes,
    pub chunks: Chunks,
    pub feeds: Feeds,
    pub alarms: Vec<protocol::Alarm>,
    /// When the next cell without players may be handed to a better coordinator.
    pub empty_handover_at: wire::Time,
    pub secrets: Secrets,
    pub planted: Planted,
    pub alterations: Alterations,
}

impl Env {
    /// Keeps an encoded table of providers, if it is the world's and is still wanted.
    pub fn take_providers(&mut self, encoded: Bytes) {
        if self.net.take_providers(&encoded) {
            self.disk.put_casually(Record::Providers, encoded);
            self.disk.hurry();
        }
    }

    /// Keeps what is later in a genuine order, and passes that on. Returns whether anything was.
    pub fn take_order(&mut self, order: Order) -> bool {
        let is_news = self.net.orders.take(&self.net.world, order);
        if let Some(latest) = self.net.orders.latest().filter(|_| is_news) {
            self.disk.put_casually(Record::Order, wire::encode(latest));
            self.disk.hurry();
            self.net.lineages.set_staff(latest.staff());
            self.net.spread_order();
            self.net.signals.push_back(Signal::Ordered);
        }
        is_news
    }

    pub fn on_chunk_read(&mut self, hash: Hash, contents: Option<Blob>) {
        for cell in self.chunks.on_read(&mut self.net, hash, contents.as_ref()) {
            contents.iter().for_each(|contents| self.feeds.on_attachment_read(&mut self.net, cell, contents.clone()));
        }
    }

    pub fn on_receipt(&mut self, from: Contact, cell: CellId, receipt: group::Receipt, with: WithReceipt) {
        // A traveller may know only an earlier configuration, whose receipts would never come.
        if let WithReceipt::Draft(Draft { content: Drafted::Reply(reply, _), .. }) = &with
            && self.routes.is_voter(&self.net, cell, from.id)
        {
            self.routes.learn(&mut self.net, cell, from, reply.hint.clone());
        }
        if let Some(hint) = self.routes.vouched(self.net.now, cell) {
            self.feeds.on_receipt(&mut self.net, (cell, hint), from, (receipt, with), self.planted);
        }
    }

    /// Whether `teller` may have these holders dialled for a cell's chunks. It is charged for the strangers among them.
    pub fn may_fetch_from(&mut self, teller: PeerId, cell: CellId, chunks: &[ChunkRef], holders: &[Contact]) -> bool {
        let new = holders.iter().filter(|holder| !self.chunks.copies_from(cell, holder));
        self.chunks.has_all_there_is(cell, chunks) || self.routes.tellers.may_add(&self.net, teller, new)
    }

    /// Sends to whoever is thought to coordinate `cell`. If nobody is, it looks, and `Signal::Routed` will follow.
    pub fn request(&mut self, cell: CellId, request: CellRequest) -> bool {
        self.routes.request(&mut self.net, cell, request)
    }

    /// A request to `cell` has gone unanswered.
    pub fn doubt(&mut self, cell: CellId) {
        self.routes.doubt(&mut self.net, cell);
    }
}
