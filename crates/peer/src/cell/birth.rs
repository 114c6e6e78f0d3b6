//! A birth that proves its founders: each is an invited peer, and has signed for the seat that it keeps.

use group::{Configuration, Era};
use serde::{Deserialize, Serialize};
use wire::{CellId, Chain, Contact, Identity, MemberId, Signature, World, encode};

use super::{Child, Fact, Setting, State, tree};
use crate::sizes::GROUP_SIZE;

const PURPOSE: &str = "driftmoor founder's seat";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Birth {
    pub child: CellId,
    pub founders: Vec<Founder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Founder {
    pub seat: MemberId,
    pub contact: Contact,
    pub signature: Signature,
    pub lineage: Chain,
}

impl Founder {
    pub fn sign(identity: &Identity, world: &World, child: CellId, seat: MemberId) -> Signature {
        identity.sign(PURPOSE, &encode(&(world, child, seat)))
    }

    pub fn is_genuine(&self, world: &World, child: CellId) -> bool {
        self.contact.id.signed(PURPOSE, &encode(&(world, child, self.seat)), &self.signature)
            && self.lineage.verify(world).is_some_and(|it| it.peer() == self.contact.id)
    }
}

impl Birth {
    pub fn voters(&self) -> Vec<(MemberId, Contact)> {
        self.founders.iter().map(|it| (it.seat, it.contact)).collect()
    }

    pub fn is_genuine(&self, world: &World) -> bool {
        self.founders.len() <= GROUP_SIZE
            && Configuration::of_voters(&self.voters()).is_sound()
            && self.founders.iter().all(|it| it.is_genuine(world, self.child))
    }
}

impl State {
    pub fn wants_proven_founders(&self) -> bool {
        self.game.cell().platform() >= game::Platform::Second
    }

    pub(super) fn create_child(&mut self, setting: &mut Setting, child: CellId, founders: Vec<(MemberId, Contact)>) {
        if tree::parent(child) == Some(self.id()) && !self.children.contains_key(&child) {
            self.children.insert(child, Child { era: Era::of(setting.epoch), founders });
            setting.out.facts.push(Fact::ChildCreated(child));
        }
    }
}
