//! What a coordinator has heard from members that are near their owners' limits.
//!
//! A long entry that most voters ignore is never committed, and nor is any after it. So each says how much more it will
//! take, and the coordinator counts that down. A mere warning came too late: writers can fill a disk between two.

use std::time::Duration;

use group::Roster;
use wire::{PeerId, Time};

use crate::message::OfferTalk;

/// A member repeats itself every second for as long as it is so.
const HEEDED_FOR: Duration = Duration::from_secs(4);
/// As a coordinator, a member that is retiring or full is a last resort.
pub(super) const STRAINED_COST: u32 = u32::MAX / 2;

#[derive(Default)]
pub(super) struct Strained {
    /// Who has asked to be replaced, and when. The latest is last.
    retiring: Vec<(PeerId, Time)>,
    credits: Vec<Credit>,
}

struct Credit {
    member: PeerId,
    bytes: u32,
    until: Time,
}

impl Strained {
    pub fn hear(&mut self, now: Time, member: PeerId, talk: &OfferTalk) {
        match *talk {
            OfferTalk::Retiring => {
                self.retiring.retain(|&(other, asked)| now < asked + HEEDED_FOR && other != member);
                self.retiring.push((member, now));
            }
            OfferTalk::Room { bytes } => {
                self.credits.retain(|credit| now < credit.until && credit.member != member);
                self.credits.push(Credit { member, bytes, until: now + HEEDED_FOR });
            }
            _ => {}
        }
    }

    pub fn last_to_retire(&self) -> Option<(PeerId, Time)> {
        self.retiring.last().copied()
    }

    pub fn has(&self, now: Time, member: PeerId) -> bool {
        self.retiring.iter().any(|&(it, asked)| it == member && now < asked + HEEDED_FOR) || self.lacks(now, member, 1)
    }

    /// Takes room for a long action, unless too few voters have that much.
    pub fn take_room(&mut self, now: Time, roster: &Roster, bytes: u32) -> bool {
        let fits =
            roster.voters().filter(|voter| !self.lacks(now, voter.contact.id, bytes)).count() >= roster.majority();
        if fits {
            self.credits.iter_mut().for_each(|credit| credit.bytes = credit.bytes.saturating_sub(bytes));
        }
        fits
    }

    fn lacks(&self, now: Time, member: PeerId, bytes: u32) -> bool {
        self.credits.iter().any(|credit| credit.member == member && now < credit.until && credit.bytes < bytes)
    }
}
