//! Who has a home's two seats in a small world, where a third computer at one address may be all that stays.
//!
//! A member that is away or leaving gives way to a housemate who runs, and any player to an always-on peer. It is removed only
//! when the other has copied the cell, and before that one is admitted, so a home never has three seats.

use group::{Group, Member, Standing};
use link::Stay;
use wire::{CellId, Contact};

use super::votes::loss;
use crate::net::Net;

/// The peers nearest to the cell, and in a small world those too whose housemates keep them out of the routing table.
pub(super) fn peers_at_hand(net: &Net, cell: CellId, count: usize) -> Vec<Contact> {
    let mut peers = net.overlay.closest(net.key(cell), count);
    peers.extend(
        net.overlay.crowded_out().iter().filter(|it| net.is_small_world() && net.standing(it.id) == Standing::Up),
    );
    peers
}

/// Whether the world's rule lets `newcomer` in beside the `recruits`, and the members who would not give way to it.
pub(super) fn can_be_seated(
    net: &Net,
    group: &Group,
    newcomer: Contact,
    recruits: impl Iterator<Item = Contact>,
) -> bool {
    let staying = group.config().members.iter().filter(|member| !gives_way(net, group, member, newcomer));
    net.world.admission.has_room(net.freshen(newcomer), staying.map(|it| net.freshen(it.contact)).chain(recruits))
}

/// The member that has to go before `newcomer` is admitted.
pub(super) fn in_the_way<'a>(net: &Net, group: &'a Group, newcomer: Contact) -> Option<&'a Member> {
    let members = &group.config().members;
    let is_full =
        !net.world.admission.has_room(net.freshen(newcomer), members.iter().map(|it| net.freshen(it.contact)));
    let claim = |it: &&Member| (loss(net, group, it).is_none(), it.voter, net.vitals(it.contact.id).stay);
    members.iter().filter(|member| is_full && gives_way(net, group, member, newcomer)).min_by_key(claim)
}

fn gives_way(net: &Net, group: &Group, member: &Member, newcomer: Contact) -> bool {
    let is_always_on = |peer: Contact| net.vitals(peer.id).stay == Stay::AlwaysOn;
    net.is_small_world()
        && member.id != group.me()
        && net.world.admission.is_one_home(net.freshen(member.contact).addr, net.freshen(newcomer).addr)
        && (loss(net, group, member).is_some() || is_always_on(newcomer) && !is_always_on(member.contact))
}
