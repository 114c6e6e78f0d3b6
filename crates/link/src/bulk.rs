//! Sending long messages in pieces.
//!
//! The next piece is always from the oldest message of the most urgent class whose receiver has room. Receipts limit
//! what is on its way to each receiver, so a slow or dead one holds up nobody else.
//!
//! The transport loses pieces only when a connection or a route is replaced. So recovery is plain: go back to the last
//! receipt, a few times, and then give up.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Blob, Bytes, Contact, Lane, Packet, PeerId, Time};

use crate::frame::{Frame, Piece, Progress, Serial, Stamp};
use crate::table::Slot;
use crate::uplink::Cargo;
use crate::{Class, Links, MAX_MESSAGE};

/// A view and more, so that none waits for a receipt.
const MIN_WINDOW: usize = 32 << 10;
/// Stands for the transport's own congestion window when pacing is switched off.
const UNPACED_WINDOW: usize = 256 << 10;
/// Longer than the transport needs to repair a few losses by itself.
const MIN_STALL: Duration = Duration::from_secs(1);
const MAX_STALLS: u8 = 4;
/// Whoever wanted a message that has not begun to leave by now has asked somebody else.
const MAX_WAIT: Duration = Duration::from_secs(30);
/// The bytes that may wait in each class, and the messages for each receiver.
const MAX_BACKLOG: usize = 2 * MAX_MESSAGE;
const MAX_FLOW: usize = 512;
/// The pieces that we hold for others. Each sender's window keeps its part small.
const MAX_FORWARDING: usize = 1 << 20;

struct Outgoing {
    class: Class,
    since: Time,
    /// Given when the first piece leaves, so that it is still recent when it arrives.
    serial: Option<Serial>,
    head: Bytes,
    body: Blob,
    sent: usize,
    received: usize,
}

impl Outgoing {
    /// An empty message still takes one piece, and counts as one byte.
    fn len(&self) -> usize {
        (self.head.len() + self.body.len()).max(1)
    }

    fn unsent(&self) -> usize {
        self.len() - self.sent
    }

    fn cut(&mut self, now: Time, message: Serial, max_len: usize) -> Packet {
        let (heads, len) = (self.head.len(), self.head.len() + self.body.len());
        let (start, end) = (self.sent, len.min(self.sent + max_len));
        self.sent = end.max(1);
        let piece = Piece { message, len: len as u32, offset: start as u32, stamp: Stamp::of(now) };
        let body =
            if end > heads { self.body.slice(start.saturating_sub(heads)..end - heads) } else { Blob::default() };
        Frame::Piece(piece).carrying(Lane::Bulk, &self.head[start.min(heads)..end.min(heads)], body)
    }
}

/// All that is on its way to one peer.
struct Flow {
    peer: PeerId,
    /// By class, then by age.
    messages: VecDeque<Outgoing>,
    in_flight: usize,
    window: usize,
    stalls_at: Time,
    stalls: u8,
}

impl Flow {
    fn next(&self) -> Option<usize> {
        self.messages.iter().position(|message| message.unsent() > 0).filter(|_| self.in_flight < self.window)
    }
}

pub struct Bulk {
    flows: Vec<Flow>,
    unsent: [usize; Class::ALL.len()],
    forwarding: VecDeque<(Contact, Packet)>,
    forwarding_bytes: usize,
    /// Others' pieces take turns with our own.
    is_others_turn: bool,
    wake: Time,
}

impl Bulk {
    pub fn new() -> Self {
        Self {
            flows: Vec::new(),
            unsent: Default::default(),
            forwarding: VecDeque::new(),
            forwarding_bytes: 0,
            is_others_turn: false,
            wake: Time::NEVER,
        }
    }

    pub fn next_wake(&self) -> Time {
        self.wake
    }

    pub fn backlog(&self, class: Class) -> usize {
        self.unsent[class as usize]
    }

    pub fn is_idle(&self) -> bool {
        self.flows.is_empty() && self.forwarding.is_empty()
    }

    fn find(&self, peer: PeerId) -> Option<usize> {
        self.flows.iter().position(|flow| flow.peer == peer)
    }

    /// The class, flow and message that the next piece comes from.
    fn choose(&self) -> Option<(Class, usize, usize)> {
        let candidates = self.flows.iter().enumerate().filter_map(|(flow, candidate)| {
            let at = candidate.next()?;
            Some((candidate.messages[at].class, candidate.messages[at].since, flow, at))
        });
        candidates.min().map(|(class, _, flow, at)| (class, flow, at))
    }

    /// Removes some of a flow's messages, and returns how many. [`Links::pump`] removes a flow that is left empty.
    fn discard(&mut self, flow: usize, unwanted: impl Fn(&Outgoing) -> bool) -> u64 {
        let flow = &mut self.flows[flow];
        let before = flow.messages.len();
        flow.messages.retain(|message| {
            let is_unwanted = unwanted(message);
            if is_unwanted {
                self.unsent[message.class as usize] -= message.unsent();
                flow.in_flight -= message.sent - message.received;
            }
            !is_unwanted
        });
        (before - flow.messages.len()) as u64
    }

    fn rewind(&mut self, flow: usize) {
        let flow = &mut self.flows[flow];
        for message in &mut flow.messages {
            self.unsent[message.class as usize] += message.sent - message.received;
            message.sent = message.received;
        }
        flow.in_flight = 0;
    }
}

impl Links {
    pub(crate) fn send_paced(&mut self, now: Time, slot: Slot, class: Class, head: Bytes, body: Blob) {
        let (peer, is_lost) = (self.table[slot].id(), self.table[slot].is_lost());
        let message = Outgoing { class, since: now, serial: None, head, body, sent: 0, received: 0 };
        let window = self.window(slot);
        let flow = self.bulk.find(peer).unwrap_or_else(|| {
            let messages = VecDeque::new();
            self.bulk.flows.push(Flow { peer, messages, in_flight: 0, window, stalls_at: Time::NEVER, stalls: 0 });
            self.bulk.flows.len() - 1
        });
        let (messages, unsent) = (&mut self.bulk.flows[flow].messages, &mut self.bulk.unsent[class as usize]);
        if is_lost || messages.len() >= MAX_FLOW || *unsent + message.len() > MAX_BACKLOG {
            self.uplink.usage.dropped += 1;
        } else {
            *unsent += message.len();
            messages.insert(messages.partition_point(|other| other.class <= class), message);
        }
        self.pump(now);
    }

    pub(crate) fn forward_paced(&mut self, now: Time, to: Contact, packet: Packet) {
        if self.bulk.forwarding_bytes + packet.size() > MAX_FORWARDING {
            self.uplink.usage.dropped += 1;
            return;
        }
        self.bulk.forwarding_bytes += packet.size();
        self.bulk.forwarding.push_back((to, packet));
        self.pump(now);
    }

    /// Sends every piece that may leave now, and works out when to look again.
    pub(crate) fn pump(&mut self, now: Time) {
        self.review_flows(now);
        let opens = loop {
            let own = self.bulk.choose();
            let is_others = !self.bulk.forwarding.is_empty() && (self.bulk.is_others_turn || own.is_none());
            // We cannot see the class of what we forward. It may be a view.
            let Some(class) = (if is_others { Some(Class::View) } else { own.map(|(class, ..)| class) }) else {
                break Time::NEVER;
            };
            let opens = self.uplink.opens_for(class);
            if opens > now {
                break opens;
            }
            self.bulk.is_others_turn = !is_others;
            if is_others && let Some((to, packet)) = self.bulk.forwarding.pop_front() {
                self.bulk.forwarding_bytes -= packet.size();
                self.uplink.offer(now, Cargo::Forwarded, to, packet);
            } else if let Some((_, flow, at)) = own {
                self.send_piece(now, flow, at);
            }
        };
        let in_flight = self.bulk.flows.iter().filter(|flow| flow.in_flight > 0);
        self.bulk.wake = in_flight.map(|flow| flow.stalls_at).fold(opens, Time::min);
    }

    fn review_flows(&mut self, now: Time) {
        for at in 0..self.bulk.flows.len() {
            let flow = &mut self.bulk.flows[at];
            if flow.in_flight > 0 && flow.stalls_at <= now {
                // Until the next receipt, risk only one piece at a time.
                (flow.stalls, flow.window) = (flow.stalls + 1, 1);
                if flow.stalls > MAX_STALLS {
                    self.uplink.usage.dropped += self.bulk.discard(at, |_| true);
                }
                self.bulk.rewind(at);
            }
        }
        self.bulk.flows.retain(|flow| !flow.messages.is_empty());
    }

    fn send_piece(&mut self, now: Time, at: usize, message: usize) {
        let is_stale = |message: &Outgoing| message.serial.is_none() && now - message.since > MAX_WAIT;
        let slot = self.table.find(self.bulk.flows[at].peer);
        let Some(slot) = slot.filter(|_| !is_stale(&self.bulk.flows[at].messages[message])) else {
            self.uplink.usage.dropped += self.bulk.discard(at, |message| slot.is_none() || is_stale(message));
            return;
        };
        let serial = self.bulk.flows[at].messages[message].serial.unwrap_or_else(|| self.next_serial());
        let stalls_at = self.stalls_at(now, slot);
        let flow = &mut self.bulk.flows[at];
        if flow.in_flight == 0 {
            flow.stalls_at = stalls_at;
        }
        let message = &mut flow.messages[message];
        let (class, before) = (message.class, message.sent);
        message.serial = Some(serial);
        let packet = message.cut(now, serial, self.uplink.piece_len());
        flow.in_flight += message.sent - before;
        self.bulk.unsent[class as usize] -= message.sent - before;
        self.table[slot].used_at = now;
        self.transmit(now, slot, Cargo::Piece(class), packet);
    }

    pub(crate) fn take_receipt(&mut self, now: Time, slot: Slot, number: u64, progress: Progress, stamp: Stamp) {
        let Some(at) = self.bulk.find(self.table[slot].id()) else { return };
        self.time_answer(now, slot, stamp, Lane::Bulk);
        let (window, stalls_at) = (self.window(slot), self.stalls_at(now, slot));
        let flow = &mut self.bulk.flows[at];
        let is_it = |message: &Outgoing| message.serial.is_some_and(|serial| serial.number == number);
        let Some(message) = flow.messages.iter_mut().find(|message| is_it(message)) else { return };
        let received = match progress {
            Progress::Upto(received) => message.len().min(received as usize),
            Progress::Closed => message.len(),
        };
        if received <= message.received {
            return;
        }
        // After a rewind, a receipt may be for more than has been sent again.
        let sent = message.sent.max(received);
        self.bulk.unsent[message.class as usize] -= sent - message.sent;
        flow.in_flight -= received.min(message.sent) - message.received;
        (message.sent, message.received) = (sent, received);
        (flow.window, flow.stalls_at, flow.stalls) = (window, stalls_at, 0);
        if received == message.len() {
            self.bulk.discard(at, is_it);
        }
        self.pump(now);
    }

    /// Enough to keep sending for two round trips, which covers one loss.
    fn window(&self, slot: Slot) -> usize {
        let rtt = &self.table[slot].rtt;
        let round_trip = rtt.floor().or(rtt.mean()).unwrap_or(self.liveness.remoteness.typical());
        if self.tuning.pacing { self.uplink.gauge.share_bytes(2 * round_trip).max(MIN_WINDOW) } else { UNPACED_WINDOW }
    }

    fn stalls_at(&self, now: Time, slot: Slot) -> Time {
        now + MIN_STALL.max(4 * self.patience(now, slot))
    }

    /// The route has changed, and what was on the old one may never arrive.
    pub(crate) fn rewind_flow(&mut self, now: Time, slot: Slot) {
        if let Some(flow) = self.bulk.find(self.table[slot].id()) {
            self.bulk.rewind(flow);
            self.bulk.wake = self.bulk.wake.min(now);
        }
    }

    /// The receiver has restarted, and has lost what it had.
    pub(crate) fn abandon_begun(&mut self, now: Time, slot: Slot) {
        if let Some(flow) = self.bulk.find(self.table[slot].id()) {
            self.uplink.usage.dropped += self.bulk.discard(flow, |message| message.received > 0);
            self.rewind_flow(now, slot);
        }
    }

    pub(crate) fn abandon_flow(&mut self, peer: PeerId) {
        if let Some(flow) = self.bulk.find(peer) {
            self.uplink.usage.dropped += self.bulk.discard(flow, |_| true);
            self.bulk.flows.remove(flow);
        }
    }
}
