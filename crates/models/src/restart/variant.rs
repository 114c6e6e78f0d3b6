//! The group of [`Restarts`], with a few more steps and guards, and held to the same promises.

use stateright::{Model, Property};

use super::{NOTHING_LOST, ONE_COORDINATOR, ONE_HISTORY, ProcessId, Restarts, State};

#[derive(Clone, Copy)]
pub struct Variant<Guard> {
    pub group: Restarts,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Either<Step> {
    Group(super::Step),
    Own(Step),
}

/// What sets one variant apart.
pub trait Rules {
    type Step;
    /// The process that must be able to become coordinator, and the name of that property.
    const ELECTED: (ProcessId, &'static str);

    fn own_steps(state: &State) -> Vec<Self::Step>;
    fn take(&self, state: &mut State, step: Self::Step) -> Option<()>;
    fn forbids(&self, _state: &State, _step: super::Step) -> bool {
        false
    }
}

impl<Guard> Variant<Guard> {
    fn keeps(&self, promise: &'static str, state: &State) -> bool {
        (self.group.property(promise).condition)(&self.group, state)
    }
}

impl<Guard> Model for Variant<Guard>
where
    Self: Rules,
{
    type State = State;
    type Action = Either<<Self as Rules>::Step>;

    fn init_states(&self) -> Vec<State> {
        self.group.init_states()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Self::Action>) {
        let mut of_group = Vec::new();
        self.group.actions(state, &mut of_group);
        steps.extend(of_group.into_iter().map(Either::Group));
        steps.extend(Self::own_steps(state).into_iter().map(Either::Own));
    }

    fn next_state(&self, before: &State, step: Self::Action) -> Option<State> {
        let mut state = *before;
        match step {
            Either::Group(step) if self.forbids(before, step) => None,
            Either::Group(step) => self.group.next_state(before, step),
            Either::Own(step) => self.take(&mut state, step).map(|()| state),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always(ONE_COORDINATOR, |model, state| model.keeps(ONE_COORDINATOR, state)),
            always(ONE_HISTORY, |model, state| model.keeps(ONE_HISTORY, state)),
            always(NOTHING_LOST, |model, state| model.keeps(NOTHING_LOST, state)),
            Property::sometimes(Self::ELECTED.1, |_, state: &State| state.processes[Self::ELECTED.0].is_coordinator()),
        ]
    }
}
