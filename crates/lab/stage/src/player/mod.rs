//! The player at each peer: replies in, requests out.
//!
//! Actions fall due at random and never wait for an answer. Besides playing, a player does what a careful client
//! does, so that the checker has something to judge: it resumes and retries after its peer restarts, asks again
//! after an unknown outcome, and now and then repeats a saved action or asks for a fresh look.

mod reshaping;
mod roaming;
mod sight;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Outcome, Position, Reply, Request, Scene, Tag};
use bot::Deed;
use judge::{Recollection, Recorder};
use reshaping::Reshaping;
use roaming::Roaming;
use rules::{Action, Spot};
pub use sight::Sight;
use wire::{ActionId, Data, PlayerId, Rng, Time};

use crate::{Crowd, PeerNo, Population, dice};

/// Actions that fall due this early in the player's own crossing are skipped.
const CROSSING_PAUSE: Duration = Duration::from_secs(2);
/// The wait before asking again after an unknown outcome. It doubles each time.
const FIRST_RETRY: Duration = Duration::from_secs(1);
/// Six retries and their answers span two minutes, and all get one more when the run settles.
const MAX_RETRIES: u32 = 6;
/// Older actions than these are given up.
const MAX_PENDING: usize = 512;
/// Probes start this often, and come ever less often while the cell stays silent.
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// Cells whose versions are remembered, so that a new run of the peer can be told.
const MAX_SEEN: usize = 32;

/// What a player does, and how the recorder should hear of it.
#[derive(Clone, Debug, PartialEq)]
pub enum Move {
    Send {
        due: Time,
        request: Request,
    },
    /// An action that is checked but not timed.
    Probe(Request),
    /// An action fell due when there was no connection, or nothing to act on.
    Unsent(Action),
}

impl Move {
    /// Tells the recorder of it, and gives up what there is to send.
    pub fn record(self, now: Time, recorder: &mut Recorder) -> Option<Request> {
        match &self {
            Self::Send { due, request } => recorder.sent(now, *due, request),
            Self::Probe(request) => recorder.probe(now, request),
            Self::Unsent(action) => recorder.unsent(now, action),
        }
        match self {
            Self::Send { request, .. } | Self::Probe(request) => Some(request),
            Self::Unsent(_) => None,
        }
    }
}

/// An action that has no final outcome yet, or whose event has not been seen.
#[derive(Debug)]
struct Pending {
    action: Action,
    due: Time,
    retries: u32,
    state: Awaiting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Awaiting {
    Answer,
    Retry(Time),
    Event(Position),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Connection {
    Closed,
    /// Subscribed, but not yet shown anything.
    Joining,
    Playing,
}

#[derive(Clone, Copy, Debug)]
struct Probing {
    since: Time,
    first: ActionId,
    next: Time,
}

pub struct Player {
    me: PlayerId,
    rng: Rng,
    roaming: Roaming,
    reshaping: Reshaping,
    paint_bytes: Option<u16>,
    /// The share of saved actions after which it looks, and likewise repeats. A large world needs few such checks
    /// and should not be loaded by them, where a small one needs many.
    nosiness: f64,
    connection: Connection,
    sight: Option<Sight>,
    seen: Vec<Position>,
    next_due: Time,
    last_id: ActionId,
    last_tag: Tag,
    pending: BTreeMap<ActionId, Pending>,
    next_retry: Time,
    crossing: Option<(ActionId, Time)>,
    last_saved: Option<(ActionId, Action)>,
    probing: Option<Probing>,
    settled: bool,
}

impl Player {
    /// One player lasts through all its peer's restarts. It does nothing until [`start`](Self::start).
    pub fn new(population: &Population, peer: PeerNo, me: PlayerId) -> Self {
        Self {
            me,
            rng: population.rng("player", peer),
            roaming: Roaming::new(population, peer),
            reshaping: Reshaping::new(population),
            paint_bytes: population.scenario().players.paint_bytes,
            nosiness: (4.0 / f64::from(population.scenario().peers.online)).clamp(0.002, 0.1),
            connection: Connection::Closed,
            sight: None,
            seen: Vec::new(),
            next_due: Time::NEVER,
            last_id: ActionId(0),
            last_tag: 0,
            pending: BTreeMap::new(),
            next_retry: Time::NEVER,
            crossing: None,
            last_saved: None,
            probing: None,
            settled: false,
        }
    }

    /// Carries on from a player that died with its lab.
    pub fn recall(&mut self, Recollection { mut seen, last_id, unanswered, .. }: Recollection) {
        (self.seen, self.last_id) = (seen.split_off(seen.len().saturating_sub(MAX_SEEN)), last_id);
        let pending = |(id, (due, action))| (id, Pending { action, due, retries: 0, state: Awaiting::Retry(Time(0)) });
        self.pending = unanswered.into_iter().rev().take(MAX_PENDING).map(pending).collect();
        self.next_retry = Time(0);
    }

    /// The player sits down: actions fall due from now on, whether or not there is a connection.
    pub fn start(&mut self, now: Time) {
        self.next_due = now;
        self.draw_next_due();
    }

    /// The player leaves.
    pub fn stop(&mut self) {
        (self.next_due, self.probing) = (Time::NEVER, None);
    }

    /// No new action falls due again, but every outcome that is still unknown is asked for once more.
    pub fn settle(&mut self, now: Time) {
        self.stop();
        self.settled = true;
        for pending in self.pending.values_mut().filter(|pending| matches!(pending.state, Awaiting::Retry(_))) {
            (pending.retries, pending.state) = (0, Awaiting::Retry(now + FIRST_RETRY * 10));
            self.next_retry = self.next_retry.min(now + FIRST_RETRY * 10);
        }
    }

    pub fn gather(&mut self, now: Time, crowd: Option<Crowd>, moves: &mut Vec<Move>) {
        self.roaming.set_crowd(crowd);
        self.set_out(now, moves);
    }

    pub fn go_home(&mut self, now: Time, moves: &mut Vec<Move>) {
        self.roaming.go_home();
        self.set_out(now, moves);
    }

    fn set_out(&mut self, now: Time, moves: &mut Vec<Move>) {
        if self.connection != Connection::Closed || self.next_due != Time::NEVER {
            self.start(now);
        }
        if let Some(sight) = self.sight.as_ref().filter(|_| self.can_act() && self.crossing.is_none())
            && let Some(sail) = self.roaming.summons(sight.position.cell)
        {
            self.act(now, sail, moves);
        }
    }

    /// Sends harmless actions until one is saved, to learn when the cell can commit again.
    pub fn probe(&mut self, now: Time) {
        if !self.settled {
            self.probing = Some(Probing { since: now, first: self.last_id.next(), next: now });
        }
    }

    /// A new connection is open. [`hear`](Self::hear) does this by itself for a [`Reply::Hello`].
    pub fn connected(&mut self, now: Time, moves: &mut Vec<Move>) {
        self.connection = Connection::Joining;
        let request = Request::Subscribe { resume: self.sight.as_ref().map(|s| s.position), seen: self.seen.clone() };
        moves.push(Move::Send { due: now, request });
    }

    pub fn disconnected(&mut self) {
        self.connection = Connection::Closed;
        for pending in self.pending.values_mut().filter(|pending| pending.state == Awaiting::Answer) {
            pending.state = Awaiting::Retry(Time(0));
            self.next_retry = Time(0);
        }
    }

    /// As after `set_back`: the next connection says nothing of what was seen.
    pub fn forget_what_was_seen(&mut self) {
        (self.sight, self.seen, self.crossing) = (None, Vec::new(), None);
    }

    /// The cell as this player last saw it.
    pub fn sight(&self) -> Option<&Sight> {
        self.sight.as_ref()
    }

    /// Whether its peer, since it last started, has shown it a cell.
    pub fn can_act(&self) -> bool {
        self.connection == Connection::Playing
    }

    /// When [`wake`](Self::wake) has something to do. It may be in the past.
    pub fn next_wake(&self) -> Time {
        let probe = self.probing.map_or(Time::NEVER, |probing| probing.next);
        if self.can_act() { self.next_due.min(self.next_retry).min(probe) } else { self.next_due }
    }

    pub fn wake(&mut self, now: Time, moves: &mut Vec<Move>) {
        if self.can_act() {
            self.retry(now, moves);
            self.send_probe(now, moves);
        }
        while self.next_due <= now {
            self.play(self.next_due, moves);
            self.draw_next_due();
        }
    }

    pub fn hear(&mut self, now: Time, reply: &Reply, moves: &mut Vec<Move>) {
        match reply {
            Reply::Hello { .. } => self.connected(now, moves),
            Reply::View { scene } => self.see(now, scene, moves),
            Reply::Resumed { .. } => self.connection = Connection::Playing,
            Reply::Events { cell, tick, events, .. } => {
                if let Some(sight) = self.sight.as_mut().filter(|sight| sight.position.cell == *cell) {
                    sight.advance(self.me, *tick, events);
                }
            }
            Reply::Outcome { id, outcome } => self.learn(now, *id, *outcome, moves),
            Reply::Read { tag, data } => {
                let sight = self.sight.as_ref().filter(|_| self.can_act() && self.crossing.is_none() && !self.settled);
                if let Some(settle) = sight.and_then(|sight| self.reshaping.on_read(&sight.view, *tag, &data.0)) {
                    self.act(now, settle, moves);
                }
            }
            _ => {}
        }
    }

    /// Sends an action of the caller's choosing, to be retried and checked like any other.
    pub fn act(&mut self, due: Time, action: Action, moves: &mut Vec<Move>) -> ActionId {
        self.last_id = self.last_id.next();
        let id = self.last_id;
        if action.is_crossing() {
            self.crossing = Some((id, due));
        }
        if self.pending.len() >= MAX_PENDING
            && let Some((oldest, _)) = self.pending.pop_first()
        {
            self.crossing.take_if(|(crossing, _)| *crossing == oldest);
        }
        self.pending.insert(id, Pending { action: action.clone(), due, retries: 0, state: Awaiting::Answer });
        moves.push(Move::Send { due, request: Request::act(id, action, false) });
        id
    }

    fn draw_next_due(&mut self) {
        let rate = self.roaming.actions_per_s();
        self.next_due = match self.settled || rate == 0.0 {
            true => Time::NEVER,
            false => self.next_due + dice::seconds(dice::exponential(&mut self.rng) / rate),
        };
    }

    fn play(&mut self, due: Time, moves: &mut Vec<Move>) {
        if self.crossing.is_some_and(|(_, since)| due < since + CROSSING_PAUSE) {
            return;
        }
        let playing = self.can_act();
        let Some(sight) = self.sight.as_ref().filter(|_| playing) else {
            return moves.push(Move::Unsent(Action::Walk { to: Spot::CENTRE }));
        };
        self.pending.retain(|_, pending| !matches!(pending.state, Awaiting::Event(at) if !sight.is_before(at)));
        let rng = &mut self.rng;
        let crossing = self.crossing.is_none().then(|| self.roaming.crossing(sight.position.cell, rng)).flatten();
        let stays = crossing.is_none() && self.crossing.is_none();
        if let Some(stroke) = stays.then(|| self.reshaping.stroke(&sight.view, rng)).flatten() {
            self.last_tag += 1;
            let is_settling = self.pending.values().any(|pending| matches!(pending.action, Action::Settle { .. }));
            let settle = if is_settling { None } else { self.reshaping.settle(&sight.view, self.last_tag) };
            self.act(due, stroke, moves);
            return match settle {
                Some(Ok(action)) => _ = self.act(due, action, moves),
                read => moves.extend(read.and_then(Result::err).map(|request| Move::Send { due, request })),
            };
        }
        let action = crossing.unwrap_or_else(|| {
            // In the middle of a crossing only a walk is sure to be legal, whichever cell gets it.
            let deed = if self.crossing.is_some() { Deed::Walk } else { self.roaming.deed(rng) };
            let pending: Vec<_> = self.pending.values().map(|pending| pending.action.clone()).collect();
            bot::choose(deed, self.me, &sight.view, &sight.satchel, sight.tick, &pending, rng)
        });
        let action = match (action, self.paint_bytes) {
            (Action::Say { .. }, Some(bytes)) => {
                Action::Paint { data: Data(Vec::from_iter((0..bytes).map(|_| rng.u8(..))).into()) }
            }
            (action, _) => action,
        };
        self.act(due, action, moves);
    }

    fn see(&mut self, now: Time, scene: &Scene, moves: &mut Vec<Move>) {
        self.connection = Connection::Playing;
        self.last_id = self.last_id.max(scene.last_action);
        let Some(left) = self.sight.replace(Sight::of(self.me, scene)).map(|sight| sight.position) else { return };
        if left.cell == scene.cell {
            // The avatar may have been to and from a cell that this player never saw.
            self.crossing.take_if(|(id, _)| !self.pending.contains_key(id));
            return;
        }
        self.seen.retain(|seen| seen.cell != left.cell && seen.cell != scene.cell);
        self.seen.drain(..(self.seen.len() + 1).saturating_sub(MAX_SEEN));
        self.seen.push(left);
        (self.crossing, self.probing) = (None, None);
        if dice::chance(&mut self.rng, 5.0 * self.nosiness) {
            self.repeat(now, moves);
        }
    }

    fn learn(&mut self, now: Time, id: ActionId, outcome: Outcome, moves: &mut Vec<Move>) {
        if matches!(outcome, Outcome::Saved { .. }) {
            self.probing.take_if(|probing| id >= probing.first);
        }
        let Some(pending) = self.pending.get_mut(&id).filter(|p| !matches!(p.state, Awaiting::Event(_))) else {
            return;
        };
        match outcome {
            Outcome::Saved { cell, version } => {
                pending.state = Awaiting::Event(Position { cell, version });
                if !pending.action.is_crossing() {
                    self.last_saved = Some((id, pending.action.clone()));
                }
                self.pry(now, moves);
            }
            Outcome::Unknown => {
                let patient = pending.retries < MAX_RETRIES;
                let at = if patient { now + FIRST_RETRY * (1 << pending.retries) } else { Time::NEVER };
                pending.state = Awaiting::Retry(at);
                self.next_retry = self.next_retry.min(at);
                self.crossing.take_if(|(crossing, _)| *crossing == id && !patient);
            }
            Outcome::AgainstRules { .. } | Outcome::Refused { .. } => {
                self.pending.remove(&id);
                self.crossing.take_if(|(crossing, _)| *crossing == id);
            }
        }
    }

    /// Just after an action was saved is when a view is most likely to lack it.
    fn pry(&mut self, now: Time, moves: &mut Vec<Move>) {
        if dice::chance(&mut self.rng, self.nosiness) {
            self.last_tag += 1;
            moves.push(Move::Send { due: now, request: Request::Look { tag: self.last_tag } });
        }
        if dice::chance(&mut self.rng, self.nosiness / 2.0) {
            self.repeat(now, moves);
        }
    }

    /// Sends a saved action again, as a client that missed the answer would.
    fn repeat(&mut self, now: Time, moves: &mut Vec<Move>) {
        if let Some((id, action)) = self.last_saved.take() {
            moves.push(Move::Send { due: now, request: Request::act(id, action, true) });
        }
    }

    fn retry(&mut self, now: Time, moves: &mut Vec<Move>) {
        if self.next_retry > now {
            return;
        }
        self.next_retry = Time::NEVER;
        for (&id, pending) in &mut self.pending {
            match pending.state {
                Awaiting::Retry(at) if at <= now => {
                    (pending.retries, pending.state) = (pending.retries + 1, Awaiting::Answer);
                    let request = Request::act(id, pending.action.clone(), true);
                    moves.push(Move::Send { due: pending.due, request });
                }
                Awaiting::Retry(at) => self.next_retry = self.next_retry.min(at),
                Awaiting::Answer | Awaiting::Event(_) => {}
            }
        }
    }

    fn send_probe(&mut self, now: Time, moves: &mut Vec<Move>) {
        let Some(probing) = self.probing.as_mut().filter(|probing| probing.next <= now) else { return };
        probing.next = now + PROBE_EVERY.max((now - probing.since) / 20);
        self.last_id = self.last_id.next();
        let action = Action::Walk { to: Spot::CENTRE };
        moves.push(Move::Probe(Request::act(self.last_id, action, false)));
    }
}
