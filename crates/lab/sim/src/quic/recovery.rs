//! Acknowledgments, round trips and loss, after RFC 9002, with quinn's defaults.

use std::collections::VecDeque;
use std::time::Duration;

use link::connection::{ACK_DELAY, INITIAL_RTT, PACKETS_PER_ACK};
use wire::Time;

use super::packet::Ack;
use super::streams::{Piece, Streams};

const GRANULARITY: Duration = Duration::from_millis(1);
/// A packet is lost once one that is this many later has been acknowledged.
const PACKET_THRESHOLD: u64 = 3;

/// The packets that have come, and when to say so.
#[derive(Default)]
pub struct Received {
    /// Packets count from one.
    largest: u64,
    missing: u64,
    /// Those that want an acknowledgment and have had none, and when the last of them came.
    owed: u32,
    last_at: Time,
    /// The `largest` of our last acknowledgment.
    reported: u64,
    due: Due,
    /// An acknowledgment may be lost, so from then on another rides with whatever leaves.
    repeat_at: Time,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Due {
    #[default]
    Never,
    At(Time),
    Now,
}

impl Received {
    /// Returns whether the packet is new.
    pub fn note(&mut self, number: u64) -> bool {
        let bit = |depth: u64| 1u64.unbounded_shl(depth.min(64) as u32);
        let step = number.saturating_sub(self.largest);
        self.missing = self.missing.wrapping_mul(bit(step)) | bit(step).wrapping_sub(1);
        self.largest += step;
        let is_new = self.missing & bit(self.largest - number) != 0;
        self.missing &= !bit(self.largest - number);
        is_new
    }

    /// The packet that was just noted wants an acknowledgment.
    pub fn owe(&mut self, now: Time, is_urgent: bool) {
        (self.owed, self.last_at, self.repeat_at) = (self.owed + 1, now, now);
        // A gap is reported at once, as soon as two later packets have come.
        let unreported = (self.largest - self.reported).min(62);
        let has_gap = self.missing >> 2 & ((1 << unreported) - 1) != 0;
        if is_urgent || has_gap || self.owed >= PACKETS_PER_ACK {
            self.due = Due::Now;
        } else if self.due == Due::Never {
            self.due = Due::At(now + ACK_DELAY);
        }
    }

    pub fn next_wake(&self) -> Time {
        if let Due::At(at) = self.due { at } else { Time::NEVER }
    }

    pub fn tick(&mut self, now: Time) {
        if self.next_wake() <= now {
            self.due = Due::Now;
        }
    }

    pub fn hasten(&mut self) -> bool {
        let is_delayed = matches!(self.due, Due::At(_));
        if is_delayed {
            self.due = Due::Now;
        }
        is_delayed
    }

    pub fn is_ack_due(&self) -> bool {
        self.due == Due::Now
    }

    /// What goes in a packet that is leaving now.
    pub fn ack(&mut self, now: Time, round_trip: Duration) -> Option<Ack> {
        if now < self.repeat_at {
            return None;
        }
        (self.owed, self.reported, self.due) = (0, self.largest, Due::Never);
        self.repeat_at = now + round_trip + ACK_DELAY;
        let delay = (now - self.last_at).min(ACK_DELAY).as_micros() as u64 / 8;
        (self.largest > 0).then_some(Ack { largest: self.largest, missing: self.missing, delay })
    }
}

/// The packets that have left, and are neither acknowledged nor given up.
#[derive(Default)]
pub struct Sent {
    last_number: u64,
    /// One for each frame that wants an acknowledgment, oldest first.
    in_flight: VecDeque<InFlight>,
    last_at: Time,
    largest_acked: u64,
    /// Probe timeouts since the last acknowledgment.
    timeouts: u32,
    measured: Option<RoundTrip>,
    pub lost: u64,
}

struct InFlight {
    number: u64,
    at: Time,
    /// What must be sent again if it is lost.
    piece: Option<Piece>,
}

#[derive(Clone, Copy)]
struct RoundTrip {
    latest: Duration,
    least: Duration,
    smoothed: Duration,
    variation: Duration,
}

impl RoundTrip {
    fn first(sample: Duration) -> Self {
        Self { latest: sample, least: sample, smoothed: sample, variation: sample / 2 }
    }

    fn and(self, latest: Duration, ack_delay: Duration) -> Self {
        let least = self.least.min(latest);
        let net = if least + ack_delay <= latest { latest - ack_delay } else { latest };
        let variation = (3 * self.variation + self.smoothed.abs_diff(net)) / 4;
        Self { latest, least, smoothed: (7 * self.smoothed + net) / 8, variation }
    }
}

impl Sent {
    /// Adds a frame to the packet that is being made.
    pub fn record(&mut self, now: Time, piece: Option<Piece>) {
        self.last_at = now;
        self.in_flight.push_back(InFlight { number: self.last_number + 1, at: now, piece });
    }

    /// Ends that packet.
    pub fn take_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// A flight of the handshake has timed out, which makes what is in flight wait longer too.
    pub fn back_off(&mut self) {
        self.timeouts += u32::from(!self.in_flight.is_empty());
    }

    pub fn measure(&mut self, sample: Duration, ack_delay: Duration) {
        self.measured = Some(self.measured.map_or(RoundTrip::first(sample), |so_far| so_far.and(sample, ack_delay)));
    }

    /// How long an acknowledgment may take, if it is not delayed on purpose.
    pub fn patience(&self) -> Duration {
        let RoundTrip { smoothed, variation, .. } = self.estimate();
        smoothed + GRANULARITY.max(4 * variation)
    }

    pub fn forget_round_trip(&mut self) {
        self.measured = None;
    }

    pub fn round_trip(&self) -> Duration {
        self.estimate().smoothed
    }

    pub fn take_ack(&mut self, now: Time, ack: Ack, streams: &mut Streams) {
        self.largest_acked = self.largest_acked.max(ack.largest);
        if let Some(newest) = self.in_flight.iter().find(|frame| frame.number == ack.largest) {
            self.measure(now - newest.at, Duration::from_micros(ack.delay * 8));
        }
        let before = self.in_flight.len();
        self.in_flight.retain(|frame| !ack.covers(frame.number));
        if self.in_flight.len() < before {
            self.timeouts = 0;
            self.detect_losses(now, streams);
        }
    }

    pub fn next_wake(&self) -> Time {
        let Some(oldest) = self.in_flight.front() else { return Time::NEVER };
        self.lost_at(oldest).unwrap_or(self.last_at + (self.patience() + ACK_DELAY) * (1 << self.timeouts.min(16)))
    }

    /// Returns whether nothing is known to be lost, so that it takes a probe to find out.
    pub fn time_out(&mut self, now: Time, streams: &mut Streams) -> bool {
        let needs_probe = self.in_flight.front().is_some_and(|oldest| self.lost_at(oldest).is_none());
        self.timeouts += u32::from(needs_probe);
        self.detect_losses(now, streams);
        needs_probe
    }

    fn detect_losses(&mut self, now: Time, streams: &mut Streams) {
        while self.in_flight.front().and_then(|oldest| self.lost_at(oldest)).is_some_and(|at| at <= now) {
            let Some(InFlight { number, piece, .. }) = self.in_flight.pop_front() else { break };
            // A packet counts once, however many frames it had.
            self.lost += u64::from(self.in_flight.front().is_none_or(|next| next.number != number));
            piece.into_iter().for_each(|piece| streams.queue(piece));
        }
        if self.in_flight.is_empty() {
            self.in_flight = VecDeque::new();
        }
    }

    /// `None` until a later packet has been acknowledged.
    fn lost_at(&self, frame: &InFlight) -> Option<Time> {
        let RoundTrip { latest, smoothed, .. } = self.estimate();
        match self.largest_acked.saturating_sub(frame.number) {
            0 => None,
            1..PACKET_THRESHOLD => Some(frame.at + GRANULARITY.max(latest.max(smoothed) * 9 / 8)),
            _ => Some(frame.at),
        }
    }

    fn estimate(&self) -> RoundTrip {
        self.measured.unwrap_or(RoundTrip::first(INITIAL_RTT))
    }
}
