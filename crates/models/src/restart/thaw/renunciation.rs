//! One voter of an even group takes its promise back without the custodian.
//!
//! It does so once in a scene, so whether somebody has heard of that stands for the count that the real members keep.

use super::super::log::Log;
use super::super::{self as group, MemberId, NEW, ProcessId, Role, X};
use super::{Guard, Promise, Promises, State, Thaws, member, require};

/// A process's part in the renunciation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Part {
    #[default]
    None,
    Witness,
    Renouncing,
    Free,
    /// It has given the attempt up.
    Stopped,
}

/// The index of the last change of voters among so many entries.
fn last_change(log: Log, len: u8) -> u8 {
    (1..=len).rfind(|&index| log.at(index).configuration != log.at(index - 1).configuration).unwrap_or(0)
}

impl State {
    fn renouncer(&self) -> Option<ProcessId> {
        self.voters.iter().position(|it| !matches!(it.part, Part::None | Part::Witness))
    }

    fn renouncing(&self) -> Option<ProcessId> {
        self.voters.iter().position(|it| it.part == Part::Renouncing)
    }

    fn end_renunciation(&mut self, process: ProcessId, end: Part) {
        self.voters.iter_mut().for_each(|it| it.part = Part::None);
        self.voters[process].part = end;
    }

    /// The renouncer, unless this custodian has its promise anew.
    pub(super) fn renounced_at(&self, custodian: usize) -> Option<MemberId> {
        self.renouncer().map(member).filter(|&member| !self.custodians[custodian].heard[member])
    }

    pub(super) fn stop_renouncing(&mut self, process: ProcessId) {
        if self.renouncing() == Some(process) {
            self.end_renunciation(process, Part::Stopped);
        }
    }
}

impl Thaws {
    pub(super) fn renounce(&self, state: &mut State, process: ProcessId) -> Option<()> {
        require(state.renouncer().is_none() && state.successors[0].is_none())?;
        let own = state.group.processes[process];
        let voters = self.group.configurations[usize::from(own.log.at(own.commit).configuration)];
        let is_steady = last_change(own.log, own.log.len()) <= own.commit || !self.has(Guard::Steady);
        require(is_steady && voters.len().is_multiple_of(2) && voters.contains(member(process)))?;
        if self.promises == Promises::AtOnce {
            self.promise(state, process, 0)?;
            self.accept(state, process)?;
        }
        let voter = &mut state.voters[process];
        (voter.part, voter.has_heard) = (Part::Renouncing, true);
        require(voter.bound.is_some())
    }

    pub(super) fn witness(&self, state: &mut State, process: ProcessId) -> Option<()> {
        let asker = state.renouncing()?;
        let (own, theirs) = (state.group.processes[process], state.group.processes[asker]);
        require(member(process) != member(asker) && own.role != Role::Stopped)?;
        require(state.voters[process].bound.is_none() || !self.has(Guard::Unbound))?;
        require(own.takes_part() || !self.has(Guard::Confirmed))?;
        let is_steady = last_change(own.log, own.log.len()) <= last_change(theirs.log, theirs.commit);
        require(is_steady || !self.has(Guard::Steady))?;
        self.group.carry(&mut state.group, asker, process)?;
        self.group.carry(&mut state.group, process, asker)?;
        (state.voters[process].part, state.voters[process].has_heard) = (Part::Witness, true);
        Some(())
    }

    pub(super) fn break_free(&self, state: &mut State) -> Option<()> {
        let process = state.renouncing()?;
        let own = state.group.processes[process];
        let voters = self.group.configurations[usize::from(own.log.at(own.commit).configuration)];
        let has_answered = |voter: MemberId| {
            state.voters[if voter == X && own.knows_new_life { NEW } else { voter }].part == Part::Witness
        };
        require(voters.count(has_answered) + usize::from(!self.has(Guard::HalfHaveHeard)) >= voters.len() / 2)?;
        state.end_renunciation(process, Part::Free);
        state.voters[process].bound = None;
        Some(())
    }

    /// A copy of the renouncer's disk does that too, as soon as it is started.
    pub(super) fn stand_by(&self, state: &mut State, process: ProcessId) -> Option<()> {
        require(member(state.renouncer()?) == member(process) && state.voters[process].has_heard)?;
        state.stop_renouncing(process);
        let ((custodian, round), own) = (state.voters[process].bound?, state.group.processes[process]);
        state.voters[process].sent = Some(Promise { custodian, round, copy: (own.log, own.commit), has_heard: true });
        if self.promises == Promises::AtOnce { self.accept(state, process) } else { Some(()) }
    }

    /// Whoever has applied the renouncer's removal forgets it.
    pub(super) fn spread_news(&self, state: &mut State, step: group::Step) {
        let Some(renouncer) = state.renouncer() else { return };
        let pair = match step {
            group::Step::CopyDisk => return state.voters[NEW].has_heard = state.voters[X].has_heard,
            group::Step::Vote { candidate, voter, .. } => [candidate, voter],
            group::Step::Append { coordinator, follower, .. } => [coordinator, follower],
            group::Step::Ask(other) | group::Step::Adopt(other) => [NEW, other],
            group::Step::Commit { coordinator, .. } => [coordinator; 2],
            _ => return,
        };
        let is_told = pair.iter().any(|&it| state.voters[it].has_heard) && self.has(Guard::NewsTravels);
        for process in pair.into_iter().filter(|&it| member(it) != member(renouncer)) {
            let own = state.group.processes[process];
            let votes_at = |index| {
                self.group.configurations[usize::from(own.log.at(index).configuration)].contains(member(renouncer))
            };
            let is_removed = !votes_at(own.commit) && (0..own.commit).any(votes_at);
            let voter = &mut state.voters[process];
            voter.has_heard = (voter.has_heard || is_told) && !is_removed;
        }
    }

    /// The member whose promise this custodian knows to be renounced.
    pub(super) fn void_at(&self, state: &State, custodian: usize) -> Option<MemberId> {
        let is_known = state.custodians[custodian].best_has_heard || state.custodians[custodian].heard.contains(&true);
        state.renounced_at(custodian).filter(|_| is_known && self.has(Guard::Renounced))
    }
}
