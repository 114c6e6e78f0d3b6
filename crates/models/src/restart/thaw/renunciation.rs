//! Voters of an even group take their promises back without the custodian.
//!
//! Each does so once in a scene, so whether somebody has heard of that stands for the count that the real members keep.
//! The renunciations are numbered in the order in which they begin.

use super::super::log::Log;
use super::super::{self as group, MemberId, NEW, ProcessId, Role, X};
use super::{Guard, Promise, Promises, State, Thaws, member, require};

pub(super) const MAX_RENUNCIATIONS: usize = 2;

/// Of which renunciations somebody has heard.
pub(super) type News = [bool; MAX_RENUNCIATIONS];

/// A process's part in one renunciation.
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
    fn renouncer(&self, nth: usize) -> Option<ProcessId> {
        self.voters.iter().position(|it| !matches!(it.parts[nth], Part::None | Part::Witness))
    }

    fn renouncing(&self, nth: usize) -> Option<ProcessId> {
        self.voters.iter().position(|it| it.parts[nth] == Part::Renouncing)
    }

    fn renunciation_of(&self, process: ProcessId) -> Option<usize> {
        (0..MAX_RENUNCIATIONS).find(|&nth| self.renouncer(nth).map(member) == Some(member(process)))
    }

    fn end_renunciation(&mut self, nth: usize, process: ProcessId, end: Part) {
        self.voters.iter_mut().for_each(|it| it.parts[nth] = Part::None);
        self.voters[process].parts[nth] = end;
    }

    /// A bit for each renunciation that has freed its voter.
    pub(super) fn freed(&self) -> usize {
        let has_freed = |&nth: &usize| self.voters.iter().any(|it| it.parts[nth] == Part::Free);
        (0..MAX_RENUNCIATIONS).filter(has_freed).map(|nth| 1 << nth).sum()
    }

    /// The renouncer, unless this custodian has its promise anew.
    pub(super) fn renounced_at(&self, custodian: usize, nth: usize) -> Option<MemberId> {
        self.renouncer(nth).map(member).filter(|&member| !self.custodians[custodian].heard[member][nth])
    }

    pub(super) fn stop_renouncing(&mut self, process: ProcessId) {
        if let Some(nth) = self.voters[process].parts.iter().position(|&part| part == Part::Renouncing) {
            self.end_renunciation(nth, process, Part::Stopped);
        }
    }
}

impl Thaws {
    pub(super) fn renounce(&self, state: &mut State, process: ProcessId) -> Option<()> {
        let nth = (0..self.renunciations).find(|&nth| state.renouncer(nth).is_none())?;
        require(state.renunciation_of(process).is_none() && state.successors[0].is_none())?;
        let own = state.group.processes[process];
        let voters = self.group.configurations[usize::from(own.log.at(own.commit).configuration)];
        let is_steady = last_change(own.log, own.log.len()) <= own.commit || !self.has(Guard::Steady);
        require(is_steady && voters.len().is_multiple_of(2) && voters.contains(member(process)))?;
        if self.promises == Promises::AtOnce {
            self.promise(state, process, 0)?;
            self.accept(state, process)?;
        }
        let voter = &mut state.voters[process];
        (voter.parts[nth], voter.news[nth]) = (Part::Renouncing, true);
        require(voter.bound.is_some())
    }

    pub(super) fn witness(&self, state: &mut State, nth: usize, process: ProcessId) -> Option<()> {
        let asker = state.renouncing(nth)?;
        let (own, theirs) = (state.group.processes[process], state.group.processes[asker]);
        require(member(process) != member(asker) && own.role != Role::Stopped)?;
        require(state.voters[process].bound.is_none() || !self.has(Guard::Unbound))?;
        require(own.takes_part() || !self.has(Guard::Confirmed))?;
        let is_steady = last_change(own.log, own.log.len()) <= last_change(theirs.log, theirs.commit);
        require(is_steady || !self.has(Guard::Steady))?;
        self.group.carry(&mut state.group, asker, process)?;
        self.group.carry(&mut state.group, process, asker)?;
        (state.voters[process].parts[nth], state.voters[process].news[nth]) = (Part::Witness, true);
        Some(())
    }

    pub(super) fn break_free(&self, state: &mut State, nth: usize) -> Option<()> {
        let process = state.renouncing(nth)?;
        let own = state.group.processes[process];
        let voters = self.group.configurations[usize::from(own.log.at(own.commit).configuration)];
        let has_answered = |voter: MemberId| {
            state.voters[if voter == X && own.knows_new_life { NEW } else { voter }].parts[nth] == Part::Witness
        };
        require(voters.count(has_answered) + usize::from(!self.has(Guard::HalfHaveHeard)) >= voters.len() / 2)?;
        state.end_renunciation(nth, process, Part::Free);
        state.voters[process].bound = None;
        Some(())
    }

    /// A copy of the renouncer's disk does that too, as soon as it is started.
    pub(super) fn stand_by(&self, state: &mut State, process: ProcessId) -> Option<()> {
        let news = state.voters[process].news;
        require(news[state.renunciation_of(process)?])?;
        state.stop_renouncing(process);
        let ((custodian, round), own) = (state.voters[process].bound?, state.group.processes[process]);
        state.voters[process].sent = Some(Promise { custodian, round, copy: (own.log, own.commit), news });
        if self.promises == Promises::AtOnce { self.accept(state, process) } else { Some(()) }
    }

    /// Whoever has applied the renouncer's removal forgets it.
    pub(super) fn spread_news(&self, state: &mut State, nth: usize, step: group::Step) {
        let Some(renouncer) = state.renouncer(nth) else { return };
        let pair = match step {
            group::Step::CopyDisk => return state.voters[NEW].news = state.voters[X].news,
            group::Step::Vote { candidate, voter, .. } => [candidate, voter],
            group::Step::Append { coordinator, follower, .. } => [coordinator, follower],
            group::Step::Ask(other) | group::Step::Adopt(other) => [NEW, other],
            group::Step::Commit { coordinator, .. } => [coordinator; 2],
            _ => return,
        };
        let is_told = pair.iter().any(|&it| state.voters[it].news[nth]) && self.has(Guard::NewsTravels);
        for process in pair.into_iter().filter(|&it| member(it) != member(renouncer)) {
            let own = state.group.processes[process];
            let votes_at = |index| {
                self.group.configurations[usize::from(own.log.at(index).configuration)].contains(member(renouncer))
            };
            let is_removed = !votes_at(own.commit) && (0..own.commit).any(votes_at);
            let has_heard = &mut state.voters[process].news[nth];
            *has_heard = (*has_heard || is_told) && !is_removed;
        }
    }

    /// The member whose promise this custodian knows to be renounced.
    pub(super) fn void_at(&self, state: &State, custodian: usize, nth: usize) -> Option<MemberId> {
        let at = &state.custodians[custodian];
        let is_known = at.news_of_best[nth] || at.heard.iter().any(|news| news[nth]);
        state.renounced_at(custodian, nth).filter(|_| is_known && self.has(Guard::Renounced))
    }
}
