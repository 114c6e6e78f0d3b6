//! The next change to a group's members: notice, shed, recruit, copy and promote.
//!
//! A member that seems dead is shed at once, before any copy is made. That lowers the majority, so a group survives a
//! long run of deaths as long as they are noticed one by one. [`votes`] says who is shed and who promoted,
//! and the [`Recruiter`] fills the seats.

use std::time::Duration;

use group::{Change, Group};
use wire::{CellId, Contact, MemberId, Tick, Time};

use super::leaving;
use super::recruiting::{RECRUIT_SILENCE, Recruiter};
use super::strained::Strained;
use super::votes;
use crate::coordinator::Coordinator;
use crate::message::OfferTalk;
use crate::net::{Costs, Net};
use crate::sizes::{CROWD, GROUP_SIZE, LARGE_CROWD};

/// A large crowd keeps this many strong voters, since the next may go before the last has been replaced.
const LARGE_CROWDS_SEATS: usize = 4;
/// For so long after an election, a crowd's offers may have yet to find the winner.
const NEWLY_ELECTED: Duration = Duration::from_secs(1);

/// What a coordinator knows of its group's members and recruits.
pub(in crate::host) struct Membership {
    pub recruiter: Recruiter,
    /// Members that have lately said that they are at their owners' limits.
    pub strained: Strained,
}

#[derive(Clone, Copy)]
pub(in crate::host) struct Step {
    pub change: Change,
    /// A learner is ready for a vote, or one is to be taken back.
    pub shares_out: bool,
}

impl Membership {
    pub fn new(now: Time, cell: CellId) -> Self {
        Self { recruiter: Recruiter::new(now, cell), strained: Strained::default() }
    }

    pub fn costs<'a>(&self, net: &'a Net, group: &Group, crowd: usize) -> Costs<'a> {
        Costs::new(net, group.config(), crowd, self.recruiter.moving.visitors.focus(net.now))
    }

    /// How far those costs may be out, for want of knowing where the players will be.
    pub fn doubt_ms(&self, now: Time) -> u32 {
        self.recruiter.moving.visitors.doubt_ms(now)
    }

    /// Moves the group towards its players. Says whether another voter may now be the better coordinator.
    pub fn follow_players(&mut self, net: &mut Net, group: &Group, coordinator: Option<&Coordinator>) -> bool {
        self.recruiter.admits_in_turn = coordinator.is_some_and(|it| it.crowd() < CROWD && it.copes_by_cascading());
        let moving = &mut self.recruiter.moving;
        let news = coordinator.map(|it| moving.visitors.count(net, it)).unwrap_or_default();
        if news.settles && coordinator.is_some_and(|it| it.crowd() < CROWD) {
            moving.review_at = net.now;
        }
        // A crowd that is forming needs the spare seat for a stronger coordinator.
        let is_forming = coordinator.is_some_and(|it| it.forecast() >= CROWD.max(it.crowd() * 3 / 2));
        // And a copy would cost a heavy one a quarter of its actions.
        let is_heavy = coordinator.is_some_and(|it| it.crowd() >= CROWD && it.is_heavily_loaded());
        !is_forming && !is_heavy && self.recruiter.move_nearer(net, group) || news.lingers
    }

    pub fn on_offer(&mut self, net: &mut Net, group: &Group, from: Contact, offer: OfferTalk) {
        self.strained.hear(net.now, from.id, &offer);
        self.recruiter.on_offer(net, group, from, offer);
    }

    /// Returns when the recruiter has more to do.
    pub fn recruit(&mut self, net: &mut Net, group: &mut Group, tick: Tick) -> Time {
        self.recruiter.tend(net, group, tick, self.retiring(net, group))
    }

    /// Members' addresses are brought up to date only when it `is_reviewing`.
    pub fn next_change(&mut self, net: &mut Net, group: &Group, crowd: usize, is_reviewing: bool) -> Option<Step> {
        if let Some(change) = votes::shed(net, group).or_else(|| votes::replace_unfit(net, group)) {
            return Some(Step { change, shares_out: false });
        }
        if let Some(change) = votes::share_out(net, group) {
            // Eleven would become ten by a removal, which cannot be undone.
            let makes_eleven = group.config().voters().count() > GROUP_SIZE && matches!(change, Change::Promote(_));
            let first = if makes_eleven { self.drop_spare(net, group, crowd) } else { None };
            return Some(Step { change: first.unwrap_or(change), shares_out: true });
        }
        self.next_seating(net, group, crowd, is_reviewing).map(|change| Step { change, shares_out: false })
    }

    fn next_seating(&mut self, net: &mut Net, group: &Group, crowd: usize, is_reviewing: bool) -> Option<Change> {
        let config = group.config();
        if let Some(change) = self.recruiter.admit(net, group) {
            return Some(change);
        }
        if config.voters().count() > GROUP_SIZE {
            return self.drop_spare(net, group, crowd);
        }
        if let Some(change) = self.recruiter.drop_bystander(net, group) {
            return Some(change);
        }
        if !is_reviewing {
            return None;
        }
        let moved = config.members.iter().find(|member| net.has_moved(member.contact))?;
        Some(Change::Readdress(moved.id, net.freshen(moved.contact).addr))
    }

    /// For a coordinator that must go and has no voter to succeed it.
    pub fn make_a_successor(&mut self, net: &mut Net, group: &mut Group, tick: Tick) -> Time {
        votes::ask_lineages(net, group);
        if let Some(promotion @ Change::Promote(_)) = votes::share_out(net, group) {
            // There is no time to wait for one that has fallen asleep, if another answers.
            group.change_instead(promotion);
        } else if group.can_change()
            && let Some(change) = self.recruiter.admit(net, group).or_else(|| votes::shed_before_leaving(net, group))
        {
            group.change(change);
        }
        let is_deserted = net.goodbye.is_some() && leaving::stayers(net, group).next().is_none();
        if is_deserted { self.recruiter.tend(net, group, tick, None) } else { Time::NEVER }
    }

    fn drop_spare(&self, net: &Net, group: &Group, crowd: usize) -> Option<Change> {
        let serving = group.config().voters().filter(|voter| votes::serves(net, group, voter)).count();
        if let Some(retiring) = self.retiring(net, group).filter(|_| serving > GROUP_SIZE) {
            return Some(Change::Remove(retiring));
        }
        let costs = self.costs(net, group, crowd);
        let mut voters: Vec<_> = group.config().voters().collect();
        voters.sort_by_key(|voter| costs.of(voter.contact.id));
        // A successor would not know whom a move is for.
        // And we may just have been handed the cell for a crowd whose offers have yet to find us.
        let is_new = crowd > 0 && group.reigning_since().is_some_and(|since| net.now - since < NEWLY_ELECTED);
        let may_go = crowd < CROWD && !self.recruiter.moving.is_under_way && !is_new;
        let spare = voters.drain(strong_seats(crowd)..).filter(|voter| may_go || voter.id != group.me());
        self.recruiter.least_needed(net, group, spare).map(Change::Remove)
    }

    fn retiring(&self, net: &Net, group: &Group) -> Option<MemberId> {
        let (peer, _) = self.strained.last_to_retire().filter(|&(_, asked)| net.now - asked < RECRUIT_SILENCE)?;
        group.config().on_peer(peer).map(|member| member.id)
    }
}

/// How many seats go by strength and place, not by distance from the key: a crowd's coordinator's, and its standbys'.
pub(in crate::host) fn strong_seats(crowd: usize) -> usize {
    if crowd >= LARGE_CROWD { LARGE_CROWDS_SEATS } else { 2 * usize::from(crowd >= CROWD) }
}
