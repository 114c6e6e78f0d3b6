//! Every field of `report.json`. `docs/SCENARIOS.md` says how they are taken.

use serde_json::{Value, json};

use super::Findings;
use crate::at::At;
use crate::crowds::Phase;
use crate::exposure::{Exposure, Stays, Strength};
use crate::histogram::Histogram;
use crate::hosts::CellExcuse;
use crate::setup::{Machine, Mode, Setup};
use crate::tally::{Company, Count, Gauge, Laggard, Measure, STEP, Setting, Span, Tally};
use crate::violation::{Kind, Violation, name_of};

/// The figures of one step of the timeline, or of all steps together.
struct Sheet<'a> {
    measures: Vec<(Measure, &'a Histogram)>,
    tally: &'a Tally,
    span: Span,
}

impl<'a> Sheet<'a> {
    fn of(tally: &'a Tally, span: Span) -> Self {
        let measures = tally.measures.iter().filter(|((part, _), _)| *part == span);
        Self { measures: measures.map(|((_, measure), histogram)| (*measure, histogram)).collect(), tally, span }
    }

    fn count(&self, count: Count) -> u64 {
        self.tally.counts.get(&(self.span, count)).copied().unwrap_or(0)
    }

    /// In a second. The last step may be short.
    fn rate(&self, count: Count) -> Value {
        let whole = self.tally.timed.end.seconds() - self.tally.timed.start.seconds();
        let seconds = match self.span {
            Span::Step(step) => STEP.as_secs_f64().min(whole - (STEP * step).as_secs_f64()),
            Span::Whole => whole,
        };
        number((seconds > 0.0).then(|| self.count(count) as f64 / seconds))
    }

    fn sum(&self, wanted: impl Fn(Measure) -> bool) -> Histogram {
        self.measures.iter().filter(|(measure, _)| wanted(*measure)).map(|(_, histogram)| *histogram).collect()
    }

    fn of_measure(&self, measure: Measure) -> Value {
        distribution(&self.sum(|other| other == measure))
    }

    fn seen(&self, wanted: impl Fn(Setting) -> bool) -> Value {
        distribution(&self.sum(|measure| matches!(measure, Measure::Seen(setting) if wanted(setting))))
    }

    fn overloaded(&self, wanted: impl Fn(Setting) -> bool) -> Histogram {
        self.sum(|measure| matches!(measure, Measure::Overloaded(setting) if wanted(setting)))
    }

    /// Without what was refused as overloaded. Every other failure still counts as infinitely slow.
    fn taken(&self, wanted: impl Fn(Setting) -> bool) -> Value {
        let seen = self.sum(|measure| matches!(measure, Measure::Seen(setting) if wanted(setting)));
        distribution(&seen.without_infinities(self.overloaded(wanted).count()))
    }

    fn figures(&self) -> Value {
        let parts = [self.of_play(), self.of_crowds()].into_iter();
        Value::Object(parts.flat_map(|part| part.as_object().cloned()).flatten().collect())
    }

    fn of_crowds(&self) -> Value {
        json!({
            "calm_crowd_seen_ms": self.seen(|it| it.crowd.is_some_and(|phase| phase != Phase::Grace) && !it.is_shaken),
            "crowd_host_sessions": number(self.sum(|measure| measure == Measure::CrowdHostSessions).max()),
            "handshakes_per_arrival": ratio(self.count(Count::CrowdHandshakes), self.count(Count::CrowdArrivals)),
            "crossings_refused": ratio(self.count(Count::FailedCrossings), self.count(Count::Crossings)),
        })
    }

    fn of_play(&self) -> Value {
        let [saved, against_rules, refused, unanswered, excused] =
            [Count::Saved, Count::AgainstRules, Count::Refused, Count::Unanswered, Count::Excused]
                .map(|c| self.count(c));
        let judged = saved + against_rules + refused + unanswered;
        let ticks = self.sum(|measure| measure == Measure::Ticks);
        let [p01, p50] = ticks.percentiles([10, 500]).map(number);
        let mut figures = json!({
            "seen_ms": self.seen(|_| true),
            "seen_by_all_ms": self.of_measure(Measure::SeenByAll),
            "bystander_seen_ms": self.of_measure(Measure::SeenByBystander),
            "by_another_ms": self.of_measure(Measure::SeenByAnother),
            "at_home_seen_ms": self.of_measure(Measure::SeenAtHome),
            "crowd_seen_ms": self.seen(|it| it.crowd.is_some()),
            "taken_seen_ms": self.taken(|it| it.crowd.is_some()),
            "final_taken_seen_ms": self.taken(|it| it.crowd.is_some() && it.last_minute),
            "overloaded_ms": distribution(&self.overloaded(|it| it.crowd.is_some())),
            "others_seen_ms": self.seen(|it| it.crowd.is_none()),
            "final_seen_ms": self.seen(|it| it.last_minute),
            "ack_ms": self.of_measure(Measure::Ack),
            "cross_ms": self.of_measure(Measure::Cross),
            "join_ms": self.of_measure(Measure::Join),
            "failover_ms": self.of_measure(Measure::Failover),
            "shed_s": self.of_measure(Measure::Shed),
            "repair_s": self.of_measure(Measure::Repair),
            "fragile_s": self.of_measure(Measure::Fragile),
            "saved_within_1s": ratio(self.count(Count::Prompt), judged),
            "saved_per_s": self.rate(Count::Acknowledged),
            "old_rules_share": ratio(self.count(Count::UnderOldRules), self.count(Count::AfterOrder)),
            "stalled_players": ratio(self.count(Count::StalledPlayers), self.count(Count::Players)),
            "actions": {
                "sent": judged + excused,
                "saved": saved,
                "against_rules": against_rules,
                "refused": refused,
                "unanswered": unanswered,
                "excused": excused,
            },
            "against_rules_share": ratio(against_rules, judged),
            "ticks_per_s": { "count": ticks.count(), "p01": p01, "p50": p50 },
            "elections": self.count(Count::Elections),
            "needless_elections": self.count(Count::NeedlessElections),
            "uplink_share": self.of_measure(Measure::Uplink),
            "own_queue_ms": self.of_measure(Measure::OwnQueue),
            "upload_share": self.of_measure(Measure::Upload),
            "packets_per_s": self.of_measure(Measure::Packets),
            "copied_per_lost_byte": ratio(self.count(Count::CopiedBytes), self.count(Count::LostBytes)),
            "cpu_percent": self.of_measure(Measure::Cpu),
            "memory_mb": self.of_measure(Measure::Memory),
            "replicas": self.of_measure(Measure::Replicas),
            "disk_mb": self.of_measure(Measure::Disk),
            "log_kb": self.of_measure(Measure::Log),
            "contacts": self.of_measure(Measure::Contacts),
        });
        figures["native_seen_ms"] = self.of_measure(Measure::SeenNatively);
        figures["visitor_seen_ms"] = self.of_measure(Measure::SeenWithVisitor);
        figures["blocked_seen_ms"] = self.of_measure(Measure::SeenWithBlocked);
        figures["door_switch_ms"] = self.of_measure(Measure::DoorSwitch);
        figures
    }
}

pub(super) fn all(findings: &Findings, violations: &[Violation], excused: usize) -> Value {
    let Findings { tally, marks, frozen_ever, frozen_at_end, .. } = findings;
    let whole = Sheet::of(tally, Span::Whole);
    let since_start = |at: At| number(Some(at.seconds() - tally.timed.start.seconds()));
    let mut all = whole.figures();
    all["crowd_back_ms"] = whole.seen(|it| it.crowd == Some(Phase::JustAfterGrace));
    all["crowd_failover_ms"] = number(crowd_failover_ms(tally));
    all["recovered_seen_ms"] = whole.seen(|it| it.last_minute && it.crowd != Some(Phase::Grace));
    all["frozen"] = json!({ "cells_ever": frozen_ever.len(), "cells_at_end": frozen_at_end.len() });
    all["frozen"]["for_want_of_an_open_peer"] = whole.count(Count::CellsWithoutOpenPeer).into();
    let visits = whole.count(Count::Visits);
    all["visits"] = json!({
        "count": visits,
        "played": ratio(whole.count(Count::VisitsPlayed), visits),
        "within_5s": ratio(whole.count(Count::VisitsPrompt), visits),
        "kept_waiting": whole.count(Count::VisitsKeptWaiting),
    });
    all["backup"] = json!({
        "count": tally.backups.iter().filter(|it| it.is_whole).count(),
        "line_share": number(tally.backups.first().map(|it| it.line_share)),
        "copied_share": number(tally.backups.last().map(|it| it.copied_share)),
    });
    all["breakdown"] = tally.breakdown.json();
    all["exposure"] = exposure(&tally.exposure);
    let of_kind = |kind: Kind| (name_of(&kind), violations.iter().filter(|found| found.kind == kind).count());
    all["violations"] = Kind::ALL.map(of_kind).into_iter().chain([("total".to_owned(), violations.len())]).collect();
    all["run"] = run(findings);
    if let Some(sampling) = findings.sampling {
        all["sampling"] = json!(sampling);
    }
    all["audit"] = json!({ "cells": findings.cells_audited, "pages_read": findings.pages_read });
    all["lab"] = findings.machine.lab.iter().map(|(name, value)| (name.clone(), number(Some(*value)))).collect();
    all["time_use"] = findings.machine.time_use.json();
    let with_company = |(company, name): (Company, &str)| (name.to_owned(), whole.seen(|it| it.company == company));
    all["seen_ms_by_watchers"] = Company::NAMED.map(with_company).into_iter().collect();
    for heading in ["refusals", "breaches", "rare_paths", "lies"] {
        let reasons = tally.reasons.iter().filter(|((under, _), _)| under == heading);
        all[heading] = reasons.map(|((_, name), count)| (name.clone(), *count)).collect();
    }
    let lies = tally.reasons.iter().filter(|((under, _), _)| under == "lies");
    all["lies"]["total"] = lies.map(|(_, count)| count).sum::<u64>().into();
    all["excused_cells"] =
        CellExcuse::ALL.map(|why| (name_of(&why), tally.excused_cells.count(why))).into_iter().collect();
    all["excused_cells"]["violations"] = excused.into();
    let laggard = |&Laggard { ms, began, cell, peer }: &Laggard| json!({ "ms": number(Some(ms)), "t": since_start(began), "cell": cell, "peer": peer.to_string() });
    all["slowest"] =
        tally.slowest.iter().map(|(list, all)| (name_of(list), Value::from_iter(all.iter().map(laggard)))).collect();
    let end = |at: At| since_start(at.min(tally.timed.end));
    all["events"] = marks
        .iter()
        .map(|m| json!({ "label": m.label, "t": since_start(m.lasts.start), "until": end(m.lasts.end) }))
        .collect();
    let steps = tally.step(At(tally.timed.end.0.saturating_sub(1))).map_or(0, |last| last + 1);
    all["timeline"] = (0..steps).map(|step| timeline(tally, step)).collect();
    all
}

fn crowd_failover_ms(tally: &Tally) -> Option<f64> {
    let deaths = tally.crowds.deaths.iter().filter(|(_, at)| tally.timed.contains(at));
    deaths.map(|death| tally.crowds_back.get(death).unwrap_or(&At::NEVER).ms_since(death.1)).reduce(f64::max)
}

fn exposure(Exposure { stays, losses, unfilled, departures, freezes }: &Exposure) -> Value {
    let seconds = |micros: u64| micros as f64 / 1e6;
    let within = |failures: usize| {
        let near = || stays.iter().filter(|(strength, _)| (1..=failures).contains(&strength.margin()));
        // A group that falls further was already within so many.
        let falls = near().filter(|(strength, _)| strength.margin() == failures).map(|(_, stays)| stays.falls);
        json!({ "times": falls.sum::<u64>(), "cell_s": seconds(near().map(|(_, stays)| stays.micros).sum()) })
    };
    let stay = |(Strength { voters, alive }, &Stays { micros, falls, blows }): (&Strength, &Stays)| json!({ "voters": voters, "alive": alive, "cell_s": seconds(micros), "falls": falls, "blows": blows });
    let losses = losses.iter().map(|((shed, filled), count)| {
        json!([number(shed.map(|shed| shed.seconds())), number(Some(filled.seconds())), count])
    });
    json!({
        "departures": departures,
        "freezes": freezes,
        "within_one": within(1),
        "within_two": within(2),
        "unfilled": unfilled,
        "stays": Value::from_iter(stays.iter().rev().map(stay)),
        "losses": Value::from_iter(losses),
    })
}

fn timeline(tally: &Tally, step: u32) -> Value {
    let level = |gauge| tally.gauges.get(&(Span::Step(step), gauge));
    let mut row = json!({
        "t": (STEP * step).as_secs(),
        "population": level(Gauge::Population),
        "repair_backlog": level(Gauge::Backlog),
        "frozen_cells": level(Gauge::Frozen),
    });
    if let Value::Object(figures) = Sheet::of(tally, Span::Step(step)).figures() {
        figures.into_iter().filter(|(name, _)| name != "final_seen_ms").for_each(|(name, value)| row[name] = value);
    }
    row
}

fn run(Findings { setup, machine, tally, .. }: &Findings) -> Value {
    json!({
        "scenario": setup.scenario,
        "about": setup.about,
        "mode": setup.mode,
        "seed": setup.seed,
        "peers": setup.peers,
        "cells": setup.cells,
        "cell_kb": setup.cell_kb,
        "duration_s": number(Some(setup.timed.end.saturating_sub(setup.timed.start).as_secs_f64())),
        "commit": setup.commit,
        "wall_s": number(Some(machine.wall_s)),
        "machines": machine.machines,
        "machine_busy": number(machine.busy),
        "digest": format!("{:016x}", tally.digest),
        "replay": setup.replay,
    })
}

fn distribution(histogram: &Histogram) -> Value {
    let [p50, p99, p999] = histogram.percentiles([500, 990, 999]).map(number);
    let [mean, max] = [histogram.mean(), histogram.max()].map(number);
    json!({ "count": histogram.count(), "mean": mean, "p50": p50, "p99": p99, "p999": p999, "max": max })
}

/// Not rounded, so that a share just short of its limit cannot pass for it.
fn ratio(part: u64, whole: u64) -> Value {
    match (part, whole) {
        (0, 0) => Value::Null,
        (_, 0) => "inf".into(),
        _ => (part as f64 / whole as f64).into(),
    }
}

/// To six figures, which is more than any measure has.
pub(crate) fn number(value: Option<f64>) -> Value {
    match value {
        None => Value::Null,
        Some(f64::INFINITY) => "inf".into(),
        Some(value) => format!("{value:.5e}").parse().unwrap_or(value).into(),
    }
}

pub(super) fn at<'a>(json: &'a Value, path: &str) -> Option<&'a Value> {
    path.split('.').try_fold(json, |inside, name| inside.get(name))
}

/// Whether an `[expect]` line may name this path.
pub fn is_figure(path: &str) -> bool {
    let setup = Setup {
        scenario: String::new(),
        about: String::new(),
        mode: Mode::Sim,
        seed: 0,
        peers: 0,
        cells: 0,
        cell_kb: 0,
        commit: String::new(),
        replay: String::new(),
        timed: Default::default(),
        expect: Vec::new(),
        share: None,
    };
    let (marks, frozen_ever, frozen_at_end, cells_audited, pages_read, sampling) = Default::default();
    let (machine, tally) = (Machine::default(), Tally::new(At(0)..At(0)));
    let nothing =
        Findings { setup, machine, tally, marks, frozen_ever, frozen_at_end, cells_audited, pages_read, sampling };
    at(&all(&nothing, &[], 0), path).is_some_and(|value| value.is_number() || value.is_null())
}
