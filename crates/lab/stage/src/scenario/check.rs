//! Refuses values that parse but mean nothing, each by the name of its key.

use std::ops::RangeInclusive;

use super::{Amount, BadScenario, CellChoice, Event, Kind, LineClass, Pool, Scenario, Session};
use crate::addresses::MAX_REGIONS;

type Checked = Result<(), String>;

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const AMOUNT: RangeInclusive<f64> = 0.0..=1e9;
const MBIT: RangeInclusive<f64> = 0.001..=1e6;
const CORES: RangeInclusive<f64> = 0.001..=1000.0;
const RATE: RangeInclusive<f64> = 0.0..=1e4;

impl Scenario {
    pub fn check(&self) -> Result<(), BadScenario> {
        self.check_population().map_err(BadScenario)?;
        for line in &self.peers.lines {
            line.check().map_err(|why| BadScenario(format!("the line \"{}\": {why}", line.name)))?;
        }
        for (index, event) in self.events.iter().enumerate() {
            self.check_event(event).map_err(|why| BadScenario(format!("event {}: {why}", index + 1)))?;
        }
        crate::judging::check_figures(self)?;
        match self.expect.iter().find(|(_, bound)| bound.min.is_none() && bound.max.is_none()) {
            Some((field, _)) => Err(BadScenario(format!("`expect.\"{field}\"` needs a `min` or a `max`"))),
            None => Ok(()),
        }
    }

    fn check_population(&self) -> Checked {
        let Self { world, peers, network, churn, players, .. } = self;
        within("world.cells_per_peer", [world.cells_per_peer], 1e-6..=1e6)?;
        within("world.cell_kb", [world.cell_kb], AMOUNT)?;
        within("world.cell_kb_sigma", [world.cell_kb_sigma], 0.0..=10.0)?;
        within("world.view_kb", [world.view_kb], 0.0..=1000.0)?;
        within("peers.online", [f64::from(peers.online)], 1.0..=1e6)?;
        within("peers.online x world.cells_per_peer", [f64::from(self.cells())], 1.0..=1e8)?;
        for (key, pairs, range) in [
            ("peers.uplink_mbit", &peers.uplink_mbit, MBIT),
            ("peers.downlink_mbit", &peers.downlink_mbit, MBIT),
            ("peers.fsync_ms", &peers.fsync_ms, AMOUNT),
        ] {
            shares(key, pairs.iter().map(|pair| pair.0))?;
            within(key, pairs.iter().map(|pair| pair.1), range)?;
        }
        cores("peers.cores", peers.cores.as_deref())?;
        within("peers.queue_ms", [peers.queue_ms], AMOUNT)?;
        shares("peers.nat", peers.nat.iter().map(|pair| pair.0))?;
        if !peers.lines.is_empty() {
            shares("peers.lines", peers.lines.iter().map(|line| line.share))?;
        }
        shares("network.regions", network.regions.iter().map(|region| region.share))?;
        if network.regions.len() > MAX_REGIONS {
            return Err(format!(
                "`network.regions` may have {MAX_REGIONS} at most, since each needs its own address blocks"
            ));
        }
        for region in &network.regions {
            within("network.regions: x_ms, y_ms", [region.x_ms, region.y_ms], -1e6..=1e6)?;
            within("network.regions: radius_ms", [region.radius_ms], AMOUNT)?;
        }
        within("network.last_mile_ms", [network.last_mile_ms.1], AMOUNT)?;
        within("network.last_mile_ms", [network.last_mile_ms.0], 0.0..=network.last_mile_ms.1)?;
        within("players.reshape", [players.reshape], SHARE)?;
        within("players.paint_bytes", players.paint_bytes.map(f64::from), 0.0..=rules::limits::MAX_DATA as f64)?;
        within("network.jitter_ms", [network.jitter_ms], AMOUNT)?;
        within("network.loss", [network.loss], SHARE)?;
        if matches!(churn.median_session, Session::Median(median) if median.as_millis() == 0) {
            return Err("`churn.median_session` must be longer than nothing; \"never\" turns churn off".into());
        }
        within("churn.shape", [churn.shape], 0.05..=100.0)?;
        within("churn.silent", [churn.silent], SHARE)?;
        within("churn.returning", [churn.returning], SHARE)?;
        within("peers.always_on", [f64::from(peers.always_on)], 0.0..=peers.online.into())?;
        within("peers.turned_away", [f64::from(peers.turned_away)], 0.0..=1e4)?;
        if let Some(week) = &self.week {
            within("week.evenings", [f64::from(week.evenings)], 1.0..=1e4)?;
            within(
                "week: plays, killed, rebooted, moved, emptied, restored",
                [week.plays, week.killed, week.rebooted, week.moved, week.emptied, week.restored],
                SHARE,
            )?;
            within("week.visit", [week.visit.1], SHARE)?;
            within("week.visit", [week.visit.0], 0.0..=week.visit.1)?;
        }
        within("players.actions_per_s", [players.actions_per_s], RATE)?;
        within("players.affinity", [players.affinity], SHARE)?;
        within("players.visitors", [players.visitors], SHARE)?;
        within("peers.doors", [peers.doors], SHARE)?;
        within("peers.door_mbit", [peers.door_mbit], 0.01..=1e6)?;
        if players.visitors > 0.0 && peers.doors == 0.0 {
            return Err("`players.visitors` needs `peers.doors`".into());
        }
        within("players.zipf", [players.zipf], 0.0..=100.0)?;
        shares("players.mix", players.mix.shares().into_iter())
    }

    fn check_event(&self, event: &Event) -> Checked {
        if event.every.is_some_and(|every| every.0.as_millis() == 0) {
            return Err("`every` must be longer than nothing".into());
        }
        if let Some(who) = event.kind.who() {
            if let Amount::Share(share) = who.amount {
                within("who.share", [share], SHARE)?;
            }
            let lacks =
                |what, name| Err(format!("`who.of` names the {what} \"{name}\", which `network.regions` lacks"));
            let regions = || self.network.regions.iter();
            match &who.of {
                Pool::Region(name) if !regions().any(|it| it.name == *name) => return lacks("region", name),
                Pool::Continent(name) if !regions().any(|it| it.continent() == name) => {
                    return lacks("continent", name);
                }
                Pool::Backup if self.backup_mbit().is_none() => {
                    return Err("`who.of` is \"backup\", but no event makes one".into());
                }
                Pool::Line(name) if !self.peers.lines.iter().any(|it| it.name == *name) => {
                    return Err(format!("`who.of` names the line \"{name}\", which `peers.lines` lacks"));
                }
                _ => {}
            }
            match who.cell {
                Some(CellChoice::Popular(rank)) => within("who.cell", [rank.into()], 1.0..=self.cells().into())?,
                Some(CellChoice::Crowd) if !self.events.iter().any(|e| matches!(e.kind, Kind::Crowd { .. })) => {
                    return Err("`who.cell` is \"crowd\", but no event gathers one".into());
                }
                _ => {}
            }
        }
        match event.kind {
            Kind::Logoff { silent, .. } => within("silent", silent, SHARE),
            Kind::Login { share, .. } => within("share", [share], 0.0..=1e4),
            Kind::Crowd { actions_per_s, host_uplink_mbit, .. } => {
                within("actions_per_s", actions_per_s, RATE)?;
                within("host_uplink_mbit", host_uplink_mbit, MBIT)
            }
            Kind::Partition { links, .. } | Kind::Flaky { links, .. } => within("links", [links], SHARE),
            Kind::Degrade { to, .. } => {
                within("uplink_mbit", to.uplink_mbit, MBIT)?;
                within("delay_ms", to.delay_ms, AMOUNT)?;
                within("fsync_ms", to.fsync_ms, AMOUNT)?;
                within("loss", to.loss, SHARE)?;
                within("duplicate", to.duplicate, SHARE)?;
                within("cores", to.cores, CORES)?;
                within("reorder", to.reorder, SHARE)
            }
            Kind::Backup { downlink_mbit } if self.backup_mbit() != Some(downlink_mbit) => {
                Err("one peer makes all backups, so their `downlink_mbit` must be the same".into())
            }
            Kind::Backup { downlink_mbit } => within("downlink_mbit", [downlink_mbit], MBIT),
            Kind::Clock { rate, .. } => within("rate", [rate], 0.001..=1000.0),
            Kind::Scatter { .. }
            | Kind::Upgrade { .. }
            | Kind::Order
            | Kind::Patch
            | Kind::Moderate
            | Kind::Amend
            | Kind::Refound
            | Kind::Panic
            | Kind::Lie { .. }
            | Kind::Crash { .. }
            | Kind::Pause { .. }
            | Kind::Upload { .. }
            | Kind::Stall { .. }
            | Kind::DiskFull { .. } => Ok(()),
        }
    }
}

impl LineClass {
    fn check(&self) -> Checked {
        for (key, pairs) in [("uplink_mbit", &self.uplink_mbit), ("downlink_mbit", &self.downlink_mbit)] {
            let Some(pairs) = pairs else { continue };
            shares(key, pairs.iter().map(|pair| pair.0))?;
            within(key, pairs.iter().map(|pair| pair.1), MBIT)?;
        }
        self.nat.iter().try_for_each(|nat| shares("nat", nat.iter().map(|pair| pair.0)))?;
        within("last_mile_ms", self.last_mile_ms.into_iter().flat_map(|(least, most)| [least, most - least]), AMOUNT)?;
        cores("cores", self.cores.as_deref())?;
        within("queue_ms", self.queue_ms, AMOUNT)?;
        within("jitter_ms", self.jitter_ms, AMOUNT)?;
        within("loss", [self.loss], SHARE)
    }
}

fn cores(key: &str, pairs: Option<&[(f64, f64)]>) -> Checked {
    let Some(pairs) = pairs else { return Ok(()) };
    shares(key, pairs.iter().map(|pair| pair.0))?;
    within(key, pairs.iter().map(|pair| pair.1), CORES)
}

fn within(key: &str, values: impl IntoIterator<Item = f64>, range: RangeInclusive<f64>) -> Checked {
    match values.into_iter().find(|value| !range.contains(value)) {
        Some(value) => Err(format!("`{key}` is {value}, and must be from {} to {}", range.start(), range.end())),
        None => Ok(()),
    }
}

fn shares(key: &str, shares: impl Iterator<Item = f64> + Clone) -> Checked {
    within(key, shares.clone(), AMOUNT)?;
    if shares.sum::<f64>() > 0.0 { Ok(()) } else { Err(format!("`{key}` needs a share above 0")) }
}
