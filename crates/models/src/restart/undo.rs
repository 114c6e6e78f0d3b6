//! A change that made the group even is undone after its coordinator's epoch has ended.
//!
//! Any member that has applied the change may stand among the voters *before* it. If it wins, it logs the reverse and steps
//! down. The real member does so only if it committed that change itself, and never saw it borne out. That is not counted on here.
//!
//! The group is that of [`Restarts`](super::Restarts), but that a coordinator commits a *roll call* before it goes on from
//! such a change, even in a later epoch. A roll call is an entry that neither opens an epoch nor changes the voters.

use super::log::{Entry, MAX_LEN};
use super::variant::{Rules, Variant};
use super::{Members, NEW, Process, ProcessId, Role, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The candidate's log has no roll call after the change.
    NoRollCall,
    /// A coordinator's opening entry does not serve as one.
    RollCallFirst,
}

pub type LateUndo = Variant<Guard>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    VoteToUndo { candidate: ProcessId, voter: ProcessId, epoch: u8 },
    CallRoll(ProcessId),
}

impl Process {
    /// Whether there is one after the applied change, and no later than `index`.
    fn has_roll_call(&self, index: u8) -> bool {
        let applied = self.committed().last().configuration;
        (1..index).any(|at| self.log.at(at) == self.log.at(at + 1) && self.log.at(at).configuration == applied)
    }
}

impl LateUndo {
    /// The voters before the applied change, if that left an even number of four or more.
    fn former_voters(&self, process: &Process) -> Option<Members> {
        let voters = self.group.configurations[usize::from(process.committed().last().configuration)];
        self.group.before(process).filter(|_| voters.len() > 2 && voters.len().is_multiple_of(2))
    }

    fn vote_to_undo(&self, state: &mut State, candidate: ProcessId, voter: ProcessId, epoch: u8) -> Option<()> {
        let own = state.processes[candidate];
        let former = self.former_voters(&own)?;
        let is_last = own.log.last().configuration == own.committed().last().configuration
            && (!own.has_roll_call(own.log.len()) || self.without == Some(Guard::NoRollCall));
        (is_last && epoch <= self.group.last_epoch).then_some(())?;
        let configuration =
            self.group.successors(&own).find(|&it| self.group.configurations[usize::from(it)] == former)?;
        self.group.vote(state, (candidate, voter), epoch, false, Some(former))?;
        let winner = &mut state.processes[candidate];
        if winner.is_coordinator() {
            winner.log.push(Entry { epoch, configuration });
            winner.role = Role::Follower;
        }
        Some(())
    }
}

impl Rules for LateUndo {
    type Step = Step;
    const ELECTED: (ProcessId, &'static str) = (NEW, "the restarted member is elected");

    fn own_steps(state: &State) -> Vec<Step> {
        let all = || (0..=NEW).filter(|&it| state.processes[it].takes_part());
        let mut steps = Vec::from_iter(all().map(Step::CallRoll));
        for (candidate, voter) in all().flat_map(|one| all().filter(move |&it| it != one).map(move |it| (one, it))) {
            let epochs = state.processes[candidate].epoch..state.elected.len() as u8;
            steps.extend(epochs.map(|epoch| Step::VoteToUndo { candidate, voter, epoch }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::VoteToUndo { candidate, voter, epoch } => self.vote_to_undo(state, candidate, voter, epoch)?,
            Step::CallRoll(coordinator) => {
                let own = &mut state.processes[coordinator];
                let is_due = own.log.last().configuration == own.committed().last().configuration
                    && self.former_voters(own).is_some()
                    && !own.has_roll_call(own.log.len());
                (own.is_coordinator() && is_due && usize::from(own.log.len()) < MAX_LEN).then_some(())?;
                own.log.push(own.log.last());
            }
        }
        state.forget_what_cannot_matter();
        Some(())
    }

    fn forbids(&self, state: &State, step: super::Step) -> bool {
        let super::Step::ProposeChange { coordinator, configuration } = step else { return false };
        let own = &state.processes[coordinator];
        self.former_voters(own).is_some_and(|it| it != self.group.configurations[usize::from(configuration)])
            && !own.has_roll_call(own.commit)
            && self.without != Some(Guard::RollCallFirst)
    }
}
