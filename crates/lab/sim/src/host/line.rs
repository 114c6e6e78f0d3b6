//! A host's way onto the network.

use std::sync::Arc;

use stage::{Cuts, Endpoint, HomeLink, Path, PeerNo, Place, Router, UDP_OVERHEAD};
use wire::{Map, Packet, PeerId, Time};

use crate::breakdown::Passage;

const MAX_IDLE_PATHS: usize = 100;

/// What a test's [`Intercept`] makes of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    /// As if a session had been replaced while it held the packet.
    Drop,
}

/// Sees every packet as its core hands it over: the time, from whom, and to whom.
pub type Intercept = Arc<dyn Fn(Time, PeerNo, PeerNo, &Packet) -> Verdict + Send + Sync>;

/// What all hosts share. It does not change within a window.
#[derive(Default)]
pub struct Network {
    /// By peer number.
    pub ids: Vec<PeerId>,
    pub places: Vec<Place>,
    pub numbers: Map<PeerId, PeerNo>,
    pub addresses: stage::Addresses,
    pub cuts: Cuts,
    pub has_doors: bool,
    pub least_delay: std::time::Duration,
    pub models_quic: bool,
    pub models_signatures: bool,
    pub intercept: Option<Intercept>,
}

impl Network {
    pub fn shortcut(&self) -> wire::Shortcut {
        if self.models_signatures { wire::Shortcut::StandIn } else { wire::Shortcut::Remember }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leg {
    /// It has yet to pass the receiver's router and downlink.
    ToHome,
    ToProcess,
}

/// A datagram on its way.
#[derive(Clone, Debug)]
pub struct Flight {
    pub sent: Time,
    pub left_home: Time,
    pub reaches_home: Time,
    /// When its present leg ends.
    pub at: Time,
    pub from: Endpoint,
    pub to: Endpoint,
    /// Counts its sender's datagrams.
    pub serial: u32,
    pub leg: Leg,
    pub datagram: Vec<u8>,
}

impl Flight {
    pub fn passage(&self) -> Passage {
        Passage { from: self.from.peer, sent: self.sent, left_home: self.left_home, reached_home: self.reaches_home }
    }
}

/// When one of a window's flights is due. Arrivals are taken in the order of these fields, none of which, up to the
/// last, depends on which thread was first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival {
    pub at: Time,
    from: PeerNo,
    serial: u32,
    pub leg: Leg,
    /// Its place among the window's flights, which are too big to be moved about.
    pub flight: u32,
}

impl Arrival {
    pub fn of(flight: &Flight, place: u32) -> Self {
        Self { at: flight.at, from: flight.from.peer, serial: flight.serial, leg: flight.leg, flight: place }
    }

    /// Its next leg, which ends at `at`.
    pub fn let_in(self, at: Time) -> Self {
        Self { at, leg: Leg::ToProcess, ..self }
    }
}

/// What an uplink has carried since it was last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    pub bytes: u64,
    pub packets: u64,
}

pub struct Line {
    pub me: PeerNo,
    pub link: HomeLink,
    pub router: Router,
    pub meter: Meter,
    pub serial: u32,
    /// Those that have a packet on the way, which a later one must not pass.
    pub paths: Map<PeerNo, Path>,
}

impl Line {
    pub fn transmit(&mut self, now: Time, to: Endpoint, datagram: Vec<u8>, network: &Network, sent: &mut Vec<Flight>) {
        if self.router.passes_udp() {
            let port = self.router.outbound(now, to);
            self.transmit_from(now, port, to, datagram, network, sent);
        }
    }

    /// The same, with no router's say.
    pub fn transmit_from(
        &mut self,
        now: Time,
        port: u16,
        to: Endpoint,
        datagram: Vec<u8>,
        network: &Network,
        sent: &mut Vec<Flight>,
    ) {
        if self.paths.len() >= MAX_IDLE_PATHS.max(self.paths.capacity()) {
            self.paths.retain(|_, path| !path.is_idle(now));
        }
        let places = [self.me, to.peer].map(|peer| &network.places[peer.index()]);
        let path = self.paths.entry(to.peer).or_insert_with(|| Path::between(places[0], places[1]));
        let (from, bytes) = (Endpoint { peer: self.me, port }, datagram.len() + UDP_OVERHEAD);
        if to.peer == self.me {
            // Between a door and its visitors. The engine allows nothing quicker.
            let (at, serial, leg) = (now + network.least_delay, self.serial, Leg::ToProcess);
            self.serial = serial.wrapping_add(1);
            return sent.push(Flight {
                sent: now,
                left_home: now,
                reaches_home: at,
                at,
                from,
                to,
                serial,
                leg,
                datagram,
            });
        }
        let Some(copies) = self.link.send(now, path, bytes) else { return };
        self.meter.bytes += bytes as u64;
        self.meter.packets += 1;
        self.serial = self.serial.wrapping_add(1);
        let Some(at) = copies.first.filter(|_| !network.cuts.sever(from.peer, to.peer)) else { return };
        let left_home = self.link.uplink_idle_at();
        let flight = Flight {
            sent: now,
            left_home,
            reaches_home: at,
            at,
            from,
            to,
            serial: self.serial,
            leg: Leg::ToHome,
            datagram,
        };
        sent.extend(copies.duplicate.map(|at| Flight { reaches_home: at, at, ..flight.clone() }));
        sent.push(flight);
    }
}
