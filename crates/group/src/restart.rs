//! The restart rule: a disk cannot show that it is not an old backup, so the other voters must.
//!
//! An unconfirmed member neither votes nor acknowledges. It draws a new [`Life`] and asks the others for the tips of
//! their logs. Whatever it once helped to commit or elect is known to a majority, hence to one of any majority made up
//! of *other* voters. Once those have answered, it adopts the best log and the highest epoch among them.
//!
//! That leaves what was in flight. An acknowledgment from its former life may sit at a coordinator, waiting for a
//! majority that none of the answers could know of yet. So each answerer records the new life first, and every message
//! carries the lives that its sender knows. That majority would include an answerer, so the coordinator hears of the
//! new life in time, and discards what the old one said. The same fences off a twin that runs under the same key.
//!
//! That holds only if the others remember. One whose own disk is known to be a copy gives its log, but is no *witness*
//! until it has been confirmed itself.
//!
//! A bare majority has too few others for that. There the disk's owner may give their word that it is no old copy, and the
//! member then counts itself among those who have answered. A true word is as good as a mark, and nothing can check it.
//!
//! A lone voter has no others at all, and the one other of an [unsettled](Roster::unsettled) pair may not know enough, unless
//! the third voter that they had answers too. Such a member waits until its peer has *polled* everybody whom it remembers. It
//! then goes on only if nothing casts [`Doubt`] on its disk. Meanwhile it takes any later log that a learner has.
//!
//! A mark shows that a disk is as its machine left it, not that no copy has run elsewhere. Among three voters the others'
//! lives tell. One or two may all be such originals, so they poll before they stand even with a mark. Without
//! one, either of two also polls before it is a witness for the other.
//!
//! A later entry shows nothing against a mark where the others could have committed it by themselves. The member then
//! *catches up*: it takes their log as an unconfirmed one does, but in the life that it had, so that any copy's is still the
//! later. If a poll then finds nothing beyond that log, it counts itself. If one does, the mark is lost.
//!
//! `crates/models` checks the rule, and that it fails without each of its parts.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Epoch, MemberId, PeerId, Rng, Time};

use crate::election::Candidacy;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;
use crate::records::Repute;
use crate::{Group, Image, Liveness, Message, Notable, Roster, Standing};

/// Between rounds of asking. A voter that comes back is asked at once.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// A voter that has answered is asked again after this long: the roster may have changed since.
const ANSWER_LASTS: Duration = Duration::from_secs(8);
/// How long a better log may take to arrive, chunks and all, before its holder's answer is set aside.
const FETCH_PATIENCE: Duration = Duration::from_secs(10);
/// A member that a twin has superseded waits this long before it takes the seat back.
const TWIN_TRUCE: Duration = Duration::from_secs(5);

/// Counts a member's unproven restarts. Its random part makes it a nonce too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Life(u32, [u8; 6]);

impl Life {
    fn next(self, rng: &mut Rng) -> Self {
        Self(self.0.saturating_add(1), std::array::from_fn(|_| rng.u8(..)))
    }
}

/// How far a life is known to have got. It tells a lone voter what to make of a life that another of its disks has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    Begun,
    /// It knows that its disk is old, so it saves nothing alone but by giving up the promises.
    Refuted,
    Confirmed,
}

/// The latest known life of each member that has had more than one, or has [renounced](crate::renunciation) a promise, and
/// how often it has done that. Usually empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lives(Vec<(MemberId, Life, Stage, u32)>);

impl Lives {
    fn of(&self, member: MemberId) -> Life {
        self.0.iter().find(|(id, ..)| *id == member).map_or(Life::default(), |&(_, life, ..)| life)
    }

    fn set(&mut self, member: MemberId, life: Life, stage: Stage) {
        let renounced = self.renounced_by(member);
        self.forget(|id| id == member);
        self.0.push((member, life, stage, renounced));
    }

    pub fn renounced(&self) -> impl Iterator<Item = (MemberId, u32)> {
        self.0.iter().map(|&(member, .., times)| (member, times)).filter(|&(_, times)| times > 0)
    }

    pub fn renounced_by(&self, member: MemberId) -> u32 {
        self.renounced().find(|&(id, _)| id == member).map_or(0, |(_, times)| times)
    }

    pub fn note_renounced(&mut self, member: MemberId, times: u32) {
        match self.0.iter_mut().find(|known| known.0 == member) {
            Some(known) => known.3 = known.3.max(times),
            None => self.0.push((member, Life::default(), Stage::Begun, times)),
        }
    }

    fn advance(&mut self, member: MemberId, life: Life, stage: Stage) {
        let known = self.0.iter_mut().filter(|known| (known.0, known.1) == (member, life));
        known.for_each(|known| known.2 = known.2.max(stage));
    }

    pub fn forget(&mut self, gone: impl Fn(MemberId) -> bool) {
        self.0.retain(|&(id, ..)| !gone(id));
    }
}

pub(crate) struct Confirmation {
    pub since: Time,
    pub wake: Time,
    answers: Vec<Answer>,
    /// Whose log we have asked for, and until when.
    fetching: Option<(MemberId, Time)>,
    doubt: Doubt,
    /// It is not written down, and lasts only until the next start.
    has_word: bool,
    /// The other voters have answered, and are too few, or too few of them are witnesses.
    needs_poll: bool,
    /// Only while nothing is known against the disk.
    mark: Option<Mark>,
}

/// Of a member that is catching up.
#[derive(Clone, Copy)]
struct Mark {
    /// It has the best log of a majority that includes itself.
    is_level: bool,
    /// The poll that is under way has shown an entry that it lacked.
    was_behind: bool,
}

/// What is known against an unconfirmed member's disk. It only grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// Nothing, as after a reboot.
    Unproven,
    /// Its files are not the ones that were last written, though they may hold the same.
    Copied,
    /// A later copy of it has run.
    Outdated,
}

/// What an unconfirmed member says of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskClaim {
    Unproven,
    /// By it, the member counts itself.
    OwnersWord,
    /// It is no witness.
    Doubted,
}

/// What some answers come to.
enum Weight {
    Short,
    /// All that could be asked for, but the member may have been the only one to hold an entry.
    TooFewVoters,
    Enough,
}

#[derive(Clone, Copy)]
struct Answer {
    member: MemberId,
    epoch: Epoch,
    tip: Tip,
    is_witness: bool,
    at: Time,
}

impl Confirmation {
    pub fn hurry(&mut self) {
        self.wake = self.since;
    }

    fn is_said_current(&self) -> bool {
        self.has_word && self.doubt == Doubt::Unproven
    }
}

impl Group {
    /// Stops acting as a member, and begins a new life.
    pub(crate) fn unconfirm(&mut self, now: Time) {
        self.withdraw(now, None);
        self.begin_life();
    }

    /// The same for one that has a mark, and so keeps its life.
    pub(crate) fn catch_up(&mut self, now: Time) {
        self.withdraw(now, Some(Mark { is_level: false, was_behind: false }));
    }

    fn withdraw(&mut self, now: Time, mark: Option<Mark>) {
        self.awaits_poll = false;
        self.renunciation.iter_mut().for_each(|it| it.begin_anew());
        self.step_down();
        self.node.set_leader(None);
        // What Raft has yet to say would go out under the new life.
        self.node.drop_unsent();
        self.track_role(now);
        let since = self.adrift_since().unwrap_or(now);
        let confirmation = Confirmation {
            since,
            wake: now,
            answers: Vec::new(),
            fetching: None,
            doubt: Doubt::Unproven,
            has_word: false,
            needs_poll: false,
            mark,
        };
        self.phase = Phase::Unconfirmed(Box::new(confirmation));
    }

    fn begin_life(&mut self) {
        self.lives.set(self.me, self.lives.of(self.me).next(&mut self.rng), Stage::Begun);
    }

    /// The lives that a message is to carry.
    pub(crate) fn lives_now(&self) -> Lives {
        let stage = match self.doubt() {
            None => Stage::Confirmed,
            Some(Doubt::Outdated) => Stage::Refuted,
            Some(_) => Stage::Begun,
        };
        let mut lives = self.lives.clone();
        lives.advance(self.me, self.lives.of(self.me), stage);
        lives
    }

    /// The owner says that the disk holds all that was last written. Returns whether this member has use for that: no word
    /// counts for a disk that is known to be a copy.
    pub fn take_owners_word(&mut self) -> bool {
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return false };
        confirmation.has_word = true;
        confirmation.hurry();
        confirmation.is_said_current()
    }

    pub(crate) fn has_owners_word(&self) -> bool {
        matches!(&self.phase, Phase::Unconfirmed(confirmation) if confirmation.is_said_current())
    }

    /// `None` once the member is confirmed.
    pub(crate) fn disk_claim(&self) -> Option<DiskClaim> {
        self.doubt().map(|doubt| match doubt {
            _ if self.has_owners_word() => DiskClaim::OwnersWord,
            Doubt::Unproven => DiskClaim::Unproven,
            Doubt::Copied | Doubt::Outdated => DiskClaim::Doubted,
        })
    }

    fn confirm(&self) -> Body {
        Body::Confirm { disk: self.disk_claim().unwrap_or(DiskClaim::Unproven) }
    }

    pub(crate) fn vouch(&self) -> Body {
        let is_witness = self.doubt() <= Some(Doubt::Unproven);
        Body::Vouch { tip: self.tip(), committed: self.committed(), is_witness: is_witness && !self.awaits_poll }
    }

    /// Takes evidence against the disk. It stands until the member is confirmed.
    pub fn doubt_disk(&mut self, doubt: Doubt) {
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        confirmation.doubt = confirmation.doubt.max(doubt);
        if doubt > Doubt::Unproven && confirmation.mark.take().is_some() {
            // Those who have answered have yet to record the new life.
            confirmation.answers.clear();
            confirmation.hurry();
            self.begin_life();
        }
    }

    /// `None` once the member is confirmed.
    pub fn doubt(&self) -> Option<Doubt> {
        if let Phase::Unconfirmed(confirmation) = &self.phase { Some(confirmation.doubt) } else { None }
    }

    /// Whether it waits for [`on_polled`](Self::on_polled). If so, and if its disk is current, nobody knows of a
    /// committed entry beyond its log.
    pub fn needs_poll(&self) -> bool {
        self.awaits_poll || matches!(&self.phase, Phase::Unconfirmed(it) if it.needs_poll || it.mark.is_some())
    }

    /// For a replica that has just been read from disk. It has no effect where the others could go on without it.
    pub fn await_poll(&mut self) {
        let (rosters, is_needed) = (self.rosters(), |roster: &Roster| roster.depends_on(self.me));
        self.awaits_poll = match self.doubt() {
            None => rosters.iter().any(is_needed),
            // A lone voter, or one of an unsettled pair, polls once it has its answers.
            Some(_) => rosters[0].voters().count() == 2 && rosters.iter().all(|it| is_needed(it) && !it.unsettled),
        };
    }

    /// Somebody knows of an entry beyond this log. Returns whether that shows the disk to be old. If not, the others may
    /// have committed it by themselves, and only this replica has to hear from them.
    pub fn on_later_entry(&mut self, now: Time) -> bool {
        let is_catching_up = matches!(&self.phase, Phase::Unconfirmed(it) if it.mark.is_some() && !it.needs_poll);
        let has_yet_to_hear = self.awaits_poll || is_catching_up;
        let is_old = self.rosters().iter().all(|it| it.depends_on(self.me) && !(it.unsettled && has_yet_to_hear));
        if !is_old && self.awaits_poll && self.doubt().is_none() {
            self.catch_up(now);
        }
        if let Phase::Unconfirmed(confirmation) = &mut self.phase
            && let Some(mark) = confirmation.mark.as_mut().filter(|_| !is_old && !confirmation.needs_poll)
        {
            mark.was_behind = true;
            if mark.is_level {
                self.unconfirm(now);
            }
        } else {
            self.doubt_disk(Doubt::Outdated);
            self.discount_mark(now);
        }
        is_old
    }

    /// A later copy of the disk has run, so a replica that has yet to take part must be confirmed first.
    pub fn discount_mark(&mut self, now: Time) {
        if self.awaits_poll && self.doubt().is_none() {
            self.unconfirm(now);
        }
    }

    /// Everybody in reach has been asked, and whatever they knew has been passed to [`doubt_disk`](Self::doubt_disk).
    pub fn on_polled(&mut self, now: Time) {
        self.awaits_poll = false;
        let Phase::Unconfirmed(confirmation) = &mut self.phase else { return };
        let was_behind = confirmation.mark.as_mut().is_some_and(|mark| std::mem::take(&mut mark.was_behind));
        self.weigh_answers(now, !was_behind);
    }

    /// `peer` is polling, with a log that is behind ours. If it is a member, this shows it whom to catch up from.
    pub fn call_back(&mut self, peer: PeerId) {
        if let Some(member) = self.roster().on_peer(peer) {
            self.tell(member.id, Body::Hail { committed: self.committed() });
        }
    }

    pub(crate) fn repute(&self) -> Repute {
        match &self.phase {
            Phase::Unconfirmed(confirmation) if confirmation.mark.is_some() => Repute::CatchingUp,
            _ => self.doubt().map_or(Repute::Confirmed, Repute::Unconfirmed),
        }
    }

    /// Learns the lives that a message carries, and says whether it passed between the current lives of both ends.
    pub(crate) fn reconcile_lives(&mut self, now: Time, message: &Message) -> bool {
        for &(member, life, stage, renounced) in message.lives.0.iter().take(2 * Roster::MAX) {
            // We may be too far behind to know the sender, but its answer must still be on record.
            let relevant = member == message.from || self.roster().get(member).is_some();
            // The same message may bring us to a roster that has the member.
            let may_be_relevant = message.roster > self.roster().index && self.lives.0.len() < Roster::MAX;
            if (relevant || may_be_relevant) && renounced > 0 && member != self.me {
                self.lives.note_renounced(member, renounced);
            }
            if relevant && life > self.lives.of(member) {
                self.lives.set(member, life, stage);
                if member == self.me { self.on_superseded(now, stage) } else { self.disown(member) }
            } else if member != self.me {
                self.lives.advance(member, life, stage);
            }
        }
        let current = |member| message.lives.of(member) == self.lives.of(member);
        if current(message.from)
            && (current(self.me) || matches!(message.body, Body::Confirm { .. } | Body::Removed { .. }))
        {
            return true;
        }
        // Any answer brings the sender's lives up to date.
        if message.body != Body::NotCoordinating {
            self.on_hail(message.from);
        }
        false
    }

    /// Another disk of ours has begun a later life. Among several voters that is cheap to take for the worst, since they
    /// confirm us again. Nobody can confirm a lone voter, so it goes by what became of that life.
    fn on_superseded(&mut self, now: Time, stage: Stage) {
        let is_alone = self.rosters().iter().all(|roster| roster.has_only(self.me));
        let doubt = match stage {
            Stage::Refuted if is_alone => return self.begin_life(),
            Stage::Begun if is_alone => Doubt::Copied,
            _ => Doubt::Outdated,
        };
        let before = self.doubt();
        self.unconfirm(now);
        if let Phase::Unconfirmed(confirmation) = &mut self.phase {
            confirmation.doubt = before.map_or(doubt, |before| before.max(doubt));
            confirmation.wake = if before.is_none() { now + TWIN_TRUCE } else { now };
        }
    }

    /// Discards what the former life of `member` has said.
    fn disown(&mut self, member: MemberId) {
        self.renunciation.iter_mut().for_each(|it| it.discard(member));
        if self.node.is_leader() {
            self.node.forget_progress(member);
        } else {
            self.step_down();
            self.on_disclaimer(member, self.epoch());
        }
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

    fn weigh_answers(&mut self, now: Time, polled: bool) {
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
