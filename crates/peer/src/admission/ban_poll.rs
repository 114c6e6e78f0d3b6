//! Finding out whether any peer in reach holds a ruling that this one lacks, before an order that would end it.

use std::time::Duration;

use wire::{Contact, PeerId, Time};

use crate::net::Net;
use crate::sizes::SMALL_WORLD;

/// Beside the staff, in a world that is not small.
const ASKED: usize = 16;
/// Whoever is silent for this long is taken to be offline. It is time for a handshake and three questions.
const SILENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Completeness {
    /// Some answers may still come.
    Unknown,
    Lacking,
    /// Nobody has answered.
    Alone,
    Whole,
}

pub(super) struct BanPoll {
    began: Time,
    /// Each with whether it had more, at its last answer.
    asked: Vec<(Contact, Option<bool>)>,
}

impl BanPoll {
    pub fn new(net: &mut Net) -> Self {
        let contacts = net.present();
        let asked = net.rng.choose_multiple(contacts, ASKED).into_iter().map(|it| (it, None)).collect();
        Self { began: net.now, asked }
    }

    /// Who is to be asked now. The staff, `also`, and in a small world everybody, are added as soon as the way to them is known.
    pub fn undecided(&mut self, net: &Net, also: Option<Contact>) -> Vec<Contact> {
        let staff = net.lineages.bans.staff().into_iter().flat_map(|it| it.moderators.iter().chain([&it.founder]));
        let friends = if net.overlay.len() < SMALL_WORLD { net.present() } else { Vec::new() };
        for peer in staff.filter_map(|key| net.links.contact(*key)).chain(also).chain(friends) {
            if peer.id != net.me.id && self.asked.iter().all(|(it, _)| it.id != peer.id) {
                self.asked.push((peer, None));
            }
        }
        self.asked.iter().filter(|(_, has_more)| *has_more != Some(false)).map(|(peer, _)| *peer).collect()
    }

    pub fn on_answer(&mut self, from: PeerId, has_more: bool) {
        self.asked.iter_mut().filter(|(it, _)| it.id == from).for_each(|(_, answer)| *answer = Some(has_more));
    }

    pub fn completeness(&self, net: &Net) -> Completeness {
        let has = |answer| self.asked.iter().any(|(_, it)| *it == Some(answer));
        if has(true) {
            Completeness::Lacking
        } else if net.now - self.began < SILENCE && self.asked.iter().any(|(_, answer)| answer.is_none()) {
            Completeness::Unknown
        } else if has(false) {
            Completeness::Whole
        } else {
            Completeness::Alone
        }
    }
}
