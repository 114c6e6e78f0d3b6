//! How far one member's word moves another, in a group that is [wary](Group::is_wary) of a liar.
//!
//! Raft lets any member end an epoch, put off a campaign, or say what is committed. Here:
//!
//! * A follower whose coordinator is well leaves its epoch only for a [mandate](crate::mandate), or for that coordinator's signed handover.
//! * A coordinator does leave its epoch for one member in a later one, who could not follow it otherwise. But it does so ever more seldom.
//!   And it first commits an entry, which shows that the rest are still with it, so that it can stand again at once.
//! * A member without a coordinator lets each fellow raise its epoch, or put off its campaign, about as often as an honest one needs to.
//! * No one word raises an epoch by much, since epochs could be used up. A member that is far behind asks the other voters too.
//! * Only the coordinator and certificates show what is committed.

use std::time::Duration;

use wire::{Bytes, Contact, Epoch, Index, MemberId, PeerId, Time};

use crate::log::Tip;
use crate::message::Body;
use crate::{Era, Group, Liveness, Message, Standing};

/// More elections than a member misses before it is replaced. One that has missed more needs the word of several.
const MAX_LEAP: u64 = 32;
/// The same in a small group, whose members may be away for months.
const MAX_LEAP_AMONG_FEW: u64 = 1024;
/// A fellow may disturb an election twice in a row, and then once in this long. That leaves time for a whole campaign.
const DISTURBANCE: Duration = Duration::from_secs(4);
/// Campaigns grow rarer as they fail, so the disturbances must too.
const MAX_DOUBLINGS: u32 = 3;
/// After a member has unseated this coordinator, it cannot for this long. That grows eightfold each time, up to 21 minutes.
const UNSEATING: Duration = Duration::from_secs(20);
const MAX_UNSEATINGS: u32 = 2;
/// Time for the coordinator to be elected again. Whoever has unseated it meanwhile raises only its own voters' epochs.
const RENEWAL: Duration = Duration::from_secs(2);
/// No one word unseats a coordinator that has only just won.
const LEAST_REIGN: Duration = Duration::from_secs(5);
/// How long a fellow's past counts against it.
const REMEMBERED: Duration = Duration::from_secs(30 * 60);
/// Voters that are up may be unable to vote. A member that has had no coordinator for this long bars nobody.
const DESPERATE: Duration = Duration::from_secs(12);

/// Empty while the group is calm.
#[derive(Default)]
pub(crate) struct Credit {
    accounts: Vec<Account>,
    /// The last pre-vote that this member has granted. The vote itself must follow, whatever the coordinator has done since.
    pub promised: Option<(MemberId, Epoch)>,
    renewal: Option<Box<Renewal>>,
}

/// The coordinator of `from` is to stand in `to`, once the entry at `after` is applied.
struct Renewal {
    from: Epoch,
    to: Epoch,
    after: Index,
    /// A candidate's, which is answered if the rest turn out to have joined it.
    request: Option<Message>,
}

/// The times are those at which each debt is paid.
struct Account {
    member: MemberId,
    raised: Time,
    put_off: Time,
    unseated: Time,
    unseatings: u32,
    renewed: Time,
    barred: Time,
    /// The latest epoch that it has told us of, and how often its word alone has raised ours since we last had a coordinator.
    shown: Epoch,
    raises: u32,
}

fn spend(debt: &mut Time, now: Time, cost: Duration) -> bool {
    let has_credit = *debt - now <= DISTURBANCE;
    if has_credit {
        *debt = now.max(*debt) + cost;
    }
    has_credit
}

impl Account {
    fn pause(&self) -> Duration {
        UNSEATING * 8u32.pow(self.unseatings)
    }

    fn may_unseat(&mut self, now: Time) -> bool {
        let may = now >= self.unseated;
        if may {
            (self.unseated, self.unseatings) = (now + self.pause(), MAX_UNSEATINGS.min(self.unseatings + 1));
            self.renewed = now + RENEWAL;
        }
        may
    }

    fn may_raise(&mut self, now: Time, is_needed: bool) -> bool {
        let doublings = if is_needed { 0 } else { self.raises.min(MAX_DOUBLINGS) };
        let may = spend(&mut self.raised, now, DISTURBANCE * 2u32.pow(doublings));
        self.raises += u32::from(may);
        may
    }

    fn is_settled(&self, now: Time) -> bool {
        let is_forgiven = self.unseatings == 0 || now >= self.unseated.max(self.raised) + REMEMBERED;
        is_forgiven && now >= self.raised.max(self.put_off).max(self.barred)
    }
}

impl Credit {
    fn of(&mut self, member: MemberId) -> &mut Account {
        let place = self.accounts.iter().position(|it| it.member == member).unwrap_or_else(|| {
            let (raised, put_off, unseated, unseatings, renewed, barred, shown, raises) = Default::default();
            self.accounts.reserve_exact(1);
            self.accounts.push(Account {
                member,
                raised,
                put_off,
                unseated,
                unseatings,
                renewed,
                barred,
                shown,
                raises,
            });
            self.accounts.len() - 1
        });
        &mut self.accounts[place]
    }

    /// A campaign that has won was no disturbance.
    pub fn on_following(&mut self, now: Time, coordinator: MemberId) {
        self.promised = None;
        self.accounts.iter_mut().for_each(|it| it.raises = 0);
        let winner = self.accounts.iter_mut().filter(|it| it.member == coordinator);
        winner.for_each(|it| (it.raised, it.put_off) = (now, now));
        self.accounts.retain(|it| !it.is_settled(now));
        self.accounts.shrink_to_fit();
    }

    pub fn bars(&self, now: Time, member: MemberId) -> bool {
        self.accounts.iter().any(|it| it.member == member && now < it.barred)
    }

    /// It gets no vote until then, unless the group cannot do without it.
    pub fn bar(&mut self, member: MemberId, until: Time) {
        let barred = &mut self.of(member).barred;
        *barred = until.max(*barred);
    }
}

impl Group {
    /// Gives back as much of a message as may be acted on now.
    pub(crate) fn weigh(
        &mut self,
        now: Time,
        sender: Contact,
        mut message: Message,
        peers: &impl Liveness,
    ) -> Option<Message> {
        if self.is_from_a_later_era(&message) {
            self.discount_commit(&mut message);
            // Only a snapshot leads there, and its checkpoint is certified.
            let is_certified = |it: &crate::LogSnapshot| Era::of(it.checkpoint.epoch) == Era::of(message.epoch);
            return (!self.is_wary() || message.snapshot().is_none_or(is_certified)).then_some(message);
        }
        let is_current = message.epoch >= self.epoch();
        let counts = match &message.body {
            Body::Append { .. } | Body::Heartbeat { .. } | Body::Install(_) | Body::MoreVotes if is_current => {
                return if self.takes_part() { self.check_mandate(now, sender, message, peers) } else { Some(message) };
            }
            Body::Ballot { pre_vote: false, granted: true, .. } if !self.collect_vote(&message) => false,
            // The usual case, which needs no look at the configuration.
            Body::Appended { .. } if message.epoch <= self.epoch() => return Some(message),
            _ if !self.is_wary() => self.is_within_reach(now, &message),
            // Anybody could have sent it, so it is only for one who needs its checkpoint.
            Body::Install(snapshot) => snapshot.checkpoint.index > self.last_index(),
            &Body::HandOver { successor, .. } => {
                self.follows(message.from, message.epoch) || self.is_ordered(successor, message.epoch, &message)
            }
            &Body::RequestVote { pre_vote, .. } => self.hears_candidate(now, sender.id, &mut message, pre_vote, peers),
            Body::Ballot { pre_vote: true, granted: true, .. } => true,
            // It counts only once, when the member is confirmed.
            Body::Vouch { .. } if message.epoch.0 <= self.epoch().0 + MAX_LEAP => true,
            Body::Vouch { .. } | Body::Fetched(_) if self.doubt().is_none() => true,
            Body::Vouch { .. } | Body::Fetched(_) => self.may_raise_epoch(now, &message, peers),
            Body::Appended { .. } | Body::Mismatch { .. } | Body::HeartbeatReply { .. } | Body::Ballot { .. } => {
                !self.takes_part() || self.may_raise_epoch(now, &message, peers)
            }
            // It raises no epoch, but bears out another's word.
            Body::NotCoordinating if message.epoch.0 > self.epoch().0 + MAX_LEAP => {
                self.credit.of(message.from).shown = message.epoch;
                true
            }
            _ => true,
        };
        self.discount_commit(&mut message);
        counts.then_some(message)
    }

    /// The one guard of a small group. Any group may be small for a moment, and one that has used up its epochs never elects again.
    fn is_within_reach(&mut self, now: Time, message: &Message) -> bool {
        use Body::*;
        let limit = Epoch(self.epoch().0 + MAX_LEAP_AMONG_FEW);
        let is_a_fellows_word = matches!(
            message.body,
            RequestVote { pre_vote: false, .. }
                | Ballot { .. }
                | Appended { .. }
                | Mismatch { .. }
                | HeartbeatReply { .. }
        );
        if message.epoch <= limit || !is_a_fellows_word || !self.takes_part() {
            return true;
        }
        if self.credit.of(message.from).may_raise(now, true) {
            self.enter_epoch(now, limit);
        }
        false
    }

    /// Whether it votes and acknowledges.
    pub(crate) fn takes_part(&self) -> bool {
        self.doubt().is_none() && !self.is_suspended && !self.is_halted()
    }

    fn has_coordinator_up(&self, peers: &impl Liveness) -> bool {
        let is_up = |it: Contact| self.node.is_leader() || peers.standing(it.id) == Standing::Up;
        !self.has_abdicated() && self.coordinator().is_some_and(is_up)
    }

    pub(crate) fn can_do_without(&self, member: MemberId, peers: &impl Liveness) -> bool {
        self.can_do_without_all(|it| it == member, peers)
    }

    fn can_do_without_all(&self, is_left_out: impl Fn(MemberId) -> bool, peers: &impl Liveness) -> bool {
        let others = self.config().voters().filter(|it| !is_left_out(it.id) && !self.has_vacated(it.id));
        others.filter(|it| peers.standing(it.contact.id) != Standing::Down).count() >= self.config().majority()
    }

    /// The owner has seen this peer abuse the lead. For a while it gets no vote, unless the group cannot do without it.
    pub fn withhold_votes(&mut self, now: Time, peer: PeerId) {
        if let Some(member) = self.config().on_peer(peer).map(|it| it.id) {
            self.credit.bar(member, now + REMEMBERED);
        }
    }

    fn is_barred(&self, now: Time, member: MemberId, peers: &impl Liveness) -> bool {
        self.credit.bars(now, member)
            && self.can_do_without(member, peers)
            && self.adrift_since().is_none_or(|since| now - since < DESPERATE)
    }

    fn hears_candidate(
        &mut self,
        now: Time,
        sender: PeerId,
        message: &mut Message,
        pre_vote: bool,
        peers: &impl Liveness,
    ) -> bool {
        let (candidate, epoch) = (message.from, message.epoch);
        if self.is_barred(now, candidate, peers) {
            return false;
        }
        // Or it could ask all the time, and lead off whoever has just missed one probe.
        let is_in_debt = self.credit.accounts.iter().any(|it| it.member == candidate && now < it.unseated);
        if is_in_debt
            && self.node.leader().is_some_and(|it| it != candidate)
            && !self.has_abdicated()
            && self.can_do_without(candidate, peers)
            && !self.is_ordered(candidate, Epoch(epoch.0 - 1), message)
        {
            return false;
        }
        if pre_vote || epoch <= self.epoch() || !self.takes_part() {
            return true;
        }
        if self.has_coordinator_up(peers) && !self.node.is_leader() {
            let is_expected = self.credit.promised == Some((candidate, epoch)) || self.node.leader() == Some(candidate);
            if !is_expected && !self.is_ordered(candidate, Epoch(epoch.0 - 1), message) {
                self.probe_coordinator();
                if epoch.0 <= self.epoch().0 + MAX_LEAP && self.take_incarnations(now, sender, message) {
                    self.discount_commit(message);
                    self.put_off_pre_vote(now, message.clone());
                }
                return false;
            }
            self.disown_coordinator();
        }
        self.may_raise_epoch(now, message, peers)
    }

    fn may_raise_epoch(&mut self, now: Time, message: &Message, peers: &impl Liveness) -> bool {
        if message.epoch <= self.epoch() {
            return true;
        }
        let is_barred = self.is_barred(now, message.from, peers);
        self.credit.of(message.from).shown = message.epoch;
        if !is_barred && self.is_widely_shown(message.epoch, peers) {
            return true;
        }
        let shown = self.credit.accounts.iter().map(|it| it.shown).filter(|&it| self.is_widely_shown(it, peers));
        let limit = Epoch(shown.fold(self.epoch(), Epoch::max).0 + MAX_LEAP);
        let is_needed = !self.can_do_without(message.from, peers);
        let may = match self.has_coordinator_up(peers) {
            _ if is_barred => false,
            true if self.node.is_leader() && is_needed => true,
            true => {
                self.reigning_since().is_some_and(|since| now - since >= LEAST_REIGN)
                    && self.credit.of(message.from).may_unseat(now)
            }
            false if !is_needed && self.vote() != Some(message.from) && now < self.credit.of(message.from).renewed => {
                false
            }
            false => self.credit.of(message.from).may_raise(now, is_needed),
        };
        if may && self.is_staying() {
            self.others().into_iter().for_each(|member| self.tell(member, Body::UnseatedBy(message.from)));
            if !is_needed && let Some(after) = self.propose(Bytes::new()) {
                let earlier = self.credit.renewal.take().filter(|it| it.from == self.epoch());
                let to = message.epoch.min(limit).max(earlier.map_or(Epoch(0), |it| it.to));
                let request = matches!(message.body, Body::RequestVote { .. }).then(|| message.clone());
                self.node.heartbeat_all();
                self.credit.renewal = Some(Box::new(Renewal { from: self.epoch(), to, after, request }));
                return false;
            }
            self.others().into_iter().for_each(|member| self.tell(member, Body::NotCoordinating));
        }
        if may && message.epoch > limit {
            self.enter_epoch(now, limit);
            // Their answers show their epochs.
            self.others().into_iter().for_each(|member| self.ask_if_seated(member));
        }
        may && message.epoch <= limit
    }

    /// Hands the group over to this same coordinator, in the epoch of a member that is ahead. That takes one round trip.
    pub(crate) fn renew_reign(&mut self, now: Time, peers: &impl Liveness) {
        let Some(&Renewal { from, to, after, .. }) = self.credit.renewal.as_deref() else { return };
        if from != self.epoch() || !self.is_staying() {
            let request = self.credit.renewal.take().and_then(|it| it.request).filter(|it| it.epoch == self.epoch());
            if let Some((sender, request)) = request.and_then(|it| Some((self.contact(it.from)?, it))) {
                self.step(now, sender, request, peers);
            }
        } else if self.applied() >= after && self.can_change() {
            self.credit.renewal = None;
            self.enter_epoch(now, Epoch(to.0 - 1));
            self.node.campaign_at_once();
        }
    }

    /// Whether a third of the voters have shown this epoch, or two that the rest cannot do without. Any two would not do:
    /// a large world has groups with two liars.
    fn is_widely_shown(&self, epoch: Epoch, peers: &impl Liveness) -> bool {
        let has_shown = |member| self.credit.accounts.iter().any(|it| it.member == member && it.shown >= epoch);
        let ahead = self.certified().voters().filter(|it| has_shown(it.id)).count();
        ahead >= 2 && (3 * ahead >= self.certified().voters().count() || !self.can_do_without_all(has_shown, peers))
    }

    /// Or a liar could unseat each voter in turn.
    pub(crate) fn on_unseated(&mut self, now: Time, coordinator: MemberId, by: MemberId) {
        if self.follows(coordinator, self.epoch()) && self.config().get(by).is_some() {
            self.credit.of(by).may_unseat(now);
        }
    }

    /// Whether a request for a vote is to put off this member's own campaign.
    pub(crate) fn may_be_put_off(&mut self, now: Time, by: MemberId) -> bool {
        !self.is_wary() || spend(&mut self.credit.of(by).put_off, now, DISTURBANCE)
    }

    /// Of what a fellow says is committed, leaves only the changes of configuration. Screening has found those certified.
    fn discount_commit(&self, message: &mut Message) {
        let Some(told) = message.body.committed().filter(|it| it.index > self.node.commit_index()) else { return };
        if !self.is_wary() || self.follows(message.from, message.epoch) && message.epoch == self.epoch() {
            return;
        }
        let change = self.node.has_entry(told).then(|| self.logged(told.index, &[]).pop()).flatten();
        let certified = change.and_then(|it| Some(Tip { epoch: self.link(it.after.index)?.0, index: it.after.index }));
        message.body.set_committed(certified.unwrap_or(self.committed()));
    }
}
