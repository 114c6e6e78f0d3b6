//! A cell as one player sees it: a scene, kept current by events.

use api::{Committed, Position, Scene};
use rules::{Event, Satchel, Slot, View};
use wire::{PlayerId, Tick};

#[derive(Clone, Debug)]
pub struct Sight {
    pub position: Position,
    pub tick: Tick,
    pub view: View,
    pub satchel: Satchel,
    /// The player's own, while their avatar is present.
    pub slot: Option<Slot>,
}

impl Sight {
    pub(super) fn of(me: PlayerId, scene: &Scene) -> Self {
        Self {
            position: Position { cell: scene.cell, version: scene.version },
            tick: scene.tick,
            view: scene.view.clone(),
            satchel: scene.satchel.clone(),
            slot: scene.view.slot_of(me),
        }
    }

    pub(super) fn advance(&mut self, me: PlayerId, tick: Tick, events: &[Committed]) {
        for Committed { version, tick, event, .. } in events {
            self.position.version = *version;
            self.view.apply(*tick, event);
            if let Some(slot) = self.slot {
                self.satchel.apply(&self.view.catalog, slot, *tick, event);
            }
            if let Event::Arrived { player, .. }
            | Event::Returned { player, .. }
            | Event::Departed { player, .. }
            | Event::Left { player, .. } = event
                && *player == me
            {
                self.slot = self.view.slot_of(me);
            }
        }
        self.tick = tick;
    }

    /// Whether the event at `other` is still to come in this cell.
    pub(super) fn is_before(&self, other: Position) -> bool {
        self.position.cell == other.cell && self.position.version < other.version
    }
}
