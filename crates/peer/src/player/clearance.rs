//! Whether this run's login still holds, as it must each time that a post leaves.
//!
//! Only the avatar's cell knows the login, and a post goes to another. So each copy waits for a session reply that was
//! asked for after it became due. A frozen cell gives none, but takes no new login either. There the word of a host will do.
//! If it froze before the avatar had landed, that is a host of the cell which the avatar has left.

use std::time::Duration;

use protocol::{Refusal, Wait};
use wire::{CellId, Time};

use super::session::ask_voters;
use super::{Place, Player};
use crate::cell::{Login, Mail, Posting, Stamp};
use crate::env::Env;
use crate::message::RouteTalk;

/// Each answer has a whole view.
const ASK_HOSTS_EVERY: Duration = Duration::from_secs(1);

/// A moment after which the login must be known to have held, and the first session request since.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clearance {
    asked: u32,
    at: Time,
}

#[derive(Default)]
pub(super) struct Clearances {
    /// The last session request that was answered, and when a host of a frozen cell last named this login.
    granted: Clearance,
    ask_hosts_at: Time,
    /// The cell that the avatar last left.
    pub source: Option<CellId>,
}

impl Clearances {
    pub fn on_session_reply(&mut self, asked: u32) {
        self.granted.asked = self.granted.asked.max(asked);
    }

    pub fn on_frozen(&mut self, now: Time) {
        self.granted.at = now;
    }
}

impl Player {
    /// Until it has logged in, this run is the latest, and nothing can fence it.
    pub fn login(&self) -> Option<Login> {
        self.logged_in.then_some(self.login)
    }

    pub fn posting(&self, mail: Mail) -> Posting {
        Posting { mail, run: self.login.nonce, stamp: Stamp::default(), login: self.login() }
    }

    pub fn seek_clearance(&mut self, env: &mut Env) -> Clearance {
        let now = env.net.now;
        if !self.logged_in || matches!(self.place, Place::Out(..)) {
            return Clearance { asked: self.asked + 1, at: now };
        }
        if let Some(cell) = self.cell().filter(|_| !self.is_in_play() && now >= self.clearances.ask_hosts_at) {
            self.clearances.ask_hosts_at = now + ASK_HOSTS_EVERY;
            ask_voters(env, cell, RouteTalk::Peek);
            if let (Place::Seeking { landed: false, .. }, Some(source)) = (&self.place, self.clearances.source)
                && env.routes.hint(cell).is_some_and(|hint| hint.is_stranded())
            {
                ask_voters(env, source, RouteTalk::InTransit);
                env.routes.warm(&mut env.net, source);
            }
        }
        Clearance { asked: self.ask_for_a_client(now), at: now }
    }

    pub fn has_clearance(&self, sought: Clearance) -> bool {
        let granted = self.clearances.granted;
        !self.logged_in || !self.is_fenced() && (granted.asked >= sought.asked || granted.at > sought.at)
    }

    pub(super) fn on_fenced(&mut self, now: Time) {
        (self.place, self.session_request) = (Place::Out(Refusal::PlayingElsewhere, Wait::PlayingElsewhere), None);
        self.interrupt(now, true);
    }
}
