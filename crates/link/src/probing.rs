//! Measuring the uplink's capacity, while it is idle too: coordinators and relays are chosen by it.
//!
//! A *bandwidth probe* is a burst of padding to one partner, between two tiny packets to each of several. The second waits in
//! the home router until the padding has left, so the gap between the two is how long that took. Whatever else is in the
//! router delays both alike, so it works beside somebody else's upload too. Timing the padding itself, as packet trains do,
//! measures the jitter and the downlink of one path as much as our line.
//!
//! A burst is sized to take [`BURST`]. One that drains much sooner is only noise, and is followed by a longer one.

use std::time::Duration;

use wire::{Blob, Lane, Packet, PeerId, Time};

use crate::frame::Frame;
use crate::link::Link;
use crate::table::Slot;
use crate::transport::{Stamp, kbit};
use crate::{Class, Links};

/// Or four times the noise.
const BURST: Duration = Duration::from_millis(36);
const PADDING: [u8; Packet::MAX_PROBE - 1] = [0; _];
const PACKETS: std::ops::RangeInclusive<u32> = 2..=100;
/// The partners that are asked, the one that gets the padding included.
const ASKED: usize = 7;
/// Beyond the wait in the router.
const PATIENCE: Duration = Duration::from_millis(500);
/// Between probes that have yet to agree. After that they cost a packet a second, so a thin line is probed more often.
const SOON: Duration = Duration::from_millis(200);
const GAP_A_PACKET: Duration = Duration::from_millis(1200);
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// On an idle peer, where the probes would be nine tenths of all that it sends. One that sends more than this is not idle.
const IDLE_GAP: Duration = Duration::from_secs(3600);
const IDLE_KBIT: u32 = 20;
/// A reading is not doubted for this long.
const FRESH: Duration = Duration::from_secs(3);
/// Loss and jitter keep readings from agreeing, and make it seem that another probe is needed. So each burst is paid for, at
/// half the gap that it would have earned. This many of the same size may be owed, which is enough to measure a line twice.
const CREDIT: u32 = 12;

pub struct Probing {
    pub wake: Time,
    not_before: Time,
    /// The capacity that the next burst is sized for, unless it is the estimate.
    aim_kbit: Option<u32>,
    burst: Option<Burst>,
    /// How far apart the middle half of a probe's gaps have lately been. It shows jitter long before the noise does.
    spread: Duration,
    /// The last burst may have overflowed the router, so a longer one than the next need not be tried.
    was_lost: bool,
    /// When a burst last lost so much that the router must have been full.
    pub overflowed_at: Time,
    /// When a probe last got through, or the estimate was last doubted.
    concluded_at: Time,
    /// The last burst was in the router between these times, so what left then says nothing of other queues.
    blind: (Time, Time),
    /// The bursts that are yet to be paid for, as of that time, and how long each takes.
    debt: (u32, Time, Duration),
    /// The next burst waits until that allows it.
    lacks_credit: bool,
    /// When some of it may next be written off.
    write_off_at: Time,
    is_idle: bool,
}

struct Burst {
    packets: u32,
    bytes_each: usize,
    /// Of the tiny packets that lie within each gap.
    other_bytes: usize,
    sink: PeerId,
    arrived: Option<u32>,
    awaited: Vec<PeerId>,
    gaps: Vec<Duration>,
}

impl Probing {
    pub fn new() -> Self {
        Self {
            wake: Time::NEVER,
            not_before: Time(0),
            aim_kbit: None,
            burst: None,
            spread: Duration::ZERO,
            was_lost: false,
            overflowed_at: Time(0),
            concluded_at: Time(0),
            blind: (Time(0), Time(0)),
            debt: (0, Time(0), SOON),
            lacks_credit: false,
            write_off_at: Time(0),
            is_idle: false,
        }
    }

    /// Pays for a burst, or says when it can.
    fn afford(&mut self, now: Time) -> Result<(), Time> {
        let (owed, since, each) = self.debt;
        let paid = owed.min((now - since).div_duration_f32(each) as u32);
        self.lacks_credit = owed - paid == CREDIT;
        if self.lacks_credit {
            return Err(since + each + SOON);
        }
        self.debt = (owed - paid + 1, if paid == owed { now } else { since + each * paid }, each);
        Ok(())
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

    /// Much is about to be sent, and an idle line may have sagged unseen. Unless it has just been measured, it is measured at once,
    /// and is taken for a thin one meanwhile. A router that has once been filled takes seconds to drain.
    pub fn doubt_uplink(&mut self, now: Time) {
        if now - self.probing.concluded_at >= FRESH {
            self.probe_soon(now);
            self.probing.concluded_at = now;
            if self.probing.burst.is_none() {
                self.probing.wake = now;
            }
            self.uplink.doubt(now, self.transport.meter.prompt_kbit(now));
            self.transport.scheduler.pace = self.uplink.pace(now);
        }
    }

    /// A wrong estimate would now cost far more than probes do. So the line may be measured once more, whatever has been spent.
    pub fn allow_more_probes(&mut self, now: Time) {
        let probing = &mut self.probing;
        if now >= probing.write_off_at {
            (probing.debt.0, probing.write_off_at) = (probing.debt.0.min(CREDIT / 2), now + LONGEST_GAP);
            if probing.lacks_credit {
                probing.wake = now;
            }
        }
    }

    /// While nobody plays at this peer or in its cells, the uplink is measured only once an hour, for copies, or for a reason.
    pub fn set_idle(&mut self, now: Time, is_idle: bool) {
        let probing = &mut self.probing;
        let was_idle = std::mem::replace(&mut probing.is_idle, is_idle);
        if was_idle && !is_idle && probing.burst.is_none() && now - probing.concluded_at > LONGEST_GAP {
            self.probe_soon(now);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.probing.is_idle
    }

    fn can_skip_a_probe(&self, now: Time) -> bool {
        self.probing.is_idle
            && self.probing.aim_kbit.is_none()
            && now - self.probing.concluded_at < IDLE_GAP
            && self.uplink.known_kbit() > 0
            && self.uplink.is_clear(now)
            && self.transport.meter.prompt_kbit(now) < IDLE_KBIT
            // Copies keep to the last reading, however wrong that was.
            && self.backlog(Class::Rescue) + self.backlog(Class::Repair) == 0
    }

    pub fn is_uplink_in_doubt(&self, now: Time) -> bool {
        self.uplink.is_in_doubt(now)
    }

    /// Sends at once what was held back for the router's queue to drain.
    pub fn stop_draining(&mut self, now: Time) {
        self.transport.scheduler.drain(now, Duration::ZERO);
    }

    /// Sends the votes and commits that wait in this very turn, even if that makes a queue in the router. The next may be long in coming.
    pub fn send_commits_now(&mut self, now: Time) {
        self.transport.scheduler.send_commits_now(now);
    }

    /// When the last datagram left that met no queue in the router.
    pub fn uplink_clear_at(&self) -> Time {
        self.uplink.clear_at()
    }

    /// Whether the first probe since a queue began is still on its way.
    pub fn is_probing_a_new_queue(&self) -> bool {
        self.probing.burst.is_some() && self.probing.concluded_at <= self.uplink.clear_at() && !self.probing.was_lost
    }

    /// The least that the uplink is thought or suspected to carry. It follows a sag sooner than the vitals do.
    pub fn cautious_kbit(&self) -> u32 {
        self.uplink.cautious_kbit()
    }

    /// The first few probes take a third of the uplink's time, and a player who is logging in would wait behind each.
    pub fn put_off_probes(&mut self, until: Time) {
        if std::mem::replace(&mut self.probing.not_before, until) == self.probing.wake {
            self.probing.wake = until;
        }
    }

    /// The same as `probe_soon` at once, and with a burst that will fit even if the line is only as fast as is suspected.
    pub(crate) fn probe_now(&mut self, now: Time) {
        if self.probing.burst.is_none() {
            (self.probing.aim_kbit, self.probing.wake) = (Some(self.uplink.cautious_kbit() / 2 * 3), now);
        }
    }

    pub(crate) fn tend_probing(&mut self, now: Time) {
        if let Some(burst) = self.probing.burst.take() {
            self.conclude_probe(now, burst);
            return self.review_uplink(now);
        }
        if now < self.probing.not_before {
            return self.probing.wake = self.probing.not_before;
        }
        if self.can_skip_a_probe(now) {
            return self.probing.wake = now + LONGEST_GAP / 4;
        }
        let rank = |link: &Link| (!link.is_partner(), link.is_strained());
        // A starved helper reads both tiny packets in one turn, which calls for ever longer bursts. A starved prober has no time for any.
        let has_time = |link: &Link| link.starvation().is_zero() && !self.is_starved(now);
        let fit = self.table.iter().filter(|(_, link)| link.can_help(now) && has_time(link));
        let mut fit: Vec<_> = fit.map(|(_, link)| (rank(link), link.id())).collect();
        self.rng.shuffle(&mut fit);
        fit.sort_by_key(|&(rank, _)| rank);
        match fit.into_iter().take(ASKED).map(|(_, peer)| peer).collect::<Vec<_>>() {
            asked if asked.is_empty() => {
                self.probing.wake = if self.table.len() == 0 { Time::NEVER } else { now + PATIENCE }
            }
            _ if self.transport.dialling.is_congested(now) && self.probing.was_lost => {
                self.probing.wake = now + PATIENCE
            }
            asked => match self.probing.afford(now) {
                Ok(()) => self.send_burst(now, asked),
                Err(affordable) => self.probing.wake = affordable,
            },
        }
    }

    fn burst_time(&self) -> Duration {
        (2 * self.probing.spread).clamp(BURST, 2 * BURST).max(4 * self.uplink.noise())
    }

    fn send_burst(&mut self, now: Time, asked: Vec<PeerId>) {
        let aim = self.probing.aim_kbit.take().unwrap_or(self.uplink.cautious_kbit()).min(self.uplink.cap_kbit());
        let bytes = (self.burst_time().as_micros() as u64 * u64::from(aim) / 8000) as u32;
        let packets = (bytes / PADDING.len() as u32).clamp(*PACKETS.start(), *PACKETS.end());
        let to_all = |frame: Frame| asked.iter().rev().map(move |&peer| (peer, frame.alone(Lane::Probe)));
        self.probing.debt.2 = (GAP_A_PACKET * (packets + 1)).min(LONGEST_GAP) / 2;
        let padding = (asked[0], Frame::Padding.carrying(Lane::Probe, &PADDING, Blob::default()));
        let all =
            to_all(Frame::Mark).chain(std::iter::repeat_n(padding, packets as usize)).chain(to_all(Frame::Measure));
        let sizes = self.transport.burst(now, all, self.burst_time());
        let (bytes_each, other_bytes) = (sizes[asked.len()], sizes.iter().rev().take(asked.len()).sum());
        let (sink, gaps) = (asked[0], Vec::new());
        self.probing.burst =
            Some(Burst { packets, bytes_each, other_bytes, sink, arrived: None, awaited: asked, gaps });
        // An echo tells when its datagram left only to within a tick.
        let from = Time(now.0.saturating_sub(Stamp::TICK_US));
        (self.probing.wake, self.probing.blind) =
            (now + PATIENCE + self.uplink.delay(now).max(PATIENCE), (from, now + 3 * self.burst_time()));
    }

    /// Takes the second of the two tiny packets of somebody else's probe.
    pub(crate) fn answer_probe(&mut self, now: Time, slot: Slot) {
        let Some((marked, padding)) = self.table[slot].probed.take() else { return };
        let gap_us = (now - marked).as_micros().try_into().unwrap_or(u32::MAX);
        self.transmit(now, slot, Class::Event, Frame::Measured { gap_us, padding }.alone(Lane::Probe));
    }

    pub(crate) fn take_measurement(&mut self, now: Time, peer: PeerId, gap_us: u32, padding: u8) {
        let Some(burst) = self.probing.burst.as_mut().filter(|burst| burst.awaited.contains(&peer)) else { return };
        burst.awaited.retain(|&other| other != peer);
        burst.gaps.push(Duration::from_micros(gap_us.into()));
        if peer == burst.sink {
            burst.arrived = Some(burst.packets.min(padding.into()));
        }
        if burst.awaited.is_empty() {
            self.probing.wake = now;
        } else if burst.arrived.is_some() {
            // The stragglers are dead or lost, and not worth the whole wait.
            self.probing.wake = self.probing.wake.min(now + SOON / 2);
        }
    }

    fn conclude_probe(&mut self, now: Time, Burst { packets, bytes_each, other_bytes, arrived, mut gaps, .. }: Burst) {
        let rate = |packets: u32, span| kbit(u64::from(packets) * bytes_each as u64 + other_bytes as u64, span);
        let aimed = rate(packets, self.burst_time());
        self.probing.wake = now + SOON;
        if arrived.is_none_or(|arrived| arrived < packets * 3 / 4) {
            self.probing.overflowed_at = now;
        }
        let arrived = arrived.filter(|&arrived| arrived > 0);
        let was_lost = std::mem::replace(&mut self.probing.was_lost, arrived.is_none());
        let Some(arrived) = arrived else {
            self.probing.aim_kbit = Some(aimed / 2);
            // The others' answers show that only the one who got the padding is silent. An upload drops packets too.
            if !was_lost && gaps.len() + 2 >= ASKED {
                return self.probing.wake = now;
            }
            return self.uplink.take_lost_probe(now, &self.transport.meter);
        };
        self.probing.concluded_at = now;
        gaps.sort_unstable();
        let took = (gaps[gaps.len() / 2] + gaps[(gaps.len() - 1) / 2]) / 2;
        let spread = gaps[gaps.len() * 3 / 4] - gaps[gaps.len() / 4];
        self.probing.spread = (self.probing.spread + spread) / 2;
        let could_be_longer = packets < *PACKETS.end() && aimed < self.uplink.cap_kbit() / 4 * 3;
        if took < self.burst_time() / 3 * 2
            && (arrived > packets / 2 && !was_lost || took < self.burst_time() / 4)
            && could_be_longer
        {
            let at_least = rate(arrived, took + self.burst_time() / 4);
            self.uplink.take_lower_bound(at_least);
            (self.probing.aim_kbit, self.probing.wake) = (Some(at_least.saturating_add(at_least / 2)), now);
        } else if self.uplink.take_reading(now, rate(arrived, took), self.probing.spread > BURST / 3) {
            self.probing.wake = now + self.jittered((GAP_A_PACKET * packets).min(LONGEST_GAP));
        }
    }
}
