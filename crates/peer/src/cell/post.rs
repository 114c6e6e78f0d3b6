//! A relay's place in the tree that carries a cell's events, as the cell stores it.

use link::{Condition, Stay, Vitals};
use serde::{Deserialize, Serialize};
use wire::{Contact, Reach};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Post {
    pub relay: Contact,
    pub vitals: StoredVitals,
    /// Which of the posts before it is its parent, if not the coordinator.
    pub under: Option<u16>,
}

/// The part of [`Vitals`] that logs hold, so that the rest can change without changing them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredVitals {
    condition: Condition,
    reach: Reach,
    remoteness_ms: u16,
    delay_ms: u16,
    load_ms: u16,
    uplink_kbit: u32,
    spare_kbit: u32,
    stay: Stay,
}

impl From<Vitals> for StoredVitals {
    fn from(vitals: Vitals) -> Self {
        let Vitals { condition, reach, remoteness_ms, delay_ms, load_ms, uplink_kbit, spare_kbit, stay, .. } = vitals;
        Self { condition, reach, remoteness_ms, delay_ms, load_ms, uplink_kbit, spare_kbit, stay }
    }
}

impl From<StoredVitals> for Vitals {
    fn from(stored: StoredVitals) -> Self {
        let StoredVitals { condition, reach, remoteness_ms, delay_ms, load_ms, uplink_kbit, spare_kbit, stay } = stored;
        Self { condition, reach, remoteness_ms, delay_ms, load_ms, uplink_kbit, spare_kbit, stay, ..Self::default() }
    }
}
