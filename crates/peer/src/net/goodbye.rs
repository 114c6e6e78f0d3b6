//! How long a peer that has been asked to quit stays on.
//!
//! Alone, it needs only to hand over, and those who stay do the rest. But peers that quit together may be a group's
//! majority, and have to vote each other out one by one, or even find and fill new seats. So a goodbye that overlaps another
//! lasts for as long as that takes, within a bound. So does one that would leave a cell without its majority: to hand on the
//! only vote takes some seven round trips. And so does that of a forwarder, while a leaver speaks through it.
//! Hundreds of cells take longer than any fixed bound, so a goodbye is never cut off while it is still handing on votes.

use std::time::Duration;

use wire::{CellId, PeerId, Set, Time};

/// The least that a goodbye lasts, so that its messages get out.
const SHORTEST: Duration = Duration::from_millis(150);
/// A goodbye must be over in two seconds, and the shell needs a little of that.
const USUAL: Duration = Duration::from_millis(1600);
/// One that is still needed has twenty.
const LONGEST: Duration = Duration::from_secs(19);
/// And so long after it, or an earlier leaver, last got rid of a vote.
const AFTER_PROGRESS: Duration = Duration::from_secs(12);
/// Most votes have been taken by then, and nobody need be asked about those.
const ASKS_AFTER: Duration = Duration::from_millis(400);
/// Leavers who can still vote each other out take no longer over one of them, a handover included.
const TRIPS_A_CHANGE: u32 = 8;
const QUICKEST_CHANGE: Duration = Duration::from_secs(1);

pub(crate) struct Goodbye {
    since: Time,
    /// The fewest voters that the groups in which it votes have had together, and since when.
    kept: (usize, Time),
    pub overlaps: bool,
    /// When any of its groups last changed, or another goodbye began.
    pub changed_at: Time,
    /// The members that have shown, since it began, that they have their replicas and are confirmed.
    pub seated: Set<(CellId, PeerId)>,
}

impl Goodbye {
    pub fn new(now: Time, overlaps: bool) -> Self {
        Self { since: now, kept: (usize::MAX, now), overlaps, changed_at: now, seated: Set::default() }
    }

    pub fn count_votes(&mut self, now: Time, votes: usize) {
        self.kept = self.kept.min((votes, now));
    }

    pub fn is_making_progress(&self, now: Time) -> bool {
        now < self.kept.1 + AFTER_PROGRESS
    }

    /// Whether a later leaver may be taking the earlier ones' votes.
    pub fn expects_a_change(&self, now: Time, round_trip: Duration) -> bool {
        now < self.changed_at + (round_trip * TRIPS_A_CHANGE).max(QUICKEST_CHANGE)
    }

    pub fn is_time_to_ask(&self, now: Time) -> bool {
        now >= self.since + ASKS_AFTER
    }

    /// It `has_business` with its disk or its groups, and one of those may need it `to_stay`.
    pub fn ends_at(&self, now: Time, has_business: bool, to_stay: impl Fn() -> bool) -> Time {
        match has_business {
            false => self.since + SHORTEST,
            true if now >= self.since + USUAL && to_stay() => (self.since + LONGEST).max(self.kept.1 + AFTER_PROGRESS),
            true => self.since + USUAL,
        }
    }
}
