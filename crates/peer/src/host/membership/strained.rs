//! What a voter has heard from members that are near their owners' limits.
//!
//! A long entry that most voters ignore is never committed, and nor is any after it. So each says how much more it will
//! take, and the coordinator counts that down. A mere warning came too late: writers can fill a disk between two.

use std::time::Duration;

use group::{Configuration, Standing};
use wire::{PeerId, Time};

use crate::message::OfferTalk;
use crate::net::Net;

/// A member repeats itself every second for as long as it is so.
const HEEDED_FOR: Duration = Duration::from_secs(4);
/// As a coordinator, a member that is retiring or full is a last resort.
pub(in crate::host) const STRAINED_COST: u32 = u32::MAX / 2;

#[derive(Default)]
pub(in crate::host) struct Strained {
    /// Who has asked to be replaced, and when. The latest is last.
    retiring: Vec<(PeerId, Time)>,
    credits: Credits,
}

/// How much more the members of one cell will take. Every voter keeps them, since it may be the next to coordinate.
#[derive(Default)]
pub(in crate::host) struct Credits(Vec<Credit>);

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
            OfferTalk::Room { bytes } => self.credits.hear(now, member, bytes),
            _ => {}
        }
    }

    pub fn last_to_retire(&self) -> Option<(PeerId, Time)> {
        self.retiring.last().copied()
    }

    pub fn has(&self, now: Time, member: PeerId) -> bool {
        self.retiring.iter().any(|&(it, asked)| it == member && now < asked + HEEDED_FOR)
            || self.credits.lacks(now, member, 1)
    }
}

impl Credits {
    pub fn hear(&mut self, now: Time, member: PeerId, bytes: u32) {
        self.0.retain(|credit| now < credit.until && credit.member != member);
        self.0.push(Credit { member, bytes, until: now + HEEDED_FOR });
    }

    pub fn have_lapsed(&self, now: Time) -> bool {
        self.0.iter().all(|credit| now >= credit.until)
    }

    /// Takes room for a costly action, unless too few voters have that much. Silence means room only from one that is up.
    pub fn take_room(&mut self, net: &Net, config: &Configuration, bytes: u32) -> bool {
        let has_room = |voter: PeerId| !self.lacks(net.now, voter, bytes) && net.standing(voter) != Standing::Down;
        let fits = config.voters().filter(|voter| has_room(voter.contact.id)).count() >= config.majority();
        if fits {
            self.0.iter_mut().for_each(|credit| credit.bytes = credit.bytes.saturating_sub(bytes));
        }
        fits
    }

    fn lacks(&self, now: Time, member: PeerId, bytes: u32) -> bool {
        self.0.iter().any(|credit| credit.member == member && now < credit.until && credit.bytes < bytes)
    }
}
