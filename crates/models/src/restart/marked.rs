//! A member that has a mark catches up: at any moment [`X`] may take another member's log, in the life that it had, and go
//! on without being confirmed.
//!
//! The group is that of [`Restarts`](super::Restarts), so [`X`] may be the original of a copy that runs too. The real member also waits for
//! a majority's answers and for a poll. Neither is counted on here.

use super::log::MEMBERS;
use super::variant::{Rules, Variant};
use super::{MemberId, ProcessId, Role, State, X};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// It takes only a log that is more up to date than its own.
    BetterLog,
    /// It keeps its life. Without this it begins one that outdoes its copy's, and that nobody has confirmed.
    SameLife,
}

pub type CatchingUp = Variant<Guard>;

/// From this member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUp(MemberId);

impl Rules for CatchingUp {
    type Step = CatchUp;
    const ELECTED: (ProcessId, &'static str) = (X, "the member with the mark is elected");

    fn own_steps(state: &State) -> Vec<CatchUp> {
        (X + 1..MEMBERS).filter(|&member| state.kinds[member] != 0).map(CatchUp).collect()
    }

    fn take(&self, state: &mut State, CatchUp(donor): CatchUp) -> Option<()> {
        if self.without == Some(Guard::SameLife) {
            state.processes[donor].knows_new_life = false;
        }
        let (given, own) = (state.processes[donor], &mut state.processes[X]);
        let is_better = given.log.position() > own.log.position() || self.without == Some(Guard::BetterLog);
        (is_better && given.log.starts_with(&own.committed()) && !given.knows_new_life).then_some(())?;
        (own.role, own.epoch, own.has_voted) = (Role::Follower, own.epoch.max(given.epoch), true);
        (own.log, own.commit) = (given.log, own.commit.max(given.commit));
        state.forget_what_cannot_matter();
        Some(())
    }
}
