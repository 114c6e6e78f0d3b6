//! From a sighting back to its action's sending, one wait after another.
//!
//! The walk holds a moment and a peer, and moves only backward in time. Each move is written down as a step, so the steps
//! can neither overlap nor leave a gap. Where the diaries give out, all that is left becomes one untraced step.

use judge::{Cause, CriticalPath, Sighted, Step, Trip};
use peer::{ActionKey, Gist};
use stage::{Path, PeerNo, Place};
use wire::{CellId, Index, Time};

use super::diary::{Diary, Received};

/// `diaries` and `places` are by peer number.
pub fn critical_path(sighted: Sighted<PeerNo>, diaries: &[&Diary], places: &[Place]) -> CriticalPath {
    let Sighted { actor, id, due, event, watcher, seen } = sighted;
    let key = diaries[actor.index()].sent.within(due..=seen).find_map(|(_, sent)| match sent.gist {
        Gist::Action(key) if key.id() == id => Some(key),
        _ => None,
    });
    let (trip, steps) = (Trip::Showing, Vec::new());
    let mut walk = Walk { sighted, diaries, places, key, index: None, peer: watcher, now: seen, trip, steps };
    let cause = if walk.back_to_the_actor().is_some() { Cause::Held } else { Cause::Untraced };
    walk.trip = Trip::Request;
    walk.back_to(due, cause);
    walk.steps.reverse();
    CriticalPath { cell: event.cell, due_us: due.0, steps: walk.steps }
}

struct Walk<'a> {
    sighted: Sighted<PeerNo>,
    diaries: &'a [&'a Diary],
    places: &'a [Place],
    /// An actor that coordinates its own cell has sent none.
    key: Option<ActionKey>,
    /// The entry that holds the action, once a peer on the way has shown it.
    index: Option<Index>,
    peer: PeerNo,
    now: Time,
    /// What `peer` was about to do then.
    trip: Trip,
    /// The latest first.
    steps: Vec<Step>,
}

impl<'a> Walk<'a> {
    fn back_to_the_actor(&mut self) -> Option<()> {
        while self.trip != Trip::Request {
            self.learn_index();
            self.cross_the_disk();
            let Some((at, message)) = self.awaited() else { break };
            if self.trip == Trip::Events && self.trip_of(message.cell, &message.gist) == Some(Trip::Events) {
                self.rename_as_relay();
            }
            self.back_to(at, Cause::Held);
            self.cross_the_network(message)?;
        }
        // A new coordinator's draft may wait for an earlier entry to be committed, which is no message about this one.
        if self.trip == Trip::Acknowledgment && self.has_just_heard_of_an_earlier_entry() {
            self.back_to(self.first_sent(Trip::Replication, None)?, Cause::Held);
            self.trip = Trip::Replication;
        }
        // An actor that coordinates its own cell begins with the entry.
        (self.peer == self.sighted.actor && self.trip <= Trip::Replication).then_some(())
    }

    fn has_just_heard_of_an_earlier_entry(&self) -> bool {
        self.diary().received.within(self.now..=self.now).any(|(_, it)| {
            it.cell == self.sighted.event.cell
                && matches!(it.gist, Gist::Acknowledgment(index) if Some(index) < self.index)
        })
    }

    /// The message that let the peer go on: one that came at that very moment, or else the latest of those that had got furthest.
    fn awaited(&self) -> Option<(Time, &'a Received)> {
        let useful = self.diary().received.within(self.sighted.due..=self.now).filter_map(|(at, message)| {
            let trip = self.trip_of(message.cell, &message.gist)?;
            // Only events are passed on as they are, and entries by a new coordinator.
            let leads_here = trip < self.trip || trip == self.trip && trip != Trip::Acknowledgment;
            leads_here.then_some(((at == self.now, trip, at), message))
        });
        useful.max_by_key(|(rank, _)| *rank).map(|((.., at), message)| (at, message))
    }

    /// Passes the sync that has just ended, if that is what the peer waited for, and any that this one had to wait for.
    fn cross_the_disk(&mut self) {
        let is_a_message =
            |(at, message): (Time, &Received)| at == self.now || matches!(message.gist, Gist::Events { .. });
        if self.trip < Trip::Acknowledgment || self.awaited().is_some_and(is_a_message) {
            return;
        }
        let Some(began) = self.sync_ending_now() else { return };
        let is_coordinator = std::mem::replace(&mut self.trip, Trip::Acknowledgment) > Trip::Acknowledgment;
        // A coordinator writes an entry as it sends it, and a follower as it gets it.
        let written = self.first_sent(Trip::Replication, None).or(self.last_arrival_by(began));
        let written = written.unwrap_or(self.sighted.due);
        self.back_to(began.max(written), Cause::Sync);
        if let Some(began) = self.sync_ending_now() {
            self.back_to(began.max(written), Cause::DiskQueue);
        }
        if is_coordinator {
            self.back_to(written, Cause::Held);
            self.trip = Trip::Replication;
        }
    }

    /// Of what the peer awaited. A copy that came later than this was not what it wrote, unless there was no other.
    fn last_arrival_by(&self, began: Time) -> Option<Time> {
        let earlier = Self { now: began, steps: Vec::new(), ..*self };
        earlier.awaited().or_else(|| self.awaited()).map(|(at, _)| at)
    }

    /// From a message's delivery to when its sender first said the same to anybody.
    fn cross_the_network(&mut self, message: &Received) -> Option<()> {
        let (receiver, mut passage) = (self.peer, message.passage);
        self.trip = self.trip_of(message.cell, &message.gist)?;
        self.back_to(passage.reached_home, Cause::Downlink);
        let direct = self.delay_us(message.from, receiver);
        if passage.from != message.from {
            self.peer = passage.from;
            let mut taken = self.diary().forwarding.within(self.sighted.due..=passage.sent);
            let (_, &(_, first)) = taken.rfind(|(_, (hash, _))| *hash == message.forwarded)?;
            let both_legs = self.delay_us(message.from, self.peer) + self.delay_us(self.peer, receiver);
            self.back_by(both_legs.saturating_sub(direct), Cause::LongerPath);
            self.back_by(passage.left_home.0 - first.reached_home.0, Cause::Forwarder);
            passage = first;
        }
        self.peer = message.from;
        self.back_to(Time(passage.left_home.0 + direct), Cause::Jitter);
        self.back_to(passage.left_home, Cause::Distance);
        self.back_to(passage.sent, Cause::Uplink);

        let mut sent = self.diary().sent.within(self.sighted.due..=self.now);
        let (queued, sent) = sent.rfind(|(_, it)| {
            it.to == receiver && it.dequeued <= self.now && it.cell == message.cell && it.gist == message.gist
        })?;
        self.back_to(sent.dequeued, Cause::Loss);
        let opened = self.diary().handshakes.within(queued..=self.now).rfind(|(_, with)| **with == receiver);
        self.back_to(opened.map_or(queued, |(at, _)| at), Cause::SendQueue);
        self.back_to(queued, Cause::Handshake);
        self.back_to(self.first_sent(self.trip, Some(receiver))?, Cause::Retry);
        self.back_to(self.first_sent(self.trip, None)?, Cause::Redirect);
        Some(())
    }

    /// The events that this peer sent turn out to have come from another.
    fn rename_as_relay(&mut self) {
        self.trip = Trip::Relay;
        self.steps.iter_mut().filter(|step| step.trip == Trip::Events).for_each(|step| step.trip = Trip::Relay);
    }

    /// What a message does for this action, if anything.
    fn trip_of(&self, cell: CellId, gist: &Gist) -> Option<Trip> {
        let version = self.sighted.event.version;
        match gist {
            // It may first have been sent to a cell that its player was just leaving.
            Gist::Action(key) => self.is_ours(*key).then_some(Trip::Request),
            _ if cell != self.sighted.event.cell => None,
            Gist::Entries(actions) => self.index_among(actions).map(|_| Trip::Replication),
            Gist::Acknowledgment(index) | Gist::Draft { index, .. } => {
                (self.index? <= *index).then_some(Trip::Acknowledgment)
            }
            Gist::Events { after, last } => (*after < version && version <= *last).then_some(Trip::Events),
        }
    }

    fn is_ours(&self, key: ActionKey) -> bool {
        self.key.map_or(key.id() == self.sighted.id, |ours| ours == key)
    }

    fn index_among(&self, actions: &[(Index, ActionKey)]) -> Option<Index> {
        actions.iter().find(|(_, key)| self.is_ours(*key)).map(|(index, _)| *index)
    }

    fn learn_index(&mut self) {
        let (diary, span) = (self.diary(), self.sighted.due..=self.now);
        let sent = diary.sent.within(span.clone()).map(|(_, it)| (it.cell, &it.gist));
        let mut all = diary.received.within(span).map(|(_, it)| (it.cell, &it.gist)).chain(sent);
        self.index = self.index.or_else(|| {
            all.find_map(|message| match message {
                (cell, Gist::Entries(actions)) if cell == self.sighted.event.cell => self.index_among(actions),
                (cell, &Gist::Draft { index, after, last }) if cell == self.sighted.event.cell => {
                    (after < self.sighted.event.version && self.sighted.event.version <= last).then_some(index)
                }
                _ => None,
            })
        });
    }

    fn first_sent(&self, trip: Trip, to: Option<PeerNo>) -> Option<Time> {
        let sent = self.diary().sent.within(self.sighted.due..=self.now);
        let mut sent = sent.filter(|(_, it)| to.is_none_or(|to| to == it.to));
        sent.find(|(_, it)| self.trip_of(it.cell, &it.gist) == Some(trip)).map(|(at, _)| at)
    }

    /// When it began.
    fn sync_ending_now(&self) -> Option<Time> {
        self.diary().syncs.within(self.now..=self.now).next().map(|(_, began)| *began)
    }

    fn diary(&self) -> &'a Diary {
        self.diaries[self.peer.index()]
    }

    fn delay_us(&self, from: PeerNo, to: PeerNo) -> u64 {
        Path::between(&self.places[from.index()], &self.places[to.index()]).delay().as_micros() as u64
    }

    fn back_by(&mut self, micros: u64, cause: Cause) {
        self.back_to(Time(self.now.0.saturating_sub(micros)), cause);
    }

    fn back_to(&mut self, earlier: Time, cause: Cause) {
        let earlier = earlier.max(self.sighted.due);
        if earlier < self.now {
            self.steps.push(Step { trip: self.trip, cause, peer: self.peer.0, micros: self.now.0 - earlier.0 });
            self.now = earlier;
        }
    }
}
