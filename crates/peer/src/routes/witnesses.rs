//! How a peer first comes to believe that somebody is a voter of a cell.
//!
//! Anybody can say "I host this cell, and these are its voters". Such *testimony* is believed when a second witness
//! names the first. They must be at two addresses, and lie near the cell's key, where its hosts are, and the second
//! must have shown that it is admitted. If either is honest, the first is a voter or has lately been one. `journal/strangers.md` has the alternatives, and
//! `docs/SECURITY.md` the limits.

use std::time::Duration;

use overlay::Key;
use wire::{CellId, Contact, PeerId, Time};

use crate::cell::Signers;
use crate::message::Hint;
use crate::net::Net;

/// Testimony outlasts two lookups and the pause between them.
const HEARD_FOR: Duration = Duration::from_secs(10);
const MAX_WITNESSES: usize = 8;
/// A witness lies within this many times the reach of our own 32 neighbours. Hosts are among the closest 20, so
/// chance alone never puts a whole group outside.
const NEAR: u64 = 4;
/// Lookups that must find nobody to gainsay a lone witness. Between them the cell's parent is asked for its birth, so
/// that a cell that was unborn has real hosts by the second.
const LOOKUPS_UNOPPOSED: u8 = 2;

/// What peers that are not believed have said about one cell.
#[derive(Default)]
pub(super) struct Witnesses {
    heard: Vec<Testimony>,
    lookups: u8,
    /// Once the case is closed, those on whom the witnesses agreed.
    pub signers: Signers,
}

pub(super) struct Testimony {
    pub teller: Contact,
    pub hint: Hint,
    near: bool,
    until: Time,
}

impl Witnesses {
    pub fn has_any_with_a_lineage(&self, net: &Net) -> bool {
        self.heard.iter().any(|witness| net.lineage(witness.teller.id).is_some())
    }

    pub fn has_any_admitted(&self, net: &Net) -> bool {
        self.heard.iter().any(|witness| witness.is_admitted(net))
    }

    /// Takes in a host's own account of its group. Returns all that can now be believed.
    pub fn hear(&mut self, net: &Net, cell: CellId, teller: Contact, hint: Hint) -> Vec<Testimony> {
        let admission = net.world.admission;
        let near = is_near(net, cell, teller.id) && admission.admits(teller.id);
        let new = Testimony { teller, hint, near, until: net.now + HEARD_FOR };
        if net.is_tiny_world() && new.is_admitted(net) {
            self.signers = Signers::agreed_by(&[&new.hint]);
            return vec![new];
        }
        let same = |old: &Testimony| old.teller.id == teller.id || admission.is_one_home(old.teller.addr, teller.addr);
        self.heard.retain(|old| net.now < old.until && !same(old));
        if self.heard.len() == MAX_WITNESSES {
            self.heard.remove(self.heard.iter().position(|old| !old.near || !old.is_admitted(net)).unwrap_or(0));
        }
        self.heard.push(new);
        self.take(|witness, all| {
            let seconds = |other: &Testimony| {
                other.near && other.is_admitted(net) && other.teller != witness.teller && other.names(witness)
            };
            witness.near
                && all.iter().any(seconds)
                && !all.iter().any(|other| other.is_admitted(net) && witness.yields_to(other))
        })
    }

    /// A lookup for the cell has run its whole course. A group of one, or one that the world has just outgrown, has no
    /// two witnesses, and must be able to recruit all the same. Returns those whom nobody has gainsaid for long enough.
    pub fn unopposed(&mut self, net: &Net) -> Vec<Testimony> {
        self.heard.retain(|old| net.now < old.until);
        self.lookups = if self.heard.is_empty() { 0 } else { self.lookups.saturating_add(1) };
        let patient = self.lookups >= LOOKUPS_UNOPPOSED;
        // So must a group whose voters have all been expelled, or its cell would be lost with them.
        let agrees = |other: &Testimony, witness: &Testimony| {
            other.names(witness) || other.yields_to(witness) && witness.is_admitted(net) || !other.is_admitted(net)
        };
        self.take(|witness, all| {
            patient && net.lineage(witness.teller.id).is_some() && all.iter().all(|other| agrees(other, witness))
        })
    }

    /// If any is `sound`, the case is closed.
    fn take(&mut self, sound: impl Fn(&Testimony, &[Testimony]) -> bool) -> Vec<Testimony> {
        let verdicts: Vec<_> = self.heard.iter().map(|witness| sound(witness, &self.heard)).collect();
        if !verdicts.contains(&true) {
            return Vec::new();
        }
        let heard = std::mem::take(self).heard;
        let has_two_near = heard.iter().filter(|it| it.near).count() >= 2;
        let accounts = heard.iter().zip(&verdicts).filter(|&(it, &sound)| sound || it.near || !has_two_near);
        // One who names none of those who are believed has another group in mind.
        let is_of_it = |hint: &&Hint| {
            heard.iter().zip(&verdicts).any(|(it, &sound)| sound && (hint.names(it.teller.id) || it.hint == **hint))
        };
        self.signers = Signers::agreed_by(&Vec::from_iter(accounts.map(|(it, _)| &it.hint).filter(is_of_it)));
        heard.into_iter().zip(verdicts).filter_map(|(witness, sound)| sound.then_some(witness)).collect()
    }
}

impl Testimony {
    fn is_admitted(&self, net: &Net) -> bool {
        net.lineages.is_admitted(self.teller.id)
    }

    /// Those who left without hearing of their removal would otherwise vouch for each other for ever.
    fn yields_to(&self, other: &Self) -> bool {
        // One of a pair is defunct as soon as the other has lost its seat, but that may be taken back.
        let may_go_on = !other.hint.is_defunct() || other.hint.voters.len() <= 2;
        self.hint.is_defunct() && self.hint.config < other.hint.config && may_go_on
    }

    fn names(&self, other: &Self) -> bool {
        self.hint.names(other.teller.id)
    }
}

/// Whether these could be two witnesses, of whom the `second` names the `first`.
pub(crate) fn may_second(net: &Net, cell: CellId, second: Contact, first: Contact) -> bool {
    let admission = net.world.admission;
    let is_fit = |it: Contact| is_near(net, cell, it.id) && admission.admits(it.id) && net.lineages.is_admitted(it.id);
    second.id != first.id && !admission.is_one_home(second.addr, first.addr) && is_fit(second) && is_fit(first)
}

pub(crate) fn is_near(net: &Net, cell: CellId, peer: PeerId) -> bool {
    let distance = net.key(cell).distance(Key::of_peer(peer));
    net.overlay.radius().is_none_or(|radius| distance.0 / NEAR <= radius.0)
}
