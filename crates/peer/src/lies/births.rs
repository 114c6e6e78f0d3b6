//! A coordinator commits the births of its cell's children, with founders who will never run them.

use group::Group;
use wire::{CellId, Contact, MemberId, PeerId};

use crate::Falsehood::{ForgeFounders, FoundAlone};
use crate::cell::{Command, NOWHERE, Proposal, State, tree};
use crate::env::{Altered, Env};

pub(super) struct Births;

impl Altered for Births {
    fn proposes(&mut self, env: &mut Env, _: &Group, state: &State, proposal: &mut Proposal) {
        for (lie, founder) in [(ForgeFounders, Contact::new(PeerId([1; 32]), NOWHERE)), (FoundAlone, env.net.me)] {
            if !env.may_tell(lie) {
                continue;
            }
            for child in tree::children(&env.net.world, state.id()).map(CellId) {
                if !state.children.contains_key(&child) && env.tells(state.id(), lie) {
                    proposal.commands.push(Command::CreateChild(child, vec![(MemberId(1), founder)]));
                }
            }
        }
    }
}
