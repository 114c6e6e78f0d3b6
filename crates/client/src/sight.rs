//! Keeping a scene current from a subscription's replies.

use std::collections::VecDeque;

use api::{Committed, Position, Reply, Request, Scene, Staleness, Wait};
use rules::Event;
use wire::{Data, PlayerId};

/// Cells left behind whose positions are remembered: far more than a player crosses while a replica lags.
const REMEMBERED: usize = 256;

/// What a subscriber can see.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    /// The player's cell, or while `waiting`, the last one.
    pub scene: Option<Scene>,
    pub waiting: Option<Wait>,
    seen: VecDeque<Position>,
}

/// A reply that does not follow from what came before. The subscription must be made again.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct OutOfStep;

impl Sight {
    /// The scene, unless the player is between cells.
    pub fn in_play(&self) -> Option<&Scene> {
        self.scene.as_ref().filter(|_| self.waiting.is_none())
    }

    /// The request that carries on from here and shows nothing older.
    pub(crate) fn subscription(&self) -> Request {
        Request::Subscribe { resume: self.scene.as_ref().map(position), seen: self.seen.iter().copied().collect() }
    }

    pub(crate) fn lose_touch(&mut self) {
        if let Some(scene) = &mut self.scene {
            scene.stale.get_or_insert(Staleness::OutOfTouch);
        }
    }

    /// Changes nothing if it fails.
    pub(crate) fn follow(&mut self, player: PlayerId, reply: &Reply) -> Result<(), OutOfStep> {
        match reply {
            Reply::View { scene } => self.replace(scene)?,
            Reply::Waiting { why } => self.waiting = Some(*why),
            Reply::Resumed { cell, version } => {
                let here = self.scene.as_mut().filter(|scene| (scene.cell, scene.version) == (*cell, *version));
                here.ok_or(OutOfStep)?.stale = None;
                self.waiting = None;
            }
            Reply::Stale { cell, why } => {
                self.scene.iter_mut().filter(|scene| scene.cell == *cell).for_each(|scene| scene.stale = *why);
            }
            Reply::Events { cell, epoch, tick, events } => {
                let scene = self.scene.as_mut().filter(|scene| scene.cell == *cell).ok_or(OutOfStep)?;
                if !(scene.version.next().0..).zip(events.iter()).all(|(next, event)| event.version.0 == next) {
                    return Err(OutOfStep);
                }
                events.iter().for_each(|event| apply(scene, player, event));
                (scene.epoch, scene.tick) = (scene.epoch.max(*epoch), scene.tick.max(*tick));
            }
            _ => {}
        }
        Ok(())
    }

    fn replace(&mut self, scene: &Scene) -> Result<(), OutOfStep> {
        let old = self.scene.as_ref().map(position);
        if self.seen.iter().chain(&old).any(|seen| seen.cell == scene.cell && seen.version > scene.version) {
            return Err(OutOfStep);
        }
        self.seen.extend(old);
        self.seen.retain(|seen| seen.cell != scene.cell);
        self.seen.drain(..self.seen.len().saturating_sub(REMEMBERED));
        (self.scene, self.waiting) = (Some(scene.clone()), None);
        Ok(())
    }
}

fn position(scene: &Scene) -> Position {
    Position { cell: scene.cell, version: scene.version }
}

fn apply(scene: &mut Scene, player: PlayerId, Committed { version, tick, action, event }: &Committed) {
    if let Some(me) = scene.view.slot_of(player) {
        scene.satchel.apply(me, *tick, event);
        if let Some(id) = action.filter(|_| event.actor() == Some(me)) {
            scene.last_action = scene.last_action.max(id);
        }
    }
    if let Event::Painted { .. } = event {
        // The event only names the new mural, which is read on demand.
        scene.mural = Data::default();
    }
    scene.view.apply(*tick, event);
    scene.version = *version;
}
