//! Which founders' keys have been stolen. That follows from the staff and the rulings alone, so a restart changes nothing.
//!
//! The order says it of the first key. A later one is *marked* by the founder's undo of its bans, which each heir adopts.
//! A stolen key's ban spares its guests. Its expulsions are void for good, since the thief could date them as it liked.

use wire::PeerId;

use super::{Bans, prefix};
use crate::cell::RulingKind::{Ban, Undo};
use crate::message::{KeyPrefix, Ruling};

impl Bans {
    pub fn stolen_keys(&self) -> Vec<KeyPrefix> {
        let Some(staff) = &self.staff else { return Vec::new() };
        let first_key = prefix(staff.first_key);
        let counts = |by: PeerId| by == staff.founder || self.outgoing.contains(&by) && self.lacks_copies();
        let marks = self.marks().filter(|&(key, by, _)| key != first_key && counts(by));
        marks.map(|(key, ..)| key).chain(staff.is_first_key_stolen.then_some(first_key)).collect()
    }

    pub fn is_stolen(&self, key: PeerId) -> bool {
        self.stolen_keys().contains(&prefix(key))
    }

    /// Each with its key and its signer.
    fn marks(&self) -> impl Iterator<Item = (KeyPrefix, PeerId, Ruling)> {
        let undos =
            self.called_stolen.iter().filter_map(|&(key, by)| Some((key, by, self.signed_by(by, (key, Undo))?)));
        undos.filter(|(.., undo)| undo.until == Ruling::UNDO_OF_BANS)
    }

    /// What `heir` is to sign as it takes over from `founder`, to take back the marks and bans of its own outranked takeover.
    /// They would count again with its office.
    pub fn withdraw_marks(&self, heir: PeerId, founder: PeerId, is_stolen: bool) -> Vec<(KeyPrefix, Ruling)> {
        let mut stolen = self.stolen_keys();
        stolen.extend(is_stolen.then_some(prefix(founder)));
        let mut rulings = Vec::new();
        for (key, _, mark) in self.marks().filter(|(key, by, _)| *by == heir && !stolen.contains(key)) {
            rulings.push((key, Ruling { date: mark.date.saturating_add(1), until: Ruling::UNDO_WITHDRAWN }));
            // Unlike a lift, a ban that has ended overrules nobody else's.
            let adopted =
                self.signed_by(founder, (key, Ban)).filter(|it| !is_stolen && it.date >= self.overruled_before(key));
            rulings.extend(self.decide(heir, key, adopted.map_or(0, |it| it.until).max(Ruling::FIRST_DATE)));
        }
        rulings
    }
}
