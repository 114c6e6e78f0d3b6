//! Forwarding for a peer without UDP.
//!
//! Its door is the only peer that it can reach, and so the forwarder of all its sessions. It *introduces* whomever it calls, and
//! the door dials that peer. The door may fail to get a direct path, as it always does to a peer behind another door. It then passes
//! the datagrams *onward* to that peer's rendezvous peer. Those are the only paths with two forwarders.

use wire::{Contact, Map, PeerId, Time};

use super::datagram::{Header, Item, Purpose, SessionId, Stamp};
use super::sending::IN_TOUCH;
use super::session::Stage;
use super::{IDLE, MAX_SESSIONS, Path, Transport};
use crate::Class;

#[derive(Default)]
pub struct Doors {
    /// The one that carries this peer.
    pub own: Option<Contact>,
    /// For each peer that is reached through another forwarder: which, and when that way was last used.
    onward: Map<PeerId, (PeerId, Time)>,
}

impl Doors {
    pub fn sweep(&mut self, now: Time) {
        self.onward.retain(|_, (_, used)| now - *used < IDLE);
    }

    fn note_onward(&mut self, now: Time, to: PeerId, forwarder: PeerId) {
        if self.onward.len() < MAX_SESSIONS || self.onward.contains_key(&to) {
            self.onward.insert(to, (forwarder, now));
        }
    }
}

impl Transport {
    /// From now on every dial goes through this door. No session has a path any more, so those with something to send are dialled again.
    pub fn go_through(&mut self, now: Time, door: Contact, contact_of: impl Fn(PeerId) -> Option<Contact>) {
        self.doors.own = Some(door);
        let old = Vec::from_iter(self.sessions.keys().copied());
        let old = Vec::from_iter(old.into_iter().filter_map(|id| self.forget(id)));
        self.dial(now, &door);
        for session in old {
            let Some(contact) = session.peer.and_then(&contact_of) else { continue };
            if session.is_open() {
                self.reset_by.push(contact.id);
            } else if let Some(id) = self.dial(now, &contact) {
                self.session(id).inherit(*session);
            }
        }
    }

    pub(super) fn try_own_door(&mut self, now: Time, id: SessionId, to: &Contact) {
        let Some(door) = self.doors.own.filter(|door| door.id != to.id) else { return };
        let Some(with_door) = self.dial(now, &door) else { return };
        if matches!(&self.session(id).stage, Stage::Handshake(it) if !it.paths.contains(&Path::Via(door.id))) {
            self.queue_item(now, with_door, Class::Vote, &Item::Introduce(Box::new(*to)));
            self.try_path(now, id, Path::Via(door.id), true);
        }
    }

    pub(super) fn on_introduce(&mut self, now: Time, from: Contact, to: &Contact) {
        if !wire::is_carried(from.addr) || self.is_in_touch(now, to.id) {
            return;
        }
        let via = to.via.filter(|via| via.id != self.me && via.id != to.id);
        if let Some(via) = via.filter(|via| self.dial_for(now, from.id, &via.contact(), false)) {
            self.doors.note_onward(now, to.id, via.id);
        }
        if !wire::is_carried(to.addr) {
            self.dial_for(now, from.id, to, false);
        }
    }

    /// The session by which a datagram for this peer must go onward, if it must.
    pub(super) fn next_forwarder(&mut self, now: Time, to: PeerId) -> Option<SessionId> {
        let (forwarder, _) = *self.doors.onward.get(&to).filter(|_| !self.is_in_touch(now, to))?;
        let (session, _) = self.direct_session(forwarder)?;
        self.doors.note_onward(now, to, forwarder);
        Some(session)
    }

    pub(super) fn on_onward(&mut self, now: Time, forwarder: Contact, item: Item) {
        let Item::Onward { from, addr, to, class, datagram } = item else { return };
        // It goes no further than this, so that no two forwarders can pass it to and fro.
        if self.direct_session(to).is_some() && self.next_forwarder(now, to).is_none() {
            self.doors.note_onward(now, from, forwarder.id);
            self.forward(
                now,
                Contact::new(from, addr),
                Item::Forward { to, class, purpose: Purpose::Traffic, datagram },
            );
        }
    }

    fn is_in_touch(&self, now: Time, peer: PeerId) -> bool {
        let session = self.direct_session(peer).map(|(id, _)| &self.sessions[&id]);
        session.is_some_and(|session| session.is_open() && now - session.heard < IN_TOUCH)
    }

    /// A datagram of no session. Any peer of this world answers it with a reset, which is no longer and has the same id.
    pub fn knock(&mut self, now: Time) -> (SessionId, Vec<u8>) {
        let session = self.credentials.draw_session();
        (session, Header { session, sent: Stamp::of(now), echo: None }.write(None, &[0; 8]))
    }
}
