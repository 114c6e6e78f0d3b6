//! How near groups came to losing their majority, and how fast they got away again: all that a run can say about a
//! rate of frozen cells that is far too low for it to see. The `durability` module makes the estimate.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Times are kept to this many steps in each doubling. An estimate takes their sixth power, and is then within 5%.
const STEPS_A_DOUBLING: f64 = 4.0;
/// Shorter times than this many seconds are not told apart.
const SHORTEST_S: f64 = 1.0 / 16.0;

/// A group's voters, and how many of them run with all their data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Strength {
    pub voters: usize,
    pub alive: usize,
}

impl Strength {
    /// How many failures at one stroke would freeze the cell. None, if it is frozen.
    pub fn margin(self) -> usize {
        self.alive.saturating_sub(self.voters / 2)
    }
}

/// All stays of all groups at one strength.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stays {
    pub micros: u64,
    /// How many began with a failure...
    pub falls: u64,
    /// ...and at how many instants. Groups share members, so one death is a fall for many.
    pub blows: u64,
}

/// A time, as the nearest rung of a geometric ladder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rung(i16);

impl Rung {
    pub fn of(seconds: f64) -> Self {
        Self((seconds.max(SHORTEST_S).log2() * STEPS_A_DOUBLING).round() as i16)
    }

    pub fn seconds(self) -> f64 {
        (f64::from(self.0) / STEPS_A_DOUBLING).exp2()
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Exposure {
    pub stays: BTreeMap<Strength, Stays>,
    /// Lost voters, by the time that they were dead and still counted, if any, and the time until their seat was filled.
    pub losses: BTreeMap<(Option<Rung>, Rung), u64>,
    /// Those among them whose seats were still empty at the end of the run.
    pub unfilled: u64,
    /// Times that a peer with seats vanished.
    pub departures: u64,
    pub freezes: u64,
}

impl Exposure {
    pub fn absorb(&mut self, other: Self) {
        for (strength, more) in other.stays {
            let Stays { micros, falls, blows } = self.stays.entry(strength).or_default();
            (*micros, *falls, *blows) = (*micros + more.micros, *falls + more.falls, *blows + more.blows);
        }
        for (times, more) in other.losses {
            *self.losses.entry(times).or_default() += more;
        }
        self.unfilled += other.unfilled;
        self.departures += other.departures;
        self.freezes += other.freezes;
    }
}
