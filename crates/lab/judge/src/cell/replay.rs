//! Runs a cell's history through the rules, and holds every view to the result.
//!
//! Watchers hear of an event at different times, and one may be given a view that is ahead of another's events. So the
//! replay keeps a little behind the clock. What nobody has seen by then is a gap, which it jumps by taking up the next
//! view, if that many events can have made the difference.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Committed, Position};
use rules::limits::MAX_CHAT;
use rules::{Event, Item, View};
use wire::{CellId, PlayerId, Version};

use super::history::{Account, History};
use crate::at::{At, Who};
use crate::post::{Post, ToPlayer};
use crate::tally::Tally;
use crate::violation::{Kind, Violation};

/// How far the replay keeps behind. An event or a view that comes later than this is still held to the one history and
/// to its own player's actions and satchel, but not to the rules.
const LAG: Duration = Duration::from_secs(10);

/// A view, from a player or from the audit.
pub(super) struct Snapshot {
    pub at: At,
    pub by: Option<Who>,
    pub version: Version,
    pub view: View,
}

struct Sighting {
    at: At,
    by: Who,
    committed: Committed,
}

#[derive(Default)]
pub(super) struct Replay {
    /// The cell at the last version replayed, and the latest evidence that went into it.
    state: Option<Snapshot>,
    events: BTreeMap<Version, Sighting>,
    snapshots: BTreeMap<Version, Vec<Snapshot>>,
    /// Those whose chat a moderator has asked this cell to erase.
    pub erased: Vec<PlayerId>,
}

impl Replay {
    pub fn is_idle(&self) -> bool {
        self.events.is_empty() && self.snapshots.is_empty()
    }

    pub fn event(
        &mut self,
        cell: CellId,
        at: At,
        by: Who,
        committed: &Committed,
        all: &mut History,
        tally: &mut Tally,
    ) {
        let version = committed.version;
        // All but one of a crowd's sightings end here.
        if let Some(first) = self.events.get_mut(&version).filter(|first| first.committed == *committed) {
            (first.at, first.by) = (first.at, first.by).min((at, by));
            return;
        }
        match all.compare(cell, committed, tally) {
            Account::First => _ = self.events.insert(version, Sighting { at, by, committed: committed.clone() }),
            Account::Agrees => {}
            Account::Differs => {
                let violation = Violation::new(Kind::ForkedHistory, cell, format!("version {version} is two events"));
                let violation = violation.given(at, format!("{by} saw {committed:?}"));
                tally.violated(match self.events.get(&version) {
                    Some(first) => violation.given(first.at, first.fact()),
                    None => violation.given(at - LAG, "before this, somebody saw another event with that version"),
                });
            }
        }
    }

    pub fn snapshot(&mut self, snapshot: Snapshot) {
        self.snapshots.entry(snapshot.version).or_default().push(snapshot);
    }

    /// Replays all that is old enough.
    pub fn settle(&mut self, cell: CellId, now: At, all: &mut History, post: &mut Post<ToPlayer>, tally: &mut Tally) {
        let ripe = |at: At| at + LAG <= now;
        loop {
            let event = self.events.first_key_value().map(|(version, first)| (*version, first.at));
            let views = self.snapshots.first_entry().filter(|views| event.is_none_or(|(next, _)| *views.key() < next));
            if let Some(views) = views {
                if !views.get().iter().any(|snapshot| ripe(snapshot.at)) {
                    return;
                }
                let mut views = views.remove();
                views.sort_by_key(|snapshot| (snapshot.at, snapshot.by));
                views.into_iter().for_each(|snapshot| self.take_up(cell, snapshot, tally));
            } else if let Some(first) = self.events.first_entry().filter(|first| ripe(first.get().at)) {
                let sighting = first.remove();
                self.apply(cell, sighting, all, post, tally);
            } else {
                return;
            }
        }
    }

    fn take_up(&mut self, cell: CellId, next: Snapshot, tally: &mut Tally) {
        let Some(state) = &self.state else { return self.state = Some(next) };
        let Some(unseen) = next.version.0.checked_sub(state.version.0) else { return };
        if let Some((kind, what)) = beyond_reach(&state.view, &next.view, unseen, &self.erased) {
            let violation = Violation::new(kind, cell, format!("a view does not follow from the history: {what}"))
                .given(state.at, format!("{} and what led to it give {}", state.name(), summary(&state.view)))
                .given(next.at, format!("{} shows {}", next.name(), summary(&next.view)));
            tally.violated(violation);
        }
        self.state = Some(next);
    }

    fn apply(&mut self, cell: CellId, seen: Sighting, all: &mut History, post: &mut Post<ToPlayer>, tally: &mut Tally) {
        let Committed { version, tick, action, ref event } = seen.committed;
        let Some(state) = self.state.as_mut().filter(|state| state.version.next() == version) else { return };
        let (at, position) = (seen.at, Position { cell, version });
        let verdict = match (event.actor(), action) {
            (Some(_), None) if !matches!(event, Event::Departed { .. }) => Err("it names no action"),
            _ => state.view.permits(tick, event),
        };
        if let Err(why) = verdict {
            let violation =
                Violation::new(Kind::WrongOutcome, cell, format!("the rules would not give an event: {why}"))
                    .given(state.at, format!("{} and what led to it give {}", state.name(), summary(&state.view)))
                    .given(at, seen.fact());
            tally.violated(violation);
        }
        let player_at = |slot| state.view.player_at(slot).map(Who::from);
        let mut tell = |who: Who, slot, action| {
            post.send(who.0, ToPlayer { who, at, position, slot, action, event: event.clone() });
        };
        let actor = match event {
            Event::Departed { player, .. } => Some(Who::from(*player)),
            _ => event.actor().and_then(player_at),
        };
        if let Some(who) = actor {
            tell(who, event.actor(), action);
        }
        match event {
            Event::Arrived { player, slot, .. } => tell((*player).into(), *slot, None),
            Event::Traded { with, .. } => player_at(*with).into_iter().for_each(|who| tell(who, Some(*with), None)),
            _ => {}
        }
        all.attribute(at, position, actor.zip(action), || seen.fact(), tally);
        state.view.apply(tick, event);
        (state.at, state.by, state.version) = (at, Some(seen.by), version);
    }
}

impl Sighting {
    fn fact(&self) -> String {
        format!("{} saw {:?}", self.by, self.committed)
    }
}

impl Snapshot {
    fn name(&self) -> String {
        match self.by {
            Some(who) => format!("version {}, as {who} had it,", self.version),
            None => format!("version {}, as the audit has it,", self.version),
        }
    }
}

fn in_plain_sight(view: &View) -> Vec<Item> {
    let stored = view.buildings.iter().flat_map(|building| building.items.iter().copied());
    view.ground.iter().map(|litter| litter.item).chain(stored).collect()
}

fn summary(view: &View) -> String {
    let items: Vec<_> = in_plain_sight(view).iter().map(|item| item.id).collect();
    let (present, serial, buildings, chat) = (view.present, view.serial, view.buildings.len(), view.chat.len());
    format!("{present} avatars, serial {serial}, {buildings} buildings, {chat} lines of chat, items {items:?}")
}

/// Why `unseen` events cannot lead from one view to the other. Each event seats or unseats one avatar, or else makes at
/// most one thing, and lays down and takes away at most one item.
fn beyond_reach(before: &View, after: &View, unseen: u64, erased: &[PlayerId]) -> Option<(Kind, &'static str)> {
    if before == after {
        return None;
    }
    let unseated = |these: &View, those: &View| {
        these.figures().filter(|(slot, figure)| those.player_at(*slot) != Some(figure.player)).count() as u64
    };
    let missing = |these: &[Item], those: &[Item]| these.iter().filter(|item| !those.contains(item)).count() as u64;
    let (had, has) = (in_plain_sight(before), in_plain_sight(after));
    let Some(deeds) = unseen.checked_sub(unseated(before, after) + unseated(after, before)) else {
        return Some((Kind::ForkedHistory, "other avatars are there"));
    };
    if missing(&had, &has) > deeds || !after.pages.starts_with(&before.pages) {
        Some((Kind::Vanished, "items or pages are missing"))
    } else if missing(&has, &had) > deeds {
        Some((Kind::Duplicated, "items have appeared"))
    } else if rules::made_between(before.serial, after.serial).is_none_or(|made| made > deeds) {
        Some((Kind::ForkedHistory, "other things have been made"))
    } else if unseen == 0 || (deeds == 0 && (&before.chat, &before.buildings) != (&after.chat, &after.buildings)) {
        Some((Kind::ForkedHistory, "other things have been done"))
    } else if !keeps_chat(before, after, deeds, erased) {
        Some((Kind::ForkedHistory, "lines of chat are missing"))
    } else {
        None
    }
}

/// A line goes only when a new one pushes it out, or with all of its author's if those were to be `erased`.
fn keeps_chat(before: &View, after: &View, deeds: u64, erased: &[PlayerId]) -> bool {
    let has = Vec::from_iter(after.chat.iter().map(|line| &line.text));
    let overflow = (before.chat.len() + deeds as usize).saturating_sub(MAX_CHAT);
    // Each bit says whether one erasure happened between the views.
    (0..1u32 << erased.len()).any(|chosen| {
        let stays =
            |line: &&rules::Line| (0..erased.len()).all(|at| chosen >> at & 1 == 0 || line.player != Some(erased[at]));
        let had = Vec::from_iter(before.chat.iter().filter(stays).map(|line| &line.text));
        let most_pushed_out = if chosen == 0 && has.len() < MAX_CHAT { 0 } else { had.len().min(overflow) };
        (0..=most_pushed_out).any(|gone| has.starts_with(&had[gone..]))
    })
}
