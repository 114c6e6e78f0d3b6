//! The verdict on a run, for programs (`report.json`) and for people (the summary, and `report.html`).

mod figures;
mod summary;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

pub use figures::is_figure;
pub(crate) use figures::number;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
pub use summary::brief;
use wire::CellId;

use crate::at::At;
use crate::record::Error;
use crate::setup::{Expect, Machine, Mode, Setup};
use crate::tally::Tally;
use crate::violation::Violation;

/// Bots choose actions that look legal. If more than this share are not, they measure too easy a game.
const MAX_AGAINST_RULES: f64 = 0.05;
/// Violations that are written out with their proofs. The rest are only counted.
const MAX_PROOFS: usize = 100;

/// An event of the scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub label: String,
    pub lasts: Range<At>,
}

/// All that a report is made from.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub setup: Setup,
    pub machine: Machine,
    pub tally: Tally,
    pub marks: Vec<Mark>,
    pub frozen_ever: BTreeSet<CellId>,
    pub frozen_at_end: BTreeSet<CellId>,
    pub cells_audited: u64,
    pub pages_read: u64,
    pub sampling: Option<Sampling>,
}

/// How much a report on many machines rests on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sampling {
    pub one_in: u64,
    /// Machines that handed in no part.
    pub parts_missing: u32,
    /// How often a machine was cut off, paused or down.
    pub outages: u32,
    /// Cells with saved actions and no audit to hold them to.
    pub cells_unaudited: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Held,
    Missed,
    /// The simulator has no such figure.
    PassedOver,
}

/// An `[expect]` line, and what became of it.
#[derive(Clone, Debug)]
pub struct Line {
    pub expect: Expect,
    /// `None` if nothing was measured.
    pub value: Option<f64>,
    pub verdict: Verdict,
}

#[derive(Clone, Debug)]
pub struct Report {
    setup: Setup,
    json: Value,
    lines: Vec<Line>,
    violations: Vec<Violation>,
}

impl Report {
    pub(crate) fn new(mut findings: Findings) -> Self {
        let violations = std::mem::take(&mut findings.tally.violations).earliest_first();
        let (excused, violations): (Vec<_>, _) =
            violations.into_iter().partition(|it| findings.tally.excused_cells.cover(it));
        let json = figures::all(&findings, &violations, excused.len());
        let mut report = Self { setup: findings.setup, json, lines: Vec::new(), violations };
        let fair_play = Expect { figure: "against_rules_share".to_owned(), min: None, max: Some(MAX_AGAINST_RULES) };
        let foul = report.figure(&fair_play.figure).is_some_and(|share| share > MAX_AGAINST_RULES);
        // A loss in a cell that nobody audited would go unseen.
        let audited = Expect { figure: "sampling.cells_unaudited".to_owned(), min: None, max: Some(0.0) };
        let blind = report.figure(&audited.figure).is_some_and(|cells| cells > 0.0);
        let unwritten = foul.then_some(&fair_play).into_iter().chain(blind.then_some(&audited));
        report.lines = report.setup.expect.iter().chain(unwritten).map(|e| report.weigh(e)).collect();
        report.json["expect"] = report.lines.iter().map(Line::json).collect();
        report.json["proofs"] = report.violations.iter().take(MAX_PROOFS).map(proof).collect();
        report.json["passed"] = report.passed().into();
        report
    }

    /// Adds a row for each machine of a run on many.
    pub(crate) fn list_machines(&mut self, rows: Vec<Value>) {
        self.json["machines"] = rows.into();
    }

    /// Whether every promise and every `[expect]` line held.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.lines.iter().all(|line| line.verdict != Verdict::Missed)
    }

    /// The earliest first.
    pub fn violations(&self) -> &[Violation] {
        &self.violations
    }

    pub fn lines(&self) -> &[Line] {
        &self.lines
    }

    /// A number of the report by its path, such as `seen_ms.p99` or `rare_paths.transfer_aborted`.
    pub fn figure(&self, path: &str) -> Option<f64> {
        let value = figures::at(&self.json, path)?;
        if value == "inf" { Some(f64::INFINITY) } else { value.as_f64() }
    }

    /// What `report.json` holds.
    pub fn json(&self) -> &Value {
        &self.json
    }

    /// Writes `report.json` and `report.html` into `dir`.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        let save = |name: &str, text: String| {
            let written = std::fs::create_dir_all(dir).and_then(|()| std::fs::write(dir.join(name), text));
            written.map_err(|error| Error::Write(dir.join(name), error))
        };
        save("report.json", format!("{:#}\n", self.json))?;
        // Proofs quote players' words, which must not be able to end the script that holds them.
        let embedded = self.json.to_string().replace('<', "\\u003c");
        save("report.html", include_str!("page.html").replacen("REPORT", &embedded, 1))
    }

    fn weigh(&self, expect: &Expect) -> Line {
        let value = self.figure(&expect.figure);
        let within = |value| expect.min.is_none_or(|min| value >= min) && expect.max.is_none_or(|max| value <= max);
        let needs_processes = ["cpu_percent.", "memory_mb."].iter().any(|name| expect.figure.starts_with(name));
        let verdict = match value {
            _ if needs_processes && self.setup.mode == Mode::Sim => Verdict::PassedOver,
            Some(value) if within(value) => Verdict::Held,
            _ => Verdict::Missed,
        };
        Line { expect: expect.clone(), value, verdict }
    }
}

impl Line {
    fn json(&self) -> Value {
        let Self { expect: Expect { figure, min, max }, value, verdict } = self;
        json!({ "figure": figure, "min": min, "max": max, "value": figures::number(*value), "verdict": verdict })
    }
}

fn proof(violation: &Violation) -> Value {
    let Violation { kind, cell, what, .. } = violation;
    json!({ "kind": kind, "cell": cell, "what": what, "proof": violation.proof().collect::<Vec<_>>() })
}
