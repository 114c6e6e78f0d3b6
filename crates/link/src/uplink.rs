//! Estimating the uplink: how much it carries, whether it has a queue, and whose queue that is.
//!
//! Every exchange shows how much longer than its least our packet took on the way there. That *excess* has many causes,
//! and each is told from the others by what it does and does not delay:
//!
//! | cause                    | how it shows                                                                     |
//! | ------------------------ | -------------------------------------------------------------------------------- |
//! | jitter, or a far queue   | Only some partners are late. We go by the least late of several.                 |
//! | a stall of the Wi-Fi     | All are late, but their answers come together and the next are on time.          |
//! | our own traffic          | All stay late, and a probe shows a line no faster than we are sending.           |
//! | somebody else's upload   | All stay late, and a probe shows a line much faster than that.                   |
//!
//! A queue that outlasts a handshake shows in none of these ways, since no session opens. So a peer whose handshakes
//! all come to nothing, though others are there, lowers its estimate blindly.
//!
//! Copies stop at the first sign of a queue, since that costs little. The game is held back only once a probe has shown the
//! line to be slower, or has found no room in the router. `journal/uplink.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{PeerId, Time};

use crate::transport::{HANDSHAKE_TIMEOUT, Meter, Pace};

/// Until the first reading.
const ASSUMED_KBIT: u32 = 2_000;
/// No line is taken to be slower, so a queue that sending less than this would not explain is not ours. No probe can tell faster ones apart.
pub const KBIT: std::ops::RangeInclusive<u32> = 200..=100_000;
/// So many partners must all be late. With exponential jitter, the least of four has a quarter of the noise.
const WITNESSES: usize = 4;
const SAMPLE_LIFE: Duration = Duration::from_secs(2);
/// A queue that outlasts this while we send next to nothing is not ours, whatever a probe beside it has read.
const DRAINED: Duration = Duration::from_secs(4);
/// The scheduler's own bursts make a queue of up to this. An excess is late beyond it and twice the noise.
const TOLERATED: Duration = Duration::from_millis(20);
const NOISE_MS_A_SECOND: u32 = 4;
/// How long a queue is watched before it is believed. The answers that a stall has held back come closer together.
const ROUND: Duration = Duration::from_millis(250);
/// Shares of the capacity up to which copies may fill it, in percent. The share is halved by a queue and regained slowly.
const SHARE: std::ops::RangeInclusive<f32> = 9.0..=70.0;
const SHARE_A_SECOND: f32 = 12.0;
/// A line may have sagged unseen while it was idle. So copies begin at this rate, and go no faster than twice what has lately
/// left without meeting a queue, as measured over that span.
const SLOW_START: (u32, Duration) = (600, Duration::from_millis(80));
/// The span over which our own sending is compared with the capacity.
const LATELY: Duration = Duration::from_secs(1);
/// Longer than a probe takes to cross an ocean and back.
const DOUBT: Duration = Duration::from_millis(600);
/// A delay is owned up to at once and forgotten over this long, so that duties do not come back in every lull.
const DELAY_MEMORY: Duration = Duration::from_secs(10);

pub struct Uplink {
    /// What the owner allows.
    cap_kbit: u32,
    kbit: u32,
    /// The last few, oldest first.
    readings: Vec<u32>,
    /// A queue or a reading has suggested this much, and copies keep to it until a probe says otherwise.
    suspected_kbit: u32,
    /// What is taken for the capacity until a probe has confirmed the estimate, and for how long at most.
    in_doubt: (u32, Time),
    queue: Queue,
    /// When the last queue was seen, and when the last packet left that met none.
    queued_at: Time,
    clear_at: Time,
    /// The latest from each of a few partners, oldest first.
    samples: VecDeque<Sample>,
    /// The median excess while there is no queue.
    noise: Duration,
    share: f32,
    /// The highest rate that has lately met no queue, and when it was sent at.
    proven: (u32, Time),
    /// When the queue that we last waited for will have drained.
    drained_at: Time,
    /// With when it began, or was last judged.
    silence: (Silence, Time),
    /// Of many partners, as of the last review.
    pub has_lost_most: bool,
    /// How long packets have lately had to wait in the router, behind our own and behind others'.
    pub own_delay: Peak,
    pub foreign_delay: Peak,
    /// And events for the scheduler. That speaks against more duties, but delays no ping once it has drained.
    pub backlog: Peak,
}

/// The worst of recent delays.
#[derive(Default)]
pub struct Peak(Duration, Time);

impl Peak {
    pub fn get(&self, now: Time) -> Duration {
        self.0.mul_f32(DELAY_MEMORY.saturating_sub(now - self.1).div_duration_f32(DELAY_MEMORY))
    }

    pub fn note(&mut self, now: Time, delay: Duration) {
        if delay >= self.get(now) {
            *self = Self(delay, now);
        }
    }
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub peer: PeerId,
    pub sent: Time,
    pub answered: Time,
    pub excess: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    None,
    /// It may be a stall.
    Seen {
        at: Time,
    },
    /// It has lasted, and we may be its cause.
    Ours,
    Foreign,
}

/// The time since a session last opened, or an exchange was quick enough for one to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Silence {
    /// It is short, or nothing suggests that we are its cause.
    Harmless,
    Loud,
    /// It has cost us the estimate.
    Cut,
    /// It has lasted even at the lowest estimate.
    Deep,
}

impl Uplink {
    pub fn new(now: Time) -> Self {
        Self {
            cap_kbit: *KBIT.end(),
            kbit: ASSUMED_KBIT,
            readings: Vec::new(),
            suspected_kbit: u32::MAX,
            in_doubt: (0, Time(0)),
            queue: Queue::None,
            queued_at: Time(0),
            clear_at: Time(0),
            samples: VecDeque::new(),
            noise: Duration::ZERO,
            share: *SHARE.end(),
            proven: (0, Time(0)),
            drained_at: Time(0),
            silence: (Silence::Harmless, now),
            has_lost_most: false,
            own_delay: Peak::default(),
            foreign_delay: Peak::default(),
            backlog: Peak::default(),
        }
    }

    pub fn set_cap(&mut self, kbit: Option<u32>) {
        self.cap_kbit = kbit.unwrap_or(u32::MAX).min(*KBIT.end());
        self.kbit = self.kbit.min(self.cap_kbit);
        self.readings.iter_mut().for_each(|reading| *reading = self.cap_kbit.min(*reading));
    }

    pub fn cap_kbit(&self) -> u32 {
        self.cap_kbit
    }

    /// Zero until it has been measured.
    pub fn known_kbit(&self) -> u32 {
        if self.readings.is_empty() { 0 } else { self.kbit }
    }

    /// The least that the capacity is thought or suspected to be.
    pub fn cautious_kbit(&self) -> u32 {
        self.kbit.min(self.suspected_kbit)
    }

    /// Sends little more than the present `prompt_kbit` until the next reading.
    pub fn doubt(&mut self, now: Time, prompt_kbit: u32) {
        self.in_doubt = (ASSUMED_KBIT.max(2 * prompt_kbit), now + DOUBT);
    }

    pub fn is_in_doubt(&self, now: Time) -> bool {
        now < self.in_doubt.1
    }

    pub fn noise(&self) -> Duration {
        self.noise
    }

    pub fn is_late(&self, excess: Duration) -> bool {
        excess > TOLERATED + 2 * self.noise
    }

    pub fn is_clear(&self, now: Time) -> bool {
        self.queue == Queue::None || self.samples.back().is_none_or(|last| now - last.answered > SAMPLE_LIFE)
    }

    /// When the last datagram that met no queue was sent.
    pub fn clear_at(&self) -> Time {
        self.clear_at
    }

    pub fn clear_since(&self, now: Time) -> Option<Time> {
        self.is_clear(now).then_some(self.queued_at)
    }

    /// Whether somebody else in the home keeps the router's queue full.
    pub fn is_shared(&self) -> bool {
        self.queue == Queue::Foreign
    }

    /// Whether somebody else's queue has long been seen by only a few of the partners. No other can become a witness while it
    /// stands, so a wrong floor would keep it for ever. Their late samples are then left out, and it lapses.
    pub fn rests_on_too_few(&self, now: Time, witnesses: usize, partners: usize) -> bool {
        self.is_shared() && now - self.clear_at > DELAY_MEMORY && witnesses < WITNESSES && 2 * witnesses < partners
    }

    /// In the router.
    pub fn delay(&self, now: Time) -> Duration {
        self.own_delay.get(now).max(self.foreign_delay.get(now))
    }

    pub fn pace(&self, now: Time) -> Pace {
        // An estimate that is 1% high would fill the router in the end.
        let kbit = self.kbit.min(if self.is_in_doubt(now) { self.in_doubt.0 } else { u32::MAX }) / 10 * 9;
        if self.silence.0 == Silence::Deep {
            // Or the router of the slowest line would take minutes to drain.
            return Pace { kbit: kbit / 2, copying_kbit: 0 };
        }
        match if self.is_clear(now) { Queue::None } else { self.queue } {
            Queue::Seen { .. } => Pace { kbit, copying_kbit: 0 },
            Queue::Ours => Pace { kbit: self.kbit / 4 * 3, copying_kbit: 0 },
            Queue::None | Queue::Foreign => {
                let share = (self.cautious_kbit() as f32 * self.share / 100.0) as u32;
                Pace { kbit, copying_kbit: share.min(SLOW_START.0.max(2 * self.proven_kbit(now))) }
            }
        }
    }

    fn proven_kbit(&self, now: Time) -> u32 {
        if now - self.proven.1 <= SAMPLE_LIFE { self.proven.0 } else { 0 }
    }

    /// How long to send nothing, so that a queue of our own making drains. Sending a little less than the line carries would
    /// take seconds, during which the router would go on dropping votes and copies alike.
    pub fn take_drain(&mut self, now: Time) -> Option<Duration> {
        let least = self.samples.iter().min_by_key(|sample| sample.excess)?;
        let is_news = self.queue == Queue::Ours && self.samples.iter().all(|sample| sample.sent > self.drained_at);
        // A short queue does little harm, and must stand for a lost probe to count against the estimate.
        (is_news && least.excess >= ROUND / 2).then_some(least.excess).inspect(|&excess| self.drained_at = now + excess)
    }

    /// Takes a probe's reading, and returns whether the estimate now rests on three that agree. If it `is_noisy` they are the
    /// middle three of five.
    pub fn take_reading(&mut self, now: Time, kbit: u32, is_noisy: bool) -> bool {
        let kbit = kbit.clamp(*KBIT.start(), *KBIT.end()).min(self.cap_kbit);
        let wanted = if is_noisy { 5 } else { 3 };
        // A reading that explains a queue, or that would soon make one, needs no other to bear it out.
        let explains = self.suspected_kbit < self.kbit / 2 && !self.is_clear(now);
        let kept = if kbit < self.kbit / 2 && (explains || self.is_in_doubt(now)) { 0 } else { wanted - 1 };
        self.in_doubt.1 = now;
        self.readings.drain(..self.readings.len().saturating_sub(kept));
        self.readings.push(kbit);
        let mut sorted = self.readings.clone();
        sorted.sort_unstable();
        let middle = &sorted[sorted.len().saturating_sub(3) / 2..][..sorted.len().min(3)];
        self.kbit = if let [_, median, _] = *middle { median } else { kbit };
        self.suspected_kbit = kbit;
        sorted.len() == wanted && matches!(*middle, [least, _, most] if most - least <= most / 4)
    }

    /// A probe was too short to time, which shows that the line carries at least this much.
    pub fn take_lower_bound(&mut self, kbit: u32) {
        let kbit = kbit.min(self.cap_kbit);
        // Two probes in a row refute the readings. To outvote those would take long bursts, and minutes to pay for them.
        let shown_twice = kbit.min(self.suspected_kbit);
        if shown_twice / 2 > self.kbit && self.readings.len() > 1 {
            self.readings = vec![shown_twice];
        }
        (self.suspected_kbit, self.in_doubt.1) = (self.suspected_kbit.max(kbit), Time(0));
        // One reading may be a cut that was made blindly.
        if self.readings.len() <= 1 {
            self.kbit = self.kbit.max(kbit);
        }
    }

    /// A probe did not get through. If that was for a queue which may be ours, the estimate is cut without it.
    pub fn take_lost_probe(&mut self, now: Time, meter: &Meter) {
        if self.queue == Queue::Ours || self.is_shared() && meter.kbit_over(now, LATELY) > *KBIT.start() {
            self.kbit = (self.kbit / 2).min(self.suspected_kbit.max(2 * KBIT.start())).max(*KBIT.start());
            (self.readings, self.suspected_kbit) = (vec![self.kbit], self.kbit);
        }
    }

    /// A session has brought something. Returns whether the estimate had been cut for want of that.
    pub fn hear(&mut self, now: Time, has_just_opened: bool) -> bool {
        // An open session bears a queue that no handshake does.
        if self.has_lost_most && !has_just_opened {
            return false;
        }
        matches!(std::mem::replace(&mut self.silence, (Silence::Harmless, now)).0, Silence::Cut | Silence::Deep)
    }

    /// If for two handshakes' time we send much, and others' handshakes reach us, but no session opens, then ours may be what
    /// fills the line. The estimate becomes half of what we send, for as long as that could be too much. A peer whose
    /// partners are simply away gets no stray datagrams, and keeps its pace. Returns whether the estimate has changed.
    pub fn judge_silence(&mut self, now: Time, stray_at: Time, meter: &Meter) -> bool {
        let (silence, since) = self.silence;
        if now - since < HANDSHAKE_TIMEOUT {
            return false;
        }
        let sent = meter.kbit_over(now, HANDSHAKE_TIMEOUT);
        let (next, cuts) = match (silence, sent >= KBIT.start() / 4 * 3 && stray_at > since) {
            (Silence::Harmless | Silence::Loud, false) => (Silence::Harmless, false),
            (Silence::Cut | Silence::Deep, false) => (silence, false),
            (Silence::Harmless, true) => (Silence::Loud, false),
            (_, true) => (if self.kbit > *KBIT.start() { Silence::Cut } else { Silence::Deep }, true),
        };
        self.silence = (next, now);
        if cuts {
            self.kbit = (sent / 2).max(*KBIT.start()).min(self.kbit);
            (self.readings, self.suspected_kbit) = (Vec::new(), self.kbit);
        }
        cuts
    }

    /// Takes the excess of one exchange, when so many partners can be asked. Returns whether there is a new queue
    /// that only a probe can account for.
    pub fn take_sample(&mut self, sample: Sample, partners: usize, meter: &Meter) -> bool {
        let now = sample.answered;
        let last = self.samples.back().map_or(now, |last| last.answered);
        self.samples.retain(|other| other.peer != sample.peer && now - other.answered <= SAMPLE_LIFE);
        self.samples.drain(..self.samples.len().saturating_sub(WITNESSES - 1));
        self.samples.push_back(sample);
        if !self.is_late(sample.excess) {
            let rate = meter.kbit_over(sample.sent, SLOW_START.1);
            if rate >= self.proven_kbit(now) {
                self.proven = (rate, sample.sent);
            }
        }
        if self.queue == Queue::None {
            // Equal steps towards each sample settle on their median. They go by the clock, or a queue that is only just
            // building up would pass for noise before it was noticed.
            let step = (now - last).min(ROUND) * NOISE_MS_A_SECOND / 1000;
            self.noise = if sample.excess > self.noise { self.noise + step } else { self.noise.saturating_sub(step) };
            self.share = (self.share + SHARE_A_SECOND * (now - last).min(ROUND).as_secs_f32()).min(*SHARE.end());
        }
        let least = *self.samples.iter().min_by_key(|sample| sample.excess).expect("one was just added");
        if !self.is_late(least.excess) {
            self.clear_at = self.clear_at.max(least.sent);
            self.queue = Queue::None;
            return false;
        }
        self.samples.len() >= partners.min(WITNESSES) && self.judge(now, least, meter)
    }

    /// All witnesses are late, `least` the least so.
    fn judge(&mut self, now: Time, least: Sample, meter: &Meter) -> bool {
        self.queued_at = now;
        let was_shared = self.is_shared();
        let should_have_drained =
            now - self.clear_at > DRAINED + least.excess && meter.prompt_kbit(now) < self.suspected_kbit / 20;
        let is_suspect = self.suspected_kbit < self.kbit / 2 && !should_have_drained;
        match self.queue {
            Queue::None => {
                (self.queue, self.share) = (Queue::Seen { at: now }, (self.share / 2.0).max(*SHARE.start()));
                let explained = meter.kbit_that_explains(self.clear_at, least.sent, least.excess);
                let is_plausible = KBIT.contains(&explained);
                if is_plausible {
                    self.suspected_kbit = self.suspected_kbit.min(explained);
                }
                return is_plausible;
            }
            Queue::Seen { at } if (now - at).max(least.excess) < ROUND => return false,
            _ if is_suspect || meter.kbit_over(now, LATELY) > self.kbit / 2 => self.queue = Queue::Ours,
            _ => (self.queue, self.share) = (Queue::Foreign, *SHARE.start()),
        }
        if self.is_shared() { &mut self.foreign_delay } else { &mut self.own_delay }.note(now, least.excess);
        // That verdict rests on a capacity which was measured before the queue came.
        self.is_shared() && !was_shared
    }
}
