//! A hidden peer's choice of the open peers through which strangers can call it.
//!
//! They are the ones nearest its own key. That spreads the work evenly, most of them are its partners anyway, and it
//! makes the same choice again after a restart, so that the contacts which others remember stay good.

use group::Standing;
use link::Condition;
use overlay::Key;
use wire::{PeerId, Reach};

use super::Net;

/// One is named in the contact. The others are ready for when it leaves.
const HELD: usize = 3;

#[derive(Default)]
pub(crate) struct RendezvousPeers {
    /// Partners all, in the order in which they were chosen.
    held: Vec<PeerId>,
}

impl RendezvousPeers {
    pub fn includes(&self, peer: PeerId) -> bool {
        self.held.contains(&peer)
    }

    pub fn tend(&mut self, net: &mut Net) {
        let is_hidden = net.links.own_vitals().reach.is_hidden();
        let unfit: Vec<_> = self.held.extract_if(.., |&mut peer| !is_hidden || !may_serve(net, peer)).collect();
        unfit.into_iter().for_each(|peer| net.release(peer));
        if is_hidden && self.held.len() < HELD {
            for contact in net.overlay.closest(Key::of_peer(net.me.id), usize::MAX) {
                if self.held.len() < HELD
                    && contact.via.is_none()
                    && !self.includes(contact.id)
                    && may_serve(net, contact.id)
                {
                    net.hold(contact);
                    self.held.push(contact.id);
                }
            }
        }
        // One that does not know yet whether it is open is better than none.
        let named = net.me.via.map(|via| via.id);
        let heard = self.held.iter().filter(|&&peer| net.links.heard(peer));
        let best = heard.min_by_key(|&&peer| {
            let vitals = net.vitals(peer);
            (vitals.reach != Reach::Open, vitals.is_strained(), named != Some(peer))
        });
        let via = best.and_then(|&peer| net.links.contact(peer));
        net.links.set_rendezvous_peer(net.now, via.map(Into::into));
    }
}

fn may_serve(net: &Net, peer: PeerId) -> bool {
    let vitals = net.vitals(peer);
    net.standing(peer) != Standing::Down
        && vitals.condition == Condition::Well
        && !vitals.reach.is_hidden()
        && net.links.is_direct(peer)
}
