//! One group as nine seats, each of which is filled, held by a dead voter, or empty.
//!
//! A seat goes round those three, and the share of its time in each is all that matters: not the shape of any
//! distribution. So if seats were independent, slow repairs would count only through the mean. They are not. Whatever
//! delays one repair of a group, a full uplink or a stuck coordinator, delays the next one too. A [`Pace`] therefore
//! stands for all nine seats, and a run is a mixture of paces. That is how the tail comes to rule.

use peer::genesis::{GROUP_SIZE, SHED_FLOOR};

use crate::exposure::Strength;

/// How fast a group deals with a loss, in seconds from the loss.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    pub shed_s: f64,
    pub filled_s: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Churn {
    /// A voter's chance of leaving, in a second.
    pub hazard: f64,
    /// The share of those who leave that are dead before they are shed.
    pub silent: f64,
}

impl Pace {
    /// Cells frozen, for each cell and second, if groups that lack so many voters are `times` as common as they seem.
    pub fn freezes(self, churn: Churn, times: impl Fn(usize) -> f64) -> f64 {
        let rate =
            |(strength, share): (Strength, f64)| share * times(GROUP_SIZE - strength.alive) * churn.fatal(strength);
        self.shares(churn).map(rate).sum()
    }

    /// The share of its time in which a group lacks just so many living voters.
    pub fn short_of(self, missing: usize, churn: Churn) -> f64 {
        self.shares(churn).filter(|(strength, _)| strength.alive + missing == GROUP_SIZE).map(|(_, share)| share).sum()
    }

    fn shares(self, Churn { hazard, silent }: Churn) -> impl Iterator<Item = (Strength, f64)> {
        let (round_s, dead_s) = (1.0 / hazard + self.filled_s, silent * self.shed_s.min(self.filled_s));
        let chances = [1.0 / hazard, dead_s, self.filled_s - dead_s].map(|seconds| seconds / round_s);
        let splits = (0..=GROUP_SIZE).flat_map(|empty| (0..=GROUP_SIZE - empty).map(move |dead| (dead, empty)));
        let shares = splits.map(move |(dead, empty)| {
            let alive = GROUP_SIZE - dead - empty;
            let term = |(seats, chance): (usize, f64)| chance.powi(seats as i32) / factorial(seats);
            let share = [alive, dead, empty].into_iter().zip(chances).map(term).product::<f64>();
            (Strength { voters: SHED_FLOOR.max(alive + dead), alive }, share * factorial(GROUP_SIZE))
        });
        shares.filter(|(strength, _)| strength.margin() > 0)
    }
}

impl Churn {
    /// The chance, in a second, that a group of this strength freezes.
    pub fn fatal(self, strength: Strength) -> f64 {
        // A goodbye leaves time to shed the dead, unless the group is too small to shed them.
        let sudden = if strength.voters > SHED_FLOOR { self.silent } else { 1.0 };
        if strength.margin() == 1 { strength.alive as f64 * self.hazard * sudden } else { 0.0 }
    }
}

fn factorial(n: usize) -> f64 {
    (1..=n).product::<usize>() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays one group's losses out one by one, and starts afresh when it freezes.
    fn count_freezes(pace: Pace, hazard: f64, seconds: f64) -> f64 {
        let (mut rng, mut now, mut deaths, mut freezes) = (wire::Rng::with_seed(1), 0.0, Vec::new(), 0.0);
        while now < seconds {
            now -= (1.0 - rng.f64()).ln() / (hazard * GROUP_SIZE as f64);
            deaths.retain(|died| now - died < pace.filled_s);
            if rng.usize(..GROUP_SIZE) >= deaths.len() {
                deaths.push(now);
            }
            let shed = deaths.iter().filter(|died| now - *died >= pace.shed_s).count();
            if 2 * (GROUP_SIZE - deaths.len()) <= SHED_FLOOR.max(GROUP_SIZE - shed) {
                freezes += 1.0;
                deaths.clear();
            }
        }
        freezes
    }

    #[test]
    fn the_formula_agrees_with_counting_and_errs_on_the_safe_side() {
        for (shed_s, filled_s) in [(4.0, 5.0), (2.0, 12.0), (0.1, 24.0)] {
            let (pace, churn, seconds) = (Pace { shed_s, filled_s }, Churn { hazard: 0.01, silent: 1.0 }, 5e7);
            let ratio = pace.freezes(churn, |_| 1.0) * seconds / count_freezes(pace, churn.hazard, seconds);
            assert!((0.9..1.5).contains(&ratio), "{pace:?}: {ratio}");
        }
    }
}
