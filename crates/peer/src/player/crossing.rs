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
            for (_, coordinator) in coordinators.iter().filter(|(_, it)| it.id != teller) {
                env.net.show_lineage(link::Class::Lookup, coordinator);
                env.net.check(*coordinator);
            }
            self.0 = coordinators;
        }
    }

    /// The action `id`, which leads from the one cell to the other, has just been sent.
    pub fn approach(&self, env: &mut Env, from: CellId, to: CellId, id: ActionId) {
        if env.routes.is_crowded(env.net.now, to) {
            return;
        }
        let told = self.0.iter().find(|(cell, _)| *cell == to).map(|&(_, coordinator)| coordinator);
        let Some(coordinator) = told.or(env.routes.coordinator(to)) else {
            env.routes.head_for(&env.net, to);
            return env.routes.search(&mut env.net, to);
        };
        let followers = followers_at_hand(env, to, coordinator.id);
        let tell = followers.as_ref().and(env.routes.coordinator(from)).map(|it| it.id);
        let approach = Message::Request(to, CellRequest::Approach { from, id, tell });
        env.routes.name_go_betweens(&mut env.net, to);
        call_ahead(env, Some(coordinator));
        env.net.send(&coordinator, approach.clone());
        followers.iter().flatten().for_each(|follower| env.net.send_if_easy(follower, approach.clone()));
    }
}

/// The coordinator of a cell that the player is bound for would call only once it has the offer, and a crowd's not at all.
pub(super) fn call_ahead(env: &mut Env, coordinator: Option<Contact>) {
    if let Some(coordinator) = coordinator.filter(|it| !env.net.links.is_warm(env.net.now, it.id)) {
        env.net.check(coordinator);
    }
}

/// Those of a cell who need no handshake, as after a recent stay, if they and the coordinator are a majority.
fn followers_at_hand(env: &Env, cell: CellId, coordinator: PeerId) -> Option<Vec<Contact>> {
    let (net, hint) = (&env.net, env.routes.vouched(env.net.now, cell)?);
    let is_at_hand = |it: &Contact| it.id != coordinator && net.contact_at_hand(it.id).is_some();
    let followers = Vec::from_iter(hint.voters.iter().copied().filter(is_at_hand));
    (followers.len() + 1 >= hint.majority()).then_some(followers)
}
