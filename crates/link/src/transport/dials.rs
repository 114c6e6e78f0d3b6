//! Beginning a session, and choosing the paths that its handshake tries. [`dialling`](super::dialling) says when.

use smallvec::smallvec;
use wire::{Contact, Time};

use super::datagram::SessionId;
use super::sending::Parcel;
use super::session::{Handshake, Session, Stage};
use super::{IDLE, MAX_PATHS, MAX_SESSIONS, Path, Transport};
use crate::Class;

impl Transport {
    /// The session on which to send to this peer. It is dialled if need be, and its rendezvous peer too.
    pub fn dial(&mut self, now: Time, to: &Contact) -> Option<SessionId> {
        self.dial_as(now, to, false)
    }

    pub(super) fn dial_as(&mut self, now: Time, to: &Contact, is_scout: bool) -> Option<SessionId> {
        let mut scouting = None;
        while let Some(&id) = self.peers.get(&to.id).and_then(|sessions| sessions.last()) {
            let session = &self.sessions[&id];
            match &session.stage {
                Stage::Open(cipher) if now - session.heard >= IDLE || cipher.is_spent() => _ = self.forget(id),
                Stage::Open(_) => return Some(id),
                // A busy peer would ignore it.
                Stage::Handshake(how) if how.is_scout && !is_scout => scouting = self.forget(id),
                Stage::Handshake(_) => return Some(self.try_contact(now, id, to)),
                Stage::Refused(_) => {
                    let addrs = [to.addr].into_iter().chain(to.alt.map(|alt| alt.get()));
                    let paths = addrs.map(Path::Direct).chain(to.via.map(|via| Path::Via(via.id)));
                    return self.dial_again_by(now, to.id, paths).map(|id| self.try_contact(now, id, to));
                }
            }
        }
        let to = &self.orient(*to);
        let how = Handshake { is_scout, ..Handshake::new(vec![Path::Direct(to.addr)], to.via.is_some()) };
        let id = self.new_dial(now, to, how)?;
        if let Some(scouting) = scouting {
            self.session(id).inherit(*scouting);
        }
        self.try_contact(now, id, to);
        self.enqueue_dial(now, id);
        Some(id)
    }

    pub(super) fn new_dial(&mut self, now: Time, to: &Contact, how: Handshake) -> Option<SessionId> {
        let id = self.credentials.draw_dial(how.is_scout);
        if to.id == self.me || self.sessions.len() >= MAX_SESSIONS || self.sessions.contains_key(&id) {
            return None;
        }
        let connection = self.endpoint.dial(now, id, self.credentials.first_connection_id(id), to.id)?;
        let mut session = Session::new(now, id, connection, to.addr, how, self.payer(Path::Direct(to.addr)));
        (session.peer, session.quic_due) = (Some(to.id), None);
        self.sessions.insert(id, session);
        self.peers.insert(to.id, smallvec![id]);
        self.usage.dials += 1;
        self.holes.insert(to.id, now);
        Some(id)
    }

    /// The same contact, with the address first that we are surest to have a route to.
    pub fn orient(&self, contact: Contact) -> Contact {
        self.own_addr.map_or(contact, |own| contact.as_seen_from(own))
    }

    /// Has a dial try the ways that a contact names.
    pub(super) fn try_contact(&mut self, now: Time, id: SessionId, to: &Contact) -> SessionId {
        let to = self.orient(*to);
        self.try_path(now, id, Path::Direct(to.addr), true);
        if let (Stage::Handshake(handshake), Some(alt)) = (&mut self.session(id).stage, to.alt) {
            handshake.fallback = Some(Path::Direct(alt.get())).filter(|it| !handshake.ruled_out.contains(it));
        }
        if self.doors.own.is_some() {
            self.try_own_door(now, id, &to);
        } else if let Some(via) = to.via.filter(|via| via.id != to.id && self.dial(now, &via.contact()).is_some()) {
            self.try_path(now, id, Path::Via(via.id), true);
        }
        id
    }

    /// Sends a handshake's latest packet by another path. Its repeats take that too if it `is_likely`.
    pub(super) fn try_path(&mut self, now: Time, id: SessionId, path: Path, is_likely: bool) {
        let session = self.session(id);
        let Stage::Handshake(handshake) = &mut session.stage else { return };
        if handshake.paths.contains(&path) || handshake.ruled_out.contains(&path) || handshake.paths.len() >= MAX_PATHS
        {
            return;
        }
        let packet = handshake.last_sent.clone();
        match is_likely || packet.is_empty() {
            true => handshake.paths.push(path),
            false => handshake.tried_once = Some(path),
        }
        if !packet.is_empty() {
            let parcel = Parcel {
                path,
                to: session.peer,
                purpose: session.purpose(),
                datagram: session.datagram(now, false, &[], &packet),
            };
            self.queue_parcel(now, Class::Lookup, parcel);
        }
    }
}
