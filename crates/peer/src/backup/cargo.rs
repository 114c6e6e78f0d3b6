//! What the arrivals in a copy that is ahead have carried, and which earlier copies still have that. Those need give up no more.
//!
//! An item that no earlier copy has was gathered or made beyond the copies, of things from anywhere. Then, as when a checkpoint
//! has replaced the arrival's entry, only the clocks are left to say which cells must give up everything.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use game::{Effects, Loss};
use group::Payload;
use wire::{Bytes, CellId, Planted, World};

use super::{Snapshot, Survey};
use crate::cell::{Applied, Command, Delivery, Departure, Export, Instance, Proposal, State, Traveller};

/// The ids of some items.
pub(super) type Items = BTreeSet<Bytes>;

/// Where the copies have each item.
#[derive(Default)]
pub(super) struct Places {
    /// As far as they are known to be committed.
    sure: BTreeMap<CellId, Items>,
    /// With avatars that are on their way there.
    bound_for: BTreeMap<CellId, Items>,
}

impl Survey {
    /// What has been carried away from each cell since its copy, into any other copy. `None` unless all of that is known.
    pub(super) fn carried_away(&self) -> Option<BTreeMap<CellId, Items>> {
        let (places, mut all) = (LazyCell::new(|| self.places()), BTreeMap::<_, Items>::new());
        for ahead in self.ahead() {
            for (cell, cargo) in self.sources_of_cargo(ahead.id(), places.as_ref()?)? {
                all.entry(cell).or_default().extend(cargo);
            }
        }
        // An outdated cell loses its unsure events, though other copies may have what left it in those.
        self.outdated().iter().filter_map(|cell| self.cells.get(cell)).all(|it| !it.has_unsure_events()).then_some(all)
    }

    /// With the cargo that each may hold. `None` if the arrivals in `ahead` cannot all be traced.
    pub(super) fn sources_of_cargo(&self, ahead: CellId, places: &Places) -> Option<BTreeMap<CellId, Items>> {
        let (log, border) = (&self.cells[&ahead].log, &self.cells[&ahead].state().border);
        self.overtaken_by(&self.state_after(log, 0)?).next().is_none().then_some(())?;
        let mut sources = BTreeMap::<_, Items>::new();
        for (from, Delivery { number, traveller, past, .. }) in arrivals_in(log) {
            if self.has(from, Departure { number, epoch: traveller.epoch })
                || !border.has_taken(from, number, &traveller)
            {
                continue;
            }
            let cargo = self.cargo_of(&traveller, ahead)?;
            let mut untraced = cargo.clone();
            let earlier = self.cells.iter().filter(|(_, it)| it.committed.border.past.clock < past.clock);
            for (cell, copy) in earlier.filter(|&(&cell, _)| cell != ahead && !cargo.is_empty()) {
                untraced.retain(|item| !places.sure[cell].contains(item));
                let mut held = [&places.sure, &places.bound_for].into_iter().filter_map(|it| it.get(cell));
                // Events that were never committed may have used up what really went on from there.
                if held.any(|it| !it.is_disjoint(&cargo)) || copy.has_unsure_events() {
                    sources.entry(*cell).or_default().extend(cargo.iter().cloned());
                }
            }
            untraced.is_empty().then_some(())?;
        }
        Some(sources)
    }

    /// `None` if some of it has no name.
    fn cargo_of(&self, traveller: &Traveller, cell: CellId) -> Option<Items> {
        let (cargo, mut rest) = (items_in(self.alone(traveller, cell)?), self.alone(traveller, cell)?);
        rest.set_present(traveller.player, false, &mut Effects::default());
        drop_seen(&mut rest, &mut cargo.clone());
        (!empty(&mut rest, &self.world)).then_some(cargo)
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
    drop_seen(&mut game, &mut seen);
    seen
}

/// Drops the items that have been `seen`, and adds the others to those.
pub(super) fn drop_seen(game: &mut Instance, seen: &mut Items) {
    for carried in [true, false] {
        game.drop_doubles(carried, seen);
    }
}

/// Drops all that can be carried away. Returns whether there was any.
pub(super) fn empty(game: &mut Instance, world: &World) -> bool {
    game.salvage(world, Loss { movables: false, chunks: &[] });
    let before = game.cell().audit();
    game.salvage(world, Loss { movables: true, chunks: &[] });
    game.cell().audit() != before
}
