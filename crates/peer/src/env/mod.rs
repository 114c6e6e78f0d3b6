//! What all parts of a peer share: the network, the disk, and what is known of other cells.

mod alarms;
mod chunks;
mod claims;
mod crowd;
mod disk;
mod feed;
mod feeds;
mod go_betweens;
mod mirror;
mod net;
mod routes;
mod sounding;
mod witnesses;

pub(crate) use chunks::{Chunks, Reader};
pub(crate) use crowd::Company;
pub(crate) use disk::{Disk, PEER_SHELF, Record, Stamp, Waiter};
pub(crate) use feeds::Feeds;
use game::Game;
pub(crate) use go_betweens::GoBetweens;
pub(crate) use mirror::{Batch, Mirror, PARENT_TICKS};
pub(crate) use net::{Net, Peers, Quest, Signal};
pub(crate) use routes::Routes;
pub(crate) use sounding::Sounding;
use wire::{CellId, Planted};

use crate::message::Petition;

pub(crate) struct Env {
    pub game: &'static dyn Game,
    pub net: Net,
    pub disk: Disk,
    pub routes: Routes,
    pub chunks: Chunks,
    pub feeds: Feeds,
    pub alarms: Vec<protocol::Alarm>,
    pub planted: Planted,
}

impl Env {
    /// Sends to whoever is thought to coordinate `cell`. If nobody is, it looks, and [`Signal::Routed`] will follow.
    pub fn petition(&mut self, cell: CellId, petition: Petition) -> bool {
        self.routes.petition(&mut self.net, cell, petition)
    }

    /// A petition to `cell` has gone unanswered.
    pub fn doubt(&mut self, cell: CellId) {
        self.routes.doubt(&mut self.net, cell);
    }
}
