//! Congestion control for handshakes.
//!
//! A handshake is a hundred times the work of a packet, and whatever goes wrong above ends in more of them: a lost partner is
//! dialled again, and a lookup that gets no answer asks strangers. The scheduler sees only our own line. So where something
//! beyond it is overloaded, such as a forwarder, a provider or the processor, dials would keep it so.
//!
//! Each sign that dials are struggling therefore doubles the gap between them, and each that goes well shortens it. Silence
//! counts only after two such signs in a row, since the peer may be dead. A dial that waits its turn is unsent, so nobody is
//! accused for that time.
//!
//! `journal/congestion.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use super::datagram::SessionId;
use super::{HANDSHAKE_TIMEOUT, Transport};

/// Between dials, unless there is none.
const GAP: std::ops::RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_millis(2560);
/// No longer one outlasts a dial that went well.
const AFTER_A_SUCCESS: Duration = Duration::from_millis(500);
/// From this gap on, nothing is sent that can be spared.
const CONGESTED: Duration = Duration::from_millis(160);
/// Signs that come together have one cause.
const ONE_CAUSE: Duration = Duration::from_millis(400);
const OVER_AFTER: Duration = Duration::from_secs(15);
/// A dial has struggled if each hop took this much longer than twice the quickest dial: it has lost two packets, or met a long queue.
const STRUGGLE: Duration = Duration::from_millis(600);
/// If even the quickest took longer than this, it has met that queue too.
const QUICK: Duration = Duration::from_millis(200);
/// Lookups get one turn in so many, however many partners wait.
const TURNS: u8 = 3;
/// Dials that were given up, and whose answers may yet come.
const REMEMBERED: usize = 64;

pub struct Dialling {
    gap: Duration,
    doubled_at: Time,
    struggled_at: Time,
    /// Since a dial last went well.
    signs: u8,
    quickest: Duration,
    dialled_at: Time,
    turn: u8,
    /// The oldest first.
    waiting: VecDeque<(Time, SessionId)>,
    given_up: VecDeque<SessionId>,
}

impl Dialling {
    pub fn new() -> Self {
        let (gap, doubled_at, struggled_at, signs, dialled_at, turn, waiting, given_up) = Default::default();
        Self { gap, doubled_at, struggled_at, signs, quickest: HANDSHAKE_TIMEOUT, dialled_at, turn, waiting, given_up }
    }

    fn gap(&self, now: Time) -> Duration {
        if now - self.struggled_at < OVER_AFTER { self.gap } else { Duration::ZERO }
    }

    /// A forwarder had no room for a call, or an answer came after we had given up.
    pub fn struggle(&mut self, now: Time) {
        if self.gap(now).is_zero() {
            self.signs = 0;
        }
        if self.back_off(now) {
            (self.signs, self.struggled_at) = (self.signs.saturating_add(1), now);
        }
    }

    fn back_off(&mut self, now: Time) -> bool {
        let is_news = now - self.doubled_at >= ONE_CAUSE;
        if is_news {
            (self.gap, self.doubled_at) = ((2 * self.gap(now)).clamp(*GAP.start(), *GAP.end()), now);
        }
        is_news
    }

    pub fn give_up(&mut self, now: Time, id: SessionId) {
        if self.signs >= 2 && !self.gap(now).is_zero() {
            self.back_off(now);
        }
        self.given_up.truncate(REMEMBERED - 1);
        self.given_up.push_front(id);
    }

    /// A datagram has come for a session that we do not have.
    pub fn hear_of(&mut self, now: Time, id: SessionId) {
        if let Some(place) = self.given_up.iter().position(|&other| other == id) {
            self.given_up.remove(place);
            self.struggle(now);
        }
    }

    pub fn open(&mut self, now: Time, took: Duration, hops: u32, in_fragments: bool) {
        self.quickest = self.quickest.min(took);
        // Behind a narrow path every dial takes three tries.
        let usual = if in_fragments { self.quickest } else { self.quickest.min(QUICK) };
        if took > (2 * usual + STRUGGLE) * hops {
            self.struggle(now);
        } else {
            let gap = AFTER_A_SUCCESS.min(self.gap * 4 / 5);
            (self.gap, self.signs) = (if 2 * gap < *GAP.start() { Duration::ZERO } else { gap }, 0);
        }
    }

    pub fn is_congested(&self, now: Time) -> bool {
        self.gap(now) >= CONGESTED
    }

    /// About how long a new dial waits.
    pub fn delay(&self, now: Time) -> Duration {
        self.gap(now) + self.waiting.front().map_or(Duration::ZERO, |&(since, _)| now - since)
    }

    pub fn next_wake(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.dialled_at + self.gap(self.dialled_at) }
    }
}

impl Transport {
    /// Lets a new dial begin, now or in its turn.
    pub(super) fn enqueue_dial(&mut self, now: Time, id: SessionId) {
        self.dialling.waiting.push_back((now, id));
        if self.dialling.waiting.len() == 1 {
            self.begin_due_dials(now);
        }
    }

    pub(super) fn begin_due_dials(&mut self, now: Time) {
        if self.dialling.next_wake() > now {
            return;
        }
        let is_wanted = |id: &SessionId| self.sessions.get(id).is_some_and(|session| session.is_wanted(now));
        for (_, id) in Vec::from_iter(self.dialling.waiting.iter().copied().filter(|(_, id)| !is_wanted(id))) {
            self.forget(id);
        }
        self.dialling.waiting.retain(|(_, id)| self.sessions.contains_key(id));
        while self.dialling.next_wake() <= now {
            let Dialling { waiting, turn, dialled_at, .. } = &mut self.dialling;
            (*turn, *dialled_at) = ((*turn + 1) % TURNS, now);
            let awaited = waiting.iter().find(|(_, id)| *turn == 0 || self.sessions[id].is_awaited());
            let (_, id) = *awaited.unwrap_or(&waiting[0]);
            self.begin_dial(now, id);
        }
    }

    /// Takes a dial out of the queue, if it is there.
    pub(super) fn begin_dial(&mut self, now: Time, id: SessionId) {
        if let Some(place) = self.dialling.waiting.iter().position(|&(_, other)| other == id) {
            self.dialling.waiting.remove(place);
            self.session(id).stir_quic();
            self.settle(now, id);
        }
    }
}
