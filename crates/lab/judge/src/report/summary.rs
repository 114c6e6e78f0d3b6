//! The report as it is printed: violations first, then the figures, and the main number last.

use std::fmt::{self, Write};

use serde_json::Value;

use super::{Line, Report, Verdict};
use crate::breakdown::BANDS;

/// More proofs than this scroll the first away, and the first is the one that matters.
const PROOFS: usize = 5;
/// A part of the breakdown that is nowhere this long gets no line of its own.
const LEAST_PART_MS: f64 = 1.0;
const DISTRIBUTIONS: [&str; 32] = [
    "seen_ms",
    "seen_by_all_ms",
    "bystander_seen_ms",
    "by_another_ms",
    "at_home_seen_ms",
    "native_seen_ms",
    "visitor_seen_ms",
    "blocked_seen_ms",
    "door_switch_ms",
    "crowd_seen_ms",
    "others_seen_ms",
    "final_seen_ms",
    "crowd_back_ms",
    "taken_seen_ms",
    "overloaded_ms",
    "recovered_seen_ms",
    "ack_ms",
    "cross_ms",
    "join_ms",
    "failover_ms",
    "shed_s",
    "repair_s",
    "uplink_share",
    "own_queue_ms",
    "upload_share",
    "packets_per_s",
    "cpu_percent",
    "memory_mb",
    "replicas",
    "disk_mb",
    "log_kb",
    "contacts",
];

impl Report {
    /// A short account for people. Its last line is `seen_p99_ms <number>`.
    pub fn summary(&self) -> String {
        let mut text = String::new();
        for part in [Self::proofs, Self::breakdown, Self::table, Self::verdict] {
            part(self, &mut text).expect("a string takes any text");
        }
        text
    }

    fn proofs(&self, out: &mut String) -> fmt::Result {
        for violation in self.violations.iter().take(PROOFS) {
            writeln!(out, "VIOLATION {violation}\n")?;
        }
        if self.violations.len() > PROOFS {
            writeln!(out, "...and {} more: see `proofs` in report.json.", self.violations.len() - PROOFS)?;
        }
        if !self.violations.is_empty() {
            writeln!(out, "Times count from the start of the warmup. To replay:\n  {}\n", self.setup.replay)?;
        }
        Ok(())
    }

    fn breakdown(&self, out: &mut String) -> fmt::Result {
        let Some(parts) = self.json["breakdown"]["parts_ms"].as_array() else { return Ok(()) };
        let bands = |row: &Value| BANDS.map(|(band, _)| row[band].as_f64().unwrap_or_default());
        let line = |out: &mut String, name: &str, ms: [f64; 4]| {
            writeln!(out, "{name:<29}{}", ms.map(|ms| format!("{ms:>11.1}")).concat())
        };
        writeln!(
            out,
            "{:<29}{:>11}{:>11}{:>11}{:>11}",
            "where seen_ms went", "all", "near p50", "near p99", "slowest 1%"
        )?;
        let mut rest = [0.0; 4];
        for part in parts {
            if bands(part).iter().any(|ms| *ms >= LEAST_PART_MS) {
                let [trip, cause] = ["trip", "cause"].map(|key| part[key].as_str().unwrap_or_default());
                line(out, &format!("{trip:<16}{cause}"), bands(part))?;
            } else {
                rest.iter_mut().zip(bands(part)).for_each(|(rest, ms)| *rest += ms);
            }
        }
        line(out, "smaller parts", rest)?;
        line(out, "total", bands(&self.json["breakdown"]["total_ms"]))?;
        writeln!(out)
    }

    fn table(&self, out: &mut String) -> fmt::Result {
        let (setup, show) = (&self.setup, |path: &str| brief(self.figure(path)));
        let (mode, digest) =
            (crate::violation::name_of(&setup.mode), self.json["run"]["digest"].as_str().unwrap_or_default());
        writeln!(out, "{} ({mode}): {} peers, seed {}, digest {digest}\n", setup.scenario, setup.peers, setup.seed)?;
        writeln!(out, "{:<18}{:>11}{:>9}{:>9}{:>9}{:>9}{:>9}", "", "count", "mean", "p50", "p99", "p999", "max")?;
        let has_crowd = self.figure("crowd_seen_ms.count") > Some(0.0);
        let says_more = |name: &&str| match *name {
            "others_seen_ms" | "recovered_seen_ms" => has_crowd,
            "bystander_seen_ms" | "at_home_seen_ms" | "native_seen_ms" => self.json[name] != self.json["seen_ms"],
            _ => true,
        };
        for name in DISTRIBUTIONS.into_iter().filter(says_more) {
            let [count, mean, p50, p99, p999, max] =
                ["count", "mean", "p50", "p99", "p999", "max"].map(|p| show(&format!("{name}.{p}")));
            if count != "0" {
                writeln!(out, "{name:<18}{count:>11}{mean:>9}{p50:>9}{p99:>9}{p999:>9}{max:>9}")?;
            }
        }
        let list = |prefix: &str, names: &[&str]| {
            names
                .iter()
                .map(|name| format!("{name} {}", show(&format!("{prefix}{name}"))))
                .collect::<Vec<_>>()
                .join(", ")
        };
        let actions = ["sent", "saved", "against_rules", "refused", "unanswered", "excused"];
        writeln!(out, "\nactions: {}", list("actions.", &actions))?;
        writeln!(
            out,
            "{}",
            list("", &["saved_per_s", "saved_within_1s", "stalled_players", "ticks_per_s.p01", "copied_per_lost_byte"])
        )?;
        if self.json["events"].as_array().into_iter().flatten().any(|event| event["label"] == "lie") {
            for heading in ["lies", "excused_cells"] {
                let names =
                    Vec::from_iter(self.json[heading].as_object().into_iter().flatten().map(|it| it.0.as_str()));
                writeln!(out, "{heading}: {}", list(&format!("{heading}."), &names))?;
            }
        }
        if self.figure("lab.cells_sought").is_some() {
            writeln!(out, "{}", list("lab.", &["cells_sought", "cells_not_found"]))?;
        }
        writeln!(
            out,
            "{}\n",
            list("", &["frozen.cells_ever", "frozen.cells_at_end", "needless_elections", "audit.cells"])
        )
    }

    fn verdict(&self, out: &mut String) -> fmt::Result {
        if let Some((one_in, missing)) = self.figure("sampling.one_in").zip(self.figure("sampling.parts_missing")) {
            writeln!(
                out,
                "seen_ms rests on one action in {one_in}; repairs, failovers, elections and frozen.cells_ever"
            )?;
            writeln!(out, "on one cell in {one_in}. Machines that handed in no part: {missing}.\n")?;
        }
        if let Some(outages) = self.figure("sampling.outages").filter(|outages| *outages > 0.0) {
            writeln!(out, "Times that a machine was cut off, paused or down: {outages}. See the report's `events`.\n")?;
        }
        if let Some(cells) = self.figure("frozen.for_want_of_an_open_peer").filter(|cells| *cells > 0.0) {
            writeln!(out, "No open peer is left, so routers keep the running majorities of {cells} cells apart.\n")?;
        }
        for Line { expect, value, verdict } in &self.lines {
            let word = match verdict {
                Verdict::Held => "ok",
                Verdict::Missed => "MISSED",
                Verdict::PassedOver => "-",
            };
            let limits = [("min", expect.min), ("max", expect.max)];
            let limits: String =
                limits.iter().filter_map(|(name, limit)| Some(format!("  {name} {}", (*limit)?))).collect();
            writeln!(out, "{word:<8}{:<24}{:>9}{limits}", expect.figure, brief(*value))?;
        }
        let word = if self.violations.is_empty() { "ok" } else { "BROKEN" };
        writeln!(out, "{word:<8}{:<24}{:>9}  max 0", "violations.total", self.violations.len())?;
        // With nothing seen at all, nothing was seen in any finite time.
        writeln!(out, "\nseen_p99_ms {:.1}", self.figure("seen_ms.p99").unwrap_or(f64::INFINITY))
    }
}

/// A figure with as many decimals as are worth reading.
pub fn brief(value: Option<f64>) -> String {
    let Some(value) = value else { return "none".to_owned() };
    let decimals = match value.abs() {
        _ if value.fract() == 0.0 => 0,
        100.0.. => 0,
        10.0.. => 1,
        1.0.. => 2,
        0.99.. => 5,
        _ => 4,
    };
    format!("{value:.decimals$}")
}
