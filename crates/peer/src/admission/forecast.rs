//! Whom some expulsions put out of the world, and who plays on by another invite.
//!
//! An expulsion takes a place in the tree of invites, and a key may have several. The lineage that it last showed this peer
//! does not tell, for it may have moved since. So every maker's home cell is asked, from the founder down.
//! The cells know which places a key has. Only its own peer, or its page, knows which it uses, and whether it has begun to join by an
//! invite that has yet to record it, so that is asked too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use protocol::{Expellee, Forecast, Guest, Invitation};
use wire::{Branch, Lineage, PeerId, Time};

use crate::lineages::Lineages;
use crate::message::{AdmissionTalk, Message};
use crate::net::Net;

/// Each takes a lookup, and an entry in its home cell's log.
const MAX_MAKERS: usize = 1000;
/// Each may take a handshake.
const MAX_QUESTIONED: usize = 64;
/// Longer than a handshake and a round trip take.
const SHOW_WITHIN: Duration = Duration::from_secs(2);

/// Through the tree of invites.
pub(crate) struct Walk {
    targets: Vec<Expellee>,
    unasked: VecDeque<PeerId>,
    asked: BTreeSet<PeerId>,
    /// The makers whose home cells have answered.
    answered: BTreeSet<PeerId>,
    /// Each with its maker.
    invites: Vec<(Lineage, Invitation)>,
    /// The peers and pages that were asked which of its places their key uses, each with that key and when.
    questioned: BTreeMap<PeerId, (PeerId, Time)>,
    /// Those of them that have shown a lineage since.
    shown: BTreeSet<PeerId>,
}

impl Walk {
    /// It begins with all the makers that are known already, so that silent cells are waited for together.
    pub fn new(lineages: &Lineages, targets: Vec<Expellee>) -> Self {
        let known = lineages.all().flat_map(Lineage::ancestry);
        let (founder, others): (Vec<_>, Vec<_>) = known.partition(|it| it.inviter().is_none());
        let others = BTreeSet::from_iter(others.into_iter().map(Lineage::peer));
        let founder = founder.first().map(|it| it.peer());
        Self {
            unasked: targets.iter().map(|it| it.maker).chain(founder).chain(others).collect(),
            targets,
            asked: BTreeSet::new(),
            answered: BTreeSet::new(),
            invites: Vec::new(),
            questioned: BTreeMap::new(),
            shown: BTreeSet::new(),
        }
    }

    /// It is taken to be asked now.
    pub fn next_maker(&mut self) -> Option<PeerId> {
        if self.asked.len() >= MAX_MAKERS {
            return None;
        }
        std::iter::from_fn(|| self.unasked.pop_front()).find(|maker| self.asked.insert(*maker))
    }

    pub fn note_answer(&mut self, maker: PeerId) {
        self.answered.insert(maker);
    }

    pub fn note_invite(&mut self, maker: Lineage, mut invite: Invitation) {
        for peer in
            self.targets.iter().filter(|it| invite.is_public && it.invite == invite.id).filter_map(|it| it.guest)
        {
            if invite.guests.iter().all(|it| it.peer != peer) {
                invite.guests.push(Guest { peer, name: None, expelled_by: None, has_moved: None });
            }
        }
        let is_maker_taken = takes_lineage(&self.targets, &maker);
        for guest in &invite.guests {
            if is_maker_taken || takes(&self.targets, invite.id, guest.peer) {
                // Ahead of the rest, for which there may be no time.
                self.unasked.push_front(guest.peer);
            } else {
                self.unasked.push_back(guest.peer);
            }
        }
        self.invites.push((maker, invite));
    }

    /// Returns whether the walk had asked for it.
    pub fn note_shown(&mut self, peer: PeerId) -> bool {
        self.questioned.contains_key(&peer) && self.shown.insert(peer)
    }

    /// Asks those who lose a place which they use. Returns whether an answer is still awaited.
    pub fn question(&mut self, net: &mut Net) -> bool {
        let Forecast { uncertain, unconfirmed, .. } = self.forecast(&net.lineages);
        for Guest { peer, .. } in uncertain.into_iter().chain(unconfirmed) {
            for contact in Vec::from_iter(net.links.contact(peer).into_iter().chain(net.links.visitors_of(peer))) {
                if self.questioned.len() < MAX_QUESTIONED && !self.questioned.contains_key(&contact.id) {
                    self.questioned.insert(contact.id, (peer, net.now));
                    net.send(&contact, Message::Admission(AdmissionTalk::Who));
                }
            }
        }
        self.questioned.iter().any(|(peer, &(_, at))| !self.shown.contains(peer) && net.now - at < SHOW_WITHIN)
    }

    /// The places to which `Peer::follow` goes once the targets are expelled, or has gone.
    fn followed(&self, lineages: &Lineages) -> Vec<Expellee> {
        let Some(me) = lineages.own.as_ref().map(Lineage::peer) else { return Vec::new() };
        let place = |peer| {
            let shown = lineages.of(peer).filter(|it| !takes_lineage(&self.targets, it))?;
            let maker = shown.inviter().filter(|it| it.passes_through(me))?.peer();
            let is_open = lineages.expulsions.expeller(shown).is_none_or(|by| by == me);
            is_open.then_some(Expellee { maker, invite: shown.branch()?, guest: Some(shown.peer()) })
        };
        let guests = BTreeSet::from_iter(self.targets.iter().filter_map(|it| it.guest));
        let mut followed = Vec::new();
        for place in guests.into_iter().flat_map(|guest| lineages.peers_of(guest)).filter_map(place) {
            if !followed.contains(&place) {
                followed.push(place);
            }
        }
        followed
    }

    pub fn forecast(&self, lineages: &Lineages) -> Forecast {
        let followed = self.followed(lineages);
        let targets = [&self.targets[..], &followed].concat();
        let (mut losers, mut with_a_place_left) = (Vec::new(), BTreeSet::new());
        for (maker, invite) in &self.invites {
            let is_maker_taken = takes_lineage(&targets, maker);
            for guest in &invite.guests {
                if is_maker_taken || takes(&targets, invite.id, guest.peer) {
                    losers.push(guest);
                } else if guest.expelled_by.is_none() {
                    with_a_place_left.insert(guest.peer);
                }
            }
        }
        let own = lineages.own.as_ref();
        // Whoever is below this peer could push out an expulsion that it has signed, so that one is worth repeating.
        let is_final = |by| own.is_some_and(|own| own.passes_through(by));
        let is_complete = self.asked.iter().chain(&self.unasked).all(|maker| self.answered.contains(maker))
            && self.invites.iter().all(|(_, it)| !it.is_public);
        // An expulsion bars the key that it names from the older invites below its signer, and all are below the founder.
        let is_barred =
            |peer| own.is_some_and(|own| own.inviter().is_none()) && targets.iter().any(|it| it.guest == Some(peer));
        let mut forecast = Forecast { followed, is_complete, ..Forecast::default() };
        for guest @ &Guest { peer, .. } in losers {
            let is_last_shown_left = lineages.in_use_by(peer).any(|it| !takes_lineage(&targets, it));
            // The founder cannot move.
            let is_founder =
                own.is_some_and(|own| own.ancestry().any(|it| it.inviter().is_none() && it.peer() == peer));
            let is_known =
                self.shown.iter().any(|it| self.questioned[it].0 == peer) || own.is_some_and(|own| own.peer() == peer);
            let has_another = is_last_shown_left || with_a_place_left.contains(&peer);
            let name_in = |list: &mut Vec<Guest>| {
                if list.iter().all(|it| it.peer != peer) {
                    list.push(guest.clone());
                }
            };
            if is_founder || is_known && is_last_shown_left {
                name_in(&mut forecast.staying);
            } else if has_another && !is_known {
                name_in(&mut forecast.uncertain);
            } else {
                (is_complete && !is_known && !is_barred(peer)).then(|| name_in(&mut forecast.unconfirmed));
                has_another.then(|| name_in(&mut forecast.may_return));
                (!guest.expelled_by.is_some_and(is_final)).then(|| name_in(&mut forecast.gone));
            }
        }
        forecast
    }
}

fn takes(targets: &[Expellee], invite: Branch, guest: PeerId) -> bool {
    targets.iter().any(|it| it.invite == invite && it.guest.is_none_or(|it| it == guest))
}

fn takes_lineage(targets: &[Expellee], lineage: &Lineage) -> bool {
    lineage.ancestry().any(|it| it.branch().is_some_and(|by| takes(targets, by, it.peer())))
}
