//! The game's part of a cell, and the little that the platform tracks beside it.

use std::collections::BTreeSet;

use game::{Arrival, Breach, Cell, Effects, Game, Loss, Saved};
use group::Era;
use serde::{Serialize, Serializer};
use wire::{Bytes, CellId, Malformed, PlayerId, Tick, World};

pub(crate) struct Instance {
    rules: &'static dyn Game,
    id: CellId,
    cell: Box<dyn Cell>,
    tick: Tick,
    /// The players who are online.
    present: BTreeSet<PlayerId>,
}

/// As nothing: a checkpoint has [`Instance::save`] in its place.
impl Serialize for Instance {
    fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        s.serialize_unit()
    }
}

impl Instance {
    /// An untouched cell under the base rules.
    pub fn create(rules: &'static dyn Game, world: &World, id: CellId) -> Self {
        Self::under(rules, world, id, rules.base().version)
    }

    pub fn under(rules: &'static dyn Game, world: &World, id: CellId, version: u16) -> Self {
        let mut game = Self::resume(rules, id, rules.create(world, id), Tick(0), []);
        game.upgrade_to(version, &mut Effects::default());
        game
    }

    pub fn resume(
        rules: &'static dyn Game,
        id: CellId,
        cell: Box<dyn Cell>,
        tick: Tick,
        present: impl IntoIterator<Item = PlayerId>,
    ) -> Self {
        Self { rules, id, cell, tick, present: present.into_iter().collect() }
    }

    pub fn rules(&self) -> &'static dyn Game {
        self.rules
    }

    pub fn id(&self) -> CellId {
        self.id
    }

    pub fn cell(&self) -> &dyn Cell {
        &*self.cell
    }

    pub fn tick(&self) -> Tick {
        self.tick
    }

    pub fn present(&self) -> impl Iterator<Item = PlayerId> {
        self.present.iter().copied()
    }

    pub fn present_count(&self) -> usize {
        self.present.len()
    }

    pub fn is_present(&self, player: PlayerId) -> bool {
        self.present.contains(&player)
    }

    /// Where an action leads, or `None` if it is no crossing.
    pub fn destination(&self, player: PlayerId, action: &[u8]) -> Option<Result<CellId, Breach>> {
        self.rules.inspect(action).ok()?.way.map(|_| self.cell.destination(player, action))
    }

    pub fn save(&mut self) -> Saved {
        self.cell.save()
    }

    pub(super) fn set_era(&mut self, era: Era) {
        self.cell.set_era(era.0);
    }

    fn is_below(&self, version: u16) -> bool {
        self.cell.next_rules().is_some_and(|next| next.version <= version)
    }

    pub(super) fn lacks_base(&self) -> bool {
        self.is_below(self.rules.base().version)
    }

    pub(super) fn upgrade_to(&mut self, version: u16, out: &mut Effects) {
        for _ in self.rules.earlier() {
            if self.is_below(version) {
                self.cell.upgrade(self.tick, out);
            }
        }
    }

    /// For a cell that is in no log: it takes up the base rules, and then the world's order.
    pub fn catch_up(&mut self, order: Option<&wire::Order>, out: &mut Effects) {
        self.upgrade_to(self.rules.base().version, out);
        if let Some(order) = order {
            self.switch(order, out);
        }
    }

    pub fn switch(&mut self, order: &wire::Order, out: &mut Effects) {
        self.upgrade_to(order.rules().version, out);
        self.cell.set_tables(&order.terms.tables, out);
    }

    pub(super) fn advance(&mut self, to: Tick, out: &mut Effects) {
        if to > self.tick {
            self.tick = to;
            self.cell.advance(to, out);
        }
    }

    pub(super) fn act(&mut self, player: PlayerId, action: &[u8], out: &mut Effects) -> Result<(), Breach> {
        self.cell.act(player, action, out)
    }

    pub(super) fn receive(&mut self, from: PlayerId, to: PlayerId, action: &[u8]) -> Result<(), Breach> {
        self.cell.receive(from, to, action)
    }

    pub(super) fn mark_shown(&mut self, reader: PlayerId, letter: wire::Hash) {
        self.cell.mark_shown(reader, letter);
    }

    pub(super) fn intervene(&mut self, action: &[u8], out: &mut Effects) -> Result<(), Breach> {
        self.cell.intervene(action, out)
    }

    pub fn depart(&mut self, player: PlayerId, to: CellId, out: &mut Effects) -> Bytes {
        self.present.remove(&player);
        self.cell.depart(player, to, out)
    }

    pub fn arrive(&mut self, arrival: Arrival, out: &mut Effects) -> Result<(), Malformed> {
        self.cell.arrive(arrival, out)?;
        self.present.insert(arrival.player);
        Ok(())
    }

    pub fn salvage(&mut self, world: &World, loss: Loss) {
        self.cell.salvage(world, loss);
    }

    pub fn keep_writings(&mut self, later: &mut Self) {
        self.cell.keep_writings(&later.save()).expect("it has just been saved");
    }

    pub fn drop_doubles(&mut self, carried: bool, seen: &mut BTreeSet<Bytes>) -> usize {
        self.cell.drop_doubles(carried, seen)
    }

    pub fn set_present(&mut self, player: PlayerId, present: bool, out: &mut Effects) {
        let changed = if present { self.present.insert(player) } else { self.present.remove(&player) };
        if changed {
            self.cell.set_present(player, present, out);
        }
    }
}
