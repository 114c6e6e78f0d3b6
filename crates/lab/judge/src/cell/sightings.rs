//! The main number: how long each saved action took to reach each of its watchers.
//!
//! It needs no events, only versions. An acknowledgment says which version an action became, and each watcher's visit
//! is a list of how far it had got by when. An action is timed once every watcher has it or never will.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use api::Position;
use serde::{Deserialize, Serialize};
use wire::{ActionId, CellId, Map, Time, Version};

use crate::at::{At, Who};
use crate::breakdown::Sighted;
use crate::fact::Way;
use crate::player::{BYSTANDER_SPAN, Excuses, Players, STALL, Scope};
use crate::post::Saved;
use crate::tally::{Laggard, Measure, Slow, Tally, fingerprint};

/// How long sightings are kept for an acknowledgment that is still to come. One that comes later finds its sightings
/// rounded up to the oldest that is kept, so it is never flattered.
const KEEP: Duration = Duration::from_secs(12);

#[derive(Serialize, Deserialize)]
struct Visit {
    who: Who,
    since: At,
    until: At,
    /// The last version at which the avatar was in the cell, once that is known.
    last: Option<Version>,
    /// The first view, then each step forward. Never empty.
    progress: VecDeque<(Version, At)>,
    entered: Version,
    /// Where in `progress` the last search ended. Actions are timed in order, so the next ends close by.
    #[serde(skip)]
    cursor: usize,
}

/// What became of one event at one visitor.
enum Fate {
    NotWatching,
    Awaited,
    Seen(Sighting),
}

struct Sighting {
    by: Who,
    at: At,
    scope: Scope,
    is_bystander: bool,
}

impl Visit {
    fn reached(&self) -> Version {
        self.progress.back().map_or(self.entered, |(version, _)| *version)
    }

    fn fate(&mut self, Position { cell, version }: Position, action: &Action, now: At, excuses: &Excuses) -> Fate {
        let due = action.due;
        let is_there = self.entered < version && self.last.is_none_or(|last| version <= last);
        if !is_there || !(self.since..self.until).contains(&due) {
            return Fate::NotWatching;
        }
        while self.cursor > 0 && self.progress[self.cursor - 1].0 >= version {
            self.cursor -= 1;
        }
        while self.progress.get(self.cursor).is_some_and(|(reached, _)| *reached < version) {
            self.cursor += 1;
        }
        let seen = self.progress.get(self.cursor).map(|(_, at)| *at);
        let scope = excuses.scope(due, seen.unwrap_or(now.min(self.until)), Some(cell)).and(action.scope);
        let at = match seen {
            _ if scope == Scope::NONE => return Fate::NotWatching,
            None if self.until == At::NEVER && now != At::NEVER => return Fate::Awaited,
            seen => seen.unwrap_or(At::NEVER),
        };
        Fate::Seen(Sighting { by: self.who, at, scope, is_bystander: excuses.is_bystander(due) })
    }
}

#[derive(Serialize, Deserialize)]
struct Action {
    who: Who,
    id: ActionId,
    due: At,
    acknowledged: At,
    scope: Scope,
}

impl Action {
    fn measure(self, event: Position, seen: &mut Vec<Sighting>, players: &Players, tally: &mut Tally) {
        let (Self { who, id, due, acknowledged, scope }, cell) = (self, event.cell);
        // An action that overtook its player's first view has no watcher, yet must weigh as much as any other.
        let unwatched = Scope {
            overall: !seen.iter().any(|it| it.scope.overall),
            at_home: !seen.iter().any(|it| it.scope.at_home),
        };
        seen.push(Sighting { by: who, at: acknowledged, scope: scope.and(unwatched), is_bystander: true });
        let time = |sighting: &Sighting| sighting.at;
        tally.measure_sightings(due, Measure::SeenAtHome, seen.iter().filter(|it| it.scope.at_home).map(time));
        let overall = || seen.iter().filter(|it| it.scope.overall);
        let Some(last) = overall().map(time).max() else { return };
        tally.measure_sightings(due, tally.seen(due, Some(cell), overall().count()), overall().map(time));
        tally.measure_sightings(due, Measure::SeenByAnother, overall().filter(|it| it.by != who).map(time));
        if players.get(who).is_none_or(|actor| actor.excuses.is_bystander(due)) {
            tally.measure_sightings(due, Measure::SeenByBystander, overall().filter(|it| it.is_bystander).map(time));
        }
        let way_of = |who| players.get(who).map_or(Way::Native, |player| player.way);
        let (actor, watchers) = (way_of(who), Vec::from_iter(overall().map(|it| (way_of(it.by), it.at))));
        for way in [Way::Native, Way::Visitor, Way::Blocked] {
            let counts = |watcher| {
                if way == Way::Native { (actor, watcher) == (way, way) } else { actor == way || watcher == way }
            };
            let times = watchers.iter().filter(|(watcher, _)| counts(*watcher)).map(|(_, at)| *at);
            tally.measure_some_sightings(due, Measure::seen_by(way), times, watchers.len());
        }
        for death in Vec::from_iter(tally.crowds.deaths_until(cell, due)) {
            let mut times = Vec::from_iter(overall().map(time));
            let half = (times.len() - 1) / 2;
            tally.crowd_is_back((cell, death), *times.select_nth_unstable(half).1);
        }
        // Each watcher is as likely as its weight is large, so these have the distribution of `seen_ms`.
        let picked = overall().nth(fingerprint((who, id)) as usize % overall().count()).filter(|it| it.at != At::NEVER);
        let sighted =
            |it: &Sighting| Sighted { actor: who, id, due: Time(due.0), event, watcher: it.by, seen: Time(it.at.0) };
        tally.sighted.extend(picked.map(sighted));
        let ms = last.ms_since(due);
        tally.measure(due, Measure::SeenByAll, ms);
        tally.slow(Slow::Actions, Laggard { ms, began: due, cell: Some(cell), peer: who });
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sightings {
    visits: Vec<Visit>,
    /// Where each present watcher's visit is in `visits`.
    #[serde(skip)]
    open: Map<Who, usize>,
    untimed: BTreeMap<Version, Action>,
    /// Coordinators that vanished, and when, since the cell last committed.
    orphaned: Vec<(At, Who)>,
    /// When each action that was saved in this round was first sent, and acknowledged.
    commits: Vec<(At, At)>,
}

impl Sightings {
    pub fn is_idle(&self) -> bool {
        self.visits.is_empty() && self.untimed.is_empty() && self.orphaned.is_empty()
    }

    pub fn watchers(&self) -> impl Iterator<Item = Who> {
        self.open.values().map(|index| &self.visits[*index]).filter(|visit| visit.last.is_none()).map(|visit| visit.who)
    }

    pub fn enter(&mut self, at: At, who: Who, entered: Version) {
        self.open.insert(who, self.visits.len());
        let progress = VecDeque::from([(entered, at)]);
        self.visits.push(Visit { who, since: at, until: At::NEVER, last: None, progress, entered, cursor: 0 });
    }

    pub fn advance(&mut self, at: At, who: Who, version: Version) {
        if let Some(visit) = self.visit(who).filter(|visit| visit.reached() < version) {
            visit.progress.push_back((version, at));
        }
    }

    pub fn depart(&mut self, who: Who, version: Version) {
        if let Some(visit) = self.visit(who) {
            visit.last = Some(version);
        }
    }

    pub fn move_on(&mut self, at: At, who: Who) {
        if let Some(visit) = self.visit(who) {
            // With no word of when it departed, it cannot be blamed for what it did not get.
            visit.last = visit.last.or(Some(visit.reached()));
        }
        self.stop(at, who);
    }

    pub fn stop(&mut self, at: At, who: Who) {
        if let Some(index) = self.open.remove(&who) {
            self.visits[index].until = at;
        }
    }

    pub fn orphan(&mut self, at: At, coordinator: Who) {
        self.orphaned.push((at, coordinator));
    }

    /// An action that was first `sent` then has been saved.
    pub fn commit(&mut self, sent: At, at: At) {
        self.commits.push((sent, at));
    }

    pub fn time(&mut self, at: At, who: Who, saved: &Saved) {
        if saved.scope != Scope::NONE {
            self.untimed.insert(
                saved.version,
                Action { who, id: saved.id, due: saved.due, acknowledged: at, scope: saved.scope },
            );
        }
    }

    /// How far a present watcher has got.
    pub fn reached(&self, who: Who) -> Option<Version> {
        self.open.get(&who).map(|index| self.visits[*index].reached())
    }

    /// Keeps the visits that `matter`, given the versions from which and to which each lasted.
    pub fn thin(&mut self, matter: impl Fn(Version, Version) -> bool) {
        self.visits.retain(|visit| matter(visit.entered, visit.last.unwrap_or(Version(u64::MAX))));
        self.open.clear();
    }

    /// Adds the visits and actions of other players.
    pub fn merge(&mut self, mut other: Self) {
        self.visits.append(&mut other.visits);
        self.untimed.append(&mut other.untimed);
    }

    /// Times all that can be timed by `now`; if that is never, everything.
    pub fn settle(&mut self, cell: CellId, now: At, players: &Players, tally: &mut Tally) {
        if self.untimed.len() + self.orphaned.len() > 0 {
            let nobody = Excuses::default();
            let excuses = self.visits.iter().map(|visit| players.get(visit.who).map_or(&nobody, |p| &p.excuses));
            let excuses: Vec<_> = excuses.collect();
            self.time_actions(cell, now, players, &excuses, tally);
            self.time_failovers(cell, now, &excuses, tally);
        }
        self.commits.clear();
        self.forget(now);
    }

    fn time_actions(&mut self, cell: CellId, now: At, players: &Players, excuses: &[&Excuses], tally: &mut Tally) {
        let mut seen = Vec::with_capacity(self.visits.len());
        while let Some(first) = self.untimed.first_entry() {
            let (version, action) = (*first.key(), first.get());
            if now <= action.due + BYSTANDER_SPAN {
                return;
            }
            seen.clear();
            for (visit, excuses) in self.visits.iter_mut().zip(excuses) {
                match visit.fate(Position { cell, version }, action, now, excuses) {
                    Fate::NotWatching => {}
                    Fate::Awaited => return,
                    Fate::Seen(sighting) => seen.push(sighting),
                }
            }
            first.remove().measure(Position { cell, version }, &mut seen, players, tally);
        }
    }

    fn time_failovers(&mut self, cell: CellId, now: At, excuses: &[&Excuses], tally: &mut Tally) {
        self.orphaned.retain(|&(began, coordinator)| {
            let visits = self.visits.iter().zip(excuses).filter(|(_, excuses)| !excuses.touch(began..began));
            let others = visits.filter(|(visit, _)| visit.who != coordinator && visit.since <= began);
            // Only while one of those who were there stays is anybody sure to be trying.
            let Some(deserted) = others.map(|(visit, _)| visit.until).max().filter(|until| *until > began) else {
                return false;
            };
            let commits = self.commits.iter().filter(|(sent, _)| (began..=deserted).contains(sent));
            let ended = match commits.map(|(_, at)| *at).min() {
                Some(at) => at,
                None if now < deserted + STALL => return true,
                // How long it took at least is worth knowing only if that is long.
                None if deserted > began + STALL => deserted,
                None => return false,
            };
            let ms = ended.ms_since(began);
            tally.measure(began, Measure::Failover, ms);
            tally.slow(Slow::Failovers, Laggard { ms, began, cell: Some(cell), peer: coordinator });
            false
        });
    }

    fn forget(&mut self, now: At) {
        let needed = self.untimed.first_key_value().map_or(Version(u64::MAX), |(version, _)| *version);
        for visit in &mut self.visits {
            while visit.progress.get(1).is_some_and(|&(version, at)| version < needed && at + KEEP < now) {
                visit.progress.pop_front();
                visit.cursor = visit.cursor.saturating_sub(1);
            }
        }
        let (before, waiting) = (self.visits.len(), self.untimed.values().next().map(|action| action.due));
        self.visits.retain(|visit| visit.until + KEEP >= now || waiting.is_some_and(|due| due < visit.until + KEEP));
        if self.visits.len() < before {
            let open = self.visits.iter().enumerate().filter(|(_, visit)| visit.until == At::NEVER);
            self.open = open.map(|(index, visit)| (visit.who, index)).collect();
        }
    }

    fn visit(&mut self, who: Who) -> Option<&mut Visit> {
        self.open.get(&who).map(|index| &mut self.visits[*index])
    }
}
