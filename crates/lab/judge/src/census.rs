//! The final audit of all cells together: every avatar and every item is in exactly one place, and no transfer hangs.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{Audit, Position};
use rayon::prelude::*;
use rules::{ItemId, Place};
use serde::{Deserialize, Serialize};
use wire::{CellId, Map, Set};

use crate::at::{At, Who};
use crate::player::{Change, Luggage, Player, Players, Trace};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// Cells are not all audited at one instant, so an audit is held only to what happened at least this long before it.
pub(crate) const QUIET: Duration = Duration::from_secs(2);

/// What the census needs of one cell's audit.
#[derive(Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub at: At,
    pub position: Position,
    avatars: Vec<Resident>,
    items: Vec<ItemId>,
    outbound: Vec<(Who, CellId)>,
}

#[derive(Serialize, Deserialize)]
struct Resident {
    who: Who,
    luggage: Luggage,
    /// Too much to send to another machine.
    #[serde(skip)]
    items: Vec<ItemId>,
}

/// What a player knows of its own avatar at the end.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    who: Who,
    last_acted: At,
    trace: Option<Trace>,
    recent: Vec<Change>,
}

impl Claim {
    pub fn of(player: &Player) -> Self {
        let recent = player.recent_changes().to_vec();
        Self { who: player.who, last_acted: player.last_acted(), trace: player.trace(), recent }
    }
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
            avatars: avatars
                .into_iter()
                .map(|(who, items)| Resident { who, luggage: Luggage::of(&items), items })
                .collect(),
            items: audit.ledger.items.iter().map(|(item, _)| item.id).collect(),
            outbound: audit.outbound.iter().map(|transfer| (transfer.player.into(), transfer.to)).collect(),
        }
    }

    /// Shows the avatars here to those of their players who are on this machine, for each to explain in full.
    pub fn show(&self, players: &mut Players) {
        for Resident { who, items, .. } in &self.avatars {
            if let Some(player) = players.get_mut(*who).filter(|p| p.has_run() && p.last_acted() + QUIET <= self.at) {
                player.audited(self.at, self.position, items.clone());
            }
        }
    }

    pub fn keep_items(&mut self, wanted: impl FnMut(&ItemId) -> bool) {
        self.items.retain(wanted);
    }

    fn cell(&self) -> CellId {
        self.position.cell
    }
}

/// Where the audits have one avatar.
#[derive(Default)]
struct Whereabouts<'a> {
    held: Vec<(&'a Holdings, Luggage)>,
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

    pub fn take(&self, claims: impl Iterator<Item = Claim>, tally: &mut Tally) {
        let Some(began) = self.audits.iter().map(|audit| audit.at).min() else { return };
        let mut everybody: Map<Who, Whereabouts> = Map::default();
        for &audit in &self.audits {
            for Resident { who, luggage, .. } in &audit.avatars {
                everybody.entry(*who).or_default().held.push((audit, *luggage));
            }
            audit.outbound.iter().for_each(|(who, to)| everybody.entry(*who).or_default().sent.push((audit, *to)));
        }
        let (mut still, mut in_transit) = (true, Map::default());
        for Claim { who, last_acted, mut trace, recent } in claims {
            let found = everybody.remove(&who).unwrap_or_default();
            if last_acted + QUIET > began {
                still = false;
                continue;
            }
            let late = self.missed_by_audits(&recent);
            // The avatar's own player compares its things with an older audit, in full.
            trace.iter_mut().for_each(|trace| trace.luggage = trace.luggage.filter(|_| late.is_empty()));
            let crossings = || late.iter().filter_map(|it| Some((it.position.cell, it.crossed_with.as_ref()?)));
            let mut route: Vec<_> = crossings().map(|(cell, _)| cell).collect();
            route.extend(trace.filter(|_| !route.is_empty()).map(|trace| trace.cell));
            self.check_places(who, &found, &route, tally);
            trace.into_iter().for_each(|trace| self.check_trace(who, trace, &found, &route, began, tally));
            in_transit.extend(crossings().flat_map(|(_, items)| items).map(|item| (*item, route.clone())));
        }
        // Nobody speaks for the rest: their machines were lost.
        everybody.iter().for_each(|(who, found)| self.check_places(*who, found, &[], tally));
        if still {
            self.check_items(&in_transit, tally);
        }
    }

    /// An avatar's changes, from the first that came after the audit of its cell.
    fn missed_by_audits<'b>(&self, changes: &'b [Change]) -> &'b [Change] {
        let is_late = |change: &Change| {
            let audit = self.audits.binary_search_by_key(&change.position.cell, |audit| audit.cell());
            audit.is_ok_and(|index| change.is_newer_than(self.audits[index].at, self.audits[index].position))
        };
        &changes[changes.iter().position(is_late).unwrap_or(changes.len())..]
    }

    /// `route` has the cells that the avatar crossed between during the audit. Each may have it, or not.
    fn check_places(&self, who: Who, found: &Whereabouts, route: &[CellId], tally: &mut Tally) {
        if let [(first, _), (second, _), ..] = found.held[..]
            && !found.held.iter().all(|(audit, _)| route.contains(&audit.cell()))
        {
            let fact = |audit: &Holdings| format!("the audit of cell {} has {who}", audit.cell());
            let violation = Violation::new(Kind::Duplicated, second.cell(), "an avatar is in two cells");
            tally.violated(violation.given(first.at, fact(first)).given(second.at, fact(second)));
        }
        let could_end =
            |(source, to): &&(&Holdings, CellId)| [source.cell(), *to].iter().all(|it| !self.frozen.contains(it));
        for &(source, to) in found.sent.iter().filter(could_end) {
            let violation = Violation::new(Kind::StuckTransfer, source.cell(), "a transfer outlasted the settling");
            let landed = found.held.first().map_or("no cell".to_owned(), |(audit, _)| format!("cell {}", audit.cell()));
            let fact = format!("the audit has {who} on the way to cell {to}, which is not frozen; {landed} holds it");
            tally.violated(violation.given(source.at, fact));
        }
    }

    fn check_trace(&self, who: Who, trace: Trace, found: &Whereabouts, route: &[CellId], at: At, tally: &mut Tally) {
        let searched = trace.source.into_iter().chain([trace.cell]).all(|cell| self.audited.contains(&cell));
        let (kind, what, fact) = match (&found.held[..], trace.luggage) {
            ([], _) if found.sent.is_empty() && route.is_empty() && searched && (self.complete || !trace.anywhere) => {
                (Kind::Vanished, "an avatar is nowhere", "no audit has it, in a cell or on the way".to_owned())
            }
            ([(audit, _)], _) if audit.cell() != trace.cell && !route.contains(&audit.cell()) && !trace.anywhere => (
                Kind::Duplicated,
                "an avatar is in a cell that it did not go to",
                format!("cell {} has it", audit.cell()),
            ),
            ([(_, has)], Some(had)) if *has != had => {
                let kind = if has.count > had.count { Kind::Duplicated } else { Kind::Vanished };
                let fact = format!("the audit has it with {} items, which are not its {}", has.count, had.count);
                (kind, "an avatar's things changed while nothing happened to it", fact)
            }
            _ => return,
        };
        let last = format!("{who} was in, or had departed for, this cell");
        // A source that has taken a forged receipt forgets its traveller, through no fault of the destination.
        let forgetful =
            trace.source.filter(|source| found.held.is_empty() && tally.excused_cells.may_be_forged(*source));
        tally.violated(
            Violation::new(kind, forgetful.unwrap_or(trace.cell), what).given(trace.at, last).given(at, fact),
        );
    }

    /// `in_transit` has the items that were carried across during the audit, each with its carrier's route.
    fn check_items(&self, in_transit: &Map<ItemId, Vec<CellId>>, tally: &mut Tally) {
        let audits = self.audits.iter().zip(0u32..);
        let mut all: Vec<_> =
            audits.flat_map(|(audit, index)| audit.items.iter().map(move |id| (*id, index))).collect();
        all.par_sort_unstable();
        for pair in all.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            let (item, [first, second]) = (pair[0].0, [0, 1].map(|n| self.audits[pair[n].1 as usize]));
            let carried = |route: &Vec<_>| route.contains(&first.cell()) && route.contains(&second.cell());
            if first.cell() != second.cell() && in_transit.get(&item).is_some_and(carried) {
                continue;
            }
            let fact = |audit: &Holdings| format!("the audit of cell {} has item {item}", audit.cell());
            let violation = Violation::new(Kind::Duplicated, second.cell(), "an item is in two places");
            tally.violated(violation.given(first.at, fact(first)).given(second.at, fact(second)));
        }
    }
}
