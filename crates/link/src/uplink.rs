//! The one door through which every packet leaves.
//!
//! Two buckets model the uplink. The *router* drains at the link's capacity, so its level is how long a packet sent
//! now would wait there. Prompt packets leave at once until that level is high, and then wait here, where a vote can
//! pass them. The *budget* drains at only a share of the capacity. Every packet fills it but only pieces wait for it,
//! so bulk gets what the game leaves over.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Contact, Lane, Packet, Time};

use crate::bucket::Bucket;
use crate::gauge::Gauge;
use crate::{Class, HANDSHAKE_BYTES, Output, Usage};

/// What fits in one datagram, and what IP, UDP and QUIC add to it.
const DATAGRAM: usize = 1150;
const DATAGRAM_OVERHEAD: usize = 60;
/// The router's level up to which commits, events and lookups leave at once. Votes and probes always do.
const PROMPT_LEVELS: [Duration; 3] = [Duration::from_millis(30), Duration::from_millis(20), Duration::from_millis(20)];
/// Estimates of the capacity are seldom high by more than one part in this many.
const PROMPT_MARGIN_PARTS: u32 = 8;
/// A prompt packet that has waited this long has been sent again by its owner, or is of no more use.
const MAX_WAIT: Duration = Duration::from_secs(2);
const MAX_WAITING_BYTES: usize = 2 << 20;
/// A router drops what does not fit, so its queue is never longer than about this.
const ROUTER_BRIM: Duration = Duration::from_millis(300);
/// Bulk makes way for a burst of prompt packets for no longer than this.
const BUDGET_BRIM: Duration = Duration::from_secs(1);
/// A piece leaves when both buckets are this nearly empty, so that a late timer wastes nothing.
const PIECE_LEVEL: Duration = Duration::from_millis(2);
/// A piece holds up what follows it for its own length. Larger ones need fewer receipts and timers.
const PIECE_TIME: Duration = Duration::from_millis(6);
const MAX_PIECE_DATAGRAMS: usize = 4;
/// What somebody is waiting for may borrow this much of the budget, and so leave at the link's full speed.
const URGENT_CREDIT: Duration = Duration::from_millis(250);
/// However busy the game is, bulk gets one part in this many. Otherwise nobody could join a crowd.
const TRICKLE_PARTS: u32 = 10;
const METER_SPAN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    Upkeep,
    Prompt(Class),
    Piece(Class),
    Forwarded,
}

struct Waiting {
    since: Time,
    cargo: Cargo,
    to: Contact,
    packet: Packet,
}

pub struct Uplink {
    pub outputs: VecDeque<Output>,
    pub gauge: Gauge,
    pub usage: Usage,
    pacing: bool,
    router: Bucket,
    budget: Bucket,
    trickle_at: Time,
    waiting: [VecDeque<Waiting>; PROMPT_LEVELS.len()],
    waiting_bytes: [usize; PROMPT_LEVELS.len()],
    metered_since: Time,
    metered_bytes: u64,
    prompt_kbit: u32,
}

impl Uplink {
    pub fn new(now: Time, pacing: bool) -> Self {
        Self {
            outputs: VecDeque::new(),
            gauge: Gauge::new(now),
            usage: Usage::default(),
            pacing,
            router: Bucket::default(),
            budget: Bucket::default(),
            trickle_at: now,
            waiting: Default::default(),
            waiting_bytes: Default::default(),
            metered_since: now,
            metered_bytes: 0,
            prompt_kbit: 0,
        }
    }

    /// Sends a packet now, or when its turn comes. A piece must already have waited for [`Self::opens_for`].
    pub fn offer(&mut self, now: Time, cargo: Cargo, to: Contact, packet: Packet) {
        let rank = match cargo {
            Cargo::Prompt(class) => rank_of(class),
            Cargo::Forwarded if packet.lane == Lane::Prompt => rank_of(Class::Commit),
            Cargo::Forwarded | Cargo::Upkeep | Cargo::Piece(_) => None,
        };
        match rank {
            Some(rank) if !self.is_open(now, rank) || self.waiting_bytes[..=rank].iter().any(|&bytes| bytes > 0) => {
                if self.waiting_bytes[rank] + packet.size() > MAX_WAITING_BYTES {
                    self.usage.dropped += 1;
                } else {
                    self.waiting_bytes[rank] += packet.size();
                    self.waiting[rank].push_back(Waiting { since: now, cargo, to, packet });
                }
            }
            _ => self.emit(now, cargo, to, packet),
        }
    }

    /// Sends the waiting packets whose turn has come.
    pub fn drain(&mut self, now: Time) {
        for rank in 0..PROMPT_LEVELS.len() {
            while let Some(is_stale) = self.waiting[rank].front().map(|first| now - first.since > MAX_WAIT)
                && (is_stale || self.is_open(now, rank))
                && let Some(Waiting { cargo, to, packet, .. }) = self.waiting[rank].pop_front()
            {
                self.waiting_bytes[rank] -= packet.size();
                if is_stale {
                    self.usage.dropped += 1;
                } else {
                    self.emit(now, cargo, to, packet);
                }
            }
        }
    }

    /// Waking at half the level lets several packets leave at each wake-up.
    pub fn next_wake(&self) -> Time {
        let first = self.waiting_bytes.iter().position(|&bytes| bytes > 0);
        first.map_or(Time::NEVER, |rank| self.router.falls_to(PROMPT_LEVELS[rank] * 3 / 4))
    }

    /// Nothing prompt is held back on a mere assumption.
    fn is_open(&self, now: Time, rank: usize) -> bool {
        self.router.level(now) <= PROMPT_LEVELS[rank] || self.gauge.known_kbit() == 0 || !self.pacing
    }

    /// When the next piece of this class may leave.
    pub fn opens_for(&self, class: Class) -> Time {
        if !self.pacing {
            return Time::default();
        }
        let credit = if class <= Class::View { URGENT_CREDIT } else { PIECE_LEVEL };
        self.router.falls_to(PIECE_LEVEL).max(self.budget.falls_to(credit).min(self.trickle_at))
    }

    fn emit(&mut self, now: Time, cargo: Cargo, to: Contact, packet: Packet) {
        let size = packet.size();
        let cost = self.time_to_send(size);
        let lane = if let Cargo::Prompt(_) = cargo { Lane::Prompt } else { packet.lane };
        // Prompt packets may fill the link for long, and then an estimate that is 1% high would fill the router too.
        let margin = if lane == Lane::Prompt { cost / PROMPT_MARGIN_PARTS } else { Duration::ZERO };
        self.router.pour(now, cost + margin, ROUTER_BRIM);
        self.gauge.count_sent(now, on_the_wire(size), self.router.level(now));
        self.budget.pour(now, self.gauge.at_share(cost), BUDGET_BRIM);
        match lane {
            Lane::Bulk => self.trickle_at = now + cost * TRICKLE_PARTS,
            Lane::Prompt => self.metered_bytes += on_the_wire(size) as u64,
            Lane::Probe => {}
        }
        *match cargo {
            Cargo::Upkeep => &mut self.usage.upkeep,
            Cargo::Prompt(class) | Cargo::Piece(class) => &mut self.usage.sent[class as usize],
            Cargo::Forwarded => &mut self.usage.forwarded,
        } += size as u64;
        self.outputs.push_back(Output::Transmit { to, packet });
    }

    /// A few handshakes are lost in the margin, but a crowd's would overflow the router. They hold back all but commits:
    /// nothing limits how many there are, and a cell that commits nothing only brings more.
    pub fn count_handshake(&mut self, now: Time) {
        let room = PROMPT_LEVELS[0].saturating_sub(self.router.level(now));
        self.router.pour(now, self.time_to_send(HANDSHAKE_BYTES).min(room), ROUTER_BRIM);
        self.gauge.count_sent(now, HANDSHAKE_BYTES, self.router.level(now));
    }

    pub fn time_to_send(&self, size: usize) -> Duration {
        Duration::from_micros(on_the_wire(size) as u64 * 8000 / u64::from(self.gauge.kbit()))
    }

    /// How many bytes of a message go in one piece. It leaves room for the piece's own frame.
    pub fn piece_len(&self) -> usize {
        let datagrams = PIECE_TIME.as_micros() / self.time_to_send(DATAGRAM).as_micros().max(1);
        (datagrams as usize).clamp(1, MAX_PIECE_DATAGRAMS) * DATAGRAM - 40
    }

    /// How long a probe that is sent now may wait in the router.
    pub fn wait(&self, now: Time) -> Duration {
        self.router.level(now).max(self.gauge.queue_delay())
    }

    pub fn backlog(&self, class: Class) -> usize {
        rank_of(class).map_or(0, |rank| self.waiting_bytes[rank])
    }

    /// Brings [`Self::spare_kbit`] up to date.
    pub fn meter(&mut self, now: Time) {
        let span = now - self.metered_since;
        if span >= METER_SPAN {
            let kbit = std::mem::take(&mut self.metered_bytes) * 8 / span.as_millis() as u64;
            self.prompt_kbit = self.prompt_kbit.midpoint(kbit.try_into().unwrap_or(u32::MAX));
            self.metered_since = now;
        }
    }

    pub fn spare_kbit(&self) -> u32 {
        self.gauge.known_kbit().saturating_sub(self.prompt_kbit.saturating_add(self.prompt_kbit / PROMPT_MARGIN_PARTS))
    }
}

/// Which of the waiting queues a class uses, if any.
fn rank_of(class: Class) -> Option<usize> {
    (class as usize).checked_sub(Class::Commit as usize).filter(|&rank| rank < PROMPT_LEVELS.len())
}

pub fn on_the_wire(size: usize) -> usize {
    size + size.div_ceil(DATAGRAM) * DATAGRAM_OVERHEAD
}
