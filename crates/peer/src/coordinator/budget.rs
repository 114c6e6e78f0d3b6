//! What one cell may take of its coordinator's uplink.
//!
//! An action is proposed as it arrives. Only where many watch, or the uplink is thin, does it wait for company. Past its
//! share the cell slows down, in ever larger entries, and lets no newcomer in.

use std::time::Duration;

use link::{Class, HANDSHAKE_BYTES};
use wire::{Map, PeerId, PlayerId, Time};

use crate::net::Net;

/// An action waits this long for each watcher, up to the limit.
const SPACING_EACH: Duration = Duration::from_micros(200);
/// And at most this long for each, while the processor is behind.
const PROCESSOR_SPACING_EACH: Duration = Duration::from_millis(5);
pub(super) const MAX_SPACING: Duration = Duration::from_millis(25);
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
/// What an offer that is put off costs, with its acknowledgments, and the share that repeats of such offers may take.
const PUT_OFF_BYTES: usize = 250;
const PUT_OFF_SHARE: u64 = 3;
/// How far the cell may run ahead of its share before it lets nobody in, and before it slows down.
const SWAMPED: Duration = Duration::from_millis(60);
const BURST: Duration = Duration::from_millis(150);
/// A debt that was run up while the uplink was underestimated must not silence the cell for seconds afterwards.
const LONGEST_DEBT: Duration = Duration::from_millis(500);
/// While earlier entries or events wait for the uplink, the next entry waits too, looking again this often, but not
/// for longer than that.
const CONGESTED: Duration = Duration::from_millis(5);
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// How long the whole uplink may take for all copies of an entry, while a much stronger successor is on its way.
const ENTRY_BESIDE_RELIEF_MS: usize = 60;
/// The span over which the cell's traffic is averaged.
const LATELY: Duration = Duration::from_secs(1);

pub(super) struct Budget {
    proposed: Time,
    pub max_spacing: Duration,
    spaced_until: Time,
    longest_for_processor: Duration,
    /// When the cell's share will have carried all that it has sent.
    sent_by: Time,
    /// The same, but that no debt is forgiven which is still in the queue. One long entry can take a thin line for seconds.
    drained_by: Time,
    /// The same for calling the roll.
    called_by: Time,
    /// The same for the offers that have been told when to come again.
    turns_end: Time,
    /// When each player who has lately sent a bulky action may send the next.
    bulky: Map<PlayerId, Time>,
    /// What the cell has lately sent, and when it last did.
    traffic_kbit: (f32, Time),
}

impl Budget {
    pub fn new(now: Time) -> Self {
        Self {
            proposed: now,
            max_spacing: MAX_SPACING,
            spaced_until: now,
            longest_for_processor: Duration::ZERO,
            sent_by: now,
            drained_by: now,
            called_by: now,
            turns_end: now,
            bulky: Map::default(),
            traffic_kbit: (0.0, now),
        }
    }

    pub fn last_proposal(&self) -> Time {
        self.proposed
    }

    pub fn charge(&mut self, net: &Net, bytes: usize) {
        let time = time_to_send(net, bytes, SHARE);
        self.sent_by = (self.sent_by.max(net.now) + time).min(net.now + LONGEST_DEBT);
        self.drained_by = (self.drained_by.max(net.now) + time).min(net.now + LONGEST_DEBT.max(net.wait() + time));
        self.traffic_kbit = (self.traffic_kbit(net.now) + bytes as f32 * 8.0 / LATELY.as_millis() as f32, net.now);
    }

    pub fn traffic_kbit(&self, now: Time) -> f32 {
        self.traffic_kbit.0 / (1.0 + (now - self.traffic_kbit.1).div_duration_f32(LATELY))
    }

    /// How long an action would wait behind so many `queued` bytes. Zero unless this very cell fills the uplink.
    pub fn delay(&self, net: &Net, queued: impl FnOnce() -> usize) -> Duration {
        if self.drained_by - net.now > SWAMPED {
            net.wait() + time_to_send(net, queued(), SHARE)
        } else {
            Duration::ZERO
        }
    }

    /// When the next player may be called.
    pub fn next_call(&self, net: &Net) -> Time {
        let wait = (self.called_by - net.now).saturating_sub(ROLL_BURST);
        net.now + wait.max(if net.is_backed_up() { CONGESTED } else { Duration::ZERO })
    }

    /// The call brings a session request and the actions that have piled up, which the transport acknowledges.
    pub fn charge_call(&mut self, net: &Net, player: PeerId) {
        let handshake = if net.links.is_warm(net.now, player) { 0 } else { HANDSHAKE_BYTES };
        self.called_by = self.called_by.max(net.now) + time_to_send(net, handshake + 2 * PACKET_OVERHEAD, ROLL_SHARE);
        self.charge(net, handshake + PACKET_OVERHEAD);
    }

    /// How long an offer that is put off should wait. Thousands that all came again at once would leave room for nothing else.
    /// One that would give up before its turn takes none.
    pub fn next_turn(&mut self, net: &Net, patience: Duration) -> Duration {
        let wait = self.turns_end - net.now;
        if wait < patience {
            self.turns_end = net.now + wait + time_to_send(net, PUT_OFF_BYTES, PUT_OFF_SHARE);
        }
        wait.min(patience)
    }

    /// An entry of `bytes` goes to `members`, and its events will go to `children` of the `watchers`.
    pub fn charge_entry(&mut self, net: &Net, bytes: usize, members: usize, children: usize, watchers: usize) {
        let headers = time_to_send(net, PACKET_OVERHEAD * (members + children), HEADER_SHARE);
        self.proposed = net.now;
        self.longest_for_processor = (PROCESSOR_SPACING_EACH * watchers as u32).min(LONGEST_WAIT);
        self.spaced_until = net.now + (SPACING_EACH * watchers as u32).min(self.max_spacing).max(headers);
        self.charge(net, (bytes + PACKET_OVERHEAD) * members);
    }

    /// Whether it is the turn of a player's action of `bytes`, which will go to `members`.
    pub fn admits(&mut self, net: &Net, player: PlayerId, bytes: usize, members: usize) -> bool {
        if bytes <= BULKY {
            return true;
        }
        self.bulky.retain(|_, paid_at| net.now < *paid_at);
        let paid_at = self.bulky.entry(player).or_insert(net.now);
        let admitted = *paid_at - net.now <= BURST;
        if admitted {
            *paid_at += time_to_send(net, bytes * members, BULKY_SHARE);
        }
        admitted
    }

    /// When the next entry may be proposed.
    pub fn opens_at(&self, net: &Net) -> Time {
        let congested = !net.wait().is_zero() && net.now < self.proposed + LONGEST_WAIT;
        let wait =
            (self.sent_by - net.now).saturating_sub(BURST).max(if congested { CONGESTED } else { Duration::ZERO });
        let computing = (net.now + net.processor.wait(net.now)).min(self.proposed + self.longest_for_processor);
        self.spaced_until.max(net.now + wait).max(computing)
    }

    /// The same while a much stronger successor is on its way. Entries that piled up would halve its snapshot's share of the
    /// uplink, and then hold up the commits that give it a vote.
    pub fn opens_beside_relief(&self, net: &Net) -> Time {
        let queued = time_to_send(net, net.links.backlog(Class::Commit), 100);
        self.opens_at(net).max(net.now + queued.saturating_sub(Duration::from_millis(ENTRY_BESIDE_RELIEF_MS as u64)))
    }

    pub fn is_swamped(&self, net: &Net) -> bool {
        self.sent_by - net.now > SWAMPED || is_congested(net)
    }
}

/// The most bytes for an entry to `members` while a successor's snapshot has most of the uplink. One of the usual size could take
/// seconds, in which the followers would disown us, and the next coordinator would begin the snapshot again.
pub(super) fn entry_beside_relief(net: &Net, members: usize) -> usize {
    (net.links.own_vitals().uplink_kbit as usize * ENTRY_BESIDE_RELIEF_MS / 8 / members).max(BULKY)
}

/// Whether what is sent now would wait long.
fn is_congested(net: &Net) -> bool {
    net.wait() > SWAMPED
}

/// Nothing is held back while the uplink is unknown.
fn time_to_send(net: &Net, bytes: usize, percent: u64) -> Duration {
    let kbit = u64::from(net.links.own_vitals().uplink_kbit) * percent / 100;
    Duration::from_micros((bytes as u64 * 8_000).checked_div(kbit).unwrap_or(0))
}
