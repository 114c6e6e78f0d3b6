//! Third peers who are known to be in touch with a stranger, such as the other voters of a cell that it coordinates.
//!
//! Where the direct way fails, any partner of ours could forward, but it would have to dial the stranger first. A crowd's
//! coordinator gets hundreds of such *scouts* just when its handshakes are late. A *go-between* costs it nothing.

use std::collections::VecDeque;

use wire::{Contact, PeerId, Time};

use crate::Links;
use crate::transport::IDLE;

/// More strangers than a peer calls at once.
const MAX_STRANGERS: usize = 16;
/// For each. If both fail, the fault may be ours, and a partner is the better help.
const TRIED: usize = 2;

/// The oldest first, each with when it is forgotten.
#[derive(Default)]
pub struct GoBetweens(VecDeque<(Time, PeerId, Vec<Contact>)>);

impl GoBetweens {
    fn of(&mut self, now: Time, stranger: PeerId) -> Option<&mut Vec<Contact>> {
        self.0.iter_mut().find(|it| it.1 == stranger && now < it.0).map(|it| &mut it.2)
    }

    pub fn first(&mut self, now: Time, stranger: PeerId) -> Option<Contact> {
        self.of(now, stranger)?.first().copied()
    }

    /// One that no probe has tried yet.
    pub fn take(&mut self, now: Time, stranger: PeerId) -> Option<Contact> {
        self.of(now, stranger)?.pop()
    }
}

impl Links {
    /// `stranger` is about to be spoken to, and these have sessions with it.
    pub fn suggest_go_betweens(&mut self, now: Time, stranger: PeerId, partners: &[Contact]) {
        if stranger == self.me || self.is_warm(now, stranger) || self.go_betweens.of(now, stranger).is_some() {
            return;
        }
        let is_fit = |it: &Contact| it.via.is_none() && it.id != stranger && it.id != self.me;
        let mut chosen = Vec::from_iter(partners.iter().copied().filter(is_fit));
        if chosen.is_empty() {
            return;
        }
        self.rng.shuffle(&mut chosen);
        chosen.truncate(TRIED);
        chosen.shrink_to_fit();
        let GoBetweens(known) = &mut self.go_betweens;
        known.retain(|it| now < it.0);
        if known.len() == MAX_STRANGERS {
            known.pop_front();
        }
        known.push_back((now + IDLE, stranger, chosen));
    }
}
