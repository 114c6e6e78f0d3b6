//! `--max-upload`: a slow uplink of our own making, in front of the socket.
//!
//! Every datagram passes through it, so the limit holds whatever the peer does. The peer is not told the rate. It
//! measures this link as it would a real one, paces itself to fit, reports the capacity to those who choose coordinators
//! and relays, and hands on seats if the link stays full.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

/// As a home router's does, the queue holds this much and drops the rest.
const QUEUE: Duration = Duration::from_millis(500);
/// Timers are no finer than a millisecond, so a datagram whose turn is this near does not wait for one.
const EARLY: Duration = Duration::from_millis(1);
/// The headers of UDP and of IP, which the player's provider counts too.
const HEADERS_V4: usize = 28;
const HEADERS_V6: usize = 48;

pub struct Throttle {
    kbit: Option<NonZeroU32>,
    /// When all that has been taken will have been paid for.
    free_at: Instant,
    waiting: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
}

impl Throttle {
    pub fn new(now: Instant, kbit: Option<NonZeroU32>) -> Self {
        Self { kbit, free_at: now, waiting: VecDeque::new() }
    }

    /// Sends the datagram at once, keeps it for its turn, or drops it.
    pub fn offer(&mut self, now: Instant, to: SocketAddr, datagram: &[u8], send: impl FnOnce(SocketAddr, &[u8])) {
        let Some(kbit) = self.kbit else { return send(to, datagram) };
        let turn = self.free_at.max(now);
        if turn > now + QUEUE {
            return;
        }
        let bytes = datagram.len() + if to.is_ipv4() { HEADERS_V4 } else { HEADERS_V6 };
        self.free_at = turn + Duration::from_millis(8 * bytes as u64) / kbit.get();
        if self.waiting.is_empty() && turn <= now + EARLY {
            send(to, datagram);
        } else {
            self.waiting.push_back((turn, to, datagram.to_vec()));
        }
    }

    /// Sends those whose turn has come.
    pub fn release(&mut self, now: Instant, mut send: impl FnMut(SocketAddr, &[u8])) {
        while let Some((_, to, datagram)) = self.waiting.pop_front_if(|(turn, ..)| *turn <= now) {
            send(to, &datagram);
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.waiting.front().map(|(turn, ..)| *turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_leaves_in_order_at_the_limit_and_a_quiet_spell_earns_no_burst() {
        let (start, to) = (Instant::now(), SocketAddr::from(([127, 0, 0, 1], 9)));
        // With its headers, each datagram is a hundredth of a second's worth.
        let (mut throttle, len) = (Throttle::new(start, NonZeroU32::new(800)), 1000 - HEADERS_V4);
        let mut sent = Vec::new();
        for ms in 60_000..62_000 {
            let now = start + Duration::from_millis(ms);
            let mut send = |_, datagram: &[u8]| sent.push(u64::from_le_bytes(*datagram.first_chunk().unwrap()));
            throttle.release(now, &mut send);
            throttle.offer(now, to, &[&ms.to_le_bytes()[..], &vec![0; len - 8]].concat(), send);
            assert!(throttle.waiting.len() <= 51);
        }
        assert!(sent.len() == 200 && sent.is_sorted(), "{sent:?}");
    }
}
