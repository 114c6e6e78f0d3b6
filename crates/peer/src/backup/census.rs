//! Where the avatars are in one cut, found from one image at a time, since a large world's do not fit in memory together.
//!
//! Images always fit each other. So only the few cells that missed the cut are in doubt, and those are in a [`Survey`].

use std::collections::{BTreeMap, BTreeSet};

use group::Era;
use serde::{Deserialize, Serialize};
use wire::{CellId, Epoch, Order, PlayerId, World};

use super::survey::{Newest, keep_latest};
use super::{Collection, Pieces, Survey, UnreadableCell};
use crate::cell::{Departure, State, TransferNumber, Traveller, Whereabouts, tree};

#[derive(Default)]
pub(crate) struct Census {
    /// The last departure in each image.
    sent: BTreeMap<CellId, (Era, TransferNumber)>,
    /// The last from each cell that any image has taken.
    taken: BTreeMap<CellId, Departure>,
    leads: BTreeMap<PlayerId, Whereabouts>,
    residents: BTreeMap<PlayerId, Whereabouts>,
    outbound: Vec<(CellId, TransferNumber, CellId, Traveller)>,
    order: Option<Order>,
}

/// All that a successor must know of the whole cut to make any one cell of it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Roll {
    pub places: BTreeMap<PlayerId, CellId>,
    /// They are on their way to their places.
    pub travellers: Vec<Traveller>,
    /// Those of them who have since been further, in no copy, and may have parted with anything.
    pub empty_handed: BTreeSet<PlayerId>,
    pub missing_avatars: BTreeSet<PlayerId>,
    pub missing_cells: BTreeSet<CellId>,
    /// Something may have gone from these, after their copies, into another cell's. So they forfeit all that can travel.
    pub emptied: BTreeSet<CellId>,
    /// Their copies may have things that an image still has. So they keep only their writings.
    pub begun_again: BTreeSet<CellId>,
    pub order: Option<Order>,
}

impl Roll {
    /// Which state of a cell that missed the cut counts.
    pub fn takes_tail_of(&self, cell: CellId) -> bool {
        !self.emptied.contains(&cell)
    }
}

impl Census {
    pub fn add_image(&mut self, world: &World, state: &State, epoch: Epoch) {
        self.sent.insert(state.id(), (Era::of(epoch), state.border.last_sent()));
        for (from, departure) in state.border.last_taken() {
            let last = self.taken.entry(from).or_default();
            *last = departure.max(*last);
        }
        self.add(world, state);
    }

    fn add(&mut self, world: &World, state: &State) {
        keep_latest(&mut self.leads, state.leads());
        keep_latest(&mut self.residents, state.residents());
        let outbound = state.border.outbound.iter();
        self.outbound.extend(outbound.map(|(&number, (to, traveller))| (state.id(), number, *to, traveller.clone())));
        if let Some(order) = state.order().and_then(|it| it.after(self.order.as_ref(), world)) {
            self.order = Some(order);
        }
    }

    /// The cells that an avatar is known to have been in, or made in. One that is only awaiting an avatar may be unborn.
    pub fn named(&self, world: &World) -> BTreeSet<CellId> {
        let awaited = BTreeSet::from_iter(self.outbound.iter().map(|&(_, _, to, _)| to));
        let led_to = self.leads.values().map(|lead| lead.cell).filter(|cell| !awaited.contains(cell));
        let homes = self.residents.keys().map(|&player| tree::home_of(world, player));
        self.taken.keys().copied().chain(led_to).chain(homes).collect()
    }

    /// Gives the collection its roll. `copies` are those of the cells that `missed` the cut. Returns the cells that lack
    /// something which another shows.
    pub fn conclude(
        mut self,
        collection: &mut Collection,
        copies: &Survey,
        missed: BTreeSet<CellId>,
        pieces: &impl Pieces,
    ) -> Result<BTreeSet<CellId>, UnreadableCell> {
        let (mut behind, mut roll) = (self.overtaken(copies), Roll::default());
        let is_any_ahead = behind.iter().any(|cell| self.sent.contains_key(cell));
        for (&cell, copy) in &copies.cells {
            // Whatever left a cell after its image has the cut's number, and has brought that wherever it went.
            if is_any_ahead && copy.state().cut() >= collection.cut {
                roll.begun_again.insert(cell);
                keep_latest(&mut self.leads, copy.state().leads());
                continue;
            }
            roll.emptied.extend((!behind.is_empty()).then_some(cell));
            self.add(&copies.world, if roll.takes_tail_of(cell) { copy.state() } else { &copy.committed });
        }
        roll.missing_cells = missed.into_iter().filter(|cell| !copies.cells.contains_key(cell)).collect();
        behind.extend(&roll.missing_cells);

        let mut bodies = std::mem::take(&mut self.residents);
        self.outbound.sort_by_key(|(.., traveller)| std::cmp::Reverse(traveller.session.crossings));
        for (from, number, to, traveller) in std::mem::take(&mut self.outbound) {
            let (player, crossings) = (traveller.player, traveller.session.crossings);
            if bodies.get(&player).is_some_and(|body| body.crossings >= crossings) {
                continue;
            }
            let has_taken = |state: &State| state.border.has_taken(from, number, &traveller);
            let is_taken = match collection.image(to, pieces)? {
                Some(image) => has_taken(&image.state(copies.rules, &copies.world).ok_or(UnreadableCell(to))?),
                None => {
                    !roll.begun_again.contains(&to) && copies.cells.get(&to).map(Newest::state).is_some_and(has_taken)
                }
            };
            // With two of the cells in doubt, it may also have arrived, and have left what it carried to another traveller.
            if is_taken || roll.emptied.contains(&to) || !roll.emptied.is_empty() && roll.missing_cells.contains(&to) {
                roll.empty_handed.insert(player);
            }
            bodies.insert(player, Whereabouts { cell: to, crossings });
            roll.travellers.push(traveller);
        }
        let era_of = |cell| self.sent.get(&cell).map(|&(era, _)| era).or_else(|| copies.eras.get(&cell).copied());
        for (&player, lead) in &self.leads {
            let cells = [lead.cell, tree::home_of(&copies.world, player)];
            // Such a lead may end nowhere until its player is back, which dates the avatar.
            let is_from_before_a_loss = cells.iter().any(|&cell| era_of(cell) > Some(lead.era()));
            let body = bodies.get(&player);
            if body.is_none_or(|body| body.crossings < lead.crossings) && !is_from_before_a_loss {
                behind.extend(cells);
                roll.missing_avatars.extend(body.is_none().then_some(player));
            }
        }
        roll.places = bodies.into_iter().map(|(player, at)| (player, at.cell)).collect();
        collection.roll = Roll { order: self.order, ..roll };
        Ok(behind)
    }

    /// The cells from which some image or copy has taken a transfer that their own never sent.
    fn overtaken(&self, copies: &Survey) -> BTreeSet<CellId> {
        let by_images = self.taken.iter().map(|(&from, &departure)| (from, departure));
        let by_copies = copies.states().flat_map(|state| state.border.last_taken());
        let has = |&(from, departure): &(CellId, Departure)| match self.sent.get(&from) {
            Some(&last) => (Era::of(departure.epoch), departure.number) <= last,
            None => copies.has(from, departure),
        };
        by_images.chain(by_copies).filter(|it| !has(it)).map(|(from, _)| from).collect()
    }
}
