//! How fast a peer that is short of processor time copies.
//!
//! A copy at the speed of the line is several times the datagrams of play. It would starve a peer that has time enough for its game.

use std::time::Duration;

use wire::Time;

use crate::net::Net;
use crate::sizes::ENDANGERED;

/// A full datagram, less its share of the acknowledgments.
const BYTES_A_DATAGRAM: u32 = 1100;
/// Asking and serving each get half of the time for work that can be spread out. With one pace for both, a peer that asks would never serve.
const PARTS: u32 = 2;

#[derive(Default)]
pub(super) struct Pace {
    pub free_at: Time,
}

impl Pace {
    /// An endangered cell never waits.
    pub fn allows(&self, now: Time, ahead: usize) -> bool {
        ahead < ENDANGERED || now >= self.free_at
    }

    pub fn charge(&mut self, net: &Net, bytes: u32) {
        self.free_at = net.now + time_to_copy(net, bytes);
    }
}

/// Zero unless the processor is known to have a limit.
pub(super) fn time_to_copy(net: &Net, bytes: u32) -> Duration {
    net.processor.time_for(net.now, PARTS * bytes.div_ceil(BYTES_A_DATAGRAM))
}
