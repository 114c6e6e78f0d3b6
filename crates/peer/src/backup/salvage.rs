//! Copies of cells, from a log that has holes in it.
//!
//! A checkpoint is a true state of its cell wherever it was read, and so is one with the entries that follow it without a
//! gap. Most of a log has been superseded by later checkpoints, so most holes cost nothing. What a member has promised
//! cannot be pieced together so, which is why only a new world is made of these, and never a replica.

use std::collections::BTreeMap;

use group::records::{Fragments, Reached};
use wire::CellId;

use super::Snapshot;
use crate::Edit;
use crate::io::{PEER_SHELF, diverged_key};

#[derive(Default)]
pub struct Salvage {
    pub snapshots: Vec<Snapshot>,
    /// The last entry of each cell of which there is any trace, if its snapshot falls short of that.
    pub reached: BTreeMap<CellId, Reached>,
}

impl Salvage {
    /// Each of the `runs` has the edits between one hole and the next.
    pub fn of(runs: &[Vec<Edit>]) -> Self {
        let mut shelves = BTreeMap::<u32, Fragments>::new();
        for (run, edits) in runs.iter().enumerate() {
            for edit in edits {
                match edit {
                    Edit::Put(key, value) => {
                        _ = shelves.entry(key.shelf).or_default().0.insert(key.slot, (run, value.clone()))
                    }
                    Edit::Erase { shelf, slots } => {
                        shelves.entry(*shelf).or_default().0.retain(|slot, _| !slots.contains(slot))
                    }
                }
            }
        }
        let mut salvage = Self::default();
        for (shelf, fragments) in shelves {
            let cell = CellId(shelf);
            if shelf != PEER_SHELF && !fragments.0.contains_key(&diverged_key(cell).slot) {
                let snapshot = |(checkpoint, entries, committed)| Snapshot {
                    cell,
                    checkpoint,
                    entries,
                    committed,
                    openings: None,
                };
                let snapshot = fragments.log().map(snapshot);
                let beyond =
                    fragments.reached().filter(|&last| snapshot.as_ref().is_none_or(|it| last.beyond(it.tip()) > 0));
                salvage.reached.extend(beyond.map(|last| (cell, last)));
                salvage.snapshots.extend(snapshot);
            }
        }
        salvage
    }
}
