//! What a player needs whose page holds the key, and keeps what would otherwise be on disk.

use group::Era;
use wire::Time;

use super::Player;
use crate::cell::Whereabouts;

impl Player {
    /// The cells may not have seen that login yet, and a door may still hold its signature.
    pub fn log_in_above(&mut self, number: u32) {
        self.login.number = self.login.number.max(number.saturating_add(1));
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
