//! `overview`: the whole world's figures, for a person.

use protocol::{CellList, Overview, PlayerCount, Refusal, ReleaseCount, Timings};

use crate::words::text::{Sheet, list, wrap};

/// So many cells or areas are named. `--json` has the rest.
const NAMED: usize = 30;
const FULLEST: usize = 5;

pub fn describe(overview: &Overview) -> String {
    let Overview { peers, playing, stalled, working, area_side, unknown, .. } = overview;
    let mut sheet = Sheet::default();
    sheet.section("Online", [format!("peers: {peers}, playing: {playing}, stalled: {stalled}")]);
    let places = |places: &[PlayerCount], word| {
        list(places.iter().take(FULLEST).map(|it| format!("{} {word} cell {}", it.players, it.cell)))
    };
    if !overview.busiest.is_empty() {
        sheet.section("Busiest", wrap(&places(&overview.busiest, "in")));
    }
    if *area_side > 1 {
        let mut areas = overview.areas.clone();
        areas.sort_by_key(|area| std::cmp::Reverse(area.players));
        let (count, fullest) = (areas.len(), places(&areas, "from"));
        sheet.section("Areas", wrap(&format!("{count} squares of {area_side} cells a side have players: {fullest}")));
    }
    let (frozen, endangered) = (&overview.frozen, &overview.endangered);
    sheet.section("Cells", [format!("working: {working}, frozen: {}, endangered: {}", frozen.count, endangered.count)]);
    sheet.section(
        "",
        (!overview.counts_offline_cells)
            .then(|| "More may be frozen: not all with no voter online could be counted.".to_owned()),
    );
    let on_backup =
        format!("{} more cells have yet to be born from the backup that the founder keeps.", overview.on_backup);
    sheet.section("Backup", wrap(&on_backup).into_iter().filter(|_| overview.on_backup > 0));
    sheet.section("Frozen", cells(frozen));
    sheet.section("Endangered", cells(endangered));
    sheet.section("Releases", releases(&overview.releases));
    sheet.line("");
    sheet.line("In a minute:");
    sheet.section("Actions", [timings(overview.actions)]);
    sheet.section("Crossings", [timings(overview.crossings)]);
    sheet.section("Joins", [timings(overview.joins)]);
    let refused = Vec::from_iter(overview.refusals.iter().map(|it| format!("{} {}", it.actions, name_of(it.why))));
    sheet.section("Refused", if refused.is_empty() { vec!["0".into()] } else { refused });
    sheet.section("Unknown", (*unknown > 0).then(|| unknown.to_string()));
    sheet.line("");
    sheet.line(&format!("Counted {} s ago.", overview.age_ms / 1000));
    gap(overview).inspect(|gap| sheet.line(gap));
    sheet.0
}

/// Says so if a part of the world is missing.
pub fn gap(overview: &Overview) -> Option<String> {
    let percent = (100.0 * overview.coverage).floor();
    (percent < 100.0)
        .then(|| format!("Only {percent}% of the world has answered. If that lasts for a minute, see `status`."))
}

pub fn releases(counts: &[ReleaseCount]) -> impl Iterator<Item = String> {
    counts.iter().map(|&ReleaseCount { rules, peers }| {
        format!("rules {rules}: {peers} of the peers asked ({}%)", percent(counts, |it| it == rules))
    })
}

pub fn percent(counts: &[ReleaseCount], is_meant: impl Fn(u16) -> bool) -> u64 {
    let meant: u64 = counts.iter().filter(|it| is_meant(it.rules)).map(|it| u64::from(it.peers)).sum();
    100 * meant / counts.iter().map(|it| u64::from(it.peers)).sum::<u64>().max(1)
}

/// As the client API spells it.
pub fn name_of(why: Refusal) -> String {
    serde_json::json!(why).as_str().unwrap_or_default().into()
}

fn cells(CellList { count, cells }: &CellList) -> Vec<String> {
    let named = &cells[..cells.len().min(NAMED)];
    match (*count as usize).saturating_sub(named.len()) {
        _ if named.is_empty() => Vec::new(),
        0 => wrap(&list(named)),
        more => wrap(&format!("{} and {more} more", list(named))),
    }
}

fn timings(Timings { count, p50_ms, p90_ms, p99_ms }: Timings) -> String {
    match count {
        0 => "0".into(),
        _ => format!("{count}: half within {p50_ms} ms, 90% within {p90_ms}, 99% within {p99_ms}"),
    }
}
