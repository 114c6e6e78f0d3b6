//! One peer's router and link, as the emulator keeps them.

use stage::{Copies, Endpoint, HomeLink, Path, PeerNo, Population, Router};
use wire::{Map, Time};

use super::Plan;
use super::datagram::Datagram;

/// What a peer has put on its line, with IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub bytes: u64,
    pub packets: u64,
}

pub struct Home {
    pub link: HomeLink,
    pub sent: Sent,
    router: Router,
    /// At most one for each peer of the run, and the next at most one for each of their aliases.
    paths: Map<PeerNo, Path>,
    /// The NAT's port behind the alias that each destination was last shown.
    nat_ports: Map<Endpoint, u16>,
}

impl Home {
    pub fn new(population: &Population, peer: PeerNo) -> Self {
        Self {
            link: HomeLink::new(population, peer),
            sent: Sent::default(),
            router: Router::new(population.traits(peer).nat),
            paths: Map::default(),
            nat_ports: Map::default(),
        }
    }

    /// Gives the datagram its public source, and says when it reaches the other home.
    pub fn send(&mut self, now: Time, datagram: &mut Datagram, population: &Population) -> Copies {
        let Datagram { from, to, .. } = *datagram;
        let nat_port = self.router.outbound(now, to);
        if nat_port != 0 {
            self.nat_ports.insert(to, nat_port);
            datagram.from.port = Plan::alias(nat_port);
        }
        let place = |peer| population.traits(peer).place;
        let path = self.paths.entry(to.peer).or_insert_with(|| Path::between(&place(from.peer), &place(to.peer)));
        let Some(copies) = self.link.send(now, path, datagram.wire_len()) else { return Copies::default() };
        self.sent.bytes += datagram.wire_len() as u64;
        self.sent.packets += 1;
        copies
    }

    /// When the datagram gets to the peer.
    pub fn receive(&mut self, now: Time, datagram: &Datagram) -> Copies {
        let nat_port = self.nat_ports.get(&datagram.from).copied().unwrap_or(0);
        if Plan::alias(nat_port) == datagram.to.port && self.router.inbound(now, datagram.from, nat_port) {
            self.link.receive(now, datagram.wire_len())
        } else {
            Copies::default()
        }
    }
}
