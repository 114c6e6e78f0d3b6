//! The part of the judge that sits beside each peer. It judges nothing: it only writes down, cheaply.

use std::mem::take;
use std::ops::Range;

use api::{Position, Reply, Request, Scene};
use peer::Note;
use rules::Action;
use wire::{CellId, Data, PeerId, Time};

use crate::fact::{ClientFact, HostFact, Life, Replica, Tape, Usage, Way};
use crate::hosts::Nat;

/// Records one key's client, process and disk, across all its restarts. Calls must come in the order of their times.
#[derive(Debug)]
pub struct Recorder {
    tape: Tape,
    has_player: bool,
    /// Until they have been recorded, at the first start.
    band: Option<Range<u32>>,
    nat: Option<Nat>,
    way: Way,
    is_lying: bool,
}

impl Recorder {
    pub fn new(peer: PeerId) -> Self {
        Self {
            tape: Tape { peer, client: Vec::new(), host: Vec::new() },
            has_player: true,
            band: None,
            nat: None,
            way: Way::Native,
            is_lying: false,
        }
    }

    /// For a peer at which nobody plays, so that no player is waited for when it starts.
    pub fn without_player(peer: PeerId) -> Self {
        Self { has_player: false, ..Self::new(peer) }
    }

    /// The cells with these numbers are the band of the player's own continent. Otherwise all are.
    pub fn at_home_in(self, band: Range<u32>) -> Self {
        Self { band: Some(band), ..self }
    }

    /// Otherwise it is open.
    pub fn behind(self, nat: Nat) -> Self {
        Self { nat: Some(nat), way: if nat == Nat::Blocked { Way::Blocked } else { self.way }, ..self }
    }

    /// For a player who has no peer, and so is no host.
    pub fn of_a_visitor(self) -> Self {
        Self { way: Way::Visitor, ..self }
    }

    /// A visitor's door has vanished, or the visitor can act again.
    pub fn has_a_door(&mut self, now: Time, has_one: bool) {
        self.client(now, ClientFact::HasADoor(has_one));
    }

    /// The facts since the last call, if there are any.
    pub fn take(&mut self) -> Option<Tape> {
        let Tape { peer, client, host } = &mut self.tape;
        (client.len() + host.len() > 0).then(|| Tape { peer: *peer, client: take(client), host: take(host) })
    }

    /// The client sent a request that fell due at `due`. An action is timed from its first `due`.
    pub fn sent(&mut self, now: Time, due: Time, request: &Request) {
        self.request(now, due, request, true);
    }

    /// The client sent an action only to learn whether its cell can commit. It is checked, but not timed.
    pub fn probe(&mut self, now: Time, request: &Request) {
        self.request(now, now, request, false);
    }

    /// An action fell due while the client had no way to send it.
    pub fn unsent(&mut self, now: Time, action: &Action) {
        self.client(now, ClientFact::Unsent { crossing: action.is_crossing() });
    }

    pub fn got(&mut self, now: Time, reply: &Reply) {
        let fact = match reply {
            Reply::Events { cell, tick, events, .. } => {
                ClientFact::Events { cell: *cell, tick: *tick, events: events.clone() }
            }
            Reply::Outcome { id, outcome } => ClientFact::Answered { id: *id, outcome: *outcome },
            Reply::View { scene } => ClientFact::Viewed(trimmed(scene)),
            Reply::Look { tag, scene } => ClientFact::Shown { tag: *tag, scene: trimmed(scene) },
            Reply::Resumed { cell, version, .. } => ClientFact::Resumed(Position { cell: *cell, version: *version }),
            Reply::Stale { cell, why } => ClientFact::Marked { cell: *cell, stale: why.is_some() },
            Reply::Waiting { why: api::Wait::TooOld } => ClientFact::ToldTooOld,
            Reply::Waiting { .. } => ClientFact::Waiting,
            _ => return,
        };
        self.client(now, fact);
    }

    pub fn life(&mut self, now: Time, life: Life) {
        if self.has_player {
            if let Some(band) = self.band.take() {
                self.client(now, ClientFact::AtHomeIn(band));
            }
            if self.way != Way::Native && life == Life::Started {
                self.client(now, ClientFact::Comes(self.way));
            }
            self.client(now, ClientFact::Life(life));
        }
        if let Some(nat) = self.nat.take() {
            self.host(now, HostFact::Behind(nat));
        }
        self.host(now, HostFact::Life(life));
    }

    pub fn note(&mut self, now: Time, note: Note) {
        let fact = match note {
            Note::Elected { cell, epoch, handover } => HostFact::Elected { cell, epoch, handover },
            Note::SteppedDown { cell, epoch } => HostFact::SteppedDown { cell, epoch },
            Note::Copied { bytes, .. } => HostFact::Copied(bytes),
            Note::Alarm { cell, trouble } => HostFact::Alarm(cell, trouble),
            Note::HostedCrowd { cell, sessions, handshakes } => HostFact::HostedCrowd { cell, sessions, handshakes },
            Note::KeptVotes { .. } => return,
            Note::Rare { path, .. } => HostFact::Rare(path),
            Note::Lied { cell, lie } => HostFact::Lied(cell, lie),
            Note::Convicted { cell, liar } => HostFact::Convicted(cell, liar),
        };
        self.host(now, fact);
    }

    /// The disk now holds this. Saying so twice does no harm.
    pub fn replica(&mut self, now: Time, replica: Replica) {
        let Replica { member, group, bytes, whole } = replica;
        self.host(now, HostFact::Holds { member, group: Box::new(group.into()), bytes, whole });
    }

    pub fn replica_gone(&mut self, now: Time, cell: CellId) {
        self.host(now, HostFact::Dropped(cell));
    }

    /// The disk holds nothing, until [`replica`](Self::replica) says otherwise.
    pub fn disk_replaced(&mut self, now: Time) {
        self.host(now, HostFact::DiskReplaced);
    }

    /// The peer's machine went down, and not only its process. Its disk `is_set_back` if it may have lost what it had synced.
    pub fn rebooted(&mut self, now: Time, is_set_back: bool) {
        self.host(now, HostFact::Rebooted { is_set_back });
    }

    /// From now on the peer's clock runs at this rate, across restarts too.
    pub fn clock_rate(&mut self, now: Time, rate: f64) {
        self.host(now, HostFact::ClockRate(rate));
    }

    /// From now on the peer does, or does not, run altered code, across restarts too.
    pub fn lying(&mut self, now: Time, is_lying: bool) {
        if std::mem::replace(&mut self.is_lying, is_lying) != is_lying {
            self.host(now, HostFact::Lying(is_lying));
            if self.has_player {
                self.client(now, ClientFact::Lying(is_lying));
            }
        }
    }

    pub fn usage(&mut self, now: Time, usage: Usage) {
        self.host(now, HostFact::Used(Box::new(usage)));
    }

    fn request(&mut self, now: Time, due: Time, request: &Request, timed: bool) {
        let fact = match request {
            Request::Act { id, action, .. } => {
                ClientFact::Acted { id: *id, due: due.into(), action: Box::new(action.clone()), timed }
            }
            Request::Subscribe { .. } => ClientFact::Subscribed,
            Request::Look { tag } => ClientFact::Looked { tag: *tag },
            _ => return,
        };
        self.client(now, fact);
    }

    fn client(&mut self, now: Time, fact: ClientFact) {
        self.tape.client.push((now.into(), fact));
    }

    fn host(&mut self, now: Time, fact: HostFact) {
        if self.way != Way::Visitor {
            self.tape.host.push((now.into(), fact));
        }
    }
}

/// A scene without its bulk, and without the peer's own word on who hosts it.
fn trimmed(scene: &Scene) -> Box<Scene> {
    Box::new(Scene { mural: Data::default(), coordinator: None, voters: Vec::new(), ..scene.clone() })
}
