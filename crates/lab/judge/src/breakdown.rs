//! Where the time of `seen_ms` went.
//!
//! The judge picks one watcher of each action, the simulator finds the chain of messages and syncs that this sighting
//! waited for, and the chains are summed here by how long they took.

use std::collections::BTreeMap;
use std::ops::Range;

use api::Position;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wire::{ActionId, CellId, PeerId, Time};

/// The sightings of which the report gives the mean, by their ranks from the quickest to the slowest.
pub(crate) const BANDS: [(&str, Range<f64>); 4] =
    [("all", 0.0..1.0), ("p50", 0.45..0.55), ("p99", 0.9875..0.9925), ("slowest_percent", 0.99..1.0)];
/// How many of the slowest are written out step by step.
const SLOWEST: usize = 8;

/// One watcher's sighting of one action.
#[derive(Clone, Copy, Debug)]
pub struct Sighted<Peer = PeerId> {
    pub actor: Peer,
    pub id: ActionId,
    pub due: Time,
    pub event: Position,
    pub watcher: Peer,
    pub seen: Time,
}

/// A message on an action's way, with the wait before it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trip {
    Request,
    Replication,
    Acknowledgment,
    Events,
    /// Events that a peer passes on.
    Relay,
    /// From the watcher's peer to its client.
    Showing,
}

/// The lab's `README.md` says what each covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Untraced,
    Held,
    DiskQueue,
    Sync,
    Redirect,
    Retry,
    Handshake,
    SendQueue,
    Loss,
    Uplink,
    Distance,
    Jitter,
    Forwarder,
    LongerPath,
    Downlink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub trip: Trip,
    pub cause: Cause,
    /// The number of the peer at which the time was spent, or that sent what was under way.
    pub peer: u32,
    pub micros: u64,
}

/// All that one sighting waited for, in order. The steps add up to its `seen_ms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CriticalPath {
    pub cell: CellId,
    pub due_us: u64,
    pub steps: Vec<Step>,
}

/// Critical paths, by the whole milliseconds that they took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Breakdown(BTreeMap<u64, Bucket>);

type Parts<T> = BTreeMap<(Trip, Cause), T>;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Bucket {
    count: u64,
    micros: Parts<u64>,
    first: CriticalPath,
}

impl<Peer> Sighted<Peer> {
    /// With other names for its peers, if both have one.
    pub fn renamed<Name>(self, name: impl Fn(Peer) -> Option<Name>) -> Option<Sighted<Name>> {
        let Self { actor, id, due, event, watcher, seen } = self;
        Some(Sighted { actor: name(actor)?, id, due, event, watcher: name(watcher)?, seen })
    }
}

impl CriticalPath {
    pub fn micros(&self) -> u64 {
        self.steps.iter().map(|step| step.micros).sum()
    }

    fn json(&self) -> Value {
        let step = |&Step { trip, cause, peer, micros }: &Step| json!({ "trip": trip, "cause": cause, "peer": peer, "ms": ms(micros as f64) });
        let steps = Value::from_iter(self.steps.iter().map(step));
        json!({ "ms": ms(self.micros() as f64), "cell": self.cell, "due_s": self.due_us as f64 / 1e6, "steps": steps })
    }
}

impl Breakdown {
    pub fn add(&mut self, path: &CriticalPath) {
        let empty = || Bucket { count: 0, micros: BTreeMap::new(), first: path.clone() };
        let bucket = self.0.entry(path.micros() / 1000).or_insert_with(empty);
        bucket.count += 1;
        path.steps.iter().for_each(|step| *bucket.micros.entry((step.trip, step.cause)).or_default() += step.micros);
    }

    /// Null if nothing was traced.
    pub(crate) fn json(&self) -> Value {
        if self.0.is_empty() {
            return Value::Null;
        }
        let means = BANDS.map(|(name, ranks)| (name, self.mean(ranks)));
        let row = |mut row: Value, micros: &dyn Fn(&Parts<f64>) -> f64| {
            means.iter().for_each(|(name, mean)| row[name] = ms(micros(mean)).into());
            row
        };
        let part = |&(trip, cause): &(Trip, Cause)| {
            row(json!({ "trip": trip, "cause": cause }), &|mean| mean.get(&(trip, cause)).copied().unwrap_or(0.0))
        };
        json!({
            "count": self.count(),
            "total_ms": row(json!({}), &|mean| mean.values().sum()),
            "parts_ms": Value::from_iter(means[0].1.keys().map(part)),
            "slowest": Value::from_iter(self.0.values().rev().take(SLOWEST).map(|bucket| bucket.first.json())),
        })
    }

    fn count(&self) -> u64 {
        self.0.values().map(|bucket| bucket.count).sum()
    }

    /// A bucket that lies partly within these ranks counts in proportion.
    fn mean(&self, ranks: Range<f64>) -> Parts<f64> {
        let [from, to] = [ranks.start, ranks.end].map(|rank| rank * self.count() as f64);
        let (mut mean, mut quicker) = (BTreeMap::new(), 0.0);
        for bucket in self.0.values() {
            let count = bucket.count as f64;
            let within = to.min(quicker + count) - from.max(quicker);
            quicker += count;
            for (part, micros) in bucket.micros.iter().filter(|_| within > 0.0) {
                *mean.entry(*part).or_default() += *micros as f64 * within / count / (to - from);
            }
        }
        mean
    }
}

fn ms(micros: f64) -> f64 {
    micros.round() / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_band_has_the_mean_of_its_own_ranks_and_its_parts_add_up() {
        let mut breakdown = Breakdown::default();
        for loss_ms in [0; 995].into_iter().chain([200; 5]) {
            let step = |(cause, ms): (Cause, u64)| Step { trip: Trip::Request, cause, peer: 0, micros: ms * 1000 };
            let steps = [(Cause::Loss, loss_ms), (Cause::Distance, 50)].map(step).into();
            breakdown.add(&CriticalPath { cell: CellId(0), due_us: 0, steps });
        }
        let json = breakdown.json();
        let bands = |row: &Value| BANDS.map(|(name, _)| row[name].as_f64().unwrap());
        assert_eq!(bands(&json["parts_ms"][0]), [1.0, 0.0, 0.0, 100.0]);
        assert_eq!(bands(&json["parts_ms"][1]), [50.0; 4]);
        assert_eq!(bands(&json["total_ms"]), [51.0, 50.0, 50.0, 150.0]);
        assert_eq!(
            json["slowest"][0]["steps"][0],
            json!({ "trip": "request", "cause": "loss", "peer": 0, "ms": 200.0 })
        );
    }
}
