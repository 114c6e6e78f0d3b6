//! The *standby*: the one voter that a coordinator has named to follow it.
//!
//! It gets every entry at once, its turn to stand is the first, and its owner need not wait for a verdict on a silent
//! coordinator. The name gives it no right: it is elected like any other candidate. `journal/failover.md` has the measurements.

use wire::{Contact, Epoch, MemberId, Time};

use crate::election::Candidacy;
use crate::group::Phase;
use crate::message::Body;
use crate::{Group, Liveness, Member, Standing};

/// Each player needs a handshake with a new standby, so one stays until another would save this many milliseconds.
const WORTH_A_CHANGE: u32 = 25;

#[derive(Clone, Copy)]
pub(crate) struct Standby {
    pub member: MemberId,
    since: Time,
    takes_over_at: Time,
}

impl Group {
    /// Whom this coordinator has named.
    pub fn standby(&self) -> Option<Contact> {
        self.config().get(self.reign()?.standby?.member).map(|member| member.contact)
    }

    /// Whether the last coordinator that this member knew has named it.
    pub fn is_standby(&self) -> bool {
        let Phase::Member(candidacy) = &self.phase else { return false };
        candidacy.standby_in.is_some()
    }

    /// Names a standby, unless there is one that will do.
    pub fn review_standby(&mut self, now: Time, peers: &impl Liveness) {
        let Some(reign) = self.reign().filter(|_| self.is_staying()) else { return };
        let is_fit = |voter: &&Member| {
            voter.id != self.me
                && peers.standing(voter.contact.id) == Standing::Up
                && !self.is_vacant(voter.id)
                && !self.is_overdue(now, voter.id)
        };
        let costs: Vec<_> = self
            .config()
            .voters()
            .filter(is_fit)
            .map(|voter| (peers.cost(voter.contact.id, self.config()), voter.id))
            .collect();
        let Some(&(least, best)) = costs.iter().min() else { return };
        let will_do = |named: Standby| {
            named.takes_over_at != Time::NEVER
                || costs.iter().any(|&(cost, voter)| voter == named.member && cost - least <= WORTH_A_CHANGE)
        };
        if !reign.standby.is_some_and(will_do) {
            self.name_standby(now, best);
        }
    }

    /// Goes on coordinating until `successor` has been the standby for the time of `notice`, and then hands over.
    pub fn hand_over_after(&mut self, now: Time, successor: MemberId, notice: std::time::Duration) {
        self.name_standby(now, successor);
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        match &mut reign.standby {
            Some(standby) if now < standby.since + notice => {
                standby.takes_over_at = standby.since + notice;
                reign.wake = reign.wake.min(standby.takes_over_at);
            }
            _ => self.hand_over(now, successor),
        }
    }

    /// Whether a handover waits for its notice to run out.
    pub fn has_given_notice(&self) -> bool {
        self.reign().and_then(|reign| reign.standby).is_some_and(|it| it.takes_over_at != Time::NEVER)
    }

    /// Begins a handover whose notice has run out. Returns when to look again.
    pub(crate) fn mind_standby(&mut self, now: Time, peers: &impl Liveness) -> Time {
        let Phase::Coordinating(reign) = &mut self.phase else { return Time::NEVER };
        let Some(standby) = &mut reign.standby else { return Time::NEVER };
        if now < standby.takes_over_at {
            return standby.takes_over_at;
        }
        standby.takes_over_at = Time::NEVER;
        let successor = standby.member;
        let is_fit = |it: &Member| it.voter && peers.standing(it.contact.id) == Standing::Up;
        if self.config().get(successor).is_some_and(is_fit) && self.keeps_up(now, successor) {
            self.hand_over(now, successor);
        }
        Time::NEVER
    }

    pub(crate) fn name_standby(&mut self, now: Time, member: MemberId) {
        let Phase::Coordinating(reign) = &mut self.phase else { return };
        if reign.resigns_at.is_some() || reign.standby.is_some_and(|named| named.member == member) {
            return;
        }
        if let Some(former) = reign.standby.replace(Standby { member, since: now, takes_over_at: Time::NEVER }) {
            self.tell_at_once(former.member, Body::Standby(false));
        }
        self.stop_batching();
        self.tell_at_once(member, Body::Standby(true));
    }

    /// Has the standby stand against a coordinator that is silent. It withdraws at any sign of life during the pre-vote.
    pub fn give_up_on_coordinator(&mut self) {
        if let Phase::Member(candidacy) = &mut self.phase {
            candidacy.given_up = self.node.leader();
            self.disown_coordinator();
        }
    }

    pub(crate) fn withdraw_if_mistaken(&mut self, peers: &impl Liveness) {
        let Phase::Member(Candidacy { given_up: Some(member), standby_in, .. }) = self.phase else { return };
        let lives = |it: Contact| peers.standing(it.id) != Standing::Down && !peers.is_silent(it.id);
        if standby_in == Some(self.epoch()) && self.contact(member).is_some_and(lives) {
            self.node.become_follower(self.epoch(), Some(member));
            // It may have restarted, and no longer coordinate.
            self.probe_coordinator();
            let Phase::Member(candidacy) = &mut self.phase else { return };
            candidacy.given_up = None;
        }
    }

    /// Whether this member's line has turned bad, so that it had better wait for its turn although it was chosen.
    pub(crate) fn had_better_wait(&self, peers: &impl Liveness) -> bool {
        let is_fit = |it: &Member| !peers.is_delayed(it.contact.id) && peers.standing(it.contact.id) == Standing::Up;
        self.is_delayed(peers)
            && self.config().voters().any(|voter| Some(voter.id) != self.node.leader() && is_fit(voter))
    }

    pub(crate) fn is_delayed(&self, peers: &impl Liveness) -> bool {
        self.config().get(self.me).is_some_and(|me| peers.is_delayed(me.contact.id))
    }

    /// A member that has restarted has forgotten that it was named.
    pub(crate) fn remind_standby(&mut self, member: MemberId) {
        if self.reign().and_then(|reign| reign.standby).is_some_and(|named| named.member == member) {
            self.tell(member, Body::Standby(true));
        }
    }

    pub(crate) fn on_standby(&mut self, from: MemberId, epoch: Epoch, is_named: bool) {
        if self.is_led_by(from, epoch)
            && let Phase::Member(candidacy) = &mut self.phase
        {
            candidacy.standby_in = is_named.then_some(epoch);
        }
    }
}
