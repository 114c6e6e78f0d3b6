//! What is known of one maker's invites, from its home cell and from the lineages that this peer has been shown.

use std::collections::BTreeMap;

use protocol::{Guest, Invitation, Rejection};
use wire::{Branch, Lineage, PeerId, Terms};

use crate::cell::{Listing, Maker, Recorded};
use crate::env::Env;
use crate::friends::Friends;
use crate::net::Net;

/// Of a public link's unlisted guests, a list names so many whom this peer has met. Clients ask each one's home in turn.
const MAX_MET: usize = 64;

/// One invite, from its cell or from the lineages of its guests.
pub(super) struct Found<'a> {
    pub maker: Lineage,
    pub key: PeerId,
    pub guests: Vec<PeerId>,
    pub recorded: Option<&'a Recorded>,
    pub is_full: bool,
}

impl Found<'_> {
    /// Then anybody may be its guest.
    pub fn is_public(&self) -> bool {
        self.recorded.is_some_and(Recorded::is_public)
    }
}

pub(super) fn find<'a>(net: &Net, maker: PeerId, listing: Option<&'a Listing>) -> BTreeMap<Branch, Found<'a>> {
    let mut found = BTreeMap::new();
    for Maker { lineage, invites } in listing.iter().flat_map(|it| &it.makers) {
        let Some(maker) = lineage.verify(&net.world) else { continue };
        for recorded in invites {
            let (key, guests) = (recorded.stub.grant.key, recorded.guests.iter().map(|(guest, _)| *guest).collect());
            let is_full = listing.is_some_and(|it| it.full.contains(&recorded.stub.code));
            let invite = Found { maker: maker.clone(), key, guests, recorded: Some(recorded), is_full };
            found.insert(maker.branch_of(key), invite);
        }
    }
    // This also brings to light any guest that has signed for itself.
    for guest in net.lineages.all().flat_map(Lineage::ancestry) {
        if let Some((inviter, key)) = guest.inviter().filter(|it| it.peer() == maker).zip(guest.invite_key()) {
            let unrecorded =
                || Found { maker: inviter.clone(), key, guests: Vec::new(), recorded: None, is_full: false };
            let invite = found.entry(inviter.branch_of(key)).or_insert_with(unrecorded);
            let is_enough =
                invite.recorded.is_some_and(|it| it.is_public() && invite.guests.len() >= it.guests.len() + MAX_MET);
            if !is_enough && !invite.guests.contains(&guest.peer()) {
                invite.guests.push(guest.peer());
            }
        }
    }
    found
}

pub(super) fn describe(
    env: &Env,
    friends: &Friends,
    id: Branch,
    Found { maker, guests, recorded, is_full, .. }: Found,
) -> Invitation {
    let (net, expulsions) = (&env.net, &env.net.lineages.expulsions);
    let above = expulsions.expeller(&maker);
    let guest = |peer| {
        let came_as = recorded.and_then(|it| it.guests.iter().find(|(guest, _)| *guest == peer)).map(|it| plain(&it.1));
        let name = friends.get(peer).name.or(came_as).filter(|name| !name.is_empty());
        let has_moved = net.lineages.of(peer).map(|_| net.lineages.in_use_by(peer).any(|it| it.branch() != Some(id)));
        Guest { peer, name, expelled_by: expulsions.expeller_of_guest(&maker, id, peer), has_moved }
    };
    let Terms { uses, expires, label } = recorded.map(|it| it.stub.terms.clone()).unwrap_or_default();
    let met = || net.lineages.all().flat_map(Lineage::ancestry).find(|it| it.branch() == Some(id));
    let granted = recorded.and_then(|it| maker.screening_of(&it.stub.grant));
    let screening = granted.or_else(|| met().map(Lineage::screening)).unwrap_or_default();
    let closed = (above.is_some() || expulsions.closes(id)).then_some(Rejection::Expelled);
    Invitation {
        id,
        maker: maker.peer(),
        code: recorded.map(|it| it.stub.code),
        label: plain(&label),
        uses,
        expires,
        screening,
        closed: closed
            .or(recorded.and_then(|it| it.rejection(net.date().as_secs())))
            .or(is_full.then_some(Rejection::Full)),
        is_public: recorded.is_some_and(Recorded::is_public),
        guests: guests.into_iter().map(guest).collect(),
        is_below_you: maker.passes_through(net.me.id),
    }
}

/// Labels and applicants' names are no actions, so no rule has looked at them.
fn plain(text: &str) -> String {
    text.replace(|c| !wire::printable(c), "")
}
