//! Choosing between UDP and a door's WebSocket.
//!
//! A peer that sends, and hears nothing, *knocks* at the doors that it knows by UDP. After a second without an answer it has the
//! shell [call](DoorCall) one, and knocks through the WebSocket. Once that is answered, all its sessions go through that door
//! (`transport/doors.rs`). It goes on knocking by UDP, and leaves the door when that is answered.
//!
//! The shell knows only that datagrams to and from [`CARRIER`] belong in the WebSocket. A peer that knows no door does none of this.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{CARRIER, Contact, PeerId, Time, is_local};

use crate::connection::SessionId;
use crate::{Links, Output};

/// Of silence, before the first knock. Two more follow before a door is called.
const QUIET: Duration = Duration::from_millis(400);
const KNOCK_GAP: Duration = Duration::from_millis(200);
const WITHOUT_UDP: Duration = Duration::from_secs(1);
/// For a proxy, TCP, TLS and the WebSocket, across an ocean.
const TO_OPEN: Duration = Duration::from_secs(4);
/// Doors often vanish together, so where there is another to try, the first call gets only this long. Each next gets as much more.
const FIRST_TRY: Duration = Duration::from_millis(1200);
/// A door that is silent for this long has gone. TCP has repeated a lost segment three times by then.
const DOOR_SILENCE: Duration = Duration::from_millis(2500);
/// Between knocks while a door carries us.
const CARRIED_GAP: Duration = Duration::from_secs(1);
/// UDP is back once so many knocks in a row are answered. A firewall may let the odd one through.
const ANSWERS_TO_LEAVE: u8 = 3;
/// The rest after each door has been tried in vain grows by this much, up to that. A door that has rebooted waits only a few
/// seconds for those who may know its disk to be old.
const REST: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(1500));
/// A door that seems to reach nobody gets the first of these, and each next twice as long. All the others may simply be away.
const FAIR_TRIAL: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(32));
/// Knocks that may still be answered.
const REMEMBERED: usize = 16;

/// The WebSocket that the shell is to have open. It opens another whenever this changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DoorCall {
    pub door: PeerId,
    pub serial: u32,
}

pub struct Carrier {
    /// The best first.
    doors: Vec<Contact>,
    state: State,
    serial: u32,
    /// The calls since one was last answered, or UDP was.
    failures: usize,
    /// Those of them that were given up in silence.
    timeouts: u32,
    knocks: Vec<SessionId>,
    /// When the last door began to carry us, and how long it may lead nowhere.
    trial: (Time, Duration),
    pub wake: Time,
}

#[derive(Clone, Copy)]
enum State {
    Udp,
    /// Something was sent at this time, and nothing has been heard since.
    Unanswered(Time),
    Calling {
        door: Contact,
        since: Time,
    },
    /// Between calls.
    Resting {
        until: Time,
    },
    Carried {
        door: Contact,
        heard: Time,
        udp_answers: u8,
        awaits_udp: bool,
    },
}

impl Carrier {
    pub fn new() -> Self {
        Self {
            doors: Vec::new(),
            state: State::Udp,
            serial: 0,
            failures: 0,
            timeouts: 0,
            knocks: Vec::new(),
            trial: (Time(0), FAIR_TRIAL.0),
            wake: Time::NEVER,
        }
    }

    /// A datagram of a session has come from there.
    pub fn hear(&mut self, now: Time, from: SocketAddr) {
        // A housemate is behind the same firewall.
        let is_telling = || !is_local(from.ip()) || self.doors.iter().any(|door| is_local(door.addr.ip()));
        match &mut self.state {
            State::Carried { heard, .. } if from == CARRIER => *heard = now,
            State::Unanswered(_) if is_telling() => (self.state, self.wake) = (State::Udp, Time::NEVER),
            // Others may still answer where the doors are down.
            State::Calling { .. } | State::Resting { .. } if from != CARRIER && is_telling() => {
                (self.state, self.wake) = (State::Udp, now)
            }
            _ => {}
        }
    }

    fn call_next(&mut self, now: Time) {
        self.serial += 1;
        self.state = match self.doors.get(self.failures % self.doors.len().max(1)) {
            Some(&door) => State::Calling { door, since: now },
            None => State::Udp,
        };
    }

    fn give_up_call(&mut self, now: Time) {
        self.failures += 1;
        let count = self.doors.len().max(1);
        match self.failures % count {
            0 => self.state = State::Resting { until: now + (REST.0 * (self.failures / count) as u32).min(REST.1) },
            _ => self.call_next(now),
        }
    }

    fn give_up_door(&mut self, now: Time, door: Contact) {
        self.failures = self.doors.iter().position(|it| it.id == door.id).map_or(0, |at| at + 1);
        self.call_next(now);
    }
}

impl Links {
    /// The doors to turn to, the best first.
    pub fn set_doors(&mut self, doors: impl Iterator<Item = Contact>) {
        self.carrier.doors = doors.filter(|door| door.id != self.me).map(|it| self.transport.orient(it)).collect();
    }

    pub fn door_call(&self) -> Option<DoorCall> {
        match self.carrier.state {
            State::Calling { door, .. } | State::Carried { door, .. } => {
                Some(DoorCall { door: door.id, serial: self.carrier.serial })
            }
            State::Udp | State::Unanswered(_) | State::Resting { .. } => None,
        }
    }

    /// The shell could not open that WebSocket, or it has closed.
    pub fn on_door_closed(&mut self, now: Time, call: DoorCall) {
        match self.carrier.state {
            _ if self.door_call() != Some(call) => return,
            State::Carried { door, .. } => self.carrier.give_up_door(now, door),
            _ => self.carrier.give_up_call(now),
        }
        self.carrier.wake = now;
    }

    /// Our door answers, but seems to have lost the other peers.
    pub fn try_another_door(&mut self, now: Time) {
        let (since, patience) = self.carrier.trial;
        if let Some(door) = self.answering_door().filter(|_| self.carrier.doors.len() > 1 && now - since >= patience) {
            let has_served = self.last_heard_beyond(door.id) > Some(since);
            self.carrier.trial.1 = if has_served { FAIR_TRIAL.0 } else { (2 * patience).min(FAIR_TRIAL.1) };
            self.carrier.give_up_door(now, door);
            self.carrier.wake = now;
        }
    }

    /// The door through which all of this peer's sessions go.
    pub fn own_door(&self) -> Option<Contact> {
        self.transport.doors.own
    }

    /// The same, unless it has been given up, and no other has answered yet.
    pub fn answering_door(&self) -> Option<Contact> {
        self.own_door().filter(|_| matches!(self.carrier.state, State::Carried { .. }))
    }

    pub(crate) fn tend_carrier(&mut self, now: Time) {
        let carrier = &mut self.carrier;
        // After a pause, the silence was our own.
        let has_slept = now - carrier.wake > QUIET;
        let to_open =
            if carrier.doors.len() > 1 { TO_OPEN.min(FIRST_TRY * carrier.timeouts.saturating_add(1)) } else { TO_OPEN };
        match &mut carrier.state {
            State::Unanswered(since) if has_slept => *since = now,
            State::Carried { heard, .. } if has_slept => *heard = now,
            State::Unanswered(since) if now - *since >= WITHOUT_UDP => carrier.call_next(now),
            State::Resting { until } if now >= *until => carrier.call_next(now),
            State::Calling { since, .. } if now - *since >= to_open => {
                carrier.timeouts = carrier.timeouts.saturating_add(1);
                carrier.give_up_call(now)
            }
            &mut State::Carried { door, heard, .. } if now - heard >= DOOR_SILENCE => carrier.give_up_door(now, door),
            _ => {}
        }
        let (first_doors, gap) = ([carrier.doors.first().copied(), carrier.doors.get(1).copied()], KNOCK_GAP);
        let (by_udp, by_carrier, wake) = match &mut carrier.state {
            State::Udp => return self.use_udp(now),
            State::Unanswered(_) => (first_doors, false, now + gap),
            State::Calling { door, .. } => ([Some(*door), None], true, now + gap),
            State::Resting { until } => ([None; 2], false, *until),
            State::Carried { door, heard, udp_answers, awaits_udp } => {
                if std::mem::replace(awaits_udp, true) {
                    *udp_answers = 0;
                }
                let silence_ends = *heard + DOOR_SILENCE;
                ([Some(*door), None], now - *heard >= QUIET, silence_ends.min(now + CARRIED_GAP))
            }
        };
        carrier.wake = wake;
        let by_udp = by_udp.into_iter().flatten().flat_map(|door| door.addrs());
        for to in by_udp.chain(by_carrier.then_some(CARRIER)) {
            let (id, knock) = self.transport.knock(now);
            self.carrier.knocks.truncate(REMEMBERED - 1);
            self.carrier.knocks.insert(0, id);
            self.transport.outgoing.push((to, knock));
        }
    }

    /// Puts what is about to leave for our door on its carrier.
    pub(crate) fn load(&mut self, now: Time) {
        let (carrier, outgoing) = (&mut self.carrier, &mut self.transport.outgoing);
        if let Some(door) = self.transport.doors.own {
            for (to, datagram) in outgoing.iter_mut().filter(|(to, _)| door.addrs().any(|addr| addr == *to)) {
                if !SessionId::of(datagram).is_some_and(|id| carrier.knocks.contains(&id)) {
                    *to = CARRIER;
                }
            }
        } else if matches!(carrier.state, State::Udp) && !carrier.doors.is_empty() && !outgoing.is_empty() {
            (carrier.state, carrier.wake) = (State::Unanswered(now), now + QUIET);
        }
    }

    /// The address that a datagram counts as coming from, unless it only answers a knock.
    pub(crate) fn unload(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> Option<SocketAddr> {
        let knocks = &mut self.carrier.knocks;
        let Some(at) = SessionId::of(datagram).and_then(|id| knocks.iter().position(|knock| *knock == id)) else {
            return if from == CARRIER { self.transport.doors.own.map(|door| door.addr) } else { Some(from) };
        };
        knocks.remove(at);
        match &mut self.carrier.state {
            &mut State::Calling { door, .. } if from == CARRIER => self.use_door(now, door),
            State::Carried { heard, .. } if from == CARRIER => *heard = now,
            _ if from == CARRIER => {}
            State::Carried { udp_answers, awaits_udp, .. } => {
                *udp_answers += u8::from(std::mem::take(awaits_udp));
                if *udp_answers >= ANSWERS_TO_LEAVE {
                    self.use_udp(now);
                }
            }
            _ => self.use_udp(now),
        }
        None
    }

    fn use_door(&mut self, now: Time, door: Contact) {
        tracing::info!("no UDP gets through, so this peer plays through the door of {:.8}", door.id);
        self.carrier.state = State::Carried { door, heard: now, udp_answers: 0, awaits_udp: false };
        (self.carrier.failures, self.carrier.timeouts, self.carrier.wake) = (0, 0, now + CARRIED_GAP);
        self.carrier.trial.0 = now;
        let dialled = self.table.select(|link| link.is_partner() || link.used_at.is_some() && !link.is_cold(now));
        self.transport.go_through(now, door, |peer| Some(self.table.get(peer)?.contact));
        self.outputs.extend(self.transport.reset_by.drain(..).map(Output::Reset));
        self.stand_behind(now, Some(door));
        self.try_contact(now, &door);
        for slot in dialled {
            self.ping(now, slot);
        }
    }

    /// Each link then finds its direct path, as it does beside any forwarder.
    fn use_udp(&mut self, now: Time) {
        (self.carrier.state, self.carrier.failures, self.carrier.wake) = (State::Udp, 0, Time::NEVER);
        self.carrier.timeouts = 0;
        self.carrier.knocks.clear();
        if let Some(door) = self.transport.doors.own.take() {
            tracing::info!("UDP gets through again");
            self.stand_behind(now, None);
            self.try_contact(now, &door);
            self.leave_forwarder(now, door.id);
        }
    }
}
