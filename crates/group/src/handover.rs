//! Handing the group to another voter.
//!
//! Raft has the successor stand at once, without a trial. If that order comes after the coordinator has given up and
//! gone on, the successor's log is short: it deposes the coordinator and cannot win. No two clocks agree, so the order
//! is dated by an exchange. The coordinator sends a heartbeat, and gives the order when that is answered. The successor
//! obeys only within [`PATIENCE`] of the heartbeat, and the coordinator waits as long from the answer.
//!
//! The heartbeat also tells a successor that has just been promoted that it is a voter.
//!
//! An unrelated heartbeat can still make an old order look new. That costs an election, and never an entry.

use std::time::Duration;

use wire::{MemberId, Time};

use crate::group::Phase;
use crate::message::Body;
use crate::{Group, Liveness, Standing};

/// Proposals wait during a handover, so one that does not go through is soon called off.
const PATIENCE: Duration = Duration::from_millis(600);

/// The coordinator's side. Raft knows who the successor is.
#[derive(Clone, Copy)]
pub(crate) struct Handover {
    stage: Stage,
    since: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Asked,
    Answered,
    Ordered,
}

impl Group {
    /// Asks `voter` to coordinate in our place. Proposals are not taken until it does or this is called off.
    pub fn hand_over(&mut self, now: Time, voter: MemberId) {
        if let (true, Phase::Coordinating(reign)) = (self.is_staying(), &mut self.phase) {
            reign.handover = Some(Handover { stage: Stage::Asked, since: now });
            self.node.transfer_leader(voter.0);
            self.heartbeat_for(voter).into_iter().for_each(|heartbeat| self.tell_at_once(voter, heartbeat));
        }
    }

    pub(crate) fn on_heartbeat_reply(&mut self, now: Time, from: MemberId) {
        if let Phase::Coordinating(reign) = &mut self.phase
            && let Some(handover) = reign.handover.as_mut().filter(|handover| handover.stage == Stage::Asked)
            && self.node.raft.lead_transferee == Some(from.0)
        {
            *handover = Handover { stage: Stage::Answered, since: now };
        }
    }

    /// Gives the order once the successor is ready, or calls it off. Returns when to look again.
    pub(crate) fn mind_handover(&mut self, now: Time, peers: &impl Liveness) -> Time {
        let Some(successor) = self.node.raft.lead_transferee.map(MemberId) else { return Time::NEVER };
        let (patience, last, roster) = (self.patience(successor, peers), self.tip().index, self.roster().index);
        let progress = self.node.raft.prs().get(successor.0);
        // One whose disk has stopped hears no answer, and will not go on without the successor either.
        let is_deaf = self.roster().get(self.me).is_some_and(|me| peers.standing(me.contact.id) == Standing::Down);
        let is_ready = progress.is_some_and(|it| it.matched == last.0 && (is_deaf || it.committed_index >= roster.0));
        let Phase::Coordinating(reign) = &mut self.phase else { return Time::NEVER };
        let Some(handover) = reign.handover.as_mut().filter(|handover| now < handover.since + patience) else {
            self.node.raft.abort_leader_transfer();
            return Time::NEVER;
        };
        let ends = handover.since + patience;
        if is_ready && (handover.stage == Stage::Answered || is_deaf && handover.stage == Stage::Asked) {
            handover.stage = Stage::Ordered;
            self.tell_at_once(successor, Body::TakeOver);
        }
        ends
    }

    /// Whether the coordinator who gave this order is still waiting for it to be obeyed.
    pub(crate) fn is_timely_order(&self, now: Time, from: MemberId, peers: &impl Liveness) -> bool {
        let Phase::Member(candidacy) = &self.phase else { return false };
        candidacy.heartbeat_at.is_some_and(|at| now - at < self.patience(from, peers))
    }

    fn patience(&self, other: MemberId, peers: &impl Liveness) -> Duration {
        PATIENCE + self.contact(other).map_or(Duration::ZERO, |contact| peers.round_trip(contact.id))
    }
}
