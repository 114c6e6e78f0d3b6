//! Signing votes, gathering them, and showing them.

use wire::{Epoch, MemberId, Time};

use super::{End, Mandate, Vote};
use crate::certificate::Statement;
use crate::log::Tip;
use crate::message::Body;
use crate::{Group, Message};

pub(super) struct Tally {
    epoch: Epoch,
    mandate: Mandate,
    /// How far the candidate had checked its log. A lying voter could name a later end that it had made up itself.
    checked: Tip,
    /// How many of the votes each member has been sent.
    shown: Vec<(MemberId, usize)>,
}

impl Group {
    pub(crate) fn sign_vote(&self, epoch: Epoch, candidate: MemberId, end: End) -> Vote {
        Vote { voter: self.me, end, signature: self.signer.sign(self.me, Statement::Vote { epoch, candidate, end }) }
    }

    /// A candidate's vote for itself is taken for granted, and its end shows nothing.
    pub(super) fn is_genuine(&self, epoch: Epoch, candidate: MemberId, vote: &Vote) -> bool {
        let statement = Statement::Vote { epoch, candidate, end: vote.end };
        let is_by = |it: wire::Contact| self.signer.verifies(it.id, vote.voter, statement, &vote.signature);
        vote.voter != candidate && self.contact(vote.voter).is_some_and(is_by)
    }

    /// Keeps the vote in a ballot. False if it has none, so that it must not count: nobody would follow on its strength.
    pub(crate) fn collect_vote(&mut self, message: &Message) -> bool {
        let epoch = self.epoch();
        if message.epoch != epoch || !self.node.is_leader() && !self.node.is_campaigning() {
            return true;
        }
        let vote = message.mandate().and_then(|it| it.votes.first());
        let Some(&vote) = vote.filter(|it| it.voter == message.from && self.is_genuine(epoch, self.me, it)) else {
            return !self.is_wary();
        };
        let is_in_our_log = self.end_at(vote.end.tip.index) == Some(vote.end);
        let (enough, checked) = (self.config().safe_majority(), self.vouched_end().tip);
        self.allegiance.tally.take_if(|it| it.epoch != epoch);
        let new = || Box::new(Tally { epoch, mandate: Mandate::default(), checked, shown: Vec::new() });
        let Tally { mandate: Mandate { floor, votes }, checked, shown, .. } =
            &mut **self.allegiance.tally.get_or_insert_with(new);
        let cleared = votes.iter().filter(|it| Some(it.end.tip) <= floor.map(|it| it.tip)).count();
        if 1 + cleared >= enough || votes.iter().any(|it| it.voter == vote.voter) {
            return true;
        }
        votes.reserve_exact(1);
        votes.push(vote);
        if is_in_our_log && vote.end.tip <= *checked && floor.is_none_or(|it| it.tip < vote.end.tip) {
            *floor = Some(vote.end);
        }
        // They may be holding our first entries for want of this vote.
        for member in Vec::from_iter(shown.iter().map(|&(member, _)| member)) {
            if !self.is_followed_by(member) {
                self.tell_at_once(member, Body::MoreVotes);
            }
        }
        true
    }

    pub(crate) fn on_winning(&mut self, now: Time) {
        self.follow(now, self.epoch(), self.me, None);
        self.vouch_for_whole_log();
    }

    fn is_followed_by(&self, member: MemberId) -> bool {
        let matched = self.node.progress(member).and_then(|it| self.link(it.matched));
        matched.is_some_and(|(epoch, _)| epoch == self.epoch())
    }

    /// The votes that go with a message that is about to leave.
    pub(crate) fn votes_for(&mut self, message: &Message) -> Option<Mandate> {
        let is_repeat = match message.body {
            Body::Ballot { pre_vote: false, granted: true, .. } => {
                let vote = self.sign_vote(message.epoch, message.to, self.vouched_end());
                return Some(Mandate { floor: None, votes: vec![vote] });
            }
            Body::Append { .. } | Body::MoreVotes => false,
            // Once a majority follows, any of them can second us in fewer bytes.
            Body::Heartbeat { .. } | Body::Install(_) => !self.is_established() && !self.is_followed_by(message.to),
            _ => return None,
        };
        let is_established = self.is_established();
        let Tally { mandate, shown, .. } =
            self.allegiance.tally.as_deref_mut().filter(|it| it.epoch == message.epoch)?;
        if is_established {
            *shown = Vec::new();
            return None;
        }
        let before = shown.extract_if(.., |(member, _)| *member == message.to).last().filter(|_| !is_repeat);
        shown.push((message.to, mandate.votes.len()));
        let news = &mandate.votes[before.map_or(0, |(_, count)| count)..];
        // A voter knows its own vote.
        let votes = news.iter().filter(|it| is_repeat || it.voter != message.to).copied().collect();
        (!news.is_empty()).then_some(Mandate { floor: mandate.floor, votes })
    }

    pub(super) fn whole_mandate(&self) -> Option<Mandate> {
        let tally = self.allegiance.tally.as_ref().filter(|it| it.epoch == self.epoch() && self.node.is_leader());
        tally.map(|it| it.mandate.clone())
    }
}
