//! When a cell's next entry may go, by what its coordinator's uplink and processor have yet to do.
//!
//! An action is proposed as it arrives. Only where many watch, or the uplink is thin, does it wait for company. Past its
//! share the cell slows down, in ever larger entries, and lets no newcomer in. The [`throttle`](super::throttle) sees that wait.

use std::time::Duration;

use link::{Class, HANDSHAKE_BYTES};
use wire::{Map, PeerId, PlayerId, Time};

use crate::net::Net;

/// An action waits this long for each watcher, up to the limit.
const SPACING_EACH: Duration = Duration::from_micros(200);
pub(super) const MAX_SPACING: Duration = Duration::from_millis(25);
/// And at most this long for each, while the processor is behind.
const PROCESSOR_SPACING_EACH: Duration = Duration::from_millis(5);
/// Shares of the uplink, in percent: for all that the cell sends, and for the mere headers of its entries and events.
const SHARE: u64 = 80;
const HEADER_SHARE: u64 = 25;
/// In company, one player's actions of more than this many bytes may take this share. They are repeated until they fit.
const BULKY: usize = 512;
const BULKY_SHARE: u64 = 15;
/// IP, UDP and QUIC headers and our own framing, on each packet.
pub(super) const PACKET_OVERHEAD: usize = 90;
/// What a newcomer costs beside its view: lookups, handshakes, the transfer and the session reply.
pub(super) const ARRIVAL_BYTES: usize = 6 << 10;
/// What a session request costs: the assignment and the session reply.
pub(super) const SESSION_BYTES: usize = 400;
/// The share of the uplink that calling the roll may take, in percent, and how much of that may go at once.
const ROLL_SHARE: u64 = 45;
const ROLL_BURST: Duration = Duration::from_millis(100);
/// A call, all that it brings, and the acknowledgments.
pub(super) const CALL_DATAGRAMS: u32 = 8;
/// How far the cell may run ahead of its share before it lets nobody in, and before it slows down.
const SWAMPED: Duration = Duration::from_millis(60);
const BURST: Duration = Duration::from_millis(150);
/// A debt that was run up while the uplink was underestimated must not silence the cell for seconds afterwards.
const LONGEST_DEBT: Duration = Duration::from_millis(500);
/// While earlier entries or events wait for the uplink, the next entry waits too, looking again this often, but not
/// for longer than that.
const CONGESTED: Duration = Duration::from_millis(5);
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// The span over which the cell's traffic is averaged.
const LATELY: Duration = Duration::from_secs(1);

/// Work that something of a known speed has yet to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog(Time);

impl Backlog {
    /// What is beyond `most` is forgiven, unless it is this very `work`.
    pub fn add(&mut self, now: Time, work: Duration, most: Duration) {
        self.0 = (self.0.max(now) + work).min(now + most.max(work));
    }

    pub fn wait(self, now: Time) -> Duration {
        self.0 - now
    }
}

#[derive(Default)]
pub(super) struct Pacing {
    proposed: Time,
    /// The least and the most, for the sake of company.
    pub spacing: (Duration, Duration),
    spaced_until: Time,
    longest_for_processor: Duration,
    /// Of the cell's share of the uplink, of the weakest relay's, and of the roll's.
    line: Backlog,
    relays: Backlog,
    roll: Backlog,
    /// Of each player who has lately sent a bulky action.
    bulky: Map<PlayerId, Backlog>,
    /// What the cell has lately sent, and when it last did.
    traffic_kbit: (f32, Time),
}

impl Pacing {
    pub fn new(now: Time) -> Self {
        Self { proposed: now, spacing: (Duration::ZERO, MAX_SPACING), ..Self::default() }
    }

    pub fn last_proposal(&self) -> Time {
        self.proposed
    }

    pub fn charge(&mut self, net: &Net, bytes: usize) {
        // No debt is forgiven that is still in the queue. One long entry can take a thin line for seconds.
        let time = net.time_to_send(bytes, SHARE);
        self.line.add(net.now, time, LONGEST_DEBT.max(net.wait() + time));
        self.traffic_kbit = (self.traffic_kbit(net.now) + bytes as f32 * 8.0 / LATELY.as_millis() as f32, net.now);
    }

    pub fn charge_relays(&mut self, now: Time, time: Duration) {
        self.relays.add(now, time, LONGEST_DEBT);
    }

    pub fn traffic_kbit(&self, now: Time) -> f32 {
        self.traffic_kbit.0 / (1.0 + (now - self.traffic_kbit.1).div_duration_f32(LATELY))
    }

    /// How long a command would wait behind so many `queued` bytes, beyond the gap between entries.
    /// The uplink's queue counts only if this very cell fills it.
    pub fn wait(&self, net: &Net, queued: usize) -> Duration {
        let owed = self.line.wait(net.now);
        let for_line = match owed > SWAMPED {
            true => net.wait().max(owed.min(BURST)) + net.time_to_send(queued, SHARE),
            false => Duration::ZERO,
        };
        for_line.max(self.relays.wait(net.now)).max(net.processor.lapse(net.now))
    }

    /// When the next player may be called.
    pub fn next_call(&self, net: &Net) -> Time {
        let wait = self.roll.wait(net.now).saturating_sub(ROLL_BURST);
        net.now + wait.max(if net.is_backed_up() { CONGESTED } else { Duration::ZERO })
    }

    /// The call brings a session request and the actions that have piled up, which the transport acknowledges.
    pub fn charge_call(&mut self, net: &Net, player: PeerId) {
        let handshake = if net.links.is_warm(net.now, player) { 0 } else { HANDSHAKE_BYTES };
        let sending = net.time_to_send(handshake + 2 * PACKET_OVERHEAD, ROLL_SHARE);
        self.roll.add(net.now, sending.max(net.processor.time_for(net.now, CALL_DATAGRAMS)), LONGEST_DEBT);
        self.charge(net, handshake + PACKET_OVERHEAD);
    }

    /// An entry has gone to `members`, and its events will go to `children` of the `watchers`.
    pub fn on_entry(&mut self, net: &Net, members: usize, children: usize, watchers: usize) {
        let headers = net.time_to_send(PACKET_OVERHEAD * (members + children), HEADER_SHARE);
        self.proposed = net.now;
        self.spaced_until =
            net.now + (SPACING_EACH * watchers as u32).clamp(self.spacing.0, self.spacing.1).max(headers);
        self.longest_for_processor = (PROCESSOR_SPACING_EACH * watchers as u32).min(LONGEST_WAIT);
    }

    /// Whether it is the turn of a player's action of `bytes`, which will go to `members`.
    pub fn has_its_turn(&mut self, net: &Net, player: PlayerId, bytes: usize, members: usize) -> bool {
        if bytes <= BULKY {
            return true;
        }
        self.bulky.retain(|_, it| !it.wait(net.now).is_zero());
        let backlog = self.bulky.entry(player).or_default();
        let has_turn = backlog.wait(net.now) <= BURST;
        if has_turn {
            let time = net.time_to_send(bytes * members, BULKY_SHARE);
            backlog.add(net.now, time, time + BURST);
        }
        has_turn
    }

    /// An entry that is full already would gain nothing by waiting for the processor.
    pub fn on_full_entry(&mut self) {
        self.longest_for_processor = Duration::ZERO;
    }

    /// When the next entry may be proposed.
    pub fn opens_at(&self, net: &Net) -> Time {
        let is_congested = !net.wait().is_zero() && net.now < self.proposed + LONGEST_WAIT;
        let sending =
            (net.now + self.line.wait(net.now).saturating_sub(BURST)).min(self.proposed + (LONGEST_DEBT - BURST));
        let computing = (net.now + net.processor.wait(net.now)).min(self.proposed + self.longest_for_processor);
        let draining = net.now + if is_congested { CONGESTED } else { Duration::ZERO };
        self.spaced_until.max(sending).max(computing).max(draining)
    }

    /// The same while a much stronger successor is on its way. Entries that piled up would halve its snapshot's share of the
    /// uplink, and then hold up the commits that give it a vote.
    pub fn opens_beside_relief(&self, net: &Net) -> Time {
        let queued = net.time_to_send(net.links.backlog(Class::Commit), 100);
        self.opens_at(net).max(net.now + queued.saturating_sub(SWAMPED))
    }

    pub fn is_swamped(&self, net: &Net) -> bool {
        self.line.wait(net.now).max(net.wait()) > SWAMPED || net.processor.lapse(net.now) > LONGEST_WAIT
    }
}

/// The most bytes for an entry to `members` while a successor's snapshot has most of the uplink. One of the usual size could take
/// seconds, in which the followers would disown us, and the next coordinator would begin the snapshot again.
pub(super) fn entry_beside_relief(net: &Net, members: usize) -> usize {
    (net.links.own_vitals().uplink_kbit as usize * SWAMPED.as_millis() as usize / 8 / members).max(BULKY)
}
