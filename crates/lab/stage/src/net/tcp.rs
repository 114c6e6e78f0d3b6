//! WebSockets over TCP and TLS, as far as time and bytes go.
//!
//! Opening one takes three round trips. Segments are packets on the same lines as datagrams, each is acknowledged, and a lost one
//! holds up those behind it. It is sent again once a later one is known to have arrived, or after a timeout of 200 ms beyond the
//! round trip, which doubles. There is no congestion window, since play never fills one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Bytes, Time};

use crate::PeerNo;

const MAX_SEGMENT: usize = 1400;
/// What TCP, TLS and a WebSocket add to a packet, beyond UDP's header and a segment's own fields.
const PADDING: usize = 40;
const ROUND_TRIPS_TO_OPEN: u8 = 3;
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// Until a round trip has been measured.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeouts in a row, after which the connection is given up.
const MOST_TIMEOUTS: u32 = 6;

/// The other end, and the number that the caller has drawn.
pub type Socket = (PeerNo, u32);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Carry,
    Visit,
    /// A real program's bytes. They ask for the WebSocket themselves, which is one of the round trips.
    Stream,
}

pub enum Event {
    Called(Socket, Purpose),
    Message(Socket, Bytes),
    Closed(Socket),
}

#[derive(Clone, Serialize, Deserialize)]
enum Payload {
    Call(u8, Purpose),
    Answer(u8, Purpose),
    Piece { bytes: Bytes, is_last: bool },
}

#[derive(Serialize, Deserialize)]
enum Segment {
    Data(u32, Payload),
    /// That one has arrived, and all below the second.
    Ack(u32, u32),
    Reset,
}

struct Unacknowledged {
    payload: Payload,
    sent: Time,
    is_repeat: bool,
}

#[derive(Default)]
struct Connection {
    /// A caller's messages, until it is open.
    held: Option<Vec<Bytes>>,
    next_to_send: u32,
    unacknowledged: BTreeMap<u32, Unacknowledged>,
    round_trip: Option<Duration>,
    timeouts: u32,
    next_to_read: u32,
    early: BTreeMap<u32, Payload>,
    message: Vec<u8>,
}

impl Connection {
    fn times_out_at(&self) -> Time {
        let timeout = self.round_trip.map_or(FIRST_TIMEOUT, |it| it + LEAST_TIMEOUT) * (1 << self.timeouts);
        self.unacknowledged.values().next().map_or(Time::NEVER, |first| first.sent + timeout)
    }
}

/// One machine's connections.
#[derive(Default)]
pub struct Tcp {
    connections: BTreeMap<Socket, Connection>,
    /// No later than the first timeout.
    wake: Option<Time>,
    pub packets: Vec<(PeerNo, Vec<u8>)>,
    pub events: VecDeque<Event>,
}

impl Tcp {
    pub fn call(&mut self, now: Time, socket: Socket, purpose: Purpose) {
        self.connections.insert(socket, Connection { held: Some(Vec::new()), ..Connection::default() });
        self.put(now, socket, Payload::Call(1 + u8::from(purpose == Purpose::Stream), purpose));
    }

    pub fn send(&mut self, now: Time, socket: Socket, message: Bytes) {
        if let Some(held) = self.connections.get_mut(&socket).and_then(|it| it.held.as_mut()) {
            return held.push(message);
        }
        for start in (0..message.len()).step_by(MAX_SEGMENT) {
            let end = message.len().min(start + MAX_SEGMENT);
            self.put(now, socket, Payload::Piece { bytes: message.slice(start..end), is_last: end == message.len() });
        }
    }

    pub fn close(&mut self, socket: Socket) {
        if self.connections.remove(&socket).is_some() {
            emit(&mut self.packets, socket, &Segment::Reset);
        }
    }

    fn put(&mut self, now: Time, socket: Socket, payload: Payload) {
        let Some(connection) = self.connections.get_mut(&socket) else { return };
        emit(&mut self.packets, socket, &Segment::Data(connection.next_to_send, payload.clone()));
        connection
            .unacknowledged
            .insert(connection.next_to_send, Unacknowledged { payload, sent: now, is_repeat: false });
        connection.next_to_send += 1;
        self.wake = Some(connection.times_out_at().min(self.wake.unwrap_or(Time::NEVER)));
    }

    pub fn receive(&mut self, now: Time, from: PeerNo, packet: &[u8]) {
        let ((number, segment), _) = wire::decode_head::<(u32, Segment)>(packet).expect("the lab has made it");
        let socket = (from, number);
        if matches!(segment, Segment::Data(0, Payload::Call(..))) {
            self.connections.entry(socket).or_default();
        }
        let Some(connection) = self.connections.get_mut(&socket) else {
            if matches!(segment, Segment::Data(..)) {
                emit(&mut self.packets, socket, &Segment::Reset);
            }
            return;
        };
        match segment {
            Segment::Reset => self.end(socket),
            Segment::Ack(one, below) => {
                let arrived = connection.unacknowledged.remove(&one);
                connection.unacknowledged = connection.unacknowledged.split_off(&below);
                let Some(arrived) = arrived else { return };
                connection.timeouts = 0;
                if !arrived.is_repeat {
                    connection.round_trip =
                        Some((connection.round_trip.unwrap_or(now - arrived.sent) * 7 + (now - arrived.sent)) / 8);
                }
                for (&number, lost) in
                    connection.unacknowledged.range_mut(..one).filter(|(_, it)| it.sent <= arrived.sent)
                {
                    (lost.sent, lost.is_repeat) = (now, true);
                    emit(&mut self.packets, socket, &Segment::Data(number, lost.payload.clone()));
                }
                self.wake = Some(connection.times_out_at().min(self.wake.unwrap_or(Time::NEVER)));
            }
            Segment::Data(number, payload) => {
                if number >= connection.next_to_read {
                    connection.early.insert(number, payload);
                }
                let mut ready = Vec::new();
                while let Some(payload) = connection.early.remove(&connection.next_to_read) {
                    connection.next_to_read += 1;
                    ready.push(payload);
                }
                emit(&mut self.packets, socket, &Segment::Ack(number, connection.next_to_read));
                for payload in ready {
                    self.read(now, socket, payload);
                }
            }
        }
    }

    fn read(&mut self, now: Time, socket: Socket, payload: Payload) {
        let Some(connection) = self.connections.get_mut(&socket) else { return };
        match payload {
            Payload::Call(round, purpose) => {
                self.put(now, socket, Payload::Answer(round, purpose));
                self.events.extend((round == ROUND_TRIPS_TO_OPEN).then_some(Event::Called(socket, purpose)));
            }
            Payload::Answer(ROUND_TRIPS_TO_OPEN, _) => {
                for message in connection.held.take().unwrap_or_default() {
                    self.send(now, socket, message);
                }
            }
            Payload::Answer(round, purpose) => self.put(now, socket, Payload::Call(round + 1, purpose)),
            Payload::Piece { bytes, is_last } => {
                connection.message.extend_from_slice(&bytes);
                if is_last {
                    self.events.push_back(Event::Message(socket, std::mem::take(&mut connection.message).into()));
                }
            }
        }
    }

    fn end(&mut self, socket: Socket) {
        self.connections.remove(&socket);
        self.events.push_back(Event::Closed(socket));
    }

    pub fn next_wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }

    pub fn tick(&mut self, now: Time) {
        if now < self.next_wake() {
            return;
        }
        let mut dead = Vec::new();
        for (&socket, connection) in self.connections.iter_mut().filter(|(_, it)| it.times_out_at() <= now) {
            connection.timeouts += 1;
            dead.extend((connection.timeouts > MOST_TIMEOUTS).then_some(socket));
            if let Some((&number, first)) = connection.unacknowledged.iter_mut().next() {
                (first.sent, first.is_repeat) = (now, true);
                emit(&mut self.packets, socket, &Segment::Data(number, first.payload.clone()));
            }
        }
        for socket in dead {
            self.end(socket);
        }
        self.wake = self.connections.values().map(Connection::times_out_at).min();
    }
}

fn emit(packets: &mut Vec<(PeerNo, Vec<u8>)>, (to, number): Socket, segment: &Segment) {
    let padding = if matches!(segment, Segment::Data(..)) { PADDING } else { PADDING / 2 };
    packets.push((to, [&wire::encode(&(number, segment))[..], &[0; PADDING][..padding]].concat()));
}

#[test]
fn a_lost_segment_holds_up_those_behind_it_until_it_has_been_sent_again() {
    let (mut ends, peers) = ([Tcp::default(), Tcp::default()], [PeerNo(0), PeerNo(1)]);
    let exchange = |ends: &mut [Tcp; 2], now| {
        for (from, to) in [(0, 1), (1, 0)] {
            for (_, packet) in std::mem::take(&mut ends[from].packets) {
                ends[to].receive(now, peers[from], &packet);
            }
        }
        let message = |event| if let Event::Message(_, bytes) = event { Some(bytes[0]) } else { None };
        Vec::from_iter(ends[1].events.drain(..).filter_map(message))
    };
    let (socket, now) = ((peers[1], 7), Time(0));
    ends[0].call(now, socket, Purpose::Carry);
    ends[0].send(now, socket, vec![1; 3000].into());
    assert_eq!([(); 4].map(|()| exchange(&mut ends, now)), [vec![], vec![], vec![], vec![1]]);

    ends[0].send(now, socket, vec![2].into());
    ends[0].packets.clear();
    ends[0].send(now, socket, vec![3].into());
    assert_eq!([(); 2].map(|()| exchange(&mut ends, now)), [vec![], vec![2, 3]]);

    ends[0].send(now, socket, vec![4].into());
    ends[0].packets.clear();
    ends[0].tick(now + LEAST_TIMEOUT / 2);
    assert!(ends[0].packets.is_empty());
    ends[0].tick(now + LEAST_TIMEOUT);
    assert_eq!(exchange(&mut ends, now + LEAST_TIMEOUT), [4]);
}
