//! A member whose owner cannot vouch for its state any more.
//!
//! It votes, acknowledges and shows nothing. If its copy is at fault, it tells the others that its seat is vacant, so that they
//! replace it at once. But it keeps its log until they have removed it: if all have halted for one reason, that log is all there is.
//! If its program is at fault, it says that instead, since whoever took its place would halt too.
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

/// What a halted member needs in order to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// Another copy of the cell.
    ForACopy,
    /// A mended program. Its log is sound.
    ForAProgram,
}

pub(crate) struct Halted {
    reason: Halt,
    /// When it next asks whether it has been removed.
    pub asks_at: Time,
    waited: Duration,
}

impl Halted {
    /// What it tells the other members.
    pub fn notice(&self) -> Body {
        match self.reason {
            Halt::ForACopy => Body::Vacant,
            Halt::ForAProgram => Body::Halted,
        }
    }
}

impl Group {
    /// For as long as this replica stays in memory.
    pub fn halt(&mut self, now: Time, reason: Halt) {
        if self.halted.is_some() {
            return;
        }
        self.step_down();
        self.disown_coordinator();
        self.track_role(now);
        self.node.drop_unsent();
        self.outbox.clear();
        self.held.iter_mut().for_each(|held| held.messages.clear());
        let notice = self.halted.insert(Halted { reason, asks_at: now + ASK_AGAIN, waited: ASK_AGAIN }).notice();
        for member in self.others() {
            self.tell(member, notice.clone());
        }
    }

    pub fn is_halted(&self) -> bool {
        self.halted.is_some()
    }

    /// Whether this member has halted [for a program](Halt::ForAProgram).
    pub fn awaits_a_program(&self) -> bool {
        self.halted.as_ref().is_some_and(|it| it.reason == Halt::ForAProgram)
    }

    pub(crate) fn await_removal(&mut self, now: Time) {
        if let Some(halted) = self.halted.as_mut().filter(|it| now >= it.asks_at) {
            halted.waited = (halted.waited + halted.waited / 4).min(ASK_AT_LEAST);
            halted.asks_at = now + halted.waited;
            let (notice, committed) = (halted.notice(), self.committed());
            for member in self.others() {
                // The first may have been lost, or have overtaken entries that made this member the coordinator again.
                self.tell(member, notice.clone());
                self.tell(member, Body::ProbeCoordinator { committed });
            }
        }
    }
}
