//! A member comes back on an old disk while its group sheds and promotes voters.
//!
//! The group runs Raft. A change of membership takes effect when it is applied, but a candidate may choose to go *ahead*,
//! by the change in its log that it does not know to be committed.
//!
//! At any moment the disk of member [`X`] may be copied, and a second process, [`NEW`], may start from that copy at any later moment. The first process
//! is free to stop or to run on, so this one fault covers a reboot, an old backup and a twin.
//!
//! The new process is *unconfirmed*. It asks the others to accept its new life, adopts the best log among them, and
//! only then takes part. Every message tells of the new life if its sender knows of it: that is the crash vector.
//!
//! The rollback guard is taken to have noticed the copy. That matters only where the other voters are too few to ask.
//!
//! A request and its answer are one step. An answer that is slow on the way is as good as one that waits at its
//! receiver, since news of the new life voids both, so votes and acknowledgments may wait there for any time.

mod log;
pub mod lost;
pub mod marked;
pub mod receipts;
pub mod serials;
mod steps;
mod symmetry;
pub mod thaw;
pub mod traceless;
pub mod twins;
pub mod undo;
pub mod variant;
pub mod verdict;

use stateright::{Model, Property};

use log::{Log, MEMBERS, Position};
pub use log::{MemberId, Members};

pub const ONE_COORDINATOR: &str = "an epoch has one coordinator";
pub const ONE_HISTORY: &str = "all that is committed anywhere is one history";
pub const NOTHING_LOST: &str = "a later coordinator holds every committed entry";

/// Each member has the process of its own number, and [`X`] also has [`NEW`].
pub type ProcessId = usize;
pub const X: MemberId = 0;
pub const NEW: ProcessId = MEMBERS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A restarted member waits to be confirmed at all.
    Confirmation,
    /// It does not count itself.
    OthersOnly,
    /// It needs a majority of all voters. Without this, a majority of the others does: one fewer in an even group.
    FullMajority,
    /// It needs half of the voters in every configuration that its log holds beyond the applied one, too.
    LaterConfigurations,
    /// News of the new life travels with every message, and not only from the asker.
    CrashVector,
    /// That news voids the old life's votes and acknowledgments that were already counted.
    VoidOldLife,
    /// It adopts the most up-to-date log among the answers.
    AdoptLog,
    /// With that log it takes the commit index. Among four voters or more it does only up to the last change, which is certified.
    AdoptCommit,
    /// It adopts no log that lacks what it knows to be committed.
    KeepCommitted,
    /// It takes the highest epoch among the answers.
    AdoptEpoch,
    /// It counts as having voted in that epoch.
    AlreadyVoted,
    /// To be confirmed by a logged configuration alone, it needs a whole majority of that one.
    FullMajorityAhead,
    /// A coordinator commits an entry of its own before it proposes a change.
    OwnEntryFirst,
    /// Once it has applied a change, it commits a later entry before it proposes the next, unless that is its reverse.
    EntryBetweenChanges,
    /// Neither of two voters goes ahead, but back to what they were, if they have committed no other change since.
    PairsStayBehind,
    /// Two who were three go back only to the same three.
    SameThird,
    /// A known copy is not confirmed while it may be the only voter. Without this, the rollback guard has been deceived.
    NoCopyAlone,
    /// Nor by the other of two voters who were three, without the third, until they have committed another change.
    NoCopyInNewPair,
}

/// One bounded scene: a scripted opening, and then everything that can happen.
#[derive(Clone, Copy)]
pub struct Restarts {
    /// The voters at first, and others. A coordinator may propose any later one that differs from its own by one voter,
    /// or by none, which settles a new pair.
    pub configurations: &'static [Members],
    /// Whether those without a vote stay members, as in a small world: they get the log, and answer who asks.
    pub demotes: bool,
    /// The disk may be copied before, within or after it.
    pub opening: &'static [Step],
    /// At most 4.
    pub last_epoch: u8,
    pub appends: Appends,
    pub without: Option<Guard>,
}

/// How much of its log a coordinator sends and commits at once, after the opening.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Appends {
    AnyPart,
    /// For the scenes that are too big otherwise.
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The candidate campaigns in this epoch, if it does not already, and gets this vote. With a majority it becomes
    /// coordinator and appends an entry, which stands for any action.
    Vote {
        candidate: ProcessId,
        voter: ProcessId,
        epoch: u8,
        ahead: bool,
    },
    /// The follower takes the coordinator's log and commit index up to this index, and acknowledges.
    Append {
        coordinator: ProcessId,
        follower: ProcessId,
        index: u8,
    },
    Commit {
        coordinator: ProcessId,
        index: u8,
    },
    ProposeChange {
        coordinator: ProcessId,
        configuration: u8,
    },
    /// The entry that must come between two changes.
    ProposeEntry {
        coordinator: ProcessId,
    },
    CopyDisk,
    Ask(MemberId),
    Adopt(MemberId),
    Confirm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Stopped,
    Unconfirmed {
        accepted: Members,
        best: Position,
        epoch: u8,
    },
    Follower,
    Candidate {
        votes: Members,
        ahead: bool,
    },
    Coordinator {
        matched: [u8; MEMBERS],
        ahead: bool,
        /// It proposes no change until it has committed the entry at this index.
        fence: u8,
    },
}

impl Role {
    fn is_ahead(self) -> bool {
        matches!(self, Self::Candidate { ahead: true, .. } | Self::Coordinator { ahead: true, .. })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Process {
    role: Role,
    epoch: u8,
    has_voted: bool,
    log: Log,
    /// Committed entries are applied at once.
    commit: u8,
    knows_new_life: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    processes: [Process; MEMBERS + 1],
    /// For each member, a bit for each configuration that it votes in. Members of one kind are interchangeable.
    kinds: [u8; MEMBERS],
    /// What an all-seeing observer knows: the longest committed log, and the coordinators of each epoch.
    history: Log,
    elected: [u8; 5],
}

impl Process {
    fn committed(&self) -> Log {
        self.log.prefix(self.commit)
    }

    fn is_coordinator(&self) -> bool {
        matches!(self.role, Role::Coordinator { .. })
    }

    fn takes_part(&self) -> bool {
        !matches!(self.role, Role::Stopped | Role::Unconfirmed { .. })
    }
}

impl Model for Restarts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut blank = State::default();
        for (place, voters) in self.configurations.iter().enumerate() {
            for member in voters.iter() {
                blank.processes[member].role = Role::Follower;
                blank.kinds[member] |= 1 << place;
            }
        }
        let play = |state, &step| self.next_state(&state, step).unwrap_or_else(|| panic!("{step:?} cannot happen"));
        let copied_at = |moment| {
            let (before, after) = self.opening.split_at(moment);
            before.iter().chain(&[Step::CopyDisk]).chain(after).fold(blank, play)
        };
        (0..self.opening.len()).map(copied_at).chain([self.opening.iter().fold(blank, play)]).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (id, process) in state.processes.iter().enumerate().filter(|(_, process)| process.takes_part()) {
            let others = (0..=NEW).filter(|&other| other != id && state.processes[other].takes_part());
            for (epoch, ahead) in (process.epoch..=self.last_epoch).flat_map(|epoch| [(epoch, false), (epoch, true)]) {
                let voters = others.clone().chain((self.voters(process).len() == 1).then_some(id));
                steps.extend(voters.map(|voter| Step::Vote { candidate: id, voter, epoch, ahead }));
            }
            if process.is_coordinator() {
                steps.extend(
                    self.successors(process).map(|to| Step::ProposeChange { coordinator: id, configuration: to }),
                );
                steps.push(Step::ProposeEntry { coordinator: id });
                let first = if self.appends == Appends::Whole { process.log.len() } else { 1 };
                for index in first..=process.log.len() {
                    steps.push(Step::Commit { coordinator: id, index });
                    steps.extend(others.clone().map(|follower| Step::Append { coordinator: id, follower, index }));
                }
            }
        }
        match state.processes[NEW].role {
            Role::Stopped => steps.push(Step::CopyDisk),
            Role::Unconfirmed { .. } => {
                steps.extend((1..MEMBERS).flat_map(|member| [Step::Ask(member), Step::Adopt(member)]));
                steps.push(Step::Confirm);
            }
            _ => {}
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        self.take(&mut state, step)?;
        state.forget_what_cannot_matter();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::<Self>::always;
        let sometimes = Property::<Self>::sometimes;
        vec![
            always(ONE_COORDINATOR, |_, state| state.elected.iter().all(|&count| count <= 1)),
            always(ONE_HISTORY, |_, state| state.processes.iter().all(|it| state.history.starts_with(&it.committed()))),
            always(NOTHING_LOST, |_, state| {
                let is_later = |it: &&Process| it.is_coordinator() && it.epoch >= state.history.last().epoch;
                state.processes.iter().filter(is_later).all(|it| it.log.starts_with(&state.history))
            }),
            sometimes("the restarted member is elected", |_, state| state.processes[NEW].is_coordinator()),
            sometimes("the restarted member applies the last configuration", |model, state| {
                let new = &state.processes[NEW];
                new.takes_part() && usize::from(new.committed().last().configuration) + 1 == model.configurations.len()
            }),
        ]
    }
}
