//! Two machines that run under one key, as while a player moves.
//!
//! There is one link to a key, and they take it from each other. That does no harm until one says goodbye: it has votes to
//! hand on, and little time. So the link is then kept for it, and the other is not listened to.

use std::net::SocketAddr;
use std::time::Duration;

use wire::Time;

use crate::Condition;
use crate::frame::{Boot, Card};
use crate::transport::Path;

/// From the leaver's last word of its goodbye.
const KEPT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Twins {
    /// The last two that were heard from, the later first.
    boots: [Option<Boot>; 2],
    /// A peer that merely restarts never goes back to an earlier boot.
    are_two: bool,
    leaver: Option<Box<(SocketAddr, Time)>>,
    /// The path of a session that the other opened meanwhile. A session never validates its own path, so its next datagram
    /// must count as its first.
    pub ungreeted: Option<Box<Path>>,
}

impl Twins {
    pub fn note(&mut self, now: Time, from: SocketAddr, card: &Card) {
        if self.boots[0] != Some(card.boot) {
            self.are_two = self.boots[1] == Some(card.boot);
            self.boots = [Some(card.boot), self.boots[0]];
        }
        if self.are_two && card.vitals.condition == Condition::Leaving {
            self.leaver = Some(Box::new((from, now + KEPT_FOR)));
        }
    }

    /// The only address that is listened to just now, if there is such.
    pub fn leaver(&self, now: Time) -> Option<SocketAddr> {
        self.leaver.as_deref().filter(|(_, until)| now < *until).map(|&(addr, _)| addr)
    }
}
