//! A member whose owner cannot vouch for its state any more.
//!
//! It votes, acknowledges and shows nothing, and tells the others that its seat is vacant, so that they replace it at
//! once. But it keeps its log until they have removed it: if all have halted for one reason, that log is all there is.
//!
//! It is still a witness for a [restarted](crate::restart) member. That speaks only of its log and its epoch, which are sound.

use std::time::Duration;

use wire::Time;

use crate::Group;
use crate::message::Body;

/// How soon a halted member asks whether it has been removed.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// It asks ever more seldom, since one that only lacks the rules is kept for as long as it takes to update.
const ASK_AT_LEAST: Duration = Duration::from_secs(180);

impl Group {
    /// For as long as this replica stays in memory.
    pub fn halt(&mut self, now: Time) {
        if self.halted.is_some() {
            return;
        }
        self.step_down();
        self.disown_coordinator();
        self.track_role(now);
        self.node.drop_unsent();
        self.outbox.clear();
        self.held.iter_mut().for_each(|held| held.messages.clear());
        self.halted = Some((now + ASK_AGAIN, ASK_AGAIN));
        self.others().into_iter().for_each(|member| self.tell(member, Body::Vacant));
    }

    pub fn is_halted(&self) -> bool {
        self.halted.is_some()
    }

    pub(crate) fn await_removal(&mut self, now: Time) {
        if let Some((_, waited)) = self.halted.filter(|&(due, _)| now >= due) {
            let wait = (waited + waited / 4).min(ASK_AT_LEAST);
            self.halted = Some((now + wait, wait));
            let committed = self.committed();
            for member in self.others() {
                // The first may have been lost, or have overtaken entries that made this member the coordinator again.
                self.tell(member, Body::Vacant);
                self.tell(member, Body::ProbeCoordinator { committed });
            }
        }
    }
}
