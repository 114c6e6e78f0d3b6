//! The seam by which the simulator has a peer run altered code. The code is in `lies`.
//!
//! It is reached only through trait objects that `Peer::set_lies` makes. The shipped program never calls that, so the
//! linker leaves all of it out.

use group::{Group, Output};
use wire::{CellId, Contact};

use super::Env;
use crate::cell::{Proposal, State};
use crate::message::{CellMessage, Message};
use crate::{Falsehood, Falsehoods, Note};

/// One family of lies. Each method is a place where the honest code lets it step in.
pub(crate) trait Altered: Send + Sync {
    /// A message has come, from this peer itself too. Returns whether the honest code gets it.
    fn hears(&mut self, _: &mut Env, _from: Contact, _: &mut Message) -> bool {
        true
    }

    /// As a coordinator, it is about to propose this. `State` is the committed one.
    fn proposes(&mut self, _: &mut Env, _: &Group, _: &State, _: &mut Proposal) {}

    /// As a coordinator, it is about to tell another cell this. Returns whether it does.
    fn tells_cell(&mut self, _: &mut Env, _from: CellId, _: &CellMessage) -> bool {
        true
    }

    /// A replica is about to be driven, in any role. It has a state while it is awake.
    fn drives(&mut self, _: &mut Env, _: CellId, _: &mut Group, _: Option<&State>) {}

    /// A replica is about to send, write and apply these.
    fn carries_out(&mut self, _: &mut Env, _: CellId, _: &Group, _: &mut Vec<Output>) {}

    /// Once a second.
    fn tends(&mut self, _: &mut Env) {}
}

#[derive(Default)]
pub(crate) struct Alterations {
    pub allowed: Falsehoods,
    pub families: Vec<Box<dyn Altered>>,
}

impl Env {
    /// Calls `hook` for each family of lies. An honest peer has none.
    pub fn alter(&mut self, mut hook: impl FnMut(&mut dyn Altered, &mut Self)) {
        if self.alterations.families.is_empty() {
            return;
        }
        let mut families = std::mem::take(&mut self.alterations.families);
        families.iter_mut().for_each(|family| hook(family.as_mut(), self));
        self.alterations.families = families;
    }

    pub fn may_tell(&self, lie: Falsehood) -> bool {
        self.alterations.allowed.has(lie)
    }

    /// Whether this lie is to be told now. If so it is counted, so ask last.
    pub fn tells(&mut self, cell: CellId, lie: Falsehood) -> bool {
        self.may_tell(lie).then(|| self.net.note(Note::Lied { cell, lie })).is_some()
    }
}
