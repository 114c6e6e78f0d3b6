//! A member that has a mark catches up: at any moment [`X`] may take another member's log, in the life that it had, and go
//! on without being confirmed.
//!
//! The group is that of [`Restarts`], so [`X`] may be the original of a copy that runs too. The real member also waits for
//! a majority's answers and for a poll. Neither is counted on here.

use stateright::{Model, Property};

use super::log::MEMBERS;
use super::{MemberId, NOTHING_LOST, ONE_COORDINATOR, ONE_HISTORY, Restarts, Role, State, X};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// It takes only a log that is more up to date than its own.
    BetterLog,
    /// It keeps its life. Without this it begins one that outdoes its copy's, and that nobody has confirmed.
    SameLife,
}

#[derive(Clone, Copy)]
pub struct CatchingUp {
    pub group: Restarts,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Group(super::Step),
    CatchUp(MemberId),
}

impl CatchingUp {
    fn catch_up(&self, state: &mut State, donor: MemberId) -> Option<()> {
        if self.without == Some(Guard::SameLife) {
            state.processes[donor].knows_new_life = false;
        }
        let (given, own) = (state.processes[donor], &mut state.processes[X]);
        let is_better = given.log.position() > own.log.position() || self.without == Some(Guard::BetterLog);
        (is_better && given.log.starts_with(&own.committed()) && !given.knows_new_life).then_some(())?;
        (own.role, own.epoch, own.has_voted) = (Role::Follower, own.epoch.max(given.epoch), true);
        (own.log, own.commit) = (given.log, own.commit.max(given.commit));
        Some(())
    }

    fn keeps(&self, promise: &'static str, state: &State) -> bool {
        (self.group.property(promise).condition)(&self.group, state)
    }
}

impl Model for CatchingUp {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        self.group.init_states()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut of_group = Vec::new();
        self.group.actions(state, &mut of_group);
        steps.extend(of_group.into_iter().map(Step::Group));
        steps.extend((X + 1..MEMBERS).filter(|&member| state.kinds[member] != 0).map(Step::CatchUp));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Group(step) => return self.group.next_state(before, step),
            Step::CatchUp(donor) => self.catch_up(&mut state, donor)?,
        }
        state.forget_what_cannot_matter();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always(ONE_COORDINATOR, |model, state| model.keeps(ONE_COORDINATOR, state)),
            always(ONE_HISTORY, |model, state| model.keeps(ONE_HISTORY, state)),
            always(NOTHING_LOST, |model, state| model.keeps(NOTHING_LOST, state)),
            Property::sometimes("the member with the mark is elected", |_, state: &State| {
                state.processes[X].is_coordinator()
            }),
        ]
    }
}
