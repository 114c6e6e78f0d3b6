//! Estimating the uplink: how much it carries, whether it has a queue, and whose queue that is.
//!
//! Every exchange shows how much longer than its least our packet took on the way there. That *excess* has many causes,
//! and each is told from the others by what it does and does not delay:
//!
//! | cause                    | how it shows                                                                     |
//! | ------------------------ | -------------------------------------------------------------------------------- |
//! | jitter, or a far queue   | Only some partners are late. We go by the least late of several.                 |
//! | a stall of the Wi-Fi     | All are late, but their answers come together and the next are on time.          |
//! | our own traffic          | All stay late, and we have sent enough to explain it. Backing off drains it.     |
//! | somebody else's upload   | All stay late, though we send less than any line can carry.                      |
//!
//! Copies stop at the first sign of a queue, since that costs little. All else waits for a verdict. The capacity itself
//! comes from [`probing`](crate::probing), and is only ever *lowered* here. `journal/uplink.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{PeerId, Time};

use crate::transport::{Meter, Pace};

/// Until the first reading.
const ASSUMED_KBIT: u32 = 2_000;
/// No line is taken to be slower, so a queue that outlasts sending less than this is not ours. No probe can tell faster ones apart.
pub const KBIT: std::ops::RangeInclusive<u32> = 200..=100_000;
/// So many partners must all be late. With exponential jitter, the least of four has a quarter of the noise.
const WITNESSES: usize = 4;
const SAMPLE_LIFE: Duration = Duration::from_secs(2);
/// The scheduler's own bursts make a queue of up to this. An excess is late beyond it and twice the noise.
const TOLERATED: Duration = Duration::from_millis(20);
const NOISE_MS_A_SECOND: u32 = 4;
/// How long a queue is watched before each verdict. The answers that a stall has held back come closer together.
const ROUND: Duration = Duration::from_millis(250);
/// Shares of the capacity up to which copies may fill it, in percent. The share is halved by a queue and regained slowly.
const SHARE: std::ops::RangeInclusive<f32> = 10.0..=70.0;
const SHARE_A_SECOND: f32 = 12.0;
/// Beside somebody else's upload, copies trickle and pause by turns. If the verdict was wrong, a pause shows it.
const TRICKLE_TURN: Duration = Duration::from_secs(2);
/// A delay is owned up to at once and forgotten over this long, so that duties do not come back in every lull.
const DELAY_MEMORY: Duration = Duration::from_secs(10);

pub struct Uplink {
    /// What the owner allows.
    cap_kbit: u32,
    kbit: u32,
    /// The last three, oldest first.
    readings: Vec<u32>,
    /// A queue or a reading has suggested this much, and copies keep to it until a probe says otherwise.
    suspected_kbit: u32,
    queue: Queue,
    /// When the last queue was seen, and when the last packet left that met none.
    queued_at: Time,
    clear_at: Time,
    /// The latest from each of a few partners, oldest first.
    samples: VecDeque<Sample>,
    /// The median excess while there is no queue.
    noise: Duration,
    share: f32,
    delay: (Duration, Time),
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
    /// The estimate has been cut from `kbit_before`, and we send less than that. The queue was so deep at that time.
    Draining {
        since: Time,
        depth: Duration,
        kbit_before: u32,
    },
    Foreign {
        since: Time,
    },
}

impl Uplink {
    pub fn new() -> Self {
        Self {
            cap_kbit: *KBIT.end(),
            kbit: ASSUMED_KBIT,
            readings: Vec::new(),
            suspected_kbit: u32::MAX,
            queue: Queue::None,
            queued_at: Time(0),
            clear_at: Time(0),
            samples: VecDeque::new(),
            noise: Duration::ZERO,
            share: *SHARE.end(),
            delay: (Duration::ZERO, Time(0)),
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

    pub fn noise(&self) -> Duration {
        self.noise
    }

    pub fn is_late(&self, excess: Duration) -> bool {
        excess > TOLERATED + 2 * self.noise
    }

    pub fn is_clear(&self, now: Time) -> bool {
        self.queue == Queue::None || self.samples.back().is_none_or(|last| now - last.answered > SAMPLE_LIFE)
    }

    pub fn clear_since(&self, now: Time) -> Option<Time> {
        self.is_clear(now).then_some(self.queued_at)
    }

    /// Whether somebody else in the home keeps the router's queue full.
    pub fn is_shared(&self) -> bool {
        matches!(self.queue, Queue::Foreign { .. })
    }

    /// How long packets have lately had to wait, in the router or for the scheduler.
    pub fn delay(&self, now: Time) -> Duration {
        let (peak, at) = self.delay;
        peak.mul_f32(DELAY_MEMORY.saturating_sub(now - at).div_duration_f32(DELAY_MEMORY))
    }

    pub fn note_delay(&mut self, now: Time, delay: Duration) {
        if delay >= self.delay(now) {
            self.delay = (delay, now);
        }
    }

    pub fn pace(&self, now: Time) -> Pace {
        // An estimate that is 1% high would fill the router in the end.
        let kbit = self.kbit / 10 * 9;
        match self.queue {
            Queue::Draining { .. } if !self.is_clear(now) => {
                Pace { kbit: self.kbit / 4 * 3, copying_kbit: 0 }
            }
            Queue::Seen { .. } if !self.is_clear(now) => Pace { kbit, copying_kbit: 0 },
            Queue::Foreign { since } => {
                Pace { kbit, copying_kbit: (now - since).div_duration_f32(TRICKLE_TURN) as u32 % 2 }
            }
            _ => Pace { kbit, copying_kbit: (self.cautious_kbit() as f32 * self.share / 100.0) as u32 },
        }
    }

    /// Takes a probe's reading, and returns whether the estimate now rests on three that agree.
    pub fn take_reading(&mut self, kbit: u32) -> bool {
        let kbit = kbit.clamp(*KBIT.start(), *KBIT.end()).min(self.cap_kbit);
        self.readings.drain(..self.readings.len().saturating_sub(2));
        self.readings.push(kbit);
        let mut sorted = self.readings.clone();
        sorted.sort_unstable();
        self.kbit = if let [_, median, _] = sorted[..] { median } else { kbit };
        self.suspected_kbit = kbit;
        matches!(sorted[..], [least, _, most] if most - least <= most / 4)
    }

    /// Takes the excess of one exchange, when so many partners can be asked. Returns whether a queue has just ended that
    /// we may have made ourselves, which calls for a probe.
    pub fn take_sample(&mut self, sample: Sample, partners: usize, meter: &Meter) -> bool {
        let now = sample.answered;
        let last = self.samples.back().map_or(now, |last| last.answered);
        self.samples.retain(|other| other.peer != sample.peer && now - other.answered <= SAMPLE_LIFE);
        self.samples.drain(..self.samples.len().saturating_sub(WITNESSES - 1));
        self.samples.push_back(sample);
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
            let was = std::mem::replace(&mut self.queue, Queue::None);
            return matches!(was, Queue::Seen { .. } | Queue::Draining { .. })
                && self.suspected_kbit < self.kbit / 4 * 3
                || matches!(was, Queue::Draining { .. });
        }
        if self.samples.len() >= partners.min(WITNESSES) {
            self.judge(now, least, meter);
        }
        false
    }

    /// All witnesses are late, `least` the least so.
    fn judge(&mut self, now: Time, least: Sample, meter: &Meter) {
        let (floor, depth) = (*KBIT.start(), least.excess);
        let explained = meter.kbit_that_explains(self.clear_at, least.sent, depth);
        self.queued_at = now;
        match self.queue {
            Queue::None => {
                self.queue = Queue::Seen { at: now };
                self.share = (self.share / 2.0).max(*SHARE.start());
                if explained >= floor {
                    self.suspected_kbit = explained;
                }
                return;
            }
            Queue::Seen { at } if now - at < ROUND => return,
            // A queue that is too short to matter is not worth holding the game back for.
            Queue::Seen { .. } if explained < floor || !self.is_late(depth.saturating_sub(TOLERATED / 2)) => {
                self.yield_line(now)
            }
            // The first cut is gentle, since it is as likely that somebody has begun an upload.
            Queue::Seen { .. } => {
                self.queue = Queue::Draining { since: now, depth, kbit_before: self.kbit };
                self.cut(explained.max(2 * floor));
            }
            // The queue went on growing until the cut took effect.
            Queue::Draining { since, kbit_before, .. } if least.sent < since => {
                self.queue = Queue::Draining { since, depth, kbit_before }
            }
            Queue::Draining { since, depth: before, kbit_before } if least.sent >= since + 3 * ROUND => {
                self.queue = Queue::Draining { since: now, depth, kbit_before };
                let sent_kbit = meter.kbit_since(since, now);
                // If it is ours and the cut was right, it has shrunk by a quarter of that time.
                if depth + ROUND / 4 < before {
                } else if sent_kbit < floor {
                    (self.kbit, self.readings) = (kbit_before, vec![kbit_before]);
                    self.yield_line(now);
                } else {
                    self.cut(self.kbit / 2);
                }
            }
            Queue::Draining { .. } | Queue::Foreign { .. } => {}
        }
        self.note_delay(now, depth);
    }

    fn cut(&mut self, kbit: u32) {
        self.kbit = self.kbit.min(kbit.max(*KBIT.start()));
        (self.readings, self.suspected_kbit) = (vec![self.kbit], self.kbit);
    }

    fn yield_line(&mut self, now: Time) {
        (self.queue, self.share, self.suspected_kbit) = (Queue::Foreign { since: now }, *SHARE.start(), u32::MAX);
    }
}
