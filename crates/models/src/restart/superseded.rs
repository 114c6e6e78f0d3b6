//! [`X`] is one of two voters, and hears that a copy of its disk has begun a later life. It begins a later one still, and goes
//! on if the other voter's log is no better than its own, even where no copy could be confirmed.
//!
//! The group is that of [`Restarts`](super::Restarts), in scenes of two members. The copy then has to ask afresh.

use super::variant::{Rules, Variant};
use super::{MemberId, Members, NEW, ProcessId, Role, State, X};

const OTHER: MemberId = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    NothingNew,
}

pub type Superseded = Variant<Guard>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GoOn;

impl Rules for Superseded {
    type Step = GoOn;
    const ELECTED: (ProcessId, &'static str) = (X, "the original is elected");

    fn own_steps(state: &State) -> Vec<GoOn> {
        Vec::from_iter(state.processes[OTHER].knows_new_life.then_some(GoOn))
    }

    fn take(&self, state: &mut State, _: GoOn) -> Option<()> {
        let [own, other, copy] = state.processes.get_disjoint_mut([X, OTHER, NEW]).ok()?;
        (other.log.position() <= own.log.position() || self.without == Some(Guard::NothingNew)).then_some(())?;
        (own.role, own.epoch, own.has_voted) = (Role::Follower, own.epoch.max(other.epoch), true);
        // What the copy has said is void, as any former life's is.
        other.knows_new_life = false;
        self.group.learn_of_new_life(other);
        other.knows_new_life = false;
        // One that votes alone need never hear of it.
        if !copy.takes_part() || self.group.voters(copy).len() > 1 {
            copy.role = Role::Unconfirmed { accepted: Members::default(), best: (0, 0), epoch: 0 };
        }
        state.forget_what_cannot_matter();
        Some(())
    }
}
