//! Holding back what an applied entry answers, until a majority of the voters has come to the same.
//!
//! Events have their own digest (`feed/agreement.rs`). This is for the rest: a fresh view, and an outcome that no event shows.
//! The voters' words come just ahead of the acknowledgments that commit the entry, so as a rule nothing waits. If words are lost,
//! the player asks again, and that takes another entry.

use std::collections::VecDeque;
use std::time::Duration;

use group::Configuration;
use wire::{CellId, Contact, PeerId};

use super::throttle::INSISTENT;
use super::{Coordinator, Desk};
use crate::cell::{AnswerDigest, RequestKey};
use crate::feed::AnswerWords;
use crate::message::Answer;
use crate::net::Net;

/// Several seconds of the busiest cell. Words that have not come by then never will.
const MAX_HELD: usize = 128;
const MAX_PASSED_OVER: usize = 256;

#[derive(Default)]
pub(crate) struct Answers {
    words: AnswerWords,
    /// From the entries that are being passed on.
    open: Option<Held>,
    held: VecDeque<Held>,
    /// Decided actions of which a copy went unanswered for the sake of the uplink, the oldest first.
    passed_over: VecDeque<(PeerId, RequestKey)>,
}

struct Held {
    digests: Vec<AnswerDigest>,
    answers: Vec<(Contact, Answer)>,
}

impl Answers {
    /// Until [`close`](Self::close), all answers are from entries with these digests.
    pub(super) fn open(&mut self, digests: Vec<AnswerDigest>) {
        self.open = (!digests.is_empty()).then_some(Held { digests, answers: Vec::new() });
    }

    pub(super) fn send(&mut self, net: &mut Net, cell: CellId, player: Contact, answer: Answer) {
        match &mut self.open {
            Some(held) => held.answers.push((player, answer)),
            None => net.answer(&player, cell, answer),
        }
    }

    pub(super) fn close(&mut self, desk: &mut Desk) {
        self.held.extend(self.open.take().filter(|it| !it.answers.is_empty()));
        self.held.drain(..self.held.len().saturating_sub(MAX_HELD));
        self.release(desk);
    }

    fn release(&mut self, desk: &mut Desk) {
        let (config, me, cell) = (desk.group.config(), desk.env.net.me.id, desk.state.id());
        let is_agreed = |&digest: &AnswerDigest| {
            let agrees = |voter: &PeerId| *voter == me || self.words.agrees(*voter, digest) == Some(true);
            config.voters().map(|it| it.contact.id).filter(agrees).count() >= config.majority()
        };
        self.held.retain_mut(|held| {
            let waits = !held.digests.iter().all(is_agreed);
            if !waits {
                held.answers.drain(..).for_each(|(player, answer)| desk.env.net.answer(&player, cell, answer));
            }
            waits
        });
    }

    /// Gives up the outcome of this request, if it is held. It must then not be told from the record either.
    pub(super) fn withdraw(&mut self, player: PeerId, key: RequestKey) -> bool {
        let is_it = |(to, answer): &mut (Contact, Answer)| {
            to.id == player && matches!(answer, Answer::Outcome(of, _) if *of == key)
        };
        self.held.iter_mut().map(|held| held.answers.extract_if(.., is_it).count()).sum::<usize>() > 0
    }

    /// Whether a busy coordinator may leave this copy of a decided action unanswered. The first has most likely crossed its outcome
    /// on the way. One that follows after so long has not, and may be the last before the action ends unknown.
    pub(super) fn may_pass_over(&mut self, player: PeerId, key: RequestKey, waited: Duration) -> bool {
        if self.passed_over.contains(&(player, key)) {
            return waited < INSISTENT;
        }
        self.passed_over.push_back((player, key));
        self.passed_over.drain(..self.passed_over.len().saturating_sub(MAX_PASSED_OVER));
        true
    }

    /// Whether so many voters have come to other answers that no majority can bear ours out.
    pub fn are_disputed(&self, config: &Configuration) -> bool {
        self.held.iter().flat_map(|it| &it.digests).any(|&digest| {
            let may_agree = config.voters().filter(|it| self.words.agrees(it.contact.id, digest) != Some(false));
            may_agree.count() < config.majority()
        })
    }
}

impl Coordinator {
    pub fn on_answers(&mut self, desk: &mut Desk, voter: PeerId, digests: Vec<AnswerDigest>) {
        self.answers.words.hear(voter, digests);
        self.answers.release(desk);
    }
}
