//! The ids that the player's clients have used lately, and which request each belongs to.
//!
//! Only the avatar's session record decides who has an id. What is kept here gives a request its key, turns a second
//! claimant away early, and says when an event, which names only an id, can be trusted to answer a request.

use std::collections::BTreeMap;

use protocol::{FREE_IDS, ID_STRIDE};
use wire::{ActionId, Hash, encode};

use super::actions::Asked;
use crate::ClientId;
use crate::cell::{Fingerprint, RequestKey};

/// Several times what a session record holds.
const REMEMBERED: usize = 256;

#[derive(Default)]
pub(super) struct Ids {
    /// The highest that is known to have been used.
    pub last: ActionId,
    /// Until the avatar's own last id is known, one that seems out of reach may be good.
    pub knows_the_avatars: bool,
    taken: BTreeMap<RequestKey, Taken>,
    /// Requests with ids up to this one may be missing from `taken`.
    forgotten: Option<ActionId>,
    /// Differs from run to run, and from request to request.
    seed: ([u8; 8], u64),
}

struct Taken {
    client: ClientId,
    /// False once it has certainly come to nothing.
    may_be_saved: bool,
}

impl Ids {
    pub fn new(seed: [u8; 8]) -> Self {
        Self { seed: (seed, 0), ..Self::default() }
    }

    /// Ids never fall, so one that leapt to the top would leave none for later actions.
    pub fn is_in_reach(&self, id: ActionId) -> bool {
        id.0 < FREE_IDS || id.0 <= self.last.0.saturating_add(ID_STRIDE)
    }

    pub fn key_of(&mut self, client: ClientId, asked: &Asked) -> RequestKey {
        let mut key = RequestKey::new(asked.id, asked.nonce, &asked.action);
        if asked.nonce.is_some() {
            return key;
        }
        let alike = self.under(key.id).filter(|(it, _)| asked.retry && it.fingerprint.digest == key.fingerprint.digest);
        match alike.max_by_key(|(_, taken)| (taken.client == client, taken.may_be_saved)) {
            Some((&first, taken)) if taken.client == client => return first,
            Some((first, taken)) if taken.may_be_saved => key.fingerprint = first.fingerprint,
            _ => {
                self.seed.1 += 1;
                key.fingerprint.sender = Hash::of(&encode(&self.seed)).0.as_chunks().0[0];
            }
        }
        RequestKey { is_any_sender: asked.retry, ..key }
    }

    /// Whether this may be the retry of either of two connections' requests, of which only one can have the id.
    pub fn is_ambiguous(&self, key: RequestKey) -> bool {
        let first_tries = || {
            self.under(key.id).filter(|(it, _)| !it.is_any_sender && it.fingerprint.digest == key.fingerprint.digest)
        };
        let has_a_rival = |one: &Taken| one.may_be_saved && first_tries().any(|(_, other)| other.client != one.client);
        key.is_any_sender && first_tries().any(|(_, taken)| has_a_rival(taken))
    }

    pub fn note(&mut self, key: RequestKey, client: ClientId, may_be_saved: bool) {
        self.last = self.last.max(key.id);
        self.taken.entry(key).or_insert(Taken { client, may_be_saved }).may_be_saved |= may_be_saved;
        if self.taken.len() > REMEMBERED {
            self.forgotten = self.forgotten.max(self.taken.pop_first().map(|(key, _)| key.id));
        }
    }

    pub fn came_to_nothing(&mut self, key: RequestKey) {
        self.taken.entry(key).and_modify(|taken| taken.may_be_saved = false);
    }

    /// Whether this very request may have been sent on before.
    pub fn has_a_past(&self, key: RequestKey) -> bool {
        self.taken.get(&key).is_some_and(|taken| taken.may_be_saved)
    }

    /// Whether another request with the same id has been, or may yet be, saved.
    pub fn has_a_rival(&self, key: RequestKey) -> bool {
        self.under(key.id).any(|(other, taken)| taken.may_be_saved && other.fingerprint != key.fingerprint)
    }

    /// Whether an event with this request's id can be no other's of this run.
    pub fn is_sole(&self, key: RequestKey) -> bool {
        Some(key.id) > self.forgotten && !self.has_a_rival(key)
    }

    fn under(&self, id: ActionId) -> impl Iterator<Item = (&RequestKey, &Taken)> {
        let first = RequestKey { id, fingerprint: Fingerprint::default(), is_any_sender: false };
        self.taken.range(first..).take_while(move |(key, _)| key.id == id)
    }
}
