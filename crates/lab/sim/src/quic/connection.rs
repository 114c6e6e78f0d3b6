//! One end of one connection.

use stage::{Endpoint, Path};
use wire::{Packet, Time};

use super::datagram::{
    ACK_FRAME, Ack, Body, ConnectionId, Datagram, FLIGHT, HEADER, Load, MAX_POSTCARD, MTU, POSTCARD_HEADER, Received,
};
use super::lanes::{Inbox, Outbox};
use super::recovery::Recovery;
use super::{DIAL_TIMEOUT, IDLE_TIMEOUT, MAX_ACK_DELAY, MAX_UNANSWERED, POSTCARDS_FOR, STALE_AFTER, Wire};

/// What the dialler's last flight holds besides data.
const PROOF_OF_KEY: usize = 480;
/// The frames with which the other side ends a handshake.
const HANDSHAKE_DONE: usize = 23;
/// A ping, padded.
const PING: usize = 6;
/// Datagrams sent at each timeout.
const PROBES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Dialling,
    /// The other side's key is not proven yet.
    Accepting,
    Open,
}

/// What must go out at the next flush, besides what is in the outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Owed {
    Nothing,
    /// A hello or a welcome, as suits the phase.
    Flight,
    LastFlight,
    HandshakeDone,
}

#[derive(Debug)]
pub struct Connection {
    pub remote: Endpoint,
    pub ours: ConnectionId,
    pub theirs: ConnectionId,
    pub phase: Phase,
    pub outbox: Outbox,
    path: Path,
    owed: Owed,
    recovery: Recovery,
    inbox: Inbox,
    received: Received,
    largest_received_at: Time,
    ack_due: Time,
    /// By QUIC. Or when it began, until it is open.
    last_heard: Time,
    last_postcard: u32,
    postcards_received: Received,
    /// Flushes that sent postcards, since the other side was last heard.
    unanswered: u8,
}

impl Connection {
    pub fn new(now: Time, remote: Endpoint, path: Path, ours: ConnectionId) -> Self {
        Self {
            remote,
            ours,
            theirs: ConnectionId::default(),
            phase: Phase::Dialling,
            outbox: Outbox::default(),
            path,
            owed: Owed::Flight,
            recovery: Recovery::default(),
            inbox: Inbox::default(),
            received: Received::default(),
            largest_received_at: now,
            ack_due: Time::NEVER,
            last_heard: now,
            last_postcard: 0,
            postcards_received: Received::default(),
            unanswered: 0,
        }
    }

    /// Takes a datagram that is meant for this connection. If both sides dialled at once, the two handshakes become
    /// one: each welcomes the other.
    pub fn receive(&mut self, now: Time, from: Endpoint, datagram: &Datagram, deliver: &mut impl FnMut(Packet)) {
        if let Body::Postcard(load) = &datagram.body {
            if self.phase == Phase::Open && self.postcards_received.add(load.number) {
                if from == self.remote {
                    self.unanswered = 0;
                }
                load.pieces.as_slice().iter().for_each(|piece| self.inbox.accept(piece, deliver));
            }
            return;
        }
        (self.remote, self.theirs, self.unanswered) = (from, datagram.from, 0);
        match &datagram.body {
            Body::Hello if self.phase == Phase::Open => return,
            Body::Hello => return (self.phase, self.owed) = (Phase::Accepting, Owed::Flight),
            Body::Welcome if self.phase != Phase::Open => self.owed = Owed::LastFlight,
            _ if self.phase != Phase::Open => self.owed = Owed::HandshakeDone,
            _ => {}
        }
        self.last_heard = now;
        if std::mem::replace(&mut self.phase, Phase::Open) != Phase::Open {
            self.recovery.opened(now);
        }
        let Body::Data { ack, load } = &datagram.body else { return };
        if let Some(ack) = ack {
            self.recovery.acked(now, *ack, &mut self.outbox);
        }
        if let Some(load) = load {
            self.unload(now, load, deliver);
        }
    }

    /// Every second datagram is acknowledged at once, and so is one that is out of order.
    fn unload(&mut self, now: Time, load: &Load, deliver: &mut impl FnMut(Packet)) {
        let in_order = load.number == self.received.largest + 1;
        if self.received.add(load.number) {
            self.ack_due = if in_order && self.ack_due == Time::NEVER { now + MAX_ACK_DELAY } else { now };
            if load.number == self.received.largest {
                self.largest_received_at = now;
            }
            load.pieces.as_slice().iter().for_each(|piece| self.inbox.accept(piece, deliver));
        }
    }

    /// Whether the other side may be about to forget it, so that a new packet had better dial afresh.
    pub fn is_stale(&self, now: Time) -> bool {
        self.last_heard + STALE_AFTER <= now
    }

    pub fn ends_at(&self) -> Time {
        self.last_heard + if self.phase == Phase::Open { IDLE_TIMEOUT } else { DIAL_TIMEOUT }
    }

    pub fn deadline(&self) -> Option<Time> {
        let again = if self.phase == Phase::Open { self.recovery.deadline() } else { self.recovery.flight_deadline() };
        Some(again.min(self.ack_due)).filter(|at| *at != Time::NEVER).map(|at| at.min(self.ends_at()))
    }

    /// Sends all that is due.
    pub fn flush(&mut self, now: Time, wire: &mut impl Wire) {
        if self.phase != Phase::Open && self.owed == Owed::Nothing && self.recovery.flight_deadline() <= now {
            self.recovery.back_off();
            self.owed = Owed::Flight;
        }
        if self.owed == Owed::Flight {
            self.send_flight(now, wire);
        }
        if self.phase != Phase::Open {
            return;
        }
        if self.recovery.deadline() <= now && self.recovery.expire(now, &mut self.outbox) {
            (0..PROBES).for_each(|_| self.send_load(now, wire));
        }
        let can_bypass = self.owed == Owed::Nothing && now < self.last_heard + POSTCARDS_FOR;
        if can_bypass && self.unanswered < MAX_UNANSWERED && self.outbox.has_only_probes() {
            self.send_postcards(now, wire);
        }
        while self.owed != Owed::Nothing || (!self.outbox.is_empty() && self.recovery.has_room()) {
            self.send_load(now, wire);
        }
        if self.ack_due <= now {
            let ack = self.take_ack(now);
            self.transmit(now, wire, Body::Data { ack, load: None }, ACK_FRAME);
        }
    }

    pub fn close(mut self, now: Time, wire: &mut impl Wire) {
        self.transmit(now, wire, Body::Reset, 0);
    }

    fn send_flight(&mut self, now: Time, wire: &mut impl Wire) {
        let body = if self.phase == Phase::Dialling { Body::Hello } else { Body::Welcome };
        self.owed = Owed::Nothing;
        self.recovery.sent_flight(now);
        for _ in 0..if self.recovery.is_backed_off() { PROBES } else { 1 } {
            self.transmit(now, wire, body.clone(), 0);
        }
    }

    fn send_postcards(&mut self, now: Time, wire: &mut impl Wire) {
        self.unanswered += 1;
        while !self.outbox.is_empty() {
            self.last_postcard += 1;
            let (pieces, frames) = self.outbox.fill(MAX_POSTCARD - POSTCARD_HEADER);
            let load = Load { number: self.last_postcard, pieces };
            self.transmit(now, wire, Body::Postcard(load), frames);
        }
    }

    fn send_load(&mut self, now: Time, wire: &mut impl Wire) {
        let ack = self.take_ack(now);
        let (handshake, sizes) = match std::mem::replace(&mut self.owed, Owed::Nothing) {
            Owed::LastFlight => (PROOF_OF_KEY, FLIGHT - HEADER..FLIGHT - HEADER),
            Owed::HandshakeDone => (HANDSHAKE_DONE, 0..MTU - HEADER),
            Owed::Nothing | Owed::Flight => (0, PING..MTU - HEADER),
        };
        let before = handshake + ack.map_or(0, |_| ACK_FRAME);
        let (pieces, filled) = self.outbox.fill(sizes.end - before);
        let frames = (before + filled).max(sizes.start);
        let load = Load { number: self.recovery.next_number(), pieces };
        let bytes = self.transmit(now, wire, Body::Data { ack, load: Some(load.clone()) }, frames);
        self.recovery.sent(now, load, bytes);
    }

    fn take_ack(&mut self, now: Time) -> Option<Ack> {
        let delay_us = (now.0 - self.largest_received_at.0) as u32;
        (std::mem::replace(&mut self.ack_due, Time::NEVER) != Time::NEVER)
            .then_some(Ack { received: self.received, delay_us })
    }

    fn transmit(&mut self, now: Time, wire: &mut impl Wire, body: Body, frames: usize) -> u16 {
        let datagram = Datagram::new(self.ours, self.theirs, body, frames);
        let bytes = datagram.bytes;
        wire.transmit(now, self.remote, &mut self.path, datagram);
        bytes
    }
}
