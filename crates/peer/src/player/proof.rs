//! When the player's cell is last known to have committed, by the player's own clock.
//!
//! That something has arrived shows nothing, for it may have been long on the way. A session reply shows a commit after
//! its session request was made. Session requests cost an entry each, so between them the cell's ticks carry that time
//! forward, for as long as they are believable.
//!
//! Where the ticks outrun the player's clock, either clock may be the wrong one. So ticks then count for nothing, and a proof lapses sooner.
//! Ticks that come ever later can seem to keep our time though their clock is fast. The link shows either cause.

use std::time::Duration;

use wire::{CellId, Epoch, Tick, Time};

use super::{RENEW_PROOF, UNPROVEN};

/// Ticks that run this far into the future at one step come from a clock that does not keep our time.
const LEAP: Duration = Duration::from_millis(300);
/// The two clocks are compared over at least the first of these, and begin afresh after the second.
const COMPARED: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(5));
/// In percent of our clock's. The deadlines have room for the first. Beyond the second they shrink only as far as a session
/// request still fits in them twice. It always does if ours is the slow clock, since that makes round trips short too.
const RATE: (u32, u32) = (110, 200);
/// A round trip up to this long is allowed for in the deadlines.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(400);

pub(super) struct Proof {
    requested: Time,
    /// No later than the commit of the last tick that the player has seen. `None` from a lapse until the next session
    /// reply.
    ticked: Option<Time>,
    comparison: Option<Comparison>,
    /// Of the cell's clock, in percent of ours.
    rate: u32,
    /// How long the last session reply took.
    latency: Duration,
}

/// One coordinator's clock reached `tick` no earlier than ours reached `since`.
struct Comparison {
    term: (CellId, Epoch),
    tick: Tick,
    since: Time,
}

impl Proof {
    pub fn new(now: Time) -> Self {
        Self { requested: now, ticked: Some(now), comparison: None, rate: 100, latency: Duration::MAX }
    }

    /// When the last commit may be so old, by the faster of the two clocks.
    pub fn aged(&self, age: Duration) -> Time {
        self.committed() + age * 100 / self.rate
    }

    /// A session request made at `requested` has been answered as of `tick`.
    pub fn compare_clocks(&mut self, now: Time, requested: Time, term: (CellId, Epoch), tick: Tick) {
        self.on_term(term);
        self.latency = now - requested;
        self.measure_rate(now, tick);
        self.comparison.take_if(|it| now - it.since >= COMPARED.1);
        self.comparison.get_or_insert(Comparison { term, tick, since: requested });
    }

    fn measure_rate(&mut self, now: Time, tick: Tick) {
        if let Some(start) = self.comparison.as_ref().filter(|it| now - it.since >= COMPARED.0) {
            let rate = between(start.tick, tick).as_micros() * 100 / (now - start.since).as_micros();
            let most = (UNPROVEN - RENEW_PROOF).as_millis() * 100 / (2 * self.latency.as_millis().max(1));
            self.rate = if rate > RATE.0.into() { rate.min(most.max(RATE.1.into())) as u32 } else { 100 };
        }
    }

    /// The ticks from now on are this coordinator's.
    pub fn on_term(&mut self, term: (CellId, Epoch)) {
        self.comparison.take_if(|it| it.term != term);
    }

    fn committed(&self) -> Time {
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

    /// They have come by a path with this `round_trip`, from a clock that may have been seen to gain on ours.
    pub fn on_ticks(&mut self, now: Time, from: Tick, to: Tick, round_trip: Duration, clock_gains: bool) {
        if to <= from {
            return;
        }
        self.measure_rate(now, to);
        if self.rate > 100 || clock_gains {
            return;
        }
        let carried = self.ticked.map(|ticked| ticked + between(from, to));
        // A fast clock can hide a growing delay. The mean round trip lags behind such a delay, so it counts twice.
        let on_the_way = 2 * round_trip.saturating_sub(USUAL_ROUND_TRIP);
        let sent = Time(now.0.saturating_sub(on_the_way.as_micros() as u64));
        self.ticked = carried.map(|carried| if carried - now > LEAP { self.requested } else { carried.min(sent) });
        // Ticks that still count bound their own time, so no session reply is needed to begin afresh.
        if let Some(since) = self.ticked.filter(|&ticked| ticked > self.requested)
            && let Some(old) = self.comparison.as_mut().filter(|it| now - it.since >= COMPARED.1)
        {
            (old.tick, old.since) = (to, since);
        }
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
        proof.on_ticks(at(14), Tick(100), Tick(140), Duration::ZERO, false);
        assert_eq!(proof.committed(), at(11));
    }

    #[test]
    fn after_a_lapse_only_the_ticks_since_a_session_reply_count() {
        let mut proof = Proof::new(at(0));
        proof.lapse();
        proof.on_ticks(at(20), Tick(0), Tick(180), Duration::ZERO, false);
        proof.on_session_reply(at(4), Tick(180), Tick(180));
        proof.on_ticks(at(20), Tick(180), Tick(190), Duration::ZERO, false);
        assert_eq!(proof.committed(), at(5));
    }

    #[test]
    fn ticks_that_leap_prove_nothing() {
        let mut proof = Proof::new(at(0));
        proof.on_session_reply(at(10), Tick(100), Tick(100));
        proof.on_ticks(at(12), Tick(100), Tick(120), Duration::ZERO, false);
        assert_eq!(proof.committed(), at(12));
        proof.on_ticks(at(14), Tick(120), Tick(900), Duration::ZERO, false);
        assert_eq!(proof.committed(), at(10));
    }
}
