//! Showing a successor's staff what the old world had decided, and renewing what they choose.

use std::time::Duration;

use protocol::LeftRuling;
use wire::{Contact, Hash, Order, PeerId, Set, Time, encode, encoded_len};

use crate::message::{BanTalk, LeftPart, MAX_EXPULSION_BYTES, Message};
use crate::succession::{LeftBehind, Missing};
use crate::{Edit, Peer};

const SHOW_EVERY: Duration = Duration::from_secs(5);
/// With the longest order they fit one message.
const PAGES_AT_ONCE: usize = 12;

pub(super) struct OldRulings {
    all: LeftBehind,
    /// The parts that each of the staff has confirmed, by their hashes. Zero stands for the order.
    shown: Set<(PeerId, u64)>,
    /// Who was last sent which.
    sent: Option<(PeerId, Vec<u64>)>,
    show_at: Time,
}

impl OldRulings {
    pub fn new(all: LeftBehind) -> Self {
        Self { all, shown: Set::default(), sent: None, show_at: Time(0) }
    }
}

impl Peer {
    /// A round of chores.
    pub(super) fn show_left_behind(&mut self) {
        let (net, old) = (&mut self.env.net, &mut self.old_rulings);
        if net.world.ancestor.is_none() || net.now < old.show_at {
            return;
        }
        let mut staff = Vec::from_iter(net.lineages.known().map(|it| it.peer()));
        staff.retain(|&it| net.lineages.bans.authority_of(&net.world, it).is_some() && net.is_responsive(it));
        let Some(to) = net.rng.choice(staff).and_then(|it| net.links.contact(it)) else { return };
        old.show_at = net.now + SHOW_EVERY;
        let missing = old.all.missing(net);
        if missing.is_empty() {
            return;
        }
        let is_new = |id: u64| !old.shown.contains(&(to.id, id));
        let pages = old.all.lacking_pages(net).filter(|(id, _)| is_new(*id)).take(PAGES_AT_ONCE);
        let (mut ids, pages): (Vec<_>, Vec<_>) = pages.map(|(id, page)| (id, page.clone())).unzip();
        let mut expulsions = Vec::new();
        for it in missing.into_iter().filter(|_| pages.is_empty()) {
            let Missing::Expulsion(expulsion, stamp) = it else { continue };
            for part in [expulsion].into_iter().chain(stamp) {
                let id = Hash::of(&encode(&part)).short();
                if is_new(id) && encoded_len(&expulsions) + encoded_len(&part) <= MAX_EXPULSION_BYTES {
                    ids.push(id);
                    expulsions.push(*part);
                }
            }
        }
        ids.extend(Some(0).filter(|&it| is_new(it)));
        if !ids.is_empty() {
            let part = LeftPart { order: old.all.order().cloned().map(Box::new), pages, expulsions };
            net.send(&to, Message::Bans(BanTalk::LeftBehind(Box::new(part))));
            old.sent = Some((to.id, ids));
        }
    }

    pub(super) fn on_left_behind(&mut self, from: Contact, part: LeftPart) {
        if self.env.net.world.ancestor.is_none() || !self.is_moderator() {
            return;
        }
        if self.old_rulings.all.merge(&self.env.net.world, part) {
            let (key, record) = self.old_rulings.all.record();
            self.env.disk.edit(Edit::Put(key, record));
        }
        self.env.net.send(&from, Message::Bans(BanTalk::Noted));
    }

    pub(super) fn on_left_behind_noted(&mut self, from: PeerId) {
        if let Some((_, ids)) = self.old_rulings.sent.take_if(|(to, _)| *to == from) {
            self.old_rulings.shown.extend(ids.into_iter().map(|id| (from, id)));
        }
    }

    pub(super) fn left_behind(&self) -> Vec<LeftRuling> {
        self.old_rulings.all.missing(&self.env.net).iter().map(Missing::describe).collect()
    }

    /// Those on these `keys`, or else all.
    fn chosen(&self, keys: Option<&[String]>) -> Vec<Missing> {
        let mut missing = self.old_rulings.all.missing(&self.env.net);
        if let Some(keys) = keys {
            let keys = Set::from_iter(keys);
            missing.retain(|it| keys.contains(&it.describe().key));
        }
        missing
    }

    /// The old world's last order, if it had made this key the founder, and that is among the chosen.
    pub(super) fn own_takeover(&self, keys: Option<&[String]>) -> Option<Box<Order>> {
        match self.chosen(keys).into_iter().next()? {
            Missing::Takeover(order) if order.staff().founder == self.env.net.me.id => Some(order),
            _ => None,
        }
    }

    /// Bans and lifts become this moderator's own. An expulsion stays its signer's, since it counts by that one's place.
    pub(super) fn renew(&mut self, keys: Option<&[String]>) -> Result<(), String> {
        let (me, bans) = (self.env.net.me, &self.env.net.lineages.bans);
        let (mut rulings, mut expulsions) = (Vec::new(), Vec::new());
        for missing in self.chosen(keys) {
            match missing {
                Missing::Takeover(_) => {}
                Missing::Ruling(key, ruling, _) => rulings.extend(bans.replace(me.id, key, ruling)),
                Missing::Expulsion(expulsion, stamp) => {
                    expulsions.extend([expulsion].into_iter().chain(stamp).map(|it| *it));
                }
            }
        }
        if rulings.is_empty() && expulsions.is_empty() {
            return Err("nothing was renewed: `driftmoor bans` lists nothing of that which is yours to renew".into());
        }
        if !rulings.is_empty() {
            self.sign_rulings(rulings)?;
        }
        self.publish_expulsions(expulsions);
        Ok(())
    }
}
