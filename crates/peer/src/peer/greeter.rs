//! Showing a newcomer the way: to this peer's player, and to the cells that it is about to look for.

use std::time::Duration;

use wire::{CellId, Contact, Time};

use super::Peer;
use crate::cell::tree;
use crate::env::Env;
use crate::message::{Answer, CellRequest, Greeting};

/// A public link's maker is asked by everybody, and nearly all of them start elsewhere. Each who is told the way to its cell
/// calls that cell's coordinator, so one that has yet to be admitted is told only after a lull this long.
const BETWEEN_STRANGERS: Duration = Duration::from_millis(500);
/// Any more find the way themselves.
const MAX_WAITING: usize = 8;

#[derive(Default)]
pub(crate) struct Greeter {
    next_stranger: Time,
    /// For the way to this peer's home, which it is looking up.
    waiting: Vec<Contact>,
}

impl Greeter {
    pub fn on_routed(&mut self, Env { net, routes, .. }: &mut Env, cell: CellId) {
        if !self.waiting.is_empty() && cell == tree::home_of(&net.world, net.me.id) {
            std::mem::take(&mut self.waiting).iter().for_each(|it| _ = routes.give_directions(net, cell, it));
        }
    }
}

impl Peer {
    pub(super) fn greet_newcomer(&mut self, newcomer: Contact, invited_to: CellId, sought: Option<CellId>) {
        let (Env { net, routes, feeds, .. }, greeter) = (&mut self.env, &mut self.greeter);
        let cell = self.player.cell().unwrap_or(invited_to);
        let is_told = net.lineages.is_admitted(newcomer.id)
            || net.now >= std::mem::replace(&mut greeter.next_stranger, net.now + BETWEEN_STRANGERS);
        let in_sight = feeds.replicated_view(cell).filter(|_| self.player.is_in_play());
        let greeting = Greeting {
            hint: routes.hint(cell).filter(|_| is_told).cloned().unwrap_or_default(),
            players: in_sight.map_or(0, |it| it.view.population() as u32),
            has_met_the_unborn: routes.has_missed_any,
        };
        net.show_lineage(link::Class::Event, &newcomer);
        net.answer(&newcomer, cell, Answer::Beside(greeting));
        // Only a guest of ours seeks our home. Among a few, all sessions are open anyway.
        let is_guest = sought == Some(tree::home_of(&net.world, net.me.id));
        if is_guest && is_told && in_sight.is_some() && !routes.is_in_a_crowd() && !net.is_small_world() {
            routes.request(net, cell, CellRequest::Invited(tree::home_of(&net.world, net.player_at(newcomer.id))));
        }
        // With a whole routing table it is found a hop sooner than the newcomer can.
        if let Some(cell) = sought
            && !routes.give_directions(net, cell, &newcomer)
            && cell == tree::home_of(&net.world, net.me.id)
            && greeter.waiting.len() < MAX_WAITING
            && net.asker.is_none()
        {
            greeter.waiting.push(newcomer);
            routes.warm(net, cell);
        }
    }

    /// A cell that all newcomers want is known to those who came before them, which spares its hosts most of their lookups.
    pub(super) fn direct_newcomer(&mut self, asker: Contact, cell: CellId) {
        let Env { net, routes, .. } = &mut self.env;
        if net.lineage(asker.id).is_none() && routes.vouched(net.now, cell).is_some() && !net.is_backed_up()
        // The asker would hear witnesses at once.
        && !routes.is_crowded(net.now, cell)
        {
            routes.give_directions(net, cell, &asker);
        }
    }
}
