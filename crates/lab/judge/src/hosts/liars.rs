//! Who runs altered code, and which cells are outside the promises because of that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{CellId, Map};

use super::Group;
use crate::at::{At, Who};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// A smaller group is not promised to survive a liar.
const SAFE_GROUP: usize = 5;

/// All who have ever lied, and whether each still does.
#[derive(Default)]
pub(super) struct Liars(Map<Who, bool>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CellExcuse {
    TwoLiars,
    SmallGroup,
    /// A liar signed two histories, and was expelled for it.
    Fork,
}

impl CellExcuse {
    pub const ALL: [Self; 3] = [Self::TwoLiars, Self::SmallGroup, Self::Fork];
}

/// From when on each cell is excused, and its first reason.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExcusedCells(BTreeMap<CellId, (At, CellExcuse)>);

impl ExcusedCells {
    fn add(&mut self, at: At, cell: CellId, why: CellExcuse) {
        self.0.entry(cell).and_modify(|(since, _)| *since = at.min(*since)).or_insert((at, why));
    }

    pub fn cover(&self, violation: &Violation) -> bool {
        self.0.get(&violation.cell).is_some_and(|&(since, _)| since <= violation.proven())
    }

    pub fn count(&self, why: CellExcuse) -> usize {
        self.0.values().filter(|it| it.1 == why).count()
    }
}

impl Liars {
    pub fn set(&mut self, who: Who, is_lying: bool) {
        self.0.insert(who, is_lying);
    }

    pub fn is_lying(&self, who: Who) -> bool {
        self.0.get(&who) == Some(&true)
    }

    pub fn has_lied(&self, who: Who) -> bool {
        self.0.contains_key(&who)
    }

    pub fn review(&self, at: At, cell: CellId, group: &Group, tally: &mut Tally) {
        match group.voters.iter().filter(|(_, who)| self.is_lying(*who)).count() {
            1 if group.voters.len() < SAFE_GROUP => tally.excused_cells.add(at, cell, CellExcuse::SmallGroup),
            2.. => tally.excused_cells.add(at, cell, CellExcuse::TwoLiars),
            _ => {}
        }
    }

    /// The proof comes after the harm, so it excuses the cell from the start.
    pub fn on_convicted(&self, at: At, cell: CellId, liar: Who, by: Who, tally: &mut Tally) {
        if self.has_lied(liar) {
            tally.excused_cells.add(At(0), cell, CellExcuse::Fork);
        } else if !self.has_lied(by) {
            let violation = Violation::new(Kind::WrongOutcome, cell, "an honest peer was expelled as a liar");
            tally.violated(violation.given(at, format!("{by} convicted {liar}")));
        }
    }
}
