//! Numbering the player's actions as they come. A retry keeps the number of its first try, so it cannot land after a later action.

use std::collections::VecDeque;

use wire::ActionId;

use crate::cell::{Ordinal, RequestKey};

/// Several times what a session record holds.
const REMEMBERED: usize = 256;
/// Minutes of hasty play by a client whose ids have gaps.
const MAX_RUNS: usize = 4096;
/// More than a lying coordinator can use up in an evening, by forging a crowd's unsigned actions.
const LEAP: u64 = 1 << 24;

/// A retry without a nonce may come from any sender.
type Name = (ActionId, [u8; 4]);

#[derive(Default)]
pub(super) struct Ordinals {
    /// A page's ids rise with its actions. Numbers that follow them are the same at each of its doors.
    pub follow_ids: bool,
    last: Ordinal,
    /// The oldest first.
    given: VecDeque<(Name, Ordinal)>,
    /// What `given` has dropped, the oldest first. A client that counts its ids up makes one run of any length.
    runs: VecDeque<Run>,
    /// The highest id that `runs` has dropped.
    forgotten: Option<ActionId>,
}

/// Consecutive ids that were given consecutive numbers.
struct Run {
    last_id: ActionId,
    last: Ordinal,
    len: u64,
}

impl Run {
    fn ordinal_of(&self, id: ActionId) -> Option<Ordinal> {
        let back = self.last_id.0.checked_sub(id.0).filter(|&back| back < self.len)?;
        Some(Ordinal(self.last.0 - back))
    }
}

impl Ordinals {
    pub fn give(&mut self, key: RequestKey, is_retry: bool) -> Ordinal {
        let name = (key.id, key.fingerprint.digest);
        match self.given.iter().position(|(it, _)| *it == name) {
            Some(at) if is_retry => return self.given[at].1,
            Some(at) => _ = self.given.remove(at),
            None => {
                if is_retry && let Some(ordinal) = self.recall(key.id) {
                    return ordinal;
                }
            }
        }
        let (next, by_id) = (Ordinal(self.last.0 + 1), Ordinal(key.id.0 + 1));
        let ordinal = match (self.follow_ids, is_retry) {
            (false, _) => next,
            (true, false) => next.max(by_id),
            // Its first try went by an earlier connection.
            (true, true) => by_id,
        };
        self.last = self.last.max(ordinal);
        self.given.push_back((name, ordinal));
        if self.given.len() > REMEMBERED
            && let Some(((id, _), ordinal)) = self.given.pop_front()
        {
            self.add_to_runs(id, ordinal);
        }
        ordinal
    }

    /// One whose place is forgotten comes before all others. So it gets its recorded outcome, or is refused as overtaken.
    fn recall(&self, id: ActionId) -> Option<Ordinal> {
        let forgotten = (Some(id) <= self.forgotten).then_some(Ordinal(0));
        self.runs.iter().rev().find_map(|run| run.ordinal_of(id)).or(forgotten)
    }

    fn add_to_runs(&mut self, id: ActionId, ordinal: Ordinal) {
        match self.runs.back_mut() {
            Some(run) if (run.last_id.0 + 1, run.last.0 + 1) == (id.0, ordinal.0) => {
                *run = Run { last_id: id, last: ordinal, len: run.len + 1 };
            }
            _ => self.runs.push_back(Run { last_id: id, last: ordinal, len: 1 }),
        }
        if self.runs.len() > MAX_RUNS
            && let Some(Run { last_id, .. }) = self.runs.pop_front()
        {
            self.forgotten = self.forgotten.max(Some(last_id));
        }
    }

    /// The cell has decided a number that was never given, so the next ones must get beyond that.
    pub fn leap(&mut self) {
        self.last.0 += LEAP;
    }
}

#[test]
fn two_retries_whose_places_are_forgotten_cannot_take_effect_in_the_wrong_order() {
    use crate::cell::{Sequence, Timing};

    let key = |id| {
        let mut key: RequestKey = wire::decode_head(&[0; 64]).unwrap().0;
        key.id = ActionId(id);
        key
    };
    let mut ordinals = Ordinals::default();
    let mut ids = (1..).map(|it| 2 * it);
    for id in ids.by_ref().take(MAX_RUNS + REMEMBERED + 10) {
        ordinals.give(key(id), false);
    }
    let second = ordinals.give(key(4), true);
    ordinals.give(key(ids.next().unwrap()), false);
    let first = ordinals.give(key(2), true);
    assert_eq!(Sequence::new(first, None).timing(second), Timing::Overtaken);
}
