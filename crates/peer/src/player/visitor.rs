//! What a player needs whose page holds the key, and keeps what would otherwise be on disk.

use group::Era;
use protocol::visit::Resumption;
use protocol::{Refusal, Wait};
use serde::{Deserialize, Serialize};
use wire::Time;

use super::islands::LastIsland;
use super::{Place, Player};
use crate::cell::{Login, Whereabouts};

/// What an installed peer would have in memory. It counts only for as long as the page keeps its login.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Carryover {
    island: LastIsland,
    has_met_a_fork: bool,
}

impl Player {
    /// `last_login` is the highest that the page has signed. The cells may not have seen that yet, and a door may still hold it.
    pub fn begin_visit(&mut self, last_login: u32, resumes: Option<Resumption>, carryover: Carryover) {
        self.actions.ordinals.follow_ids = true;
        let Some(Resumption { login, reconnects, last_action }) = resumes else {
            return self.login.number = self.login.number.max(last_login.saturating_add(1));
        };
        (self.login.number, self.login.reconnects) = (login, reconnects.min(Login::MAX_RECONNECTS));
        (self.logged_in, self.is_resuming) = (true, true);
        self.actions.islands.resume(carryover.island, last_action);
        if carryover.has_met_a_fork {
            (self.place, self.session_request) = (Place::Out(Refusal::NotInPlay, Wait::TwoHistories), None);
        }
    }

    pub fn carryover(&self) -> Carryover {
        let has_met_a_fork = matches!(self.place, Place::Out(_, Wait::TwoHistories));
        Carryover { island: self.actions.islands.last(), has_met_a_fork }
    }

    pub fn whereabouts(&self) -> Option<(Whereabouts, u32, Era)> {
        Some((self.lead?, self.login.number, self.era))
    }

    /// The page has answered, so a session request that lacked its signature can go.
    pub fn on_signed(&mut self, now: Time) {
        if std::mem::take(&mut self.awaits_signature) {
            self.request_session_at(now);
        }
    }
}
