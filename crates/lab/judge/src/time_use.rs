//! What real processes did with their time, and how each machine of a live run fared. See `docs/TESTING.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::histogram::Histogram;
use crate::report::number;
use crate::setup::Machine;
use crate::tally::{Measure, Span, Tally};

/// Seconds of one peer, or of many together. A peer can do several of these things at once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub running: f64,
    pub computing: f64,
    /// A thread was ready, and no core was free.
    pub awaiting_processor: f64,
    pub syncing: f64,
    /// What its bytes take on its uplink.
    pub sending: f64,
}

impl Spent {
    fn add(&mut self, more: &Self) {
        self.running += more.running;
        self.computing += more.computing;
        self.awaiting_processor += more.awaiting_processor;
        self.syncing += more.syncing;
        self.sending += more.sending;
    }

    fn share(&self, seconds: f64) -> f64 {
        seconds / self.running.max(f64::MIN_POSITIVE)
    }

    fn json(&self) -> Value {
        let share = |seconds| number(Some(self.share(seconds)));
        json!({
            "computing": share(self.computing),
            "awaiting_processor": share(self.awaiting_processor),
            "syncing": share(self.syncing),
            "sending": share(self.sending),
        })
    }
}

/// One step of the timeline.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Step {
    all: Spent,
    /// The peer that computed most, by its number.
    busiest: (u32, Spent),
}

impl Step {
    fn add(&mut self, other: &Self) {
        self.all.add(&other.all);
        if other.busiest.1.computing > self.busiest.1.computing {
            self.busiest = other.busiest;
        }
    }
}

/// The peers of one machine, by the second of the timed run at which each step began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeUse(BTreeMap<u32, Step>);

impl TimeUse {
    pub fn add(&mut self, second: u32, peer: u32, spent: Spent) {
        self.0.entry(second).or_default().add(&Step { all: spent, busiest: (peer, spent) });
    }

    pub(crate) fn absorb(&mut self, other: &Self) {
        for (second, step) in &other.0 {
            self.0.entry(*second).or_default().add(step);
        }
    }

    fn total(&self) -> Spent {
        let mut total = Spent::default();
        for step in self.0.values() {
            total.add(&step.all);
        }
        total
    }

    /// Null if nothing was measured, as in the simulator.
    pub(crate) fn json(&self) -> Value {
        if self.0.is_empty() {
            return Value::Null;
        }
        let step = |(second, Step { all, busiest: (peer, its) }): (&u32, &Step)| json!({ "t": second, "mean_peer": all.json(), "busiest_peer": its.json(), "busiest_peer_number": peer });
        json!({ "mean_peer": self.total().json(), "steps": Value::from_iter(self.0.iter().map(step)) })
    }
}

/// One machine's own figures, which a merged report would otherwise hide behind the sum or the worst.
pub(crate) fn of_machine(index: u32, machine: &Machine, tally: &Tally) -> Value {
    let mut row =
        json!({ "machine": index, "busy": number(machine.busy), "mean_peer": machine.time_use.total().json() });
    for (name, value) in &machine.lab {
        if ["machine_stolen", "link_late_ms_p99", "own_cores", "ready_s", "audit_s"].contains(&name.as_str()) {
            row[name] = number(Some(*value));
        }
    }
    let acks: Histogram = tally.measures.get(&(Span::Whole, Measure::Ack)).into_iter().collect();
    let [p50, p99] = acks.percentiles([500, 990]).map(number);
    row["ack_ms"] = json!({ "p50": p50, "p99": p99 });
    row
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_add_up_and_the_busiest_peer_of_all_is_named() {
        let computing = |computing| Spent { running: 10.0, computing, ..Spent::default() };
        let (mut one, mut other) = (TimeUse::default(), TimeUse::default());
        one.add(0, 4, computing(1.0));
        other.add(0, 7, computing(5.0));
        other.add(10, 9, computing(3.0));
        one.absorb(&other);
        let json = one.json();
        assert_eq!(json["mean_peer"]["computing"], 0.3);
        assert_eq!(json["steps"][0]["busiest_peer_number"], 7);
        assert_eq!(json["steps"][0]["busiest_peer"]["computing"], 0.5);
        assert_eq!(json["steps"][1]["t"], 10);
    }
}
