//! The final audit of all cells together: every avatar and every item is in exactly one place, and no transfer hangs.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{Audit, Position};
use rayon::prelude::*;
use rules::{ItemId, Place};
use wire::{CellId, Map, Set};

use crate::at::{At, Who};
use crate::player::{Player, Players};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// Cells are not all audited at one instant, so an audit is held only to what happened at least this long before it.
pub(crate) const QUIET: Duration = Duration::from_secs(2);

/// What the census needs of one cell's audit.
pub(crate) struct Holdings {
    at: At,
    position: Position,
    avatars: Vec<(Who, Vec<ItemId>)>,
    items: Vec<ItemId>,
    outbound: Vec<(Who, CellId)>,
}

impl Holdings {
    pub fn of(at: At, audit: &Audit) -> Self {
        let mut avatars: Map<_, _> = audit.ledger.avatars.iter().map(|key| (Who::from(*key), Vec::new())).collect();
        for (item, place) in &audit.ledger.items {
            if let Place::Avatar(rules::Who::Player(key)) = place {
                avatars.entry((*key).into()).or_default().push(item.id);
            }
        }
        Self {
            at,
            position: Position { cell: audit.cell, version: audit.version },
            avatars: avatars.into_iter().collect(),
            items: audit.ledger.items.iter().map(|(item, _)| item.id).collect(),
            outbound: audit.outbound.iter().map(|transfer| (transfer.player.into(), transfer.to)).collect(),
        }
    }

    fn cell(&self) -> CellId {
        self.position.cell
    }
}

/// Where the audits have one avatar.
#[derive(Default)]
struct Whereabouts<'a> {
    held: Vec<(&'a Holdings, &'a [ItemId])>,
    sent: Vec<(&'a Holdings, CellId)>,
}

pub(crate) struct Census<'a> {
    audits: Vec<&'a Holdings>,
    audited: Set<CellId>,
    frozen: &'a BTreeSet<CellId>,
    /// Whether every cell of the world was audited.
    complete: bool,
}

impl<'a> Census<'a> {
    pub fn new(audits: impl Iterator<Item = &'a Holdings>, frozen: &'a BTreeSet<CellId>, cells: u32) -> Self {
        let mut audits: Vec<_> = audits.collect();
        audits.sort_by_key(|audit| (audit.cell(), std::cmp::Reverse(audit.at)));
        audits.dedup_by_key(|audit| audit.cell());
        let audited: Set<_> = audits.iter().map(|audit| audit.cell()).collect();
        Self { complete: audited.len() >= cells as usize, audits, audited, frozen }
    }

    pub fn audited(&self) -> usize {
        self.audited.len()
    }

    pub fn take(&self, players: &mut Players, tally: &mut Tally) {
        let Some(began) = self.audits.iter().map(|audit| audit.at).min() else { return };
        let mut everybody: Map<Who, Whereabouts> = Map::default();
        for &audit in &self.audits {
            audit.avatars.iter().for_each(|(who, items)| everybody.entry(*who).or_default().held.push((audit, items)));
            audit.outbound.iter().for_each(|(who, to)| everybody.entry(*who).or_default().sent.push((audit, *to)));
        }
        let mut moving = false;
        for player in players.iter_mut() {
            let found = everybody.remove(&player.who).unwrap_or_default();
            if player.has_acted_since(began - QUIET) {
                moving = true;
            } else {
                self.check_places(player.who, &found, tally);
                self.check_player(player, &found, began, tally);
            }
        }
        // The rest play on other machines.
        everybody.iter().for_each(|(who, found)| self.check_places(*who, found, tally));
        if !moving {
            self.check_items(tally);
        }
    }

    fn check_places(&self, who: Who, found: &Whereabouts, tally: &mut Tally) {
        if let [(first, _), (second, _), ..] = found.held[..] {
            let fact = |audit: &Holdings| format!("the audit of cell {} has {who}", audit.cell());
            let violation = Violation::new(Kind::Duplicated, second.cell(), "an avatar is in two cells");
            tally.violated(violation.given(first.at, fact(first)).given(second.at, fact(second)));
        }
        for &(source, to) in found.sent.iter().filter(|(_, to)| !self.frozen.contains(to)) {
            let violation = Violation::new(Kind::StuckTransfer, source.cell(), "a transfer outlasted the settling");
            let landed = found.held.first().map_or("no cell".to_owned(), |(audit, _)| format!("cell {}", audit.cell()));
            let fact = format!("the audit has {who} on the way to cell {to}, which is not frozen; {landed} holds it");
            tally.violated(violation.given(source.at, fact));
        }
    }

    fn check_player(&self, player: &mut Player, found: &Whereabouts, at: At, tally: &mut Tally) {
        if let [(audit, items)] = found.held[..] {
            return player.audited(audit.at, audit.position, items.to_vec());
        }
        let Some(trace) = player.trace().filter(|_| found.held.len() + found.sent.len() == 0) else { return };
        let searched = trace.source.into_iter().chain([trace.cell]).all(|cell| self.audited.contains(&cell));
        if searched && (self.complete || !trace.anywhere) {
            let violation = Violation::new(Kind::Vanished, trace.cell, "an avatar is nowhere")
                .given(trace.at, format!("{} was in, or had departed for, this cell", player.who))
                .given(at, "no audit has it, in a cell or on the way");
            tally.violated(violation);
        }
    }

    fn check_items(&self, tally: &mut Tally) {
        let audits = self.audits.iter().zip(0u32..);
        let mut all: Vec<_> =
            audits.flat_map(|(audit, index)| audit.items.iter().map(move |id| (*id, index))).collect();
        all.par_sort_unstable();
        for pair in all.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            let (item, [first, second]) = (pair[0].0, [0, 1].map(|n| self.audits[pair[n].1 as usize]));
            let fact = |audit: &Holdings| format!("the audit of cell {} has item {item}", audit.cell());
            let violation = Violation::new(Kind::Duplicated, second.cell(), "an item is in two places");
            tally.violated(violation.given(first.at, fact(first)).given(second.at, fact(second)));
        }
    }
}
