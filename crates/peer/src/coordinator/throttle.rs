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
/// Commands wait this long in a cell that keeps up. Players are slowed by any more, a second of it halving their rate.
const ORDINARY: Duration = Duration::from_millis(100);
/// The loop aims at this fill, so that the cell can recover from a hitch.
const STEADY: f32 = 0.98;
/// The least and the greatest factor by which the interval changes in a window, and the greatest once it is long.
const STEP: (f32, f32, f32) = (0.9, 1.12, 1.05);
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
    /// A crowd's learner that catches up.
    Little,
    /// Travellers, or the voters' words, which a cell without a crowd passes on.
    Some,
    /// The learners of a group that has long been short of voters.
    Most,
}

impl Reserve {
    /// The share of the uplink that is left for the cell, in percent.
    fn share(self) -> u64 {
        match self {
            Self::Least => 75,
            Self::Little => 64,
            Self::Some => 57,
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
    /// What the cell has sent, as a line with that reserve would have carried it.
    planned: Backlog,
    /// The last window's mean wait.
    wait: Duration,
    /// For how long it has been long, and has not shrunk.
    stood: Duration,
    /// Smoothed: the bytes that a window proposes, and the seconds that the busiest of the line and the relays spends on them.
    service: (f32, f32),
    /// What the players ask for, over what the cell can carry.
    fill: f32,
    full_until: Time,
    /// Before any queue is allowed for.
    interval: Duration,
    has_just_begun: bool,
    hasty_windows: u32,
    limits: Map<PlayerId, RateLimit>,
}

#[derive(Default)]
struct Window {
    began: Time,
    entries: u32,
    /// The sum of the waits at those.
    waits: Duration,
    offered_bytes: usize,
    proposed_bytes: usize,
    /// The fewest that an entry has left in the queue.
    left_bytes: Option<usize>,
    /// Whether a long action has met a long wait.
    has_long_one: bool,
    /// How long the planned line has been busy, and the weakest relay.
    busy: (Duration, Duration),
    actions: usize,
    actors: Set<PlayerId>,
}

impl Window {
    /// Of those who have acted.
    fn each_per_s(&self, now: Time) -> f32 {
        self.actions as f32 / (now - self.began).as_secs_f32() / self.actors.len().max(CROWD / 8) as f32
    }
}

impl Throttle {
    /// Whether it is full, and the players would still fill it.
    pub fn is_pressed(&self, now: Time) -> bool {
        self.is_full(now) && self.fill >= STEP.0
    }

    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    /// How often each player may act. Zero if there is no limit.
    pub fn interval(&self) -> Duration {
        self.interval.mul_f32(1.0 + self.excess_s())
    }

    fn excess_s(&self) -> f32 {
        self.wait.saturating_sub(ORDINARY).min(STANDING).as_secs_f32()
    }

    /// The new actions in this window, and its length so far.
    pub fn window(&self, now: Time) -> (usize, Duration) {
        (self.window.actions, now - self.window.began)
    }

    /// The last window's wait and fill.
    pub fn readings(&self) -> (Duration, f32) {
        (self.wait, self.fill)
    }

    pub fn on_command(&mut self, bytes: usize) {
        self.window.offered_bytes += bytes;
    }

    pub fn charge_relays(&mut self, time: Duration) {
        self.window.busy.1 += time;
    }

    pub fn charge(&mut self, net: &Net, bytes: usize) {
        let time = self.time_for(net, bytes);
        self.window.busy.0 += time;
        self.planned.add(net.now, time, 2 * LONG + net.wait());
    }

    /// An entry of `bytes` is proposed, and leaves `left_bytes` in the queue. A command that came now would have this `wait`.
    pub fn on_entry(&mut self, bytes: usize, left_bytes: usize, wait: Duration) {
        let window = &mut self.window;
        window.entries += 1;
        window.waits += wait;
        window.proposed_bytes += bytes;
        window.left_bytes = Some(window.left_bytes.map_or(left_bytes, |least| least.min(left_bytes)));
    }

    /// Counts a new action, unless its player's peer flouts the interval.
    pub fn counts(&mut self, now: Time, player: PlayerId) -> bool {
        let interval = self.interval() * 3 / 4;
        if !interval.is_zero() && !self.limits.entry(player).or_default().admits(now, interval, RECORDED_ACTIONS as u32)
        {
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
        if !is_short && wait > LONG {
            self.window.has_long_one = true;
            if self.stood + wait >= STANDING + LONG {
                self.full_until = now + RELIEVED + wait;
            }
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
        let is_hasty = window.each_per_s(now) >= HASTY.0 || self.hasty_windows > 1;
        self.hasty_windows = if situation.is_pouring_in && is_hasty { self.hasty_windows + 1 } else { 0 };

        if window.entries > 0 {
            let (bytes, busy) = (window.proposed_bytes as f32, window.busy.0.max(window.busy.1));
            self.service = ((self.service.0 + bytes) / 2.0, (self.service.1 + busy.as_secs_f32()) / 2.0);
            // Whatever holds the queue up, the disks too, it drains no faster than it has.
            let windows_left = window.left_bytes.unwrap_or(0) as f32 / self.service.0.max(1.0);
            let wait = (window.waits / window.entries).max(span.mul_f32(windows_left).min(RELIEVED));
            let before = std::mem::replace(&mut self.wait, wait);
            // And a cell with a long wait is busy all the time.
            let busy_share = (self.service.1 / span.as_secs_f32()).max(f32::from(wait > LONG));
            self.fill = busy_share * window.offered_bytes as f32 / self.service.0.max(1.0);
            self.judge(now, &window, before, situation);
            self.steer(now, &window, situation);
        }
        if self.hasty_windows > 1 {
            self.interval = self.interval.max(HASTY.1);
        }
        if self.interval.is_zero() {
            self.limits = Map::default();
        }
        self.limits.retain(|_, limit| !limit.is_rested(now, self.interval));
    }

    fn judge(&mut self, now: Time, window: &Window, before: Duration, situation: &Situation) {
        let (wait, each_per_s) = (self.wait, window.each_per_s(now));
        if situation.is_calling_roll {
            self.stood = Duration::ZERO;
        } else if window.has_long_one {
            self.stood = STANDING.min(self.stood + 2 * WINDOW);
        } else if wait <= LONG {
            // Long actions come seldom, and so do their queues.
            let forgotten = if situation.players < CROWD { (now - window.began) / 4 } else { STANDING };
            self.stood = self.stood.saturating_sub(forgotten);
        } else if wait >= before.div_f32(STEP.2) {
            self.stood = STANDING.min(self.stood + WINDOW);
        }
        // Those who act faster than any hand lose little by being slowed in vain.
        if self.stood >= STANDING || wait > LONG && !self.stood.is_zero() && each_per_s >= HASTY.0 * 3.0 / 4.0 {
            self.full_until = self.full_until.max(now + RELIEVED);
        }
    }

    /// Players who ask for less than the interval allows lose nothing, and the rest get equal shares.
    fn steer(&mut self, now: Time, window: &Window, situation: &Situation) {
        if self.interval.is_zero() {
            if self.is_full(now) && self.wait > LONG && situation.players >= CROWD {
                let fair = Duration::from_secs_f32(self.fill.max(1.0) / window.each_per_s(now).max(1.0));
                (self.interval, self.has_just_begun) = (fair.clamp(INTERVAL.0, INTERVAL.1), true);
            }
            return;
        }
        // What arrives now was sent before the players heard of the interval.
        if std::mem::take(&mut self.has_just_begun) {
            return;
        }
        // What is held back for the queue's sake is no sign of room.
        let fill = if situation.players < CROWD { 0.0 } else { self.fill * (1.0 + 1.25 * self.excess_s()) };
        let least = if self.wait > LONG && situation.players >= CROWD { 1.0 } else { STEP.0 };
        // Past the longest first interval ordinary play is refused too, and a stronger coordinator is the likelier cure.
        let longest = INTERVAL.1.max(self.interval.mul_f32(STEP.2)).min(RELIEVED);
        self.interval = self.interval.mul_f32((fill / STEADY).cbrt().clamp(least, STEP.1)).min(longest);
        if self.interval < INTERVAL.0 {
            self.interval = Duration::ZERO;
        } else if fill >= STEP.0 {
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
            let proposed = (queue + actions).min(100.0);
            (now, queue) = (now + WINDOW, queue + actions - proposed);
            throttle.window.actions = actions as usize;
            throttle.window.actors = (0..100).map(|it| wire::PeerId([it; 32])).collect();
            throttle.on_command(actions as usize);
            throttle.on_entry(proposed as usize, queue as usize, Duration::ZERO);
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
            assert!(longest < 0.5 && taken > 360.0, "{asked_per_s}: {longest} s, and {taken} a second");
        }
    }

    #[test]
    fn what_fits_is_not_limited() {
        assert_eq!(settled(3.0), (0.0, 300.0));
    }
}
