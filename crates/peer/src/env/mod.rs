//! What all parts of a peer share: the network, the disk, and what is known of other cells.

mod alarms;
mod backlog;
mod census;
mod chunks;
mod claims;
mod crowd;
mod disk;
mod domains;
mod eras;
mod expulsions;
mod feed;
mod feeds;
mod go_betweens;
mod goodbye;
mod lineages;
mod losses;
mod mirror;
mod net;
mod providers;
mod routes;
mod tellers;
mod witnesses;

pub(crate) use backlog::Backlog;
pub(crate) use census::Census;
pub(crate) use chunks::{Chunks, Reader, Source};
pub(crate) use crowd::Company;
pub(crate) use disk::{Disk, PEER_SHELF, Record, Stamp, Waiter};
#[cfg(test)]
pub(crate) use expulsions::StoredExpulsions;
pub(crate) use expulsions::{Expulsion, ExpulsionId, Expulsions};
pub(crate) use feed::sign_pass;
pub(crate) use feeds::Feeds;
use game::Game;
pub(crate) use go_betweens::GoBetweens;
pub(crate) use goodbye::Goodbye;
pub(crate) use lineages::Lineages;
pub(crate) use mirror::{Batch, Mirror, PARENT_TICKS};
pub(crate) use net::{EXPELLED_COST, Net, Peers, Quest, Signal};
pub(crate) use providers::Providers;
pub(crate) use routes::Routes;
use wire::{Blob, CellId, ChunkRef, Contact, Hash, PeerId, Planted, Secrets};
pub(crate) use witnesses::may_second;

use crate::message::Petition;

pub(crate) struct Env {
    pub game: &'static dyn Game,
    pub net: Net,
    pub disk: Disk,
    pub routes: Routes,
    pub chunks: Chunks,
    pub feeds: Feeds,
    pub alarms: Vec<protocol::Alarm>,
    /// When the next cell without players may be handed to a better coordinator.
    pub empty_handover_at: wire::Time,
    pub secrets: Secrets,
    pub planted: Planted,
}

impl Env {
    pub fn on_chunk_read(&mut self, hash: Hash, contents: Option<Blob>) {
        for cell in self.chunks.on_read(&mut self.net, hash, contents.as_ref()) {
            contents.iter().for_each(|contents| self.feeds.on_attachment_read(&mut self.net, cell, contents.clone()));
        }
    }

    /// Whether `teller` may have these holders dialled for a cell's chunks. It is charged for the strangers among them.
    pub fn may_fetch_from(&mut self, teller: PeerId, cell: CellId, chunks: &[ChunkRef], holders: &[Contact]) -> bool {
        let new = holders.iter().filter(|holder| !self.chunks.copies_from(cell, holder));
        self.chunks.has_all_there_is(cell, chunks) || self.routes.tellers.may_add(&self.net, teller, new)
    }

    /// Sends to whoever is thought to coordinate `cell`. If nobody is, it looks, and [`Signal::Routed`] will follow.
    pub fn petition(&mut self, cell: CellId, petition: Petition) -> bool {
        self.routes.petition(&mut self.net, cell, petition)
    }

    /// A petition to `cell` has gone unanswered.
    pub fn doubt(&mut self, cell: CellId) {
        self.routes.doubt(&mut self.net, cell);
    }
}

#[cfg(test)]
impl Net {
    pub fn of_a_lone_peer() -> Self {
        let (now, identity, rng) = (wire::Time(0), wire::Identity::from_secret([1; 32]), wire::Rng::with_seed(1));
        let me = wire::Contact::new(identity.id(), ([127, 0, 0, 1], 1).into());
        let (world, (quests, signals, effects, lineages, booted_on)) =
            (wire::World::new([0; 32], 1, 1), Default::default());
        let links = link::Links::new(&identity, &world, rules::id(), rng.clone(), now);
        let overlay = overlay::Overlay::new(me.id, Vec::new(), rng.clone(), now);
        Self {
            now,
            booted: now,
            has_returned: false,
            booted_on,
            wall_clock: (now, booted_on),
            lineages,
            me,
            identity,
            world,
            rng,
            links,
            overlay,
            providers: Providers::default(),
            backlog: Backlog::default(),
            census: Census::default(),
            goodbye: None,
            quests,
            signals,
            effects,
        }
    }
}
