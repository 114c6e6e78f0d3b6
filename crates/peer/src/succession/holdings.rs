//! What a player is known to have in the old world, and how much of that a successor lacks.
//!
//! A cell's version counts its events. Letters, reports and chunks that were dropped move no version, so the news lists those.

use std::collections::BTreeSet;

use group::Era;
use protocol::{AvatarFate, SuccessorLoss};
use wire::{Bytes, CellId, PlayerId, Version, decode};

use crate::Key;
use crate::backup::{NewWorld, Survey};
use crate::cell::State;
use crate::disk::Record;
use crate::io::Holdings;
use crate::message::{Detail, Inventory};
use crate::player::{Extent, LastSeen};

/// What a folder's records tell beside its copies of cells.
#[derive(Default)]
pub struct Witnessed {
    hosted: BTreeSet<CellId>,
    /// How far its player has seen each cell.
    seen: Vec<(CellId, Era, Version)>,
}

impl Witnessed {
    pub fn of(records: &[(Key, Bytes)]) -> Self {
        let shown = Record::Shown.each_in(records).filter_map(|it| decode::<Vec<(CellId, Extent)>>(it).ok());
        let shown = shown.flatten().map(|(cell, it)| (cell, it.era, it.version));
        let last = Record::LastSeen.each_in(records).filter_map(|it| decode::<LastSeen>(it).ok());
        let last = last.map(|it| (it.scene.cell, Era::of(it.scene.epoch), it.scene.version));
        let replicas = records.iter().filter(|(key, value)| crate::stored::config(*key, value).is_some());
        Self { hosted: replicas.map(|(key, _)| CellId(key.shelf)).collect(), seen: shown.chain(last).collect() }
    }

    /// Any cell may have gone further in what cannot be read, so no replica shows its end any more.
    pub fn add_damaged_log(&mut self, remains: &[(Key, Bytes)]) {
        self.hosted.clear();
        self.seen.extend(Self::of(remains).seen);
    }
}

impl Holdings {
    pub fn of(survey: &Survey, witnessed: &Witnessed, player: PlayerId) -> Self {
        let hosted = survey.states().filter(|it| witnessed.hosted.contains(&it.id()));
        let letters = survey.states().flat_map(letters_in).filter(|(to, it)| [*to, it.from].contains(&player));
        let mut holdings = Self {
            versions: survey.versions(),
            hosted: hosted.map(|it| (it.id(), it.version)).collect(),
            letters: letters.map(|(to, it)| (to, it.hash)).collect(),
            reports: survey.states().flat_map(|it| &it.inbox.contents.reports).map(|it| it.number).collect(),
        };
        // What was seen in an earlier era may have been given up.
        let seen = witnessed.seen.iter().filter(|(cell, era, _)| survey.eras.get(cell) <= Some(era));
        seen.for_each(|&(cell, _, version)| holdings.raise(cell, version));
        holdings
    }

    pub(super) fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    pub(super) fn raise(&mut self, cell: CellId, version: Version) {
        let known = self.versions.entry(cell).or_default();
        *known = version.max(*known);
    }

    pub(super) fn loss(&self, player: PlayerId, inventory: &Inventory) -> SuccessorLoss {
        let theirs = |cell: &CellId| inventory.cells.get(cell).copied().unwrap_or_default();
        let lead = |cell: &CellId| self.versions[cell].0.saturating_sub(theirs(cell).0);
        let all = BTreeSet::from_iter(self.versions.keys().chain(inventory.cells.keys()).copied());
        let letters = self.letters.iter().filter(|&&(to, hash)| !inventory.has(Detail::Letter(to, hash)));
        let last_report = inventory.last_report();
        SuccessorLoss {
            cells_ahead: self.versions.keys().copied().filter(|cell| lead(cell) > 0).collect(),
            events: self.versions.keys().map(lead).sum(),
            cells_emptied: inventory.emptied_cells.iter().copied().collect(),
            avatar: match inventory.avatars.get(&Inventory::key_of(player)) {
                Some(true) => AvatarFate::Kept,
                Some(false) => AvatarFate::EmptyHanded,
                None => AvatarFate::Missing,
            },
            cells_incomplete: all.iter().copied().filter(|&cell| inventory.has(Detail::LacksChunks(cell))).collect(),
            cells_unsure: all
                .into_iter()
                .filter(|it| self.hosted.get(it).is_none_or(|&own| own > theirs(it).max(self.versions[it])))
                .collect(),
            letters: last_report.map(|_| letters.count() as u32),
            reports: last_report.map(|last| self.reports.iter().filter(|&&number| number > last).count() as u32),
        }
    }
}

impl NewWorld {
    /// Takes note of how far the player of a folder has been shown each cell. All of that had been saved.
    pub fn compare_with(&mut self, witnessed: &Witnessed) {
        for &(cell, era, seen) in &witnessed.seen {
            let (own_era, copied) = self.copied.get(&cell).copied().unwrap_or_default();
            // What was seen in an earlier era may have been given up.
            if era < own_era {
                continue;
            }
            if seen > copied {
                let count = self.losses.seen_events.entry(cell).or_default();
                *count = (seen.0 - copied.0).max(*count);
            } else if self.versions.get(&cell) <= Some(&seen) {
                self.unsure_cells.remove(&cell);
            }
        }
    }

    pub(super) fn details(&self) -> Vec<Detail> {
        if !self.lists_details {
            return Vec::new();
        }
        let letters = self.cells.values().flat_map(letters_in).map(|(to, it)| Detail::Letter(to, it.hash));
        let chunks = self.losses.missing_chunks.keys().map(|&cell| Detail::LacksChunks(cell));
        let last_report = self.cells.values().map(|it| it.inbox.last_number).max().unwrap_or(0);
        chunks.chain(letters).chain([Detail::LastReport(last_report)]).collect()
    }
}

/// With their readers.
fn letters_in(state: &State) -> impl Iterator<Item = (PlayerId, game::Letter)> {
    state.homed.keys().flat_map(|&to| state.letters_to(to).into_iter().map(move |letter| (to, letter)))
}
