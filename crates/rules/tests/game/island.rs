//! A cell to tell stories on. A watcher follows it by events alone, and is compared with it after every step.

use std::collections::BTreeMap;

use driftmoor_rules::*;
use wire::{Bytes, CellId, ChunkRef, Data, PeerId, PlayerId, Tick, World, encode};

pub const ADA: PlayerId = PeerId([1; 32]);
pub const BOB: PlayerId = PeerId([2; 32]);
pub const CYD: PlayerId = PeerId([3; 32]);

/// Five cells wide, with three in its last row.
pub fn world() -> World {
    World { sandbox: true, ..World::new([0xa5; 32], 7, 23) }
}

/// The same map, with the whole game's costs. Cell 12 is its hearth.
pub fn in_earnest() -> World {
    World { sandbox: false, ..world() }
}

pub fn kind(id: &str) -> Kind {
    id.parse().unwrap()
}

pub fn data(len: usize, byte: u8) -> Data {
    Data(vec![byte; len].into())
}

pub fn build(design: &str) -> Action {
    Action::Build { design: design.parse().unwrap(), at: None, inscription: Data::default() }
}

thread_local!(static RULES: std::cell::Cell<u16> = const { std::cell::Cell::new(limits::RULES_VERSION) });

/// Tells a story whose islands begin under earlier rules.
pub fn under<T>(rules: u16, story: impl FnOnce() -> T) -> T {
    let before = RULES.replace(rules);
    let result = story();
    RULES.set(before);
    result
}

pub struct Island {
    pub cell: Cell,
    pub view: View,
    pub history: Vec<(Tick, Event)>,
    pub chunks: BTreeMap<ChunkRef, Bytes>,
    satchels: BTreeMap<Slot, Satchel>,
    ledger: BTreeMap<ItemId, Place>,
}

impl Island {
    /// As the platform has a stored cell do before anything else.
    pub fn take_up_the_base(&mut self) {
        while self.view.rules < base().version {
            self.change(|cell, out| cell.upgrade(out));
        }
    }

    pub fn at(id: u32) -> Self {
        Self::watch(Cell::new(&world(), CellId(id)).under(RULES.get()))
    }

    pub fn earnest(id: u32, players: &[PlayerId]) -> Self {
        let mut island = Self::watch(Cell::new(&in_earnest(), CellId(id)).under(RULES.get()));
        players.iter().for_each(|player| island.welcome(*player));
        island
    }

    pub fn watch(cell: Cell) -> Self {
        let (chunks, satchels, ledger) = Default::default();
        Self { view: cell.view(), cell, history: Vec::new(), chunks, satchels, ledger }
    }

    pub fn with(players: &[PlayerId]) -> Self {
        let mut island = Self::at(6);
        players.iter().for_each(|player| island.welcome(*player));
        island
    }

    pub fn welcome(&mut self, player: PlayerId) {
        self.change(|cell, out| cell.arrive(Avatar::new(player, ""), CellId(0), None, true, out));
    }

    /// Changes the cell, and checks that its events tell a watcher and an auditor all that changed.
    pub fn change<T>(&mut self, change: impl FnOnce(&mut Cell, &mut Effects) -> T) -> T {
        let mut out = Effects::default();
        let result = change(&mut self.cell, &mut out);
        self.chunks.extend(out.sealed);
        for (tick, event) in out.events {
            self.follow(tick, &event);
            self.history.push((tick, event));
        }
        assert_eq!(encode(&self.view), encode(&self.cell.view()));
        assert_eq!(self.view.figures().count(), self.cell.present_count());
        for (slot, figure) in self.view.figures() {
            // A player is sent the satchel along with the first view.
            let actual = self.cell.satchel(figure.player).unwrap();
            assert_eq!(*self.satchels.entry(slot).or_insert(actual.clone()), actual);
            assert!(figure.offer.iter().flat_map(|offer| &offer.give).all(|item| actual.items.contains(item)));
        }
        let mut held: Vec<_> = self.cell.ledger().items.into_iter().map(|(item, place)| (item.id, place)).collect();
        held.sort();
        assert_eq!(held, Vec::from_iter(self.ledger.clone()));
        result
    }

    fn follow(&mut self, tick: Tick, event: &Event) {
        assert_eq!(self.view.permits(tick, event), Ok(()), "{event:?}");
        for entry in event.ledger() {
            let (item, from, to) = match entry {
                LedgerEntry::Made { item, at } => (item, None, Some(at)),
                LedgerEntry::UsedUp { item, at } => (item, Some(at), None),
                LedgerEntry::Moved { item, from, to } => (item, Some(from), Some(to)),
            };
            let here = |place: Option<Place>| place.filter(|place| !matches!(place, Place::Abroad(_)));
            assert_eq!(self.ledger.remove(&item), here(from).map(|place| place.resolve(&self.view)), "{event:?}");
            self.ledger.extend(here(to).map(|place| (item, place.resolve(&self.view))));
        }
        self.view.apply(tick, event);
        self.satchels.iter_mut().for_each(|(slot, satchel)| satchel.apply(&self.view.catalog, *slot, tick, event));
        if let Event::Left { slot, player } = event {
            assert_eq!(self.satchels.get(slot), self.cell.as_satchel(*player));
        }
        self.satchels.retain(|slot, _| self.view.figure(*slot).is_some());
    }

    /// Acts, and checks that there was one fitting event, or else no change at all.
    pub fn act(&mut self, player: PlayerId, action: Action) -> Result<Event, Breach> {
        let (before, events, chunks) = (self.cell.clone(), self.history.len(), self.chunks.len());
        if let Err(breach) = self.change(|cell, out| cell.act(player, &action, out)) {
            assert!(self.cell == before && self.history.len() == events && self.chunks.len() == chunks);
            return Err(breach);
        }
        let [(_, event)] = &self.history[events..] else { panic!("{action:?} did not give exactly one event") };
        assert!(event.answers(&action) && event.actor() == self.cell.slot_of(player));
        let kept = self.satchel(player);
        let lost_any = before.satchel(player).unwrap().items.iter().any(|item| !kept.items.contains(item));
        assert!(!lost_any || action.is_signed());
        Ok(event.clone())
    }

    /// As a moderator, who has read the first sealed page.
    pub fn erase(&mut self, what: Erasure) -> Result<(), Breach> {
        let old = self.view.pages.first().map(|page| Data(self.chunks[page].clone())).unwrap_or_default();
        self.change(|cell, out| cell.intervene(&Action::Erase { what, old }, out))
    }

    pub fn wait(&mut self, ticks: u64) {
        self.change(|cell, out| cell.advance(Tick(cell.tick().0 + ticks), out));
    }

    pub fn satchel(&self, player: PlayerId) -> Satchel {
        self.cell.satchel(player).unwrap()
    }

    pub fn node(&self, id: &str) -> NodeId {
        NodeId(self.view.nodes.iter().position(|node| node.kind == kind(id)).unwrap() as u8)
    }

    /// Walks and waits as a client would, and then acts.
    pub fn work(&mut self, player: PlayerId, action: Action) -> Result<Event, Breach> {
        loop {
            match self.view.approach(player, &self.satchel(player), self.cell.tick(), &action) {
                Approach::Walk(to) => _ = self.act(player, Action::Walk { to })?,
                Approach::Wait(0) => return self.act(player, action),
                Approach::Wait(ticks) => self.wait(ticks),
            }
        }
    }

    /// The action that settles a patch, with its present contents.
    pub fn settling(&self, patch: &Patch) -> Action {
        Action::Settle {
            patch: patch.id,
            old: Data(patch.chunk.map(|name| self.chunks[&name].clone()).unwrap_or_default()),
        }
    }

    /// Gathers one item, first waiting for it to grow if need be.
    pub fn gather(&mut self, player: PlayerId, id: &str) -> Item {
        loop {
            match self.act(player, Action::Gather { node: Some(self.node(id)) }) {
                Ok(Event::Gathered { item, .. }) => return item,
                Err(Breach::Depleted) => self.wait(limits::REGROW_TICKS),
                other => panic!("{other:?}"),
            }
        }
    }

    pub fn gather_many(&mut self, player: PlayerId, id: &str, count: usize) -> Vec<Item> {
        (0..count).map(|_| self.gather(player, id)).collect()
    }

    pub fn build_chest(&mut self, player: PlayerId) -> Result<BuildingId, Breach> {
        self.gather_many(player, "driftwood", 3);
        self.act(player, Action::Craft { kind: kind("plank") })?;
        self.wait(100);
        self.act(player, build("chest")).map(|_| self.view.buildings.last().unwrap().id)
    }

    /// Hands a player things out of thin air, by way of a journey.
    pub fn bestow(&mut self, player: PlayerId, kinds: &[&str]) {
        let wind = self.satchel(player).wind;
        let mut avatar = self.change(|cell, out| cell.depart(player, CellId(22), out)).unwrap();
        avatar.satchel.wind = wind;
        let ids = (self.history.len() as u64 * 100..).map(|serial| ItemId { cell: CellId(22), serial });
        avatar.satchel.items.extend(ids.zip(kinds).map(|(id, name)| Item { id, kind: kind(name) }));
        let avatar = Avatar::unpack(player, &avatar.pack()).unwrap();
        self.change(|cell, out| cell.arrive(avatar, CellId(22), None, true, out));
    }

    /// Offers one item for one of a kind, and gives the action that accepts.
    pub fn offer(&mut self, by: PlayerId, to: Option<PlayerId>, give: Item, want: &str) -> Action {
        match self.act(by, Action::Offer { to, give: vec![give.id], want: vec![kind(want)] }) {
            Ok(Event::Offered { who, offer, .. }) => Action::Accept { from: who, offer },
            other => panic!("{other:?}"),
        }
    }

    pub fn set_present(&mut self, player: PlayerId, present: bool) {
        self.change(|cell, out| cell.set_present(player, present, out));
    }

    pub fn send(&mut self, player: PlayerId, to: &mut Self) {
        let (from, present) = (self.cell.id(), self.cell.is_present(player));
        let avatar = self.change(|cell, out| cell.depart(player, to.cell.id(), out)).unwrap();
        to.change(|cell, out| cell.arrive(avatar, from, None, present, out));
    }

    pub fn spot(&self, player: PlayerId) -> Spot {
        self.view.figure(self.view.slot_of(player).unwrap()).unwrap().walk.at(self.cell.tick())
    }
}

pub fn try_raising(island: &mut Island, design: &str) -> Result<BuildingId, Breach> {
    let cost = &design.parse::<Design>().unwrap().info().cost;
    let kinds = cost.kinds.iter().map(|kind| kind.info().id.as_str());
    island.bestow(ADA, &Vec::from_iter(kinds.chain(std::iter::repeat_n("amber", cost.any.into()))));
    island.act(ADA, build(design)).map(|_| island.view.buildings.last().unwrap().id)
}

pub fn raise(island: &mut Island, design: &str) -> BuildingId {
    try_raising(island, design).unwrap()
}
