//! A cell's whole state, and every way in which it changes.

use std::collections::{BTreeMap, BTreeSet};

use game::{Grid, Loss};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, Data, PlayerId, Tick, World};

use crate::avatar::plain_name;
use crate::chat::ChatPace;
use crate::decide::{Turn, require};
use crate::grid::mix;
use crate::limits::LANDING_REACH;
use crate::logbook::{self, OpenPage};
use crate::mail::Mailboxes;
use crate::past::Past;
use crate::{
    Action, Avatar, Breach, BuildingId, Direction, Erasure, Event, Inscription, Item, Ledger, PatchId, PenFriend,
    Place, Satchel, Slot, Spot, View, Who, serial,
};

/// What a change to a cell leaves for its host to do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// To be sent to the watchers, in order.
    pub events: Vec<(Tick, Event)>,
    /// To be stored: the cell keeps only their names.
    pub sealed: Vec<(ChunkRef, Bytes)>,
}

/// One island and all that is on it. The same calls in the same order always give the same cell and effects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell<V = View, P = ChatPace> {
    grid: Grid,
    tick: Tick,
    view: V,
    residents: BTreeMap<PlayerId, Resident>,
    /// The crafts in progress, soonest first, so that time passes without a look at any avatar.
    due: BTreeSet<(Tick, Slot, Item)>,
    open_page: OpenPage,
    pub(crate) mail: Mailboxes,
    chat_pace: P,
    /// See [`game::Cell::set_era`]. The view learns of it from the first thing that is made.
    #[serde(skip)]
    era: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SavedResident", into = "SavedResident")]
struct Resident {
    name: String,
    satchel: Satchel,
    presence: Presence,
    past: Past,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Presence {
    Present(Slot),
    Absent(Spot),
}

#[derive(Serialize, Deserialize)]
struct SavedResident {
    name: String,
    satchel: Satchel,
    rest: SavedPresence,
}

/// An avatar that has never claimed or renamed takes no byte to say so.
#[derive(Serialize, Deserialize)]
enum SavedPresence {
    Present(Slot),
    Absent(Spot),
    WithPast(Presence, Past),
}

impl From<Resident> for SavedResident {
    fn from(Resident { name, satchel, presence, past }: Resident) -> Self {
        let rest = match presence {
            _ if !past.is_empty() => SavedPresence::WithPast(presence, past),
            Presence::Present(slot) => SavedPresence::Present(slot),
            Presence::Absent(at) => SavedPresence::Absent(at),
        };
        Self { name, satchel, rest }
    }
}

impl From<SavedResident> for Resident {
    fn from(SavedResident { name, satchel, rest }: SavedResident) -> Self {
        let (presence, past) = match rest {
            SavedPresence::Present(slot) => (Presence::Present(slot), Past::default()),
            SavedPresence::Absent(at) => (Presence::Absent(at), Past::default()),
            SavedPresence::WithPast(presence, past) => (presence, past),
        };
        Self { name, satchel, presence, past }
    }
}

impl<V, P> Cell<V, P> {
    /// To or from rules 17, under which chat has no pace.
    pub(crate) fn map_view<W, Q: Default>(self, convert: impl FnOnce(V) -> W) -> Cell<W, Q> {
        let Self { grid, tick, view, residents, due, open_page, mail, era, chat_pace: _ } = self;
        Cell { grid, tick, view: convert(view), residents, due, open_page, mail, era, chat_pace: Q::default() }
    }
}

impl Cell {
    /// Under the latest rules.
    pub fn new(world: &World, id: CellId) -> Self {
        Self {
            grid: Grid::of(world),
            tick: Tick(0),
            view: View::untouched(world, id),
            residents: BTreeMap::new(),
            due: BTreeSet::new(),
            open_page: OpenPage::default(),
            mail: Mailboxes::default(),
            chat_pace: ChatPace::default(),
            era: 0,
        }
    }

    /// See [`game::Cell::upgrade`].
    pub fn upgrade(&mut self, out: &mut Effects) {
        if let Some(next) = crate::id::after(self.view.rules) {
            self.emit(Event::Upgraded { rules: next.version }, out);
            if next.version == crate::legacy::READ_COUNTS {
                self.mail.name_twins();
            }
        }
    }

    /// See [`game::Cell::set_tables`]. A craft that has begun keeps its time.
    pub fn set_catalog(&mut self, mut catalog: crate::Overrides, out: &mut Effects) {
        if self.view.rules >= crate::legacy::SAFE_PATCHES {
            catalog = catalog.keeping(&self.view.catalog, self.view.buildings.iter().map(|it| it.design));
        }
        if catalog != self.view.catalog {
            self.emit(Event::Patched { catalog }, out);
        }
    }

    /// Puts a new cell under earlier rules.
    pub fn under(mut self, rules: u16) -> Self {
        self.view.rules = rules;
        self
    }

    /// Gives a cell its starting contents. There is no event, so nobody may be watching yet.
    pub fn furnish(&mut self, pages: Vec<ChunkRef>, mural: Option<ChunkRef>) {
        self.view.pages = pages;
        self.view.mural = mural;
    }

    /// Likewise gives it one patch of shaped ground.
    pub fn landscape(&mut self, patch: PatchId, chunk: ChunkRef) {
        self.view.patch_mut(patch).chunk = Some(chunk);
    }

    /// See [`game::Cell::salvage`]. Buildings stay, since they never leave their island.
    pub fn salvage(&mut self, world: &World, loss: Loss) {
        self.view.serial = serial::salvaged(self.view.serial, world);
        self.view.pages.retain(|page| !loss.chunks.contains(page));
        self.view.mural.take_if(|mural| loss.chunks.contains(mural));
        self.view.painter.take_if(|_| self.view.mural.is_none());
        for patch in &mut self.view.terrain {
            patch.chunk.take_if(|chunk| loss.chunks.contains(chunk));
        }
        if loss.movables {
            self.retain_items(|_, _| false);
        }
    }

    /// See [`game::Cell::keep_writings`].
    pub(crate) fn keep_writings(&mut self, later: Self) {
        let Self { view: View { chat, pages, mural, painter, .. }, open_page, mail, .. } = later;
        (self.view.chat, self.view.pages, self.view.mural, self.view.painter) = (chat, pages, mural, painter);
        (self.open_page, self.mail) = (open_page, mail);
    }

    /// `keep` is also told whether an avatar carries the item. Nobody may be present.
    pub(crate) fn retain_items(&mut self, mut keep: impl FnMut(&Item, bool) -> bool) {
        for Resident { satchel, .. } in self.residents.values_mut() {
            satchel.items.retain(|item| keep(item, true));
            satchel.crafts.retain(|craft| keep(&craft.item, true));
        }
        self.view.buildings.iter_mut().for_each(|building| building.items.retain(|item| keep(item, false)));
        self.view.ground.retain(|litter| keep(&litter.item, false));
        let View { takings, buildings, .. } = &mut self.view;
        takings.retain(|paid| buildings.iter().flat_map(|it| &it.items).any(|item| item.id == *paid));
    }

    pub fn set_era(&mut self, era: u64) {
        self.era = era;
    }

    pub(crate) fn next_serial(&self) -> u64 {
        self.view.serial.max(serial::first_of_era(self.era))
    }

    pub fn id(&self) -> CellId {
        self.view.cell
    }

    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// The next tick at which [`advance`](Self::advance) has an event to give.
    pub fn next_due(&self) -> Option<Tick> {
        self.due.first().map(|(tick, ..)| *tick)
    }

    /// Lets time pass. One long step gives the same cell and events as many short ones.
    pub fn advance(&mut self, to: Tick, out: &mut Effects) {
        while let Some(&(ready, who, item)) = self.due.first().filter(|(ready, ..)| *ready <= to && self.tick < to) {
            self.due.pop_first();
            self.emit_at(ready, Event::Crafted { who, item }, out);
        }
        self.tick = self.tick.max(to);
    }

    /// Does any action but a crossing. It gives exactly one event, or else changes nothing.
    pub fn act(&mut self, player: PlayerId, action: &Action, out: &mut Effects) -> Result<(), Breach> {
        let mut event = Turn::of(self, player)?.decide(action, &mut out.sealed)?;
        match (&mut event, action) {
            (Event::Built { building, sealed, .. }, Action::Build { inscription, .. }) => {
                *sealed = self.inscribe(player, Some(*building), inscription, out);
            }
            (Event::Wrote { sealed, .. }, Action::Write { data }) => *sealed = self.inscribe(player, None, data, out),
            (Event::Said { .. }, _) if self.view.rules >= crate::legacy::PACED_CHAT && !self.view.sandbox => {
                self.chat_pace.charge(player, self.tick)?
            }
            _ => {}
        }
        self.emit(event, out);
        Ok(())
    }

    /// See [`game::Cell::intervene`]. It gives exactly one event, or else changes nothing.
    pub fn intervene(&mut self, action: &Action, out: &mut Effects) -> Result<(), Breach> {
        let (&Action::Erase { what, ref old }, mut rest) = (action, None) else { return Err(Breach::Malformed) };
        match what {
            Erasure::Entries { page: None, player, tick } => {
                let left = logbook::without(&self.open_page().0, player, tick).ok_or(Breach::NoSuchEntry)?;
                self.open_page = Data(left).into();
            }
            Erasure::Entries { page: Some(hash), player, tick } => {
                let page = logbook::name_of(&old.0);
                require(page.hash == hash && self.view.pages.contains(&page), Breach::NoSuchEntry)?;
                let left = logbook::without(&old.0, player, tick).ok_or(Breach::NoSuchEntry)?;
                rest = (!left.is_empty()).then(|| logbook::name_of(&left));
                out.sealed.extend(rest.map(|name| (name, left)));
            }
            Erasure::Mural { hash } => require(self.view.mural.is_some_and(|it| it.hash == hash), Breach::Gone)?,
            Erasure::Chat { player } => {
                require(self.view.chat.iter().any(|it| it.player == Some(player)), Breach::Gone)?
            }
            Erasure::Name { player } => {
                let is_shown = self.open_page.unname(player) || self.view.names_of(player).next().is_some();
                match self.residents.get_mut(&player) {
                    Some(Resident { name, past, .. }) => past.rename(&std::mem::replace(name, plain_name(player))),
                    None => require(is_shown, Breach::Gone)?,
                }
            }
        }
        self.emit(Event::Erased { what, rest }, out);
        Ok(())
    }

    /// Where a crossing leads, or `None` if the action is not one.
    pub fn destination(&self, player: PlayerId, action: &Action) -> Option<Result<CellId, Breach>> {
        Some(match action.way()?.end(self.grid, self.id()) {
            _ if !self.is_present(player) => Err(Breach::NotHere),
            None => Err(Breach::EdgeOfWorld),
            Some(to) if to == self.id() => Err(Breach::AlreadyThere),
            Some(to) => match (self.fare(player, to), action) {
                (1.., Action::Cross { .. }) => Err(Breach::TooFar),
                (fare, _) if fare > self.residents[&player].satchel.wind.into() => Err(Breach::Becalmed),
                _ => Ok(to),
            },
        })
    }

    /// The wind that a journey takes. It is no item, so a coordinator that forges a crossing can waste only that.
    pub fn fare(&self, player: PlayerId, to: CellId) -> u32 {
        let Some(resident) = self.residents.get(&player).filter(|_| self.is_present(player)) else { return 0 };
        let landing = self.side_towards(to).map(|side| self.view.shape.landing(side));
        let steps_across = landing.zip(self.spot_of(player)).is_some_and(|(a, b)| a.distance(b) <= LANDING_REACH);
        let free = self.view.sandbox || steps_across || resident.satchel.home == Some(to) || self.view.has_fair_winds();
        if free { 0 } else { self.grid.distance(self.id(), to) }
    }

    fn side_towards(&self, other: CellId) -> Option<Direction> {
        Direction::ALL.into_iter().find(|side| self.grid.neighbour(self.id(), *side) == Some(other))
    }

    /// Takes in what was posted. See [`game::Cell::receive`].
    pub fn receive(&mut self, from: PlayerId, to: PlayerId, action: &Action) -> Result<(), Breach> {
        self.mail.receive(self.view.rules, from, to, action)
    }

    /// See [`game::Cell::has_outsize_avatars`]. An item that a patch has added takes less than twice the bytes of another.
    pub(crate) fn has_outsize_avatars(&self) -> bool {
        let items = self.residents.values().flat_map(|resident| resident.satchel.all());
        let weight: usize = items.map(|item| if item.kind.position().is_some() { 1 } else { 2 }).sum();
        weight > self.residents.len() * crate::limits::MAX_CARRIED
    }

    pub(crate) fn pushes_a_letter_out(&self, from: PlayerId, to: PlayerId, action: &Action) -> bool {
        self.mail.pushes_one_out(from, to, action)
    }

    pub(crate) fn letters_of(&self, reader: PlayerId) -> Vec<game::Letter> {
        self.mail.letters_to(self.view.rules, reader)
    }

    /// The mailbox of a player whose post comes here.
    pub fn friends_of(&self, player: PlayerId) -> Vec<PenFriend> {
        self.mail.of(player)
    }

    /// Takes an avatar out of the cell, present or not, with all that it owns. Its crafts finish on the way.
    pub fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Option<Avatar> {
        let items = self.residents.get(&player)?.satchel.all().map(|item| item.id).collect();
        let fare = self.fare(player, to).try_into().unwrap_or(u8::MAX);
        self.forget_crafts(player);
        self.emit(Event::Departed { slot: self.slot_of(player), player, to, items }, out);
        let Resident { name, mut satchel, mut past, .. } = self.residents.remove(&player)?;
        past.follow(self.id(), self.view.is_home_of(player), self.era, self.tick);
        satchel.wind = satchel.wind.saturating_sub(fare);
        Some(Avatar { player, name, satchel, past })
    }

    /// Takes an avatar in: next to `beside` if that player's is here, or else on the shore that faces `from`.
    ///
    /// The avatar has already left its last cell, so this never fails. If all 65,536 slots are taken it arrives
    /// absent. If its player has an avatar here already, as after a loss, the two become one, with the items and
    /// feats of both. The wind is that of the one that arrives, since that is being played. [`Past`] settles the name
    /// and the claims.
    pub fn arrive(&mut self, avatar: Avatar, from: CellId, beside: Option<PlayerId>, present: bool, out: &mut Effects) {
        let Avatar { player, name, mut satchel, past } = avatar;
        let items: Vec<_> = satchel.items.drain(..).chain(satchel.crafts.drain(..).map(|craft| craft.item)).collect();
        let shore = self.side_towards(from).map(|side| self.view.shape.landing(side));
        let anchor = beside.and_then(|friend| self.spot_of(friend)).or(shore);
        let luck = player.0.iter().fold(self.tick.0 as u32, |luck, byte| mix(luck, (*byte).into()));
        let at = self.view.shape.ashore(anchor.unwrap_or(Spot::CENTRE).near(6, luck));

        let slot = self.slot_of(player).or_else(|| self.view.vacancy().filter(|_| present));
        let presence = slot.map_or(Presence::Absent(at), Presence::Present);
        let mut resident = Resident { name, satchel, presence, past };
        if let Some(Resident { name, satchel: old, past, .. }) = self.residents.remove(&player) {
            let own = &mut resident.satchel;
            own.feats.extend(Vec::from_iter(old.feats.into_iter().filter(|feat| !own.feats.contains(feat))));
            (own.items, own.crafts) = (old.items, old.crafts);
            if resident.past.merge(&resident.name, past) {
                resident.name = name;
            }
        }
        // After a loss, the island may have forgotten a claim that the avatar remembers, or the other way round.
        resident.past.follow(self.id(), self.view.is_home_of(player), self.era, self.tick);
        resident.satchel.home = resident.past.homes().next();
        let lacked = Vec::from_iter(items.iter().filter(|&&item| resident.satchel.all().all(|own| own != item)));
        resident.satchel.items.extend(lacked);
        let (name, items) = (resident.name.clone(), items.iter().map(|item| item.id).collect());
        self.residents.insert(player, resident);
        self.emit(Event::Arrived { slot, player, name, at, from, items }, out);
    }

    /// Shows or hides an avatar as its player comes and goes. There is an event only if that changes anything.
    pub fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects) {
        let (Some(resident), Some(at)) = (self.residents.get(&player), self.spot_of(player)) else { return };
        // A walk may lead over a bay, but nobody stays there.
        let at = self.view.shape.ashore(at);
        let (event, presence) = match (resident.presence, present) {
            (Presence::Present(slot), false) => (Event::Left { slot, player }, Presence::Absent(at)),
            (Presence::Absent(_), true) => {
                let Some(slot) = self.view.vacancy() else { return };
                (Event::Returned { slot, player, name: resident.name.clone(), at }, Presence::Present(slot))
            }
            _ => return,
        };
        self.forget_crafts(player);
        self.emit(event, out);
        self.residents.entry(player).and_modify(|resident| resident.presence = presence);
    }

    /// Whether this player's avatar is in the cell, present or not.
    pub fn holds(&self, player: PlayerId) -> bool {
        self.residents.contains_key(&player)
    }

    pub fn is_present(&self, player: PlayerId) -> bool {
        self.slot_of(player).is_some()
    }

    pub fn present_count(&self) -> usize {
        self.view.present as usize
    }

    pub fn slot_of(&self, player: PlayerId) -> Option<Slot> {
        match self.residents.get(&player)?.presence {
            Presence::Present(slot) => Some(slot),
            Presence::Absent(_) => None,
        }
    }

    pub fn view(&self) -> View {
        self.view.clone()
    }

    /// The view, without a copy.
    pub fn as_view(&self) -> &View {
        &self.view
    }

    pub fn satchel(&self, player: PlayerId) -> Option<Satchel> {
        self.as_satchel(player).cloned()
    }

    /// A satchel, without a copy.
    pub fn as_satchel(&self, player: PlayerId) -> Option<&Satchel> {
        self.residents.get(&player).map(|resident| &resident.satchel)
    }

    /// A homestead that the player has elsewhere.
    pub(crate) fn other_home_of(&self, player: PlayerId) -> Option<CellId> {
        self.residents.get(&player)?.past.homes().find(|&home| home != self.id())
    }

    /// The logbook's newest entries, which are in no chunk yet.
    pub fn open_page(&self) -> Data {
        self.open_page.data()
    }

    /// The bytes that the open page takes before it is sealed.
    pub(crate) fn page_room(&self) -> usize {
        self.open_page.room()
    }

    /// The chunks that belong to this cell, and must be kept with it: its pages, its ground and its mural.
    pub fn chunks(&self) -> impl Iterator<Item = ChunkRef> + '_ {
        self.view.pages.iter().copied().chain(self.ground()).chain(self.view.mural)
    }

    /// Two patches may be alike, and are then one chunk.
    fn ground(&self) -> BTreeSet<ChunkRef> {
        self.view.terrain.iter().filter_map(|patch| patch.chunk).collect()
    }

    pub fn ledger(&self) -> Ledger {
        let carried = self.residents.iter().flat_map(|(player, resident)| {
            resident.satchel.all().map(|item| (item, Place::Avatar(Who::Player(*player))))
        });
        let dropped = self.view.ground.iter().map(|litter| (litter.item, Place::Ground));
        let stored =
            self.view.chests().flat_map(|chest| chest.items.iter().map(|item| (*item, Place::Chest(chest.id))));
        Ledger {
            avatars: self.residents.keys().copied().collect(),
            items: carried.chain(dropped).chain(stored).collect(),
            pages: self.view.pages.clone(),
            open_page: self.open_page(),
            mural: self.view.mural,
            terrain: Vec::from_iter(self.ground()),
        }
    }

    fn spot_of(&self, player: PlayerId) -> Option<Spot> {
        match self.residents.get(&player)?.presence {
            Presence::Present(slot) => self.view.figure(slot).map(|figure| figure.walk.at(self.tick)),
            Presence::Absent(at) => Some(at),
        }
    }

    /// Writes in the logbook, and names the page if that sealed one.
    fn inscribe(&mut self, by: PlayerId, on: Option<BuildingId>, data: &Data, out: &mut Effects) -> Option<ChunkRef> {
        let player = self.view.author(self.slot_of(by)?);
        let by = self.residents.get(&by).filter(|_| !data.0.is_empty())?.name.clone();
        let page = self.open_page.write(&Inscription { tick: self.tick, by, player, on, data: data.clone() })?;
        let name = logbook::name_of(&page);
        out.sealed.push((name, page));
        Some(name)
    }

    /// Unschedules the crafts of an avatar that is about to give up its slot, which finishes them.
    fn forget_crafts(&mut self, player: PlayerId) {
        if let Some(Resident { satchel, presence: Presence::Present(slot), .. }) = self.residents.get(&player) {
            for craft in &satchel.crafts {
                self.due.remove(&(craft.ready, *slot, craft.item));
            }
        }
    }

    fn emit(&mut self, event: Event, out: &mut Effects) {
        self.emit_at(self.tick, event, out);
    }

    /// The one way in which the view, and the satchels of those in it, change.
    fn emit_at(&mut self, tick: Tick, event: Event, out: &mut Effects) {
        let partner = if let Event::Traded { with, .. } = event { Some(with) } else { None };
        for slot in event.subject().into_iter().chain(partner) {
            let Some(resident) = self.view.player_at(slot).and_then(|key| self.residents.get_mut(&key)) else {
                continue;
            };
            resident.satchel.apply(&self.view.catalog, slot, tick, &event);
            match &event {
                Event::CraftBegun { .. } => {
                    self.due.extend(resident.satchel.crafts.last().map(|craft| (craft.ready, slot, craft.item)));
                }
                Event::Renamed { name, .. } => {
                    resident.past.rename(&std::mem::replace(&mut resident.name, name.clone()))
                }
                &Event::Claimed { cell, .. } => {
                    resident.past.follow(cell, true, self.era, tick);
                    resident.past.prefer(cell);
                }
                Event::Abandoned { .. } => resident.past.follow(self.view.cell, false, self.era, tick),
                _ => {}
            }
        }
        self.view.apply(tick, &event);
        out.events.push((tick, event));
    }
}
