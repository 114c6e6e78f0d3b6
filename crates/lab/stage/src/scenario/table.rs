//! An `[[event]]` as a file has it: one flat table, whose `kind` decides which of its keys mean something.

use serde::{Deserialize, Serialize};

use super::{Amount, CellChoice, Degradation, Direction, DiskFate, Event, Kind, Offset, Pool, Span, Who};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EventTable {
    #[serde(default)]
    at: Span,
    kind: String,
    #[serde(rename = "for")]
    lasts: Option<Span>,
    every: Option<Span>,
    until: Option<Span>,
    over: Option<Span>,
    silent: Option<f64>,
    share: Option<f64>,
    players: Option<u32>,
    actions_per_s: Option<f64>,
    host_uplink_mbit: Option<f64>,
    home_within: Option<Span>,
    disk: Option<DiskFate>,
    direction: Option<Direction>,
    links: Option<f64>,
    uplink_mbit: Option<f64>,
    downlink_mbit: Option<f64>,
    delay_ms: Option<f64>,
    fsync_ms: Option<f64>,
    loss: Option<f64>,
    duplicate: Option<f64>,
    reorder: Option<f64>,
    cores: Option<f64>,
    offset: Option<Offset>,
    rate: Option<f64>,
    only: Option<Vec<peer::Falsehood>>,
    who: Option<WhoTable>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WhoTable {
    of: Option<String>,
    cell: Option<NumberOrWord>,
    share: Option<f64>,
    count: Option<NumberOrWord>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a whole number or a word")]
enum NumberOrWord {
    Number(u32),
    Word(String),
}
use NumberOrWord::{Number, Word};

impl EventTable {
    /// Takes out the keys that this kind of event uses.
    fn take_kind(&mut self) -> Result<Kind, String> {
        let needs = |key| format!("a {} event needs `{key}`", self.kind);
        let mut who = || self.who.take().ok_or_else(|| needs("who")).and_then(Who::try_from);
        let mut over = || self.over.take().unwrap_or_default();
        let mut links = || self.links.take().unwrap_or(1.0);
        Ok(match self.kind.as_str() {
            "logoff" => Kind::Logoff { who: who()?, over: over(), silent: self.silent.take() },
            "login" => Kind::Login { share: self.share.take().ok_or_else(|| needs("share"))?, over: over() },
            "crowd" => Kind::Crowd {
                players: self.players.take().ok_or_else(|| needs("players"))?,
                over: over(),
                actions_per_s: self.actions_per_s.take(),
                host_uplink_mbit: self.host_uplink_mbit.take(),
                home_within: self.home_within.take(),
            },
            "scatter" => Kind::Scatter { who: who()?, over: over() },
            "crash" => Kind::Crash { who: who()?, disk: self.disk.take().unwrap_or_default() },
            "pause" => Kind::Pause { who: who()? },
            "partition" => {
                Kind::Partition { who: who()?, direction: self.direction.take().unwrap_or_default(), links: links() }
            }
            "flaky" => Kind::Flaky { who: who()?, links: links() },
            "degrade" => Kind::Degrade {
                who: who()?,
                to: Degradation {
                    uplink_mbit: self.uplink_mbit.take(),
                    delay_ms: self.delay_ms.take(),
                    fsync_ms: self.fsync_ms.take(),
                    loss: self.loss.take(),
                    duplicate: self.duplicate.take(),
                    reorder: self.reorder.take(),
                    cores: self.cores.take(),
                },
            },
            "upload" => Kind::Upload { who: who()? },
            "stall" => Kind::Stall { who: who()? },
            "disk_full" => Kind::DiskFull { who: who()? },
            "clock" => Kind::Clock {
                who: who()?,
                offset: self.offset.take().unwrap_or_default(),
                rate: self.rate.take().unwrap_or(1.0),
            },
            "upgrade" => Kind::Upgrade { who: who()?, over: over() },
            "order" => Kind::Order,
            "patch" => Kind::Patch,
            "moderate" => Kind::Moderate,
            "amend" => Kind::Amend,
            "refound" => Kind::Refound,
            "panic" => Kind::Panic,
            "backup" => {
                Kind::Backup { downlink_mbit: self.downlink_mbit.take().ok_or_else(|| needs("downlink_mbit"))? }
            }
            "lie" => Kind::Lie { who: who()?, only: self.only.take() },
            other => {
                return Err(format!(
                    "unknown kind `{other}`, expected logoff, login, crowd, scatter, crash, pause, partition, flaky, \
                     degrade, upload, stall, disk_full, clock, lie, upgrade, order, patch, backup or moderate"
                ));
            }
        })
    }
}

impl TryFrom<EventTable> for Event {
    type Error = String;

    fn try_from(mut table: EventTable) -> Result<Self, String> {
        let kind = table.take_kind()?;
        let (lasts, every, until) = (table.lasts.take(), table.every.take(), table.until.take());
        let rest = toml::Table::try_from(&table).map_err(|error| error.to_string())?;
        match rest.keys().find(|key| !["at", "kind"].contains(&key.as_str())) {
            Some(key) => Err(format!("a {} event has no key `{key}`", kind.name())),
            None => Ok(Self { at: table.at, lasts, every, until, kind }),
        }
    }
}

impl From<Event> for EventTable {
    fn from(Event { at, lasts, every, until, kind }: Event) -> Self {
        let who = kind.who().map(WhoTable::from);
        let common = Self { at, lasts, every, until, kind: kind.name().into(), who, ..Self::default() };
        match kind {
            Kind::Logoff { over, silent, .. } => Self { over: Some(over), silent, ..common },
            Kind::Login { share, over } => Self { share: Some(share), over: Some(over), ..common },
            Kind::Crowd { players, over, actions_per_s, host_uplink_mbit, home_within } => Self {
                players: Some(players),
                over: Some(over),
                actions_per_s,
                host_uplink_mbit,
                home_within,
                ..common
            },
            Kind::Scatter { over, .. } | Kind::Upgrade { over, .. } => Self { over: Some(over), ..common },
            Kind::Backup { downlink_mbit } => Self { downlink_mbit: Some(downlink_mbit), ..common },
            Kind::Lie { only, .. } => Self { only, ..common },
            Kind::Crash { disk, .. } => Self { disk: Some(disk), ..common },
            Kind::Pause { .. }
            | Kind::Upload { .. }
            | Kind::Stall { .. }
            | Kind::DiskFull { .. }
            | Kind::Order
            | Kind::Patch
            | Kind::Moderate
            | Kind::Amend
            | Kind::Refound
            | Kind::Panic => common,
            Kind::Partition { direction, links, .. } => {
                Self { direction: Some(direction), links: Some(links), ..common }
            }
            Kind::Flaky { links, .. } => Self { links: Some(links), ..common },
            Kind::Degrade {
                to: Degradation { uplink_mbit, delay_ms, fsync_ms, loss, duplicate, reorder, cores },
                ..
            } => Self { uplink_mbit, delay_ms, fsync_ms, loss, duplicate, reorder, cores, ..common },
            Kind::Clock { offset, rate, .. } => Self { offset: Some(offset), rate: Some(rate), ..common },
        }
    }
}

impl TryFrom<WhoTable> for Who {
    type Error = String;

    fn try_from(table: WhoTable) -> Result<Self, String> {
        let of = match table.of.as_deref().unwrap_or("peers") {
            "peers" => Pool::Peers,
            "coordinators" => Pool::Coordinators,
            "hosts" => Pool::Hosts,
            "followers" => Pool::Followers,
            "oldest" => Pool::Oldest,
            "backup" => Pool::Backup,
            "doors" => Pool::Doors,
            "visitors" => Pool::Visitors,
            other => match other.split_once(':') {
                Some(("region", name)) => Pool::Region(name.into()),
                Some(("continent", name)) => Pool::Continent(name.into()),
                Some(("line", name)) => Pool::Line(name.into()),
                _ => {
                    return Err(format!(
                        "unknown `of` \"{other}\", expected peers, coordinators, hosts, followers, oldest, backup, doors, \
                         visitors, region:NAME, continent:NAME or line:NAME"
                    ));
                }
            },
        };
        let cell = match table.cell {
            None => None,
            Some(Number(rank @ 1..)) => Some(CellChoice::Popular(rank)),
            Some(Word(word)) if word == "crowd" => Some(CellChoice::Crowd),
            Some(_) => return Err("`cell` is a rank from 1, or \"crowd\"".into()),
        };
        if cell.is_some() && !matches!(of, Pool::Coordinators | Pool::Hosts | Pool::Followers) {
            return Err("`cell` needs `of` to be coordinators, hosts or followers".into());
        }
        let amount = match (table.share, table.count) {
            (Some(_), Some(_)) => return Err("`who` has a `share` or a `count`, not both".into()),
            (share, None) => Amount::Share(share.unwrap_or(1.0)),
            (_, Some(Number(count))) => Amount::Count(count),
            (_, Some(Word(word))) if cell.is_some() && word == "minority" => Amount::Minority,
            (_, Some(Word(word))) if cell.is_some() && word == "majority" => Amount::Majority,
            _ => return Err("`count` is a number or, with `cell`, \"minority\" or \"majority\"".into()),
        };
        Ok(Self { of, cell, amount })
    }
}

impl From<&Who> for WhoTable {
    fn from(who: &Who) -> Self {
        let of = match &who.of {
            Pool::Peers => "peers".into(),
            Pool::Coordinators => "coordinators".into(),
            Pool::Hosts => "hosts".into(),
            Pool::Followers => "followers".into(),
            Pool::Oldest => "oldest".into(),
            Pool::Backup => "backup".into(),
            Pool::Doors => "doors".into(),
            Pool::Visitors => "visitors".into(),
            Pool::Region(name) => format!("region:{name}"),
            Pool::Continent(name) => format!("continent:{name}"),
            Pool::Line(name) => format!("line:{name}"),
        };
        let cell = who.cell.map(|cell| match cell {
            CellChoice::Popular(rank) => Number(rank),
            CellChoice::Crowd => Word("crowd".into()),
        });
        let (share, count) = match who.amount {
            Amount::Share(share) => (Some(share), None),
            Amount::Count(count) => (None, Some(Number(count))),
            Amount::Minority => (None, Some(Word("minority".into()))),
            Amount::Majority => (None, Some(Word("majority".into()))),
        };
        Self { of: Some(of), cell, share, count }
    }
}
