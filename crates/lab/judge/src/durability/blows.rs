//! Failures that take many peers at one stroke, and whether the cells that they freeze ever thaw.
//!
//! No run is needed for these. A run says how much of their time groups spend at each strength, and the rest is counting.

use peer::genesis::{GROUP_SIZE, SHED_FLOOR};
use peer::placement::PROVIDER_QUOTA;

use crate::exposure::Strength;

/// Of the players who vanish. The others play on some evenings, so each of them is seen again within weeks.
const NEVER_RETURNS: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
pub enum Blow {
    /// A provider goes dark that has its whole quota of every group. Any smaller one does less.
    Provider,
    /// This share of the peers vanishes, at random.
    Scatter(f64),
}

/// Cells that freeze, and those among them that never thaw.
#[derive(Clone, Copy, Debug, Default)]
pub struct Toll {
    pub frozen: f64,
    pub lost: f64,
}

impl Toll {
    /// Of one cell that churn freezes. Groups shrink as they lose voters, so it is nearly always down to the smallest.
    pub fn of_churn() -> Self {
        Self::of(Strength { voters: SHED_FLOOR, alive: SHED_FLOOR / 2 })
    }

    /// Of one cell that is left at this strength.
    fn of(left: Strength) -> Self {
        if left.margin() > 0 {
            return Self::default();
        }
        // Every voter is taken to have rebooted before it is asked, so a thaw needs one more than a majority.
        let (gone, needed) = (left.voters - left.alive, left.voters / 2 + 2 - left.alive);
        Self { frozen: 1.0, lost: (0..needed).map(|back| binomial(gone, back, 1.0 - NEVER_RETURNS)).sum() }
    }

    pub fn times(self, factor: f64) -> Self {
        Self { frozen: self.frozen * factor, lost: self.lost * factor }
    }
}

impl std::iter::Sum for Toll {
    fn sum<I: Iterator<Item = Self>>(tolls: I) -> Self {
        tolls.fold(Self::default(), |sum, it| Self { frozen: sum.frozen + it.frozen, lost: sum.lost + it.lost })
    }
}

impl Blow {
    /// For one group of this strength.
    pub(super) fn toll(self, group: Strength) -> Toll {
        let after = |hit| Toll::of(Strength { alive: group.alive - hit, ..group }).times(self.chance(group.alive, hit));
        (0..=group.alive).map(after).sum()
    }

    /// That just `hit` of so many living voters are taken.
    fn chance(self, alive: usize, hit: usize) -> f64 {
        match self {
            Self::Scatter(share) => binomial(alive, hit, share),
            Self::Provider => {
                let seats = GROUP_SIZE.max(alive);
                ways(PROVIDER_QUOTA, hit) * ways(seats - PROVIDER_QUOTA, alive - hit) / ways(seats, alive)
            }
        }
    }
}

/// That a group which is one voter above the smallest freezes before it gains another, if each of its strengths lasts
/// `stay_s` on average. Weaker groups are in fact repaired sooner, so this errs on the safe side.
pub(super) fn chance_of_freezing(stay_s: f64, hazard: f64) -> f64 {
    (SHED_FLOOR / 2 + 1..=SHED_FLOOR + 1).map(|alive| (alive as f64 * hazard * stay_s).min(1.0)).product()
}

fn binomial(tries: usize, hits: usize, chance: f64) -> f64 {
    ways(tries, hits) * chance.powi(hits as i32) * (1.0 - chance).powi(tries as i32 - hits as i32)
}

/// Of choosing `some` of `all`.
fn ways(all: usize, some: usize) -> f64 {
    (0..some).map(|taken| all.saturating_sub(taken) as f64 / (taken + 1) as f64).product()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn toll(blow: Blow, voters: usize, alive: usize) -> Toll {
        blow.toll(Strength { voters, alive })
    }

    fn is_about(value: f64, expected: f64) -> bool {
        (value / expected - 1.0).abs() < 0.02
    }

    #[test]
    fn a_provider_freezes_only_groups_that_are_short_already() {
        assert_eq!(
            [(9, 9), (9, 8), (8, 8), (7, 7)].map(|(voters, alive)| toll(Blow::Provider, voters, alive).frozen),
            [0.0; 4]
        );
        // All three of its seats are among the six that are left in 20 of 84 cases.
        assert!(is_about(toll(Blow::Provider, 6, 6).frozen, 20.0 / 84.0));
    }

    #[test]
    fn a_random_fifth_freezes_one_whole_group_in_fifty() {
        assert!(is_about(toll(Blow::Scatter(0.2), 9, 9).frozen, 0.0196));
    }

    #[test]
    fn a_cell_is_lost_if_too_few_of_its_voters_ever_return() {
        // Two of five, or two of three.
        assert!(is_about(Toll::of(Strength { voters: 9, alive: 4 }).lost, 0.00046));
        assert!(is_about(Toll::of_churn().lost, 0.028));
    }
}
