//! Handing the group to another voter.
//!
//! A coordinator often hands over because its uplink has a long queue that drops packets. So a handover takes one message
//! from it, and is never called off. It stops proposing, and tells every voter whom it has chosen and which entry is its last.
//!
//! - The successor stands as soon as it has that entry, without a pre-vote.
//! - The other voters treat the coordinator as gone, and stand in their turns if the successor does not.
//! - The coordinator goes on replicating until it is deposed. If that is long in coming, it resigns.
//!
//! A voter that hears of it first by a repeat tells all the others. So it is enough that one copy arrives, and none can come too late.

use std::time::Duration;

use wire::{Epoch, Index, MemberId, Signature, Time};

use crate::certificate::Statement;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;
use crate::{Group, Liveness, Message};

/// Time for the successor to stand. After it the coordinator resigns, and may stand again like any other voter.
const PATIENCE: Duration = Duration::from_millis(600);
/// A full router drops nearly all of a burst, but often has room for one small packet. So a coordinator behind a queue repeats
/// its order about this often, to one voter at a time.
const ORDER_AGAIN: Duration = Duration::from_millis(25);

/// A coordinator's own handover.
pub(crate) struct Order {
    successor: MemberId,
    /// `None` until the voters have been told.
    repeat_at: Option<Time>,
}

/// A handover, as a voter has been told of it.
#[derive(Clone, Copy)]
pub(crate) struct Handover {
    pub epoch: Epoch,
    /// The coordinator's last entry, if this voter is the successor and has yet to stand.
    last: Option<Index>,
}

/// The last order that this member has given or been given. Others see by it that the coordinator is going.
pub(crate) struct SignedOrder {
    epoch: Epoch,
    successor: MemberId,
    signature: Signature,
}

impl Handover {
    pub fn of(epoch: Epoch) -> Self {
        Self { epoch, last: None }
    }
}

impl Group {
    /// Gives up coordinating, in favour of `successor`. No proposal is taken from now on.
    pub fn hand_over(&mut self, now: Time, successor: MemberId) {
        self.name_standby(now, successor);
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        if reign.resigns_at.is_some() {
            return;
        }
        (reign.resigns_at, reign.order) = (Some(now + PATIENCE), Some(Order { successor, repeat_at: None }));
        self.node.set_successor(Some(successor));
        let epoch = self.epoch();
        let signature = self.signer.sign(self.me, Statement::HandOver { epoch, successor });
        self.signed_order = Some(Box::new(SignedOrder { epoch, successor, signature }));
        self.stop_batching();
        self.tell_of_handover(now, Duration::ZERO);
    }

    /// Not while a change may yet have to be undone: a successor that stood in vain would depose the only one who can do
    /// that. Of two voters, the successor is all that the group needs. Returns when to repeat the order.
    pub(crate) fn tell_of_handover(&mut self, now: Time, queue: Duration) -> Time {
        let must_wait = self.may_have_to_undo() && self.config().voters().count() > 2;
        let Phase::Coordinating(reign) = &mut self.phase else { return Time::NEVER };
        let Some(order) = reign.order.as_mut().filter(|_| !must_wait) else { return Time::NEVER };
        if let Some(due) = order.repeat_at.filter(|&due| now < due) {
            return due;
        }
        let gap = ORDER_AGAIN * self.rng.u32(50..150) / 100 + queue;
        let again = if reign.is_delayed { now + gap } else { Time::NEVER };
        let (successor, is_repeat) = (order.successor, order.repeat_at.replace(again).is_some());
        reign.wake = reign.wake.min(again);
        self.send_order(successor, self.tip().index, is_repeat);
        again
    }

    fn send_order(&mut self, successor: MemberId, last: Index, is_repeat: bool) {
        let order = Body::HandOver { successor, last, committed: self.committed(), is_repeat };
        let mut voters: Vec<_> = self.config().voters().map(|voter| voter.id).filter(|&id| id != self.me).collect();
        voters.sort_by_key(|&voter| voter != successor);
        if is_repeat {
            voters = self.rng.choose_multiple(voters, 1);
        }
        voters.into_iter().for_each(|voter| self.tell_at_once(voter, order.clone()));
    }

    /// Whether the others have committed an entry that waits for this member's own disk.
    pub fn waits_for_own_disk(&self) -> bool {
        self.node.commit_index() > self.applied()
    }

    pub fn is_handing_over(&self) -> bool {
        self.reign().is_some_and(|reign| reign.resigns_at.is_some())
    }

    /// A newborn group begins as if it had been handed to `first`, who stands at once while the others wait.
    pub fn begin_with(&mut self, now: Time, first: MemberId) {
        let handover = Handover { epoch: self.epoch(), last: (first == self.me).then(|| self.last_index()) };
        if let Phase::Member(candidacy) = &mut self.phase {
            candidacy.handover = Some(handover);
            self.give_way(now);
        }
    }

    /// Whether a handover has begun, and its successor has yet to be heard as the coordinator.
    pub fn is_changing_hands(&self) -> bool {
        let Phase::Member(candidacy) = &self.phase else { return self.is_handing_over() };
        let is_electing = |handover: Handover| handover.epoch.next() == self.epoch() && self.node.leader().is_none();
        self.has_abdicated() && self.node.leader().is_some() || candidacy.handover.is_some_and(is_electing)
    }

    /// A word may overtake the first entry of one whom we have elected.
    pub(crate) fn is_led_by(&self, member: MemberId, epoch: Epoch) -> bool {
        epoch == self.epoch() && self.node.leader().or(self.vote()) == Some(member)
    }

    /// Whether `message` shows that our coordinator has handed this epoch over to `successor`.
    pub(crate) fn is_ordered(&self, successor: MemberId, epoch: Epoch, message: &Message) -> bool {
        let signature = message.evidence.as_ref().and_then(|it| it.handover).filter(|_| epoch == self.epoch());
        let coordinator = self.backed().or(self.vote()).and_then(|it| Some((it, self.contact(it)?)));
        coordinator.zip(signature).is_some_and(|((seat, contact), signature)| {
            self.signer.verifies(contact.id, seat, Statement::HandOver { epoch, successor }, &signature)
        })
    }

    pub(crate) fn keep_signed_order(&mut self, message: &Message) {
        if let Body::HandOver { successor, .. } = message.body
            && let Some(signature) = message.evidence.as_ref().and_then(|it| it.handover)
            && message.epoch == self.epoch()
        {
            self.signed_order = Some(Box::new(SignedOrder { epoch: message.epoch, successor, signature }));
        }
    }

    pub(crate) fn signature_of_handover(&self, message: &Message) -> Option<Signature> {
        // The other of two guards against no liar, and would not read it.
        if self.config().voters().count() <= 2 {
            return None;
        }
        let about = match message.body {
            Body::HandOver { successor, .. } => (message.epoch.next(), successor),
            Body::RequestVote { pre_vote: false, .. } => (message.epoch, self.me),
            _ => return None,
        };
        self.signed_order.as_ref().filter(|it| (it.epoch.next(), it.successor) == about).map(|it| it.signature)
    }

    /// Any voter may pass the order on. Among five voters or more, its signature has been checked.
    pub(crate) fn on_handover(
        &mut self,
        from: MemberId,
        epoch: Epoch,
        successor: MemberId,
        last: Index,
        is_repeat: bool,
    ) {
        let is_current =
            epoch == self.epoch() && self.config().get(from).is_some_and(|it| it.voter) || self.is_led_by(from, epoch);
        let is_ours = successor == self.me;
        if let Phase::Member(candidacy) = &mut self.phase
            && is_current
            && candidacy.handover.is_none_or(|known| known.epoch != epoch)
        {
            candidacy.handover = Some(Handover { epoch, last: is_ours.then_some(last) });
            if is_repeat {
                self.send_order(successor, last, false);
            }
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
    pub(crate) fn take_over(&mut self, now: Time, peers: &impl Liveness) {
        let Phase::Member(candidacy) = &self.phase else { return };
        let Some(Handover { epoch, last: Some(last) }) = candidacy.handover else { return };
        let has_last = self.node.has_entry(Tip { epoch, index: last });
        if epoch != self.epoch()
            || !has_last
            || !self.node.is_follower()
            || self.is_suspended
            // Nobody else is to stand first in a newborn group, and a traveller waits for it.
            || last > Index(1) && self.had_better_wait(peers)
        {
            return;
        }
        // A sole voter wins at once, and Raft insists that a winner's log is on disk.
        if self.config().voters().count() == 1 && !self.node.is_all_written() {
            return;
        }
        self.stand_among(None);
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
