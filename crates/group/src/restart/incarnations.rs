//! Numbering a member's unproven restarts, so that what it said before each can be told apart and discarded.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{MemberId, PeerId, Rng, Time};

use super::{Doubt, Refutation};
use crate::certificate::Statement;
use crate::group::Phase;
use crate::log::Tip;
use crate::message::Body;
use crate::{Configuration, Group, Message, Signer};

/// A member that a twin has superseded waits this long before it takes the seat back.
const TWIN_TRUCE: Duration = Duration::from_secs(5);

/// A doubted disk's incarnation is ahead by at least so many. Its original would have to reboot as often to outdo it unawares.
const LEAP: u32 = 256;

/// Counts a member's unproven restarts. Three random bytes make it a nonce too, and by three more its member knows it for its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation(u32, [u8; 6]);

impl Incarnation {
    fn next(self, rng: &mut Rng) -> Self {
        Self(self.0.saturating_add(1), std::array::from_fn(|_| rng.u8(..)))
    }

    /// The leap is of a random length, so that two doubted disks do not land side by side.
    fn leapt(self) -> Self {
        Self(self.0.saturating_add(LEAP + u32::from(self.1[0])), self.1)
    }

    fn tagged_by(self, signer: &Signer, seat: MemberId) -> Self {
        let Self(count, [a, b, c, ..]) = self;
        let [x, y, z, ..] =
            wire::Hash::of(&wire::encode(&signer.sign(seat, Statement::Incarnation(count, [a, b, c])))).0;
        Self(count, [a, b, c, x, y, z])
    }
}

/// How far an incarnation is known to have got. It tells a lone voter what to make of an incarnation that another of
/// its disks has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    Begun,
    /// Its disk is in doubt, so it saves nothing alone unless its owner says that it is the current one.
    Refuted,
    Confirmed,
}

/// The latest known incarnation of each member that has had more than one, or has [renounced](crate::renunciation) a
/// promise, and how often it has done that. Usually empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations(Vec<(MemberId, Incarnation, Stage, u32)>);

/// One of those in a [`Brief`](crate::Brief). Its first byte has the member's place in the configuration, and the stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlacedIncarnation(u8, Incarnation);

const STAGES: [Stage; 3] = [Stage::Begun, Stage::Refuted, Stage::Confirmed];

impl PlacedIncarnation {
    pub fn seat_all(placed: &[Self], config: &Configuration) -> Option<Incarnations> {
        let seat = |&Self(byte, incarnation): &Self| {
            let (place, stage) = (usize::from(byte) / STAGES.len(), usize::from(byte) % STAGES.len());
            Some((config.members.get(place)?.id, incarnation, STAGES[stage], 0))
        };
        placed.iter().map(seat).collect::<Option<_>>().map(Incarnations)
    }
}

impl Incarnations {
    /// `None` if one is of no member, or has renounced a promise.
    pub fn by_place(&self, config: &Configuration) -> Option<Vec<PlacedIncarnation>> {
        let place = |&(member, incarnation, stage, renounced): &(MemberId, Incarnation, Stage, u32)| {
            let place = config.members.iter().position(|it| it.id == member).filter(|_| renounced == 0)?;
            Some(PlacedIncarnation((place * STAGES.len() + stage as usize) as u8, incarnation))
        };
        self.0.iter().map(place).collect()
    }

    fn of(&self, member: MemberId) -> Incarnation {
        self.0.iter().find(|(id, ..)| *id == member).map_or(Incarnation::default(), |&(_, incarnation, ..)| incarnation)
    }

    fn stage_of(&self, member: MemberId) -> Stage {
        self.0.iter().find(|(id, ..)| *id == member).map_or(Stage::Confirmed, |&(_, _, stage, _)| stage)
    }

    fn set(&mut self, member: MemberId, incarnation: Incarnation, stage: Stage) {
        let renounced = self.renounced_by(member);
        self.forget(|id| id == member);
        self.0.push((member, incarnation, stage, renounced));
    }

    /// One that `member` never began.
    pub fn forge(&mut self, member: MemberId, count: u32) {
        self.set(member, Incarnation(count, [u8::MAX; 6]), Stage::Confirmed);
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
            None => self.0.push((member, Incarnation::default(), Stage::Begun, times)),
        }
    }

    fn advance(&mut self, member: MemberId, incarnation: Incarnation, stage: Stage) {
        let known = self.0.iter_mut().filter(|known| (known.0, known.1) == (member, incarnation));
        known.for_each(|known| known.2 = known.2.max(stage));
    }

    /// The same for all who know the same, in whatever order they have learnt it.
    pub fn digest(&self) -> Option<[u8; 8]> {
        let mut known =
            Vec::from_iter(self.0.iter().map(|&(member, incarnation, _, times)| (member, incarnation, times)));
        known.sort_unstable();
        (!known.is_empty()).then(|| wire::Hash::of(&wire::encode(&known)).0.first_chunk().copied())?
    }

    pub fn forget(&mut self, gone: impl Fn(MemberId) -> bool) {
        self.0.retain(|&(id, ..)| !gone(id));
    }
}

impl Message {
    /// Whether its sender has a replica, and that is confirmed.
    pub fn is_of_a_seated_member(&self) -> bool {
        !matches!(self.body, Body::Vacant | Body::Halted | Body::Reclaim | Body::Unfilled)
            && self.incarnations.stage_of(self.from) == Stage::Confirmed
    }
}

impl Group {
    /// Whether nothing speaks against its disk but that a doubted twin has taken its seat.
    pub fn is_only_unseated(&self) -> bool {
        self.unseated_at().is_some()
    }

    fn unseated_at(&self) -> Option<Tip> {
        if let Phase::Unconfirmed(confirmation) = &self.phase { confirmation.unseated_at } else { None }
    }

    /// For a replica that has just been read from disk.
    pub(crate) fn resume_unseated(&mut self, doubt: Doubt, at: Tip) {
        self.doubt_disk(doubt);
        if let Phase::Unconfirmed(confirmation) = &mut self.phase {
            confirmation.unseated_at = Some(at);
        }
    }

    pub(super) fn begin_incarnation(&mut self) {
        let next = self.incarnations.of(self.me).next(&mut self.rng).tagged_by(&self.signer, self.me);
        self.incarnations.set(self.me, next, Stage::Begun);
    }

    /// For a doubted member that has no answers to its incarnation yet.
    pub(super) fn leap_ahead(&mut self) {
        let ahead = self.incarnations.of(self.me).leapt().tagged_by(&self.signer, self.me);
        self.incarnations.set(self.me, ahead, Stage::Begun);
    }

    /// Whether no disk of ours can have begun it. Believing a liar who told every voter of one would leave none to confirm the others.
    fn is_made_up(&self, incarnation: Incarnation) -> bool {
        // Only a liar leads us to the last count. Our own incarnations are in no order there, so an earlier may seem the later.
        // That lasts as long as the seat, however small the group becomes.
        incarnation.0 == u32::MAX
            || self.is_wary()
                && !self.chain.predates_certificates()
                && incarnation != incarnation.tagged_by(&self.signer, self.me)
    }

    /// The incarnations that a message is to carry.
    pub(crate) fn incarnations_now(&self) -> Incarnations {
        let stage = match self.doubt() {
            None => Stage::Confirmed,
            Some(Doubt::Unproven) => Stage::Begun,
            Some(_) => Stage::Refuted,
        };
        let mut incarnations = self.incarnations.clone();
        incarnations.advance(self.me, self.incarnations.of(self.me), stage);
        incarnations
    }

    /// Whether `message` would cost a confirmed member its seat, if that still runs on another machine than the sender.
    pub fn would_unseat_a_twin(&self, message: &Message) -> bool {
        let (known, told, seat) = (&self.incarnations, &message.incarnations, message.from);
        matches!(message.body, Body::Vacant | Body::Halted | Body::Reclaim)
            || told.stage_of(seat) == Stage::Refuted && known.stage_of(seat) == Stage::Confirmed
    }

    /// Learns the incarnations that a message carries, and says whether it passed between the current incarnations of
    /// both ends.
    pub(super) fn reconcile_incarnations(&mut self, now: Time, teller: PeerId, message: &Message) -> bool {
        for &(member, incarnation, stage, renounced) in message.incarnations.0.iter().take(2 * Configuration::MAX) {
            // We may be too far behind to know the sender, but its answer must still be on record.
            let relevant = member == message.from || self.config().get(member).is_some();
            // The same message may bring us to a configuration that has the member.
            let may_be_relevant =
                message.config > self.config().index && self.incarnations.0.len() < Configuration::MAX;
            if (relevant || may_be_relevant) && renounced > 0 && member != self.me {
                self.incarnations.note_renounced(member, renounced);
            }
            if relevant && incarnation > self.incarnations.of(member) {
                self.incarnations.set(member, incarnation, stage);
                if member != self.me {
                    self.disown(member);
                } else if !self.is_made_up(incarnation) {
                    self.on_superseded(now, teller, stage);
                }
            } else if member != self.me {
                self.incarnations.advance(member, incarnation, stage);
            }
        }
        let current = |member| message.incarnations.of(member) == self.incarnations.of(member);
        if current(message.from)
            && (current(self.me) || matches!(message.body, Body::Confirm { .. } | Body::Removed { .. }))
        {
            return true;
        }
        // Any answer brings the sender's incarnations up to date.
        if message.body != Body::NotCoordinating {
            self.on_probe(message.from);
        }
        false
    }

    /// Another disk of ours is said to have begun a later incarnation. Among several voters that is cheap to take for the worst,
    /// since they confirm us again. Nobody can confirm a lone voter, so it goes by what became of that incarnation.
    fn on_superseded(&mut self, now: Time, teller: PeerId, stage: Stage) {
        if self.votes_alone() && (stage == Stage::Refuted || self.overrules_hearsay()) {
            if let Phase::Unconfirmed(confirmation) = &mut self.phase {
                // A log that it has yet to fetch may give them votes, and they have not recorded the new incarnation.
                confirmation.answers.iter_mut().for_each(|answer| answer.is_witness = false);
            }
            self.begin_incarnation();
            if self.doubt() > Some(Doubt::Unproven) {
                self.leap_ahead();
            }
            return;
        }
        let before = self.doubt();
        // A replica that is in doubt already expects this. One that has taken part since its start has a twin.
        if stage != Stage::Refuted && before.map_or(self.awaits_poll, |doubt| doubt == Doubt::Unproven) {
            self.refutations.push(Refutation::Incarnation((stage == Stage::Confirmed).then_some(teller)));
        }
        let is_pair = self.configs().iter().all(|it| it.depends_on(self.me) && it.demoted().is_none());
        // It goes on only after a poll, so one that has just started is excused nothing.
        let is_blameless = before <= Some(Doubt::Unproven);
        let unseated_at = self.unseated_at().or((is_pair && is_blameless).then(|| self.tip()));
        self.unconfirm(now);
        self.leap_ahead();
        if let Phase::Unconfirmed(confirmation) = &mut self.phase {
            confirmation.unseated_at = unseated_at.filter(|_| stage == Stage::Refuted);
            confirmation.doubt = before.unwrap_or(Doubt::Contested).max(Doubt::Contested);
            confirmation.wake = if before.is_none() { now + TWIN_TRUCE } else { now };
        }
    }

    /// Discards what the former incarnation of `member` has said.
    fn disown(&mut self, member: MemberId) {
        self.renunciation.iter_mut().for_each(|it| it.discard(member));
        if self.node.is_leader() {
            self.node.forget_progress(member);
        } else {
            self.step_down();
            self.on_disclaimer(member, self.epoch());
        }
    }
}
