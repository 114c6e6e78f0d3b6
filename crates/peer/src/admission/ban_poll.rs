//! Finding out whether any peer in reach holds a ruling that this one lacks, before an order that would end it or a backup
//! that would leave it out.

use std::time::Duration;

use wire::{Contact, PeerId, Time};

use crate::net::Net;
use crate::sizes::SMALL_WORLD;

/// Beside the staff, in a world that is not small.
const ASKED: usize = 16;
/// Whoever is silent for this long is taken to be offline. It is time for a handshake and three questions.
const SILENCE: Duration = Duration::from_secs(4);
/// A backup looks at its poll far more often than this. The signer keeps its own pace.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A backup that has not looked at its poll for so long has ended.
const ABANDONED: Duration = Duration::from_secs(15);
/// One who had more, and has been offline for so long, is no longer in reach. A restart takes less.
const GONE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Asker {
    Signer,
    /// It needs the expulsions too. Each has a poll of its own, since no answer from before it began will do.
    Backup(u64),
}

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
    asker: Asker,
    began: Time,
    ask_at: Time,
    asked: Vec<Asked>,
}

/// With its last answers.
struct Asked {
    peer: Contact,
    has_more_rulings: Option<bool>,
    has_more_expulsions: Option<bool>,
    offline_since: Option<Time>,
}

impl Asked {
    fn new(peer: Contact) -> Self {
        Self { peer, has_more_rulings: None, has_more_expulsions: None, offline_since: None }
    }

    fn forget_if_gone(&mut self, net: &Net) {
        self.offline_since = self.offline_since.or(Some(net.now)).filter(|_| !net.is_responsive(self.peer.id));
        if self.offline_since.is_some_and(|since| net.now - since >= GONE) {
            *self = Self::new(self.peer);
        }
    }

    fn has_more(&self, asker: Asker) -> Option<bool> {
        Some(self.has_more_rulings? || asker != Asker::Signer && self.has_more_expulsions?)
    }
}

impl BanPoll {
    pub fn new(net: &mut Net, asker: Asker) -> Self {
        let contacts = net.present();
        let asked = net.rng.choose_multiple(contacts, ASKED).into_iter().map(Asked::new).collect();
        Self { asker, began: net.now, ask_at: net.now, asked }
    }

    /// Who is to be asked now. The staff, `also`, and in a small world everybody, are added as soon as the way to them is known.
    pub fn due(&mut self, net: &Net, also: Option<Contact>) -> Vec<Contact> {
        if self.asker != Asker::Signer && net.now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = net.now + ASK_AGAIN;
        let staff = net.lineages.bans.staff().into_iter().flat_map(|it| it.moderators.iter().chain([&it.founder]));
        let friends = if net.overlay.len() < SMALL_WORLD { net.present() } else { Vec::new() };
        for peer in staff.filter_map(|key| net.links.contact(*key)).chain(also).chain(friends) {
            if peer.id != net.me.id && self.asked.iter().all(|it| it.peer.id != peer.id) {
                self.asked.push(Asked::new(peer));
            }
        }
        // This peer may have heard only now that one is out, and has then stopped listening to it.
        let is_out = |it: &Asked| net.lineage(it.peer.id).is_some_and(|it| net.lineages.is_out(it));
        self.asked.retain(|it| self.asker == Asker::Signer || !is_out(it));
        // An order would end what such a one holds, so the signer gives up instead.
        let is_awaited = |it: &&mut Asked| self.asker != Asker::Signer && it.has_more(self.asker) == Some(true);
        self.asked.iter_mut().filter(is_awaited).for_each(|it| it.forget_if_gone(net));
        self.asked.iter().filter(|it| it.has_more(self.asker) != Some(false)).map(|it| it.peer).collect()
    }

    pub fn on_rulings(&mut self, from: PeerId, has_more: bool) {
        self.asked.iter_mut().filter(|it| it.peer.id == from).for_each(|it| it.has_more_rulings = Some(has_more));
    }

    pub fn on_expulsions(&mut self, from: PeerId, has_more: bool) {
        self.asked.iter_mut().filter(|it| it.peer.id == from).for_each(|it| it.has_more_expulsions = Some(has_more));
    }

    pub fn is_abandoned(&self, now: Time) -> bool {
        self.asker != Asker::Signer && now >= self.ask_at + ABANDONED
    }

    pub fn completeness(&self, net: &Net) -> Completeness {
        let has = |answer| self.asked.iter().any(|it| it.has_more(self.asker) == answer);
        if has(Some(true)) {
            Completeness::Lacking
        } else if net.now - self.began < SILENCE && has(None) {
            Completeness::Unknown
        } else if has(Some(false)) {
            Completeness::Whole
        } else {
            Completeness::Alone
        }
    }
}
