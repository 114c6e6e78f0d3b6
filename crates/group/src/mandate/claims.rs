//! What a member does about one who says that it coordinates, until it follows it.
//!
//! If too few voters are cleared, the rest may hold a saved entry that the claimant lacks. They are asked. Unless two of them
//! *object*, by having a later end or by backing another, the claimant is followed. If two do, it is refused, and the group elects
//! again without it. So to drop a saved entry a liar needs all of its holders but one to be out of reach.

use std::time::Duration;

use wire::{Contact, Epoch, MemberId, Time};

use super::{Backing, End, Mandate, Vote};
use crate::certificate::Evidence;
use crate::log::Tip;
use crate::message::Body;
use crate::{Configuration, Era, Group, Liveness, Member, Message, Standing};

/// The last votes are usually on their way, and this covers a voter across an ocean.
const GRACE: Duration = Duration::from_millis(300);
/// For the answers of the rest. With the grace it is less than a voter waits for the winner.
const ANSWERS: Duration = Duration::from_millis(600);
/// Logs can differ so that every winner is objected to. After this long, the next is followed all the same.
const REFUSAL: Duration = Duration::from_secs(12);
/// One who has missed the election asks so many at first. A peer that starts does that for each of its groups.
const FIRST_ASKED: usize = 2;
/// One alone may be the liar.
const OBJECTORS: usize = 2;

pub(super) struct Claim {
    claimant: MemberId,
    epoch: Epoch,
    /// The votes are genuine, and the floor is only the claimant's word until it is found among them.
    mandate: Mandate,
    /// The latest message that would change the log, or else any.
    held: Option<(Contact, Message)>,
    answers: Vec<(MemberId, Tip, Option<MemberId>)>,
    stage: Stage,
    due: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Waiting,
    Asking,
    Refused,
}

/// What is known of one voter's log, against a claim.
#[derive(Clone, Copy, PartialEq)]
enum Stance {
    Cleared,
    /// It is away, or knows nothing against the claimant.
    Aside,
    Unheard,
    Objects,
}

impl Group {
    /// Gives back a coordinator's message if it may be acted on now.
    pub(crate) fn check_mandate(
        &mut self,
        now: Time,
        sender: Contact,
        mut message: Message,
        peers: &impl Liveness,
    ) -> Option<Message> {
        let (claimant, epoch) = (message.from, message.epoch);
        let is_our_source = self.allegiance.is_new && message.snapshot().is_some_and(|it| it.tip() == self.tip());
        match self.backing_in(epoch) {
            Backing::Followed { coordinator, floor } if coordinator == claimant => {
                if self.is_wary() {
                    return self.keeps_floor(&message, floor).then_some(message);
                }
                self.vouch_for_whole_log();
                return Some(message);
            }
            _ if !self.is_wary() || is_our_source => {
                self.follow(now, epoch, claimant, None);
                self.vouch_for_whole_log();
                return Some(message);
            }
            Backing::Followed { .. } => return None,
            Backing::Nobody | Backing::Elected(_) => {}
        }

        let earlier = self.allegiance.claims.extract_if(.., |it| it.claimant == claimant).last();
        let is_first = earlier.is_none();
        let mut claim = earlier.filter(|it| it.epoch == epoch).unwrap_or_else(|| {
            let (mandate, held, answers) = Default::default();
            let due = now + GRACE + self.slowness(peers) + self.lateness(peers);
            Claim { claimant, epoch, mandate, held, answers, stage: Stage::Waiting, due }
        });
        if let Some(shown) = message.mandate() {
            self.add_genuine(epoch, claimant, &shown.votes, &mut claim.mandate.votes);
            claim.mandate.floor = [claim.mandate.floor, shown.floor].into_iter().flatten().max_by_key(|it| it.tip);
        }
        self.back_if_elected(now, epoch, claimant, &claim.mandate.votes);
        let is_elected = self.backing_in(epoch) == Backing::Elected(claimant);
        if is_elected && self.is_beyond_objection(&claim, peers) {
            self.follow(now, epoch, claimant, self.floor_of(&claim));
            claim.held.into_iter().for_each(|(sender, held)| self.step(now, sender, held, peers));
            return self.check_mandate(now, sender, message, peers);
        }
        // Later votes overtake the append that has the first ones.
        if is_first && !is_elected && message.body != Body::MoreVotes {
            self.ask_about(&claim, FIRST_ASKED, peers);
        }

        // Meanwhile a winner may find out where our log ends.
        let changes_nothing = match &mut message.body {
            Body::Append { after, .. } => !self.node.has_entry(*after),
            Body::Heartbeat { committed } if is_elected => {
                *committed = self.node.commit_index().min(*committed);
                true
            }
            Body::Install(_) => false,
            _ => true,
        };
        let passes = changes_nothing && is_elected && claim.stage != Stage::Refused;
        let holds_more = |(_, held): &(_, Message)| changes_nothing || held.snapshot().is_some();
        let mut message = Some(message);
        if !passes && !claim.held.as_ref().is_some_and(holds_more) {
            claim.held = message.take().map(|it| (sender, it));
        }
        self.allegiance.claims.push(claim);
        message.filter(|_| passes)
    }

    fn add_genuine(&self, epoch: Epoch, claimant: MemberId, shown: &[Vote], known: &mut Vec<Vote>) {
        for vote in shown {
            if known.iter().all(|it| it.voter != vote.voter) && self.is_genuine(epoch, claimant, vote) {
                known.push(*vote);
            }
        }
    }

    /// Half of an even number will do, since the winner may have gone by the configuration before or after ours.
    fn back_if_elected(&mut self, now: Time, epoch: Epoch, claimant: MemberId, votes: &[Vote]) {
        let has_ours = self.epoch() == epoch && self.vote() == Some(claimant);
        let has_voted =
            |it: &&Member| it.id == claimant || it.id == self.me && has_ours || votes.iter().any(|v| v.voter == it.id);
        let elects = |config: &Configuration| 2 * config.voters().filter(has_voted).count() >= config.voters().count();
        if self.backing_in(epoch) == Backing::Nobody && self.believed().any(elects) {
            self.allegiance.backing = Some((epoch, Backing::Elected(claimant)));
            self.enter_epoch(now, epoch);
            self.await_winner(now);
        }
    }

    pub(crate) fn enter_epoch(&mut self, now: Time, epoch: Epoch) {
        if epoch > self.epoch() || !self.node.is_follower() {
            self.node.become_follower(epoch, None);
            self.track_role(now);
        }
    }

    fn floor_of(&self, claim: &Claim) -> Option<End> {
        let Mandate { floor, votes } = &claim.mandate;
        floor.filter(|&floor| floor == self.vouched_end() || votes.iter().any(|it| it.end == floor))
    }

    fn count(&self, wanted: Stance, claim: &Claim, peers: &impl Liveness) -> usize {
        let floor = self.floor_of(claim).map(|it| it.tip);
        let own = (self.me, self.vouched_end().tip, Some(claim.claimant));
        let stance = |voter: &Member| {
            let voted = claim.mandate.votes.iter().find(|it| it.voter == voter.id);
            let voted = voted.map(|it| (it.voter, it.end.tip, Some(claim.claimant)));
            match voted.or(claim.answers.iter().copied().chain([own]).find(|it| it.0 == voter.id)) {
                _ if voter.id == claim.claimant => Stance::Cleared,
                Some((_, _, Some(backed))) if backed != claim.claimant => Stance::Objects,
                Some((_, end, Some(_))) if Some(end) <= floor => Stance::Cleared,
                Some((_, end, _)) if Some(end) <= floor || end.epoch >= claim.epoch => Stance::Aside,
                Some(_) => Stance::Objects,
                None if peers.standing(voter.contact.id) == Standing::Down || self.has_vacated(voter.id) => {
                    Stance::Aside
                }
                None => Stance::Unheard,
            }
        };
        self.certified().voters().filter(|it| stance(it) == wanted).count()
    }

    fn is_beyond_objection(&self, claim: &Claim, peers: &impl Liveness) -> bool {
        let count = |stance| self.count(stance, claim, peers);
        // Nothing is saved before a group's first coordinator.
        claim.epoch == Era::of(claim.epoch).founding_epoch().next()
            || count(Stance::Cleared) >= self.certified().safe_majority()
            || count(Stance::Unheard) + count(Stance::Objects) < OBJECTORS
    }

    pub(super) fn follow(&mut self, now: Time, epoch: Epoch, coordinator: MemberId, floor: Option<End>) {
        let allegiance = &mut self.allegiance;
        allegiance.backing = Some((epoch, Backing::Followed { coordinator, floor }));
        (allegiance.seconder, allegiance.refusing_since) = (None, None);
        allegiance.tally.take_if(|_| coordinator != self.me);
        allegiance.claims.retain(|it| it.epoch > epoch);
        allegiance.claims.shrink_to_fit();
        self.credit.on_following(now, coordinator);
        for asker in std::mem::take(&mut self.allegiance.askers) {
            self.tell_backing(asker);
        }
    }

    fn ask_about(&mut self, claim: &Claim, so_many: usize, peers: &impl Liveness) {
        let Claim { claimant, epoch, .. } = *claim;
        let mut votes = claim.mandate.votes.clone();
        if self.backing_in(epoch) != Backing::Elected(claimant) {
            votes.clear();
        } else if self.vote() == Some(claimant) && votes.iter().all(|it| it.voter != self.me) {
            votes.push(self.sign_vote(epoch, claimant, self.vouched_end()));
        }
        // A winner sends its later votes unasked, and its voters have no more to say.
        let is_worth_asking = |it: &&Member| match it.id == claimant {
            true => votes.is_empty(),
            false => it.voter && it.id != self.me && votes.iter().all(|vote| vote.voter != it.id),
        };
        let others = self.certified().members.iter().filter(is_worth_asking);
        let mut others = Vec::from_iter(others.filter(|it| peers.standing(it.contact.id) != Standing::Down).copied());
        others.sort_by_key(|it| (it.id == claimant, peers.standing(it.contact.id) != Standing::Up));
        for other in others.into_iter().take(so_many) {
            // One who has not voted may not know that its epoch is over.
            let is_news = !votes.is_empty();
            let evidence = is_news.then(|| Evidence::of_votes(Mandate { floor: None, votes: votes.clone() }));
            let question = Message { evidence, ..self.envelope(other.id, self.epoch(), Body::WhoLeads { claimant }) };
            self.outbox.push((other.contact, question));
        }
    }

    pub(crate) fn on_who_leads(&mut self, now: Time, message: &Message, claimant: MemberId) {
        if let Some((mandate, contact)) = self.whole_mandate().zip(self.contact(message.from))
            && claimant == self.me
        {
            let evidence = Some(Evidence::of_votes(mandate));
            let votes = Message { evidence, ..self.envelope(message.from, self.epoch(), Body::MoreVotes) };
            return self.outbox.push((contact, votes));
        }
        if let Some(shown) = message.mandate().filter(|_| message.epoch > self.epoch() && self.takes_part())
            && !self.is_from_a_later_era(message)
        {
            let mut votes = Vec::new();
            self.add_genuine(message.epoch, claimant, &shown.votes, &mut votes);
            self.back_if_elected(now, message.epoch, claimant, &votes);
        }
        self.tell_backing(message.from);
        let follows = matches!(self.backing_in(self.epoch()), Backing::Followed { .. });
        if !follows && !self.allegiance.askers.contains(&message.from) {
            self.allegiance.askers.push(message.from);
        }
    }

    fn tell_backing(&mut self, asker: MemberId) {
        self.tell_at_once(asker, Body::Backs { backing: self.backing_in(self.epoch()), end: self.vouched_end().tip });
    }

    pub(crate) fn on_backs(&mut self, now: Time, message: &Message, backing: Backing, end: Tip, peers: &impl Liveness) {
        let (from, epoch) = (message.from, message.epoch);
        for claim in &mut self.allegiance.claims {
            claim.answers.retain(|it| it.0 != from);
            claim.answers.push((from, end, backing.member().filter(|_| epoch == claim.epoch)));
        }
        self.drop_stale_claims();
        if let Backing::Followed { coordinator, floor } = backing
            && from != coordinator
            && self.certified().get(from).is_some_and(|it| it.voter)
            && self.allegiance.misled_by != Some(from)
            && let Some(place) =
                self.allegiance.claims.iter().position(|it| (it.claimant, it.epoch) == (coordinator, epoch))
        {
            let held = self.allegiance.claims.remove(place).held;
            self.enter_epoch(now, epoch);
            self.follow(now, epoch, coordinator, floor);
            self.allegiance.seconder = Some(from);
            self.resume_with(now, coordinator, held, peers);
        }
    }

    fn resume_with(
        &mut self,
        now: Time,
        coordinator: MemberId,
        held: Option<(Contact, Message)>,
        peers: &impl Liveness,
    ) {
        held.into_iter().for_each(|(sender, held)| self.step(now, sender, held, peers));
        if self.node.leader().is_none() {
            self.tell(coordinator, Body::ProbeCoordinator { committed: self.committed() });
        }
    }

    fn drop_stale_claims(&mut self) {
        let (epoch, takes_part) = (self.epoch(), self.takes_part());
        self.allegiance.claims.retain(|it| takes_part && it.epoch >= epoch);
    }

    pub(crate) fn next_claim_due(&self) -> Time {
        self.allegiance.claims.iter().map(|it| it.due).min().unwrap_or(Time::NEVER)
    }

    pub(crate) fn mind_claims(&mut self, now: Time, peers: &impl Liveness) {
        if self.allegiance.claims.is_empty() {
            return;
        }
        self.drop_stale_claims();
        for mut claim in std::mem::take(&mut self.allegiance.claims) {
            let is_elected = self.backing_in(claim.epoch) == Backing::Elected(claim.claimant);
            let is_over = now >= claim.due && claim.stage != Stage::Waiting;
            if is_elected
                && (self.is_beyond_objection(&claim, peers) || is_over && !self.refuses(now, &mut claim, peers))
            {
                self.follow(now, claim.epoch, claim.claimant, self.floor_of(&claim));
                return self.resume_with(now, claim.claimant, claim.held, peers);
            }
            // Once all have answered, there is nothing to wait for.
            if is_elected && claim.stage == Stage::Asking && self.count(Stance::Unheard, &claim, peers) == 0 {
                self.refuses(now, &mut claim, peers);
            }
            if now >= claim.due && claim.stage == Stage::Waiting {
                self.ask_about(&claim, usize::MAX, peers);
                (claim.stage, claim.due) = (Stage::Asking, now + ANSWERS + peers.queue() + self.lateness(peers));
                is_elected.then(|| self.await_winner(now));
            }
            self.allegiance.claims.extend((now < claim.due).then_some(claim));
        }
    }

    fn refuses(&mut self, now: Time, claim: &mut Claim, peers: &impl Liveness) -> bool {
        if self.count(Stance::Objects, claim, peers) < OBJECTORS || !self.can_do_without(claim.claimant, peers) {
            return false;
        }
        let until = *self.allegiance.refusing_since.get_or_insert(now) + REFUSAL;
        if now < until {
            (claim.stage, claim.due) = (Stage::Refused, until);
            self.credit.bar(claim.claimant, until);
            self.on_disclaimer(claim.claimant, claim.epoch);
            self.stand_in_turn(now, self.place_by_log(claim, peers));
            tracing::debug!(epoch = claim.epoch.0, "the winner is refused");
        }
        now < until
    }

    /// After a refusal the latest log stands first, since any other may be objected to again.
    fn place_by_log(&self, claim: &Claim, peers: &impl Liveness) -> u32 {
        let voted = claim.mandate.votes.iter().map(|it| (it.end.tip, it.voter));
        let ends = voted.chain(claim.answers.iter().map(|&(voter, end, _)| (end, voter)));
        let later = ends.filter(|&it| it > (self.vouched_end().tip, self.me));
        let may_stand = |it: &&Member| it.id != claim.claimant && peers.standing(it.contact.id) != Standing::Down;
        self.certified().voters().filter(may_stand).filter(|it| later.clone().any(|(_, id)| id == it.id)).count() as u32
    }

    /// Whether this is the coordinator of that epoch, whose entries this member takes.
    pub(crate) fn follows(&self, member: MemberId, epoch: Epoch) -> bool {
        matches!(self.backing_in(epoch), Backing::Followed { coordinator, .. } if coordinator == member)
    }

    pub(crate) fn backed(&self) -> Option<MemberId> {
        self.backing_in(self.epoch()).member()
    }
}
