//! What this peer tells others of its line, so that duties go to those who can bear them.

use std::time::Duration;

use wire::{PeerId, Reach, Time};

use crate::paths::MANY_LOST;
use crate::table::Slot;
use crate::transport::Echo;
use crate::uplink::Sample;
use crate::{Class, Links, Output, Stay, Vitals};

const REVIEW: Duration = Duration::from_secs(1);
/// Duties are given out by remoteness and location, so those ignore changes up to this.
pub const STEADY_MS: u16 = 2;
/// Events that have had to wait for the scheduler for this long without a break are not just a burst.
const STANDING: Duration = Duration::from_millis(300);
/// The share of lost pings is a mean over about so many.
const LOSS_SAMPLES: f32 = 32.0;
/// Beyond this share of lost pings, messages are not trusted to a single datagram.
const LOSSY: f32 = 0.05;
/// Beyond twice that, each further loss counts as a delay of one retry.
const RETRY_MS: f32 = 400.0;
/// So many packets between two reviews, to each of so many partners, say something of the line.
const BUSY_PACKETS: u64 = 8;
const BUSY_PARTNERS: usize = 5;
/// While one partner is late and nothing else is known, others are asked this often.
const SECOND_OPINIONS: Duration = Duration::from_millis(100);
/// A coordinator syncs while its entry travels to the followers and back, so a sync this quick costs nothing.
const HIDDEN_SYNC_MS: u16 = 60;

#[derive(Default)]
pub struct Line {
    /// As of the last review.
    pub vitals: Vitals,
    reviewed: Time,
    /// The best that partners may still believe.
    told: Vitals,
    /// The mean of the partners' least round trips.
    pub round_trip_ms: Option<u16>,
    /// The median of our own and the partners' syncs.
    typical_sync_ms: u16,
    loss: f32,
    waiting_since: Option<Time>,
    asked_at: Time,
}

impl Line {
    pub fn count_ping(&mut self, is_lost: bool) {
        self.loss += (f32::from(is_lost) - self.loss) / LOSS_SAMPLES;
    }

    pub fn is_lossy(&self) -> bool {
        self.loss > LOSSY
    }

    /// The round trip to expect of a peer that we know nothing about.
    pub fn typical_round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.unwrap_or(100).into())
    }
}

impl Links {
    /// Learns from one exchange.
    pub(crate) fn take_echo(&mut self, now: Time, slot: Slot, echo: Echo) -> Option<()> {
        self.notice_lateness(now);
        // Stamps wrap, so one from before a pause means nothing.
        self.liveness.woke_at.is_none_or(|woke| echo.sent >= woke).then_some(())?;
        let (lateness, is_clear) = (self.allowance(now, slot), self.uplink.is_clear(now));
        let link = &mut self.table[slot];
        let excess =
            link.timing.sample(now, echo, lateness, self.uplink.clear_since(now)).filter(|_| link.is_direct())?;
        let sample = Sample { peer: link.id(), sent: echo.sent, answered: now, excess };
        let inward = echo.round_trip.saturating_sub(link.timing.floor()? + excess + lateness);
        if let Some(queue) = self.downlink.take_sample(now, link.id(), inward) {
            self.uplink.foreign_delay.note(now, queue);
            if millis(queue) / 2 > self.line.told.delay_ms {
                self.review_uplink(now);
            }
        }
        if self.probing.hides(echo.sent) {
            return None;
        }
        let is_late = self.uplink.is_late(excess);
        self.table[slot].timing.mind_route(now, echo, is_late, self.uplink.noise(), self.probing.overflowed_at);
        let can_witness = |slot: &Slot| self.table[*slot].is_at_hand(now) && self.table[*slot].timing.is_trusted();
        let witnesses: Vec<_> =
            self.liveness.partners.iter().copied().filter(|slot| is_late && can_witness(slot)).collect();
        if is_late && self.uplink.rests_on_too_few(now, witnesses.len(), self.liveness.partners.len()) {
            return None;
        }
        if self.uplink.take_sample(sample, witnesses.len(), &self.transport.meter) {
            self.probe_now(now);
        }
        self.uplink.take_drain(now).inspect(|&level| self.transport.scheduler.drain(now, level));
        let gap = SECOND_OPINIONS * if self.uplink.is_shared() { 4 } else { 1 };
        if is_late && now - self.line.asked_at >= gap && !self.is_starved(now) {
            self.line.asked_at = now;
            self.rng.choose_multiple(witnesses, 2).into_iter().for_each(|witness| self.ping(now, witness));
        }
        self.transport.scheduler.pace = self.uplink.pace(now);
        if !is_clear {
            self.review_uplink(now);
        }
        Some(())
    }

    /// Notes what the scheduler has had to hold back, and brings the vitals up to date if it is time to.
    pub(crate) fn watch_uplink(&mut self, now: Time) {
        let wait = self.transport.scheduler.wait(now, Class::Event);
        self.line.waiting_since = self.line.waiting_since.or(Some(now)).filter(|_| !wait.is_zero());
        if self.line.waiting_since.take_if(|since| now - *since >= STANDING).is_some() {
            self.uplink.backlog.note(now, wait);
            self.review_uplink(now);
        }
        if self.uplink.judge_silence(now, self.transport.stray_at, &self.transport.meter) {
            self.review_uplink(now);
        }
        if now - self.line.reviewed >= REVIEW {
            self.locate(now);
            self.count_lost_packets(now);
        }
        if now - self.line.reviewed >= REVIEW || self.line.round_trip_ms.is_none() {
            self.line.reviewed = now;
            self.measure_remoteness();
            self.compare_disks();
            self.review_uplink(now);
        }
    }

    fn measure_remoteness(&mut self) {
        let any = self.liveness.partners.is_empty().then(|| self.table.iter().map(|(_, link)| link));
        let links = self.liveness.partners.iter().map(|&slot| &self.table[slot]).chain(any.into_iter().flatten());
        let floors = links.filter_map(|link| link.timing.floor());
        let (count, total) = floors.fold((0, Duration::ZERO), |(count, total), floor| (count + 1, total + floor));
        let mean = total.checked_div(count).map(millis);
        if mean.zip(self.line.round_trip_ms).is_none_or(|(mean, told)| mean.abs_diff(told) > STEADY_MS) {
            self.line.round_trip_ms = mean.or(self.line.round_trip_ms);
        }
    }

    fn compare_disks(&mut self) {
        let told = self.liveness.partners.iter().filter_map(|&slot| Some(self.table[slot].card?.vitals.sync_ms));
        let mut syncs: Vec<_> = told.chain([self.line.vitals.sync_ms]).collect();
        let middle = syncs.len() / 2;
        self.line.typical_sync_ms = *syncs.select_nth_unstable(middle).1;
    }

    /// A busy peer learns of loss from QUIC far sooner than from its pings. It is the line's own if most partners see it, and no
    /// queue explains it.
    fn count_lost_packets(&mut self, now: Time) {
        let tallies =
            self.liveness.partners.iter().filter_map(|&slot| self.transport.take_tally(self.table[slot].id()));
        let busy = tallies.filter(|&(_, sent)| sent >= BUSY_PACKETS);
        let mut shares = Vec::from_iter(busy.map(|(lost, sent)| lost.min(sent) as f32 / sent as f32));
        shares.sort_by(f32::total_cmp);
        let Some(&median) = shares.get(shares.len() / 2).filter(|_| shares.len() >= BUSY_PARTNERS) else { return };
        // A ping can be lost either way.
        let of_pings = median * (2.0 - median);
        if of_pings > self.line.loss && self.uplink.clear_since(now).is_some_and(|since| now - since > 2 * REVIEW) {
            self.line.loss += (of_pings - self.line.loss) * (shares.len() as f32 / LOSS_SAMPLES).min(0.25);
        }
    }

    pub fn typical_round_trip(&self) -> Duration {
        self.line.typical_round_trip()
    }

    /// How long a sync takes on most disks that this peer knows of.
    pub fn typical_sync(&self) -> Duration {
        Duration::from_millis(self.line.typical_sync_ms.into())
    }

    /// Must follow a change of the estimate. Bad news is told at once, and good news waits for the next ping.
    pub(crate) fn review_uplink(&mut self, now: Time) {
        let lost = self.liveness.partners.iter().filter(|&&slot| self.table[slot].is_doubted()).count();
        self.uplink.has_lost_most = lost >= MANY_LOST && 4 * lost > 3 * self.liveness.partners.len();
        self.transport.scheduler.pace = self.uplink.pace(now);
        let Self { line, uplink, .. } = self;
        let own_ms = millis(uplink.own_delay.get(now).max(uplink.backlog.get(now)));
        let foreign_ms = millis(uplink.foreign_delay.get(now));
        let delay_ms = own_ms.max(foreign_ms).saturating_add(((line.loss - 2.0 * LOSSY) * RETRY_MS) as u16);
        let load_ms = own_ms.saturating_sub(foreign_ms);
        let uplink_kbit = uplink.known_kbit();
        let usable = if uplink.is_shared() { uplink_kbit / 10 } else { uplink_kbit / 10 * 9 };
        let spare_kbit = usable.saturating_sub(self.transport.meter.prompt_kbit(now));
        line.vitals = Vitals { delay_ms, load_ms, uplink_kbit, spare_kbit, ..line.vitals };

        let Line { told, vitals, .. } = line;
        (told.delay_ms, told.uplink_kbit) = (told.delay_ms.min(delay_ms), told.uplink_kbit.max(uplink_kbit));
        let is_slower = delay_ms >= Vitals::STRAINED_MS && delay_ms / 2 > told.delay_ms;
        if is_slower || uplink_kbit < told.uplink_kbit / 3 * 2 {
            *told = *vitals;
            tracing::debug!(delay_ms, uplink_kbit, spare_kbit, is_shared = uplink.is_shared(), "the uplink is worse");
            self.outputs.push_back(Output::Strained);
            // A starved peer's delay is its own, and its pings tell of that.
            if !self.is_starved(now) {
                self.tell_watchers(now);
            }
        }
    }

    pub fn own_vitals(&self) -> Vitals {
        /// Strangers take longer to call a hidden peer, and some or most need a forwarder.
        fn handicap_ms(reach: Reach) -> u16 {
            match reach {
                Reach::Unknown | Reach::Open => 0,
                Reach::Cone => 30,
                Reach::Symmetric => 60,
            }
        }
        let (line, reach) = (&self.line, self.outside.reach);
        let disk_ms = line.vitals.sync_ms.saturating_sub(HIDDEN_SYNC_MS);
        let parts = [line.round_trip_ms.unwrap_or(u16::MAX), handicap_ms(reach), disk_ms];
        let remoteness_ms = parts.into_iter().fold(0, u16::saturating_add);
        let vitals = Vitals { condition: self.liveness.condition, reach, remoteness_ms, ..line.vitals };
        if self.has_own_line() { vitals } else { vitals.with_nothing_to_spare() }
    }

    /// Must come before anything is sent.
    pub fn set_stay(&mut self, stay: Stay) {
        self.line.vitals.stay = stay;
    }

    /// Must come before anything is sent.
    pub fn set_latest_rules(&mut self, version: u16) {
        self.line.vitals.rules = version;
    }

    pub fn set_datagram_limit(&mut self, per_s: u16) {
        self.line.vitals.datagram_limit = per_s;
    }

    pub fn set_sync(&mut self, sync: Duration) {
        self.line.vitals.sync_ms = millis(sync);
    }

    /// How long a peer's disk has lately taken to sync, by its own word.
    pub fn sync(&self, peer: PeerId) -> Duration {
        let told = || self.table.get(peer).and_then(|link| link.card).map_or(0, |card| card.vitals.sync_ms);
        Duration::from_millis(if peer == self.me { self.line.vitals.sync_ms } else { told() }.into())
    }
}

pub fn millis(span: Duration) -> u16 {
    span.as_millis().try_into().unwrap_or(u16::MAX)
}
