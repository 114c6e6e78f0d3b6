//! Judging a history from the outside: could the rules have given this event?
//!
//! A view does not show satchels, so whether an avatar had the items that it parts with is for the ledger to say.

use wire::{ChunkRef, PlayerId, Tick};

use crate::decide::{fair_size, fits, nameable, require, sayable};
use crate::item::distinct;
use crate::limits::{MAX_CARRIED, MAX_DATA, MAX_INSCRIPTION, MAX_NAME, PAGE_BYTES};
use crate::serial::may_follow;
use crate::{Breach, Cost, Event, Item, ItemId, PATCH_BYTES, Slot, Spot, View};

type Verdict = Result<(), &'static str>;

impl View {
    /// Whether `event` may come next, at `tick`, as far as public state can tell. If not, says what is wrong with it.
    pub fn permits(&self, tick: Tick, event: &Event) -> Verdict {
        match event {
            Event::Arrived { slot, player, name, at, items, .. } => {
                luggage(items)?;
                self.permits_entry(*slot, *player, name, *at)
            }
            Event::Returned { slot, player, name, at } => self.permits_entry(Some(*slot), *player, name, *at),
            Event::Departed { slot, player, to, items } => {
                luggage(items)?;
                require(*to != self.cell, "an avatar departed for the cell that it was in")?;
                require(self.slot_of(*player) == *slot, "an avatar departed from a slot that was not its own")
            }
            Event::Upgraded { rules } => require(self.rules.checked_add(1) == Some(*rules), "those rules are not next"),
            Event::Patched { catalog } => require(*catalog != self.catalog, "the patch changes nothing"),
            // A view does not show who is a moderator.
            Event::Erased { .. } => Ok(()),
            Event::Left { slot, player } => {
                require(self.player_at(*slot) == Some(*player), "an avatar left a slot that was not its own")
            }
            _ => {
                let figure = event.subject().and_then(|slot| self.figure(slot)).ok_or("the actor is not present")?;
                require(figure.walk.since <= tick, "time ran backward")?;
                require(distinct(event.parted_with()), "one item was spent twice")?;
                require(!event.parted_with().iter().any(|item| self.shows(item.id)), "an item was in two places")?;
                self.permits_deed(tick, event)
            }
        }
    }

    fn permits_entry(&self, slot: Option<Slot>, player: PlayerId, name: &str, at: Spot) -> Verdict {
        require(self.slot_of(player).is_none(), "a player has two avatars")?;
        require(slot.is_none() || slot == self.vacancy(), "an avatar was not given the lowest free slot")?;
        require(fits(name.len(), MAX_NAME).is_ok(), "a name is empty or too long")?;
        require(self.shape.is_land(at), "the spot is in the open sky")
    }

    fn permits_deed(&self, tick: Tick, event: &Event) -> Verdict {
        match event {
            Event::Built { who, .. }
            | Event::Put { who, .. }
            | Event::Took { who, .. }
            | Event::Painted { who, .. }
                if !self.lets_change(*who) =>
            {
                Err("a guest changed a homestead")
            }
            Event::Walked { .. } => Ok(()),
            Event::Gathered { who, node, item } => {
                let node = self.nodes.get(usize::from(node.0)).ok_or("there is no such node")?;
                require(node.stock(tick, self.present) > 0, "the node was bare")?;
                // A view does not show picks, so it allows for the best.
                let best = self.catalog.kinds().map(|kind| self.catalog.kind(kind).power).max().unwrap_or(0);
                require(self.may_gather(*who, node, best, tick).is_ok(), "the avatar had not worked for it")?;
                require(self.may_make(*item, node.kind), "the item is not the next that the node would give")
            }
            Event::CraftBegun { item, used, .. } => {
                let recipe = self.catalog.recipe(item.kind).ok_or("there is no such recipe")?;
                paid(&recipe.cost, used)?;
                require(self.is_equipped_for(recipe), "the island lacks the workshop for it")?;
                require(self.may_make(*item, item.kind), "the item does not have the next id")
            }
            Event::Crafted { item, .. } => {
                let begun_here = item.id.cell == self.cell && item.id.serial < self.serial;
                // A patch may have withdrawn the recipe meanwhile.
                let had_recipe = item.kind.recipe().is_some() || self.catalog != *crate::Overrides::NONE;
                require(begun_here && had_recipe, "a craft finished that was never begun")
            }
            Event::Built { building, design, at, used, inscription, crumbled, sealed, .. } => {
                paid(&self.catalog.design(*design).cost, used)?;
                require(may_follow(self.serial, building.0), "the building does not have the next id")?;
                require(self.room_for(*design).is_ok(), "there was no room for another such building")?;
                require(*crumbled == self.next_to_crumble(), "the wrong building crumbled")?;
                require(self.is_clear(*design, *at, *crumbled), "something else stood there")?;
                match inscription.0.len() {
                    0 => require(sealed.is_none(), "a page was sealed though nothing was written"),
                    len => self.permits_writing(len, MAX_INSCRIPTION, *sealed),
                }
            }
            Event::Dropped { blown_away, .. } => {
                require(*blown_away == self.next_to_blow_away(), "the wrong item blew away")
            }
            Event::PickedUp { item, .. } => {
                require(self.ground.iter().any(|litter| litter.item == *item), "the item was not on the ground")
            }
            Event::Put { chest, item, .. } => {
                let fits = |it: &crate::Building| it.room(&self.catalog) > 0 && it.takes(&self.catalog, item.kind);
                require(self.chest(*chest).is_some_and(fits), "no chest had room")
            }
            Event::Took { chest, item, .. } => {
                let holds = |it: &crate::Building| it.items.contains(item) && !self.is_spent(it, item.kind, tick);
                require(self.chest(*chest).is_some_and(holds), "the item was not in the chest")
            }
            Event::Offered { who, offer, to, give, want } => {
                require(may_follow(self.serial, offer.0), "the offer does not have the next id")?;
                require(to.is_none_or(|to| to != *who && self.figure(to).is_some()), "the offer is to nobody")?;
                require(fair_size(give.len(), want.len()) && distinct(give), "the offer is malformed")?;
                require(!give.iter().any(|item| self.shows(item.id)), "an item was in two places")
            }
            Event::Traded { who, with, offer, got, gave } => {
                let offer = self.offer(*with, tick).filter(|open| open.id == *offer).ok_or("no such offer stood")?;
                require(who != with && offer.is_for(*who), "the offer was meant for somebody else")?;
                let as_offered = *got == offer.give && gave.iter().map(|item| &item.kind).eq(&offer.want);
                require(as_offered, "the swap is not what was offered")
            }
            Event::Cancelled { who, offer } => {
                require(self.offer(*who, tick).is_some_and(|open| open.id == *offer), "no such offer stood")
            }
            Event::Said { text, .. } => sayable(text).map_err(|_| "the line may not be said"),
            Event::Wrote { len, sealed, .. } => self.permits_writing(*len as usize, MAX_DATA, *sealed),
            Event::Painted { mural, .. } => fits(mural.len as usize, MAX_DATA).map_err(|_| "the mural does not fit"),
            Event::Renamed { name, .. } => require(nameable(name) == Ok(name), "that is no name"),
            Event::Claimed { who, title, cell } => {
                require(nameable(title) == Ok(title) && *cell == self.cell, "that is no title of this island")?;
                require(self.is_wild() || self.owned_by(*who).is_ok(), "the island was not wild")
            }
            &Event::Abandoned { who, home } => {
                require(home != Some(self.cell), "an island that was abandoned is still a home")?;
                allowed(self.owned_by(who))
            }
            &Event::Shared { who, player } => allowed(self.may_share(who, player)),
            &Event::Unshared { who, player } => allowed(self.may_unshare(who, player)),
            &Event::Moved { who, building, to } => allowed(self.may_move(who, building, to)),
            &Event::Removed { who, building } => allowed(self.may_remove(who, building)),
            Event::Paved { who, tiles, .. } => allowed(self.may_pave(*who, tiles)),
            &Event::Planted { who, garden, item, .. } => allowed(self.may_plant(who, garden, item.kind)),
            &Event::Harvested { who, building, item, input } => require(
                self.next_harvest(who, building, tick)
                    .is_ok_and(|(kind, used)| self.may_make(item, kind) && used == input),
                "no such item was ripe for that player",
            ),
            &Event::Priced { who, stall, .. } => allowed(self.may_price(who, stall)),
            &Event::Bought { stall, got, gave, .. } => {
                require(self.for_sale(stall, got.id, gave.kind) == Ok(got), "the item was not for sale at that price")
            }
            Event::Used { item, .. } => require(self.has_use_for(item.kind, tick), "the item was of no use"),
            Event::Gave { building, used, .. } => {
                let kind = used.first().ok_or("nothing was given")?.kind;
                let alike = used.iter().all(|item| item.kind == kind);
                require(alike && used.len() <= self.wanted(*building, kind), "the gift was not wanted")
            }
            Event::Sculpted { who, size, spots, .. } => allowed(self.may_sculpt(*who, *size, spots)),
            &Event::Settled { who, patch, chunk } => {
                require(chunk.len as usize == PATCH_BYTES, "that is no patch of ground")?;
                allowed(self.may_settle(who, patch))
            }
            Event::Arrived { .. } | Event::Departed { .. } | Event::Returned { .. } | Event::Left { .. } => Ok(()),
            Event::Upgraded { .. } | Event::Patched { .. } | Event::Erased { .. } => Ok(()),
        }
    }

    fn permits_writing(&self, len: usize, max: usize, sealed: Option<ChunkRef>) -> Verdict {
        require(fits(len, max).is_ok(), "the writing is empty or too long")?;
        require(!self.logbook_is_full(), "the logbook was full")?;
        require(sealed.is_none_or(|page| page.len as usize >= PAGE_BYTES), "a page was sealed before it was full")
    }

    /// Whether an item is in plain sight, and so in nobody's satchel.
    fn shows(&self, id: ItemId) -> bool {
        let stored = self.buildings.iter().flat_map(|building| &building.items);
        self.ground.iter().map(|litter| &litter.item).chain(stored).any(|item| item.id == id)
    }
}

fn allowed<T>(verdict: Result<T, Breach>) -> Verdict {
    verdict.map(drop).map_err(|_| "the homestead did not allow it")
}

fn paid(cost: &Cost, used: &[Item]) -> Verdict {
    let in_kind = used.iter().zip(&cost.kinds).all(|(item, kind)| item.kind == *kind);
    require(used.len() == cost.count() && in_kind, "what was used up is not what it costs")
}

fn luggage(items: &[ItemId]) -> Verdict {
    require(items.len() <= MAX_CARRIED, "an avatar carries too much")?;
    require((0..items.len()).all(|i| !items[..i].contains(&items[i])), "an avatar carries one item twice")
}
