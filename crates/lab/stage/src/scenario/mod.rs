//! A scenario file: a population, its network, what its players do and what goes wrong. See `docs/SCENARIOS.md`.

mod check;
mod event;
mod span;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

pub use event::{Amount, CellChoice, Degradation, Direction, DiskFate, Event, Kind, Pool, Who};
pub use judge::Nat;
use serde::{Deserialize, Serialize};
pub use span::{Offset, Session, Span};
use wire::Time;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadScenario(pub String);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub about: String,
    pub seed: u64,
    /// Checked for promises, but not timed.
    pub warmup: Span,
    pub duration: Span,
    /// Faults are healed, nobody acts or leaves, and then every cell is audited.
    pub settle: Span,
    pub world: World,
    pub peers: Peers,
    pub network: Network,
    pub churn: Churn,
    pub players: Players,
    /// In place of churn.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub week: Option<Week>,
    #[serde(rename = "event", skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<Event>,
    /// Bounds on the report's fields, by their dotted names.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub expect: BTreeMap<String, Bound>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct World {
    pub cells_per_peer: f64,
    pub cell_kb: f64,
    pub cell_kb_sigma: f64,
    pub view_kb: f64,
    pub start: Start,
    pub placement: Placement,
    // Off, as in a real world, which thaws by itself from 200 online. Turn it on to have thaws among fewer.
    // See journal/thaws-by-default.md.
    /// As `driftmoor new --thaws`.
    pub thaws: bool,
    /// It is seeded under the base rules, as a world that has had no order, and not under the latest.
    pub base_rules: bool,
}

/// How the world comes to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Start {
    /// Every cell is on its hosts' disks when the run begins.
    Seeded,
    /// Peer 0 founds an empty world, and the others are invited during the first half of the warm-up.
    Founded,
}

/// Where a seeded world's groups are at first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Near their players, as after a day of play.
    Settled,
    /// By key, load, provider and branch alone.
    Blind,
}

/// `[share, value]` pairs.
pub type Shares<T> = Vec<(f64, T)>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Peers {
    pub online: u32,
    /// So many of them, the first, run with `--always-on`. They have no player, and never log off.
    pub always_on: u32,
    /// So many more come with an invite that admits nobody, and keep running.
    pub turned_away: u32,
    /// This share of `online`, and at least two on each continent, are doors, on top of the rest.
    #[serde(skip_serializing_if = "is_none")]
    pub doors: f64,
    /// A door's line, both ways.
    #[serde(skip_serializing_if = "is_usual_door_line")]
    pub door_mbit: f64,
    pub invites: Invites,
    pub uplink_mbit: Shares<f64>,
    pub downlink_mbit: Shares<f64>,
    pub queue_ms: f64,
    pub fsync_ms: Shares<f64>,
    pub nat: Shares<Nat>,
    /// How much of one core a peer may have. Left out, it has all that it wants.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<Shares<f64>>,
    /// If there are any, each peer is on one of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lines: Vec<LineClass>,
}

/// A kind of line, whose troubles come together. What it leaves out is as in [`Peers`] and [`Network`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LineClass {
    pub name: String,
    pub share: f64,
    pub uplink_mbit: Option<Shares<f64>>,
    pub downlink_mbit: Option<Shares<f64>>,
    pub queue_ms: Option<f64>,
    pub nat: Option<Shares<Nat>>,
    pub cores: Option<Shares<f64>>,
    pub last_mile_ms: Option<(f64, f64)>,
    pub jitter_ms: Option<f64>,
    /// Both in and out, on top of the network's.
    #[serde(default)]
    pub loss: f64,
}

/// Who is invited by whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Invites {
    /// Each has an invite of its own, from all sorts of peers.
    Spread,
    /// The founder invites a spare machine, peer 1, and then hands one invite to all others.
    Shared,
    /// Each is invited by the one who came before.
    Chained,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub regions: Vec<Region>,
    pub last_mile_ms: (f64, f64),
    pub jitter_ms: f64,
    pub loss: f64,
    // Gains a way in when every known address is dead: in a week, 1 visit of 1,546 waited with it and 24 of 610 without
    // (journal/votes.md). In large worlds that was not measured. Off, so that peers must find each other unaided. Turn
    // it on where all open peers leave. See journal/bug-41-an-invite-that-names-nobody-to-call.md.
    /// Whether the simulator has a DHT, as in a [`Week`].
    pub rendezvous: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Region {
    pub name: String,
    /// Left out, the region is a continent by itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub continent: Option<String>,
    pub share: f64,
    pub x_ms: f64,
    pub y_ms: f64,
    pub radius_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    pub median_session: Session,
    pub shape: f64,
    pub silent: f64,
    /// From SIGTERM to SIGKILL.
    pub grace: Span,
    pub returning: f64,
    pub min_offline: Span,
}

/// Friends who each play on some evenings, at a time of their own. The run's duration is divided among the evenings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Week {
    pub evenings: u32,
    /// The share of them on which a friend plays.
    pub plays: f64,
    /// The shortest and the longest visit, as shares of an evening.
    pub visit: (f64, f64),
    /// The least time between any two comings or goings.
    pub apart: Span,
    /// The shares of visits that end without a goodbye, that follow a reboot, and that are made from a new address.
    pub killed: f64,
    pub rebooted: f64,
    pub moved: f64,
    /// Of the visits of friends who have no vote, the shares that begin with an empty disk, and with an old one. Only one
    /// disk in a run is old.
    pub emptied: f64,
    pub restored: f64,
    /// Whether each friend starts with the chunks of every cell, as a real peer has them after an evening in a small world.
    pub copies: bool,
    /// Whether the simulator has a DHT through which those who have moved find each other.
    pub rendezvous: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Players {
    pub actions_per_s: f64,
    pub zipf: f64,
    /// The share of players whose haunt is drawn from their own continent's band of the map.
    #[serde(skip_serializing_if = "is_none")]
    pub affinity: f64,
    /// The share of `online` that runs no peer, and plays through a door.
    #[serde(skip_serializing_if = "is_none")]
    pub visitors: f64,
    pub mix: Mix,
    /// The share of the mix's deeds in whose place a player shapes the ground. With any, a cell's bulk is its ground.
    #[serde(skip_serializing_if = "is_none")]
    pub reshape: f64,
    /// With this, a player who would say something paints a mural of so many bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub paint_bytes: Option<u16>,
}

const DOOR_MBIT: f64 = 100.0;

fn is_usual_door_line(mbit: &f64) -> bool {
    *mbit == DOOR_MBIT
}

fn is_none(share: &f64) -> bool {
    *share == 0.0
}

/// The share of each kind of action. A kind that a file's mix leaves out has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub walk: f64,
    pub gather: f64,
    pub craft: f64,
    pub build: f64,
    pub trade: f64,
    pub say: f64,
    pub cross: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    pub min: Option<f64>,
    pub max: Option<f64>,
}

/// What the command line changes in a file.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    pub peers: Option<u32>,
    pub seed: Option<u64>,
    pub duration: Option<Span>,
    pub cell_kb: Option<f64>,
}

impl Scenario {
    pub fn parse(text: &str, overrides: Overrides) -> Result<Self, BadScenario> {
        let mut scenario: Self = toml::from_str(text).map_err(|error| BadScenario(error.to_string()))?;
        scenario.peers.online = overrides.peers.unwrap_or(scenario.peers.online);
        scenario.seed = overrides.seed.unwrap_or(scenario.seed);
        scenario.duration = overrides.duration.unwrap_or(scenario.duration);
        scenario.world.cell_kb = overrides.cell_kb.unwrap_or(scenario.world.cell_kb);
        scenario.check()?;
        Ok(scenario)
    }

    /// This scenario, with the keys that `text` has in place of its own.
    pub fn with(&self, text: &str, overrides: Overrides) -> Result<Self, BadScenario> {
        let mut keys = toml::Table::try_from(self).expect("a scenario is plain data");
        for (key, value) in text.parse::<toml::Table>().map_err(|error| BadScenario(error.to_string()))? {
            match (keys.get_mut(&key), value) {
                (Some(toml::Value::Table(section)), toml::Value::Table(changes)) => section.extend(changes),
                (_, value) => drop(keys.insert(key, value)),
            }
        }
        Self::parse(&keys.to_string(), overrides)
    }

    /// A file that parses to this scenario.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a scenario is plain data")
    }

    pub fn backup_mbit(&self) -> Option<f64> {
        self.events
            .iter()
            .find_map(|it| if let Kind::Backup { downlink_mbit } = it.kind { Some(downlink_mbit) } else { None })
    }

    pub fn cells(&self) -> u32 {
        ((f64::from(self.peers.online) * self.world.cells_per_peer).round() as u32).max(1)
    }

    /// When the warm-up ends. An event's `at` counts from here.
    pub fn timed_from(&self) -> Time {
        Time(0) + self.warmup.0
    }

    pub fn settles_at(&self) -> Time {
        self.timed_from() + self.duration.0
    }

    pub fn ends_at(&self) -> Time {
        self.settles_at() + self.settle.0
    }

    /// Whether any peer may be restarted from a copy of its first disk, which must then be kept.
    pub fn needs_old_disks(&self) -> bool {
        self.events.iter().any(|event| matches!(event.kind, Kind::Crash { disk: DiskFate::Old, .. }))
            || self.week.as_ref().is_some_and(|week| week.restored > 0.0)
    }

    /// Whether a peer that has left may come back, so that its disk must be kept.
    pub fn has_returns(&self) -> bool {
        self.churn.returning > 0.0
            || self.week.is_some()
            || self.events.iter().any(|event| matches!(event.kind, Kind::Scatter { .. }))
    }
}

impl Region {
    pub fn continent(&self) -> &str {
        self.continent.as_ref().unwrap_or(&self.name)
    }
}

impl Mix {
    /// In the order of the fields.
    pub fn shares(&self) -> [f64; 7] {
        [self.walk, self.gather, self.craft, self.build, self.trade, self.say, self.cross]
    }
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            about: String::new(),
            seed: 1,
            warmup: Span::secs(60),
            duration: Span::secs(600),
            settle: Span::secs(120),
            world: World::default(),
            peers: Peers::default(),
            network: Network::default(),
            churn: Churn::default(),
            players: Players::default(),
            week: None,
            events: Vec::new(),
            expect: BTreeMap::new(),
        }
    }
}

impl Default for World {
    fn default() -> Self {
        Self {
            cells_per_peer: 5.0,
            cell_kb: 2000.0,
            cell_kb_sigma: 0.3,
            view_kb: 16.0,
            start: Start::Seeded,
            placement: Placement::Settled,
            thaws: false,
            base_rules: false,
        }
    }
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            online: 40_000,
            always_on: 0,
            turned_away: 0,
            doors: 0.0,
            door_mbit: DOOR_MBIT,
            invites: Invites::Spread,
            uplink_mbit: vec![(0.10, 3.0), (0.80, 10.0), (0.10, 17.0)],
            downlink_mbit: vec![(1.0, 50.0)],
            queue_ms: 200.0,
            fsync_ms: vec![(0.85, 3.0), (0.15, 25.0)],
            nat: vec![(1.0, Nat::Open)],
            cores: None,
            lines: Vec::new(),
        }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            regions: vec![Region::default()],
            last_mile_ms: (3.0, 12.0),
            jitter_ms: 2.0,
            loss: 0.001,
            rendezvous: false,
        }
    }
}

impl Default for Region {
    fn default() -> Self {
        Self { name: "home".into(), continent: None, share: 1.0, x_ms: 0.0, y_ms: 0.0, radius_ms: 20.0 }
    }
}

impl Default for Churn {
    fn default() -> Self {
        Self {
            median_session: Session::Median(Duration::from_secs(45 * 60)),
            shape: 1.0,
            silent: 0.6,
            grace: Span(crate::GRACE),
            returning: 0.0,
            min_offline: Span::secs(600),
        }
    }
}

impl Default for Week {
    fn default() -> Self {
        let apart = Span(Duration::from_millis(2500));
        Self {
            evenings: 7,
            plays: 0.5,
            visit: (0.2, 0.6),
            apart,
            killed: 0.3,
            rebooted: 0.7,
            moved: 0.3,
            emptied: 0.0,
            restored: 0.0,
            copies: true,
            rendezvous: true,
        }
    }
}

impl Default for Players {
    fn default() -> Self {
        let mix = Mix { walk: 0.55, gather: 0.20, craft: 0.06, build: 0.04, trade: 0.05, say: 0.07, cross: 0.03 };
        Self { actions_per_s: 1.0, zipf: 0.7, affinity: 0.0, visitors: 0.0, mix, reshape: 0.0, paint_bytes: None }
    }
}
