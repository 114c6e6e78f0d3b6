//! Whether this run's login still holds, as it must each time that a post leaves.
//!
//! Only the avatar's cell knows the login, and a post goes to another. So each copy waits for a session reply that was
//! asked for after it became due, and so follows an entry that the cell has saved since. No host's word will do: a cell that
//! looks frozen from here may be taking a new login behind a partition.

use protocol::{Refusal, Wait};
use wire::Time;

use super::{Place, Player};
use crate::cell::{Login, Mail, Posting, Stamp};

/// The number of a session request. Its reply, or that of a later one, shows that the login held after it was made.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Clearance(pub(super) u32);

impl Player {
    /// Until it has logged in, this run is the latest, and nothing can fence it.
    pub fn login(&self) -> Option<Login> {
        self.logged_in.then_some(self.login)
    }

    pub fn posting(&self, mail: Mail) -> Posting {
        Posting { mail, run: self.login.nonce, stamp: Stamp::default(), login: self.login() }
    }

    pub fn seek_clearance(&mut self, now: Time) -> Clearance {
        let can_ask = self.logged_in && !matches!(self.place, Place::Out(..));
        Clearance(if can_ask { self.ask_for_a_client(now) } else { self.asked + 1 })
    }

    pub fn has_clearance(&self, sought: Clearance) -> bool {
        !self.logged_in || !self.is_fenced() && self.cleared >= sought
    }

    pub(super) fn on_fenced(&mut self, now: Time) {
        (self.place, self.session_request) = (Place::Out(Refusal::PlayingElsewhere, Wait::PlayingElsewhere), None);
        self.interrupt(now, true);
    }
}
