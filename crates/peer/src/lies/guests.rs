//! A coordinator fills its group with peers that it has invited itself.

use group::{Change, Group};
use wire::{CellId, Contact, PeerId};

use crate::Falsehood::SeatOwnGuests;
use crate::cell::State;
use crate::env::{Altered, Env};
use crate::message::{Message, OfferTalk};
use crate::sizes::SHED_FLOOR;

pub(super) struct Guests;

fn is_own(env: &Env, peer: PeerId) -> bool {
    env.net.lineage(peer).is_some_and(|it| it.passes_through(env.net.me.id))
}

impl Altered for Guests {
    fn hears(&mut self, env: &mut Env, from: Contact, message: &mut Message) -> bool {
        if let Message::Offer(cell, offer @ OfferTalk::Willing { .. }) = message
            && !is_own(env, from.id)
            && env.tells(*cell, SeatOwnGuests)
        {
            *offer = OfferTalk::Full;
        }
        true
    }

    fn drives(&mut self, env: &mut Env, cell: CellId, group: &mut Group, _: Option<&State>) {
        if !env.may_tell(SeatOwnGuests) || !group.is_established() {
            return;
        }
        let config = group.config();
        let guest = config.members.iter().find(|it| !it.voter && is_own(env, it.contact.id));
        let fellow = config.voters().find(|it| !is_own(env, it.contact.id) && config.voters().count() > SHED_FLOOR);
        let change = fellow.map(|it| Change::Remove(it.id)).or(guest.map(|it| Change::Promote(it.id)));
        if let Some(change) = change.filter(|_| env.tells(cell, SeatOwnGuests)) {
            // Its honest part would take the guests' votes away again.
            group.change_instead(change);
        }
    }
}
