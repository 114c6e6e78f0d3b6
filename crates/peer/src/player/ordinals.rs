//! Numbering the player's actions as they come. A retry keeps the number of its first try, so it cannot land after a later action.

use std::collections::VecDeque;

use wire::ActionId;

use crate::cell::{Ordinal, RequestKey};

/// Several times what a session record holds.
const REMEMBERED: usize = 256;
/// More than a lying coordinator can use up in an evening, by forging a crowd's unsigned actions.
const LEAP: u64 = 1 << 24;

/// A retry without a nonce may come from any sender.
type Name = (ActionId, [u8; 4]);

#[derive(Default)]
pub(super) struct Ordinals {
    last: Ordinal,
    /// The oldest first.
    given: VecDeque<(Name, Ordinal)>,
    /// The highest id and the highest number that `given` has dropped.
    forgotten: Option<(ActionId, Ordinal)>,
}

impl Ordinals {
    pub fn give(&mut self, key: RequestKey, is_retry: bool) -> Ordinal {
        let name = (key.id, key.fingerprint.digest);
        match (self.given.iter().position(|(it, _)| *it == name), self.forgotten) {
            (Some(at), _) if is_retry => return self.given[at].1,
            (Some(at), _) => _ = self.given.remove(at),
            (None, Some((id, ordinal))) if is_retry && key.id <= id => return ordinal,
            (None, _) => {}
        }
        self.last.0 += 1;
        self.given.push_back((name, self.last));
        if self.given.len() > REMEMBERED
            && let Some(((id, _), ordinal)) = self.given.pop_front()
        {
            self.forgotten = Some((self.forgotten.map_or(id, |(highest, _)| highest.max(id)), ordinal));
        }
        self.last
    }

    /// The cell has decided a number that was never given, so the next ones must get beyond that.
    pub fn leap(&mut self) {
        self.last.0 += LEAP;
    }
}
