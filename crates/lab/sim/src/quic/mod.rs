//! A light stand-in for quinn and TLS, for worlds too large to hold the real ones.
//!
//! It sits behind [`link::connection`], so sessions, paths, the scheduler and the uplink's estimator are still the peer's
//! own code. It sends packets of QUIC's sizes at QUIC's times: the three flights of a handshake, retries, delayed
//! acknowledgments, loss detection and probes as in RFC 9002, and a window for each stream. A test holds it to quinn.
//!
//! It leaves out all cryptography, and so believes any packet. It also leaves out other releases, and the fall to a
//! smaller MTU.

mod packet;
mod recovery;
mod streams;
#[cfg(test)]
mod tests;

use std::time::Duration;

use link::connection::{Caller, Class, Connection, Endpoint, Event, Failure, MTU, SessionId, TAG};
use packet::{Frame, Hello, Packet};
use recovery::{Received, Sent};
use streams::Streams;
use wire::{Bytes, Identity, Loan, Malformed, PeerId, Time};

/// QUIC pads the first packet of each of a handshake's flights to this.
const FLIGHT: usize = 1200;
/// The dialler's key and signature, and the headers of the packets that carry them.
const FINISHED: usize = 290;
const RETRY: usize = 100;

/// One peer's endpoint.
pub struct Model(pub Identity);

/// Ours, and the other side's.
struct Loans([Option<Box<Loan>>; 2]);

impl Model {
    fn loan(&self) -> Option<Box<Loan>> {
        self.0.lender().map(|lender| Box::new(lender.loan()))
    }
}

fn loan_in(packet: &Packet) -> Option<Box<Loan>> {
    if let Frame::Loan(loan) = packet.frames().nth(1)? { wire::decode(loan).ok() } else { None }
}

impl Endpoint for Model {
    fn dial(&mut self, _: Time, _: SessionId, tag: [u8; 8], peer: PeerId) -> Option<Box<dyn Connection>> {
        let hello = Hello { from: self.0.id(), tag, token: None };
        Some(Modelled::boxed(true, Stage::Dialling { peer, hello }, Loans([self.loan(), None])))
    }

    fn receive(&mut self, _: Time, _: SessionId, origin: u64, bytes: &[u8]) -> Option<Box<dyn Caller>> {
        let packet = Packet::parse(bytes)?;
        let Frame::Hello(hello) = packet.frames().next()? else { return None };
        Some(Box::new(Call { me: self.0.id(), origin, hello, loans: Loans([self.loan(), loan_in(&packet)]) }))
    }
}

struct Call {
    me: PeerId,
    origin: u64,
    hello: Hello,
    loans: Loans,
}

impl Caller for Call {
    fn tag(&self) -> &[u8] {
        &self.hello.tag
    }

    fn is_proven(&self) -> bool {
        self.hello.token == Some(self.origin)
    }

    fn retry(self: Box<Self>) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        packet::begin(&mut bytes, true);
        Frame::Retry(self.origin).write(&mut bytes);
        packet::finish(&mut bytes, 0, RETRY);
        Some(bytes)
    }

    fn accept(self: Box<Self>, _: Time, _: &mut Vec<u8>) -> Result<Box<dyn Connection>, Failure> {
        Ok(Modelled::boxed(false, Stage::Answering { me: self.me, peer: self.hello.from }, self.loans))
    }
}

#[derive(Clone, Copy)]
enum Stage {
    Dialling {
        peer: PeerId,
        hello: Hello,
    },
    Answering {
        me: PeerId,
        peer: PeerId,
    },
    /// The dialler may send, but does not know yet whether its last flight has arrived.
    Finishing,
    Open,
}

struct Modelled {
    is_dialler: bool,
    stage: Stage,
    loans: Loans,
    /// How often the stage's flight has been sent, and when last: `None` if it is due. Flights have no packet numbers.
    flights: u32,
    flight_sent: Option<Time>,
    /// Packets that must be sent, and answered at once, even if there is nothing to say.
    probes: u8,
    is_ping_due: bool,
    /// How the handshake ended, until that is polled.
    outcome: Option<Event>,
    sent: Sent,
    received: Received,
    streams: Streams,
}

impl Modelled {
    fn boxed(is_dialler: bool, stage: Stage, loans: Loans) -> Box<Self> {
        let (sent, received, streams) = Default::default();
        Box::new(Self {
            is_dialler,
            stage,
            loans,
            flights: 0,
            flight_sent: None,
            probes: 0,
            is_ping_due: false,
            outcome: None,
            sent,
            received,
            streams,
        })
    }

    /// Takes a packet's part in the handshake. Returns whether we would have the keys to read the rest of it.
    fn shake_hands(&mut self, now: Time, packet: &Packet) -> bool {
        let (stage, opened) = match (self.stage, packet.frames().next()) {
            (Stage::Dialling { peer, hello }, Some(Frame::Retry(token))) if hello.token.is_none() => {
                (Stage::Dialling { peer, hello: Hello { token: Some(token), ..hello } }, None)
            }
            (Stage::Dialling { peer, .. }, Some(Frame::Welcome(key)))
                if key.machine(loan_in(packet).map(|it| it.key)) != peer =>
            {
                self.outcome = Some(Event::Failed(Failure::Other("another peer has answered".into())));
                return false;
            }
            (Stage::Dialling { .. }, Some(Frame::Welcome(key))) => {
                self.loans.0[1] = loan_in(packet);
                (Stage::Finishing, Some(key))
            }
            (Stage::Answering { peer, .. }, Some(Frame::Finished(_))) => (Stage::Open, Some(peer)),
            (Stage::Finishing, _) if !packet.is_handshake => (Stage::Open, None),
            (Stage::Open, first) => return !packet.is_handshake || matches!(first, Some(Frame::Finished(_))),
            _ => return false,
        };
        if let Some(sent) = self.flight_sent.filter(|_| opened.is_some() && self.flights == 1) {
            self.sent.measure(now - sent, Duration::ZERO);
        }
        (self.stage, self.flights, self.flight_sent, self.outcome) = (stage, 0, None, opened.map(Event::Opened));
        matches!(stage, Stage::Open)
    }

    fn due_flight(&self) -> Option<Frame<'static>> {
        match self.stage {
            _ if self.flight_sent.is_some() => None,
            Stage::Dialling { hello, .. } => Some(Frame::Hello(hello)),
            Stage::Answering { me, .. } => Some(Frame::Welcome(me)),
            Stage::Finishing => Some(Frame::Finished(&[0; FINISHED])),
            Stage::Open => None,
        }
    }

    fn repeat_flight_at(&self) -> Time {
        self.flight_sent.map_or(Time::NEVER, |sent| sent + self.sent.patience() * (1 << (self.flights - 1).min(16)))
    }
}

impl Connection for Modelled {
    fn is_dialler(&self) -> bool {
        self.is_dialler
    }

    fn receive(&mut self, now: Time, bytes: &[u8]) -> bool {
        let Some(packet) = Packet::parse(bytes).filter(|packet| self.shake_hands(now, packet)) else { return false };
        if packet.number > 0 && !self.received.note(packet.number) {
            return false;
        }
        let (mut wants_ack, mut is_urgent) = (false, false);
        for frame in packet.frames() {
            wants_ack |= !matches!(frame, Frame::Ack(_));
            match frame {
                Frame::Ack(ack) => self.sent.take_ack(now, ack, &mut self.streams),
                Frame::Stream { class, offset, bytes } => self.streams.arrive(class, offset, bytes),
                Frame::Window { class, limit } => self.streams.widen(class, limit),
                Frame::Ping => {}
                _ => is_urgent = true,
            }
        }
        if wants_ack {
            self.received.owe(now, is_urgent);
        }
        true
    }

    fn poll(&mut self) -> Option<Event> {
        self.outcome.take().or_else(|| self.streams.poll())
    }

    fn read(&mut self, class: Class, bytes: &mut Vec<u8>) -> Result<(), Malformed> {
        self.streams.read(class, bytes);
        Ok(())
    }

    fn write(&mut self, class: Class, parts: [Bytes; 2]) -> Result<usize, Malformed> {
        Ok(parts.iter().map(|part| self.streams.write(class, part)).sum())
    }

    fn transmit(&mut self, now: Time, bytes: &mut Vec<u8>) {
        let (flight, has_frames) =
            (self.due_flight(), self.probes > 0 || self.is_ping_due || self.streams.has_unsent());
        if flight.is_none() && !has_frames && !self.received.is_ack_due() {
            return;
        }
        let is_padded = flight.is_some() && (self.flights == 0 || !matches!(self.stage, Stage::Finishing));
        packet::begin(bytes, flight.is_some());
        if let Some(flight) = flight {
            flight.write(bytes);
            if let (Frame::Hello(_) | Frame::Welcome(_), Some(loan)) = (flight, &self.loans.0[0]) {
                Frame::Loan(&wire::encode(loan)).write(bytes);
            }
            (self.flights, self.flight_sent) = (self.flights + 1, Some(now));
        }
        self.received.ack(now, self.rtt()).into_iter().for_each(|ack| Frame::Ack(ack).write(bytes));
        if std::mem::take(&mut self.is_ping_due) || self.probes > 0 {
            if self.probes > 0 { Frame::Probe } else { Frame::Ping }.write(bytes);
            self.probes = self.probes.saturating_sub(1);
            self.sent.record(now, None);
        }
        let longest = if is_padded { FLIGHT } else { MTU.into() };
        while let Some(piece) = self.streams.take_unsent(longest.saturating_sub(bytes.len() + TAG)) {
            piece.frame().write(bytes);
            self.sent.record(now, Some(piece));
        }
        let number = if has_frames || flight.is_none() { self.sent.take_number() } else { 0 };
        packet::finish(bytes, number, if is_padded { FLIGHT } else { 0 });
    }

    fn loan(&self) -> Option<Loan> {
        self.loans.0[1].as_deref().copied()
    }

    fn next_wake(&mut self) -> Time {
        self.received.next_wake().min(self.sent.next_wake()).min(self.repeat_flight_at())
    }

    fn tick(&mut self, now: Time) {
        self.received.tick(now);
        if self.repeat_flight_at() <= now {
            self.flight_sent = None;
            self.sent.back_off();
        } else if self.sent.next_wake() <= now && self.sent.time_out(now, &mut self.streams) {
            self.probes = self.probes.saturating_add(2);
        }
    }

    fn hasten_ack(&mut self) -> bool {
        self.received.hasten()
    }

    fn path_changed(&mut self, _: Time) {
        self.sent.forget_round_trip();
    }

    fn ping(&mut self) {
        self.is_ping_due = true;
    }

    fn mtu(&self) -> usize {
        MTU.into()
    }

    fn lost_packets(&self) -> u64 {
        self.sent.lost
    }

    fn rtt(&self) -> Duration {
        self.sent.round_trip()
    }

    fn encrypt(&self, _: u32, _: &[u8], _: &mut [u8]) -> [u8; TAG] {
        [0; TAG]
    }

    fn decrypt<'a>(&self, _: u32, _: &[u8], text: &'a mut [u8]) -> Option<&'a [u8]> {
        Some(text.split_last_chunk::<TAG>()?.0)
    }
}
