//! A watcher's copy of a cell's view, and the recent events that led to it.

use std::collections::VecDeque;
use std::sync::Arc;

use game::View;
use group::{Group, Position};
use protocol::Committed;
use serde::{Deserialize, Serialize};
use wire::{ActionId, Bytes, Epoch, Hash, Index, Tick, Version};

use crate::cell::{EventDigest, Events, State};
use crate::message::{Load, SealedBatch};

/// Recent batches are kept for a child or a client that has missed some: this many at least, which is a long while
/// in a quiet cell, and in a busy one those of the last few seconds. A parent keeps more, since a relay that has to be
/// sent a snapshot has to send one to each of its children.
const RECENT_BATCHES: usize = 32;
const RECENT_TICKS: u64 = 4 * Tick::PER_SECOND;
pub(crate) const PARENT_TICKS: u64 = 15 * Tick::PER_SECOND;

/// How far into a cell's stream somebody has got. Batches without events move only the tick.
pub(crate) type Reach = (Version, Tick);

/// The events of one or more entries, as they go to the watchers.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EventBatch {
    pub epoch: Epoch,
    /// The version before the first event.
    pub after: Version,
    pub tick: Tick,
    pub load: Load,
    events: Vec<(Cause, Bytes)>,
    /// Of the view after the last event, in a signed batch. By it a watcher checks the view that a relay gave it.
    pub digest: Option<[u8; 16]>,
    pub place: Option<Place>,
}

/// Where a crowd's batch stands in its cell's history. A crowd gets no session replies after an election, and its relays' word would
/// not count, so this is all by which its players can tell one history from another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    /// Of its last entry.
    pub index: Index,
    events: [u8; 4],
    /// Of a committed entry, in about one batch of ten.
    position: Option<Box<Position>>,
}

impl Place {
    /// `state` is the one after the entry at `index`.
    pub fn of(index: Index, state: &State, group: &Group) -> Self {
        let position = state.game.tick().0.is_multiple_of(Tick::PER_SECOND).then(|| Box::new(group.position()));
        Self { index, events: state.events().digest.brief(), position }
    }
}

/// Which action an event answers, and how many ticks before its batch's it happened. That is nearly always none, and
/// then costs nothing.
#[derive(Debug, Serialize, Deserialize)]
enum Cause {
    Other,
    Action(ActionId),
    Earlier(u64, Option<ActionId>),
}

impl EventBatch {
    pub fn new(epoch: Epoch, after: Version, tick: Tick, events: Vec<Committed>) -> Self {
        let cause = |it: &Committed| match tick.0.saturating_sub(it.tick.0) {
            0 => it.action.map_or(Cause::Other, Cause::Action),
            ago => Cause::Earlier(ago, it.action),
        };
        let events = events.into_iter().map(|it| (cause(&it), it.event)).collect();
        Self { epoch, after, tick, load: Load::Light, events, digest: None, place: None }
    }

    pub fn version(&self) -> Version {
        Version(self.after.0.saturating_add(self.events.len() as u64))
    }

    /// Where each of its events after `before` leads.
    pub fn digests_after(&self, before: Events) -> impl Iterator<Item = Events> {
        self.committed().filter(move |it| it.version > before.version).scan(before.digest, |digest, committed| {
            *digest = digest.followed_by(&committed);
            Some(Events { version: committed.version, digest: *digest })
        })
    }

    /// Whether it is known to follow on from other events than these.
    pub fn contradicts(&self, before: Events) -> bool {
        let end = || self.digests_after(before).last().unwrap_or(before);
        self.place.as_ref().is_some_and(|place| place.events != end().digest.brief())
    }

    fn committed(&self) -> impl Iterator<Item = Committed> {
        let (after, tick) = (self.after, self.tick);
        (1..).zip(&self.events).map(move |(n, (cause, event))| {
            let (ago, action) = match *cause {
                Cause::Other => (0, None),
                Cause::Action(id) => (0, Some(id)),
                Cause::Earlier(ago, action) => (ago, action),
            };
            Committed {
                version: Version(after.0.saturating_add(n)),
                tick: Tick(tick.0.saturating_sub(ago)),
                action,
                event: event.clone(),
            }
        })
    }

    pub fn digest_of(encoded_view: &[u8]) -> [u8; 16] {
        *Hash::of(encoded_view).0.first_chunk().expect("32 bytes hold 16")
    }
}

pub(crate) struct ReplicatedView {
    pub view: Box<dyn View>,
    pub version: Version,
    /// Of all events up to `version`, unless the snapshot that it began with was false.
    pub digest: EventDigest,
    pub tick: Tick,
    pub epoch: Epoch,
    /// As of the latest batch.
    pub load: Load,
    /// The latest that a batch has named in its own epoch.
    pub position: Option<Position>,
    /// The player has taken a session reply with it, which its coordinator sent only on a majority's word on the view.
    pub is_confirmed: bool,
    /// Oldest first, without a gap, and ending at `version`.
    recent: VecDeque<Recent>,
}

pub(crate) struct Recent {
    /// The version before the first of `events`.
    after: Version,
    pub tick: Tick,
    pub events: Arc<[Committed]>,
    pub sealed: SealedBatch,
}

impl ReplicatedView {
    pub fn new(view: Box<dyn View>, version: Version, tick: Tick, epoch: Epoch) -> Self {
        let digest = EventDigest::default();
        Self {
            view,
            version,
            digest,
            tick,
            epoch,
            load: Load::Light,
            position: None,
            is_confirmed: false,
            recent: VecDeque::new(),
        }
    }

    pub fn events(&self) -> Events {
        Events { version: self.version, digest: self.digest }
    }

    /// Applies the events of a batch that the view does not have yet, and remembers those that no earlier one had.
    pub fn take(&mut self, batch: EventBatch, sealed: SealedBatch) {
        let after = if self.recent.is_empty() { batch.after } else { self.version };
        (self.tick, self.epoch) = (self.tick.max(batch.tick), self.epoch.max(batch.epoch));
        self.load = batch.load;
        let named = batch.place.as_ref().and_then(|it| it.position.as_deref().copied());
        self.position = named.filter(|it| it.epoch == batch.epoch).or(self.position);
        let events: Arc<[_]> = batch.committed().filter(|committed| committed.version > after).collect();
        for committed in events.iter() {
            if committed.version > self.version {
                self.view.apply(committed.tick, &committed.event);
                (self.version, self.digest) = (committed.version, self.digest.followed_by(committed));
            }
        }

        self.recent.pop_back_if(|last| last.events.is_empty());
        self.recent.push_back(Recent { after, tick: self.tick, events, sealed });
    }

    pub fn forget_old(&mut self, is_parent: bool) {
        let kept = if is_parent { PARENT_TICKS } else { RECENT_TICKS };
        while self.recent.len() > RECENT_BATCHES && self.recent[0].tick.0.saturating_add(kept) < self.tick.0 {
            self.recent.pop_front();
        }
    }

    pub fn reach(&self) -> Reach {
        (self.version, self.tick)
    }

    /// The first batch that goes beyond `reach`.
    pub fn beyond(&self, reach: Reach) -> Option<&Recent> {
        self.recent.get(self.recent.partition_point(|recent| recent.reach() <= reach))
    }

    /// Remembers a batch that ends where the oldest remembered one begins.
    pub fn recall(&mut self, batch: EventBatch, sealed: SealedBatch) {
        if batch.version() == self.oldest() {
            let (after, tick) = (batch.after, batch.tick);
            self.recent.push_front(Recent { after, tick, events: batch.committed().collect(), sealed });
        }
    }

    pub fn oldest(&self) -> Version {
        self.recent.front().map_or(self.version, |recent| recent.after)
    }

    /// The batches with all events after `version`, the first perhaps with earlier ones too. `None` if some are gone.
    pub fn since(&self, version: Version) -> Option<impl Iterator<Item = &Recent> + Clone> {
        let start = self.recent.partition_point(|recent| recent.reach().0 <= version);
        (self.oldest() <= version).then(|| self.recent.range(start..))
    }

    /// The signed batch that ends where the view stands.
    pub fn proof(&self) -> Option<&SealedBatch> {
        self.recent.back().map(|recent| &recent.sealed).filter(|sealed| sealed.signature.is_some())
    }

    pub fn snapshot(&self) -> crate::message::FeedTalk {
        let (view, proof) = (self.view.save(), self.proof().cloned());
        crate::message::FeedTalk::Snapshot { events: self.events(), tick: self.tick, view, proof }
    }
}

impl Recent {
    pub fn reach(&self) -> Reach {
        (Version(self.after.0 + self.events.len() as u64), self.tick)
    }

    pub fn events_after(&self, version: Version) -> Arc<[Committed]> {
        match version.0.saturating_sub(self.after.0) as usize {
            0 => self.events.clone(),
            seen => self.events.iter().skip(seen).cloned().collect(),
        }
    }
}
