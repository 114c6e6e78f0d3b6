//! The player's own part in a crossing: having a connection to the other side open, and asking there directly.

use game::Direction;
use wire::{ActionId, CellId, Contact, PeerId};

use crate::env::Env;
use crate::message::{CellRequest, Message};

/// The coordinators around the last cell in which the player has stayed a while.
#[derive(Default)]
pub(super) struct Surroundings(Vec<(CellId, Contact)>);

impl Surroundings {
    /// `teller` repeats this often enough to keep the connections open.
    pub fn learn(&mut self, env: &mut Env, teller: PeerId, mut coordinators: Vec<(CellId, Contact)>) {
        coordinators.truncate(Direction::ALL.len());
        if env.routes.tellers.may_add(&env.net, teller, coordinators.iter().map(|(_, it)| it)) {
            for (_, coordinator) in &coordinators {
                env.net.show_lineage(link::Class::Lookup, coordinator);
                env.net.check(*coordinator);
            }
            self.0 = coordinators;
        }
    }

    /// The action `id`, which leads from the one cell to the other, has just been sent.
    pub fn approach(&self, env: &mut Env, from: CellId, to: CellId, id: ActionId) {
        let told = self.0.iter().find(|(cell, _)| *cell == to).map(|&(_, coordinator)| coordinator);
        if let Some(coordinator) = told.or(env.routes.coordinator(to)) {
            env.net.send(&coordinator, Message::Request(to, CellRequest::Approach { from, id }));
        }
    }
}
