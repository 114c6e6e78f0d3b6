//! The public picture of a cell, and how an event changes it.
//!
//! Nothing in a view changes without an event. Clients in other languages mirror [`View::apply`], so it is kept
//! plain: it decides nothing, and does only what the event says.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, ChunkRef, PlayerId, Tick, World};

use crate::decide::require;
use crate::limits::{
    FESTIVAL_TICKS, MAX_BUILDINGS, MAX_CHAT, MAX_CHESTS, MAX_HOME_CHESTS, MAX_LITTER, MAX_LOGBOOK, MAX_YIELDING,
    OFFER_TICKS, RULES_VERSION,
};
use crate::{
    Biome, Breach, Dab, Design, Event, Festival, Homestead, Item, ItemId, Kind, Node, Overrides, Patch, Shape, Slot,
    Spot, Walk, Work, biome_of, hearth, serial,
};

/// Names a building within its cell, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
#[ts(type = "number")]
pub struct BuildingId(pub u64);

/// Names an offer within its cell, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
#[ts(type = "number")]
pub struct OfferId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(remote = "Self")]
pub struct View {
    /// The version of the rules that the cell is under.
    pub rules: u16,
    /// The entries that a patch has changed or added, if any. A recipe that costs nothing has been withdrawn.
    #[ts(as = "Option<crate::Catalog>")]
    pub catalog: Overrides,
    pub cell: CellId,
    pub biome: Biome,
    pub shape: Shape,
    /// Gathering takes no reach, time or tools here, crafting no workshop, and travel no wind.
    pub sandbox: bool,
    pub nodes: Vec<Node>,
    /// Indexed by slot. It never ends in a vacancy.
    pub avatars: Vec<Option<Figure>>,
    /// How many of `avatars` are filled.
    pub present: u32,
    /// Oldest first, as are `buildings`, `chat` and `pages`.
    pub ground: Vec<Litter>,
    pub buildings: Vec<Building>,
    pub chat: Vec<Line>,
    /// The logbook's sealed pages, which are read on demand.
    pub pages: Vec<ChunkRef>,
    pub mural: Option<ChunkRef>,
    /// Who painted the mural. Null if that was before rules 18.
    pub painter: Option<PlayerId>,
    /// The number that the next item, building or offer made here will have.
    #[ts(type = "number")]
    pub serial: u64,
    /// Null on common land.
    pub homestead: Option<Box<Homestead>>,
    /// Null unless it is common land that was a homestead.
    pub remains: Option<Box<crate::Remains>>,
    /// The patches of ground that have been shaped, in order. Their chunks are read on demand.
    pub terrain: Vec<Patch>,
    pub works: Vec<Work>,
    /// The last that was called. It may have ended.
    #[serde(with = "crate::encoding::only_in_json")]
    #[ts(as = "Option<Festival>")]
    pub festival: Option<Festival>,
    /// The items in stalls that buyers have paid, which are not for sale. Empty before rules 19.
    #[serde(default, with = "crate::encoding::only_in_json")]
    #[ts(as = "Vec<ItemId>")]
    pub takings: Vec<ItemId>,
    /// A building is named once for each item that it had finished when a patch changed its pace. Its crop is the rest.
    #[serde(default, with = "crate::encoding::only_in_json")]
    #[ts(as = "Vec<BuildingId>")]
    pub finished: Vec<BuildingId>,
}

/// A present avatar, as others see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Figure {
    pub player: PlayerId,
    pub name: String,
    pub walk: Walk,
    /// It may have lapsed: see [`Offer::stands`].
    pub offer: Option<Box<Offer>>,
}

/// The items stay with the offerer until the swap. Parting with one of them withdraws the offer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Offer {
    pub id: OfferId,
    /// Who may accept it, if not anybody. It is withdrawn when that avatar gives up its slot.
    pub to: Option<Slot>,
    pub give: Vec<Item>,
    pub want: Vec<Kind>,
    /// The first tick at which it no longer stands.
    pub lapses: Tick,
}

impl Offer {
    pub fn stands(&self, tick: Tick) -> bool {
        tick < self.lapses
    }

    pub fn is_for(&self, slot: Slot) -> bool {
        self.to.is_none_or(|to| to == slot)
    }
}

/// An item on the ground.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Litter {
    pub item: Item,
    pub at: Spot,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Building {
    pub id: BuildingId,
    pub design: Design,
    pub at: Spot,
    /// Empty unless it is a chest.
    pub items: Vec<Item>,
}

impl Building {
    /// A workshop takes only its input.
    pub fn takes(&self, catalog: &Overrides, kind: Kind) -> bool {
        catalog.design(self.design).input.is_none_or(|input| input == kind)
    }

    /// How many more items fit inside.
    pub fn room(&self, catalog: &Overrides) -> usize {
        usize::from(catalog.design(self.design).holds).saturating_sub(self.items.len())
    }
}

/// A line of chat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Line {
    /// As it was then. Anybody can take any name.
    pub name: String,
    pub text: String,
    /// Who said it. Null if that was before rules 18.
    pub player: Option<PlayerId>,
}

/// Avatars that are shown from afar.
const GLIMPSED: usize = 16;

impl View {
    /// An island on which nobody has set foot.
    pub(crate) fn untouched(world: &World, cell: CellId) -> Self {
        let (biome, shape) = (biome_of(world.seed, world.width, cell), Shape::of(world.seed, cell));
        let shared = Design::all().find(|design| design.info().shared && cell == hearth(world) && !world.sandbox);
        let id = BuildingId(serial::first_of_generation(world));
        let buildings =
            Vec::from_iter(shared.map(|design| Building { id, design, at: Spot::SPIRE, items: Vec::new() }));
        Self {
            rules: RULES_VERSION,
            catalog: Overrides::default(),
            cell,
            biome,
            shape,
            sandbox: world.sandbox,
            nodes: Node::generate(world, cell, biome, shape),
            avatars: Vec::new(),
            present: 0,
            ground: Vec::new(),
            chat: Vec::new(),
            pages: Vec::new(),
            mural: None,
            painter: None,
            serial: id.0 + buildings.len() as u64,
            buildings,
            homestead: None,
            remains: None,
            terrain: Vec::new(),
            works: Vec::new(),
            festival: None,
            takings: Vec::new(),
            finished: Vec::new(),
        }
    }

    /// What can be made out from another island: a few of its people, its buildings, and what is going on.
    pub fn from_afar(&self) -> Self {
        let figures = self.figures().take(GLIMPSED).map(|(_, it)| Some(Figure { offer: None, ..it.clone() }));
        let homestead = self.homestead.as_ref().map(|home| Homestead::new(home.title.clone(), home.owner.clone()));
        Self {
            catalog: self.catalog.clone(),
            nodes: Vec::new(),
            avatars: figures.collect(),
            ground: Vec::new(),
            buildings: self.buildings.iter().map(|it| Building { items: Vec::new(), ..*it }).collect(),
            chat: Vec::new(),
            pages: Vec::new(),
            mural: None,
            painter: None,
            homestead: homestead.map(Box::new),
            remains: None,
            terrain: Vec::new(),
            works: self.works.clone(),
            festival: self.festival.clone(),
            takings: Vec::new(),
            finished: Vec::new(),
            ..*self
        }
    }

    pub fn figure(&self, slot: Slot) -> Option<&Figure> {
        self.avatars.get(usize::from(slot.0))?.as_ref()
    }

    pub fn figures(&self) -> impl Iterator<Item = (Slot, &Figure)> {
        (0..=u16::MAX).zip(&self.avatars).filter_map(|(slot, figure)| Some((Slot(slot), figure.as_ref()?)))
    }

    pub fn player_at(&self, slot: Slot) -> Option<PlayerId> {
        self.figure(slot).map(|figure| figure.player)
    }

    /// The key that goes with what the avatar in `slot` says or writes.
    pub(crate) fn author(&self, slot: Slot) -> Option<PlayerId> {
        self.player_at(slot).filter(|_| self.rules >= crate::legacy::AUTHORS)
    }

    /// This searches. A slot stays the same until its avatar leaves or departs, so it can be remembered.
    pub fn slot_of(&self, player: PlayerId) -> Option<Slot> {
        self.figures().find(|(_, figure)| figure.player == player).map(|(slot, _)| slot)
    }

    /// The offer of the avatar in `slot`, if it stands at `tick`.
    pub fn offer(&self, slot: Slot, tick: Tick) -> Option<&Offer> {
        self.figure(slot)?.offer.as_deref().filter(|offer| offer.stands(tick))
    }

    pub fn chests(&self) -> impl Iterator<Item = &Building> {
        self.buildings.iter().filter(|building| self.catalog.design(building.design).is_chest())
    }

    pub fn chest(&self, id: BuildingId) -> Option<&Building> {
        self.chests().find(|chest| chest.id == id)
    }

    pub fn building(&self, id: BuildingId) -> Option<&Building> {
        self.buildings.iter().find(|building| building.id == id)
    }

    pub(crate) fn building_mut(&mut self, id: BuildingId) -> Option<&mut Building> {
        self.buildings.iter_mut().find(|building| building.id == id)
    }

    pub(crate) fn room_for(&self, design: Design) -> Result<(), Breach> {
        let most = if self.homestead.is_some() { MAX_HOME_CHESTS } else { MAX_CHESTS };
        require(self.catalog.designs().any(|known| known == design), Breach::NotInCatalog)?;
        require(!self.catalog.design(design).is_chest() || self.chests().count() < most, Breach::TooManyChests)?;
        require(!self.catalog.design(design).shared, Breach::NotWanted)?;
        if self.homestead.is_none() {
            return require(!self.catalog.design(design).homely, Breach::NoHomestead);
        }
        let yields =
            |design: Design| self.catalog.design(design).every.is_some() && self.catalog.design(design).input.is_none();
        let yielding = self.buildings.iter().filter(|building| yields(building.design));
        require(!yields(design) || yielding.count() < MAX_YIELDING, Breach::TooManyYielding)?;
        require(self.buildings.len() < MAX_BUILDINGS, Breach::TooManyBuildings)
    }

    pub fn logbook_is_full(&self) -> bool {
        self.pages.iter().map(|page| u64::from(page.len)).sum::<u64>() >= MAX_LOGBOOK
    }

    /// Whether `item` can be the next thing to be made here, and is of that `kind`.
    pub(crate) fn may_make(&self, item: Item, kind: Kind) -> bool {
        item.id.cell == self.cell && serial::may_follow(self.serial, item.id.serial) && item.kind == kind
    }

    /// The building that one more would displace: of those of least rank, the oldest.
    pub(crate) fn next_to_crumble(&self) -> Option<BuildingId> {
        let plain = self.buildings.iter().filter(|building| {
            let design = self.catalog.design(building.design);
            !(design.is_chest() || design.shared && self.rules >= crate::legacy::LASTING_SPIRE)
        });
        let humblest = plain.min_by_key(|building| self.catalog.design(building.design).rank);
        humblest.filter(|_| self.buildings.len() >= MAX_BUILDINGS).map(|building| building.id)
    }

    /// The item that one more on the ground would displace.
    pub(crate) fn next_to_blow_away(&self) -> Option<ItemId> {
        self.ground.first().filter(|_| self.ground.len() >= MAX_LITTER).map(|litter| litter.item.id)
    }

    /// The lowest free slot, since low slots encode shortest.
    pub(crate) fn vacancy(&self) -> Option<Slot> {
        self.avatars.iter().position(Option::is_none).unwrap_or(self.avatars.len()).try_into().ok().map(Slot)
    }

    /// Brings the view up to date with the cell's next event. What makes no sense in this view is passed over.
    pub fn apply(&mut self, tick: Tick, event: &Event) {
        match event {
            Event::Upgraded { rules } => {
                self.rules = *rules;
                if *rules == crate::legacy::TAKINGS {
                    self.presume_takings();
                }
            }
            Event::Patched { catalog } if self.rules < crate::legacy::SAFE_PATCHES => self.catalog = catalog.clone(),
            Event::Patched { catalog } => {
                let growth = self.growth(tick);
                self.catalog = catalog.clone();
                self.resume_growth(growth, tick);
                self.finish_stages();
            }
            &Event::Erased { what, rest } => self.erase(what, rest),
            _ => {}
        }
        let Some(slot) = event.subject() else { return };
        let goal = self.change(slot, tick, event);
        let Some(figure) = self.figure_mut(slot) else { return };
        if let Some(to) = goal {
            figure.walk = Walk { from: figure.walk.at(tick), to, since: tick };
        }
        let parted = event.parted_with();
        figure.offer.take_if(|offer| !offer.stands(tick) || offer.give.iter().any(|item| parted.contains(item)));
    }

    /// Makes the change that is particular to `event`, and says where it sends the avatar in `slot`, if anywhere.
    fn change(&mut self, slot: Slot, tick: Tick, event: &Event) -> Option<Spot> {
        match event {
            Event::Walked { to, .. } => return Some(self.shape.ashore(*to)),
            Event::Gathered { node, item, .. } => {
                self.serial = item.id.serial.saturating_add(1);
                let node = self.nodes.get_mut(usize::from(node.0))?;
                node.deplete(tick, self.present);
                return node.spot(self.shape, tick);
            }
            Event::CraftBegun { item, .. } => self.serial = item.id.serial.saturating_add(1),
            Event::Crafted { .. } | Event::Upgraded { .. } | Event::Patched { .. } | Event::Erased { .. } => {}
            Event::Built { building, design, at, crumbled, sealed, .. } => {
                self.serial = building.0.saturating_add(1);
                let haste = self.haste();
                self.buildings.retain(|building| Some(building.id) != *crumbled);
                self.buildings.push(Building { id: *building, design: *design, at: *at, items: Vec::new() });
                self.keep_growth(haste, tick);
                self.finished.retain(|maker| Some(*maker) != *crumbled);
                self.catalog.design(*design).yields.inspect(|kind| self.sow(*building, *kind, tick, false));
                self.pages.extend(sealed);
                return Some(*at);
            }
            Event::Dropped { item, blown_away, .. } => {
                let at = self.figure(slot)?.walk.at(tick);
                self.ground.retain(|litter| Some(litter.item.id) != *blown_away);
                self.ground.push(Litter { item: *item, at });
            }
            Event::PickedUp { item, .. } => {
                let index = self.ground.iter().position(|litter| litter.item == *item)?;
                return Some(self.ground.remove(index).at);
            }
            Event::Put { chest, item, .. } => {
                self.restock(*chest, tick);
                let chest = self.building_mut(*chest)?;
                chest.items.push(*item);
                return Some(chest.at);
            }
            Event::Took { chest, item, .. } => {
                self.takings.retain(|paid| *paid != item.id);
                let chest = self.building_mut(*chest)?;
                chest.items.retain(|kept| kept != item);
                return Some(chest.at);
            }
            Event::Offered { offer, to, give, want, .. } => {
                self.serial = offer.0.saturating_add(1);
                let lapses = Tick(tick.0.saturating_add(OFFER_TICKS));
                let offer = Offer { id: *offer, to: *to, give: give.clone(), want: want.clone(), lapses };
                self.figure_mut(slot)?.offer = Some(Box::new(offer));
            }
            Event::Traded { with, .. } => {
                let partner = self.figure_mut(*with)?;
                partner.offer = None;
                return Some(partner.walk.at(tick));
            }
            Event::Cancelled { .. } => self.figure_mut(slot)?.offer = None,
            Event::Said { text, .. } => {
                let name = self.figure(slot)?.name.clone();
                if self.chat.len() >= MAX_CHAT {
                    self.chat.remove(0);
                }
                self.chat.push(Line { name, text: text.clone(), player: self.author(slot) });
            }
            Event::Wrote { sealed, .. } => self.pages.extend(sealed),
            Event::Renamed { name, .. } => {
                self.figure_mut(slot)?.name.clone_from(name);
                self.rename_keeper(slot, name);
            }
            Event::Painted { mural, .. } => (self.mural, self.painter) = (Some(*mural), self.author(slot)),
            Event::Arrived { player, name, at, .. } | Event::Returned { player, name, at, .. } => {
                let walk = Walk { from: *at, to: *at, since: tick };
                self.seat(slot, Figure { player: *player, name: name.clone(), walk, offer: None });
                self.rename_keeper(slot, name);
            }
            Event::Departed { .. } | Event::Left { .. } => self.vacate(slot),
            Event::Used { item, .. } if self.catalog.kind(item.kind).festive => {
                let ends = Tick(tick.0.saturating_add(FESTIVAL_TICKS));
                self.festival =
                    Some(Festival { host: self.figure(slot)?.name.clone(), ends, player: self.author(slot) });
            }
            Event::Used { .. } => {}
            Event::Gave { building, used, .. } => {
                self.give(*building, used);
                return Some(self.building(*building)?.at);
            }
            &Event::Sculpted { brush, size, ref spots, .. } => {
                spots.iter().for_each(|&at| self.dab(Dab { brush, size, at }))
            }
            &Event::Settled { patch: id, chunk, .. } => {
                *self.patch_mut(id) = Patch { id, chunk: Some(chunk), dabs: Vec::new() }
            }
            Event::Claimed { .. }
            | Event::Abandoned { .. }
            | Event::Shared { .. }
            | Event::Unshared { .. }
            | Event::Moved { .. }
            | Event::Removed { .. }
            | Event::Paved { .. }
            | Event::Planted { .. }
            | Event::Harvested { .. }
            | Event::Priced { .. }
            | Event::Bought { .. } => return self.change_homestead(slot, tick, event),
        }
        None
    }

    fn figure_mut(&mut self, slot: Slot) -> Option<&mut Figure> {
        self.avatars.get_mut(usize::from(slot.0))?.as_mut()
    }

    fn seat(&mut self, slot: Slot, figure: Figure) {
        let index = usize::from(slot.0);
        self.avatars.resize(self.avatars.len().max(index + 1), None);
        if self.avatars[index].replace(figure).is_none() {
            self.present = self.present.saturating_add(1);
        }
    }

    /// A homestead goes by the names under which it last saw its owner and her friends.
    fn rename_keeper(&mut self, slot: Slot, name: &str) {
        let (Some(player), Some(home)) = (self.author(slot), self.homestead.as_deref_mut()) else { return };
        for keeper in home.friends.iter_mut().chain([&mut home.owner]).filter(|it| it.player == player) {
            keeper.name = name.into();
        }
    }

    fn vacate(&mut self, slot: Slot) {
        if self.avatars.get_mut(usize::from(slot.0)).and_then(Option::take).is_some() {
            self.present = self.present.saturating_sub(1);
        }
        for figure in self.avatars.iter_mut().flatten() {
            figure.offer.take_if(|offer| offer.to == Some(slot));
        }
        while self.avatars.pop_if(|figure| figure.is_none()).is_some() {}
    }
}
