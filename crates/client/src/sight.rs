//! Keeping a scene current from a subscription's replies.

use std::collections::VecDeque;

use protocol::{Dialect, Position, Progress, Reply, ReplyIn, Request, RequestIn, Staleness, Wait};
use wire::{PlayerId, Version};

/// Cells left behind whose positions are remembered: far more than a player crosses while a replica lags.
const REMEMBERED: usize = 256;

/// What a subscriber can see.
#[derive(Clone, Debug)]
pub struct Sight<D: Dialect> {
    /// The player's cell, or while `waiting`, the last one.
    pub scene: Option<D::Scene>,
    pub waiting: Option<Wait>,
    seen: VecDeque<Position>,
    /// After a resumption, the version at which the scene will have caught up.
    current_at: Option<Version>,
}

/// A reply that does not follow from what came before. The subscription must be made again.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct OutOfStep;

impl<D: Dialect> Default for Sight<D> {
    fn default() -> Self {
        Self { scene: None, waiting: None, seen: VecDeque::new(), current_at: None }
    }
}

impl<D: Dialect> Sight<D> {
    /// The scene, unless the player is between cells.
    pub fn in_play(&self) -> Option<&D::Scene> {
        self.scene.as_ref().filter(|_| self.waiting.is_none())
    }

    pub(crate) fn is_current(&self) -> bool {
        self.in_play().is_some_and(|scene| !scene.is_stale())
    }

    /// The request that carries on from here and shows nothing older.
    pub(crate) fn subscription(&self) -> RequestIn<D> {
        Request::Subscribe {
            resume: self.scene.as_ref().map(Progress::position),
            seen: self.seen.iter().copied().collect(),
        }
    }

    pub(crate) fn lose_touch(&mut self) {
        self.current_at = None;
        if let Some(scene) = &mut self.scene {
            scene.stale().get_or_insert(Staleness::OutOfTouch);
        }
    }

    /// Changes nothing if it fails.
    pub(crate) fn follow(&mut self, player: PlayerId, reply: &ReplyIn<D>) -> Result<(), OutOfStep> {
        match reply {
            Reply::View { scene } => self.replace(scene)?,
            Reply::Waiting { why } => self.waiting = Some(*why),
            Reply::Resumed { cell, version, through } => {
                if self.scene.as_ref().map(Progress::position) != Some(Position { cell: *cell, version: *version }) {
                    return Err(OutOfStep);
                }
                self.lose_touch();
                (self.waiting, self.current_at) = (None, Some(*through));
            }
            Reply::Stale { cell, why } => {
                self.scene
                    .iter_mut()
                    .filter(|scene| scene.position().cell == *cell)
                    .for_each(|scene| *scene.stale() = *why);
            }
            Reply::Events { cell, epoch, tick, events } => {
                let scene = self.scene.as_mut().filter(|scene| scene.position().cell == *cell).ok_or(OutOfStep)?;
                if !(scene.position().version.next().0..)
                    .zip(events.iter())
                    .all(|(next, event)| event.version.0 == next)
                {
                    return Err(OutOfStep);
                }
                events.iter().for_each(|event| D::apply(scene, player, event));
                scene.advance(*epoch, events.last().map_or(Version(0), |last| last.version), *tick);
            }
            _ => {}
        }
        if let Some(scene) = &mut self.scene
            && self.current_at.take_if(|through| scene.position().version >= *through).is_some()
        {
            *scene.stale() = None;
        }
        Ok(())
    }

    fn replace(&mut self, scene: &D::Scene) -> Result<(), OutOfStep> {
        let (old, new) = (self.scene.as_ref().map(Progress::position), scene.position());
        if self.seen.iter().chain(&old).any(|seen| seen.cell == new.cell && seen.version > new.version) {
            return Err(OutOfStep);
        }
        self.seen.extend(old);
        self.seen.retain(|seen| seen.cell != new.cell);
        self.seen.drain(..self.seen.len().saturating_sub(REMEMBERED));
        (self.scene, self.waiting, self.current_at) = (Some(scene.clone()), None, None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use api::{Committed, Driftmoor, Reply, Scene};
    use rules::{Cell, Event, Satchel, Slot, Spot};
    use wire::{ActionId, CellId, Data, Epoch, PeerId, Tick, World};

    use super::*;

    const ME: PlayerId = PeerId([1; 32]);

    fn view(cell: u32, version: u64) -> Reply {
        let scene = Scene {
            friends: Vec::new(),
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
        let mut sight = Sight::<Driftmoor>::default();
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
        let mut sight = Sight::<Driftmoor>::default();
        sight.follow(ME, &view(1, 5)).unwrap();
        sight.lose_touch();
        assert_eq!(sight.in_play().unwrap().stale, Some(Staleness::OutOfTouch));
        sight.follow(ME, &Reply::Resumed { cell: CellId(1), version: Version(5), through: Version(5) }).unwrap();
        assert_eq!(sight.in_play().unwrap().stale, None);
    }

    #[test]
    fn a_resumed_scene_is_stale_until_it_has_the_events_that_it_missed() {
        let mut sight = Sight::<Driftmoor>::default();
        sight.follow(ME, &view(1, 5)).unwrap();
        sight.lose_touch();
        let resumed = Reply::Resumed { cell: CellId(1), version: Version(5), through: Version(8) };
        for reply in [resumed, events(1, &[6]), events(1, &[7, 8])] {
            assert!(!sight.is_current());
            sight.follow(ME, &reply).unwrap();
        }
        assert!(sight.is_current());
    }
}
