//! What a coordinator has heard from members that are at their owners' limits.

use std::time::Duration;

use group::Roster;
use wire::{PeerId, Time};

use crate::message::OfferTalk;

/// A member repeats itself every second for as long as it is so.
const HEEDED_FOR: Duration = Duration::from_secs(4);
/// As a coordinator, such a member is a last resort.
pub(super) const STRAINED_COST: u32 = u32::MAX / 2;

#[derive(Default)]
pub(super) struct Strained(Vec<Complaint>);

struct Complaint {
    member: PeerId,
    is_brimful: bool,
    until: Time,
}

impl Strained {
    pub fn hear(&mut self, now: Time, member: PeerId, talk: &OfferTalk) {
        let is_brimful = matches!(talk, OfferTalk::Brimful);
        if is_brimful || matches!(talk, OfferTalk::Retiring) {
            self.0.retain(|it| now < it.until && (it.member, it.is_brimful) != (member, is_brimful));
            self.0.push(Complaint { member, is_brimful, until: now + HEEDED_FOR });
        }
    }

    pub fn has(&self, now: Time, member: PeerId) -> bool {
        self.0.iter().any(|it| it.member == member && now < it.until)
    }

    /// Whether too few voters would take a long entry. It would never be committed, and nor would any after it.
    pub fn would_stall(&self, now: Time, roster: &Roster) -> bool {
        let is_brimful = |peer| self.0.iter().any(|it| it.member == peer && it.is_brimful && now < it.until);
        roster.voters().filter(|voter| !is_brimful(voter.contact.id)).count() < roster.majority()
    }
}
