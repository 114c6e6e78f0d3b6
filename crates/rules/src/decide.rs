//! The rules proper: the event that an action earns, or its breach.
//!
//! Deciding only reads the cell, which is why a breach can change nothing.

use wire::{Bytes, ChunkRef, Data, PlayerId, Tick, printable};

use crate::item::distinct;
use crate::limits::{MAX_CRAFTS, MAX_DATA, MAX_INSCRIPTION, MAX_NAME, MAX_SAY, MAX_TRADED, MAX_WIND};
use crate::{
    Action, Breach, BuildingId, Cell, Cost, Design, Event, Feat, Item, ItemId, Kind, NodeId, OfferId, Satchel, Slot,
    Spot, View, logbook,
};

/// A cell as one present player faces it.
pub(crate) struct Turn<'a> {
    cell: &'a Cell,
    view: &'a View,
    tick: Tick,
    who: Slot,
    at: Spot,
    satchel: &'a Satchel,
}

impl<'a> Turn<'a> {
    pub fn of(cell: &'a Cell, player: PlayerId) -> Result<Self, Breach> {
        let (view, tick) = (cell.as_view(), cell.tick());
        let who = cell.slot_of(player).ok_or(Breach::NotHere)?;
        let at = view.figure(who).ok_or(Breach::NotHere)?.walk.at(tick);
        let satchel = cell.as_satchel(player).ok_or(Breach::NotHere)?;
        Ok(Self { cell, view, tick, who, at, satchel })
    }

    /// An event's `sealed` is left empty, for the cell to fill in when it writes the page. A chunk that the event
    /// names is added to `stored`.
    pub fn decide(&self, action: &Action, stored: &mut Vec<(ChunkRef, Bytes)>) -> Result<Event, Breach> {
        let (who, view) = (self.who, self.view);
        match action {
            Action::Build { .. } | Action::Put { .. } | Action::Take { .. } | Action::Paint { .. }
                if !view.lets_change(who) =>
            {
                Err(Breach::NotYours)
            }
            Action::Walk { to } => Ok(Event::Walked { who, to: *to }),
            Action::Gather { node } => self.gather(*node),
            Action::Craft { kind } => self.craft(*kind),
            Action::Build { design, at, inscription } => self.build(*design, *at, inscription),
            Action::Drop { item } => {
                Ok(Event::Dropped { who, item: self.carried(*item)?, blown_away: self.view.next_to_blow_away() })
            }
            Action::PickUp { item } => {
                let item = self.lift(self.view.ground.iter().map(|litter| litter.item), *item)?;
                Ok(Event::PickedUp { who, item })
            }
            Action::Put { chest, item } => {
                let into = self.view.chest(*chest).ok_or(Breach::NoSuchChest)?;
                require(into.room(&view.catalog) > 0, Breach::ChestFull)?;
                let item = self.carried(*item)?;
                require(into.takes(&view.catalog, item.kind), Breach::NotWanted).map(|()| Event::Put {
                    who,
                    chest: *chest,
                    item,
                })
            }
            Action::Take { chest, item } => {
                let from = self.view.chest(*chest).ok_or(Breach::NoSuchChest)?;
                let item = self.lift(from.items.iter().copied(), *item)?;
                require(!view.is_spent(from, item.kind, self.tick), Breach::AlreadyMade)?;
                Ok(Event::Took { who, chest: *chest, item })
            }
            Action::Offer { to, give, want } => self.offer(*to, give, want),
            Action::Accept { from, offer } => self.accept(*from, *offer),
            Action::Cancel { offer } => {
                require(self.view.offer(who, self.tick).is_some_and(|own| own.id == *offer), Breach::NoSuchOffer)?;
                Ok(Event::Cancelled { who, offer: *offer })
            }
            Action::Say { text } => sayable(text).map(|()| Event::Said { who, text: text.clone() }),
            Action::Write { data } => {
                fits(data.0.len(), MAX_DATA)?;
                require(!self.view.logbook_is_full(), Breach::LogbookFull)?;
                Ok(Event::Wrote { who, len: data.0.len() as u32, sealed: None })
            }
            Action::Paint { data } => {
                fits(data.0.len(), MAX_DATA)?;
                let mural = logbook::name_of(&data.0);
                stored.push((mural, data.0.clone()));
                Ok(Event::Painted { who, mural })
            }
            Action::Rename { name } => Ok(Event::Renamed { who, name: nameable(name)?.into() }),
            Action::Claim { title } => self.claim(title),
            Action::Abandon {} => {
                let home = view.owned_by(who).map(|owned| self.cell.other_home_of(owned.owner.player))?;
                Ok(Event::Abandoned { who, home })
            }
            &Action::Share { player } => view.may_share(who, player).map(|()| Event::Shared { who, player }),
            &Action::Unshare { player } => view.may_unshare(who, player).map(|()| Event::Unshared { who, player }),
            &Action::Move { building, to } => {
                view.may_move(who, building, to).map(|()| Event::Moved { who, building, to })
            }
            &Action::Remove { building } => view.may_remove(who, building).map(|()| Event::Removed { who, building }),
            Action::Pave { surface, tiles } => {
                view.may_pave(who, tiles).map(|()| Event::Paved { who, surface: *surface, tiles: tiles.clone() })
            }
            &Action::Plant { garden, item } => {
                let (item, first) = (self.carried(item)?, !self.satchel.feats.contains(&Feat::Planted));
                view.may_plant(who, garden, item.kind).map(|()| Event::Planted { who, garden, item, first })
            }
            &Action::Harvest { building } => {
                let (kind, input) = view.next_harvest(who, building, self.tick)?;
                let item = self.next_item(kind);
                require(self.satchel.room() > 0, Breach::SatchelFull).map(|()| Event::Harvested {
                    who,
                    building,
                    item,
                    input,
                })
            }
            &Action::Price { stall, price } => view
                .may_price(who, stall)
                .and(self.knows(price.as_slice()))
                .map(|()| Event::Priced { who, stall, price }),
            &Action::Buy { stall, item, price } => {
                let (got, paid) = (view.for_sale(stall, item, price)?, self.pay(&Cost { kinds: vec![price], any: 0 })?);
                Ok(Event::Bought { who, stall, got, gave: paid[0] })
            }
            &Action::Use { item } => {
                let item = self.carried(item)?;
                let fits = self
                    .satchel
                    .wind
                    .checked_add(view.catalog.kind(item.kind).wind)
                    .is_some_and(|wind| wind <= MAX_WIND);
                require(fits && view.has_use_for(item.kind, self.tick), Breach::NotWanted)
                    .map(|()| Event::Used { who, item })
            }
            &Action::Give { building, kind } => {
                let wanted = view.wanted(building, kind);
                require(wanted > 0, Breach::NotWanted)?;
                let used: Vec<_> =
                    self.satchel.items.iter().copied().filter(|it| it.kind == kind).take(wanted).collect();
                require(!used.is_empty(), Breach::MissingItems).map(|()| Event::Gave { who, building, used })
            }
            &Action::Sculpt { brush, size, ref spots } => {
                view.may_sculpt(who, size, spots).map(|()| Event::Sculpted { who, brush, size, spots: spots.clone() })
            }
            &Action::Settle { patch, ref old } => {
                let contents = view.settle(who, patch, &old.0)?;
                let chunk = logbook::name_of(&contents);
                stored.push((chunk, contents));
                Ok(Event::Settled { who, patch, chunk })
            }
            Action::Letter { .. } | Action::KeepCopy { .. } | Action::Forget { .. } => Err(Breach::NeedsPosting),
            Action::Erase { .. } => Err(Breach::NeedsModerator),
            Action::Cross { .. } | Action::Sail { .. } => Err(Breach::NeedsTransfer),
        }
    }

    fn gather(&self, asked: Option<NodeId>) -> Result<Event, Breach> {
        let id = asked.or_else(|| self.view.nearest_node(self.at, self.tick)).ok_or(Breach::Depleted)?;
        let node = self.view.nodes.get(usize::from(id.0)).ok_or(Breach::NoSuchNode)?;
        self.view.may_gather(self.who, node, self.satchel.power(&self.view.catalog), self.tick)?;
        require(self.satchel.room() > 0, Breach::SatchelFull)?;
        Ok(Event::Gathered { who: self.who, node: id, item: self.next_item(node.kind) })
    }

    fn craft(&self, kind: Kind) -> Result<Event, Breach> {
        self.knows(&[kind])?;
        let recipe = self.view.catalog.recipe(kind).ok_or(Breach::NoRecipe)?;
        let used = self.pay(&recipe.cost)?;
        require(self.view.is_equipped_for(recipe), Breach::NeedsWorkshop)?;
        require(self.satchel.crafts.len() < MAX_CRAFTS, Breach::HandsFull)?;
        Ok(Event::CraftBegun { who: self.who, item: self.next_item(kind), used })
    }

    fn build(&self, design: Design, at: Option<Spot>, inscription: &Data) -> Result<Event, Breach> {
        require(inscription.0.len() <= MAX_INSCRIPTION, Breach::TooLong)?;
        require(inscription.0.is_empty() || !self.view.logbook_is_full(), Breach::LogbookFull)?;
        self.view.room_for(design)?;
        let (used, crumbled) = (self.pay(&self.view.catalog.design(design).cost)?, self.view.next_to_crumble());
        let site = match at {
            Some(at) => self.view.is_clear(design, at, crumbled).then_some(at),
            None => self.view.site_near(design, self.at, crumbled),
        };
        Ok(Event::Built {
            who: self.who,
            building: BuildingId(self.cell.next_serial()),
            design,
            at: site.ok_or(Breach::SiteTaken)?,
            used,
            inscription: inscription.clone(),
            crumbled,
            sealed: None,
        })
    }

    fn claim(&self, title: &str) -> Result<Event, Breach> {
        if self.view.owned_by(self.who).is_err() {
            require(self.satchel.home.is_none(), Breach::HasHomestead)?;
            require(self.view.is_wild(), Breach::NotWild)?;
        }
        Ok(Event::Claimed { who: self.who, cell: self.view.cell, title: nameable(title)?.into() })
    }

    fn offer(&self, to: Option<PlayerId>, give: &[ItemId], want: &[Kind]) -> Result<Event, Breach> {
        require(fair_size(give.len(), want.len()), Breach::BadOffer)?;
        self.knows(want)?;
        let give = give.iter().map(|id| self.carried(*id)).collect::<Result<Vec<_>, _>>()?;
        require(distinct(&give), Breach::BadOffer)?;
        let partner = |to| self.cell.slot_of(to).filter(|slot| *slot != self.who).ok_or(Breach::NoSuchPartner);
        let to = to.map(partner).transpose()?;
        Ok(Event::Offered { who: self.who, offer: OfferId(self.cell.next_serial()), to, give, want: want.to_vec() })
    }

    fn accept(&self, from: Slot, id: OfferId) -> Result<Event, Breach> {
        let offer = self.view.offer(from, self.tick).filter(|offer| offer.id == id).ok_or(Breach::NoSuchOffer)?;
        require(from != self.who && offer.is_for(self.who), Breach::NotYourOffer)?;
        // The offerer still has these, or the offer would have been withdrawn.
        let got = offer.give.clone();
        let gave = self.satchel.pick(&self.view.catalog, &offer.want, 0).ok_or(Breach::MissingItems)?;
        let partner = self.view.player_at(from).and_then(|key| self.cell.as_satchel(key)).ok_or(Breach::NoSuchOffer)?;
        require(self.satchel.room() + gave.len() >= got.len(), Breach::SatchelFull)?;
        require(partner.room() + got.len() >= gave.len(), Breach::PartnerFull)?;
        Ok(Event::Traded { who: self.who, with: from, offer: id, got, gave })
    }

    fn knows(&self, kinds: &[Kind]) -> Result<(), Breach> {
        require(kinds.iter().all(|kind| self.view.catalog.kinds().any(|known| known == *kind)), Breach::NotInCatalog)
    }

    fn next_item(&self, kind: Kind) -> Item {
        Item { id: ItemId { cell: self.view.cell, serial: self.cell.next_serial() }, kind }
    }

    fn carried(&self, id: ItemId) -> Result<Item, Breach> {
        self.satchel.get(id).ok_or(Breach::NotCarried)
    }

    fn pay(&self, cost: &Cost) -> Result<Vec<Item>, Breach> {
        self.satchel.pick(&self.view.catalog, &cost.kinds, cost.any).ok_or(Breach::MissingItems)
    }

    /// One item out of a pile, if the player can carry it.
    fn lift(&self, mut pile: impl Iterator<Item = Item>, id: ItemId) -> Result<Item, Breach> {
        let item = pile.find(|item| item.id == id).ok_or(Breach::Gone)?;
        require(self.satchel.room() > 0, Breach::SatchelFull).map(|()| item)
    }
}

pub(crate) fn require<E>(holds: bool, otherwise: E) -> Result<(), E> {
    if holds { Ok(()) } else { Err(otherwise) }
}

pub(crate) fn fits(len: usize, max: usize) -> Result<(), Breach> {
    require(len > 0, Breach::Empty)?;
    require(len <= max, Breach::TooLong)
}

pub(crate) fn sayable(text: &str) -> Result<(), Breach> {
    fits(text.len(), MAX_SAY)?;
    require(text.chars().all(printable), Breach::Unprintable)
}

/// The name, without spaces around it.
pub(crate) fn nameable(name: &str) -> Result<&str, Breach> {
    let name = name.trim();
    fits(name.len(), MAX_NAME)?;
    require(name.chars().all(printable), Breach::Unprintable).map(|()| name)
}

/// A gift wants nothing and a plea gives nothing, but an offer must do one or the other.
pub(crate) fn fair_size(give: usize, want: usize) -> bool {
    (1..=MAX_TRADED).contains(&give.max(want))
}
