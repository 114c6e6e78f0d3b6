//! How far on a copy of a cell may claim to be. Copies are ranked by their tips, so a false one that claimed a huge tip
//! would never be replaced.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{CellId, PeerId};

use crate::backup::{MAX_COPIED_CELLS, Tip};
use crate::sizes::SHED_FLOOR;

/// More than the busiest cell commits between a host's word and the arrival of a copy.
const SLACK: u64 = 4096;
/// A host counts for so many rounds after it has last answered.
const FRESH_FOR: u32 = 3;
/// Hosts name only what has changed, and not the seats that they have given up. So in a dispute they are asked for all, this rarely.
const ROUNDS_A_RECOUNT: u32 = 30;

/// For each cell that has enough hosts online, the greatest tip that two of them have reached.
#[derive(Default, Serialize, Deserialize)]
pub struct Ceilings(BTreeMap<CellId, Tip>);

impl Ceilings {
    pub fn admit(&self, cell: CellId, (epoch, index): Tip) -> bool {
        self.0.get(&cell).is_none_or(|ceiling| epoch <= ceiling.0 && index.0 <= ceiling.1.0.saturating_add(SLACK))
    }
}

/// What each host has said, and the round in which it last answered.
#[derive(Default)]
pub(super) struct TipsByHost {
    round: u32,
    hosts: BTreeMap<PeerId, (u32, BTreeMap<CellId, Tip>)>,
}

impl TipsByHost {
    /// Returns whether it has forgotten all, so that each host must name all of its cells again.
    pub fn begin_round(&mut self, is_asked: impl Fn(&PeerId) -> bool) -> bool {
        self.round += 1;
        let recounts = self.round.is_multiple_of(ROUNDS_A_RECOUNT) && {
            let ceilings = self.ceilings();
            self.fresh().any(|(&cell, &tip)| !ceilings.admit(cell, tip))
        };
        self.hosts.retain(|host, _| !recounts && is_asked(host));
        recounts
    }

    pub fn note(&mut self, host: PeerId, named: &[(CellId, Tip)]) {
        let (round, tips) = self.hosts.entry(host).or_default();
        *round = self.round;
        for &(cell, tip) in named {
            if tips.len() < MAX_COPIED_CELLS || tips.contains_key(&cell) {
                tips.insert(cell, tip);
            }
        }
    }

    fn fresh(&self) -> impl Iterator<Item = (&CellId, &Tip)> {
        self.hosts.values().filter(|(round, _)| self.round - round < FRESH_FOR).flat_map(|(_, tips)| tips)
    }

    pub fn ceilings(&self) -> Ceilings {
        let mut all = Vec::from_iter(self.fresh());
        all.sort_unstable();
        // A liar among five need not name the cell at all.
        let well_hosted = all.chunk_by(|one, other| one.0 == other.0).filter(|tips| tips.len() >= SHED_FLOOR - 1);
        Ceilings(well_hosted.map(|tips| tips[tips.len() - 2]).map(|(&cell, &tip)| (cell, tip)).collect())
    }
}

#[cfg(test)]
mod tests {
    use wire::{Epoch, Index};

    use super::*;

    #[test]
    fn the_last_host_of_a_cell_is_believed_once_the_others_are_silent_or_have_given_up_their_seats() {
        let (cell, old, new) = (CellId(3), (Epoch(1), Index(9)), (Epoch(2), Index(20)));
        for (online, rounds) in [(1, FRESH_FOR), (5, ROUNDS_A_RECOUNT)] {
            let mut tips = TipsByHost::default();
            (0..5).for_each(|host| tips.note(PeerId([host; 32]), &[(cell, old)]));
            let admitted_in = (1..100).find(|_| {
                tips.begin_round(|_| true);
                tips.note(PeerId([0; 32]), &[(cell, new)]);
                (1..online).for_each(|host| tips.note(PeerId([host; 32]), &[]));
                tips.ceilings().admit(cell, new)
            });
            assert_eq!(admitted_in, Some(rounds));
        }
    }
}
