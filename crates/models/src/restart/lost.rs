//! Disks that hold less than any copy would: [`X`] may take its seat back with another member's log, and one more member
//! may come back with the oldest disk there is.
//!
//! The group is that of [`Restarts`]. The second old disk is known for what it is, and is never confirmed here, so all
//! that it can do is to answer.

use stateright::{Model, Property};

use super::log::MEMBERS;
use super::{MemberId, Members, NEW, NOTHING_LOST, ONE_COORDINATOR, ONE_HISTORY, Process, Restarts, Role, State, X};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A member that has taken its seat back waits to be confirmed, whoever gave it the log.
    ReclaimedIsUnconfirmed,
    /// Nor is it confirmed by the other of two voters if it was the only one before, until they have committed another change.
    NoLossInNewPair,
    /// A member whose own disk is known to be old confirms nobody.
    OldDiskIsNoWitness,
}

#[derive(Clone, Copy)]
pub struct LostDisks {
    pub group: Restarts,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Group(super::Step),
    /// In place of a copy of its own disk, [`NEW`] starts from this member's log.
    Reclaim(MemberId),
    GoBack(MemberId),
}

impl LostDisks {
    fn reclaim(&self, state: &mut State, donor: MemberId) -> Option<()> {
        let Process { log, commit, role, .. } = state.processes[donor];
        let voters = self.group.configurations[usize::from(log.at(commit).configuration)];
        (role != Role::Stopped && voters.len() <= 2 && voters.contains(X)).then_some(())?;
        let role = match self.without {
            Some(Guard::ReclaimedIsUnconfirmed) => Role::Follower,
            _ => Role::Unconfirmed { accepted: Members::default(), best: (0, 0), epoch: 0 },
        };
        let epoch = log.last().epoch;
        state.processes[NEW] = Process { role, epoch, has_voted: false, log, commit, knows_new_life: true };
        Some(())
    }

    fn has_just_been_joined(&self, process: &Process) -> bool {
        let place = usize::from(process.committed().last().configuration);
        matches!(self.group.configurations[..=place], [.., before, now] if before == Members::of(&[X]) && now.len() == 2)
    }

    fn keeps(&self, promise: &'static str, state: &State) -> bool {
        (self.group.property(promise).condition)(&self.group, state)
    }
}

impl Model for LostDisks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        self.group.init_states()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut of_group = Vec::new();
        self.group.actions(state, &mut of_group);
        steps.extend(of_group.into_iter().map(Step::Group));
        let members = (X + 1..MEMBERS).filter(|&member| state.kinds[member] != 0);
        if state.processes[NEW].role == Role::Stopped {
            steps.extend(members.clone().map(Step::Reclaim));
        }
        if members.clone().all(|member| state.processes[member].takes_part()) {
            steps.extend(members.map(Step::GoBack));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Group(super::Step::Ask(member))
                if !state.processes[member].takes_part() && self.without != Some(Guard::OldDiskIsNoWitness) =>
            {
                return None;
            }
            Step::Group(super::Step::Confirm)
                if self.has_just_been_joined(&state.processes[NEW]) && self.without != Some(Guard::NoLossInNewPair) =>
            {
                return None;
            }
            Step::Group(step) => return self.group.next_state(before, step),
            Step::Reclaim(donor) => self.reclaim(&mut state, donor)?,
            Step::GoBack(member) => state.processes[member] = Process::default(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        vec![
            always(ONE_COORDINATOR, |model, state| model.keeps(ONE_COORDINATOR, state)),
            always(ONE_HISTORY, |model, state| model.keeps(ONE_HISTORY, state)),
            always(NOTHING_LOST, |model, state| model.keeps(NOTHING_LOST, state)),
            Property::sometimes("the restarted member is elected", |_, state: &State| {
                state.processes[NEW].is_coordinator()
            }),
        ]
    }
}
