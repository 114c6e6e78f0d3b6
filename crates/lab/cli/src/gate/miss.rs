//! When a line that has never held has got worse.

use stage::scenario::Bound;

/// Any change to the peer reshuffles a run's luck, so a known miss may be this much worse than the best that was kept.
/// A figure that swings further has its own `leeway` in the list of runs. See journal/continents.md.
pub const LEEWAY: f64 = 0.1;

/// By what share `now`, which misses the bound, is worse than `kept`. A figure that was not measured is `nan`.
pub fn worse_by(bound: Bound, kept: f64, now: f64) -> f64 {
    let badness = |figure: f64| match bound.min.filter(|min| now < *min) {
        _ if figure.is_nan() => f64::INFINITY,
        // Of a share that should be nearly all, the rest is what matters.
        Some(..=1.0) => 1.0 - figure,
        Some(_) => figure.recip(),
        None => figure,
    };
    if badness(now) > badness(kept) { badness(now) / badness(kept) - 1.0 } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INF: f64 = f64::INFINITY;

    #[test]
    fn a_time_is_worse_by_its_rise_a_rate_by_its_fall_and_a_share_by_what_it_lacks() {
        let at_most = |kept, now| worse_by(Bound { min: None, max: Some(100.0) }, kept, now);
        assert_eq!([at_most(200.0, 300.0), at_most(200.0, 150.0), at_most(200.0, INF)], [0.5, 0.0, INF]);
        assert_eq!([at_most(INF, INF), at_most(f64::NAN, f64::NAN), at_most(200.0, f64::NAN)], [0.0, 0.0, INF]);
        let at_least = |min, kept, now| worse_by(Bound { min: Some(min), max: None }, kept, now);
        assert_eq!([at_least(0.999, 0.875, 0.75), at_least(0.999, 0.75, 0.875)], [1.0, 0.0]);
        assert_eq!([at_least(4000.0, 2048.0, 1024.0), at_least(4000.0, 1024.0, 2048.0)], [1.0, 0.0]);
    }
}
