//! Weighted distributions that may hold infinities, and that merge to the same result in any order.

use serde::{Deserialize, Serialize};
use wire::Map;

/// A bucket keeps this many bits of a value's mantissa, so a percentile is at most 0.4% off.
const PRECISION: u32 = 8;
const DROPPED: u32 = f32::MANTISSA_DIGITS - 1 - PRECISION;

/// The weight of one whole sample. Weights are integers so that their sum does not depend on the order of adding. This
/// one divides evenly among up to 16 watchers, and among a thousand is off by less than one part in a million.
pub(crate) const WHOLE: u64 = 720_720 << 11;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Histogram {
    /// Weights by the leading bits of the value, which sort as the values do.
    buckets: Map<u16, u64>,
    weight: u64,
    /// Of each finite value in millionths, times its weight.
    sum: u128,
    max: f64,
}

impl Histogram {
    pub fn add(&mut self, value: f64) {
        self.add_weighted(value, WHOLE);
    }

    pub fn add_weighted(&mut self, value: f64, weight: u64) {
        let value = value.max(0.0).abs();
        // Rounding up means that no latency is ever flattered.
        let bucket = (value as f32).to_bits().div_ceil(1 << DROPPED);
        *self.buckets.entry(bucket as u16).or_default() += weight;
        self.weight += weight;
        self.sum += if value.is_finite() { u128::from((value * 1e6).round() as u64) * u128::from(weight) } else { 0 };
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        for (&bucket, &weight) in &other.buckets {
            *self.buckets.entry(bucket).or_default() += weight;
        }
        self.weight += other.weight;
        self.sum += other.sum;
        self.max = self.max.max(other.max);
    }

    /// Leaves out so many of the infinite samples.
    pub fn without_infinities(mut self, count: u64) -> Self {
        let infinite = (f32::INFINITY.to_bits() >> DROPPED) as u16;
        let all = self.buckets.remove(&infinite).unwrap_or(0);
        let left = all.saturating_sub(count * WHOLE);
        self.weight -= all - left;
        self.buckets.extend((left > 0).then_some((infinite, left)));
        let highest = self.buckets.keys().max().map_or(0.0, |&bucket| f32::from_bits(u32::from(bucket) << DROPPED));
        Self { max: self.max.min(highest.into()), ..self }
    }

    /// Makes each sample stand for `times` as many.
    pub fn scale(&mut self, times: u64) {
        self.buckets.values_mut().chain([&mut self.weight]).for_each(|weight| *weight *= times);
        self.sum *= u128::from(times);
    }

    /// Gives up precision for size: a percentile may then be up to an eighth too high.
    pub fn coarsen(&mut self) {
        for (bucket, weight) in std::mem::take(&mut self.buckets) {
            *self.buckets.entry(bucket.next_multiple_of(1 << (PRECISION - 3))).or_default() += weight;
        }
    }

    pub fn count(&self) -> u64 {
        (self.weight + WHOLE / 2) / WHOLE
    }

    pub fn max(&self) -> Option<f64> {
        (self.weight > 0).then_some(self.max)
    }

    pub fn mean(&self) -> Option<f64> {
        self.max().map(|max| if max.is_finite() { self.sum as f64 / 1e6 / self.weight as f64 } else { max })
    }

    /// For each of `per_mille`, the least value at or below which that many thousandths of the weight lie.
    pub fn percentiles<const N: usize>(&self, per_mille: [u32; N]) -> [Option<f64>; N] {
        let mut buckets: Vec<_> = self.buckets.iter().collect();
        buckets.sort_unstable();
        per_mille.map(|per_mille| {
            let (wanted, mut below) = (u128::from(self.weight) * u128::from(per_mille), 0);
            buckets.iter().find_map(|&(&bucket, &weight)| {
                below += u128::from(weight) * 1000;
                (below >= wanted).then(|| f64::from(f32::from_bits(u32::from(bucket) << DROPPED)).min(self.max))
            })
        })
    }
}

impl<'a> FromIterator<&'a Histogram> for Histogram {
    fn from_iter<I: IntoIterator<Item = &'a Histogram>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.merge(part));
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_never_below_the_truth_and_within_half_a_percent_of_it() {
        let mut rng = wire::Rng::with_seed(1);
        let mut values: Vec<f64> = (0..10_000).map(|_| f64::from((rng.f32() * 20.0 - 6.0).exp())).collect();
        let mut histogram = Histogram::default();
        values.iter().for_each(|&value| histogram.add(value));
        values.sort_by(f64::total_cmp);
        for per_mille in [10, 500, 990, 999, 1000] {
            let truth = values[per_mille as usize * 10 - 1];
            let error = histogram.percentiles([per_mille])[0].unwrap() / truth;
            assert!((1.0..1.005).contains(&error), "{per_mille}: {error}");
        }
    }

    #[test]
    fn one_infinity_in_a_hundred_spares_p99_and_two_do_not() {
        let mut histogram = Histogram::default();
        (0..99).for_each(|_| histogram.add(64.0));
        histogram.add(f64::INFINITY);
        assert_eq!((histogram.percentiles([990])[0], histogram.max()), (Some(64.0), Some(f64::INFINITY)));
        histogram.add(f64::INFINITY);
        assert_eq!(histogram.percentiles([990])[0], Some(f64::INFINITY));
        assert_eq!(
            [1, 2].map(|count| histogram.clone().without_infinities(count).max()),
            [Some(f64::INFINITY), Some(64.0)]
        );
    }

    #[test]
    fn many_watchers_of_one_action_weigh_as_much_as_one_lone_player() {
        let mut histogram = Histogram::default();
        (0..900).for_each(|_| histogram.add_weighted(512.0, WHOLE / 900));
        (0..2).for_each(|_| histogram.add(8.0));
        assert_eq!((histogram.count(), histogram.percentiles([500])[0]), (3, Some(8.0)));
    }

    #[test]
    fn an_empty_distribution_has_no_percentiles() {
        assert_eq!((Histogram::default().percentiles([500])[0], Histogram::default().max()), (None, None));
    }
}
