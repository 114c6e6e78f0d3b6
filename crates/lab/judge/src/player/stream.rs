//! What one client was shown: never an older cell than before, never a hole, and never a stale view unmarked.

use std::sync::Arc;

use api::{Committed, Position, Scene, Tag};
use rules::{Event, Slot};
use wire::{CellId, Map, Tick, Version};

use super::actions::{Occasion, Sighted, Witness};
use super::avatar::ids;
use super::{Desk, Player};
use crate::at::At;
use crate::fact::Life;
use crate::hosts::BLUR;
use crate::post::CellNews;
use crate::violation::{Kind, Violation};

/// The view that a subscriber holds, with the events since.
#[derive(Clone, Copy, Debug)]
struct Picture {
    position: Position,
    slot: Option<Slot>,
    /// Whether the view showed the player's satchel, so that events can be followed exactly.
    has_satchel: bool,
    /// How many avatars it shows.
    present: u32,
    rules: u16,
}

/// What a client was shown, and when.
type Shown = (Position, At);

/// A stay in one cell, as one of its watchers.
#[derive(Clone, Copy, Debug)]
struct Visit {
    entered: Position,
    departed: Option<Version>,
}

#[derive(Debug, Default)]
pub(super) struct Stream {
    picture: Option<Picture>,
    visit: Option<Visit>,
    /// The newest version of each cell that the subscription has shown, and when.
    newest: Map<CellId, (Version, At)>,
    /// The newest answer to a `Look`. A subscription may lag behind it.
    looked: Option<Shown>,
    /// Unanswered `Look`s: when each was asked, and what had been seen by then.
    looks: Map<Tag, (At, Option<Shown>)>,
    subscribed: At,
    /// When the first crossing was sent since the last border.
    crossed: Option<At>,
    unmarked_since: Option<At>,
    /// Since when the peer has been running without a break.
    awake_since: Option<At>,
}

impl Stream {
    pub fn cell(&self) -> Option<CellId> {
        self.picture.map(|picture| picture.position.cell)
    }

    pub fn occasion(&self, due: At, crossing: bool) -> Occasion {
        let watched = self.picture.is_some_and(|picture| picture.present > u32::from(picture.slot.is_some()));
        Occasion { due, crossing, cell: self.cell(), watched }
    }

    pub fn subscribe(&mut self, at: At) {
        self.subscribed = at;
    }

    pub fn expect_crossing(&mut self, at: At) {
        self.crossed.get_or_insert(at);
    }

    pub fn look(&mut self, at: At, tag: Tag) {
        let streamed = self.picture.map(|picture| (picture.position, self.newest[&picture.position.cell].1));
        let further = |(looked, _): &Shown| {
            streamed.is_some_and(|(streamed, _)| looked.cell == streamed.cell && looked.version > streamed.version)
        };
        self.looks.insert(tag, (at, self.looked.filter(further).or(streamed)));
    }

    pub fn live(&mut self, at: At, life: Life) {
        self.awake_since = matches!(life, Life::Started | Life::Resumed).then_some(at);
        if life == Life::Stopped {
            self.unmarked_since = None;
            self.looks.clear();
        }
    }
}

impl Player {
    pub(super) fn viewed(&mut self, at: At, scene: Box<Scene>, desk: &mut Desk) {
        let position = Position { cell: scene.cell, version: scene.version };
        desk.tally.digest((at, self.who, scene.cell, scene.version));
        self.mark(at, true, desk);
        let newest = self.stream.newest.get(&scene.cell).copied();
        let forward = self.check_forward(newest, at, position, "a view", desk);
        let slot = scene.view.slot_of(self.key);
        let has_satchel = forward && slot.is_some();
        if let Some(figure) = slot.filter(|_| forward).and_then(|slot| scene.view.figure(slot)) {
            self.avatar.viewed(at, position, ids(scene.satchel.all()), figure.offer.as_deref());
        }
        // A crossing asks for a view of the next cell, not of this one.
        let crossed =
            self.stream.crossed.take_if(|_| self.stream.picture.is_some_and(|p| p.position.cell != scene.cell));
        let asked = crossed.unwrap_or_default().max(self.stream.subscribed);
        self.stream.picture =
            Some(Picture { position, slot, has_satchel, present: scene.view.present, rules: scene.view.rules });
        self.check_rules(at, scene.cell, scene.view.rules, desk.tally);
        self.stream.newest.insert(scene.cell, (scene.version, at));
        let stale = scene.stale.is_some();
        desk.post.tell(scene.cell, self.who, at, CellNews::Scene { scene, asked, subscribed: true });
        self.mark(at, stale, desk);
    }

    pub(super) fn shown(&mut self, at: At, tag: Tag, scene: Box<Scene>, desk: &mut Desk) {
        let Some((asked, before)) = self.stream.looks.remove(&tag) else { return };
        let position = Position { cell: scene.cell, version: scene.version };
        desk.tally.digest((at, self.who, scene.cell, scene.version));
        let before = before.filter(|(before, _)| before.cell == scene.cell).map(|(before, at)| (before.version, at));
        self.check_forward(before, at, position, "a look", desk);
        self.stream.looked = Some((position, at));
        if let Some(awake) = self.stream.awake_since.filter(|_| scene.stale.is_none()) {
            desk.hosts.check_unmarked(self.who, scene.cell, asked - BLUR..asked, at, awake, desk.tally);
        }
        desk.post.tell(scene.cell, self.who, at, CellNews::Scene { scene, asked, subscribed: false });
    }

    pub(super) fn resumed(&mut self, at: At, position: Position, desk: &mut Desk) {
        let next = Position { version: position.version.next(), ..position };
        if self.check_next(at, next, "a subscription resumed", desk) {
            self.mark(at, false, desk);
        }
    }

    pub(super) fn streamed(&mut self, at: At, cell: CellId, tick: Tick, events: Arc<[Committed]>, desk: &mut Desk) {
        desk.tally.digest((at, self.who, cell, tick, events.len()));
        if self.stream.cell() == Some(cell) {
            self.time_tick(at, tick, desk.tally);
        }
        for committed in events.iter() {
            let position = Position { cell, version: committed.version };
            if !self.check_next(at, position, "events went on", desk) {
                // What is known of slot and satchel no longer holds.
                self.stream.picture = Some(Picture { position, slot: None, has_satchel: false, present: 0, rules: 0 });
            }
            self.follow(at, position, committed, desk);
        }
        if let Some(last) = events.last() {
            self.stream.newest.insert(cell, (last.version, at));
            desk.post.tell(cell, self.who, at, CellNews::Events(events));
        }
    }

    fn follow(&mut self, at: At, position: Position, committed: &Committed, desk: &mut Desk) {
        if let Event::Upgraded { rules } = committed.event {
            self.check_rules(at, position.cell, rules, desk.tally);
        }
        let Some(picture) = &mut self.stream.picture else { return };
        let (who, event) = (self.who, &committed.event);
        picture.position = position;
        match event {
            Event::Arrived { .. } | Event::Returned { .. } => picture.present += 1,
            Event::Upgraded { rules } => picture.rules = *rules,
            Event::Left { .. } | Event::Departed { .. } => picture.present = picture.present.saturating_sub(1),
            _ => {}
        }
        let me = match (event, picture.slot) {
            (Event::Arrived { player, .. } | Event::Returned { player, .. }, None) if *player == self.key => {
                picture.slot = event.subject();
                return self.take_part(at, desk);
            }
            (Event::Traded { with, .. }, Some(me)) if *with == me => me,
            (_, Some(me)) if event.subject() == Some(me) => me,
            _ => return,
        };
        if picture.has_satchel {
            self.avatar.follow(at, who, position, me, event, desk.tally);
        } else {
            self.avatar.hear(position, Some(me), event);
        }
        if let Some(id) = committed.action.filter(|_| event.actor() == Some(me)) {
            self.actions.witness(&Sighted { at, who, id, position, event }, Witness::Actor, desk.tally);
            super::releases::count_rules(at, picture.rules, desk.tally);
        }
        match event {
            Event::Left { .. } => picture.slot = None,
            Event::Departed { .. } => {
                (picture.slot, picture.has_satchel) = (None, false);
                self.avatar.pass(at, position, event);
                self.depart(at, position, desk);
            }
            _ => {}
        }
    }

    /// The subscription is marked as not current, or else passes for current from now on.
    pub(super) fn mark(&mut self, at: At, stale: bool, desk: &mut Desk) {
        if stale {
            self.check_marked(at, desk);
            self.stream.unmarked_since = None;
        } else {
            self.stream.unmarked_since.get_or_insert(at);
        }
        self.take_part(at, desk);
    }

    pub(super) fn check_marked(&self, now: At, desk: &mut Desk) {
        let Stream { unmarked_since, awake_since, .. } = self.stream;
        if let (Some(since), Some(awake), Some(cell)) = (unmarked_since, awake_since, self.stream.cell()) {
            desk.hosts.check_unmarked(self.who, cell, since..now, since, awake, desk.tally);
        }
    }

    /// Makes the player a watcher of the cell that it is shown in, and of no other.
    fn take_part(&mut self, at: At, desk: &mut Desk) {
        let Some(Picture { position, slot, .. }) = self.stream.picture else { return };
        let back_again = |visit: &Visit| slot.is_some() && visit.departed.is_some_and(|left| left < position.version);
        if self.stream.visit.is_some_and(|visit| visit.entered.cell != position.cell || back_again(&visit)) {
            self.end_visit(at, CellNews::MovesOn, desk);
        }
        if slot.is_none() || self.stream.unmarked_since.is_none() {
            return;
        }
        if self.stream.visit.is_none() {
            self.stream.visit = Some(Visit { entered: position, departed: None });
            desk.post.tell(position.cell, self.who, at, CellNews::Enters(position.version));
            self.time_landing(at, position.cell, desk.tally);
            self.count_visit(at, true, desk);
        }
    }

    pub(super) fn depart(&mut self, at: At, event: Position, desk: &mut Desk) {
        let Some(visit) = &mut self.stream.visit else { return };
        if visit.entered.cell == event.cell && visit.entered.version < event.version && visit.departed.is_none() {
            visit.departed = Some(event.version);
            desk.post.tell(event.cell, self.who, at, CellNews::Departs(event.version));
            self.time_stay(at, desk.tally);
        }
    }

    pub(super) fn end_visit(&mut self, at: At, how: CellNews, desk: &mut Desk) {
        if let Some(visit) = self.stream.visit.take() {
            desk.post.tell(visit.entered.cell, self.who, at, how);
            self.time_stay(at, desk.tally);
        }
    }

    fn check_forward(&self, before: Option<(Version, At)>, at: At, now: Position, what: &str, desk: &mut Desk) -> bool {
        let Some((version, then)) = before.filter(|(version, _)| *version > now.version) else { return true };
        let violation = Violation::new(Kind::WentBackward, now.cell, format!("{what} was older than what came before"))
            .given(then, format!("{} was shown version {version}", self.who))
            .given(at, format!("{} was shown version {}", self.who, now.version));
        desk.tally.violated(violation);
        false
    }

    /// Whether `next` is the very next thing after the subscriber's picture.
    fn check_next(&self, at: At, next: Position, what: &str, desk: &mut Desk) -> bool {
        let held = self.stream.picture.map(|picture| picture.position);
        let (kind, how) = match held.filter(|held| held.cell == next.cell) {
            Some(held) if held.version.next() == next.version => return true,
            Some(held) if held.version >= next.version => (Kind::WentBackward, "from before what had been shown"),
            Some(_) => (Kind::ForkedHistory, "after a hole"),
            None => (Kind::ForkedHistory, "without a view of their cell"),
        };
        let then = held.and_then(|held| self.stream.newest.get(&held.cell)).map_or(at, |(_, then)| *then);
        let violation = Violation::new(kind, next.cell, format!("{what} {how}"))
            .given(then, format!("{} had got to {held:?}", self.who))
            .given(at, format!("{} was sent on from version {}", self.who, next.version));
        desk.tally.violated(violation);
        false
    }
}
