//! When the player's cell is last known to have committed, by the player's own clock.
//!
//! That something has arrived shows nothing, for it may have been long on the way. A session reply shows a commit after
//! its session request was made. Session requests cost an entry each, so between them the cell's ticks carry that time
//! forward, for as long as they are believable.

use std::time::Duration;

use wire::{Tick, Time};

/// Ticks that run this far into the future at one step come from a clock that does not keep our time.
const LEAP: Duration = Duration::from_millis(300);

pub(super) struct Proof {
    requested: Time,
    /// No later than the commit of the last tick that the player has seen. `None` from a lapse until the next session
    /// reply.
    ticked: Option<Time>,
}

impl Proof {
    pub fn new(now: Time) -> Self {
        Self { requested: now, ticked: Some(now) }
    }

    pub fn committed(&self) -> Time {
        self.ticked.map_or(self.requested, |ticked| ticked.max(self.requested))
    }

    /// The view has become stale. Over a long gap two clocks can part by any amount, and no leap would show it.
    pub fn lapse(&mut self) {
        self.ticked = None;
    }

    /// A session request made at `requested` was committed at tick `of`, while the player has only `seen` some tick.
    pub fn on_session_reply(&mut self, requested: Time, of: Tick, seen: Tick) {
        self.requested = self.requested.max(requested);
        // The ticks that lead up to the session reply are still to come, and must not be counted on top of it.
        let unseen = u64::try_from(between(seen, of).as_micros()).unwrap_or(u64::MAX);
        self.ticked = self.ticked.max(Some(Time(requested.0.saturating_sub(unseen))));
    }

    pub fn on_ticks(&mut self, now: Time, from: Tick, to: Tick) {
        let carried = self.ticked.map(|ticked| ticked + between(from, to));
        self.ticked = carried.map(|carried| if carried - now > LEAP { self.requested } else { carried.min(now) });
    }
}

fn between(from: Tick, to: Tick) -> Duration {
    Duration::from_millis(to.0.saturating_sub(from.0).saturating_mul(1000 / Tick::PER_SECOND))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn ticks_that_a_session_reply_has_overtaken_are_not_counted_twice() {
        let mut proof = Proof::new(at(0));
        proof.on_session_reply(at(10), Tick(130), Tick(100));
        proof.on_ticks(at(14), Tick(100), Tick(140));
        assert_eq!(proof.committed(), at(11));
    }

    #[test]
    fn after_a_lapse_only_the_ticks_since_a_session_reply_count() {
        let mut proof = Proof::new(at(0));
        proof.lapse();
        proof.on_ticks(at(20), Tick(0), Tick(180));
        proof.on_session_reply(at(4), Tick(180), Tick(180));
        proof.on_ticks(at(20), Tick(180), Tick(190));
        assert_eq!(proof.committed(), at(5));
    }

    #[test]
    fn ticks_that_leap_prove_nothing() {
        let mut proof = Proof::new(at(0));
        proof.on_session_reply(at(10), Tick(100), Tick(100));
        proof.on_ticks(at(12), Tick(100), Tick(120));
        assert_eq!(proof.committed(), at(12));
        proof.on_ticks(at(14), Tick(120), Tick(900));
        assert_eq!(proof.committed(), at(10));
    }
}
