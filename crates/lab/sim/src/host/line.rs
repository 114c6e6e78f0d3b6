//! A host's way onto the network.

use stage::{Cuts, Endpoint, HomeLink, Path, PeerNo, Place, Router};
use wire::{Map, Packet, PeerId, Time};

use crate::quic::{Datagram, Wire};

/// What a test's [`Intercept`] makes of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    /// As if a connection had been replaced while it held the packet.
    Drop,
}

/// Sees every packet as its core hands it over: the time, from whom, and to whom.
pub type Intercept = Box<dyn Fn(Time, PeerNo, PeerNo, &Packet) -> Verdict + Send + Sync>;

/// What all hosts share. It does not change within a window.
#[derive(Default)]
pub struct Network {
    /// By peer number.
    pub ids: Vec<PeerId>,
    pub places: Vec<Place>,
    pub numbers: Map<PeerId, PeerNo>,
    pub cuts: Cuts,
    pub intercept: Option<Intercept>,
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
    pub at: Time,
    pub from: Endpoint,
    pub to: Endpoint,
    /// Counts its sender's datagrams.
    pub serial: u32,
    pub leg: Leg,
    pub datagram: Datagram,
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
}

/// A line, while its host is being run.
pub struct Plugged<'a> {
    pub line: &'a mut Line,
    pub network: &'a Network,
    pub sent: &'a mut Vec<Flight>,
}

impl Wire for Plugged<'_> {
    fn path_to(&self, peer: PeerNo) -> Path {
        Path::between(&self.network.places[self.line.me.index()], &self.network.places[peer.index()])
    }

    fn transmit(&mut self, now: Time, to: Endpoint, path: &mut Path, datagram: Datagram) {
        let Self { line, network, sent } = self;
        let from = Endpoint { peer: line.me, port: line.router.outbound(now, to) };
        let Some(copies) = line.link.send(now, path, datagram.bytes.into()) else { return };
        line.meter.bytes += u64::from(datagram.bytes);
        line.meter.packets += 1;
        line.serial = line.serial.wrapping_add(1);
        let Some(at) = copies.first.filter(|_| !network.cuts.sever(from.peer, to.peer)) else { return };
        let flight = Flight { at, from, to, serial: line.serial, leg: Leg::ToHome, datagram };
        sent.extend(copies.duplicate.map(|at| Flight { at, ..flight.clone() }));
        sent.push(flight);
    }
}
