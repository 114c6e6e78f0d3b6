//! Asking the other voters for the tips of their logs, and weighing what they answer.

use std::time::Duration;

use wire::{Epoch, Index, MemberId, PeerId, Time};

use super::{Act, Doubt, Hearing, Refutation};
use crate::election::Candidacy;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;
use crate::{Configuration, Group, Liveness, LogSnapshot, Member, Message, Notable, Payload, Standing};

/// Between rounds of asking. A voter that comes back is asked at once.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// A voter that has answered is asked again after this long: the configuration may have changed since.
const ANSWER_LASTS: Duration = Duration::from_secs(8);
/// How long a better log may take to arrive, chunks and all, before its holder's answer is set aside.
const FETCH_PATIENCE: Duration = Duration::from_secs(10);

/// What some answers come to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Weight {
    Short,
    /// All that could be asked for, but the member may have been the only one to hold an entry.
    TooFewVoters,
    Enough,
}

#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub member: MemberId,
    epoch: Epoch,
    tip: Tip,
    pub is_witness: bool,
    pub is_proven: bool,
    at: Time,
}

impl Group {
    pub(crate) fn vouch(&self) -> Body {
        let is_witness = self.may(Act::Witness) && !self.awaits_poll;
        let is_proven = self.doubt().is_none() || self.has_owners_word();
        Body::Vouch { tip: self.tip(), committed: self.committed(), is_witness, is_proven }
    }

    pub(crate) fn seek_confirmation(&mut self, now: Time, peers: &impl Liveness) {
        let (configs, me) = (self.configs(), self.me);
        // One has no log, and the other's would not be taken.
        let is_of_no_use = |&id: &MemberId| self.has_vacated(id) || self.credit.bars(now, id);
        let useless = Vec::from_iter(self.config().voters().map(|it| it.id).filter(is_of_no_use));
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        if now < confirmation.wake || !peers.may_begin() {
            return;
        }
        confirmation.wake = now + ASK_AGAIN;
        if let Some((holder, _)) = confirmation.fetching.take_if(|(_, until)| now >= *until) {
            confirmation.answers.retain(|answer| answer.member != holder);
        }
        // A learner confirms nothing, but may hold all that is left of what an old disk lacks, or of a lone voter's last write.
        let may_lack = |it: &Configuration| confirmation.doubt > Doubt::Unproven || it.voters().count() == 1;
        let asks_learners = configs.iter().any(|it| it.depends_on(me) && may_lack(it));
        let members = configs.iter().flat_map(|config| &config.members);
        let mut unanswered: Vec<_> = members.filter(|it| it.voter || asks_learners).copied().collect();
        // The first answers are asked for again. A batch that was on its way made their givers think that we are confirmed by now.
        let lasts = |at: Time| if at - confirmation.since < ASK_AGAIN { ASK_AGAIN * 3 / 4 } else { ANSWER_LASTS };
        let still_counts = |answer: &Answer| answer.is_witness && now - answer.at < lasts(answer.at);
        unanswered.sort_by_key(|voter| voter.id);
        unanswered.dedup_by_key(|voter| voter.id);
        unanswered.retain(|voter| {
            voter.id != self.me
                && peers.standing(voter.contact.id) != Standing::Down
                && confirmation.answers.iter().all(|answer| answer.member != voter.id || !still_counts(answer))
        });
        confirmation.last_call.known = configs.iter().flat_map(|config| config.voters().map(|it| it.id)).collect();
        let hearing =
            |it: &Member| if useless.contains(&it.id) { Hearing::Unheard } else { peers.hearing(it.contact.id) };
        confirmation.last_call.asked = unanswered.iter().map(|voter| (voter.id, hearing(voter))).collect();
        (confirmation.has_asked, confirmation.last_call.asked_at) = (true, now);
        for voter in unanswered {
            self.outbox.push((voter.contact, self.envelope(voter.id, self.epoch(), self.confirm())));
        }
        self.weigh_answers(now, false);
    }

    /// Every voter that we know of may have left since, so whoever calls with a later configuration is asked too.
    pub(crate) fn ask_caller(&mut self, message: &Message) {
        if self.doubt().is_some() && message.config > self.config().index {
            self.tell(message.from, self.confirm());
        }
    }

    /// That one of a settled pair lacks a change shows it not to be in force, and the other may need that to be confirmed.
    /// So while nothing is known against its disk, it takes uncommitted entries only from a voter who is a witness.
    pub(crate) fn is_better_unheard(&self, member: MemberId, tip: Tip, committed: Tip, is_witness: bool) -> bool {
        let configs = self.configs();
        let known = configs.iter().rfind(|config| config.index <= committed.index).unwrap_or(&configs[0]);
        let is_pair = known.voters().count() == 2 && known.depends_on(self.me) && !known.unsettled;
        let votes = configs.iter().any(|config| config.get(member).is_some_and(|it| it.voter));
        let counts = is_witness && votes;
        let adds_only_uncommitted =
            tip > self.tip() && (committed.index <= self.applied() || self.node.has_entry(committed));
        // Or a learner could keep an owner's word from counting, by telling of a log that it never sends.
        let is_overruled = self.overrules_hearsay() && !votes && configs.iter().all(|it| it.has_only(self.me));
        is_overruled || is_pair && !counts && adds_only_uncommitted && self.doubt() == Some(Doubt::Unproven)
    }

    pub(crate) fn on_vouch(&mut self, now: Time, message: &Message, tip: Tip, is_witness: bool, is_proven: bool) {
        // One that was rolled back since may have forgotten anything. A better log is fetched first.
        let is_apart = self.is_from_a_later_era(message);
        let (epoch, is_witness) = if is_apart { (self.epoch(), false) } else { (message.epoch, is_witness) };
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        confirmation.answers.retain(|answer| answer.member != message.from);
        confirmation.answers.truncate(2 * Configuration::MAX);
        confirmation.answers.push(Answer {
            member: message.from,
            epoch,
            tip,
            is_witness,
            is_proven: is_proven && is_witness,
            at: now,
        });
        self.weigh_answers(now, false);
    }

    pub(crate) fn on_fetched(
        &mut self,
        now: Time,
        peer: PeerId,
        holder: MemberId,
        epoch: Epoch,
        mut snapshot: LogSnapshot,
    ) {
        // A deposed coordinator's leavings can end in a later epoch than an entry that was committed after them.
        let committed = self.committed();
        let better = snapshot.tip() > self.tip() && snapshot.has(committed.index, committed.epoch);
        let tip = self.tip();
        let is_alone = self.votes_alone();
        let lacks_committed = snapshot.committed > committed.index && !self.node.has_entry(snapshot.last_committed());
        let is_old = lacks_committed && (is_alone || snapshot.config.has_needed(self.me));
        let news = if better { self.configs_new_in(&snapshot) } else { Vec::new() };
        // That entry was on this disk before it was sent, and anything may have been saved since.
        let lost_demotion = news.iter().find(|it| it.has_only(self.me) && !self.is_or_may_be_alone());
        let lost_demotion = lost_demotion.filter(|it| !self.may_have_sent_unwritten(&snapshot, it.index));
        let lacked = is_old.then_some(snapshot.committed).or(lost_demotion.map(|it| it.index));
        // A later state of this disk may have gone back to the third voter. So it keeps the log by which it needs that one's
        // answer, and fetches again once its patience has run out.
        let awaits_third =
            |it: &Configuration| it.depends_on(self.me) && it.demoted().is_some_and(|it| self.lacks_answer_of(it.id));
        if lacked.is_none() && news.iter().any(awaits_third) {
            return;
        }
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        confirmation.fetching = None;
        // Once it has caught up, no poll could show that any more.
        if let Some(lacked) = lacked {
            self.doubt_disk(Doubt::Contested);
            self.refutations.push(Refutation::Log(peer, lacked));
        }
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        if !better {
            confirmation.answers.retain(|answer| answer.member != holder || answer.tip <= tip);
        } else if snapshot.config.get(self.me).is_none() && snapshot.config.index > self.node.store().config.index {
            self.on_removed(holder, false);
        } else {
            // The configuration may have changed, and with it whom to ask.
            confirmation.hurry();
            self.note(Notable::OldDiskRefuted);
            // One voter's word commits nothing that no certificate shows. A coordinator soon says how far the log is committed.
            if self.is_wary() {
                snapshot.committed = snapshot.committed.min(snapshot.checkpoint.index.max(snapshot.config.index));
            }
            let snapshot = self.keeping_what_is_committed(snapshot);
            self.adopt(snapshot, epoch.max(self.epoch()), Some(self.me));
            self.weigh_answers(now, false);
        }
    }

    /// Those that may be in force by that log, and that this one has not logged.
    fn configs_new_in(&self, snapshot: &LogSnapshot) -> Vec<Configuration> {
        let entries = (snapshot.checkpoint.index.0 + 1..).map(Index).zip(&snapshot.entries);
        let mut theirs = snapshot.config.and_those_after(entries.filter(|&(index, _)| index > snapshot.committed));
        let ours = self.configs();
        theirs.retain(|it| it.index > self.applied() && ours.iter().all(|own| own.index != it.index));
        theirs
    }

    /// For a replica that has just been read from disk: up to this epoch it ran a release that sent every entry while writing it.
    pub fn note_update(&mut self, epoch: Epoch) {
        self.updated_in = Some(epoch);
    }

    /// No coordinator keeps its epoch across a restart, so the entry's epoch tells which release logged it.
    fn may_have_sent_unwritten(&self, snapshot: &LogSnapshot, index: Index) -> bool {
        let mut entries = (snapshot.checkpoint.index.0 + 1..).map(Index).zip(&snapshot.entries);
        index > snapshot.committed && entries.any(|(at, entry)| at == index && Some(entry.epoch) <= self.updated_in)
    }

    fn is_or_may_be_alone(&self) -> bool {
        self.configs().iter().any(|it| it.has_only(self.me))
    }

    /// A mark, or the owner's word, stands in for it.
    fn lacks_answer_of(&self, member: MemberId) -> bool {
        let Phase::Unconfirmed(confirmation) = &self.phase else { return false };
        let has_answered = confirmation.answers.iter().any(|it| it.member == member && it.is_witness);
        !has_answered && confirmation.mark.is_none() && !confirmation.is_said_current()
    }

    /// The snapshot has all our committed entries, but its holder may not know that they are.
    pub(crate) fn keeping_what_is_committed(&self, mut snapshot: LogSnapshot) -> LogSnapshot {
        if (snapshot.committed..=snapshot.tip().index).contains(&self.applied()) {
            (snapshot.committed, snapshot.config) = (self.applied(), self.config().clone());
        }
        snapshot
    }

    pub(super) fn weigh_answers(&mut self, now: Time, polled: bool) {
        let (configs, ahead, tip, me) = (self.configs(), self.config_ahead(), self.tip(), self.me);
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
        let weight = weigh(me, said_current, &witnesses, &configs, ahead.as_ref());
        confirmation.last_call.began.take_if(|_| matches!(weight, Weight::Short));
        let may_go_on = match (weight, weigh(me, said_current, &confirmation.answers, &configs, ahead.as_ref())) {
            (Weight::Enough, _) => !confirmation.waits_for_the_rest(now, me, &configs),
            (Weight::TooFewVoters, _) => {
                confirmation.needs_poll = true;
                polled && (confirmation.doubt.allows(Act::OpenAlone) || confirmation.unseated_at == Some(tip))
            }
            // Old disks wait for each other. A poll may find those who have gone on without them.
            (Weight::Short, Weight::Enough | Weight::TooFewVoters) if confirmation.doubt > Doubt::Unproven => {
                confirmation.needs_poll = true;
                false
            }
            (Weight::Short, _) => confirmation.mark.as_mut().is_some_and(|mark| {
                mark.is_level = !matches!(weigh(me, true, &witnesses, &configs, ahead.as_ref()), Weight::Short);
                polled && mark.is_level
            }),
        };
        if may_go_on {
            let epoch = confirmation.answers.iter().map(|answer| answer.epoch).fold(self.node.epoch(), Epoch::max);
            if weight == Weight::Enough {
                self.drop_unsent_demotion();
            }
            self.node.become_follower(epoch, None);
            // We may have voted in this epoch, and cannot know for whom.
            self.node.abstain();
            self.phase = Phase::Member(Candidacy::default());
            self.note(Notable::Confirmed);
        }
    }

    /// The other of two has confirmed this member, so it lacks any logged change that would leave us the only voter. Another
    /// disk of ours may have that entry too. Once it was committed both would vote alone, and neither need hear of the other.
    fn drop_unsent_demotion(&mut self) {
        let configs = self.configs();
        let Some(alone) = configs.iter().find(|it| it.has_only(self.me) && it.index > self.committed().index) else {
            return;
        };
        let mut snapshot = self.snapshot();
        let dropped = snapshot.entries.split_off((alone.index.0 - snapshot.checkpoint.index.0 - 1) as usize);
        // Earlier releases logged actions behind it. Those may have been saved, if the other's disk has gone back.
        if !dropped.iter().any(|entry| matches!(&entry.payload, Payload::Data(data) if !data.is_empty())) {
            self.adopt(snapshot, self.epoch(), Some(self.me));
        }
    }
}

fn weigh(
    me: MemberId,
    said_current: bool,
    answers: &[Answer],
    configs: &[Configuration],
    ahead: Option<&Configuration>,
) -> Weight {
    let counts = |id| id != me || said_current;
    let has_answered = |id| id == me || answers.iter().any(|answer| answer.member == id);
    let answered = |config: &Configuration| config.voters().filter(|it| counts(it.id) && has_answered(it.id)).count();
    let vouched = |(place, config): (usize, &Configuration)| {
        // Half of the voters meet every majority. The applied configuration needs a whole one, which also meets those
        // of the configuration before it, whom we no longer know.
        let needed = if place == 0 { config.majority() } else { config.voters().count().div_ceil(2) };
        answered(config) >= needed.min(config.voters().filter(|voter| counts(voter.id)).count())
    };
    // A whole majority of the logged configuration meets those of the applied one, and any before that is out of use.
    let vouched_ahead = ahead.is_some_and(|ahead| answered(ahead) >= ahead.majority());
    // Two voters commit nothing without each other, so a change that the other lacks has not come into force.
    let pair = configs[0].voters().count() == 2 && configs[0].get(me).is_some_and(|me| me.voter);
    let other = answers.iter().find(|it| configs[0].get(it.member).is_some_and(|it| it.voter));
    let may_be_in_force = |&(place, config): &(usize, &Configuration)| {
        place == 0 || !pair || other.is_none_or(|other| other.tip.index >= config.index)
    };
    let mut in_force = configs.iter().enumerate().filter(may_be_in_force);
    if !vouched_ahead && !in_force.clone().all(vouched) {
        return Weight::Short;
    }
    // A pair that is only logged follows three voters, whose other two have both answered. So may one that is applied.
    let may_lack =
        |pair: &Configuration| pair.is_unsettled_for(me) && pair.demoted().is_none_or(|it| !has_answered(it.id));
    let are_too_few = in_force.any(|(place, config)| {
        config.get(me).is_some_and(|it| it.voter) && (config.voters().count() == 1 || place == 0 && may_lack(config))
    });
    if are_too_few { Weight::TooFewVoters } else { Weight::Enough }
}
