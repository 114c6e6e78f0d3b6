//! How often cells freeze, estimated from runs in which none did. `journal/durability.md` has the checks.
//!
//! Each lost voter of a run gives one pace, and the [`model`] says how likely a group at that pace is to freeze. The
//! model knows nothing of neighbours that die together and share their repairs' uplinks, or of endangered cells being
//! served first. So it is held to the record where the record is still good: at the deepest shortage that many
//! separate failures caused, it is scaled to the time that groups really spent there. If that factor has been growing
//! with the shortage, it is taken to go on growing.
//!
//! No estimate from runs covers a stall that is too rare to have happened in them.

mod blows;
mod model;

use std::ops::Add;

pub use blows::{Blow, Toll};
use model::{Churn, Pace};
use peer::genesis::{GROUP_SIZE, SHED_FLOOR};
use serde::Deserialize;
use serde_json::Value;

use crate::exposure::Strength;
use crate::tally::STEP;

/// The time spent at a shortage is trusted if this many separate failures led to it.
const ENOUGH_BLOWS: u64 = 20;
/// A freeze takes five to seven losses, so its rate goes as about this power of the churn.
const LOSSES_TO_FREEZE: f64 = 6.0;

/// Where repairs saturate uplinks, the model has been seen to fall short by this much more for each voter lost.
const STEEPEST_GROWTH: f64 = 2.0;

/// A number of frozen cells, and how far off it may be.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// If repairs were slow only by chance, one at a time; less two standard errors.
    pub low: f64,
    pub likely: f64,
    /// If the model falls short as steeply as it ever has, beyond where it is held; plus two standard errors.
    pub high: f64,
}

/// What one or more runs of one scenario have recorded.
#[derive(Debug, Default)]
pub struct Evidence {
    runs: u32,
    duration_s: f64,
    record: Record,
    /// Outside the scenario's events, and during them: a storm is worse than its mean.
    periods: [Period; 2],
}

/// `exposure` in a report.
#[derive(Debug, Default, Deserialize)]
struct Record {
    departures: u64,
    freezes: u64,
    unfilled: u64,
    stays: Vec<Stay>,
    losses: Vec<(Option<f64>, f64, u64)>,
}

#[derive(Debug, Deserialize)]
struct Stay {
    #[serde(flatten)]
    strength: Strength,
    cell_s: f64,
    falls: u64,
    blows: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Period {
    steps: f64,
    losses: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum NoEvidence {
    #[error("it has no `exposure`; run the scenario again with this version")]
    Unreadable,
    #[error("no voter died in it; use a run with churn")]
    NoLosses,
}

/// Paces with their weights, which add up to one.
type Mixture = Vec<(Pace, f64)>;

impl Evidence {
    pub fn add(&mut self, report: &Value) -> Result<(), NoEvidence> {
        let more = Record::deserialize(&report["exposure"]).map_err(|_| NoEvidence::Unreadable)?;
        if more.losses.iter().all(|(shed_s, ..)| shed_s.is_none()) {
            return Err(NoEvidence::NoLosses);
        }
        let (number, list) = (|value: &Value| value.as_f64().unwrap_or(0.0), |name| report[name].as_array());
        for step in list("timeline").into_iter().flatten() {
            let middle = number(&step["t"]) + STEP.as_secs_f64() / 2.0;
            let mut events = list("events").into_iter().flatten();
            let stormy = events.any(|event| (number(&event["t"])..number(&event["until"])).contains(&middle));
            self.periods[usize::from(stormy)].steps += 1.0;
            self.periods[usize::from(stormy)].losses += number(&step["repair_s"]["count"]);
        }
        (self.runs, self.duration_s) = (self.runs + 1, self.duration_s + number(&report["run"]["duration_s"]));
        self.record.departures += more.departures;
        self.record.freezes += more.freezes;
        self.record.unfilled += more.unfilled;
        self.record.stays.extend(more.stays);
        self.record.losses.extend(more.losses);
        Ok(())
    }

    /// Of one run.
    pub fn duration_s(&self) -> f64 {
        self.duration_s / f64::from(self.runs)
    }

    pub fn departures(&self) -> u64 {
        self.record.departures
    }

    /// Cells that really froze.
    pub fn freezes(&self) -> u64 {
        self.record.freezes
    }

    /// Seats that were still empty at the end. They count as filled then, which flatters the estimate.
    pub fn unfilled(&self) -> u64 {
        self.record.unfilled
    }

    pub fn losses(&self) -> f64 {
        self.record.losses.iter().map(|(.., count)| *count as f64).sum()
    }

    /// Seconds, summed over all cells that were not frozen.
    pub fn cell_s(&self) -> f64 {
        self.time(|_| 1.0)
    }

    /// How often a group came within so many failures of freezing.
    pub fn near_misses(&self, failures: usize) -> u64 {
        self.record.stays.iter().filter(|stay| stay.strength.margin() == failures).map(|stay| stay.falls).sum()
    }

    /// A voter's chance of leaving in a second.
    pub fn hazard(&self) -> f64 {
        self.losses() / self.time(|strength| strength.alive as f64)
    }

    /// The shortage of voters at which the model is held to the record, and the factor that this takes.
    pub fn anchor(&self) -> (usize, f64) {
        (self.depth(), self.correction(&self.paces(), self.depth()))
    }

    /// Cells frozen in so many cell-seconds of the same play, with churn of this `hazard`.
    pub fn estimate(&self, cell_s: f64, hazard: f64) -> Estimate {
        let paces = self.paces();
        let mean = |part: fn(&Pace) -> f64| paces.iter().map(|(pace, weight)| part(pace) * weight).sum();
        let even = vec![(Pace { shed_s: mean(|pace| pace.shed_s), filled_s: mean(|pace| pace.filled_s) }, 1.0)];
        let depth = self.depth();
        let freezes = |paces: &Mixture, floor: f64, growth: f64| {
            let factor = self.correction(paces, depth).max(floor);
            let times = |missing: usize| factor * growth.powi(missing.saturating_sub(depth) as i32);
            cell_s * self.expect(paces, hazard, |pace, churn| pace.freezes(churn, times))
        };
        let growth = (self.correction(&paces, depth) / self.correction(&paces, depth - 1)).max(1.0);
        let likely = freezes(&paces, 0.0, growth);
        // Groups share members, so the samples are failures of peers, not losses of voters. The stays that one failure
        // begins vary about as much as their mean, which doubles the variance.
        let beyond = LOSSES_TO_FREEZE - depth as f64;
        let variance = 2.0 / self.blows(depth).max(1) as f64 + beyond.powi(2) / self.departures().max(1) as f64;
        let error = (2.0 * variance.sqrt()).exp();
        let low = likely.min(freezes(&even, 0.0, 1.0));
        Estimate { low: low / error, likely, high: freezes(&paces, 1.0, growth.max(STEEPEST_GROWTH)) * error }
    }

    /// What one such blow would do to one cell, at a random moment of these runs.
    pub fn toll_of(&self, blow: Blow) -> Toll {
        let stays = self.record.stays.iter().filter(|stay| stay.strength.margin() > 0);
        stays.map(|stay| blow.toll(stay.strength).times(stay.cell_s / self.cell_s())).sum()
    }

    /// Cells that churn freezes, for each cell, while the repairs after the one blow in these runs go on. The blow's own are
    /// not counted. It is the time that groups spent shortest of voters, times the chance of the losses that were still to come.
    pub fn aftermath(&self, hazard: f64) -> f64 {
        let cells = self.cell_s() / self.duration_s();
        let stays = self.record.stays.iter().filter(|stay| stay.strength.alive == SHED_FLOOR + 1);
        let (seconds, falls) = stays.fold((0.0, 0), |(seconds, falls), it| (seconds + it.cell_s, falls + it.falls));
        falls as f64 / cells * blows::chance_of_freezing(seconds / falls.max(1) as f64, hazard)
    }

    /// The share of the estimate that is owed to the one in a thousand losses that add most to it.
    pub fn tail_share(&self) -> f64 {
        let rate = |pace| self.expect(&vec![(pace, 1.0)], self.hazard(), |pace, churn| pace.freezes(churn, |_| 1.0));
        let mut rates: Vec<_> = self.paces().into_iter().map(|(pace, weight)| (rate(pace), weight)).collect();
        rates.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut left, mut tail, mut all) = (0.001_f64, 0.0, 0.0);
        for (rate, weight) in rates {
            (left, tail, all) = ((left - weight).max(0.0), tail + rate * weight.min(left), all + rate * weight);
        }
        tail / all
    }

    fn time(&self, weight: impl Fn(Strength) -> f64) -> f64 {
        let thawed = self.record.stays.iter().filter(|stay| stay.strength.margin() > 0);
        thawed.map(|stay| stay.cell_s * weight(stay.strength)).sum()
    }

    fn blows(&self, missing: usize) -> u64 {
        // One failure may be counted at several strengths, so only the commonest is taken. It must have a dead voter:
        // one goodbye shrinks each of its groups at another instant, and would pass for dozens.
        let at = |voters| {
            let strength = Strength { voters, alive: GROUP_SIZE - missing };
            self.record.stays.iter().filter(|stay| stay.strength == strength).map(|stay| stay.blows).sum()
        };
        (GROUP_SIZE - missing + 1..=GROUP_SIZE).map(at).max().unwrap_or(0)
    }

    fn depth(&self) -> usize {
        (1..=LOSSES_TO_FREEZE as usize).take_while(|missing| self.blows(*missing) >= ENOUGH_BLOWS).last().unwrap_or(1)
    }

    fn correction(&self, paces: &Mixture, missing: usize) -> f64 {
        let recorded = self.time(|strength| f64::from(strength.alive + missing == GROUP_SIZE)) / self.cell_s();
        recorded / self.expect(paces, self.hazard(), |pace, churn| pace.short_of(missing, churn))
    }

    /// The mean of `figure` over all paces and periods.
    fn expect(&self, paces: &Mixture, hazard: f64, figure: impl Fn(Pace, Churn) -> f64) -> f64 {
        let silent = self.silent().map(|(_, count)| count).sum::<f64>() / self.losses();
        let [calm, stormy] = self.periods;
        let (steps, losses) = (calm.steps + stormy.steps, calm.losses + stormy.losses);
        let during = |period: &Period| {
            let share = period.steps / steps;
            let churn = Churn { hazard: hazard * period.losses / losses / share, silent };
            share * paces.iter().map(|(pace, weight)| weight * figure(*pace, churn)).sum::<f64>()
        };
        self.periods.iter().filter(|period| period.losses > 0.0).map(during).sum()
    }

    fn silent(&self) -> impl Iterator<Item = (f64, f64)> {
        self.record.losses.iter().filter_map(|&(shed_s, _, count)| Some((shed_s?, count as f64)))
    }

    /// A goodbye shows nothing of how fast its group would have noticed a death, so it is given the mean.
    fn paces(&self) -> Mixture {
        let (sum, count) = self.silent().fold((0.0, 0.0), |(sum, all), (s, count)| (sum + s * count, all + count));
        let losses = self.losses();
        let pace = |&(shed_s, filled_s, times): &(Option<f64>, f64, u64)| {
            (Pace { shed_s: shed_s.unwrap_or(sum / count), filled_s }, times as f64 / losses)
        };
        self.record.losses.iter().map(pace).collect()
    }
}

impl Add for Estimate {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        Self { low: self.low + more.low, likely: self.likely + more.likely, high: self.high + more.high }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A million losses among 200,000 cells, and groups short of two voters for `short_s`.
    fn estimate(losses: Value, short_s: f64, blows: u64) -> Estimate {
        let stay = |alive, cell_s, blows| json!({ "voters": 9, "alive": alive, "cell_s": cell_s, "falls": blows, "blows": blows });
        let stays = [stay(9, 4e8, 0), stay(8, 8e6, 20_000), stay(7, short_s, blows)];
        let exposure = json!({ "departures": 20_000, "freezes": 0, "unfilled": 0, "stays": stays, "losses": losses });
        let mut evidence = Evidence::default();
        evidence.add(&json!({ "exposure": exposure, "timeline": [{ "repair_s": { "count": 1 } }] })).unwrap();
        evidence.estimate(200_000.0 * 365.0 * 86_400.0, evidence.hazard())
    }

    #[test]
    fn one_stall_in_a_million_losses_outweighs_all_the_rest() {
        let usual = estimate(json!([[1.0, 8.0, 1_000_000]]), 7e4, 500);
        let stalled = estimate(json!([[1.0, 8.0, 1_000_000], [300.0, 300.0, 1]]), 7e4, 500);
        assert!(usual.high < 1.0 && stalled.likely > 20.0, "{usual:?} {stalled:?}");
    }

    #[test]
    fn the_record_corrects_the_model_only_where_many_failures_made_it() {
        let likely = |short_s, blows| estimate(json!([[1.0, 8.0, 1_000_000]]), short_s, blows).likely;
        // Twice as many at two short is four times as many at three, and a freeze needs four at least.
        assert!((8.0..32.0).contains(&(likely(2e5, 500) / likely(1e5, 500))));
        assert!((0.95..1.05).contains(&(likely(7e5, 3) / likely(7e4, 3))));
    }
}
