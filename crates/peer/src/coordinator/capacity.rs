//! How much a crowd's cell can carry, and the rate that it announces to players who offer more.
//!
//! What fills a cell is bytes: of the log on its coordinator's uplink, and of events on the relays'. Both are measured as they are
//! offered, so the rate is set before queues have grown. `journal/overload.md` has the arithmetic.

use std::time::Duration;

use group::{Member, Standing};
use wire::{Map, PlayerId, Set, Time};

use super::audience::Offered;
use super::budget::MAX_SPACING;
use super::proposals::MAX_BACKLOG;
use super::{Coordinator, Desk};
use crate::cell::RECORDED_ACTIONS;
use crate::message::{Load, RateLimit};
use crate::net::Net;
use crate::sizes::{CROWD, GROUP_SIZE, LARGE_CROWD};

/// About as long as it takes until an announced rate shows in what arrives.
const WINDOW: Duration = Duration::from_millis(250);
/// The share of the uplink that the log and the events may fill. The rest is for newcomers and bursts.
const USABLE: f32 = 0.7;
/// What the headers of forty entries and batches a second take of that, though never more than a third.
const HEADERS_KBIT: f32 = 700.0;
/// The coordinator sends a majority its own copies of the log once copies for all would fill the second share of what is usable,
/// and until they would fill only the first.
const HEAVY: (f32, f32) = (0.35, 0.55);
/// And likewise not even a majority. That costs each commit a hop.
const VERY_HEAVY: (f32, f32) = (0.78, 0.92);
/// A large crowd is *settled* while it takes in neither travellers nor members. It should not keep a hop that only those called for.
const VERY_HEAVY_SETTLED: (f32, f32) = (0.87, 0.95);
/// An entry of this size is worth its headers, and a larger one would only take longer to gather, and to pass each hop.
const ENTRY_KBIT: f32 = 18.0;
const LEAST_SPACING: Duration = Duration::from_millis(15);
/// The headers and signatures of forty batches a second, and what the packets after a batch's first add to its events.
const SEALS_KBIT: f32 = 50.0;
const PACKETS: f32 = 1.08;
/// With one, a follower's death would stop all commits.
pub(super) const LEAST_COPIES: usize = 2;
/// The share of its rate that a cell keeps while a learner catches up, however much of its log is signatures.
const BESIDE_A_LEARNER: f32 = 0.74;
/// That leaves one learner enough. Several share it, and all fall further behind. So a group that has been short of voters for
/// this long reckons with two copies for each, and keeps only that share.
const SLOW_REPAIR: (Duration, f32) = (Duration::from_secs(15), 0.5);
/// With fewer children to the root, or to a relay, the tree would be too deep to show an action within half a second.
const LEAST_FAN_OUT: f32 = 4.0;
/// A cell is full after so many windows in a row, which the actions that pile up in a stall do not last. A far overfilled one counts twice.
const FULL_AFTER: u32 = 4;
/// With this many actions in a window for each player, it is full as soon as it has a queue.
const FRANTIC: usize = 2;
/// Newcomers' views and a tree that is still unfolding are in no arithmetic. So while travellers pour in, a full cell falls to about the pace
/// of a hand at any queue. Players who have averaged so many actions a second, for so many windows, are held there.
const HASTY: (f32, u32) = (14.0, 2);
const HANDS_PACE_MS: f32 = 250.0;
/// It is then held at this fill, so that it can recover from a hitch.
const STEADY: f32 = 0.98;
/// A queue of this many seconds is the ordinary wait for the next entry.
const ORDINARY_QUEUE_S: f32 = 0.06;
/// In a window the interval changes by at most these factors, and the limit is lifted when it is below that many milliseconds.
const RELAXING: f32 = 0.95;
const TIGHTENING: f32 = 1.12;
const LIFTED_MS: f32 = 20.0;
/// Past this interval ordinary play is refused too, and a stronger coordinator is the likelier cure. So it grows only by that factor.
const HARSH_MS: (f32, f32) = (400.0, 1.05);

#[derive(Default)]
pub(super) struct Capacity {
    /// In this window: when it began, the bytes of commands and of those proposed, the bytes of events, and the actions.
    began: Time,
    pub offered: usize,
    pub proposed: usize,
    pub published: usize,
    actions: usize,
    turned_away: usize,
    actors: Set<PlayerId>,
    /// Smoothed, and as offered.
    log_kbit: f32,
    /// The bytes of events and of log in the last few seconds.
    lately: (f32, f32),
    is_heavy: bool,
    is_very_heavy: bool,
    lacks_processor: bool,
    overfilled: u32,
    has_just_filled: bool,
    /// Windows in a row in which the players were hasty. Once they are held, only the end of the arrivals ends it.
    hasty: u32,
    interval_ms: Option<f32>,
    /// How long the queue is, in seconds. Players are slowed by that share more, until it has drained.
    queue_s: f32,
    limits: Map<PlayerId, RateLimit>,
    /// Since when the group has lacked voters.
    short_since: Option<Time>,
}

impl Capacity {
    pub fn load(&self) -> Load {
        match self.interval_ms {
            Some(interval_ms) => Load::Full { interval_ms: (interval_ms * (1.0 + self.queue_s)) as u16 },
            None if self.is_heavy || self.lacks_processor => Load::Heavy,
            None => Load::Light,
        }
    }

    /// Counts a new action, unless its player's peer flouts the announced rate.
    pub fn admits(&mut self, now: Time, player: PlayerId, has_room: bool) -> bool {
        let interval = self.load().interval() * 3 / 4;
        let is_admitted =
            interval.is_zero() || self.limits.entry(player).or_default().admits(now, interval, RECORDED_ACTIONS as u32);
        if is_admitted {
            self.actions += 1;
            self.turned_away += usize::from(!has_room);
            self.actors.insert(player);
        }
        is_admitted && has_room
    }

    fn count_haste(&mut self, span_ms: f32, is_pouring_in: bool) {
        let each = self.actions as f32 * 1000.0 / span_ms / self.actors.len().max(CROWD / 8) as f32;
        let goes_on = is_pouring_in && (each >= HASTY.0 || self.hasty >= HASTY.1);
        self.hasty = if goes_on { HASTY.1.min(self.hasty + 1) } else { 0 };
    }

    fn make_room_for_arrivals(&mut self) {
        if self.hasty >= HASTY.1 || self.interval_ms.is_some() && self.queue_s > 0.0 {
            self.interval_ms = Some(HANDS_PACE_MS.max(self.interval_ms.unwrap_or_default()));
        }
    }

    /// `fill` is what the window of `span_ms` brought, over what the cell can carry. Players who ask for less than the rate
    /// lose nothing, and the rest get equal shares.
    fn steer(&mut self, fill: f32, span_ms: f32) {
        self.overfilled = if fill > 1.0 { self.overfilled + ((fill * fill) as u32).min(2) } else { 0 };
        let least = if self.queue_s > 0.0 { 1.0 } else { RELAXING };
        let (interval_ms, longest_ms) = match self.interval_ms {
            // What arrives now was sent before the players heard of the limit.
            Some(_) if std::mem::take(&mut self.has_just_filled) => return,
            Some(ms) => (ms * (fill / STEADY).cbrt().clamp(least, TIGHTENING), HARSH_MS.0.max(ms * HARSH_MS.1)),
            None if self.overfilled >= FULL_AFTER => {
                self.has_just_filled = true;
                (fill * span_ms * self.actors.len() as f32 / self.actions.max(1) as f32, HARSH_MS.0)
            }
            None => return,
        };
        self.interval_ms = Some(interval_ms.min(longest_ms)).filter(|&ms| ms >= LIFTED_MS);
    }
}

impl Coordinator {
    pub fn is_heavily_loaded(&self) -> bool {
        self.capacity.is_heavy || self.cascade.is_heavy_among_few
    }

    /// Whether a cell without a crowd is heavy for its line, but has not been overrun.
    pub fn copes_by_cascading(&self) -> bool {
        self.cascade.is_heavy_among_few
    }

    /// What the cell has lately taken of the uplink. One that is rationed would take all.
    pub fn traffic_kbit(&self, net: &Net) -> u32 {
        match self.rationing.is_on(net.now) {
            true => net.links.own_vitals().uplink_kbit,
            false => self.budget.traffic_kbit(net.now) as u32,
        }
    }

    /// It needs no timer, since a cell with any load is tended many times in a window.
    pub(super) fn review_capacity(&mut self, desk: &mut Desk) {
        let is_pouring_in = self.is_filling() || !self.arrivals.is_idle();
        let (net, capacity) = (&desk.env.net, &mut self.capacity);
        if net.now - capacity.began < WINDOW {
            return;
        }
        let (uplink_kbit, followers) =
            (net.links.own_vitals().uplink_kbit as f32, desk.group.config().members.len() - 1);
        let span_ms = (net.now - capacity.began).as_millis() as f32;
        capacity.count_haste(span_ms, is_pouring_in);
        if self.audience.len() < CROWD || uplink_kbit == 0.0 {
            let undecided = self.undecided.values().map(Vec::len).sum();
            self.cascade.review_among_few(net, desk.group, capacity.actions, net.now - capacity.began, undecided);
            *capacity = Capacity { began: net.now, hasty: capacity.hasty, ..Capacity::default() };
            capacity.make_room_for_arrivals();
            self.audience.offered = Offered::default();
            desk.group.expect_log_kbit(0);
            return;
        }
        capacity.lacks_processor = net.site(net.me.id).computing_ms(self.audience.len()) > 0;
        let taken = (capacity.actions - capacity.turned_away + CROWD) as f32 / (capacity.actions + CROWD) as f32;
        let log_kbit = capacity.offered as f32 / taken * 8.0 / span_ms;
        capacity.log_kbit += (log_kbit - capacity.log_kbit) / if log_kbit > capacity.log_kbit { 3.0 } else { 6.0 };
        capacity.lately =
            (capacity.lately.0 * 0.9 + capacity.published as f32, capacity.lately.1 * 0.9 + capacity.proposed as f32);
        let event_ratio = capacity.lately.0 / capacity.lately.1.max(1.0);

        let spacing = Duration::from_secs_f32((ENTRY_KBIT / capacity.log_kbit.max(1.0)).min(1.0));
        self.budget.max_spacing = spacing.clamp(LEAST_SPACING, MAX_SPACING);
        let haste = MAX_SPACING.div_duration_f32(self.budget.max_spacing);
        let majority = desk.group.config().majority() - 1;
        let usable_kbit = USABLE * uplink_kbit - (HEADERS_KBIT * haste).min(USABLE * uplink_kbit / 3.0);
        // Each of these is the share of the whole that one kbit/s of log takes.
        let at_root = |copies: usize| (copies as f32 + LEAST_FAN_OUT * event_ratio) / usable_kbit;
        let exceeds =
            |copies, (low, high), did: bool| capacity.log_kbit * at_root(copies) > if did { low } else { high };
        let is_settled = self.audience.len() >= LARGE_CROWD
            && !is_pouring_in
            && desk.group.config().members.iter().all(|it| it.voter);
        (capacity.is_heavy, capacity.is_very_heavy) = (
            exceeds(followers, HEAVY, capacity.is_heavy) || capacity.interval_ms.is_some(),
            exceeds(majority, if is_settled { VERY_HEAVY_SETTLED } else { VERY_HEAVY }, capacity.is_very_heavy)
                || capacity.overfilled > 1
                || capacity.interval_ms.is_some(),
        );
        let wished = match (capacity.is_heavy, capacity.is_very_heavy) {
            (_, true) => LEAST_COPIES,
            (true, _) => majority.max(LEAST_COPIES),
            _ => followers,
        };
        self.cascade.review(net, desk.group, wished, capacity.log_kbit as u32);
        desk.group.expect_log_kbit(capacity.log_kbit as u32);
        let copies = self.cascade.copies(desk.group);

        let unrelayed_kbit = usable_kbit / (self.audience.len() as f32 + 2.0 * copies as f32);
        let at_relays = event_ratio / unrelayed_kbit.max(self.audience.relay_kbit as f32 / LEAST_FAN_OUT);
        // A learner catches up on what is left over, and would never get its vote in a cell that left nothing.
        let lags = |it: &Member| {
            !it.voter && net.standing(it.contact.id) == Standing::Up && !desk.group.keeps_up(net.now, it.id)
        };
        let lagging = desk.group.config().members.iter().filter(|it| lags(it)).count();
        let is_short = desk.group.config().voters().count() < GROUP_SIZE;
        capacity.short_since = is_short.then(|| capacity.short_since.unwrap_or(net.now));
        let is_slow = capacity.short_since.is_some_and(|since| net.now - since >= SLOW_REPAIR.0);
        let (kept_copies, kept_share) = match lagging {
            0 => (0, BESIDE_A_LEARNER),
            _ if is_slow => (copies + lagging, SLOW_REPAIR.1),
            _ => (GROUP_SIZE / 2, BESIDE_A_LEARNER),
        };
        let at_most = at_root(copies.saturating_sub(lagging)) / kept_share;
        let mut fill = log_kbit * at_root(copies.max(kept_copies)).min(at_most).max(at_relays);
        // Whatever the arithmetic has missed shows as a queue. Behind slow disks there is always one, and it does no harm.
        let queue_s = self.queue.len() as f32 / (capacity.actions + CROWD) as f32 / taken * span_ms / 1000.0;
        let is_held_by_uplink = capacity.is_heavy && desk.group.backlog() < MAX_BACKLOG - MAX_BACKLOG / 4;
        capacity.queue_s = if is_held_by_uplink { (queue_s - ORDINARY_QUEUE_S).clamp(0.0, 1.0) } else { 0.0 };
        // What is held back for the queue's sake is no sign of room.
        fill *= 1.0 + 1.25 * capacity.queue_s;
        // The arithmetic is that of a tree which may take seconds to unfold. Those who act faster than any hand need not wait for it.
        let is_frantic = capacity.actions >= FRANTIC * self.audience.len() && !self.audience.is_calling_roll();
        if capacity.queue_s > 0.0 && capacity.interval_ms.is_none() && is_frantic {
            (fill, capacity.overfilled) = (fill.max(1.0 + capacity.queue_s), FULL_AFTER);
        }
        // Each player whom a new coordinator calls brings all that has piled up.
        if capacity.interval_ms.is_some() || !self.audience.is_calling_roll() {
            capacity.steer(fill, span_ms);
        }
        if is_pouring_in {
            capacity.make_room_for_arrivals();
        }
        let events_kbit = capacity.log_kbit * event_ratio * PACKETS;
        self.audience.offered = Offered {
            log_kbit: (capacity.log_kbit * copies as f32) as u32,
            stream_kbit: (events_kbit + (SEALS_KBIT * haste).min(4.0 * events_kbit)) as u32,
            is_heavy: capacity.is_heavy,
            is_steady: is_settled && capacity.is_heavy && !capacity.is_very_heavy,
        };
        let (queue, load) = (self.queue.len(), capacity.load());
        tracing::debug!(cell = self.cell.0, uplink_kbit, log_kbit, event_ratio, copies, fill, queue, ?load);

        (capacity.began, capacity.offered, capacity.proposed, capacity.published) = (net.now, 0, 0, 0);
        (capacity.actions, capacity.turned_away, capacity.actors) = Default::default();
        capacity.limits.retain(|&player, _| capacity.interval_ms.is_some() && desk.state.game.is_present(player));
    }
}
