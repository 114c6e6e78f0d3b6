//! Handing the group to another voter.
//!
//! Raft has the successor stand at once, without a trial. If that order comes after the coordinator has given up and
//! gone on, the successor's log is short: it deposes the coordinator and cannot win. No two clocks agree, so the order
//! is dated by an exchange. The coordinator sends a heartbeat, and gives the order when that is answered. The successor
//! obeys only within [`PATIENCE`] of the heartbeat, and the coordinator waits as long from the answer.
//!
//! A coordinator often hands over because its uplink has a long queue, in which each of these steps waits. So it takes
//! proposals until the answer comes, and sends the order right behind its last entry, which the order names.
//!
//! The successor was chosen by what it last said of its line, and bad news is easily lost on a bad line. So no order is
//! given if its cost has doubled by the time it answers.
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

/// The coordinator's side.
#[derive(Clone, Copy)]
pub(crate) struct Handover {
    successor: MemberId,
    /// What it was thought to cost when it was asked.
    cost: Option<u32>,
    stage: Stage,
    since: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Asked,
    Answered,
    /// The last entry was still on its way. If that is lost, the order must be given again.
    OrderedAhead,
    Ordered,
}

impl Group {
    /// Asks `voter` to coordinate in our place. Once it has answered, no proposal is taken until it does or this is called off.
    pub fn hand_over(&mut self, now: Time, voter: MemberId) {
        if let Phase::Coordinating(reign) = &mut self.phase
            && reign.handover.is_none()
        {
            reign.handover = Some(Handover { successor: voter, cost: None, stage: Stage::Asked, since: now });
            self.heartbeat_for(voter).into_iter().for_each(|heartbeat| self.tell_at_once(voter, heartbeat));
        }
    }

    pub fn is_handing_over(&self) -> bool {
        self.reign().is_some_and(|reign| reign.handover.is_some())
    }

    pub(crate) fn on_heartbeat_reply(&mut self, now: Time, from: MemberId) {
        if let Phase::Coordinating(reign) = &mut self.phase
            && let Some(handover) =
                reign.handover.as_mut().filter(|it| (it.successor, it.stage) == (from, Stage::Asked))
        {
            (handover.stage, handover.since) = (Stage::Answered, now);
        }
    }

    /// Gives the order once the successor is ready, or calls it off. Returns when to look again.
    pub(crate) fn mind_handover(&mut self, now: Time, peers: &impl Liveness) -> Time {
        let Some(mut handover) = self.reign().and_then(|reign| reign.handover) else { return Time::NEVER };
        let successor = handover.successor;
        let cost = self.contact(successor).map_or(0, |contact| peers.cost(contact.id));
        let is_worse = cost / 2 > *handover.cost.get_or_insert(cost) && handover.stage <= Stage::Answered;
        let ends = if is_worse { now } else { handover.since + self.patience(successor, peers) };
        // One whose disk has stopped hears no answer, and will not go on without the successor either.
        let is_deaf = self.roster().get(self.me).is_some_and(|me| peers.standing(me.contact.id) == Standing::Down);
        if now >= ends {
            self.node.set_successor(None);
        } else if is_deaf || handover.stage > Stage::Asked {
            self.node.set_successor(Some(successor));
            let (last, progress) = (self.tip().index, self.node.progress(successor));
            let knows_roster = progress.filter(|it| is_deaf || it.committed >= self.roster().index);
            let due = knows_roster.map(|it| if it.matched == last { Stage::Ordered } else { Stage::OrderedAhead });
            if let Some(stage) = due.filter(|&due| due > handover.stage) {
                handover.stage = stage;
                self.tell_at_once(successor, Body::TakeOver { last });
            }
        }
        if let Phase::Coordinating(reign) = &mut self.phase {
            reign.handover = Some(handover).filter(|_| now < ends);
        }
        if now < ends { ends } else { Time::NEVER }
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
