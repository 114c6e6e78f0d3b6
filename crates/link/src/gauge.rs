//! Learning what the uplink can carry, and when to leave it alone.
//!
//! **Capacity.** A *train* of padded packets is sent back to back. The uplink spaces them out, and their receiver
//! reports by how much. The estimate is the median of the last few trains.
//!
//! **Delay.** A round trip above its floor has met a queue, but perhaps the other peer's. Only if two different peers
//! are both late is it ours. Then the share of the capacity that bulk may fill is halved, and it creeps back while
//! there is no queue. If the queue is long while we send a lot, the estimate itself is wrong, and no train would get
//! through to say so. It is then cut to less than we are sending, until trains can measure again.
//!
//! `journal/pacing.md` has the measurements.

use std::time::Duration;

use wire::{Blob, Lane, Packet, PeerId, Time};

use crate::Links;
use crate::detour::Route;
use crate::frame::{Errand, Frame, Stamp};
use crate::table::Slot;
use crate::uplink::{Cargo, on_the_wire};

/// Until the first train is back. Bulk's share of this fits the slowest uplink that we expect.
const ASSUMED_KBIT: u32 = 3000;
/// A train cannot tell faster links apart, and a slower reading is more likely a stall of its receiver.
const MAX_KBIT: u32 = 100_000;
const MIN_KBIT: u32 = 200;
const READINGS: usize = 5;
/// Fewer readings have no median that could outvote a wild one.
const TRUSTED_READINGS: usize = 3;
/// Twenty times a path's usual jitter. At 25 ms, estimates were up to a quarter low.
const TRAIN_TIME: Duration = Duration::from_millis(40);
const TRAIN_LENS: (u8, u8) = (8, 80);
const TRAIN_PADDING: [u8; Packet::MAX_PROBE - 20] = [0; _];
/// The time between trains: while learning or surprised, while there is a queue, and otherwise.
const EAGER_TRAINS: Duration = Duration::from_millis(500);
const QUEUED_TRAINS: Duration = Duration::from_secs(8);
const IDLE_TRAINS: Duration = Duration::from_secs(60);

/// Shares of the capacity, in thousandths. The most leaves room for acknowledgments and for an estimate that is high.
const MAX_SHARE: u32 = 580;
const MIN_SHARE: u32 = 50;
const SHARE_REGAINED_A_SECOND: u32 = 120;
/// Jitter alone seldom adds this much to two round trips in a row.
const QUEUED: Duration = Duration::from_millis(15);
/// A queue that our own pacing never causes while the estimate is right.
const OVERRUN: Duration = Duration::from_millis(70);
/// Somebody who sends less than this is not the cause of a queue, and gains nothing by holding the game back.
const HEAVY_KBIT: u32 = 700;
/// Only a train can show an uplink to be slower than this.
const LEAST_CUT_KBIT: u32 = 1200;
const SENDING_SPAN: Duration = Duration::from_millis(400);
const OPINION_LASTS: Duration = Duration::from_secs(1);
const SECOND_OPINIONS: Duration = Duration::from_millis(150);

/// How late one peer's answer was.
#[derive(Clone, Copy)]
struct Opinion {
    peer: PeerId,
    at: Time,
    lane: Lane,
    excess: Duration,
}

/// A train that is arriving.
struct Arriving {
    peer: PeerId,
    stamp: Stamp,
    times: Vec<Time>,
}

impl Arriving {
    /// The time from the first packet to the last, on the line that fits them all best. Those two alone are as noisy
    /// as the path's jitter. A lost packet makes the link look slower, which is the safe side.
    fn spread(&self) -> Duration {
        let (n, first) = (self.times.len() as i128, self.times.first().copied().unwrap_or_default());
        let moment: i128 =
            (0..).zip(&self.times).map(|(i, &at)| (2 * i + 1 - n) * (at - first).as_micros() as i128).sum();
        Duration::from_micros((6 * moment / (n * (n + 1)).max(1)).max(0) as u64)
    }
}

pub struct Gauge {
    /// The newest last.
    readings: Vec<u32>,
    /// They come from a cut, not from trains.
    is_guessed: bool,
    kbit: u32,
    train_at: Time,
    train_gap: Duration,
    train_len: u8,
    awaited: Option<(PeerId, Stamp)>,
    arriving: Vec<Arriving>,

    share: u32,
    halved_at: Time,
    latest: Option<Opinion>,
    /// The latest pongs from two different peers. A receipt is no second opinion: its piece may have waited for a
    /// lost one to be sent again.
    pongs: [Option<Opinion>; 2],
    asked_at: Time,
    queue_delay: Duration,
    /// The bytes sent since a recent time, and the rate before that.
    sending: (Time, usize, u32),
    /// When the estimate was last cut, or a queue last explained.
    cut_at: Time,
}

impl Gauge {
    pub fn new(now: Time) -> Self {
        Self {
            readings: Vec::new(),
            is_guessed: false,
            kbit: ASSUMED_KBIT,
            train_at: now,
            train_gap: Duration::ZERO,
            train_len: TRAIN_LENS.0,
            awaited: None,
            arriving: Vec::new(),
            share: MAX_SHARE,
            halved_at: now,
            latest: None,
            pongs: [None; 2],
            asked_at: now,
            queue_delay: Duration::ZERO,
            sending: (now, 0, 0),
            cut_at: now,
        }
    }

    /// The best guess, never zero.
    pub fn kbit(&self) -> u32 {
        self.kbit
    }

    /// Zero until the guess can be trusted.
    pub fn known_kbit(&self) -> u32 {
        if self.readings.len() < TRUSTED_READINGS { 0 } else { self.kbit }
    }

    pub fn queue_delay(&self) -> Duration {
        self.queue_delay
    }

    /// How long something takes at bulk's share of the capacity, given how long it takes at all of it.
    pub fn at_share(&self, cost: Duration) -> Duration {
        Duration::from_micros(cost.as_micros() as u64 * 1000 / u64::from(self.share))
    }

    /// What bulk may send in `span`.
    pub fn share_bytes(&self, span: Duration) -> usize {
        (u64::from(self.kbit) * u64::from(self.share) * span.as_millis() as u64 / 8000) as usize
    }

    /// `expected_queue` is what the estimate says that the router now holds.
    pub fn count_sent(&mut self, now: Time, bytes: usize, expected_queue: Duration) {
        // The queue behind one long packet is no news.
        if expected_queue >= OVERRUN {
            self.cut_at = now + expected_queue;
        }
        let (since, sent, _) = self.sending;
        if now - since >= SENDING_SPAN {
            self.sending = (now, 0, (sent as u128 * 8 / (now - since).as_millis()) as u32);
        }
        self.sending.1 += bytes;
    }

    /// Returns whether the estimate was cut. The queue was met by a packet that left at `sent`.
    fn mind_overrun(&mut self, now: Time, sent: Time) -> bool {
        let (since, bytes, kbit) = self.sending;
        // A burst that has only just begun is not in the last span's rate.
        let kbit = kbit.max((bytes as u128 * 8 / SENDING_SPAN.as_millis()) as u32);
        let late = |pong: &Option<Opinion>| pong.is_some_and(|it| it.excess >= OVERRUN && now - it.at < OPINION_LASTS);
        // An uplink that has never been measured may be slower than any, and be kept too full for a train.
        let (heavy, least) = if self.known_kbit() == 0 { (MIN_KBIT, MIN_KBIT) } else { (HEAVY_KBIT, LEAST_CUT_KBIT) };
        let overrun = self.pongs.iter().all(late) && now - since < 2 * SENDING_SPAN && kbit >= heavy;
        // A full router takes a while to drain.
        if !overrun || sent < self.cut_at + SENDING_SPAN {
            return false;
        }
        self.kbit = (self.kbit.min(kbit) / 4 * 3).max(self.kbit.min(least));
        (self.readings, self.is_guessed) = (vec![self.kbit; TRUSTED_READINGS], true);
        (self.cut_at, self.share, self.train_len, self.train_gap) = (now, MAX_SHARE / 2, TRAIN_LENS.0, EAGER_TRAINS);
        true
    }

    /// Takes word that `packets` of a train followed its first within `spread`.
    fn read(&mut self, packets: u8, spread: Duration) {
        let micros = spread.as_micros().max(1) as u64;
        let was_too_short = spread < TRAIN_TIME * 2 / 3 && self.train_len < TRAIN_LENS.1;
        // One wild reading must not make the next train so long that it fills the router.
        let longest = self.train_len.saturating_mul(3).min(TRAIN_LENS.1);
        let len = 1 + u64::from(packets) * TRAIN_TIME.as_micros() as u64 / micros;
        self.train_len = len.clamp(TRAIN_LENS.0.into(), longest.into()) as u8;
        if was_too_short {
            // It measured the jitter as much as the link.
            self.train_gap = EAGER_TRAINS;
            return;
        }

        let bits = u64::from(packets) * on_the_wire(TRAIN_PADDING.len()) as u64 * 8;
        let kbit = (bits * 1000 / micros).clamp(MIN_KBIT.into(), MAX_KBIT.into()) as u32;
        // One reading is better than a guess, and two that both show a collapse need no third.
        let shows_collapse = |reading: &u32| *reading < self.kbit / 2;
        if std::mem::take(&mut self.is_guessed)
            || shows_collapse(&kbit) && self.readings.last().is_some_and(shows_collapse)
        {
            self.readings = vec![kbit; TRUSTED_READINGS - 1];
        }
        if self.readings.len() == READINGS {
            self.readings.remove(0);
        }
        self.readings.push(kbit);
        let mut sorted = self.readings.clone();
        sorted.sort_unstable();
        let middle = (sorted.len() - 1) / 2;
        self.kbit = sorted[middle];
        let mut near = sorted.iter().skip(middle.saturating_sub(1)).take(3).chain([&kbit]);
        let is_surprise = near.any(|&near| near.abs_diff(self.kbit) > self.kbit.max(near) / 4);
        // Where readings never agree, as on a link too fast to time, the gap grows all the same.
        self.train_gap = match (self.readings.len() < READINGS, is_surprise) {
            (true, _) => EAGER_TRAINS,
            (false, true) if self.train_gap >= IDLE_TRAINS => EAGER_TRAINS,
            (false, true) => self.train_gap * 2,
            (false, false) => IDLE_TRAINS,
        };
    }

    /// `is_alone` says that there is nobody to ask for a second opinion.
    fn weigh(&mut self, sent: Time, opinion: Opinion, is_alone: bool) {
        let now = opinion.at;
        let previous = self.latest.replace(opinion);
        let other = self.pongs.into_iter().flatten().find(|pong| pong.peer != opinion.peer);
        if opinion.lane == Lane::Probe {
            self.pongs = [Some(opinion), other];
        }
        let second = if is_alone { previous } else { other }.filter(|second| now - second.at < OPINION_LASTS);
        self.queue_delay = second.map_or(Duration::ZERO, |second| second.excess.min(opinion.excess));
        if second.is_none() && opinion.excess >= QUEUED {
            return;
        }
        if self.queue_delay < QUEUED {
            let calm = previous.map_or(0, |previous| (now - previous.at).min(OPINION_LASTS).as_micros() as u32);
            self.share = (self.share + (calm * SHARE_REGAINED_A_SECOND).div_ceil(1_000_000)).min(MAX_SHARE);
        } else if sent >= self.halved_at {
            // What was sent before the last halving says nothing of its effect.
            (self.share, self.halved_at) = ((self.share / 2).max(MIN_SHARE), now);
        }
    }

    /// If the link has become slower, a train of the old length overflows the router and is never reported.
    fn shorten_train(&mut self) {
        self.train_len = (self.train_len / 3).max(TRAIN_LENS.0);
    }

    fn wants_train(&self, now: Time) -> bool {
        let gap = match self.awaited {
            Some(_) => 2 * EAGER_TRAINS,
            None if self.queue_delay >= QUEUED => self.train_gap.min(QUEUED_TRAINS),
            None => self.train_gap,
        };
        now - self.train_at >= gap
    }
}

impl Links {
    /// Measures the uplink at the next chance, because much is about to depend on it.
    pub fn gauge_soon(&mut self) {
        let gauge = &mut self.uplink.gauge;
        gauge.train_gap = gauge.train_gap.min(EAGER_TRAINS);
        gauge.shorten_train();
    }

    /// Learns from a direct round trip, which also shows that this peer could time a train.
    pub(crate) fn gauge_with(&mut self, now: Time, slot: Slot, sent: Time, lane: Lane, round_trip: Duration) {
        let link = &self.table[slot];
        let is_alone = self.liveness.partners.len() <= usize::from(link.is_partner());
        if let Some(floor) = link.rtt.floor().filter(|_| link.rtt.is_settled()) {
            let excess = round_trip.saturating_sub(floor);
            self.uplink.gauge.weigh(sent, Opinion { peer: link.id(), at: now, lane, excess }, is_alone);
            if excess >= QUEUED && !is_alone && (!self.bulk.is_idle() || self.uplink.gauge.sending.2 >= HEAVY_KBIT) {
                self.ask_second_opinion(now, slot);
            }
            let before = self.uplink.gauge.kbit;
            if self.uplink.gauge.mind_overrun(now, sent) && self.uplink.gauge.kbit < before / 2 {
                self.tell_partners(now);
            }
        }
        if self.uplink.gauge.wants_train(now) {
            self.send_train(now, slot);
        }
        let gauge = &self.uplink.gauge;
        if gauge.awaited.is_some_and(|(peer, _)| peer == self.table[slot].id()) || (is_alone && gauge.known_kbit() == 0)
        {
            // The next train follows a pong, and in a small world those are rare.
            self.refresh_soon(now, slot);
        }
    }

    fn ask_second_opinion(&mut self, now: Time, late: Slot) {
        let Some(&other) = self.rng.choice(&self.liveness.partners) else { return };
        let link = &self.table[other];
        if now - self.uplink.gauge.asked_at >= SECOND_OPINIONS && other != late && link.is_direct() && link.is_calm() {
            self.uplink.gauge.asked_at = now;
            self.ping(now, other, Route::Direct, Errand::Route);
        }
    }

    fn send_train(&mut self, now: Time, slot: Slot) {
        let (to, stamp) = (self.table[slot].contact, Stamp::of(now));
        let gauge = &mut self.uplink.gauge;
        if gauge.awaited.is_some() || (gauge.queue_delay >= QUEUED && gauge.train_gap > QUEUED_TRAINS) {
            gauge.shorten_train();
        }
        (gauge.train_at, gauge.awaited) = (now, Some((to.id, stamp)));
        for left in (0..gauge.train_len).rev() {
            let packet = Frame::Train { stamp, left }.carrying(Lane::Probe, &TRAIN_PADDING, Blob::default());
            self.uplink.offer(now, Cargo::Upkeep, to, packet);
        }
    }

    pub(crate) fn time_train(&mut self, now: Time, slot: Slot, stamp: Stamp, left: u8) {
        /// Trains are short and rare, so few arrive together.
        const MAX_ARRIVING: usize = 4;
        let from = self.table[slot].contact;
        let arriving = &mut self.uplink.gauge.arriving;
        let at = arriving.iter().position(|train| train.peer == from.id && train.stamp == stamp).unwrap_or_else(|| {
            arriving.truncate(MAX_ARRIVING - 1);
            arriving.insert(0, Arriving { peer: from.id, stamp, times: Vec::new() });
            0
        });
        arriving[at].times.push(now);
        if left == 0 || arriving[at].times.len() >= TRAIN_LENS.1.into() {
            let train = arriving.remove(at);
            let micros = train.spread().as_micros().try_into().unwrap_or(u32::MAX);
            let spread = Frame::Spread { stamp, packets: train.times.len() as u8 - 1, micros };
            self.uplink.offer(now, Cargo::Upkeep, from, spread.alone(Lane::Probe));
        }
    }

    pub(crate) fn take_spread(&mut self, now: Time, slot: Slot, stamp: Stamp, packets: u8, micros: u32) {
        let gauge = &mut self.uplink.gauge;
        if gauge.awaited != Some((self.table[slot].id(), stamp)) || packets < TRAIN_LENS.0 / 2 {
            return;
        }
        gauge.awaited = None;
        let before = gauge.known_kbit();
        gauge.read(packets, Duration::from_micros(micros.into()));
        // Partners must not hand us a crowd on the strength of an uplink that we no longer have.
        if gauge.known_kbit() < before / 3 * 2 {
            self.tell_partners(now);
        }
    }
}
