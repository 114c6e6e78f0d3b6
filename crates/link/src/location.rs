//! Network coordinates, from which the round trip between any two peers can be told without asking either.
//!
//! They are Vivaldi's: a point on a plane for the way across the Internet, and a height for the last mile. Only distances mean
//! anything, and the whole frame may drift, so a location is never stored. `journal/nearness.md` has the measurements.

use serde::{Deserialize, Serialize};

/// No round trip on Earth is longer, so this bounds what a peer may claim.
const FARTHEST_MS: f32 = 4000.0;
/// Steps downhill in one fit, and their sizes on the plane and in height. A pull is shared between two dimensions, so a step
/// across the plane can be more than whole.
const STEPS: usize = 4;
const STRIDE: (f32, f32) = (1.5, 0.5);
/// About what jitter leaves in a round trip that has been measured a few times.
const NOISE_MS: f32 = 4.0;
/// A location that is out by less than this is at least on the right continent.
const CLOSE_MS: f32 = 60.0;

/// Where a peer is, in milliseconds of round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub x: i16,
    pub y: i16,
    pub height: u16,
    /// By how much it misses the median one of its own peer's measurements.
    pub error_ms: u8,
}

impl Location {
    pub fn round_trip_ms(self, other: Self) -> u32 {
        self.distance_ms(other) + u32::from(self.height) + u32::from(other.height)
    }

    /// The same without either last mile.
    pub fn distance_ms(self, other: Self) -> u32 {
        length(f32::from(self.x) - f32::from(other.x), f32::from(self.y) - f32::from(other.y)).round() as u32
    }
}

/// `hypot` differs between platforms, and a simulation must not.
fn length(x: f32, y: f32) -> f32 {
    (x * x + y * y).sqrt()
}

/// A measured round trip, and where the other end says that it is.
#[derive(Clone, Copy)]
pub(crate) struct Measurement {
    pub to: Location,
    pub round_trip_ms: f32,
    pub weight: f32,
}

pub(crate) fn nearest(measurements: &[Measurement]) -> Option<&Measurement> {
    measurements.iter().min_by(|a, b| a.round_trip_ms.total_cmp(&b.round_trip_ms))
}

/// This peer's own location, before it is rounded.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    x: f32,
    y: f32,
    height: f32,
    error_ms: f32,
}

impl Estimate {
    /// Peers that began at one point would have no direction in which to part.
    pub fn near(start: Location, rng: &mut wire::Rng) -> Self {
        let [x, y] = [start.x, start.y].map(|at| f32::from(at) + NOISE_MS * (rng.f32() - 0.5));
        Self { x, y, height: 0.0, error_ms: f32::MAX }
    }

    pub fn rounded(self) -> Location {
        let Self { x, y, height, error_ms } = self;
        Location { x: x.round() as i16, y: y.round() as i16, height: height.round() as u16, error_ms: error_ms as u8 }
    }

    /// Moves towards the point that explains the measurements best.
    pub fn fit(&mut self, measurements: &[Measurement]) {
        let Some(nearest) = nearest(measurements) else { return };
        self.descend(measurements, nearest.round_trip_ms);
        // Two continents cannot tell a point from its mirror image, and no step leads from one to the other.
        if -self.miss(nearest).0 > nearest.round_trip_ms.max(CLOSE_MS) {
            let mut rival = Self { x: nearest.to.x.into(), y: nearest.to.y.into(), ..*self };
            rival.descend(measurements, nearest.round_trip_ms);
            if rival.loss(measurements) < self.loss(measurements) {
                *self = rival;
            }
        }
        // A few measurements can always be explained, and by many points.
        self.error_ms += 4.0 * CLOSE_MS / (measurements.len() * measurements.len() * measurements.len()) as f32;
    }

    /// A measurement counts for less the more it is missed by than the median one, so a minority of liars or of odd routes
    /// moves it little.
    fn descend(&mut self, measurements: &[Measurement], shortest: f32) {
        for _ in 0..STEPS {
            self.error_ms = self.median_miss(measurements);
            let (limit, mut pull, mut total) = (3.0 * (self.error_ms + NOISE_MS), [0.0; 3], 0.0);
            for measurement in measurements {
                let (miss, [x, y]) = self.miss(measurement);
                let doubt = f32::from(measurement.to.error_ms) + self.error_ms + NOISE_MS;
                let weight = measurement.weight / doubt / (1.0 + (miss / limit) * (miss / limit));
                let force = weight * miss;
                (pull, total) = ([pull[0] + force * x, pull[1] + force * y, pull[2] + force], total + weight);
            }
            self.x = (self.x + STRIDE.0 * pull[0] / total).clamp(-FARTHEST_MS, FARTHEST_MS);
            self.y = (self.y + STRIDE.0 * pull[1] / total).clamp(-FARTHEST_MS, FARTHEST_MS);
            self.height = (self.height + STRIDE.1 * pull[2] / total).clamp(0.0, shortest);
        }
    }

    /// About the weight of the measurements that it does not explain.
    fn loss(&self, measurements: &[Measurement]) -> f32 {
        let loss = |it: &Measurement| it.weight * (1.0 - CLOSE_MS / (CLOSE_MS + self.miss(it).0.abs()));
        measurements.iter().map(loss).sum()
    }

    /// How much longer the round trip was than it should have been, and the direction away from the other end.
    fn miss(&self, Measurement { to, round_trip_ms, .. }: &Measurement) -> (f32, [f32; 2]) {
        let away = [self.x - f32::from(to.x), self.y - f32::from(to.y)];
        let distance = length(away[0], away[1]).max(f32::EPSILON);
        (round_trip_ms - distance - self.height - f32::from(to.height), away.map(|it| it / distance))
    }

    fn median_miss(&self, measurements: &[Measurement]) -> f32 {
        let mut misses: Vec<_> = measurements.iter().map(|it| (self.miss(it).0.abs(), it.weight)).collect();
        misses.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut left = misses.iter().map(|(_, weight)| weight).sum::<f32>() / 2.0;
        let median = misses.into_iter().find(|(_, weight)| {
            left -= weight;
            left <= 0.0
        });
        median.map_or(0.0, |(miss, _)| miss)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUTH: Location = Location { x: -120, y: 160, height: 20, error_ms: 0 };

    /// Ten peers on each of three continents.
    fn honest() -> Vec<Measurement> {
        let mut rng = wire::Rng::with_seed(1);
        let measure = |&(x, y): &(i16, i16)| {
            let to = Location { x: x + rng.i16(-30..30), y: y + rng.i16(-30..30), height: rng.u16(6..28), error_ms: 2 };
            Measurement { to, round_trip_ms: TRUTH.round_trip_ms(to) as f32, weight: 1.0 }
        };
        [(0, 0), (-110, 0), (-130, 170)].iter().cycle().take(30).map(measure).collect()
    }

    fn fitted(measurements: &[Measurement], fits: usize) -> Location {
        let mut estimate = Estimate::near(Location::default(), &mut wire::Rng::with_seed(2));
        (0..fits).for_each(|_| estimate.fit(measurements));
        estimate.rounded()
    }

    #[test]
    fn a_newcomer_that_begins_on_the_wrong_continent_finds_its_place_and_its_last_mile() {
        let found = fitted(&honest(), 8);
        assert!(found.distance_ms(TRUTH) <= 3 && found.height.abs_diff(TRUTH.height) <= 3, "{found:?}");
    }

    #[test]
    fn so_does_one_that_begins_at_its_mirror_image() {
        let mut estimate = Estimate::near(Location { y: -TRUTH.y, ..TRUTH }, &mut wire::Rng::with_seed(2));
        (0..8).for_each(|_| estimate.fit(&honest()));
        assert!(estimate.rounded().distance_ms(TRUTH) <= 3, "{:?}", estimate.rounded());
    }

    #[test]
    fn one_liar_in_five_hardly_moves_it_however_sure_they_claim_to_be() {
        let mut measurements = honest();
        let lie = Location { x: i16::MAX, y: i16::MIN, height: u16::MAX, error_ms: 0 };
        measurements[..6].iter_mut().for_each(|it| it.to = lie);
        let found = fitted(&measurements, 30);
        let worst = honest().iter().map(|it| found.round_trip_ms(it.to).abs_diff(it.round_trip_ms as u32)).max();
        assert!(worst <= Some(15), "{found:?}");
    }
}
