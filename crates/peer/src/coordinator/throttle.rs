//! One loop for a cell of any size: it measures how long commands wait, and refuses what would only make them wait longer.
//!
//! A command waits for the uplink, the processor, the disks or the relays. The cell is *full* once that wait has stood for a second.
//! It then holds the wait down in two ways. A crowd is told an interval, so that the players' own peers refuse the excess.
//! And the coordinator refuses any action that would wait long, unless it is a player's only short one.
//! `journal/one-controller.md` has the measurements.

use std::time::Duration;

use wire::{Map, PlayerId, Set, Time};

use super::pacing::Backlog;
use crate::cell::RECORDED_ACTIONS;
use crate::message::RateLimit;
use crate::net::Net;
use crate::sizes::CROWD;

/// About as long as it takes until an announced interval shows in what arrives.
pub(super) const WINDOW: Duration = Duration::from_millis(250);
/// A wait is long from here on, which is well under the second after which a player repeats an action.
const LONG: Duration = Duration::from_millis(250);
/// What piles up in a failover has begun to shrink sooner.
const STANDING: Duration = Duration::from_secs(1);
/// The cell stays full until it has refused nothing for this long.
const RELIEVED: Duration = Duration::from_secs(3);
/// The wait that the loop aims at. It is reckoned for a line narrower than the real one, so no command really has it.
const TARGET: Duration = Duration::from_millis(80);
/// The interval grows by the first share of the wait's growth a second, and by the second for each second above the target.
/// That damps the loop critically.
const GAINS: (f32, f32) = (0.5, 0.25);
/// The least and the greatest factor in one window.
const STEP: (f32, f32) = (0.95, 1.25);
/// An interval is lifted below the first. It begins at the second at most, which ordinary play seldom meets.
const INTERVAL: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(400));
/// Feedback comes too late in a rush. While travellers pour in, players who average this many actions a second are held to this
/// interval, which is about the pace of a hand.
const HASTY: (f32, Duration) = (14.0, Duration::from_millis(250));
/// Each player may have one action of this many bytes waiting, so that others' long writings leave room for walking and talking.
const SHORT: usize = 128;
/// A player who still sends an action after this long cannot call it refused, since an earlier copy may be at large.
pub(super) const INSISTENT: Duration = Duration::from_secs(5);

/// What else needs the uplink of a full cell.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Reserve {
    /// Only bursts.
    #[default]
    Least,
    /// Travellers, a learner that catches up, or the voters' words, which a cell without a crowd passes on.
    Some,
    /// The learners of a group that has long been short of voters.
    Most,
}

impl Reserve {
    /// The share of the uplink that is left for the cell, in percent.
    fn share(self) -> u64 {
        match self {
            Self::Least => 72,
            Self::Some => 55,
            Self::Most => 36,
        }
    }
}

/// What the coordinator knows of its cell at the end of a window.
pub(super) struct Situation {
    pub players: usize,
    pub reserve: Reserve,
    pub is_pouring_in: bool,
    /// A new coordinator calls its players, and each brings all that has piled up.
    pub is_calling_roll: bool,
}

/// An action at the gate.
pub(super) struct Applicant {
    pub bytes: usize,
    /// Its player's earlier actions that are undecided.
    pub ahead: usize,
    /// Since its client asked.
    pub waited: Duration,
}

#[derive(Default)]
pub(super) struct Throttle {
    window: Window,
    reserve: Reserve,
    /// What the cell has sent, as a line with that reserve would have carried it. Steering by this keeps the real one clear.
    planned: Backlog,
    /// The last window's mean wait: the real one, and the one with the reserve.
    waits: (Duration, Duration),
    /// For how long the real one has been long, and has not shrunk.
    stood: Duration,
    full_until: Time,
    interval: Duration,
    hasty_windows: u32,
    limits: Map<PlayerId, RateLimit>,
}

#[derive(Default)]
struct Window {
    began: Time,
    entries: u32,
    /// The sums of the waits at those.
    waits: (Duration, Duration),
    proposed_bytes: usize,
    /// The fewest that an entry has left in the queue.
    left_bytes: Option<usize>,
    actions: usize,
    actors: Set<PlayerId>,
}

impl Throttle {
    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    /// How often each player may act. Zero if there is no limit.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// The new actions in this window, and its length so far.
    pub fn window(&self, now: Time) -> (usize, Duration) {
        (self.window.actions, now - self.window.began)
    }

    pub fn charge(&mut self, net: &Net, bytes: usize) {
        self.planned.add(net.now, net.time_to_send(bytes, self.reserve.share()), 2 * LONG + net.wait());
    }

    /// An entry of `bytes` is proposed, and leaves `left_bytes` in the queue. A command that came now would have this `wait`.
    pub fn on_entry(&mut self, now: Time, (bytes, left_bytes): (usize, usize), wait: Duration) {
        let window = &mut self.window;
        window.entries += 1;
        window.waits = (window.waits.0 + wait, window.waits.1 + wait + self.planned.wait(now));
        window.proposed_bytes += bytes;
        window.left_bytes = Some(window.left_bytes.map_or(left_bytes, |least| least.min(left_bytes)));
    }

    /// Counts a new action, unless its player's peer flouts the interval.
    pub fn counts(&mut self, now: Time, player: PlayerId) -> bool {
        let interval = self.interval * 3 / 4;
        if !interval.is_zero() && !self.limits.entry(player).or_default().admits(now, interval, RECORDED_ACTIONS as u32) {
            return false;
        }
        self.window.actions += 1;
        self.window.actors.insert(player);
        true
    }

    /// Whether to take an action that would have this `wait`. Its bytes in the queue would take the planned line this `queued` time.
    pub fn admits(&mut self, now: Time, applicant: Applicant, wait: Duration, queued: Duration) -> bool {
        let is_short = applicant.bytes <= SHORT;
        // A second's worth of long actions could fill the line for many more, so nobody waits to see that.
        if !is_short && self.stood + wait >= STANDING + LONG {
            self.full_until = now + RELIEVED + wait;
        }
        let fits = match is_short && !self.interval.is_zero() {
            // A refusal from here costs half of what the action does, and the interval soon ends the queue.
            true => wait < STANDING,
            false => wait.max(self.planned.wait(now) + queued) <= LONG,
        };
        if fits || !self.is_full(now) {
            return true;
        }
        self.full_until = self.full_until.max(now + RELIEVED);
        let is_owed = applicant.waited >= INSISTENT && applicant.ahead <= 1 && (is_short || wait < STANDING);
        is_owed || is_short && applicant.ahead == 0
    }

    /// How long the planned line would take for so many bytes.
    pub fn time_for(&self, net: &Net, bytes: usize) -> Duration {
        net.time_to_send(bytes, self.reserve.share())
    }

    /// Ends a window.
    pub fn review(&mut self, now: Time, situation: &Situation) {
        let window = std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let span = now - window.began;
        self.reserve = situation.reserve;
        let each_per_s = window.actions as f32 / span.as_secs_f32() / window.actors.len().max(CROWD / 8) as f32;
        let is_hasty = each_per_s >= HASTY.0 || self.hasty_windows > 1;
        self.hasty_windows = if situation.is_pouring_in && is_hasty { self.hasty_windows + 1 } else { 0 };

        if window.entries > 0 {
            // Whatever holds the queue up, the disks too, it drains no faster than it has.
            let draining = span.mul_f32(window.left_bytes.unwrap_or(0) as f32 / window.proposed_bytes.max(1) as f32);
            let mean = |sum: Duration| (sum / window.entries).max(draining.min(RELIEVED));
            let before = std::mem::replace(&mut self.waits, (mean(window.waits.0), mean(window.waits.1)));
            self.judge(now, span, before.0, situation, each_per_s);
            self.steer(now, span, before.1, situation, each_per_s);
        }
        if self.hasty_windows > 1 {
            self.interval = self.interval.max(HASTY.1);
        }
        if self.interval.is_zero() {
            self.limits = Map::default();
        }
        self.limits.retain(|_, limit| !limit.is_rested(now, self.interval));
    }

    fn judge(&mut self, now: Time, span: Duration, before: Duration, situation: &Situation, each_per_s: f32) {
        let wait = self.waits.0;
        if wait <= LONG || situation.is_calling_roll {
            self.stood = Duration::ZERO;
        } else if wait >= before.mul_f32(STEP.0) {
            self.stood += span.min(2 * WINDOW);
        }
        // Those who act faster than any hand lose little by being slowed in vain.
        if self.stood >= STANDING || !self.stood.is_zero() && each_per_s >= HASTY.0 * 3.0 / 4.0 {
            self.full_until = self.full_until.max(now + RELIEVED);
        }
    }

    /// Players who ask for less than the interval allows lose nothing, and the rest get equal shares.
    fn steer(&mut self, now: Time, span: Duration, before: Duration, situation: &Situation, each_per_s: f32) {
        let wait = self.waits.1.as_secs_f32();
        let growth = (wait - before.as_secs_f32()) / span.as_secs_f32();
        if self.interval.is_zero() {
            if self.is_full(now) && !self.stood.is_zero() && situation.players >= CROWD {
                let fill = 1.0 + growth.clamp(0.0, 3.0);
                self.interval = Duration::from_secs_f32(fill / each_per_s.max(1.0)).clamp(INTERVAL.0, INTERVAL.1);
            }
            return;
        }
        let is_clear = self.waits.1 < TARGET / 4 || situation.players < CROWD;
        let factor = if is_clear { STEP.0 } else { 1.0 + GAINS.0 * growth + GAINS.1 * (wait - TARGET.as_secs_f32()) };
        // Past that interval ordinary play is refused too, and a stronger coordinator is the likelier cure.
        let longest = INTERVAL.1.max(self.interval.div_f32(STEP.0)).min(RELIEVED);
        self.interval = self.interval.mul_f32(factor.clamp(STEP.0, STEP.1)).min(longest);
        if self.interval < INTERVAL.0 {
            self.interval = Duration::ZERO;
        } else if self.waits.1 >= TARGET {
            self.full_until = self.full_until.max(now + RELIEVED);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A hundred players who each ask for so many actions a second, of a cell that works off 400 of them whatever holds it up.
    /// Returns the longest wait and the actions a second, in the last ten of thirty seconds.
    fn settled(asked_per_s: f32) -> (f32, f32) {
        let (mut throttle, mut now, mut queue) = (Throttle::default(), Time(0), 0.0_f32);
        let situation =
            Situation { players: 100, reserve: Reserve::Least, is_pouring_in: false, is_calling_roll: false };
        let (mut heard, mut longest, mut taken) = (Duration::ZERO, 0.0_f32, 0.0);
        for window in 0..120 {
            let actions = 100.0 * asked_per_s.min(1.0 / heard.as_secs_f32()) * WINDOW.as_secs_f32();
            heard = throttle.interval();
            (now, queue) = (now + WINDOW, (queue + actions - 100.0).max(0.0));
            throttle.window.actions = actions as usize;
            throttle.window.actors = (0..100).map(|it| wire::PeerId([it; 32])).collect();
            throttle.on_entry(now, (100, queue as usize), Duration::ZERO);
            throttle.review(now, &situation);
            if window >= 80 {
                (longest, taken) = (longest.max(queue / 400.0), taken + actions / 10.0);
            }
        }
        (longest, taken)
    }

    #[test]
    fn a_queue_of_any_cause_is_held_short_and_the_cell_stays_busy() {
        for asked_per_s in [5.0, 8.0, 40.0] {
            let (longest, taken) = settled(asked_per_s);
            assert!(longest < 0.25 && taken > 360.0, "{asked_per_s}: {longest} s, and {taken} a second");
        }
    }

    #[test]
    fn what_fits_is_not_limited() {
        assert_eq!(settled(3.0), (0.0, 300.0));
    }
}
