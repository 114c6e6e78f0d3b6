//! A destination's answer to a crossing: whether it can commit, and has room.
//!
//! The player asks, if it has a connection open, and so does the source, whose offer comes a trip later. No avatar's safety
//! rests on the answer. It only keeps a player from departing for a cell that is frozen or full.
//!
//! Where sessions are open, the player asks the followers as well, and each tells the source that it is fit. That takes two trips for four.
//! Otherwise they send the source their receipts for the reservation, which takes three.

use std::time::Duration;

use group::{Group, Standing};
use wire::{ActionId, CellId, Contact, PlayerId};

use super::{Coordinator, Desk, Repeatable};
use crate::cell::{Command, MAX_PRESENT};
use crate::disk::Waiter;
use crate::env::Env;
use crate::message::{CellMessage, CellRequest, Hint, Message, PlayerAt};
use crate::sizes::CROWD;

/// A commit is believed for about as long as another would take. Five seconds saved two trips of most crossings, but let players
/// depart for a cell whose voters had just died unnoticed: see `journal/shorter-crossings.md`.
const PROVEN_FOR: Duration = Duration::from_millis(80);

/// A voter of `cell` tells the source's coordinator so, once its disk has shown that it works.
pub(crate) fn say_fit(
    env: &mut Env,
    group: &Group,
    cell: CellId,
    (source, asker): (CellId, Contact),
    (player, id): (PlayerId, ActionId),
    rules: Option<u16>,
) {
    let Some(coordinator) = group.coordinator() else { return };
    let hint = Hint::of_coordinator(group.epoch(), env.net.freshen(coordinator));
    let body = CellMessage::Fit { player, id, config: group.config().index, rules };
    let fit = Message::Request(source, CellRequest::FromCell { from: cell, hint, body });
    env.disk.test_and_wait(Waiter::Send(asker, Box::new(fit)));
}

impl Coordinator {
    /// The reservation and the call to the traveller then overlap the source's handshake.
    pub(super) fn on_relayed(
        &mut self,
        desk: &mut Desk,
        member: Contact,
        (source, hint): (CellId, Hint),
        traveller: PlayerAt,
        id: ActionId,
    ) {
        let player = traveller.peer;
        if desk.group.config().on_peer(member.id).is_some()
            && desk.env.net.world.contains(source)
            && desk.env.routes.tellers.may_add(&desk.env.net, member.id, [&player].into_iter())
            && self.admits(desk, player.id, member.id)
        {
            desk.env.routes.learn(&mut desk.env.net, source, member, hint.into_hearsay());
            self.await_call(desk, player);
            desk.env.net.check(player);
            self.reserve(desk, traveller, source, id, 0);
        }
    }

    /// The player's own word that it has asked `source` to let it cross.
    pub(super) fn on_approach(&mut self, desk: &mut Desk, player: Contact, source: CellId, id: ActionId) {
        if let Some(asker) = desk.env.routes.coordinator(source)
            && self.admits(desk, player.id, asker.id)
        {
            let traveller = PlayerAt::new(desk.env.net.player_at(player.id), player);
            // The reservation follows all the same, since too few of the others may be able to tell the source.
            if self.seems_fit(desk) {
                let rules = Some(desk.state.rules_version());
                say_fit(desk.env, desk.group, self.cell, (source, asker), (traveller.player(), id), rules);
            }
            self.reserve(desk, traveller, source, id, 0);
        }
    }

    pub(super) fn reserve(&mut self, desk: &mut Desk, traveller: PlayerAt, from: CellId, id: ActionId, rules: u16) {
        let player = traveller.player();
        if rules <= desk.state.rules_version() && self.can_answer_from_memory(desk) {
            self.answer_crossing(desk, player, from, id, true);
        } else if self.under_way.insert(Repeatable::Reservation(player)) {
            self.introduce(desk, traveller.peer);
            // Most soon go back, and that coordinator then needs our voters' signatures.
            if let Some(there) = desk.env.routes.vouched(desk.env.net.now, from).and_then(|it| it.coordinator) {
                self.introduce(desk, there);
            }
            self.submit(desk.env.net.now, Command::Reserve { player, from, id });
        }
    }

    pub(super) fn answer_crossing(&self, desk: &mut Desk, player: PlayerId, from: CellId, id: ActionId, room: bool) {
        let (rules, is_crowded) = (desk.state.rules_version(), self.is_crowded());
        self.send_to_cell(desk, from, CellMessage::Reserved { player, id, room, rules, is_crowded });
    }

    fn is_crowded(&self) -> bool {
        self.audience.len() >= CROWD || self.is_in_a_rush()
    }

    /// A traveller calls as soon as it knows whom. A quiet cell calls it too, in case that is quicker.
    pub(super) fn await_call(&self, desk: &mut Desk, traveller: Contact) {
        if self.is_crowded() {
            desk.env.net.links.expect_call(desk.env.net.now, traveller.id);
        }
    }

    fn can_answer_from_memory(&self, desk: &Desk) -> bool {
        self.committed_at.is_some_and(|at| desk.env.net.now - at < PROVEN_FOR) && self.seems_fit(desk)
    }

    /// Whether the cell has room and could commit, unless voters have only just died.
    fn seems_fit(&self, desk: &Desk) -> bool {
        let (net, group) = (&desk.env.net, &*desk.group);
        group.is_open()
            && group.config().voters().all(|it| net.standing(it.contact.id) == Standing::Up && !group.is_vacant(it.id))
            && group.config().voters().filter(|it| group.keeps_up(net.now, it.id)).count() >= group.config().majority()
            // Those who have been answered so are watchers already.
            && self.audience.len() < MAX_PRESENT / 2
    }
}
