//! Disks that hold less than any copy would: [`X`] may take its seat back with another member's log, and one more member
//! may come back with the oldest disk there is.
//!
//! The group is that of [`Restarts`](super::Restarts). The second old disk is known for what it is, and is never confirmed here, so all
//! that it can do is to answer.

use super::log::MEMBERS;
use super::variant::{Rules, Variant};
use super::{MemberId, Members, NEW, Process, ProcessId, Role, State, X};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// A member that has taken its seat back waits to be confirmed, whoever gave it the log.
    ReclaimedIsUnconfirmed,
    /// Nor is it confirmed by the other of two voters if it was the only one before, until they have committed another change.
    NoLossInNewPair,
    /// A member whose own disk is known to be old confirms nobody.
    OldDiskIsNoWitness,
}

pub type LostDisks = Variant<Guard>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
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
}

impl Rules for LostDisks {
    type Step = Step;
    const ELECTED: (ProcessId, &'static str) = (NEW, "the restarted member is elected");

    fn own_steps(state: &State) -> Vec<Step> {
        let (members, mut steps) = ((X + 1..MEMBERS).filter(|&member| state.kinds[member] != 0), Vec::new());
        if state.processes[NEW].role == Role::Stopped {
            steps.extend(members.clone().map(Step::Reclaim));
        }
        if members.clone().all(|member| state.processes[member].takes_part()) {
            steps.extend(members.map(Step::GoBack));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Reclaim(donor) => self.reclaim(state, donor)?,
            Step::GoBack(member) => state.processes[member] = Process::default(),
        }
        Some(())
    }

    fn forbids(&self, state: &State, step: super::Step) -> bool {
        match step {
            super::Step::Ask(member) => {
                !state.processes[member].takes_part() && self.without != Some(Guard::OldDiskIsNoWitness)
            }
            super::Step::Confirm => {
                self.has_just_been_joined(&state.processes[NEW]) && self.without != Some(Guard::NoLossInNewPair)
            }
            _ => false,
        }
    }
}
