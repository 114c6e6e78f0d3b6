//! A host's way onto the network.

use std::cmp::Ordering;
use std::sync::Mutex;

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

/// What all hosts share. Within a window only the mailboxes change.
#[derive(Default)]
pub struct Network {
    /// By peer number.
    pub ids: Vec<PeerId>,
    pub places: Vec<Place>,
    pub numbers: Map<PeerId, PeerNo>,
    pub cuts: Cuts,
    pub intercept: Option<Intercept>,
    /// One for each shard.
    pub mailboxes: Vec<Mailbox>,
}

/// On cache lines of its own, since all threads write to all of them.
#[derive(Default)]
#[repr(align(128))]
pub struct Mailbox(pub Mutex<Vec<Flight>>);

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

/// The earliest is the greatest, for a heap. Nothing in this order depends on which thread was first.
impl Ord for Flight {
    fn cmp(&self, other: &Self) -> Ordering {
        let key = |flight: &Self| (flight.at, flight.from.peer, flight.serial, flight.leg);
        key(other).cmp(&key(self))
    }
}

impl PartialOrd for Flight {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Flight {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Flight {}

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
    /// The earliest arrival of all that this thread has sent.
    pub first_arrival: &'a mut Time,
}

impl Wire for Plugged<'_> {
    fn path_to(&self, peer: PeerNo) -> Path {
        Path::between(&self.network.places[self.line.me.index()], &self.network.places[peer.index()])
    }

    fn transmit(&mut self, now: Time, to: Endpoint, path: &mut Path, datagram: Datagram) {
        let Self { line, network, first_arrival } = self;
        let from = Endpoint { peer: line.me, port: line.router.outbound(now, to) };
        let Some(copies) = line.link.send(now, path, datagram.bytes.into()) else { return };
        line.meter.bytes += u64::from(datagram.bytes);
        line.meter.packets += 1;
        line.serial = line.serial.wrapping_add(1);
        let Some(at) = copies.first.filter(|_| !network.cuts.sever(from.peer, to.peer)) else { return };
        let flight = Flight { at, from, to, serial: line.serial, leg: Leg::ToHome, datagram };
        **first_arrival = at.min(copies.duplicate.unwrap_or(at)).min(**first_arrival);
        let mut mailbox = network.mailboxes[to.peer.index() % network.mailboxes.len()].0.lock().expect("no panic");
        mailbox.extend(copies.duplicate.map(|at| Flight { at, ..flight.clone() }));
        mailbox.push(flight);
    }
}
