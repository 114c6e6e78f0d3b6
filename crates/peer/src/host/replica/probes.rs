//! Giving up a coordinator that answers no probe. Its peer may be up, and have long stopped running the cell.

use std::time::Duration;

use group::Role;
use wire::Time;

use super::Replica;

/// Several round trips on a full line. To give up too soon costs a pre-vote.
const ANSWERED_WITHIN: Duration = Duration::from_secs(3);

impl Replica {
    pub fn probe_coordinator(&mut self, now: Time) {
        let follows = self.group.coordinator().is_some() && self.group.role() != Role::Coordinator;
        self.unanswered_since = follows.then(|| self.unanswered_since.unwrap_or(now));
        self.group.probe_coordinator();
        if self.unanswered_since.is_some_and(|since| now - since >= ANSWERED_WITHIN) {
            self.group.disown_coordinator();
        }
    }
}
