//! What travels with an avatar so that a retry is applied once, actions keep their order, and an old login is fenced, in whichever cell.

use std::net::SocketAddr;

use protocol::{Outcome, Refusal};
use serde::{Deserialize, Serialize};
use wire::{ActionId, Bytes, RendezvousPeer, World, encode};

use super::{Fingerprint, Login, Ordinal, RequestKey};

/// How many outcomes an avatar remembers. They cross every border with it, at about two dozen bytes each.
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
    /// In the order of their ids.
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
        self.recent.last().map_or(ActionId(0), |record| record.id)
    }

    pub fn recall(&self, key: RequestKey) -> Recall {
        match self.recent.binary_search_by_key(&key.id, |record| record.id).map(|at| &self.recent[at]) {
            Ok(record) if key.matches(record.fingerprint) => Recall::Known(record.outcome),
            Ok(_) => Recall::Known(Outcome::Refused { why: Refusal::IdTaken }),
            Err(_) if Some(key.id) <= self.limits.forgotten => Recall::Known(Outcome::Unknown),
            Err(_) => Recall::New,
        }
    }

    pub(super) fn record(&mut self, RequestKey { id, fingerprint, .. }: RequestKey, outcome: Outcome) {
        let at = self.recent.partition_point(|record| record.id < id);
        self.recent.insert(at, Record { id, fingerprint, outcome });
        if self.recent.len() > RECORDED_ACTIONS {
            self.limits.forgotten = Some(self.recent.remove(0).id);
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
        session.record(say(5, "five"), saved(1));
        assert_eq!(session.recall(say(3, "three")), Recall::New);
        session.record(say(3, "three"), saved(2));

        assert_eq!(session.recall(say(5, "five")), Recall::Known(saved(1)));
        assert_eq!(session.recall(say(3, "three")), Recall::Known(saved(2)));
        assert_eq!(session.recall(say(3, "other")), Recall::Known(Outcome::Refused { why: Refusal::IdTaken }));
    }

    #[test]
    fn an_action_too_old_to_remember_is_unknown_and_never_new() {
        let mut session = SessionRecord::new(Login::default(), NOWHERE);
        for id in 0..=RECORDED_ACTIONS as u64 {
            session.record(say(id, "hello"), saved(id));
        }
        assert_eq!(session.recall(say(0, "hello")), Recall::Known(Outcome::Unknown));
        assert_eq!(session.recall(say(1, "hello")), Recall::Known(saved(1)));
    }
}
