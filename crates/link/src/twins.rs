//! Two machines that run under one key, as while a player moves.
//!
//! There is one link to a key, and they take it from each other. That does no harm until one says goodbye: it has votes to
//! hand on, and little time. So the link is then kept for it, and the other is not listened to.
//!
//! Nor does either speak for the key's seats, which may be on the other. So the layers above are told while there may be two.

use std::net::SocketAddr;
use std::time::Duration;

use wire::Time;

use crate::frame::{Boot, Card};
use crate::transport::Path;

/// From the leaver's last word of its goodbye.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// A machine that has lost the link to another takes it back within this time, if it still runs.
const ANSWERS_WITHIN: Duration = Duration::from_secs(5);
/// One that has done so before is taken to run until it has been silent for this long.
const GONE_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Twins {
    /// The last two that were heard from, the later first.
    boots: [Option<Boot>; 2],
    /// A peer that merely restarts never goes back to an earlier boot.
    are_two: bool,
    leaver: Option<Box<(SocketAddr, Time)>>,
    last_heard: Option<(SocketAddr, Time)>,
    /// When it was last heard at another address than that.
    heard_elsewhere: Option<Time>,
    has_said_goodbye: bool,
    may_be_two_until: Option<Time>,
    /// The path of a session that the other opened meanwhile. A session never validates its own path, so its next datagram
    /// must count as its first.
    pub ungreeted: Option<Box<Path>>,
}

impl Twins {
    pub fn hear(&mut self, now: Time, from: SocketAddr) {
        if let Some((_, at)) = self.last_heard.replace((from, now)).filter(|&(addr, _)| addr != from) {
            self.heard_elsewhere = Some(at);
        }
    }

    pub fn note(&mut self, now: Time, from: SocketAddr, card: &Card) {
        if self.boots[0] != Some(card.boot) {
            let were_two = std::mem::replace(&mut self.are_two, self.boots[1] == Some(card.boot));
            self.boots = [Some(card.boot), self.boots[0]];
            let patience = if self.are_two && were_two { GONE_AFTER } else { ANSWERS_WITHIN };
            let until = self.heard_elsewhere.filter(|_| !self.has_said_goodbye).map(|at| at + patience);
            self.may_be_two_until = self.may_be_two_until.max(until);
        }
        self.has_said_goodbye = card.vitals.condition.is_leaving();
        if self.are_two && self.has_said_goodbye {
            self.leaver = Some(Box::new((from, now + KEPT_FOR)));
            self.may_be_two_until = Some(now + KEPT_FOR);
        }
    }

    pub fn may_be_two(&self, now: Time) -> bool {
        Some(now) < self.may_be_two_until
    }

    /// The earlier one has been heard since the later began.
    pub fn are_two(&self, now: Time) -> bool {
        self.are_two && self.may_be_two(now)
    }

    /// The only address that is listened to just now, if there is such.
    pub fn leaver(&self, now: Time) -> Option<SocketAddr> {
        self.leaver.as_deref().filter(|(_, until)| now < *until).map(|&(addr, _)| addr)
    }
}
