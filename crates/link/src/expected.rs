//! Waiting for a peer's call, in place of dialling it.
//!
//! Two peers who dial each other at once both pay for two handshakes. And to dial a hidden peer takes two, since its rendezvous peer
//! comes first. So a peer with hundreds of callers lets them do the dialling.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Blob, Bytes, Contact, PeerId, Time};

use crate::{Care, Class, Links};

/// Time to be told whom to call, and for a handshake that loses a packet.
const PATIENCE: Duration = Duration::from_millis(1000);
const MAX_PEERS: usize = 256;
const MAX_MESSAGES: usize = 32;

pub struct Withheld {
    pub to: Contact,
    pub class: Class,
    pub care: Care,
    pub head: Bytes,
    pub body: Blob,
}

/// The oldest first, each with the end of our patience.
#[derive(Default)]
pub struct Expected(VecDeque<(Time, PeerId, Vec<Withheld>)>);

impl Expected {
    pub fn includes(&self, peer: PeerId) -> bool {
        self.0.iter().any(|it| it.1 == peer)
    }

    /// Where a message to this peer is to wait, if it is.
    pub fn room_for(&mut self, peer: PeerId) -> Option<&mut Vec<Withheld>> {
        self.0.iter_mut().find(|it| it.1 == peer).map(|it| &mut it.2).filter(|all| all.len() < MAX_MESSAGES)
    }

    pub fn next_wake(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |it| it.0)
    }
}

impl Links {
    /// This peer is about to call. What is sent to it meanwhile waits for that, and it is dialled only if it does not.
    pub fn expect_call(&mut self, now: Time, peer: PeerId) {
        let is_needless = self.is_warm(now, peer) || self.expected.includes(peer) || peer == self.me;
        if !is_needless && self.expected.0.len() < MAX_PEERS {
            self.expected.0.push_back((now + PATIENCE, peer, Vec::new()));
        }
    }

    pub(crate) fn stop_expecting(&mut self, now: Time, peer: PeerId) {
        let Some(place) = self.expected.0.iter().position(|it| it.1 == peer) else { return };
        for Withheld { to, class, care, head, body } in self.expected.0.remove(place).into_iter().flat_map(|it| it.2) {
            self.send_with(now, &to, class, care, head, body);
        }
    }

    pub(crate) fn tend_the_expected(&mut self, now: Time) {
        while let Some(&(_, peer, _)) = self.expected.0.front().filter(|it| it.0 <= now) {
            self.stop_expecting(now, peer);
        }
    }
}
