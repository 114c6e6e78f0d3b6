//! Path validation, after RFC 9000, section 8.2.
//!
//! A datagram's keys show who made it, but not where that peer is: it may be late, or a copy that an eavesdropper has sent
//! ahead, or its maker may have forged the address. So a new address is sent a challenge, and counts only once the response
//! has come from there. A direct path that has been heard in the meantime is kept.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{PeerId, Time};

use super::datagram::{Item, Purpose, SessionId};
use super::sending::Parcel;
use super::tokens::Token;
use super::{Path, Transport};
use crate::Class;

/// A burst from a new address draws one challenge, and a lost one is soon replaced.
const CHALLENGE_GAP: Duration = Duration::from_millis(20);

/// Nothing is kept of one, so challenges to false addresses cannot displace that to the true one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Challenge {
    sent_us: u64,
    token: Token,
}

impl Transport {
    /// Asks a peer to show that it is at the address from which it has just spoken.
    pub fn challenge(&mut self, now: Time, peer: PeerId, addr: SocketAddr) {
        let (path, sent_us) = (Path::Direct(addr), now.0);
        for id in self.peers.get(&peer).cloned().unwrap_or_default() {
            let session = self.session(id);
            if (session.addr, session.heard) == (addr, now) && now >= session.next_challenge {
                session.next_challenge = now + CHALLENGE_GAP;
                let token = self.tokens.challenge(id, path, now);
                self.send_by(now, id, path, &Item::Challenge(Challenge { sent_us, token }));
            }
        }
    }

    /// Takes the challenge or the response among a datagram's items. Returns whether that validates the path that it came by.
    pub(super) fn validate(&mut self, now: Time, id: SessionId, came: Path, items: &[Item]) -> bool {
        let item = items.iter().find(|item| matches!(item, Item::Challenge(_) | Item::Response(_)));
        let (Some(item), Path::Direct(_)) = (item, came) else { return false };
        // Neither draws a challenge in its turn, or two peers could keep each other busy for good.
        self.session(id).next_challenge = now + CHALLENGE_GAP;
        match *item {
            Item::Challenge(challenge) => {
                self.send_by(now, id, came, &Item::Response(challenge));
                false
            }
            Item::Response(Challenge { sent_us, token }) => {
                Time(sent_us) >= self.session(id).path_confirmed
                    && token == self.tokens.challenge(id, came, Time(sent_us))
            }
            _ => false,
        }
    }

    fn send_by(&mut self, now: Time, id: SessionId, path: Path, item: &Item) {
        let datagram = self.session(id).datagram(now, false, &wire::encode(item), &[]);
        self.queue_parcel(now, Class::Vote, Parcel { path, to: None, purpose: Purpose::Traffic, datagram });
    }
}
