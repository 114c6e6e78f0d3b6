//! Asking the other voters for the tips of their logs, and weighing what they answer.

use std::time::Duration;

use wire::{Epoch, MemberId, Time};

use super::Doubt;
use crate::election::Candidacy;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;
use crate::{Group, Image, Liveness, Message, Notable, Roster, Standing};

/// Between rounds of asking. A voter that comes back is asked at once.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// A voter that has answered is asked again after this long: the roster may have changed since.
const ANSWER_LASTS: Duration = Duration::from_secs(8);
/// How long a better log may take to arrive, chunks and all, before its holder's answer is set aside.
const FETCH_PATIENCE: Duration = Duration::from_secs(10);

/// What some answers come to.
enum Weight {
    Short,
    /// All that could be asked for, but the member may have been the only one to hold an entry.
    TooFewVoters,
    Enough,
}

#[derive(Clone, Copy)]
pub(super) struct Answer {
    member: MemberId,
    epoch: Epoch,
    tip: Tip,
    is_witness: bool,
    at: Time,
}

impl Group {
    pub(crate) fn vouch(&self) -> Body {
        let is_witness = self.doubt() <= Some(Doubt::Unproven);
        Body::Vouch { tip: self.tip(), committed: self.committed(), is_witness: is_witness && !self.awaits_poll }
    }

    pub(crate) fn seek_confirmation(&mut self, now: Time, peers: &impl Liveness) {
        let (rosters, me) = (self.rosters(), self.me);
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        if now < confirmation.wake {
            return;
        }
        confirmation.wake = now + ASK_AGAIN;
        if let Some((holder, _)) = confirmation.fetching.take_if(|(_, until)| now >= *until) {
            confirmation.answers.retain(|answer| answer.member != holder);
        }
        // A learner confirms nothing, but may hold all that is left of what an old disk lacks, or of a lone voter's last write.
        let may_lack = |it: &Roster| confirmation.doubt > Doubt::Unproven || it.voters().count() == 1;
        let asks_learners = rosters.iter().any(|it| it.depends_on(me) && may_lack(it));
        let members = rosters.iter().flat_map(|roster| &roster.members);
        let mut unanswered: Vec<_> = members.filter(|it| it.voter || asks_learners).copied().collect();
        let still_counts = |answer: &Answer| answer.is_witness && now - answer.at < ANSWER_LASTS;
        unanswered.sort_by_key(|voter| voter.id);
        unanswered.dedup_by_key(|voter| voter.id);
        unanswered.retain(|voter| {
            voter.id != self.me
                && peers.standing(voter.contact.id) != Standing::Down
                && confirmation.answers.iter().all(|answer| answer.member != voter.id || !still_counts(answer))
        });
        for voter in unanswered {
            self.outbox.push((voter.contact, self.envelope(voter.id, self.epoch(), self.confirm())));
        }
        self.weigh_answers(now, false);
    }

    /// Every voter that we know of may have left since, so whoever calls with a later roster is asked too.
    pub(crate) fn ask_caller(&mut self, message: &Message) {
        if self.doubt().is_some() && message.roster > self.roster().index {
            self.tell(message.from, self.confirm());
        }
    }

    /// That one of a settled pair lacks a change shows it not to be in force, and the other may need that to be confirmed.
    /// So while nothing is known against its disk, it takes uncommitted entries only from a voter who is a witness.
    pub(crate) fn is_better_unheard(&self, member: MemberId, tip: Tip, committed: Tip, is_witness: bool) -> bool {
        let rosters = self.rosters();
        let known = rosters.iter().rfind(|roster| roster.index <= committed.index).unwrap_or(&rosters[0]);
        let is_pair = known.voters().count() == 2 && known.depends_on(self.me) && !known.unsettled;
        let counts = is_witness && rosters.iter().any(|roster| roster.get(member).is_some_and(|it| it.voter));
        let adds_only_uncommitted =
            tip > self.tip() && (committed.index <= self.applied() || self.node.has_entry(committed));
        is_pair && !counts && adds_only_uncommitted && self.doubt() == Some(Doubt::Unproven)
    }

    pub(crate) fn on_vouch(&mut self, now: Time, message: &Message, tip: Tip, is_witness: bool) {
        // One that was rolled back since may have forgotten anything. A better log is fetched first.
        let is_apart = self.is_from_a_later_era(message);
        let (epoch, is_witness) = if is_apart { (self.epoch(), false) } else { (message.epoch, is_witness) };
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        confirmation.answers.retain(|answer| answer.member != message.from);
        confirmation.answers.truncate(2 * Roster::MAX);
        confirmation.answers.push(Answer { member: message.from, epoch, tip, is_witness, at: now });
        self.weigh_answers(now, false);
    }

    pub(crate) fn on_fetched(&mut self, now: Time, holder: MemberId, epoch: Epoch, image: Image) {
        // A deposed coordinator's leavings can end in a later epoch than an entry that was committed after them.
        let committed = self.committed();
        let better = image.tip() > self.tip() && image.has(committed.index, committed.epoch);
        let tip = self.tip();
        let is_alone = self.rosters().iter().all(|roster| roster.has_only(self.me));
        let lacks_committed = image.committed > committed.index && !self.node.has_entry(image.last_committed());
        let is_old = lacks_committed && (is_alone || image.roster.has_needed(self.me));
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        confirmation.fetching = None;
        // Once it has caught up, no poll could show that any more.
        if is_old {
            self.doubt_disk(Doubt::Outdated);
        }
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        if !better {
            confirmation.answers.retain(|answer| answer.member != holder || answer.tip <= tip);
        } else if image.roster.get(self.me).is_none() && image.roster.index > self.node.store().roster.index {
            self.on_removed(holder, false);
        } else {
            // The roster may have changed, and with it whom to ask.
            confirmation.hurry();
            self.note(Notable::OldDiskRefuted);
            let image = self.keeping_what_is_committed(image);
            self.adopt(image, epoch.max(self.epoch()), Some(self.me));
            self.weigh_answers(now, false);
        }
    }

    /// The image has all our committed entries, but its holder may not know that they are.
    pub(crate) fn keeping_what_is_committed(&self, mut image: Image) -> Image {
        if (image.committed..=image.tip().index).contains(&self.applied()) {
            (image.committed, image.roster) = (self.applied(), self.roster().clone());
        }
        image
    }

    pub(super) fn weigh_answers(&mut self, now: Time, polled: bool) {
        let (rosters, ahead, tip, me) = (self.rosters(), self.roster_ahead(), self.tip(), self.me);
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        confirmation.needs_poll = false;
        confirmation.mark.iter_mut().for_each(|mark| mark.is_level = false);
        if let Some(best) = confirmation.answers.iter().copied().filter(|a| a.tip > tip).max_by_key(|a| a.tip) {
            if confirmation.fetching.is_none() {
                confirmation.fetching = Some((best.member, now + FETCH_PATIENCE));
                self.tell(best.member, Body::Fetch);
            }
            return;
        }
        let said_current = confirmation.is_said_current();
        let witnesses: Vec<_> = confirmation.answers.iter().copied().filter(|answer| answer.is_witness).collect();
        let may_go_on = match (
            weigh(me, said_current, &witnesses, &rosters, ahead.as_ref()),
            weigh(me, said_current, &confirmation.answers, &rosters, ahead.as_ref()),
        ) {
            (Weight::Enough, _) => true,
            (Weight::TooFewVoters, _) => {
                confirmation.needs_poll = true;
                polled && confirmation.doubt == Doubt::Unproven
            }
            // Old disks wait for each other. A poll may find those who have gone on without them.
            (Weight::Short, Weight::Enough | Weight::TooFewVoters) if confirmation.doubt > Doubt::Unproven => {
                confirmation.needs_poll = true;
                false
            }
            (Weight::Short, _) => confirmation.mark.as_mut().is_some_and(|mark| {
                mark.is_level = !matches!(weigh(me, true, &witnesses, &rosters, ahead.as_ref()), Weight::Short);
                polled && mark.is_level
            }),
        };
        if may_go_on {
            let epoch = confirmation.answers.iter().map(|answer| answer.epoch).fold(self.node.epoch(), Epoch::max);
            self.node.become_follower(epoch, None);
            // We may have voted in this epoch, and cannot know for whom.
            self.node.abstain();
            self.phase = Phase::Member(Candidacy::default());
            self.note(Notable::Confirmed);
        }
    }
}

fn weigh(me: MemberId, said_current: bool, answers: &[Answer], rosters: &[Roster], ahead: Option<&Roster>) -> Weight {
    let counts = |id| id != me || said_current;
    let has_answered = |id| id == me || answers.iter().any(|answer| answer.member == id);
    let answered = |roster: &Roster| roster.voters().filter(|it| counts(it.id) && has_answered(it.id)).count();
    let vouched = |(place, roster): (usize, &Roster)| {
        // Half of the voters meet every majority. The applied roster needs a whole one, which also meets those of
        // the roster before it, whom we no longer know.
        let needed = if place == 0 { roster.majority() } else { roster.voters().count().div_ceil(2) };
        answered(roster) >= needed.min(roster.voters().filter(|voter| counts(voter.id)).count())
    };
    // A whole majority of the logged roster meets those of the applied one, and any before that is out of use.
    let vouched_ahead = ahead.is_some_and(|ahead| answered(ahead) >= ahead.majority());
    // Two voters commit nothing without each other, so a change that the other lacks has not come into force.
    let pair = rosters[0].voters().count() == 2 && rosters[0].get(me).is_some_and(|me| me.voter);
    let other = answers.iter().find(|it| rosters[0].get(it.member).is_some_and(|it| it.voter));
    let may_be_in_force = |&(place, roster): &(usize, &Roster)| {
        place == 0 || !pair || other.is_none_or(|other| other.tip.index >= roster.index)
    };
    let mut in_force = rosters.iter().enumerate().filter(may_be_in_force);
    if !vouched_ahead && !in_force.clone().all(vouched) {
        return Weight::Short;
    }
    // A pair that is only logged follows three voters, whose other two have both answered. So may one that is applied.
    let may_lack = |pair: &Roster| pair.is_unsettled_for(me) && pair.demoted().is_none_or(|it| !has_answered(it.id));
    let are_too_few = in_force.any(|(place, roster)| {
        roster.get(me).is_some_and(|it| it.voter) && (roster.voters().count() == 1 || place == 0 && may_lack(roster))
    });
    if are_too_few { Weight::TooFewVoters } else { Weight::Enough }
}
