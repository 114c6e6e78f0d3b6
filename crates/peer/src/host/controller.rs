//! A coordinator's care for its group, asleep or awake.
//!
//! [`Membership`] chooses who is in the group, and [`Leadership`] who coordinates it. The controller puts their steps in order.

use std::time::Duration;

use group::{Change, Group, Member, Standing};
use link::Condition;
use wire::{CellId, Epoch, Tick, Time};

use super::leadership::handover::Leadership;
use super::membership::changes::{Membership, strong_seats};
use super::membership::votes;
use crate::coordinator::Coordinator;
use crate::env::Env;
use crate::net::Net;
use crate::sizes::CROWD;

/// A round trip that takes most of a handover's time.
const FAR: Duration = Duration::from_millis(400);

pub(super) struct Controller {
    pub epoch: Epoch,
    pub members: Membership,
    pub lead: Leadership,
}

impl Controller {
    pub fn new(now: Time, cell: CellId, epoch: Epoch, lead: Leadership) -> Self {
        Self { epoch, members: Membership::new(now, cell), lead }
    }

    /// The slow round: is the group still near its key, and its coordinator the best there is?
    pub fn look_in(&mut self, env: &mut Env, group: &Group, crowd: usize) {
        self.lead.compare = true;
        self.members.recruiter.look_in(&mut env.net, group, strong_seats(crowd));
    }

    /// Takes the next step, and returns when there may be another without anything else happening.
    pub fn tend(&mut self, env: &mut Env, group: &mut Group, tick: Tick, coordinator: Option<&Coordinator>) -> Time {
        let crowd = coordinator.map_or(0, Coordinator::forecast);
        self.lead.mind_players(&mut self.members, env, group, coordinator);
        if env.net.condition() != Condition::Well {
            return self.retire(&mut env.net, group, tick, crowd);
        }
        let (Self { members, lead, .. }, net) = (self, &mut env.net);
        lead.compare |= members.follow_players(net, group, coordinator);
        votes::ask_lineages(net, group);
        let strain = lead.mind_strain(members, net, group, coordinator);
        let mut wake = strain.wake;
        if group.can_change() && !group.is_handing_over() {
            let change = members.next_change(net, group, crowd, lead.compare);
            if crowd >= CROWD && change.is_some_and(|it| it.shares_out) {
                // A crowd's new voter may well be its next coordinator.
                (lead.compare, lead.handover_at) = (true, net.now);
            }
            if let Some(step) = change {
                tracing::debug!(change = ?step.change, "changing the members");
            }
            match change.map(|it| it.change) {
                Some(change) if change.unseats(group.me()) => lead.hand_over(members, net, group, crowd, |_| true),
                Some(change @ Change::Remove(member)) => {
                    // Peers that had no room for us may have some for a group in more danger.
                    members.recruiter.hurry(net.now);
                    match group.config().get(member).is_some_and(|it| net.standing(it.contact.id) == Standing::Down) {
                        true => group.change_quietly(change),
                        false => group.change(change),
                    };
                }
                Some(change @ Change::Admit(..)) => _ = group.change_quietly(change),
                Some(change) => _ = group.change(change),
                None => wake = lead.review(members, env, group, crowd, &strain),
            }
        }
        wake.min(members.recruit(&mut env.net, group, tick))
    }

    /// Hands the cell to a voter who is staying. If there is none, it has to make one first.
    fn retire(&mut self, net: &mut Net, group: &mut Group, tick: Tick, crowd: usize) -> Time {
        // The handover would run out before the new voter's first answer came, and take its vote back.
        let is_far = |voter: &Member| net.links.rtt(voter.contact.id) > Some(FAR);
        if group.config().unsettled && group.config().voters().any(is_far) {
            return Time::NEVER;
        }
        self.lead.hand_over(&self.members, net, group, crowd, |_| true);
        if group.is_handing_over() || net.goodbye.is_none() && group.config().voters().count() > 1 {
            return Time::NEVER;
        }
        self.members.make_a_successor(net, group, tick)
    }
}
