//! What the shell needs in order to announce this peer, and to search for others.

use overlay::Key;
use wire::{CellId, HostName};

use crate::Peer;
use crate::discovery::Outlook;
use crate::net::Net;

/// How many peers speak for a connected world, whatever its size. So its load on the DHT does not grow with it.
const ANNOUNCERS: usize = 3;

impl Peer {
    /// Has others remember this peer by a name as well as by its address.
    pub fn set_host_name(&mut self, host: Option<HostName>) {
        self.host_names.own = host;
    }

    /// An earlier world, whose peers the shell should look for too, so that they hear of this one.
    pub fn sought_ancestor(&self) -> Option<wire::World> {
        self.announcer.as_ref()?.sought(&self.env.net)
    }

    /// How many are in its routing table.
    pub fn contacts(&self) -> usize {
        self.env.net.overlay.len()
    }

    /// Whether that peer has been heard lately, and still answers.
    pub fn hears(&self, peer: wire::PeerId) -> bool {
        let Net { links, now, .. } = &self.env.net;
        links.is_warm(*now, peer) && links.health(peer) == link::Health::Up
    }

    pub fn outlook(&self) -> Outlook {
        let net @ Net { overlay, world, links, lineages, me, .. } = &self.env.net;
        let is_alone = overlay.is_empty() || !overlay.is_joined();
        Outlook {
            contacts: self.best_contacts(),
            is_alone,
            // Any key will do on which all agree.
            is_announcer: is_alone || overlay.is_among_closest(Key::of_cell(world, CellId(0)), ANNOUNCERS),
            is_stranded: links.own_vitals().reach.is_hidden() && me.via.is_none()
                || is_alone && (lineages.own.is_none() || !self.host.is_in_touch(net)),
            missing: self.host_names.others.iter().filter(|named| !overlay.is_in_touch(named.id)).cloned().collect(),
        }
    }
}
