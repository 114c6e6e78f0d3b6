//! Learning that the group has gone on without this member.

use wire::MemberId;

use crate::message::Body;
use crate::{Group, Output};

impl Group {
    /// A member has said so, and certificates bear it out.
    ///
    /// The others may need this member until they know that it is gone, and the one who knows may yet come back with an
    /// old disk. So the replica is given up only once two know.
    pub(crate) fn on_removed(&mut self, teller: MemberId, seconded: bool) {
        if self.is_dismissed() && (seconded || self.dismissed_by.replace(teller).is_some_and(|first| first != teller)) {
            self.outputs.push(Output::Removed);
        } else {
            // Without a coordinator, it asks around.
            self.on_disclaimer(teller, self.epoch());
        }
    }

    /// Whether this member's configuration can never have a majority again, or is known to have been replaced. Most
    /// likely the group has gone on without it. If not, this replica is among the last copies of a frozen cell.
    pub fn is_defunct(&self) -> bool {
        let seated = self.config().members.iter().enumerate().filter(|(place, _)| self.vacated >> place & 1 == 0);
        let is_replaced = self.is_dismissed() || self.left_behind_at == self.config().index;
        is_replaced || seated.filter(|(_, member)| member.voter).count() < self.config().majority()
    }

    /// A later group that no certificate leads to has no seat for this member. That makes it defunct, and erases nothing.
    pub fn note_left_behind(&mut self) {
        self.left_behind_at = self.config().index;
    }

    /// A coordinator speaks for two once another voter has the configuration, or if there is no other.
    pub(crate) fn dismissal(&self) -> Body {
        let has_config =
            |id: MemberId| self.node.progress(id).is_some_and(|progress| progress.committed >= self.config().index);
        let mut others = self.config().voters().filter(|voter| voter.id != self.me).peekable();
        let coordinating = self.node.is_leader();
        Body::Removed { seconded: coordinating && (others.peek().is_none() || others.any(|it| has_config(it.id))) }
    }
}
