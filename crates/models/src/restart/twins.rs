//! The key of member [`X`] runs on two machines. Either may reboot, and each may supersede the other again and again.
//!
//! The group is that of [`Restarts`], but lives are numbered. The second machine starts from a copy of the first's disk, or
//! takes the seat back with another member's log, and is *doubted* until it is confirmed. Where the other voters are too few
//! to confirm a machine, it goes on if it is not doubted, or if it has only been *unseated*.
//!
//! No poll finds anything here, and every later life passes for a doubted one. Both are the worst that can happen.

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};

use super::log::{MEMBERS, Position};
use super::steps::{Weight, member};
use super::{
    MemberId, Members, NEW, NOTHING_LOST, ONE_COORDINATOR, ONE_HISTORY, Process, ProcessId, Restarts, Role, X,
};

const UNCONFIRMED: Role = Role::Unconfirmed { accepted: Members::of(&[]), best: (0, 0), epoch: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A machine that was doubted before does not count as unseated.
    Blameless,
    /// A fetched log casts doubt on a machine, if it has a committed entry that needed the seat and that the machine lacks.
    FetchedLogsCount,
    /// A lone voter merely begins a later life when it is superseded. But the answers to its former life confirm it no more.
    AskAfresh,
    /// A new pair is settled before any other change, but the one that takes it back.
    SettleFirst,
    /// A machine that is confirmed because the other voter lacks its demotion drops that entry.
    DropUnsentDemotion,
}

#[derive(Clone, Copy)]
pub struct Twins {
    pub group: Restarts,
    /// How far the count of restarts goes.
    pub lives: u8,
    /// How often a doubted machine's life may leap ahead of all those restarts. With 0 none leaps, as if they had caught up.
    pub leaps: u8,
    pub without: Option<Guard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Group(super::Step),
    /// The second machine starts with this member's log. That of [`X`] is a copy of its disk.
    Start(MemberId),
    Reboot(ProcessId),
    /// The machine hears from this member of a later life than its own.
    Superseded(ProcessId, MemberId),
    Ask(ProcessId, MemberId),
    Fetch(ProcessId, MemberId),
    Confirm(ProcessId),
    /// It hears from this member how far the log is committed.
    Learn(ProcessId, MemberId),
}

/// A count of leaps, and one of the restarts since. Each has what decides between two machines that have the same.
type Life = ((u8, bool), (u8, bool));

/// All of it outlasts a reboot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Repute {
    is_doubted: bool,
    unseated_at: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct State {
    group: super::State,
    /// The latest life of [`X`] that each process knows of. A machine's is its own.
    lives: [Life; MEMBERS + 1],
    /// Of [`X`] and of [`NEW`].
    reputes: [Repute; 2],
    wins_ties: ProcessId,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.group.hash_tagged(std::array::from_fn(|member| self.lives[member]), hasher);
        (self.lives[NEW], self.reputes, self.wins_ties).hash(hasher);
    }
}

fn is_machine(process: ProcessId) -> bool {
    process == X || process == NEW
}

impl State {
    fn repute(&mut self, machine: ProcessId) -> &mut Repute {
        &mut self.reputes[usize::from(machine == NEW)]
    }

    /// A request and its answer. A machine whose life is not the latest gets no further than to be superseded.
    fn meet(&mut self, one: ProcessId, other: ProcessId) -> Option<()> {
        (one == other || !is_machine(one) || !is_machine(other)).then_some(())?;
        let latest = self.lives[one].max(self.lives[other]);
        for process in [one, other] {
            if self.lives[process] < latest {
                (!is_machine(process)).then_some(())?;
                self.lives[process] = latest;
                self.group.processes[process].void_old_life();
            }
        }
        Some(())
    }
}

impl Twins {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn keeps(&self, promise: &'static str, state: &State) -> bool {
        (self.group.property(promise).condition)(&self.group, &state.group)
    }

    fn begin_life(&self, state: &mut State, machine: ProcessId, after: Life) -> Option<()> {
        let ((leaps, (restarts, _)), wins) = (after, machine == state.wins_ties);
        if self.leaps > 0 && state.repute(machine).is_doubted {
            state.lives[machine] = ((leaps.0 + 1, wins), (0, false));
            (leaps.0 < self.leaps).then_some(())
        } else {
            state.lives[machine] = (leaps, (restarts + 1, wins));
            (restarts < self.lives).then_some(())
        }
    }

    fn unconfirm(&self, state: &mut State, machine: ProcessId, after: Life) -> Option<()> {
        state.group.processes[machine].role = UNCONFIRMED;
        self.begin_life(state, machine, after)
    }

    fn is_alone(&self, process: &Process) -> bool {
        self.group.configurations_of(process).iter().all(|&voters| voters == Members::of(&[X]))
    }

    fn ends_alone(&self, process: &Process) -> bool {
        self.group.configurations_of(process).last() == Some(&Members::of(&[X]))
    }

    /// Whether its applied voters are two, and these were the voters just before.
    fn is_pair_after(&self, process: &Process, were: impl Fn(Members) -> bool) -> bool {
        self.group.configurations_of(process)[0].len() == 2 && self.group.before(process).is_some_and(were)
    }

    /// No coordinator proposes the loss of its own vote.
    fn may_propose(&self, coordinator: &Process, seat: MemberId, configuration: u8) -> bool {
        let voters = self.group.configurations[usize::from(configuration)];
        let moves_on = voters.len() != 2 && self.is_pair_after(coordinator, |it| it.len() != 2 && it != voters);
        voters.contains(seat) && !(moves_on && self.has(Guard::SettleFirst))
    }

    fn start(&self, state: &mut State, donor: MemberId) -> Option<()> {
        let given = state.group.processes[donor];
        if donor == X {
            state.group.processes[NEW] = given;
        } else {
            depends_on_x(self.group.configurations_of(&given)[0]).then_some(())?;
            state.group.processes[NEW] = Process { epoch: given.log.last().epoch, has_voted: false, ..given };
        }
        state.repute(NEW).is_doubted = true;
        self.unconfirm(state, NEW, if donor == X { state.lives[X] } else { Life::default() })
    }

    fn supersede(&self, state: &mut State, machine: ProcessId, later: Life) -> Option<()> {
        (later > state.lives[machine]).then_some(())?;
        let own = state.group.processes[machine];
        if self.is_alone(&own) {
            if !own.takes_part() && self.has(Guard::AskAfresh) {
                state.group.processes[machine].role = UNCONFIRMED;
            }
            return self.begin_life(state, machine, later);
        }
        let is_pair = self.group.configurations_of(&own).into_iter().all(depends_on_x)
            && !self.is_pair_after(&own, |before| before.len() == 3);
        let repute = state.repute(machine);
        if is_pair && (!repute.is_doubted || !self.has(Guard::Blameless)) {
            repute.unseated_at.get_or_insert(own.log.position());
        }
        repute.is_doubted = true;
        self.unconfirm(state, machine, later)
    }

    /// A step that [`Restarts`] has only for [`NEW`].
    fn take_as(&self, state: &mut State, machine: ProcessId, step: super::Step) -> Option<()> {
        state.group.processes.swap(machine, NEW);
        self.group.take(&mut state.group, step)?;
        state.group.processes.swap(machine, NEW);
        Some(())
    }

    fn fetch(&self, state: &mut State, machine: ProcessId, donor: MemberId) -> Option<()> {
        let (own, given) = (state.group.processes[machine], state.group.processes[donor]);
        let has_needed = depends_on_x(self.group.configurations_of(&given)[0])
            && !self.is_pair_after(&given, |before| before.len() == 3 || !before.contains(X));
        let is_old = !own.log.starts_with(&given.committed()) && (self.is_alone(&own) || has_needed);
        if is_old && self.has(Guard::FetchedLogsCount) {
            *state.repute(machine) = Repute { is_doubted: true, unseated_at: None };
        }
        self.take_as(state, machine, super::Step::Adopt(donor))
    }

    fn confirm(&self, state: &mut State, machine: ProcessId) -> Option<()> {
        let Repute { is_doubted, unseated_at } = std::mem::take(state.repute(machine));
        let own = &mut state.group.processes[machine];
        let has_enough =
            self.group.weigh(own)? == Weight::Enough && !self.is_pair_after(own, |before| before == Members::of(&[X]));
        (has_enough || !is_doubted || unseated_at == Some(own.log.position())).then_some(())?;
        self.group.go_on(own)?;
        while has_enough && self.ends_alone(own) && self.has(Guard::DropUnsentDemotion) {
            own.log = own.log.prefix(own.log.len() - 1);
        }
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Group(step) => {
                if let super::Step::Vote { candidate: one, voter: other, .. }
                | super::Step::Append { coordinator: one, follower: other, .. } = step
                {
                    state.meet(one, other)?;
                }
                self.group.take(&mut state.group, step)
            }
            Step::Start(donor) => self.start(state, donor),
            Step::Reboot(machine) => self.unconfirm(state, machine, state.lives[machine]),
            Step::Superseded(machine, member) => self.supersede(state, machine, state.lives[member]),
            Step::Ask(machine, member) => {
                state.meet(machine, member)?;
                self.take_as(state, machine, super::Step::Ask(member))
            }
            Step::Fetch(machine, member) => {
                state.meet(machine, member)?;
                self.fetch(state, machine, member)
            }
            Step::Confirm(machine) => self.confirm(state, machine),
            Step::Learn(machine, member) => {
                state.meet(machine, member)?;
                let (given, own) = (state.group.processes[member], &mut state.group.processes[machine]);
                let is_change = given.committed().last().configuration > own.committed().last().configuration;
                (is_change && !own.is_coordinator() && own.log.starts_with(&given.committed())).then_some(())?;
                own.commit = given.commit;
                if own.takes_part() {
                    own.role = Role::Follower;
                }
                Some(())
            }
        }
    }
}

fn depends_on_x(voters: Members) -> bool {
    voters.len() <= 2 && voters.contains(X)
}

impl Model for Twins {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let group = self.group.init_states().pop().expect("the last has no copy");
        let state = |wins_ties| State { group, lives: Default::default(), reputes: Default::default(), wins_ties };
        vec![state(X), state(NEW)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use super::Step::{Adopt, Ask, Confirm, CopyDisk, ProposeChange};
        let mut of_group = Vec::new();
        self.group.actions(&state.group, &mut of_group);
        of_group.retain(|&step| match step {
            ProposeChange { coordinator, configuration } => {
                self.may_propose(&state.group.processes[coordinator], member(coordinator), configuration)
            }
            step => !matches!(step, CopyDisk | Ask(_) | Adopt(_) | Confirm),
        });
        steps.extend(of_group.into_iter().map(Step::Group));
        let others = (X + 1..MEMBERS).filter(|&member| state.group.kinds[member] != 0);
        for machine in [X, NEW] {
            let role = state.group.processes[machine].role;
            if role == Role::Stopped {
                steps.extend(others.clone().chain([X]).map(Step::Start));
                continue;
            }
            steps.push(Step::Reboot(machine));
            steps.extend(others.clone().flat_map(|it| [Step::Superseded(machine, it), Step::Learn(machine, it)]));
            if matches!(role, Role::Unconfirmed { .. }) {
                steps.extend(others.clone().flat_map(|it| [Step::Ask(machine, it), Step::Fetch(machine, it)]));
                steps.push(Step::Confirm(machine));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        self.take(&mut state, step)?;
        // Here a bystander's commit index is evidence.
        let commits = state.group.processes.map(|it| it.commit);
        state.group.forget_what_cannot_matter();
        for (process, commit) in state.group.processes.iter_mut().zip(commits) {
            process.commit = commit;
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always(ONE_COORDINATOR, |model, state| model.keeps(ONE_COORDINATOR, state)),
            always(ONE_HISTORY, |model, state| model.keeps(ONE_HISTORY, state)),
            always(NOTHING_LOST, |model, state| model.keeps(NOTHING_LOST, state)),
            sometimes("the first is elected in a later life than the second's", |_, state| {
                let (first, second) = (state.lives[X], state.lives[NEW]);
                state.group.processes[X].is_coordinator() && second > Life::default() && first > second
            }),
        ]
    }
}
