//! A hidden peer's choice of the open peers through which strangers can call it.
//!
//! They are the ones nearest its own key. That spreads the work evenly, most of them are its partners anyway, and it
//! makes the same choice again after a restart, so that the contacts which others remember stay good.
//!
//! But every first call goes through the one that is named, and so does all else until the pair has found a better way. So where
//! those are far away or on thin lines, it holds one more, which is near.

use std::time::Duration;

use group::Standing;
use link::Condition;
use overlay::Key;
use wire::{Contact, PeerId, Reach, Time};

use super::Net;

/// One is named in the contact. The others are ready for when it leaves.
const HELD: usize = 3;
/// Naming another costs a lookup and a word to every partner, so it must save this much of a round trip. Those that are within
/// half of it of the best count as near, or a whole region would choose the same one.
const WORTH_A_CHANGE: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// One that has been named for its cost is kept this long. Its line may be busy for a moment, and then so would the next one's be.
const KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct RendezvousPeers {
    /// Partners all, in the order in which they were chosen.
    held: Vec<PeerId>,
    /// The one of them that was chosen for being near.
    near: Option<PeerId>,
    next_look: Time,
    /// A visitor's, which is the only one that it needs.
    pub door: Option<Contact>,
}

impl RendezvousPeers {
    pub fn includes(&self, peer: PeerId) -> bool {
        self.held.contains(&peer)
    }

    pub fn tend(&mut self, net: &mut Net) {
        let reach = net.links.own_vitals().reach;
        if let Some(door) = self.door.or(net.links.own_door()) {
            return self.hold_only(net, door, reach.is_hidden());
        }
        // After a restart others call by the contact that they remember, before we have found out whether we still need it.
        // Among a few, all are partners anyway.
        let is_hidden = reach.is_hidden();
        let may_be_hidden = is_hidden || reach == Reach::Unknown && !net.is_small_world();
        let unfit: Vec<_> = self.held.extract_if(.., |&mut peer| !may_be_hidden || !may_serve(net, peer)).collect();
        if self.near.take_if(|near| unfit.contains(near)).is_some() {
            self.next_look = net.now;
        }
        unfit.into_iter().for_each(|peer| net.release(peer));
        let wanted = HELD + usize::from(self.near.is_some());
        if may_be_hidden && self.held.len() < wanted {
            for contact in net.overlay.closest(Key::of_peer(net.me.id), usize::MAX) {
                if self.held.len() < wanted
                    && contact.via.is_none()
                    && !self.includes(contact.id)
                    && may_serve(net, contact.id)
                {
                    net.hold(contact);
                    self.held.push(contact.id);
                }
            }
        }
        let is_looking = is_hidden && net.now >= self.next_look;
        if is_looking {
            self.next_look = net.now + LOOK_EVERY;
            self.hold_a_nearer(net);
        }
        // One that does not know yet whether it is open is better than none.
        let named = net.me.via.map(|via| via.id);
        let heard = self.held.iter().filter(|&&peer| is_hidden && net.links.heard(peer));
        let best = heard.min_by_key(|&&peer| {
            let is_change = named != Some(peer);
            let cost = net.links.forwarding_cost(peer).map(|cost| cost + WORTH_A_CHANGE * u32::from(is_change));
            (net.vitals(peer).reach != Reach::Open, is_change && !is_looking, cost.unwrap_or(Duration::MAX))
        });
        if is_looking && named.is_some_and(|named| self.includes(named) && best != Some(&named)) {
            self.next_look = net.now + KEPT_FOR;
        }
        let via = best.and_then(|&peer| net.links.contact(peer));
        net.links.set_rendezvous_peer(net.now, via.map(Into::into));
    }

    fn hold_only(&mut self, net: &mut Net, door: Contact, is_hidden: bool) {
        let wanted = Vec::from_iter(is_hidden.then_some(door.id));
        if self.held != wanted {
            if is_hidden {
                net.hold(door);
            }
            for peer in std::mem::replace(&mut self.held, wanted) {
                net.release(peer);
            }
            self.near = None;
        }
        net.links.set_rendezvous_peer(net.now, is_hidden.then(|| door.into()));
    }

    fn hold_a_nearer(&mut self, net: &mut Net) -> Option<()> {
        let to_beat = net.links.forwarding_cost(net.me.via?.id)?.checked_sub(WORTH_A_CHANGE)?;
        let better = net.links.forwarders(net.now).filter(|(it, cost)| *cost < to_beat && may_serve(net, it.id));
        let better = Vec::from_iter(better);
        // Such a one is about to be named.
        better.iter().all(|(it, _)| !self.includes(it.id)).then_some(())?;
        let (least, key) = (better.iter().map(|(_, cost)| *cost).min()?, Key::of_peer(net.me.id));
        let near = better.into_iter().filter(|(_, cost)| *cost <= least + WORTH_A_CHANGE / 2);
        let (chosen, _) = near.min_by_key(|(it, _)| key.distance(Key::of_peer(it.id)))?;
        net.hold(chosen);
        self.held.push(chosen.id);
        let former = self.near.replace(chosen.id)?;
        self.held.retain(|&peer| peer != former);
        net.release(former);
        Some(())
    }
}

fn may_serve(net: &Net, peer: PeerId) -> bool {
    let vitals = net.vitals(peer);
    net.standing(peer) != Standing::Down
        && vitals.condition == Condition::Well
        && !vitals.reach.is_hidden()
        && net.links.is_direct(peer)
        && !net.lineages.is_expelled(peer)
}
