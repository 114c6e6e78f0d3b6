//! Handing the group to another voter.
//!
//! A coordinator often hands over because its uplink has a long queue that drops packets. So a handover takes one message
//! from it, and is never called off. It stops proposing, and tells every voter whom it has chosen and which entry is its last.
//!
//! - The successor stands as soon as it has that entry, without a pre-vote.
//! - The other voters treat the coordinator as gone, and stand in their turns if the successor does not.
//! - The coordinator goes on replicating until it is deposed. If that is long in coming, it resigns.
//!
//! So it is enough that the message reaches some of the voters, and it cannot come too late.

use std::time::Duration;

use wire::{Epoch, Index, MemberId, Time};

use crate::Group;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;

/// Time for the successor to stand. After it the coordinator resigns, and may stand again like any other voter.
const PATIENCE: Duration = Duration::from_millis(600);

/// A handover, as a voter has been told of it.
#[derive(Clone, Copy)]
pub(crate) struct Handover {
    pub epoch: Epoch,
    /// The coordinator's last entry, if this voter is the successor and has yet to stand.
    last: Option<Index>,
}

impl Handover {
    pub fn of(epoch: Epoch) -> Self {
        Self { epoch, last: None }
    }
}

impl Group {
    /// Gives up coordinating, in favour of `successor`. No proposal is taken from now on.
    pub fn hand_over(&mut self, now: Time, successor: MemberId) {
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        if reign.resigns_at.is_some() {
            return;
        }
        (reign.resigns_at, reign.untold) = (Some(now + PATIENCE), Some(successor));
        self.node.set_successor(Some(successor));
        self.stop_batching();
        self.tell_of_handover();
    }

    /// Not while a change may yet have to be undone: a successor that stood in vain would depose the only one who can do
    /// that. Of two voters, the successor is all that the group needs.
    pub(crate) fn tell_of_handover(&mut self) {
        let must_wait = self.may_have_to_undo() && self.config().voters().count() > 2;
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        let Some(successor) = reign.untold.take_if(|_| !must_wait) else { return };
        let order = Body::HandOver { successor, last: self.tip().index, committed: self.committed() };
        let voters: Vec<_> = self.config().voters().map(|voter| voter.id).filter(|&id| id != self.me).collect();
        voters.into_iter().for_each(|voter| self.tell_at_once(voter, order.clone()));
    }

    pub fn is_handing_over(&self) -> bool {
        self.reign().is_some_and(|reign| reign.resigns_at.is_some())
    }

    pub(crate) fn on_handover(&mut self, from: MemberId, epoch: Epoch, successor: MemberId, last: Index) {
        // The order may overtake the first entry of one whom we have elected.
        let is_current = epoch == self.epoch() && self.node.leader().or(self.vote()) == Some(from);
        let is_ours = successor == self.me;
        if let Phase::Member(candidacy) = &mut self.phase
            && is_current
            && candidacy.handover.is_none_or(|known| known.epoch != epoch)
        {
            candidacy.handover = Some(Handover { epoch, last: is_ours.then_some(last) });
        }
    }

    /// Whether this epoch's coordinator has said that it is handing over.
    pub(crate) fn has_abdicated(&self) -> bool {
        match &self.phase {
            Phase::Member(candidacy) => candidacy.handover.is_some_and(|handover| handover.epoch == self.epoch()),
            _ => self.is_handing_over(),
        }
    }

    /// Stands, if this voter is the successor and is ready to.
    pub(crate) fn take_over(&mut self, now: Time) {
        let Phase::Member(candidacy) = &self.phase else { return };
        let Some(Handover { epoch, last: Some(last) }) = candidacy.handover else { return };
        let has_last = self.node.has_entry(Tip { epoch, index: last });
        if epoch != self.epoch() || !has_last || !self.node.is_follower() || self.is_suspended {
            return;
        }
        // A sole voter wins at once, and Raft insists that a winner's log is on disk.
        if self.config().voters().count() == 1 && !self.node.is_all_written() {
            return;
        }
        let config = self.config().clone();
        self.node.count_by(&config);
        // Raft refuses until it has applied every change of the configuration, such as this voter's own promotion.
        self.node.campaign_at_once();
        if let Phase::Member(candidacy) = &mut self.phase
            && !self.node.is_follower()
        {
            candidacy.handover = Some(Handover::of(epoch));
            self.give_way(now);
        }
    }
}
