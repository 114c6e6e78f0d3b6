//! Learning that the group has gone on without this member.

use wire::MemberId;

use crate::group::Phase;
use crate::message::Body;
use crate::{Group, Member, Output};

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
        let seated = self.config().voters().filter(|it| !self.has_vacated(it.id) || self.has_halted(it.id));
        let is_replaced = self.is_dismissed() || self.left_behind_at == self.config().index;
        is_replaced || seated.count() < self.config().majority()
    }

    /// A later group that no certificate leads to has no seat for this member. That makes it defunct, and erases nothing.
    pub fn note_left_behind(&mut self) {
        self.left_behind_at = self.config().index;
    }

    /// Tells a member that its removal is committed. On one member's word it would ask all the others, so a large group's coordinator
    /// waits until it can speak for two.
    pub(crate) fn dismiss(&mut self, removed: Member, has_our_log: bool) {
        let can_wait = self.has_voters_to_spare();
        match &mut self.phase {
            Phase::Coordinating(reign) if has_our_log && can_wait => reign.undismissed.push(removed),
            _ if has_our_log => self.send_dismissal(removed, self.dismissal()),
            _ => self.send_dismissal(removed, Body::Removed { seconded: false }),
        }
    }

    pub(crate) fn send_due_dismissals(&mut self) {
        if self.reign().is_none_or(|reign| reign.undismissed.is_empty()) {
            return;
        }
        let dismissal = self.dismissal();
        if (dismissal == Body::Removed { seconded: true } || self.is_handing_over())
            && let Phase::Coordinating(reign) = &mut self.phase
        {
            for removed in std::mem::take(&mut reign.undismissed) {
                self.send_dismissal(removed, dismissal.clone());
            }
        }
    }

    /// Like all in the outbox this waits for our write, so we never need its vote again.
    fn send_dismissal(&mut self, removed: Member, dismissal: Body) {
        self.outbox.push((removed.contact, self.envelope(removed.id, self.epoch(), dismissal)));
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
