//! One peer's router and link, as the emulator keeps them.

use stage::{Copies, Endpoint, HomeLink, Path, PeerNo, Population, Router};
use tokio::sync::mpsc::UnboundedSender;
use wire::{Map, Time};

use super::Plan;
use super::datagram::Datagram;
use super::streams::News;

/// What a peer has put on its line, with IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub bytes: u64,
    pub packets: u64,
}

pub struct Home {
    pub link: HomeLink,
    pub sent: Sent,
    pub streams: Option<UnboundedSender<News>>,
    router: Router,
    /// At most one for each peer of the run, and the next at most one for each of their aliases.
    paths: Map<PeerNo, Path>,
    /// The NAT's port behind the alias that each destination was last shown.
    nat_ports: Map<Endpoint, u16>,
    /// At a door: the visitor's port in each slot, and when it last sent.
    slots: Vec<(u16, Time)>,
}

impl Home {
    pub fn new(population: &Population, peer: PeerNo) -> Self {
        Self {
            link: HomeLink::new(population, peer),
            sent: Sent::default(),
            router: Router::new(population.traits(peer).nat),
            paths: Map::default(),
            nat_ports: Map::default(),
            streams: None,
            slots: Vec::new(),
        }
    }

    /// Gives the datagram its public source, and says when it reaches the other home.
    pub fn send(&mut self, now: Time, datagram: &mut Datagram, population: &Population) -> Copies {
        let Datagram { from, to, .. } = *datagram;
        datagram.from.port = match from.port {
            Plan::TCP => Plan::TCP,
            _ if !self.router.passes_udp() => return Copies::default(),
            0 => {
                let nat_port = self.router.outbound(now, to);
                if nat_port != 0 {
                    self.nat_ports.insert(to, nat_port);
                }
                Plan::alias(nat_port)
            }
            visitors => self.slot_of(now, visitors),
        };
        let place = |peer| population.traits(peer).place;
        let path = self.paths.entry(to.peer).or_insert_with(|| Path::between(&place(from.peer), &place(to.peer)));
        let Some(copies) = self.link.send(now, path, datagram.wire_len()) else { return Copies::default() };
        self.sent.bytes += datagram.wire_len() as u64;
        self.sent.packets += 1;
        copies
    }

    /// A new port takes a new slot while there is one, and then that of the longest silence.
    fn slot_of(&mut self, now: Time, port: u16) -> u16 {
        let known = self.slots.iter().position(|(taken, _)| *taken == port);
        if known.is_none() && self.slots.len() < Plan::SLOTS.len() {
            self.slots.push((port, Time(0)));
        }
        let stalest = || (0..self.slots.len()).min_by_key(|&slot| self.slots[slot].1).unwrap_or(0);
        let slot = known.unwrap_or_else(stalest);
        self.slots[slot] = (port, now);
        Plan::SLOTS.start + slot as u16
    }

    /// Says when the datagram gets to its socket. One for a visitor's slot is given the visitor's port.
    pub fn receive(&mut self, now: Time, datagram: &mut Datagram) -> Copies {
        let is_let_in = match datagram.to.port {
            Plan::TCP => true,
            slot if Plan::SLOTS.contains(&slot) => {
                let visitor = self.slots.get(usize::from(slot - Plan::SLOTS.start));
                datagram.to.port = visitor.map_or(slot, |(port, _)| *port);
                visitor.is_some()
            }
            alias => {
                let nat_port = self.nat_ports.get(&datagram.from).copied().unwrap_or(0);
                Plan::alias(nat_port) == alias && self.router.inbound(now, datagram.from, nat_port)
            }
        };
        if is_let_in { self.link.receive(now, datagram.wire_len()) } else { Copies::default() }
    }
}
