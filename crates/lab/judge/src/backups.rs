//! Holds the successor of each backup to promises 1 and 3, for all that was saved before that backup began.
//!
//! Nothing may be in it twice. One that is whole must also have each avatar, each cell up to its last action that was saved
//! by then, and each item that was made before its cut and is still there in the final audit.

use std::collections::{BTreeMap, BTreeSet};

use api::Audit;
use rules::ItemId;
use serde::{Deserialize, Serialize};
use wire::{CellId, Map, PlayerId, Set, Version};

use crate::at::{At, Who};
use crate::post::{CellNews, ToCell};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// A backup that has ended, and a successor of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackedUp {
    pub is_whole: bool,
    pub bytes: u64,
    /// Since it last started.
    pub fetched: u64,
    pub downlink_mbit: f64,
    /// The cells of which it has no image.
    pub missed: BTreeSet<CellId>,
    pub cells: BTreeMap<CellId, RestoredCell>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoredCell {
    /// In the cut: its last event, and the number of the next thing that it makes.
    pub version: Version,
    pub serial: u64,
    pub avatars: Vec<PlayerId>,
    pub items: Vec<ItemId>,
    pub lacks_a_page: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BackupFigures {
    pub is_whole: bool,
    pub line_share: f64,
    pub copied_share: f64,
}

/// What players have been told is saved.
#[derive(Clone, Default)]
struct Saves {
    /// The last in each cell.
    versions: Map<CellId, (Version, At)>,
    /// Who has an avatar, and a cell that it has been in.
    players: Map<Who, CellId>,
}

impl Saves {
    fn note(&mut self, at: At, who: Who, cell: CellId, version: Version) {
        let last = self.versions.entry(cell).or_insert((version, at));
        *last = (version, at).max(*last);
        self.players.insert(who, cell);
    }
}

struct Attempt {
    began: At,
    due: Saves,
    ended: Option<(At, Box<BackedUp>)>,
}

/// A whole backup, as the final audit needs it.
struct Whole {
    began: At,
    serials: Map<CellId, u64>,
    items: Set<ItemId>,
}

#[derive(Default)]
pub(crate) struct Backups {
    saves: Saves,
    attempts: Vec<Attempt>,
    whole: Vec<Whole>,
    /// In cells that a backup has missed, which it may only if they were frozen.
    unless_frozen: Vec<Violation>,
}

impl Backups {
    pub fn seed(&mut self, cell: CellId, avatars: &[PlayerId]) {
        self.saves.players.extend(avatars.iter().map(|&it| (Who::from(it), cell)));
    }

    /// One that is under way goes on instead.
    pub fn begin(&mut self, began: At) {
        if self.attempts.last().is_none_or(|it| it.ended.is_some()) {
            self.attempts.push(Attempt { began, due: self.saves.clone(), ended: None });
        }
    }

    pub fn end(&mut self, at: At, backup: Box<BackedUp>) {
        if let Some(attempt) = self.attempts.last_mut() {
            attempt.ended = Some((at, backup));
        }
    }

    pub fn overhear(&mut self, ToCell { cell, who, at, news }: &ToCell) {
        if let CellNews::Saved(saved) = news {
            let later = self.attempts.iter_mut().filter(|it| *at <= it.began).map(|it| &mut it.due);
            later.chain([&mut self.saves]).for_each(|saves| saves.note(*at, *who, *cell, saved.version));
        }
    }

    /// Once all of a round has been overheard.
    pub fn review(&mut self, tally: &mut Tally) {
        for Attempt { began, due, ended } in Vec::from_iter(self.attempts.extract_if(.., |it| it.ended.is_some())) {
            let Some((at, backup)) = ended else { continue };
            let could_carry = backup.downlink_mbit * 1e6 / 8.0 * (at.seconds() - began.seconds());
            let [line_share, copied_share] =
                [backup.bytes as f64 / could_carry, backup.fetched as f64 / backup.bytes.max(1) as f64];
            tally.backups.push(BackupFigures { is_whole: backup.is_whole, line_share, copied_share });
            self.judge(began, &due, &backup, tally);
        }
    }

    fn judge(&mut self, began: At, due: &Saves, backup: &BackedUp, tally: &mut Tally) {
        let broken = |kind, cell, what: &str, fact: String| violation(began, kind, cell, what).given(began, fact);
        let (mut avatars, mut items) = (Set::default(), Set::default());
        for (&cell, restored) in &backup.cells {
            for avatar in restored.avatars.iter().filter(|&&it| !avatars.insert(Who::from(it))) {
                tally.violated(broken(Kind::Duplicated, cell, "has an avatar twice", format!("it is {avatar:.8}")));
            }
            for item in restored.items.iter().filter(|&&it| !items.insert(it)) {
                tally.violated(broken(Kind::Duplicated, cell, "has an item twice", format!("it is {item}")));
            }
            if restored.lacks_a_page && backup.is_whole {
                tally.violated(violation(began, Kind::Vanished, cell, "lacks a page"));
            }
        }
        if !backup.is_whole {
            return;
        }
        for (&cell, &(version, at)) in &due.versions {
            let has = backup.cells.get(&cell).map(|it| it.version);
            if has < Some(version) {
                let lost =
                    broken(Kind::LostAck, cell, "lacks a saved action", format!("it has the cell up to {has:?}"));
                let lost = lost.given(at, format!("a player was told that {version:?} is saved"));
                if backup.missed.contains(&cell) { self.unless_frozen.push(lost) } else { tally.violated(lost) }
            }
        }
        for (who, &cell) in due.players.iter().filter(|(who, _)| !avatars.contains(who)) {
            tally.violated(broken(Kind::Vanished, cell, "lacks an avatar", format!("{who} had played there")));
        }
        let serials = backup.cells.iter().map(|(&cell, it)| (cell, it.serial)).collect();
        self.whole.push(Whole { began, serials, items });
    }

    pub fn audit(&self, at: At, audit: &Audit, tally: &mut Tally) {
        for Whole { began, serials, items } in &self.whole {
            let is_lost =
                |id: &ItemId| serials.get(&id.cell).is_some_and(|&next| id.serial < next) && !items.contains(id);
            if let Some(item) = audit.ledger.items.iter().map(|(item, _)| item.id).find(is_lost) {
                let fact = format!("{item}, which was made before its cut, is still here");
                tally.violated(violation(*began, Kind::Vanished, audit.cell, "lacks an item").given(at, fact));
            }
        }
    }

    pub fn finish(&mut self, frozen_ever: &BTreeSet<CellId>, tally: &mut Tally) {
        for lost in self.unless_frozen.drain(..).filter(|it| !frozen_ever.contains(&it.cell)) {
            tally.violated(lost);
        }
    }
}

fn violation(began: At, kind: Kind, cell: CellId, what: &str) -> Violation {
    Violation::new(kind, cell, format!("the successor of a backup {what}")).given(began, "the backup began")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: CellId = CellId(3);
    const ADA: PlayerId = wire::PeerId([1; 32]);

    /// Ada has saved an action, and her backup is then spoiled.
    fn verdict(frozen: &[CellId], spoil: impl FnOnce(&mut BackedUp, &mut RestoredCell)) -> Vec<Kind> {
        let (mut backups, mut tally) = (Backups::default(), Tally::new(At(0)..At(9)));
        backups.saves.note(At(1), ADA.into(), CELL, Version(5));
        backups.begin(At(2));
        let items = vec![ItemId { cell: CELL, serial: 1 }];
        let mut cell = RestoredCell { version: Version(5), serial: 2, avatars: vec![ADA], items, lacks_a_page: false };
        let (missed, cells) = Default::default();
        let mut backup = BackedUp { is_whole: true, bytes: 1, fetched: 1, downlink_mbit: 1.0, missed, cells };
        spoil(&mut backup, &mut cell);
        backup.cells.insert(CELL, cell);
        backups.end(At(3), backup.into());
        backups.review(&mut tally);
        backups.finish(&frozen.iter().copied().collect(), &mut tally);
        tally.violations.iter().map(|it| it.kind).collect()
    }

    #[test]
    fn a_successor_that_lacks_or_doubles_anything_breaks_a_promise() {
        assert_eq!(verdict(&[], |_, _| {}), []);
        assert_eq!(verdict(&[], |_, it| it.version = Version(4)), [Kind::LostAck]);
        assert_eq!(verdict(&[], |_, it| it.avatars.clear()), [Kind::Vanished]);
        assert_eq!(verdict(&[], |_, it| it.lacks_a_page = true), [Kind::Vanished]);
        assert_eq!(verdict(&[], |_, it| it.avatars.push(ADA)), [Kind::Duplicated]);
        assert_eq!(verdict(&[], |_, it| it.items.push(it.items[0])), [Kind::Duplicated]);
    }

    #[test]
    fn only_a_cell_that_was_frozen_may_be_missed() {
        let miss = |backup: &mut BackedUp, cell: &mut RestoredCell| {
            (backup.missed, cell.version) = ([CELL].into(), Version(4))
        };
        assert_eq!([verdict(&[], miss), verdict(&[CELL], miss)], [vec![Kind::LostAck], vec![]]);
    }
}
