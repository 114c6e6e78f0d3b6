//! How long one path takes.

use std::time::Duration;

use wire::Time;

use crate::clock_gain::ClockGain;
use crate::transport::{Echo, Stamp};

/// The least delays are those of the last one or two such spans. They stand still while our own uplink has a queue, or a
/// long upload would come to look like distance. Only a [`Plateau`] lifts them then.
const FLOOR_SPAN: Duration = Duration::from_secs(60);
/// A delay that stays level for this long is a longer route. It outlasts the longest gap between two bandwidth probes.
const PLATEAU_SPAN: Duration = Duration::from_secs(90);
/// Level is within this of the least, and twice the noise. An upload that makes us late swings its queue by more.
const LEVEL: Duration = Duration::from_millis(8);
/// A new route may have more noise than the old one taught. It is told from an upload's swings, which are slow, by how far
/// each sample is from the last. No more than this is believed.
const MAX_JITTER: Duration = Duration::from_millis(20);
/// Between samples that are further apart than this, an upload's swing looks like jitter.
const SUCCESSIVE: Duration = Duration::from_millis(500);
/// No sample counts as longer than twice the mean and this. One answer from a peer that was paused must not make us
/// patient with it for minutes.
const MAX_SURPRISE: Duration = Duration::from_millis(200);
/// The least allowance for jitter, and for a partner's own bursts.
const MIN_SLACK: Duration = Duration::from_millis(30);
/// The floor of fewer samples is mostly jitter.
const SETTLED: u8 = 3;
/// A floor that was found in a queue would hide that queue. It is trusted once none has been noticed for this long after.
const TRUSTED_AFTER: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    mean: Option<Duration>,
    deviation: Duration,
    /// Of this span, and of the last.
    floors: [Floor; 2],
    floor_since: Time,
    plateau: Option<Plateau>,
    samples: u8,
    is_trusted: bool,
    pub(crate) clock: ClockGain,
}

#[derive(Clone, Copy, Debug, Default)]
struct Floor {
    round_trip: Duration,
    outward: Stamp,
}

/// An unbroken run of samples that were all late on the way out.
#[derive(Clone, Copy, Debug)]
struct Plateau {
    since: Time,
    least: Floor,
    samples: u16,
    level: u16,
    last: (Time, Stamp),
    /// The mean step from one sample to the next.
    jitter: Duration,
}

impl Floor {
    fn min(self, other: Self) -> Self {
        let outward = if self.outward.since(other.outward).is_zero() { self.outward } else { other.outward };
        Self { round_trip: self.round_trip.min(other.round_trip), outward }
    }
}

impl Timing {
    /// Takes one exchange, of which `lateness` may have been spent waiting for a processor. Once the floor is trusted, returns
    /// how much longer than that the way out took. `clear_since` is when our uplink was last thought to have a queue.
    pub fn sample(&mut self, now: Time, echo: Echo, lateness: Duration, clear_since: Option<Time>) -> Option<Duration> {
        let seen = Floor { round_trip: echo.round_trip, outward: echo.outward };
        let Some(mean) = self.mean else {
            let (mean, deviation) = (Some(seen.round_trip), seen.round_trip / 8);
            *self = Self { mean, deviation, floors: [seen; 2], floor_since: now, samples: 1, ..Self::default() };
            return None;
        };
        self.clock.sample(now, echo);
        let is_undisturbed = clear_since.is_some_and(|since| since <= self.floor_since);
        self.is_trusted |= is_undisturbed && self.is_settled() && now - self.floor_since >= TRUSTED_AFTER;
        if !is_undisturbed {
            self.floor_since = now;
        } else if now - self.floor_since >= FLOOR_SPAN {
            (self.floors, self.floor_since) = ([seen, self.floors[0]], now);
        }
        self.floors[0] = self.floors[0].min(seen);
        let floor = self.floors[0].min(self.floors[1]);
        // Waiting for a processor is allowed for apart. Counted here, it would make us slow long after it had ended.
        let both_ways = (seen.round_trip - floor.round_trip).saturating_sub(lateness);
        let round_trip = (floor.round_trip + both_ways).min(2 * mean + MAX_SURPRISE);
        self.deviation = (3 * self.deviation + mean.abs_diff(round_trip)) / 4;
        self.mean = Some((3 * mean + round_trip) / 4);
        self.samples = self.samples.saturating_add(1);
        // Two clocks drift apart, but one way cannot have taken longer than both.
        self.is_trusted.then(|| seen.outward.since(floor.outward).min(both_ways))
    }

    /// Takes the same exchange again, if it `is_late`, and lifts the floor once that is plainly no queue. An upload either
    /// backs off again and again, or keeps the router full, as it was at `overflowed_at`. A longer route does neither.
    pub fn mind_route(&mut self, now: Time, echo: Echo, is_late: bool, noise: Duration, overflowed_at: Time) {
        let seen = Floor { round_trip: echo.round_trip, outward: echo.outward };
        self.plateau.take_if(|plateau| !is_late || plateau.since < overflowed_at);
        if !is_late {
            return;
        }
        let first =
            Plateau { since: now, least: seen, samples: 0, level: 0, last: (Time(0), seen.outward), jitter: noise };
        let plateau = self.plateau.get_or_insert(first);
        let (then, last) = std::mem::replace(&mut plateau.last, (now, seen.outward));
        if now - then <= SUCCESSIVE {
            plateau.jitter = (7 * plateau.jitter + seen.outward.since(last).max(last.since(seen.outward))) / 8;
        }
        let band = LEVEL + 2 * noise.max(plateau.jitter.min(MAX_JITTER));
        if plateau.least.outward.since(seen.outward) > band {
            plateau.level = 0;
        }
        plateau.least = plateau.least.min(seen);
        plateau.samples = plateau.samples.saturating_add(1);
        plateau.level = plateau.level.saturating_add((seen.outward.since(plateau.least.outward) <= band).into());
        if let Some(Plateau { least, samples, level, .. }) = self.plateau.take_if(|it| now - it.since >= PLATEAU_SPAN)
            && level > (samples / 3 * 2).max(SETTLED.into())
        {
            (self.floors, self.floor_since) = ([least; 2], now);
        }
    }

    pub fn mean(&self) -> Option<Duration> {
        self.mean
    }

    /// The round trip when no queue is in the way.
    pub fn floor(&self) -> Option<Duration> {
        self.mean.map(|_| self.floors[0].min(self.floors[1]).round_trip)
    }

    pub fn is_settled(&self) -> bool {
        self.samples >= SETTLED
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    /// How long an answer may take before it is missed.
    pub fn patience(&self) -> Option<Duration> {
        self.mean.map(|mean| mean + (4 * self.deviation).max(MIN_SLACK))
    }
}
