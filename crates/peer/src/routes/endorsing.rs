//! Asking a follower for its [`Endorsement`] of another cell's signers, and giving one.
//!
//! A coordinator asks as soon as a traveller is offered, or a neighbour greets it, so the answer is mostly there before the delivery.

use std::time::Duration;

use group::{Configuration, ExportCertificate, Standing};
use wire::{CellId, Contact, PeerId, Time};

use super::{INTEREST, Routes};
use crate::cell::Endorsement;
use crate::message::{Hint, Message, VettingTalk};
use crate::net::Net;
use crate::sizes::SHED_FLOOR;

/// Time for a follower to hear two witnesses nearby, and less than a source takes to repeat itself.
const ASK_AGAIN: Duration = Duration::from_millis(400);
/// One that has not answered by then may never. A source repeats itself too seldom for the rest to be tried one by one.
const ASK_ALL: Duration = Duration::from_secs(2);
/// For one source. A peer may coordinate several cells that hear from it.
const MAX_KEPT: usize = 3;
/// Each makes the follower dial strangers on a coordinator's word. For one coordinator, and for all.
const MAX_OWED: (usize, usize) = (8, 64);

/// At a coordinator.
#[derive(Default)]
pub(super) struct Endorsements {
    kept: Vec<Endorsement>,
    /// For which cell a follower was lately asked, and when.
    asked: Vec<(CellId, PeerId, Time)>,
}

/// At a follower that is hearing the witnesses of `source`.
pub(super) struct Owed {
    pub source: CellId,
    cell: CellId,
    to: Contact,
    until: Time,
}

fn is_fellow(net: &Net, config: &Configuration, peer: PeerId) -> bool {
    peer != net.me.id && config.on_peer(peer).is_some_and(|it| it.voter)
}

/// A crowd's first voters may have thin lines, which hearing witnesses would fill.
fn draw_by_room<'a>(net: &mut Net, followers: &'a [Contact]) -> Option<&'a Contact> {
    let room = |vitals: link::Vitals| if vitals.is_strained() { 1 } else { u64::from(vitals.spare_kbit).max(2) };
    let rooms = Vec::from_iter(followers.iter().map(|it| room(net.vitals(it.id))));
    let mut lot = net.rng.choice(0..rooms.iter().sum::<u64>() as usize)? as u64;
    for (follower, room) in followers.iter().zip(rooms) {
        if lot < room {
            return Some(follower);
        }
        lot -= room;
    }
    None
}

/// Whether the word of these peers and our own is enough in each of these configurations.
pub(crate) fn vouch_with_us(net: &Net, configs: &[Configuration], peers: impl IntoIterator<Item = PeerId>) -> bool {
    let votes = |peer| configs.iter().all(|config| config.on_peer(peer).is_some_and(|it| it.voter));
    configs.iter().all(|config| config.voters().count() < SHED_FLOOR)
        || votes(net.me.id) && peers.into_iter().any(|peer| peer != net.me.id && votes(peer))
}

impl Routes {
    /// What the followers need in order to take this certificate: `Some(None)` if nothing, and `None` if that is not at hand.
    /// They may go by any of these `configs`.
    pub fn endorsement(
        &self,
        net: &Net,
        configs: &[Configuration],
        source: CellId,
        certificate: &ExportCertificate,
    ) -> Option<Option<Endorsement>> {
        if vouch_with_us(net, configs, certificate.signers()) {
            return Some(None);
        }
        let mut kept = self.routes.get(&source)?.endorsements.as_ref()?.kept.iter();
        kept.find(|it| vouch_with_us(net, configs, [it.by]) && it.signers.cover(certificate)).cloned().map(Some)
    }

    /// Whether a certificate from `source` would probably have to wait for one.
    pub fn lacks_endorsement(&self, net: &Net, config: &Configuration, source: CellId) -> bool {
        let Some(route) = self.routes.get(&source) else { return false };
        let strangers = route.hint.voters.iter().filter(|it| !is_fellow(net, config, it.id)).count();
        let mut kept = route.endorsements.iter().flat_map(|it| &it.kept);
        config.voters().count() >= SHED_FLOOR
            && strangers >= route.hint.majority()
            && !kept.any(|it| is_fellow(net, config, it.by) && it.signers.are_current(&route.hint))
    }

    /// Asks one follower that has not just been asked: the nearest `in_haste`, and otherwise any that has room. If an arrival
    /// waits and the nearest stay silent, it asks all the others.
    pub fn seek_endorsement(
        &mut self,
        net: &mut Net,
        (cell, config): (CellId, &Configuration),
        source: CellId,
        signers: Vec<PeerId>,
        in_haste: bool,
    ) {
        let route = self.route(net, source);
        let Endorsements { kept, asked } = &mut **route.endorsements.get_or_insert_default();
        asked.retain(|&(.., at)| net.now - at < INTEREST);
        if asked.iter().any(|&(of, _, at)| of == cell && net.now - at < ASK_AGAIN) {
            return;
        }
        let is_free = |it: &Contact| {
            it.id != net.me.id
                && net.standing(it.id) == Standing::Up
                && asked.iter().all(|was| (was.0, was.1) != (cell, it.id))
        };
        let free = Vec::from_iter(config.voters().map(|it| it.contact).filter(is_free));
        let nearest = free.iter().min_by_key(|it| net.links.rtt(it.id).unwrap_or(Duration::MAX));
        let is_overdue = asked
            .iter()
            .any(|&(of, who, at)| of == cell && net.now - at >= ASK_ALL && kept.iter().all(|it| it.by != who));
        let chosen = match in_haste {
            true if is_overdue && !signers.is_empty() => Vec::from_iter(&free),
            true => Vec::from_iter(nearest),
            false => Vec::from_iter(draw_by_room(net, &free)),
        };
        for follower in chosen {
            asked.push((cell, follower.id, net.now));
            let talk = VettingTalk::Endorse { source, hint: Box::new(route.hint.clone()), signers: signers.clone() };
            net.send(follower, Message::Vetting(cell, talk));
        }
    }

    pub fn on_endorsed(&mut self, net: &Net, from: PeerId, source: CellId, endorsement: Endorsement) {
        if let Some(Endorsements { kept, asked }) =
            self.routes.get_mut(&source).and_then(|route| route.endorsements.as_deref_mut())
            && endorsement.by == from
            && asked.iter().any(|it| it.1 == from)
            && endorsement.is_genuine(&net.world, source)
        {
            kept.retain(|it| it.by != from);
            kept.truncate(MAX_KEPT - 1);
            kept.insert(0, endorsement);
        }
    }

    /// The coordinator's `hint` only says whom to ask, and the `signers` whether what we know is too old.
    pub fn on_endorse(
        &mut self,
        net: &mut Net,
        (cell, to): (CellId, Contact),
        source: CellId,
        mut hint: Hint,
        signers: &[PeerId],
    ) {
        self.owed.retain(|it| net.now < it.until && (it.source, it.cell) != (source, cell));
        if self.owed.iter().filter(|it| it.to.id == to.id).count() >= MAX_OWED.0 || self.owed.len() >= MAX_OWED.1 {
            return;
        }
        self.owed.push(Owed { source, cell, to, until: net.now + INTEREST });
        hint.tidy();
        let known = &self.route(net, source).signers;
        let suffices = match signers {
            [] => known.are_current(&hint),
            _ => known.count(signers.iter().copied()) >= known.needed(),
        };
        if suffices {
            return self.send_endorsements(net, source);
        }
        if self.vouched(net.now, source).is_none() {
            let route = self.route(net, source);
            (route.hint, route.teller) = (hint.into_hearsay(), Some(to.id));
        }
        self.seek_signers(net, source, None);
    }

    /// The signers of `source` are as well known as they will be.
    pub(super) fn send_endorsements(&mut self, net: &mut Net, source: CellId) {
        let Some(route) = self.routes.get(&source) else { return };
        for Owed { cell, to, .. } in self.owed.extract_if(.., |it| it.source == source) {
            let endorsement = Endorsement::new(&net.identity, &net.world, source, route.signers.clone());
            net.send(&to, Message::Vetting(cell, VettingTalk::Endorsed(source, Box::new(endorsement))));
        }
    }
}
