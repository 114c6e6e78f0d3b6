//! Cells frozen a year, and those lost for good, from the reports of a day's three scenarios.

use std::f64::consts::LN_2;
use std::path::PathBuf;

use anyhow::Context;
use judge::{Blow, Estimate, Evidence, Toll};

const CELLS: f64 = 200_000.0;
const DAYS: f64 = 365.0;
const DAY_S: f64 = 24.0 * 3600.0;
const NIGHT_S: f64 = 8.0 * 3600.0;
const OUTAGES_A_YEAR: f64 = 12.0;
/// The share of the peers that vanish together, once a year.
const SCATTERED: f64 = 0.1;
/// Cells lost a year that the design allows.
const LIMIT: f64 = 20.0;

#[derive(clap::Args)]
pub struct Durability {
    /// Reports of `evening`, which stands for all of the day but the storm and the night
    #[arg(long, value_name = "REPORT", num_args = 1.., required_unless_present = "check")]
    evening: Vec<PathBuf>,
    /// Reports of `storm`, which comes once a day
    #[arg(long, value_name = "REPORT", num_args = 1.., required_unless_present = "check")]
    storm: Vec<PathBuf>,
    /// Reports of `trough` or `night`, which lasts eight hours
    #[arg(long, value_name = "REPORT", num_args = 1.., required_unless_present = "check")]
    night: Vec<PathBuf>,
    /// Reports of `blackout`, for the repairs that follow a provider's outage by day
    #[arg(long, value_name = "REPORT", num_args = 1..)]
    outage: Vec<PathBuf>,
    /// The same at night
    #[arg(long, value_name = "REPORT", num_args = 1..)]
    night_outage: Vec<PathBuf>,
    /// Test the estimator instead, on runs of rising churn: each predicts its own frozen cells and the later runs'
    #[arg(long, value_name = "REPORT", num_args = 1.., conflicts_with_all = ["evening", "storm", "night"])]
    check: Vec<PathBuf>,
}

impl Durability {
    /// Says whether the estimate is within the limit.
    pub fn run(&self) -> anyhow::Result<bool> {
        if !self.check.is_empty() {
            return self.check().map(|()| true);
        }
        let (evening, storm, night) = (read(&self.evening)?, read(&self.storm)?, read(&self.night)?);
        let storm_s = storm.duration_s();
        let parts =
            [("evening", evening, DAY_S - NIGHT_S - storm_s), ("storm", storm, storm_s), ("night", night, NIGHT_S)];
        println!(
            "| | hours a day | departures | within two | within one | froze | held to | worst 0.1% | frozen a year |"
        );
        println!("|{}", " --- |".repeat(9));
        let (mut year, mut seen, mut yearly) = (Estimate::default(), 0.0, 0.0);
        for (name, evidence, seconds) in &parts {
            let cell_s = CELLS * DAYS * seconds;
            let (estimate, (missing, factor)) = (evidence.estimate(cell_s, evidence.hazard()), evidence.anchor());
            let counts = [evidence.departures(), evidence.near_misses(2), evidence.near_misses(1), evidence.freezes()];
            println!(
                "| {name} | {:.1} | {} | {missing} short, x{} | {:.0}% | {} |",
                seconds / 3600.0,
                counts.map(|count| count.to_string()).join(" | "),
                brief(factor),
                100.0 * evidence.tail_share(),
                range(estimate),
            );
            (year, seen) = (year + estimate, seen + evidence.losses());
            yearly += evidence.losses() * cell_s / evidence.cell_s();
        }
        println!("\nOf {CELLS} cells, churn freezes {} in a year.", range(year));
        println!(
            "The runs lost {seen} voters, and a year loses {} times as many: a stall too rare for them is not counted.",
            brief(yearly / seen)
        );
        for (name, evidence, _) in parts.iter().filter(|(_, evidence, _)| evidence.unfilled() > 0) {
            println!("{} seats of {name} were never filled, so its figure is too low.", evidence.unfilled());
        }
        let all = self.tabulate_causes(&parts, year)?;
        println!("\nfrozen_a_year {}\nlost_a_year {}", brief(all.frozen), brief(all.lost));
        Ok(all.lost < LIMIT && parts.iter().all(|(_, evidence, _)| evidence.freezes() == 0))
    }

    /// Adds the blows of a year, each at a random hour, to its `churn`.
    fn tabulate_causes(&self, day: &[(&str, Evidence, f64); 3], churn: Estimate) -> anyhow::Result<Toll> {
        let at_any_hour =
            |blow| day.iter().map(|(_, it, seconds)| it.toll_of(blow).times(CELLS * seconds / DAY_S)).sum::<Toll>();
        let mut causes = vec![
            ("churn", Toll::of_churn().times(churn.likely)),
            ("a provider's outage each month", at_any_hour(Blow::Provider).times(OUTAGES_A_YEAR)),
            ("a scattered loss of a tenth", at_any_hour(Blow::Scatter(SCATTERED))),
        ];
        let [(_, evening, _), _, (_, night, _)] = day;
        for (name, reports, usual, seconds) in [
            ("churn after an outage by day", &self.outage, evening, DAY_S - NIGHT_S),
            ("churn after an outage at night", &self.night_outage, night, NIGHT_S),
        ] {
            if reports.is_empty() {
                println!("There is no report for the {name}, so that is not counted.");
            } else {
                let frozen = CELLS * OUTAGES_A_YEAR * seconds / DAY_S * read(reports)?.aftermath(usual.hazard());
                causes.push((name, Toll::of_churn().times(frozen)));
            }
        }
        let all: Toll = causes.iter().map(|(_, toll)| *toll).sum();
        println!("\n| cause | frozen a year | thaw | lost for good |\n|{}", " --- |".repeat(4));
        for (name, Toll { frozen, lost }) in causes.into_iter().chain([("all", all)]) {
            println!("| {name} | {} | {} | {} |", brief(frozen), brief(frozen - lost), brief(lost));
        }
        println!("\nThe limit is {LIMIT} lost.");
        Ok(all)
    }

    fn check(&self) -> anyhow::Result<()> {
        let runs = self.check.chunks(1).map(read).collect::<anyhow::Result<Vec<_>>>()?;
        let session = |run: &Evidence| format!("{:.0} s", LN_2 / run.hazard());
        let sources: String = runs.iter().map(|run| format!(" predicted from {} |", session(run))).collect();
        println!("| median session | within two | within one | froze |{sources}");
        println!("|{}", " --- |".repeat(4 + runs.len()));
        for (place, run) in runs.iter().enumerate() {
            print!("| {} | {} | {} | {} |", session(run), run.near_misses(2), run.near_misses(1), run.freezes());
            runs[..=place].iter().for_each(|from| print!(" {} |", range(from.estimate(run.cell_s(), run.hazard()))));
            println!("{}", " |".repeat(runs.len() - place - 1));
        }
        Ok(())
    }
}

fn read(reports: &[PathBuf]) -> anyhow::Result<Evidence> {
    let mut evidence = Evidence::default();
    for path in reports {
        let mut add = || anyhow::Ok(evidence.add(&serde_json::from_slice(&std::fs::read(path)?)?)?);
        add().with_context(|| format!("cannot use the report {}", path.display()))?;
    }
    Ok(evidence)
}

fn range(Estimate { low, likely, high }: Estimate) -> String {
    format!("{} ({} to {})", brief(likely), brief(low), brief(high))
}

/// To two figures, which is one more than an estimate deserves.
fn brief(value: f64) -> f64 {
    format!("{value:.1e}").parse().unwrap_or(value)
}
