//! Measuring the uplink's capacity, while it is idle too: coordinators and relays are chosen by it.
//!
//! A *bandwidth probe* is a burst of padding to one partner, and right behind it a tiny question to each of several. The
//! questions wait in the home router until the padding has left, so a low excess among their answers is how long that
//! took. Timing the padding itself, as packet trains do, measures the jitter of one path as much as the line.
//!
//! A burst is sized to take [`BURST`]. One that drains much sooner is only noise, and is followed by a longer one.

use std::time::Duration;

use wire::{Blob, Lane, Packet, PeerId, Time};

use crate::Links;
use crate::frame::Frame;
use crate::link::Link;
use crate::table::Slot;
use crate::transport::{Stamp, kbit};
use crate::uplink::Sample;

/// Or three times the noise.
const BURST: Duration = Duration::from_millis(36);
const PADDING: [u8; Packet::MAX_PROBE - 1] = [0; _];
const PACKETS: std::ops::RangeInclusive<u32> = 2..=100;
/// The partners that are asked, the one that gets the padding included.
const ASKED: usize = 5;
const PATIENCE: Duration = Duration::from_secs(1);
/// Between probes that have yet to agree. After that they cost a packet a second, so a thin line is probed more often.
const SOON: Duration = Duration::from_millis(200);
const GAP_A_PACKET: Duration = Duration::from_millis(1200);
const LONGEST_GAP: Duration = Duration::from_secs(60);

pub struct Probing {
    pub wake: Time,
    /// The capacity that the next burst is sized for, unless it is the estimate.
    aim_kbit: Option<u32>,
    burst: Option<Burst>,
    /// The last burst was in the router between these times, so what left then says nothing of other queues.
    blind: (Time, Time),
}

struct Burst {
    packets: u32,
    bytes_each: usize,
    /// The router is taken to be empty then. The scheduler's level is no guide: it stays high on a busy line that has no queue.
    began: Time,
    sink: PeerId,
    arrived: Option<u32>,
    awaited: Vec<PeerId>,
    /// When each question seems to have left the router.
    drained: Vec<Time>,
}

impl Probing {
    pub fn new() -> Self {
        Self { wake: Time::NEVER, aim_kbit: None, burst: None, blind: (Time(0), Time(0)) }
    }

    pub fn hides(&self, sent: Time) -> bool {
        (self.blind.0..self.blind.1).contains(&sent)
    }
}

impl Links {
    /// Measures the uplink at the next chance, because much is about to depend on it.
    pub fn probe_soon(&mut self, now: Time) {
        if self.probing.burst.is_none() {
            // If the line has become much slower, a burst of the usual size would fill the router.
            self.probing.aim_kbit = Some(self.uplink.cautious_kbit() / 3);
            self.probing.wake = self.probing.wake.min(now + SOON / 2);
        }
    }

    pub(crate) fn tend_probing(&mut self, now: Time) {
        if let Some(burst) = self.probing.burst.take() {
            return self.conclude_probe(now, burst);
        }
        let rank = |link: &Link| (!link.is_partner(), link.is_strained(), !link.timing.is_trusted(), !link.timing.is_settled());
        let fit = self.table.iter().filter(|(_, link)| link.is_at_hand(now));
        let mut asked: Vec<_> = fit.map(|(slot, link)| (rank(link), self.rng.u32(..), slot)).collect();
        asked.sort_unstable();
        let (settled, unsettled): (Vec<_>, Vec<_>) =
            asked.iter().take(ASKED).map(|&(.., slot)| slot).partition(|&slot| self.table[slot].timing.is_settled());
        self.probing.wake = if asked.is_empty() { Time::NEVER } else { now + SOON };
        if settled.len() <= unsettled.len() {
            unsettled.into_iter().for_each(|slot| self.ping(now, slot));
        } else if self.uplink.is_clear(now) {
            self.send_burst(now, &settled);
        }
    }

    fn burst_time(&self) -> Duration {
        BURST.max(3 * self.uplink.noise())
    }

    fn send_burst(&mut self, now: Time, asked: &[Slot]) {
        let aim = self.probing.aim_kbit.take().unwrap_or(self.uplink.cautious_kbit()).min(self.uplink.cap_kbit());
        let bytes = (self.burst_time().as_micros() as u64 * u64::from(aim) / 8000) as u32;
        let packets = (bytes / PADDING.len() as u32).clamp(*PACKETS.start(), *PACKETS.end());
        let awaited: Vec<_> = asked.iter().rev().map(|&slot| self.table[slot].id()).collect();
        let (sink, began) = (self.table[asked[0]].id(), now);

        let padding = Frame::Padding.carrying(Lane::Probe, &PADDING, Blob::default());
        let questions = awaited.iter().map(|&peer| (peer, Frame::Measure.alone(Lane::Probe)));
        let all = std::iter::repeat_n((sink, padding), packets as usize).chain(questions);
        let bytes_each = self.transport.burst(now, all, self.burst_time())[0];
        self.probing.burst =
            Some(Burst { packets, bytes_each, began, sink, arrived: None, awaited, drained: Vec::new() });
        // An echo tells when its datagram left only to within a tick.
        let from = Time(now.0.saturating_sub(Stamp::TICK_US));
        (self.probing.wake, self.probing.blind) = (now + PATIENCE, (from, now + 3 * self.burst_time()));
    }

    /// Takes the answer to a probe's question, which says how much padding has come since the last.
    pub(crate) fn take_measurement(&mut self, now: Time, sample: Option<Sample>, peer: PeerId, padding: u8) {
        let Some(burst) = self.probing.burst.as_mut().filter(|burst| burst.awaited.contains(&peer)) else { return };
        burst.awaited.retain(|&other| other != peer);
        burst.drained.extend(sample.map(|sample| sample.sent + sample.excess));
        if peer == burst.sink {
            burst.arrived = Some(burst.packets.min(padding.into()));
        }
        if burst.awaited.is_empty() {
            self.probing.wake = now;
        }
    }

    fn conclude_probe(&mut self, now: Time, Burst { packets, bytes_each, began, arrived, mut drained, .. }: Burst) {
        // Jitter makes an excess too long, but a floor that is still too high makes it too short. So the two least count.
        drained.sort_unstable();
        let drained = drained.get(drained.len() / 4).map_or(Time::NEVER, |next| Time(next.0.midpoint(drained[0].0)));
        let rate = |packets: u32, span| kbit(u64::from(packets) * bytes_each as u64, span);
        let (took, aimed) = (drained - began, rate(packets, self.burst_time()));
        self.probing.wake = now + SOON;
        let Some(arrived) = arrived.filter(|&arrived| arrived > 0 && drained != Time::NEVER) else {
            // The questions may have found the router full.
            return self.probing.aim_kbit = Some(aimed / 2);
        };
        let could_be_longer = packets < *PACKETS.end() && aimed < self.uplink.cap_kbit() / 4 * 3;
        if took < self.burst_time() / 3 * 2 && arrived > packets / 2 && could_be_longer {
            self.probing.aim_kbit = Some(rate(packets, took).min(aimed.saturating_mul(4)).saturating_add(aimed / 2));
            self.probing.wake = now;
        } else if self.uplink.is_clear(now) {
            if self.uplink.take_reading(rate(arrived, took)) {
                self.probing.wake = now + self.jittered((GAP_A_PACKET * packets).min(LONGEST_GAP));
            }
            self.review_uplink(now);
        }
    }
}
