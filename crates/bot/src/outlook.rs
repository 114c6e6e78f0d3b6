//! What a player can count on, whichever way its unanswered actions go.

use rules::{Action, Cost, Kind, Satchel, Slot, View};
use wire::{Rng, Tick};

use crate::{Deed, PLENTY};

pub struct Outlook<'a> {
    pub me: Slot,
    pub view: &'a View,
    pub tick: Tick,
    pub pending: &'a [Action],
    /// The satchel, less what is on offer and all that pending actions may use.
    pub free: Satchel,
    /// The room left if pending actions bring all that they may.
    pub room: usize,
}

impl<'a> Outlook<'a> {
    pub fn new(me: Slot, view: &'a View, satchel: &Satchel, tick: Tick, pending: &'a [Action]) -> Self {
        let mut outlook = Self { me, view, tick, pending, free: satchel.clone(), room: satchel.room() };
        if let Some(offer) = view.offer(me, tick) {
            outlook.free.items.retain(|item| !offer.give.contains(item));
        }
        pending.iter().for_each(|action| outlook.allow_for(action));
        outlook
    }

    fn allow_for(&mut self, action: &Action) {
        let catalog = &self.view.catalog;
        match action {
            Action::Gather { .. } | Action::PickUp { .. } | Action::Take { .. } => self.expect(1),
            Action::Craft { kind } => {
                catalog.recipe(*kind).into_iter().for_each(|r| self.set_aside(&r.cost.kinds, r.cost.any))
            }
            Action::Build { design, .. } => {
                let cost = &catalog.design(*design).cost;
                self.set_aside(&cost.kinds, cost.any)
            }
            Action::Drop { item } | Action::Put { item, .. } => self.free.items.retain(|kept| kept.id != *item),
            Action::Offer { give, .. } => self.free.items.retain(|kept| !give.contains(&kept.id)),
            Action::Accept { from, .. } => {
                if let Some(offer) = self.view.offer(*from, self.tick) {
                    self.set_aside(&offer.want, 0);
                    self.expect(offer.give.len());
                }
            }
            _ => {}
        }
    }

    fn expect(&mut self, items: usize) {
        self.room = self.room.saturating_sub(items);
    }

    fn set_aside(&mut self, kinds: &[Kind], any: u8) {
        let spent = self.free.pick(&self.view.catalog, kinds, any).unwrap_or_default();
        self.free.items.retain(|item| !spent.contains(item));
    }

    pub fn pending_count(&self, deed: Deed) -> usize {
        self.pending.iter().filter(|action| Deed::of(action) == Some(deed)).count()
    }

    pub fn has_plenty(&self) -> bool {
        self.free.items.len() > PLENTY
    }

    pub fn affords(&self, cost: &Cost) -> bool {
        self.free.items.len() >= cost.count() && self.has_all(&cost.kinds)
    }

    pub fn has_all(&self, kinds: &[Kind]) -> bool {
        kinds.iter().all(|kind| self.free.count(*kind) >= kinds.iter().filter(|other| *other == kind).count())
    }

    /// Whether to reach for something that everybody can. A whole crowd then reaches about as often as one player.
    pub fn my_turn(&self, rng: &mut Rng) -> bool {
        rng.u32(..self.view.present.max(1)) == 0
    }
}
