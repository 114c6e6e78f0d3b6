//! The player's stay in one cell: the private part of the scene, kept in step with the cell's events.

use std::sync::Arc;

use api::{Scene, Staleness};
use rules::{Event, Satchel, Slot};
use wire::{ActionId, Blob, CellId, Data, Tick, Time, Version};

use super::actions::Actions;
use super::viewers::{Viewers, departs};
use crate::env::{Feeds, Mirror, Net};
use crate::message::{Hint, Welcome};

pub(super) struct Visit {
    pub cell: CellId,
    pub version: Version,
    /// Zero until the mirror has been followed once.
    pub tick: Tick,
    welcomed: Tick,
    slot: Option<Slot>,
    satchel: Satchel,
    /// The last knock whose welcome we have caught up with.
    pub fresh: u32,
    /// When the cell last moved on, or a welcome came.
    pub heard: Time,
    /// The same, but a welcome counts only from its knock: one that is late must not put off the stale mark.
    pub moved: Time,
    pub stale: Option<Staleness>,
}

pub(super) enum Progress {
    Stayed,
    Departed(CellId),
    /// The mirror has started afresh, and the events between are lost to us.
    Gap,
}

impl Visit {
    pub fn begin(now: Time, cell: CellId, welcome: Welcome) -> Self {
        let Welcome { version, tick: welcomed, slot, satchel, asked, .. } = welcome;
        Self {
            cell,
            version,
            tick: Tick(0),
            welcomed,
            slot,
            satchel,
            fresh: asked,
            heard: now,
            moved: now,
            stale: None,
        }
    }

    /// Takes in the mirror's events up to its end, or up to the player's own departure.
    pub fn follow(&mut self, net: &mut Net, mirror: &Mirror, actions: &mut Actions, viewers: &mut Viewers) -> Progress {
        let Some(missed) = mirror.since(self.version) else { return Progress::Gap };
        for recent in missed {
            let events = recent.events_after(self.version);
            let me = net.me.id;
            let departure = events.iter().position(|it| departs(it, me));
            let events: Arc<[_]> = departure.map_or(events.clone(), |last| events[..=last].into());
            if events.is_empty() {
                continue;
            }
            viewers.pass_on(net, self.cell, mirror.epoch, recent.tick, &events);
            (self.tick, self.heard, self.moved) = (recent.tick, net.now, net.now);
            for committed in events.iter() {
                self.version = committed.version;
                if let Some(slot) = self.slot {
                    self.satchel.apply(slot, committed.tick, &committed.event);
                    if let Some(id) = committed.action.filter(|_| committed.event.actor() == Some(slot)) {
                        actions.witness(net, self.cell, id, committed);
                    }
                }
                match committed.event {
                    Event::Left { player, .. } if player == me => self.slot = None,
                    Event::Returned { player, slot, .. } if player == me => self.slot = Some(slot),
                    Event::Departed { player, to, .. } if player == me => return Progress::Departed(to),
                    _ => {}
                }
            }
        }
        if mirror.tick > self.tick {
            (self.tick, self.heard, self.moved) = (mirror.tick, net.now, net.now);
            viewers.pass_on(net, self.cell, mirror.epoch, self.tick, &Arc::default());
        }
        Progress::Stayed
    }

    /// The latest tick that this visit is known to have reached, by its welcome or its events.
    pub fn counted(&self) -> Tick {
        self.tick.max(self.welcomed)
    }

    pub fn is_out_of_sight(&self) -> bool {
        self.slot.is_none()
    }

    pub fn scene(&self, feeds: &Feeds, hint: Option<&Hint>, mirror: &Mirror, last_action: ActionId) -> Scene {
        let mural = match mirror.view.mural.and_then(|mural| feeds.mural(mural.hash)) {
            Some(Blob::Bytes(bytes)) => Data(bytes.clone()),
            _ => Data::default(),
        };
        Scene {
            cell: self.cell,
            epoch: hint.map_or(mirror.epoch, |hint| hint.epoch.max(mirror.epoch)),
            version: self.version,
            tick: self.tick,
            stale: self.stale,
            coordinator: hint.and_then(|hint| hint.coordinator).map(|coordinator| coordinator.id),
            voters: hint.iter().flat_map(|hint| &hint.voters).map(|voter| voter.id).collect(),
            view: mirror.view.clone(),
            satchel: self.satchel.clone(),
            mural,
            last_action,
        }
    }
}

/// Whether all that a newcomer must see has arrived.
pub(super) fn has_mural(feeds: &Feeds, mirror: &Mirror) -> bool {
    mirror.view.mural.is_none_or(|mural| feeds.mural(mural.hash).is_some())
}
