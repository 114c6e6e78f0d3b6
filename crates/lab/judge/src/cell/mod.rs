//! All that can be judged by laying several players' accounts of one cell side by side.
//!
//! [`history`] holds them to one sequence of events, [`replay`] holds that sequence to the rules, and [`sightings`]
//! times how long each event took to reach each watcher.

mod history;
mod replay;
mod sightings;

use api::{Audit, Position};
use history::History;
pub(crate) use history::print_of;
use replay::{Replay, Snapshot};
use rules::Ledger;
pub(crate) use sightings::Sightings;
use wire::{CellId, ChunkRef, Map, Set};

use crate::at::{At, Who};
use crate::census::Holdings;
use crate::player::Players;
use crate::post::{CellNews, Post, ToCell, ToPlayer};
use crate::tally::{Tally, fingerprint};
use crate::violation::{Kind, Violation};

#[derive(Default)]
struct Cell {
    history: History,
    replay: Replay,
    sightings: Sightings,
}

/// Some of the cells, judged on one thread.
pub(crate) struct Shard {
    /// Only those that somebody has seen or audited.
    cells: Map<CellId, Box<Cell>>,
    /// Those with something still to judge.
    busy: Set<CellId>,
    /// How many pages each cell began with, and their fingerprint.
    seeded: Map<CellId, (usize, u64)>,
    pub audited: Vec<Holdings>,
    pub tally: Tally,
}

impl Shard {
    pub fn new(tally: Tally) -> Self {
        let (cells, busy, seeded, audited) = Default::default();
        Self { cells, busy, seeded, audited, tally }
    }

    pub fn note_erasure(&mut self, cell: CellId, player: wire::PlayerId) {
        self.cells.entry(cell).or_default().replay.erased.push(player);
    }

    /// Takes in the news up to `now`, and gives what the players' shards should hear of it.
    pub fn judge(&mut self, now: At, letters: Vec<Vec<ToCell>>, players: &Players) -> Post<ToPlayer> {
        letters.into_iter().flatten().for_each(|letter| self.read(letter));
        let mut post = Post::new(players.0.len());
        self.busy.retain(|&id| {
            let Some(cell) = self.cells.get_mut(&id) else { return false };
            cell.sightings.settle(id, now, players, &mut self.tally);
            cell.history.settle(id, now, &mut self.tally);
            cell.replay.settle(id, now, &mut cell.history, &mut post, &mut self.tally);
            !(cell.sightings.is_idle() && cell.replay.is_idle())
        });
        post
    }

    pub fn watchers(&self, cell: CellId) -> impl Iterator<Item = Who> {
        self.cells.get(&cell).into_iter().flat_map(|cell| cell.sightings.watchers())
    }

    pub fn busy(&self) -> impl Iterator<Item = CellId> {
        self.busy.iter().copied()
    }

    fn read(&mut self, ToCell { cell: id, who, at, news }: ToCell) {
        match &news {
            CellNews::Seeded(pages) => {
                self.seeded.insert(id, (pages.len(), fingerprint(pages)));
                return;
            }
            CellNews::CoordinatorVanished if !self.busy.contains(&id) => return,
            CellNews::Audited(audit) => {
                self.take_stock(at, audit);
                // Nobody has anything to say against it.
                if !self.cells.contains_key(&id) {
                    return;
                }
            }
            _ => {}
        }
        self.busy.insert(id);
        let (Cell { history, replay, sightings }, tally) = (&mut **self.cells.entry(id).or_default(), &mut self.tally);
        match news {
            CellNews::Enters(version) => sightings.enter(at, who, version),
            CellNews::Departs(version) => sightings.depart(who, version),
            CellNews::MovesOn => sightings.move_on(at, who),
            CellNews::Stops => sightings.stop(at, who),
            CellNews::CoordinatorVanished => sightings.orphan(at, who),
            CellNews::Events(events) => {
                events.iter().for_each(|committed| replay.event(id, at, who, committed, history, tally));
                if let Some(last) = events.last() {
                    sightings.advance(at, who, last.version);
                    history.shown(at, who, last.version);
                }
            }
            CellNews::Scene { scene, asked, subscribed } => {
                if subscribed {
                    sightings.advance(at, who, scene.version);
                }
                if scene.stale.is_none() {
                    history.claims_current(asked, at, who, scene.version);
                }
                history.shown(at, who, scene.version);
                replay.snapshot(Snapshot { at, by: Some(who), version: scene.version, view: scene.view });
            }
            CellNews::Saved(saved) => {
                history.acknowledged(at, who, saved.id, Position { cell: id, version: saved.version }, tally);
                sightings.commit(saved.sent, at);
                sightings.time(at, who, &saved);
            }
            CellNews::Audited(audit) => {
                history.audited(at, audit.version);
                replay.snapshot(Snapshot { at, by: None, version: audit.version, view: audit.view });
            }
            CellNews::Seeded(_) => {}
        }
    }

    fn take_stock(&mut self, at: At, audit: &Audit) {
        let Ledger { pages, .. } = &audit.ledger;
        let begins_with = |count: usize| pages.get(..count).map(|first: &[ChunkRef]| fingerprint(first));
        if let Some((count, _)) = self.seeded.get(&audit.cell).filter(|(count, all)| begins_with(*count) != Some(*all))
        {
            let violation = Violation::new(Kind::Vanished, audit.cell, "the cell has lost pages that it began with")
                .given(At(0), format!("it had {count} pages"))
                .given(at, format!("the audit lists {}, which do not begin with those", pages.len()));
            self.tally.violated(violation);
        }
        self.tally.digest((audit.cell, audit.version));
        self.audited.push(Holdings::of(at, audit));
    }
}
