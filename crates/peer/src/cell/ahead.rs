//! A cell's state as of an entry that is logged and may never be committed. It is only for deciding what to sign or to bear out.

use std::collections::VecDeque;

use game::guard;
use group::{Group, LogHash};
use wire::{Index, Planted, World};

use super::{AnswerDigest, Applied, Events, Fact, State};
use crate::sizes::CROWD;

/// More entries than a coordinator has under way.
const MAX_STEPS: usize = 32;
/// A follower that gets its entries in batches still gives its word on so many that are committed, in case another's was false.
const COMMITTED_STEPS: u64 = 4;

#[derive(Default)]
pub(crate) struct StateAhead {
    kept: Option<Box<Ahead>>,
    notes_steps: bool,
}

struct Ahead {
    state: State,
    index: Index,
    /// Of the log that led here, which a new coordinator may have replaced.
    log: Option<LogHash>,
    steps: VecDeque<Step>,
}

/// What one entry came to.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub index: Index,
    pub events: Events,
    pub answers: Option<AnswerDigest>,
}

impl StateAhead {
    pub fn of_a_follower() -> Self {
        Self { kept: None, notes_steps: true }
    }

    /// The state after the entry at `index`, and the facts of that entry if it has only now been applied.
    pub fn at(
        &mut self,
        (rules, world, planted): (&'static dyn game::Game, &World, Planted),
        group: &Group,
        index: Index,
    ) -> Option<(&State, Vec<Fact>)> {
        let (checkpoint, mut applied) = (group.checkpoint(), Applied::default());
        let load = || {
            let state = State::load(rules, checkpoint)?;
            Some(Box::new(Ahead { state, index: checkpoint.index, log: None, steps: VecDeque::new() }))
        };
        let kept = self.kept.take().filter(|it| it.is_of(group) && it.index <= index);
        let mut ahead = kept.or_else(load)?;
        for (at, entry) in group.entries_after(ahead.index).take_while(|&(at, _)| at <= index) {
            (applied, ahead.index) = (Applied::default(), at);
            ahead.state.apply(world, planted, entry, &mut applied).ok()?;
            if self.notes_steps && at.0 + COMMITTED_STEPS > group.applied().0 {
                let state = &ahead.state;
                let answers = guard::contain(Some(state.id()), || state.digest_answers(&applied.facts))?;
                ahead.steps.drain(..(ahead.steps.len() + 1).saturating_sub(MAX_STEPS));
                ahead.steps.push_back(Step { index: at, events: state.events(), answers });
            }
        }
        ahead.log = group.hash_at(ahead.index);
        (ahead.index == index).then(|| (&self.kept.insert(ahead).state, applied.facts))
    }

    /// A follower's last few, oldest first.
    pub fn steps(&self) -> impl Iterator<Item = Step> {
        self.kept.iter().flat_map(|it| it.steps.iter().copied())
    }

    /// Whether it is a crowd's, and would have to replay a long log to go back to `index`.
    pub fn is_far_beyond(&self, index: Index) -> bool {
        self.kept.as_ref().is_some_and(|it| it.index > index && it.state.game.present_count() >= CROWD)
    }

    /// Lets a crowd's state follow the applied entries. Thousands of actions may pass between two departures, and to apply them
    /// all in one turn would stall the cell.
    pub fn keep_up(&mut self, setting: (&'static dyn game::Game, &World, Planted), group: &Group) {
        self.kept.take_if(|it| !it.is_of(group));
        if self.kept.as_ref().is_some_and(|it| it.state.game.present_count() >= CROWD && it.index < group.applied()) {
            self.at(setting, group, group.applied());
        }
    }

    /// A small state is quick to load again, and most cells export only now and then.
    pub fn drop_if_small(&mut self) {
        self.kept.take_if(|it| it.state.game.present_count() < WORTH_KEEPING);
    }
}

impl Ahead {
    fn is_of(&self, group: &Group) -> bool {
        // The log still knows some hashes from before its checkpoint, but not the entries that lead on from there.
        self.index >= group.checkpoint().index && self.log.is_some() && self.log == group.hash_at(self.index)
    }
}

/// With so many players one crosses every few seconds.
const WORTH_KEEPING: usize = 8;
