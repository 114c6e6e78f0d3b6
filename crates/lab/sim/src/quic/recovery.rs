//! Which datagrams are in flight, and when to give one up for lost (RFC 9002).

use std::time::Duration;

use smallvec::SmallVec;
use wire::Time;

use super::MAX_ACK_DELAY;
use super::datagram::{Ack, Load};
use super::lanes::Outbox;

/// The round trip that is assumed before one has been measured.
const INITIAL_RTT: Duration = Duration::from_millis(100);
/// A datagram is lost once this many later ones have been acknowledged.
const PACKET_THRESHOLD: u32 = 3;
/// The core paces itself, so the node's congestion window is fixed, and only stops a runaway.
const WINDOW: usize = 2 << 20;

#[derive(Debug)]
struct Sent {
    load: Load,
    at: Time,
    bytes: u16,
}

#[derive(Debug, Default)]
pub struct Recovery {
    /// Oldest first. There is rarely more than one, and it is then in the connection's own cache lines.
    sent: SmallVec<[Sent; 1]>,
    in_flight: usize,
    last_number: u32,
    largest_acked: u32,
    /// The smoothed round trip and its variation, in microseconds.
    rtt: Option<(u64, u64)>,
    last_sent: Time,
    /// Probe timeouts in a row.
    backoff: u32,
}

impl Recovery {
    pub fn has_room(&self) -> bool {
        self.in_flight < WINDOW
    }

    pub fn next_number(&mut self) -> u32 {
        self.last_number += 1;
        self.last_number
    }

    pub fn sent(&mut self, now: Time, load: Load, bytes: u16) {
        self.in_flight += usize::from(bytes);
        self.sent.push(Sent { load, at: now, bytes });
        self.last_sent = now;
    }

    pub fn sent_flight(&mut self, now: Time) {
        self.last_sent = now;
    }

    /// The handshake is over. Its round trip counts only if no flight had to be repeated.
    pub fn opened(&mut self, now: Time) {
        if std::mem::take(&mut self.backoff) == 0 {
            self.measure(now.0 - self.last_sent.0);
        }
    }

    pub fn acked(&mut self, now: Time, ack: Ack, outbox: &mut Outbox) {
        let mut newest = None;
        self.sent.retain(|sent| {
            let acked = ack.received.has(sent.load.number);
            if acked {
                self.in_flight -= usize::from(sent.bytes);
                newest = Some((sent.load.number, sent.at));
            }
            !acked
        });
        if self.sent.is_empty() {
            self.sent = SmallVec::new();
        }
        let Some((number, at)) = newest else { return };
        if number == ack.received.largest {
            self.measure((now.0 - at.0).saturating_sub(ack.delay_us.into()));
        }
        (self.largest_acked, self.backoff) = (self.largest_acked.max(number), 0);
        self.resend_lost(now, outbox);
    }

    /// When a handshake's flight must be repeated.
    pub fn flight_deadline(&self) -> Time {
        self.last_sent + self.timeout() * (1 << self.backoff)
    }

    pub fn is_backed_off(&self) -> bool {
        self.backoff > 0
    }

    pub fn back_off(&mut self) {
        self.backoff = (self.backoff + 1).min(16);
    }

    pub fn deadline(&self) -> Time {
        match self.sent.first() {
            None => Time::NEVER,
            Some(oldest) if oldest.load.number < self.largest_acked => self.lost_at(oldest),
            Some(_) => self.last_sent + (self.timeout() + MAX_ACK_DELAY) * (1 << self.backoff),
        }
    }

    /// The deadline has come. Says whether it is a probe timeout, at which quinn sends pings and not the data: that
    /// goes again only when their acknowledgment shows it lost.
    pub fn expire(&mut self, now: Time, outbox: &mut Outbox) -> bool {
        if self.sent.first().is_some_and(|oldest| oldest.load.number < self.largest_acked) {
            self.resend_lost(now, outbox);
            return false;
        }
        self.back_off();
        true
    }

    fn resend_lost(&mut self, now: Time, outbox: &mut Outbox) {
        while let Some(oldest) = self.sent.first()
            && let passed_by @ 1.. = self.largest_acked.saturating_sub(oldest.load.number)
            && (passed_by >= PACKET_THRESHOLD || self.lost_at(oldest) <= now)
        {
            outbox.resend(oldest.load.pieces.as_slice());
            self.in_flight -= usize::from(oldest.bytes);
            self.sent.remove(0);
        }
    }

    fn lost_at(&self, sent: &Sent) -> Time {
        Time(sent.at.0 + (self.round_trip().0 * 9 / 8).max(1000))
    }

    fn timeout(&self) -> Duration {
        let (smoothed, variation) = self.round_trip();
        Duration::from_micros(smoothed + (4 * variation).max(1000))
    }

    fn round_trip(&self) -> (u64, u64) {
        const INITIAL_US: u64 = INITIAL_RTT.as_micros() as u64;
        self.rtt.unwrap_or((INITIAL_US, INITIAL_US / 2))
    }

    fn measure(&mut self, sample: u64) {
        self.rtt = Some(self.rtt.map_or((sample, sample / 2), |(smoothed, variation)| {
            ((7 * smoothed + sample) / 8, (3 * variation + smoothed.abs_diff(sample)) / 4)
        }));
    }
}
