//! How heavy a cell's load is, and so how many copies of the log and of the events its coordinator sends itself.
//!
//! Each copy fewer costs a hop and no action, so this goes by what is offered, before any queue has grown. What does not fit even
//! with the fewest copies is the [`throttle`](super::throttle)'s concern. `journal/overload.md` has the arithmetic.

use std::time::Duration;

use group::{Member, Standing};
use wire::Time;

use super::audience::Offered;
use super::pacing::{MAX_SPACING, PACKET_OVERHEAD};
use super::throttle::{Reserve, Situation, WINDOW};
use super::{Coordinator, Desk};
use crate::message::Load;
use crate::net::Net;
use crate::sizes::{CROWD, GROUP_SIZE, LARGE_CROWD};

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
/// With fewer children to the root, or to a relay, the tree would be too deep to show an action within half a second.
const LEAST_FAN_OUT: usize = 4;
/// Several learners share what one would need, and all fall further behind. So they get more once voters have lacked for this long.
const SLOW_REPAIR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Traffic {
    /// In this window: the bytes of commands, of those proposed, and of events.
    pub offered: usize,
    proposed: usize,
    pub published: usize,
    /// Smoothed, and as offered.
    log_kbit: f32,
    /// The bytes of events and of log in the last few seconds.
    lately: (f32, f32),
    is_heavy: bool,
    is_very_heavy: bool,
    pub lacks_processor: bool,
    /// Learners.
    lagging: usize,
    /// Since when the group has lacked voters.
    short_since: Option<Time>,
}

impl Coordinator {
    /// What the players are told.
    pub(super) fn load(&self) -> Load {
        match self.throttle.interval().as_millis() as u16 {
            0 if self.traffic.is_heavy || self.traffic.lacks_processor => Load::Heavy,
            0 => Load::Light,
            interval_ms => Load::Full { interval_ms },
        }
    }

    pub fn is_heavily_loaded(&self) -> bool {
        self.traffic.is_heavy || self.cascade.is_heavy_among_few
    }

    /// Whether a cell without a crowd is heavy for its line, but has not been overrun.
    pub fn copes_by_cascading(&self) -> bool {
        self.cascade.is_heavy_among_few
    }

    /// What the cell has lately taken of the uplink. A full one would take all.
    pub fn traffic_kbit(&self, net: &Net) -> u32 {
        match self.throttle.is_full(net.now) {
            true => net.links.own_vitals().uplink_kbit,
            false => self.pacing.traffic_kbit(net.now) as u32,
        }
    }

    /// Counts what the cell sends.
    pub(super) fn charge(&mut self, net: &Net, bytes: usize) {
        self.pacing.charge(net, bytes);
        self.throttle.charge(net, bytes);
    }

    /// Counts a batch that the relays have to pass on.
    pub(super) fn charge_relays(&mut self, now: Time, bytes: usize) {
        let time =
            Duration::from_micros((bytes * LEAST_FAN_OUT) as u64 * 8_000 / u64::from(self.audience.relay_kbit.max(1)));
        self.pacing.charge_relays(now, time);
        self.throttle.charge_relays(time);
    }

    /// Counts an entry. The copies for learners who lag come out of the reserve.
    pub(super) fn charge_entry(&mut self, net: &Net, bytes: usize, copies: usize) {
        self.traffic.proposed += bytes;
        self.throttle.on_entry(bytes, self.queued_bytes, self.pacing.wait(net, self.queued_bytes * copies));
        self.pacing.on_entry(net, copies, self.audience.direct(), self.audience.len());
        self.pacing.charge(net, (bytes + PACKET_OVERHEAD) * copies);
        self.throttle.charge(net, (bytes + PACKET_OVERHEAD) * copies.saturating_sub(self.traffic.lagging));
    }

    /// It needs no timer, since a cell with any load is tended many times in a window.
    pub(super) fn review_load(&mut self, desk: &mut Desk) {
        let (net, players) = (&desk.env.net, self.audience.len());
        let (actions, span) = self.throttle.window(net.now);
        if span < WINDOW {
            return;
        }
        let is_pouring_in = self.is_filling() || !self.arrivals.is_idle();
        let (reserve, is_calling_roll) = (self.reserve_needed(desk, is_pouring_in), self.audience.is_calling_roll());
        self.throttle.review(net.now, &Situation { players, reserve, is_pouring_in, is_calling_roll });
        if players >= CROWD && net.links.own_vitals().uplink_kbit > 0 {
            return self.lay_out_crowd(desk, span, reserve, is_pouring_in);
        }
        let undecided = self.undecided.values().map(Vec::len).sum();
        self.cascade.review_among_few(net, desk.group, actions, span, undecided);
        (self.traffic, self.audience.offered) = Default::default();
        self.pacing.spacing = (Duration::ZERO, MAX_SPACING);
        desk.group.expect_log_kbit(0);
    }

    /// A learner catches up on what is left over, and would never get its vote in a cell that left nothing.
    fn reserve_needed(&mut self, desk: &Desk, is_pouring_in: bool) -> Reserve {
        let (net, config) = (&desk.env.net, desk.group.config());
        let lags = |it: &Member| {
            !it.voter && net.standing(it.contact.id) == Standing::Up && !desk.group.keeps_up(net.now, it.id)
        };
        let since = &mut self.traffic.short_since;
        *since = (config.voters().count() < GROUP_SIZE).then(|| since.unwrap_or(net.now));
        self.traffic.lagging = config.members.iter().filter(|it| lags(it)).count();
        match self.traffic.lagging > 0 {
            true if since.is_some_and(|since| net.now - since >= SLOW_REPAIR) => Reserve::Most,
            false if !is_pouring_in && self.audience.len() >= CROWD => Reserve::Least,
            true if !is_pouring_in && self.audience.len() >= CROWD => Reserve::Little,
            _ => Reserve::Some,
        }
    }

    fn lay_out_crowd(&mut self, desk: &mut Desk, span: Duration, reserve: Reserve, is_pouring_in: bool) {
        let (net, traffic, config) = (&desk.env.net, &mut self.traffic, desk.group.config());
        let log_kbit = std::mem::take(&mut traffic.offered) as f32 * 8.0 / span.as_millis() as f32;
        traffic.log_kbit += (log_kbit - traffic.log_kbit) / if log_kbit > traffic.log_kbit { 3.0 } else { 6.0 };
        let (published, proposed) = (std::mem::take(&mut traffic.published), std::mem::take(&mut traffic.proposed));
        traffic.lately = (traffic.lately.0 * 0.9 + published as f32, traffic.lately.1 * 0.9 + proposed as f32);
        let event_ratio = traffic.lately.0 / traffic.lately.1.max(1.0);
        traffic.lacks_processor = net.site(net.me.id).computing_ms(self.audience.len()) > 0;

        let spacing = Duration::from_secs_f32((ENTRY_KBIT / traffic.log_kbit.max(1.0)).min(1.0));
        let spacing = spacing.clamp(LEAST_SPACING, MAX_SPACING);
        // A small crowd has its entries sooner, unless their headers would take the place of actions.
        self.pacing.spacing = (if traffic.is_very_heavy { spacing } else { Duration::ZERO }, spacing);
        let haste = MAX_SPACING.div_duration_f32(spacing);
        let (followers, majority) = (config.members.len() - 1, config.majority() - 1);
        let uplink_kbit = net.links.own_vitals().uplink_kbit as f32;
        let usable_kbit = USABLE * uplink_kbit - (HEADERS_KBIT * haste).min(USABLE * uplink_kbit / 3.0);
        let is_full = self.throttle.is_full(net.now);
        let exceeds = |copies: usize, (low, high), did: bool| {
            let fill = traffic.log_kbit * (copies as f32 + LEAST_FAN_OUT as f32 * event_ratio) / usable_kbit;
            is_full || fill > if did { low } else { high }
        };
        let is_settled =
            self.audience.len() >= LARGE_CROWD && !is_pouring_in && config.members.iter().all(|it| it.voter);
        (traffic.is_heavy, traffic.is_very_heavy) = (
            exceeds(followers, HEAVY, traffic.is_heavy),
            exceeds(majority, if is_settled { VERY_HEAVY_SETTLED } else { VERY_HEAVY }, traffic.is_very_heavy),
        );
        let wished = match (traffic.is_heavy, traffic.is_very_heavy) {
            (_, true) => LEAST_COPIES,
            (true, _) => majority.max(LEAST_COPIES),
            _ => followers,
        };
        // A burst that the cell will not carry must not make the followers' lines seem too thin to pass the log on.
        let carried_kbit = usable_kbit / (LEAST_COPIES as f32 + LEAST_FAN_OUT as f32 * event_ratio);
        self.cascade.review(net, desk.group, wished, traffic.log_kbit.min(carried_kbit) as u32);
        desk.group.expect_log_kbit(traffic.log_kbit as u32);

        let (copies, events_kbit) = (self.cascade.copies(desk.group), traffic.log_kbit * event_ratio * PACKETS);
        self.audience.offered = Offered {
            log_kbit: (traffic.log_kbit * copies as f32) as u32,
            stream_kbit: (events_kbit + (SEALS_KBIT * haste).min(4.0 * events_kbit)) as u32,
            is_heavy: traffic.is_heavy,
            is_steady: is_settled && traffic.is_heavy && !traffic.is_very_heavy,
            is_full: self.throttle.is_pressed(net.now),
        };
        let (queue, load, (wait, fill)) = (self.queue.len(), self.load(), self.throttle.readings());
        tracing::debug!(
            cell = self.cell.0,
            uplink_kbit,
            log_kbit,
            event_ratio,
            copies,
            queue,
            ?wait,
            fill,
            ?reserve,
            is_full,
            ?load
        );
    }
}
