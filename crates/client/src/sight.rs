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

#[cfg(test)]
mod tests {
    use rules::{Cell, Satchel, Slot, Spot};
    use wire::{ActionId, CellId, Epoch, PeerId, Tick, Version, World};

    use super::*;

    const ME: PlayerId = PeerId([1; 32]);

    fn view(cell: u32, version: u64) -> Reply {
        let scene = Scene {
            cell: CellId(cell),
            epoch: Epoch(1),
            version: Version(version),
            tick: Tick(0),
            stale: None,
            coordinator: None,
            voters: Vec::new(),
            view: Cell::new(&World::new([0; 32], 1, 9), CellId(cell)).view(),
            satchel: Satchel::default(),
            mural: Data::default(),
            last_action: ActionId(0),
        };
        Reply::View { scene: scene.into() }
    }

    fn events(cell: u32, versions: &[u64]) -> Reply {
        let event = Event::Walked { who: Slot(0), to: Spot::CENTRE };
        let committed = |v: &u64| Committed { version: Version(*v), tick: Tick(0), action: None, event: event.clone() };
        let events = versions.iter().map(committed).collect();
        Reply::Events { cell: CellId(cell), epoch: Epoch(1), tick: Tick(0), events }
    }

    #[test]
    fn nothing_older_or_out_of_order_is_shown_even_after_a_crossing() {
        let mut sight = Sight::default();
        for reply in [view(1, 5), events(1, &[6, 7]), view(2, 3)] {
            sight.follow(ME, &reply).unwrap();
        }
        for reply in [view(1, 6), view(2, 2), events(2, &[3]), events(2, &[4, 6]), events(1, &[8])] {
            assert_eq!(sight.follow(ME, &reply), Err(OutOfStep));
        }
        let at = |cell, version| Position { cell: CellId(cell), version: Version(version) };
        assert_eq!(sight.subscription(), Request::Subscribe { resume: Some(at(2, 3)), seen: vec![at(1, 7)] });
    }

    #[test]
    fn a_scene_is_stale_from_losing_the_peer_until_it_resumes() {
        let mut sight = Sight::default();
        sight.follow(ME, &view(1, 5)).unwrap();
        sight.lose_touch();
        assert_eq!(sight.in_play().unwrap().stale, Some(Staleness::OutOfTouch));
        sight.follow(ME, &Reply::Resumed { cell: CellId(1), version: Version(5) }).unwrap();
        assert_eq!(sight.in_play().unwrap().stale, None);
    }
}
