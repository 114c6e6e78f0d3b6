//! What travels with an avatar so that a retry is applied once, actions keep their order, and an old login is fenced, in whichever cell.

use std::net::SocketAddr;

use game::Platform;
use protocol::{Outcome, Refusal};
use serde::{Deserialize, Serialize};
use wire::{ActionId, Bytes, RendezvousPeer, World, encode};

use super::{Fingerprint, Login, Ordinal, RequestKey};

/// An avatar remembers the outcomes of so many of its last actions, and of as many of its highest ids, which are mostly the same.
/// They cross every border with it, at about two dozen bytes each.
pub(crate) const RECORDED_ACTIONS: usize = 40;

/// The purpose under which an earlier release signed some actions.
pub(crate) const SIGNED_ACTION: &str = "driftmoor action";

pub(crate) fn signed_form(world: &World, id: ActionId, action: &[u8]) -> Bytes {
    encode(&(world, id, action))
}

/// Stands for one login of one avatar during one stay in a cell. It is a tenth the size of a key, and it fences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct FencingToken(u64);

impl FencingToken {
    pub fn advance(&mut self) -> Self {
        self.0 = self.0.wrapping_add(1);
        *self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    pub login: Login,
    /// Where a coordinator can reach the player, even one that the player has never heard of.
    pub addr: SocketAddr,
    pub via: Option<RendezvousPeer>,
    pub crossings: u64,
    /// The oldest first. Before [`Platform::Third`] they are in the order of their ids.
    pub(super) recent: Vec<Record>,
    pub(super) limits: Limits,
}

/// What is too late to be applied.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredLimits", into = "StoredLimits")]
pub(super) struct Limits {
    /// Ids up to this one can no longer be told from retries.
    forgotten: Option<ActionId>,
    /// The last action of this login that has been decided.
    pub decided: Ordinal,
}

/// The first two have the bytes of an `Option<ActionId>`, which is what disk format 18 stored.
#[derive(Serialize, Deserialize)]
enum StoredLimits {
    None,
    Forgotten(ActionId),
    Both(Option<ActionId>, Ordinal),
}

impl From<Limits> for StoredLimits {
    fn from(Limits { forgotten, decided }: Limits) -> Self {
        match decided {
            Ordinal(0) => forgotten.map_or(Self::None, Self::Forgotten),
            _ => Self::Both(forgotten, decided),
        }
    }
}

impl From<StoredLimits> for Limits {
    fn from(stored: StoredLimits) -> Self {
        match stored {
            StoredLimits::None => Self::default(),
            StoredLimits::Forgotten(id) => Self { forgotten: Some(id), ..Self::default() },
            StoredLimits::Both(forgotten, decided) => Self { forgotten, decided },
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Record {
    id: ActionId,
    fingerprint: Fingerprint,
    outcome: Outcome,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Recall {
    New,
    Known(Outcome),
}

impl SessionRecord {
    pub fn new(login: Login, addr: SocketAddr) -> Self {
        Self { login, addr, via: None, crossings: 0, recent: Vec::new(), limits: Limits::default() }
    }

    /// The same avatar's, for another run. That numbers its actions anew, unless it is a page that has reconnected.
    pub(super) fn under(&self, login: Login) -> Self {
        let decided = if login.continues(self.login) { self.limits.decided } else { Ordinal(0) };
        Self { login, limits: Limits { decided, ..self.limits }, ..self.clone() }
    }

    pub fn decided(&self) -> Ordinal {
        self.limits.decided
    }

    pub fn last_action(&self) -> ActionId {
        self.recent.iter().map(|record| record.id).max().unwrap_or(ActionId(0))
    }

    pub fn recall(&self, key: RequestKey) -> Recall {
        match self.recent.iter().find(|record| record.id == key.id) {
            Some(record) if key.matches(record.fingerprint) => Recall::Known(record.outcome),
            Some(_) => Recall::Known(Outcome::Refused { why: Refusal::IdTaken }),
            None if Some(key.id) <= self.limits.forgotten => Recall::Known(Outcome::Unknown),
            None => Recall::New,
        }
    }

    pub(super) fn record(&mut self, platform: Platform, key: RequestKey, outcome: Outcome) {
        let record = Record { id: key.id, fingerprint: key.fingerprint, outcome };
        if platform < Platform::Third {
            self.recent.insert(self.recent.partition_point(|it| it.id < key.id), record);
            if self.recent.len() > RECORDED_ACTIONS {
                self.limits.forgotten = Some(self.recent.remove(0).id);
            }
            return;
        }
        self.recent.push(record);
        // An id below a forgotten one is never applied, so the highest stay too.
        for at in (0..self.recent.len().saturating_sub(RECORDED_ACTIONS)).rev() {
            let id = self.recent[at].id;
            if self.recent.iter().filter(|it| it.id > id).count() >= RECORDED_ACTIONS {
                self.recent.remove(at);
                self.limits.forgotten = self.limits.forgotten.max(Some(id));
            }
        }
    }

    /// Only for the planted bug.
    pub(super) fn forget_actions(&mut self) {
        self.recent.drain(..self.recent.len().saturating_sub(1));
        self.limits.forgotten = None;
        self.limits.decided = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use wire::{CellId, Version};

    use super::*;
    use crate::cell::NOWHERE;

    fn say(id: u64, text: &str) -> RequestKey {
        RequestKey::new(ActionId(id), None, &encode(text))
    }

    fn saved(version: u64) -> Outcome {
        Outcome::Saved { cell: CellId(1), version: Version(version) }
    }

    #[test]
    fn a_retry_gets_the_first_outcome_whatever_the_order_of_ids() {
        let mut session = SessionRecord::new(Login::default(), NOWHERE);
        session.record(Platform::Third, say(5, "five"), saved(1));
        assert_eq!(session.recall(say(3, "three")), Recall::New);
        session.record(Platform::Third, say(3, "three"), saved(2));

        assert_eq!(session.recall(say(5, "five")), Recall::Known(saved(1)));
        assert_eq!(session.recall(say(3, "three")), Recall::Known(saved(2)));
        assert_eq!(session.recall(say(3, "other")), Recall::Known(Outcome::Refused { why: Refusal::IdTaken }));
    }

    #[test]
    fn an_action_too_old_to_remember_is_unknown_and_never_new() {
        let mut session = SessionRecord::new(Login::default(), NOWHERE);
        for id in 0..=RECORDED_ACTIONS as u64 {
            session.record(Platform::Third, say(id, "hello"), saved(id));
        }
        assert_eq!(session.recall(say(0, "hello")), Recall::Known(Outcome::Unknown));
        assert_eq!(session.recall(say(1, "hello")), Recall::Known(saved(1)));
    }

    #[test]
    fn each_of_the_last_actions_and_of_the_highest_ids_is_remembered_and_none_is_ever_new_again() {
        for seed in 0..50 {
            let (mut session, mut rng) = (SessionRecord::new(Login::default(), NOWHERE), wire::Rng::with_seed(seed));
            let (mut clients, mut done) = ([0, 1000, 2000].map(|first| first + rng.u64(..900)), Vec::new());
            for version in 0..600 {
                // Each takes a long turn, or they take turns at random.
                let client = if seed % 2 == 0 { 2 - version as usize / 70 % 3 } else { rng.usize(..3) };
                clients[client] += 1;
                let id = clients[client];
                if session.recall(say(id, "hello")) == Recall::New {
                    session.record(Platform::Third, say(id, "hello"), saved(version));
                    done.push((id, version));
                }
                for (age, &(id, version)) in done.iter().rev().enumerate().take(2 * RECORDED_ACTIONS) {
                    let is_high = || done.iter().filter(|it| it.0 > id).count() < RECORDED_ACTIONS;
                    let expected = if age < RECORDED_ACTIONS || is_high() { saved(version) } else { Outcome::Unknown };
                    assert_eq!(session.recall(say(id, "hello")), Recall::Known(expected), "{id}, with seed {seed}");
                }
                assert!(session.recent.len() <= 2 * RECORDED_ACTIONS);
            }
        }
    }
}
