//! Sparing a full uplink the entries that already wait for it.
//!
//! One lost append makes a member reject all that follow, and Raft answers each rejection, and each reply to a heartbeat, with
//! the same entries again. Behind a long queue that feeds itself: the copies hold up the rest until it is dropped as stale.
//! So entries that cannot have left yet are not queued a second time. To Raft, such a copy is merely lost.

use std::time::Duration;

use wire::{Index, MemberId, Time};

use crate::log::Tip;
use crate::message::Body;

#[derive(Default)]
pub(crate) struct Repeats {
    /// How long an append would now wait for the uplink.
    queue: Duration,
    waiting: Vec<Waiting>,
}

/// Consecutive entries for one member, of which the first leaves at `until`.
struct Waiting {
    member: MemberId,
    after: Index,
    last: Tip,
    until: Time,
}

impl Repeats {
    pub fn note_queue(&mut self, now: Time, queue: Duration) {
        self.queue = queue;
        self.waiting.retain(|waiting| now < waiting.until);
        self.waiting.shrink_to(2 * self.waiting.len());
    }

    /// What is left to send of `body`.
    pub fn trim(&mut self, now: Time, member: MemberId, mut body: Body) -> Option<Body> {
        let Body::Append { after, entries, .. } = &mut body else { return Some(body) };
        let Some(epoch) = entries.last().map(|entry| entry.epoch) else { return Some(body) };
        let last = Tip { epoch, index: Index(after.index.0 + entries.len() as u64) };
        self.waiting.retain(|it| it.member != member || now < it.until && it.after <= after.index);
        match self.waiting.iter_mut().find(|it| it.member == member) {
            Some(waiting) if last.index <= waiting.last.index => return None,
            Some(waiting) if after.index <= waiting.last.index => {
                entries.drain(..(waiting.last.index.0 - after.index.0) as usize);
                *after = std::mem::replace(&mut waiting.last, last);
            }
            None if !self.queue.is_zero() => {
                self.waiting.push(Waiting { member, after: after.index, last, until: now + self.queue })
            }
            _ => {}
        }
        Some(body)
    }
}

#[cfg(test)]
mod tests {
    use wire::{Bytes, Epoch};

    use super::*;
    use crate::{Entry, Payload};

    fn append(after: u64, last: u64) -> Body {
        let entry = |index| Entry { epoch: Epoch(1), payload: Payload::Data(Bytes::from(vec![index as u8])) };
        let entries = (after + 1..=last).map(entry).collect();
        Body::Append { after: Tip { epoch: Epoch(1), index: Index(after) }, entries, committed: Index(0) }
    }

    #[test]
    fn entries_are_sent_again_only_if_they_may_have_left_or_follow_a_gap() {
        let mut repeats = Repeats::default();
        repeats.note_queue(Time(0), Duration::from_millis(500));
        let mut trim = |ms: u64, to, after, last| repeats.trim(Time(ms * 1000), MemberId(to), append(after, last));
        assert_eq!(trim(0, 1, 5, 9), Some(append(5, 9)));
        assert_eq!(trim(0, 2, 5, 9), Some(append(5, 9)));
        assert_eq!(trim(10, 1, 5, 9), None);
        assert_eq!(trim(20, 1, 6, 12), Some(append(9, 12)));
        assert_eq!(trim(30, 1, 3, 12), Some(append(3, 12)));
        assert_eq!(trim(520, 1, 5, 9), None);
        assert_eq!(trim(530, 1, 5, 9), Some(append(5, 9)));
    }
}
