//! The round trip of one route.

use std::time::Duration;

use wire::Time;

/// The least round trip is that of the last one or two such spans, so a path that has really grown longer is
/// mistaken for a queue for two minutes at most.
const FLOOR_SPAN: Duration = Duration::from_secs(60);
/// No sample counts as longer than twice the mean and this. One answer from a peer that was paused must not make us
/// patient with it for minutes.
const MAX_SURPRISE_US: u32 = 200_000;
/// The least allowance for jitter, and for a partner's own bursts.
const MIN_SLACK_US: u32 = 30_000;
/// The floor of fewer samples may itself include a queue.
const SETTLED: u8 = 2;

/// All in microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rtt {
    mean: Option<u32>,
    deviation: u32,
    floors: [u32; 2],
    floor_since: Time,
    samples: u8,
}

impl Rtt {
    /// Takes a round trip that may include a handshake. It serves until there is a better one.
    pub fn guess(&mut self, sample: Duration) {
        self.mean.get_or_insert(micros(sample));
    }

    pub fn sample(&mut self, now: Time, sample: Duration) {
        let sample = micros(sample);
        let Some(mean) = self.mean.filter(|_| self.samples > 0) else {
            *self =
                Self { mean: Some(sample), deviation: sample / 8, floors: [sample; 2], floor_since: now, samples: 1 };
            return;
        };
        if now - self.floor_since >= FLOOR_SPAN {
            (self.floors, self.floor_since) = ([sample, self.floors[0]], now);
        }
        self.floors[0] = self.floors[0].min(sample);
        let sample = sample.min(2 * mean + MAX_SURPRISE_US);
        self.deviation = (3 * self.deviation + mean.abs_diff(sample)) / 4;
        self.mean = Some((3 * mean + sample) / 4);
        self.samples = self.samples.saturating_add(1);
    }

    pub fn mean(&self) -> Option<Duration> {
        self.mean.map(span)
    }

    /// The round trip when no queue is in the way.
    pub fn floor(&self) -> Option<Duration> {
        (self.samples > 0).then(|| span(self.floors[0].min(self.floors[1])))
    }

    pub fn is_settled(&self) -> bool {
        self.samples >= SETTLED
    }

    /// How long an answer may take before it is missed.
    pub fn patience(&self) -> Option<Duration> {
        self.mean.map(|mean| span(mean + (4 * self.deviation).max(MIN_SLACK_US)))
    }
}

/// Capped at a minute, which keeps all the arithmetic above within 32 bits.
fn micros(span: Duration) -> u32 {
    span.as_micros().min(60_000_000) as u32
}

fn span(micros: u32) -> Duration {
    Duration::from_micros(micros.into())
}
