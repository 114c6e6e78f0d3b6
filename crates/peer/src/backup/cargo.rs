//! Which cells are outdated by a copy that is ahead and has no vector clock: those that also have what its arrivals carried.
//!
//! An item that no earlier copy has was gathered or made beyond the copies, of things from anywhere. Then, as when a checkpoint
//! has replaced the arrival's entry, only the Lamport clocks are left.

use std::collections::{BTreeMap, BTreeSet};

use group::Payload;
use wire::{Bytes, CellId, Planted};

use super::{Snapshot, Survey};
use crate::cell::{Applied, Command, Delivery, Departure, Export, Instance, Proposal, State};

/// The ids of some items.
type Items = BTreeSet<Bytes>;

/// Where the copies have each item.
#[derive(Default)]
pub(super) struct Places {
    /// As far as they are known to be committed.
    sure: BTreeMap<CellId, Items>,
    /// With avatars that are on their way there.
    bound_for: BTreeMap<CellId, Items>,
}

impl Survey {
    /// `None` if the arrivals in `ahead` cannot all be traced.
    pub(super) fn sources_of_cargo(&self, ahead: CellId, places: &Places) -> Option<BTreeSet<CellId>> {
        let log = &self.cells[&ahead].log;
        self.overtaken_by(&self.state_after(log, 0)?).next().is_none().then_some(())?;
        let mut sources = BTreeSet::new();
        for (from, Delivery { number, traveller, past, .. }) in arrivals_in(log) {
            if self.has(from, Departure { number, epoch: traveller.epoch }) {
                continue;
            }
            let cargo = items_in(self.alone(&traveller, ahead)?);
            let mut untraced = cargo.clone();
            let earlier = self.cells.iter().filter(|(_, it)| it.committed.border.past.clock < past.clock);
            for (cell, copy) in earlier.filter(|&(&cell, _)| cell != ahead && !cargo.is_empty()) {
                untraced.retain(|item| !places.sure[cell].contains(item));
                let mut held = [&places.sure, &places.bound_for].into_iter().filter_map(|it| it.get(cell));
                // Events that were never committed may have used up what really went on from there.
                if held.any(|it| !it.is_disjoint(&cargo)) || copy.state().version > copy.committed.version {
                    sources.insert(*cell);
                }
            }
            untraced.is_empty().then_some(())?;
        }
        Some(sources)
    }

    pub(super) fn places(&self) -> Option<Places> {
        let mut places = Places::default();
        for (&cell, copy) in &self.cells {
            places.sure.insert(cell, items_in(self.state_after(&copy.log, copy.log.committed)?.game));
            for state in [&copy.committed, copy.state()] {
                for (&number, (to, traveller)) in &state.border.outbound {
                    if self.cells.get(to).is_some_and(|it| it.committed.border.has_taken(cell, number, traveller)) {
                        continue;
                    }
                    places.bound_for.entry(*to).or_default().extend(items_in(self.alone(traveller, *to)?));
                }
            }
        }
        Some(places)
    }

    fn state_after(&self, log: &Snapshot, entries: usize) -> Option<State> {
        let (entries, out) = (log.entries.iter().take(entries), &mut Applied::default());
        State::replay(self.rules, &self.world, Planted::default(), &log.checkpoint, entries, out)
    }
}

/// With their sources. Some may have been repeated or refused.
fn arrivals_in(log: &Snapshot) -> impl Iterator<Item = (CellId, Delivery)> {
    let proposals = log.entries.iter().filter_map(|entry| {
        let Payload::Data(data) = &entry.payload else { return None };
        wire::decode::<Proposal>(data).ok()
    });
    proposals.flat_map(|it| it.commands).filter_map(|command| match command {
        Command::Arrive(from, delivery) => Some((from, *delivery)),
        Command::Import(import) => match import.export {
            Export::Delivery(delivery) => Some((import.from, *delivery)),
            Export::Notice(_) => None,
        },
        _ => None,
    })
}

fn items_in(mut game: Instance) -> Items {
    let mut seen = Items::new();
    for carried in [true, false] {
        game.drop_doubles(carried, &mut seen);
    }
    seen
}
