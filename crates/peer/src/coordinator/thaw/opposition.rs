//! Asking, before a successor is committed, whether the ward still has its voters.
//!
//! A promised log names its own voters, so a liar with two more keys can win a thaw. But no true thaw is won while as many of
//! some configuration as a thaw needs are confirmed and have given no promise (`UNOPPOSED` in `crates/models`). So the custodian
//! asks the peers near the key, and calls the thaw off if it finds so many. They need not commit anything, which a lying
//! coordinator could prevent. Silence opposes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use group::{Configuration, Standing};
use wire::{CellId, Contact, PeerId, Planted, Time};

use super::{ASK_AGAIN, WITNESSES};
use crate::cell::{Round, quorum};
use crate::message::{DepositTalk, Message};
use crate::net::Net;
use crate::sizes::SHED_FLOOR;

/// Time for a handshake, and for each peer to check who asks.
const PATIENCE: Duration = Duration::from_secs(6);
const MAX_ASKED: usize = 2 * overlay::CLOSEST;

type Voters = BTreeSet<PeerId>;

pub(super) struct Opposition {
    /// That of the thaw that was won. A release since then may have freed its voters.
    pub round: Round,
    asked: BTreeMap<PeerId, Asked>,
}

enum Asked {
    Silent {
        peer: Contact,
        next: Time,
        until: Time,
    },
    /// Those among whom it is free to vote, if any.
    Answered(Voters),
}

/// A group under five has no guards, and two stale voters must not be enough for a liar.
fn needed(voters: usize) -> usize {
    quorum(voters.max(SHED_FLOOR), Planted::default())
}

impl Opposition {
    pub fn new(round: Round) -> Self {
        Self { round, asked: BTreeMap::new() }
    }

    pub fn include(&mut self, now: Time, peers: &[Contact]) {
        for &peer in peers {
            if self.asked.len() < MAX_ASKED {
                self.asked.entry(peer.id).or_insert(Asked::Silent { peer, next: now, until: now + PATIENCE });
            }
        }
    }

    pub fn ask(&mut self, net: &mut Net, custodian: CellId, ward: CellId) {
        for asked in self.asked.values_mut() {
            if let Asked::Silent { peer, next, until } = asked
                && (*next..*until).contains(&net.now)
            {
                *next = net.now + ASK_AGAIN;
                net.send(peer, Message::Deposit { ward, custodian, talk: Box::new(DepositTalk::WhoVotes) });
            }
        }
    }

    pub fn on_answer(&mut self, now: Time, from: PeerId, mut named: Vec<Contact>) {
        named.truncate(Configuration::MAX);
        let Some(asked @ Asked::Silent { .. }) = self.asked.get_mut(&from) else { return };
        let voters = Some(Voters::from_iter(named.iter().map(|it| it.id))).filter(|it| it.contains(&from));
        *asked = Asked::Answered(voters.clone().unwrap_or_default());
        // Some voters may lie further from the key than the lookup has reached.
        if voters.is_some_and(|it| self.naming(&it) >= WITNESSES) {
            self.include(now, &named);
        }
    }

    pub fn prevails(&self) -> bool {
        self.answers().any(|voters| self.naming(voters) >= needed(voters.len()))
    }

    /// Whether those who may yet answer could make it prevail.
    pub fn is_open(&self, net: &Net) -> bool {
        let is_awaited = |it: &&Asked| match it {
            Asked::Silent { peer, until, .. } => net.now < *until && net.standing(peer.id) != Standing::Down,
            Asked::Answered(_) => false,
        };
        let awaited = self.asked.values().filter(is_awaited).count();
        awaited >= needed(0) || self.answers().any(|voters| self.naming(voters) + awaited >= needed(voters.len()))
    }

    fn answers(&self) -> impl Iterator<Item = &Voters> {
        self.asked.values().filter_map(|it| match it {
            Asked::Answered(voters) if !voters.is_empty() => Some(voters),
            _ => None,
        })
    }

    fn naming(&self, voters: &Voters) -> usize {
        self.answers().filter(|it| *it == voters).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cell::NOWHERE;

    fn peers(numbers: std::ops::Range<u8>) -> Vec<Contact> {
        numbers.map(|it| Contact::new(PeerId([it; 32]), NOWHERE)).collect()
    }

    #[test]
    fn it_takes_six_of_nine_who_name_the_same_voters_and_are_among_them() {
        let (mut opposition, now) = (Opposition::new(Round::default()), Time(0));
        opposition.include(now, &peers(4..16));
        let mut answer = |from, named| {
            opposition.on_answer(now, PeerId([from; 32]), peers(named));
            opposition.prevails()
        };
        assert_eq!([4, 4, 5, 6, 7, 0, 9].map(|from| answer(from, 0..9)), [false; 7]);
        assert!(!answer(8, 1..10));
        assert_eq!([12, 13, 14].map(|from| answer(from, 12..15)), [false; 3]);
        assert!(answer(1, 0..9));
    }
}
