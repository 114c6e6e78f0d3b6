//! An island of one's own.
//!
//! A player may claim one wild island. From then on only its *keepers*, the owner and their friends, may change it.
//! Nothing on it crumbles, some buildings yield items, and stalls sell. Like a node's regrowth, a yield is a function
//! of the tick, so an island that has slept for a week catches up exactly, and without an event.

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{PlayerId, Tick};

use crate::decide::require;
use crate::limits::{FIRST_FRUIT_TICKS, MAX_FRIENDS, MAX_RIPE, MAX_STROKE, TILE_STEPS};
use crate::{Breach, Building, BuildingId, Event, Item, ItemId, Kind, Shape, Slot, Spot, Surface, View};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Homestead {
    pub title: String,
    pub owner: Keeper,
    pub friends: Vec<Keeper>,
    /// Indexed by [`Tile`], as far as any was ever laid.
    pub tiles: Vec<Option<Surface>>,
    pub crops: Vec<Crop>,
    pub prices: Vec<Price>,
}

impl Homestead {
    pub(crate) fn new(title: String, owner: Keeper) -> Self {
        Self { title, owner, friends: Vec::new(), tiles: Vec::new(), crops: Vec::new(), prices: Vec::new() }
    }
}

/// What an abandoned homestead leaves on common land. Anybody may harvest what was ripe by then, and no more ripens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Remains {
    pub abandoned: Tick,
    pub tiles: Vec<Option<Surface>>,
    pub crops: Vec<Crop>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Keeper {
    pub player: PlayerId,
    /// As it was when they became one.
    pub name: String,
}

/// What one building is making.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Crop {
    pub building: BuildingId,
    pub kind: Kind,
    /// When the oldest item that has not been harvested is, or was, ready.
    pub ripe: Tick,
}

/// How far along a building is.
pub(crate) struct Growth {
    building: BuildingId,
    pace: u64,
    finished: u64,
    /// The ticks until its next item, unless it is full or idle.
    left: Option<u64>,
}

/// Each item in the stall costs one of `kind`. Its takings are not for sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Price {
    pub stall: BuildingId,
    pub kind: Kind,
}

/// A square of ground, counted row by row from the north-west, 64 to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Tile(pub u16);

impl Tile {
    const ACROSS: u16 = 256 / TILE_STEPS as u16;

    pub fn under(Spot { x, y }: Spot) -> Self {
        Self(u16::from(y / TILE_STEPS) * Self::ACROSS + u16::from(x / TILE_STEPS))
    }

    fn is_land(self, shape: Shape) -> bool {
        let middle = |index: u16| index as u8 * TILE_STEPS + TILE_STEPS / 2;
        let (column, row) = (self.0 % Self::ACROSS, self.0 / Self::ACROSS);
        row < Self::ACROSS && shape.is_land(Spot { x: middle(column), y: middle(row) })
    }
}

/// What may be done, as far as the view can tell. The rules and the checker both ask.
impl View {
    /// Whether the avatar in `who` may build, paint and use chests here: anybody on common land, or else a keeper.
    pub fn lets_change(&self, who: Slot) -> bool {
        self.homestead.is_none() || self.kept_by(who).is_ok()
    }

    pub(crate) fn kept_by(&self, who: Slot) -> Result<&Homestead, Breach> {
        let home = self.homestead.as_deref().ok_or(Breach::NoHomestead)?;
        let mut keepers = home.friends.iter().chain([&home.owner]);
        require(keepers.any(|keeper| Some(keeper.player) == self.player_at(who)), Breach::NotYours).map(|()| home)
    }

    pub(crate) fn owned_by(&self, who: Slot) -> Result<&Homestead, Breach> {
        self.kept_by(who)
            .and_then(|home| require(Some(home.owner.player) == self.player_at(who), Breach::NotOwner).map(|()| home))
    }

    /// A claim takes nothing from anybody: nobody else is there, nothing grander than a cairn has been built, and
    /// the ground is as it was.
    pub fn is_wild(&self) -> bool {
        self.present == 1
            && self.homestead.is_none()
            && self.terrain.is_empty()
            && self.buildings.iter().all(|it| self.catalog.design(it.design).rank == 0)
    }

    pub(crate) fn is_home_of(&self, player: PlayerId) -> bool {
        self.homestead.as_ref().is_some_and(|home| home.owner.player == player)
    }

    pub(crate) fn may_share(&self, who: Slot, with: PlayerId) -> Result<(), Breach> {
        let (home, friend) = (self.owned_by(who)?, self.slot_of(with).ok_or(Breach::NoSuchPartner)?);
        require(self.kept_by(friend).is_err(), Breach::AlreadyShared)?;
        require(home.friends.len() < MAX_FRIENDS, Breach::TooManyFriends)
    }

    pub(crate) fn may_unshare(&self, who: Slot, with: PlayerId) -> Result<(), Breach> {
        require(self.owned_by(who)?.friends.iter().any(|friend| friend.player == with), Breach::NoSuchPartner)
    }

    fn kept_building(&self, who: Slot, id: BuildingId) -> Result<&Building, Breach> {
        self.kept_by(who).and_then(|_| self.building(id).ok_or(Breach::NoSuchBuilding))
    }

    pub(crate) fn may_move(&self, who: Slot, id: BuildingId, to: Spot) -> Result<(), Breach> {
        require(self.is_clear(self.kept_building(who, id)?.design, to, Some(id)), Breach::SiteTaken)
    }

    pub(crate) fn may_remove(&self, who: Slot, id: BuildingId) -> Result<(), Breach> {
        require(self.kept_building(who, id)?.items.is_empty(), Breach::NotEmpty)
    }

    pub(crate) fn may_pave(&self, who: Slot, tiles: &[Tile]) -> Result<(), Breach> {
        self.kept_by(who)?;
        crate::decide::fits(tiles.len(), MAX_STROKE)?;
        require(tiles.iter().all(|tile| tile.is_land(self.shape)), Breach::EdgeOfWorld)
    }

    pub(crate) fn may_plant(&self, who: Slot, garden: BuildingId, seed: Kind) -> Result<(), Breach> {
        require(self.catalog.design(self.kept_building(who, garden)?.design).is_garden(), Breach::NoSuchBuilding)?;
        require(self.catalog.kind(seed).grows.is_some(), Breach::DoesNotGrow)
    }

    /// The kind that a harvest would give, and the input that a workshop would use up for it.
    pub(crate) fn next_harvest(&self, who: Slot, id: BuildingId, tick: Tick) -> Result<(Kind, Option<Item>), Breach> {
        if self.remains.is_none() {
            self.kept_by(who)?;
        }
        let input = self.to_use_up(self.building(id).ok_or(Breach::NoSuchBuilding)?).next().copied();
        let crop = self.crop(id).filter(|_| self.ripe(id, tick) > 0).ok_or(Breach::NotRipe)?;
        Ok((crop.kind, input))
    }

    /// Whether taking an item of this kind out of a workshop would undo something that it has finished.
    pub fn is_spent(&self, building: &Building, kind: Kind, tick: Tick) -> bool {
        self.rules >= crate::legacy::SPENT_INPUTS
            && self.catalog.design(building.design).input == Some(kind)
            && self.inputs(building.id).is_some_and(|inputs| self.ripe(building.id, tick) >= inputs)
    }

    pub(crate) fn may_price(&self, who: Slot, stall: BuildingId) -> Result<(), Breach> {
        require(self.catalog.design(self.kept_building(who, stall)?.design).sells, Breach::NoSuchBuilding)
    }

    /// The item, if the stall sells it at that price.
    pub(crate) fn for_sale(&self, stall: BuildingId, item: ItemId, price: Kind) -> Result<Item, Breach> {
        let goods = &self.building(stall).ok_or(Breach::NoSuchBuilding)?.items;
        let item = goods.iter().find(|it| it.id == item).ok_or(Breach::Gone)?;
        let is_goods =
            (item.kind != price || self.rules >= crate::legacy::ANY_STOCK) && !self.takings.contains(&item.id);
        require(self.price(stall) == Some(price) && is_goods, Breach::NotForSale).map(|()| *item)
    }
}

impl View {
    pub fn crop(&self, building: BuildingId) -> Option<&Crop> {
        let crops = self.homestead.as_ref().map(|home| &home.crops).or(self.remains.as_ref().map(|it| &it.crops))?;
        crops.iter().find(|crop| crop.building == building)
    }

    fn crop_mut(&mut self, building: BuildingId) -> Option<&mut Crop> {
        let crops = self.homestead.as_mut().map(|home| &mut home.crops);
        crops.or(self.remains.as_mut().map(|it| &mut it.crops))?.iter_mut().find(|crop| crop.building == building)
    }

    /// How far time has gone for the crops.
    fn season(&self, tick: Tick) -> Tick {
        self.remains.as_ref().map_or(tick, |remains| remains.abandoned)
    }

    pub fn price(&self, stall: BuildingId) -> Option<Kind> {
        self.homestead.as_ref()?.prices.iter().find(|price| price.stall == stall).map(|price| price.kind)
    }

    /// How many items wait in a building at `tick`.
    pub fn ripe(&self, building: BuildingId, tick: Tick) -> u64 {
        let since = self.crop(building).and_then(|crop| self.season(tick).0.checked_sub(crop.ripe.0));
        let made = since.map_or(0, |since| (since / self.pace(building)).saturating_add(1));
        made.saturating_add(self.finished(building)).min(self.most_ripe(building))
    }

    fn most_ripe(&self, building: BuildingId) -> u64 {
        self.inputs(building).unwrap_or(MAX_RIPE)
    }

    /// How many of them it made at an earlier pace.
    fn finished(&self, building: BuildingId) -> u64 {
        (self.finished.iter().filter(|it| **it == building).count() as u64).min(self.most_ripe(building))
    }

    fn set_finished(&mut self, building: BuildingId, count: u64) {
        self.finished.retain(|it| *it != building);
        self.finished.extend((0..count).map(|_| building));
    }

    /// What harvests will use up, in that order.
    fn to_use_up<'a>(&self, building: &'a Building) -> impl Iterator<Item = &'a Item> {
        let input = self.catalog.design(building.design).input;
        building.items.iter().filter(move |item| self.rules < crate::legacy::SAFE_PATCHES || Some(item.kind) == input)
    }

    /// How many inputs a building holds, if it is a workshop. Those of finished items count until they are harvested.
    fn inputs(&self, building: BuildingId) -> Option<u64> {
        self.building(building)
            .filter(|it| self.catalog.design(it.design).input.is_some())
            .map(|it| self.to_use_up(it).count() as u64)
    }

    /// A workshop is about to get another input. The time that it has stood idle is lost.
    pub(crate) fn restock(&mut self, building: BuildingId, tick: Tick) -> Option<()> {
        self.inputs(building).and_then(|_| self.lose_idle_time(building, tick))
    }

    fn lose_idle_time(&mut self, building: BuildingId, tick: Tick) -> Option<()> {
        let (finished, pace, tick) = (self.finished(building), self.pace(building), self.season(tick));
        let others = self.most_ripe(building) - finished;
        self.set_finished(building, finished);
        let crop = self.crop_mut(building)?;
        crop.ripe.0 = crop.ripe.0.max(tick.0.saturating_add(pace).saturating_sub(others * pace));
        Some(())
    }

    pub(crate) fn growth(&self, tick: Tick) -> Vec<Growth> {
        let growth = |&Crop { building, ripe, .. }: &Crop| {
            let (pace, finished, now) = (self.pace(building), self.ripe(building, tick), self.season(tick).0);
            let left = now.checked_sub(ripe.0).map_or_else(|| ripe.0 - now, |since| pace - since % pace);
            Growth { building, pace, finished, left: (finished < self.most_ripe(building)).then_some(left) }
        };
        self.buildings.iter().filter_map(|it| self.crop(it.id)).map(growth).collect()
    }

    /// After a patch, what was finished stays so, and what was begun takes no longer than it would have.
    pub(crate) fn resume_growth(&mut self, before: Vec<Growth>, tick: Tick) {
        for Growth { building, pace: former, finished, left } in before {
            let (pace, now) = (self.pace(building), self.season(tick).0);
            if let Some(crop) = self.crop_mut(building).filter(|_| pace != former) {
                crop.ripe.0 = now.saturating_add(left.map_or(pace, |left| left.min(pace)));
                self.set_finished(building, finished);
            }
        }
    }

    /// The ticks that a building takes for each item.
    fn pace(&self, building: BuildingId) -> u64 {
        let every = self.building(building).and_then(|it| self.catalog.design(it.design).every).unwrap_or(u32::MAX);
        u64::from(every).div_ceil(self.haste()).max(1)
    }

    /// How many times as fast things are made.
    pub(crate) fn haste(&self) -> u64 {
        if self.buildings.iter().any(|it| self.catalog.design(it.design).hastens) { 2 } else { 1 }
    }

    /// Leaves each crop as far along as it was, though a beacon has come or gone.
    pub(crate) fn keep_growth(&mut self, former_haste: u64, tick: Tick) {
        let (haste, now) = (self.haste(), self.season(tick).0);
        let crops = self.homestead.as_mut().map(|home| &mut home.crops);
        for crop in crops.or(self.remains.as_mut().map(|it| &mut it.crops)).into_iter().flatten() {
            crop.ripe.0 = match now.checked_sub(crop.ripe.0) {
                Some(since) => now.saturating_sub(since.saturating_mul(former_haste) / haste),
                None => now.saturating_add((crop.ripe.0 - now).saturating_mul(former_haste).div_ceil(haste)),
            };
        }
    }

    /// Has a building begin to make something, in place of whatever it made before.
    pub(crate) fn sow(&mut self, building: BuildingId, kind: Kind, tick: Tick, first: bool) {
        let ripe = Tick(tick.0.saturating_add(if first { FIRST_FRUIT_TICKS } else { self.pace(building) }));
        self.set_finished(building, 0);
        if let Some(home) = &mut self.homestead {
            home.crops.retain(|crop| crop.building != building);
            home.crops.push(Crop { building, kind, ripe });
        }
    }

    /// [`View::change`] for the events of a homestead.
    pub(crate) fn change_homestead(&mut self, slot: Slot, tick: Tick, event: &Event) -> Option<Spot> {
        let keeper = |slot| self.figure(slot).map(|it| Keeper { player: it.player, name: it.name.clone() });
        match *event {
            Event::Claimed { ref title, .. } => {
                let mut fresh = Homestead::new(String::new(), keeper(slot)?);
                // A wild island has no building that yields.
                fresh.tiles = self.remains.take().map(|remains| remains.tiles).unwrap_or_default();
                self.homestead.get_or_insert(fresh.into()).title.clone_from(title);
            }
            Event::Abandoned { .. } => {
                let Homestead { tiles, crops, .. } = *self.homestead.take()?;
                self.remains = Some(Box::new(Remains { abandoned: tick, tiles, crops }));
            }
            Event::Shared { player, .. } => {
                let friend = keeper(self.slot_of(player)?)?;
                self.homestead.as_mut()?.friends.push(friend);
            }
            Event::Unshared { player, .. } => self.homestead.as_mut()?.friends.retain(|it| it.player != player),
            Event::Moved { building, to, .. } => {
                self.building_mut(building)?.at = to;
                return Some(to);
            }
            Event::Removed { building, .. } => {
                let haste = self.haste();
                self.buildings.retain(|it| it.id != building);
                self.keep_growth(haste, tick);
                self.set_finished(building, 0);
                self.works.retain(|work| work.building != building);
                let home = self.homestead.as_mut()?;
                home.crops.retain(|crop| crop.building != building);
                home.prices.retain(|price| price.stall != building);
            }
            Event::Paved { surface, ref tiles, .. } => {
                let laid = &mut self.homestead.as_mut()?.tiles;
                for index in tiles.iter().map(|tile| usize::from(tile.0)) {
                    laid.resize(laid.len().max(index + 1), None);
                    laid[index] = surface;
                }
            }
            Event::Planted { garden, item, first, .. } => {
                self.sow(garden, self.catalog.kind(item.kind).grows?, tick, first);
                return Some(self.building(garden)?.at);
            }
            Event::Harvested { building, item, input, .. } => {
                self.serial = item.id.serial.saturating_add(1);
                self.lose_idle_time(building, tick)?;
                let pace = self.pace(building);
                match self.finished(building) {
                    0 => self.crop_mut(building).map(|crop| crop.ripe.0 = crop.ripe.0.saturating_add(pace))?,
                    finished => self.set_finished(building, finished - 1),
                }
                self.building_mut(building)?.items.retain(|item| Some(*item) != input);
                self.takings.retain(|paid| input.is_none_or(|input| input.id != *paid));
                return Some(self.building(building)?.at);
            }
            Event::Priced { stall, price, .. } => {
                let prices = &mut self.homestead.as_mut()?.prices;
                prices.retain(|price| price.stall != stall);
                prices.extend(price.map(|kind| Price { stall, kind }));
            }
            Event::Bought { stall, got, gave, .. } => {
                self.takings.extend((self.rules >= crate::legacy::TAKINGS).then_some(gave.id));
                let stall = self.building_mut(stall)?;
                stall.items.retain(|item| *item != got);
                stall.items.push(gave);
                return Some(stall.at);
            }
            _ => {}
        }
        None
    }
}
