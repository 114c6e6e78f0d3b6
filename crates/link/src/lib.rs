//! One peer's links to the others: liveness, detours and the uplink.
//!
//! [`Links`] stands between a peer's core and its transport. The core hands it messages of any size for any peer, and
//! it answers three questions so that nothing above has to:
//!
//! - **Who is alive?** Peers that the core [holds](Links::hold) are *partners*. A partner is probed now and
//!   then (`liveness`), and one that misses a probe gets an `inquiry`, which ends in [`Health::Up`] or
//!   [`Health::Down`]. The first to notice raises an [alarm](Links::alarm), and the others check for themselves.
//! - **Which way?** Where a pair cannot talk, a third peer forwards (`detour`) what it can neither read nor forge
//!   (`seal`). A peer that only we cannot reach is not down. A peer behind a home router finds that out (`reach`), and
//!   is called through a go-between while a hole is punched (`hidden`).
//! - **When?** A home router has one deep queue, and whatever waits in it delays everything behind. So the `uplink`
//!   keeps that queue short and does the waiting here, by [`Class`]. Long messages go in paced pieces (`bulk`,
//!   `reassembly`), at a rate that the `gauge` learns.
//!
//! Delivery is best effort: a message reaches each boot of its receiver at most once, and every protocol above has a
//! retry of its own. [`Health`] is a hint about time. No promise may rest on it.
//!
//! There is no I/O here. After each call, [`poll`](Links::poll) until it returns nothing, and call
//! [`tick`](Links::tick) at [`next_wake`](Links::next_wake).

mod api;
mod bucket;
mod bulk;
mod detour;
#[cfg(test)]
mod floods;
mod frame;
mod gauge;
mod hidden;
mod inquiry;
mod lateness;
mod link;
mod liveness;
mod messages;
mod reach;
mod reassembly;
mod rtt;
mod seal;
mod table;
mod uplink;

use std::collections::VecDeque;
use std::time::Duration;

pub use api::{Class, Condition, HANDSHAKE_BYTES, Health, MAX_MESSAGE, Output, Tuning, Usage, Vitals};
use wire::{Contact, Identity, Packet, PeerId, Rng, Time};

use crate::bulk::Bulk;
use crate::detour::Detours;
use crate::frame::{Boot, Serial};
use crate::link::Link;
use crate::liveness::Liveness;
use crate::reach::Outside;
use crate::table::{Slot, Table};
use crate::uplink::Uplink;

/// Several times the largest crowd. Beyond this, strangers are ignored until some are forgotten.
const MAX_LINKS: usize = 8192;
/// Others never begin the last of them, so that we can always call somebody.
const MAX_CALLERS: usize = MAX_LINKS - 512;

/// Everything between one peer and its transport.
pub struct Links {
    me: PeerId,
    /// The last serial that was used.
    serial: Serial,
    tuning: Tuning,
    rng: Rng,
    table: Table,
    liveness: Liveness,
    detours: Detours,
    outside: Outside,
    uplink: Uplink,
    bulk: Bulk,
    /// Second copies, and when each is due.
    echoes: VecDeque<(Time, PeerId, Packet)>,
    /// The memory taken by messages that have partly arrived.
    reassembling: usize,
}

impl Links {
    /// `rng` must differ from boot to boot: the boot id, and with it every nonce, is drawn from it.
    pub fn new(identity: Identity, rng: Rng, now: Time) -> Self {
        Self::tuned(identity, rng, now, Tuning::default())
    }

    pub fn tuned(identity: Identity, mut rng: Rng, now: Time, tuning: Tuning) -> Self {
        Self {
            me: identity.id(),
            serial: Serial { boot: Boot(rng.u64(..)), number: 0 },
            tuning,
            rng,
            table: Table::new(),
            liveness: Liveness::default(),
            detours: Detours::new(&identity),
            outside: Outside::new(),
            uplink: Uplink::new(now, tuning.pacing),
            bulk: Bulk::new(),
            echoes: VecDeque::new(),
            reassembling: 0,
        }
    }

    /// Does whatever is due. It is harmless to call early.
    pub fn tick(&mut self, now: Time) {
        self.notice_lateness(now);
        while let Some(slot) = self.table.due(now) {
            self.attend(now, slot);
        }
        if self.outside.wake <= now {
            self.tend_trial(now);
        }
        self.uplink.drain(now);
        self.send_echoes(now);
        if self.bulk.next_wake() <= now {
            self.pump(now);
        }
    }

    pub fn next_wake(&self) -> Time {
        let echo = self.echoes.front().map_or(Time::NEVER, |&(due, ..)| due);
        self.table.next_wake().min(self.uplink.next_wake()).min(self.bulk.next_wake()).min(echo).min(self.outside.wake)
    }

    pub fn poll(&mut self) -> Option<Output> {
        let output = self.uplink.outputs.pop_front();
        if output.is_none() {
            // Back to the start of the ring, which would otherwise go round through memory that is never in the cache.
            self.uplink.outputs.clear();
        }
        output
    }

    /// Gives back the memory of a burst, but for `room` outputs.
    pub fn shrink_to(&mut self, room: usize) {
        self.uplink.outputs.shrink_to(room);
    }

    /// A peer that is not a partner is forgotten, and so up again, half a minute after it was last used or heard.
    pub fn health(&self, peer: PeerId) -> Health {
        self.table.state(peer).0
    }

    /// Its health, and the condition that it last told us of. It is much cheaper than [`Self::vitals`].
    #[inline]
    pub fn state(&self, peer: PeerId) -> (Health, Condition) {
        self.table.state(peer)
    }

    /// Prefetches what a packet from or to `peer` will need.
    #[inline]
    pub fn anticipate(&self, peer: PeerId) {
        self.table.get(peer).map(wire::prefetch);
    }

    /// Whether it has been heard at all since we began to keep track of it.
    pub fn heard(&self, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(|link| link.heard_at.is_some())
    }

    /// Whether a message to it would need no handshake.
    pub fn is_warm(&self, now: Time, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(|link| !link.is_cold(now))
    }

    /// The smoothed round trip by the present route.
    pub fn rtt(&self, peer: PeerId) -> Option<Duration> {
        self.table.get(peer)?.rtt.mean()
    }

    /// How much longer than usual its answers may take, because it or this peer is short of processor time.
    pub fn lateness(&self, now: Time, peer: PeerId) -> Duration {
        self.table.find(peer).map_or(Duration::ZERO, |slot| self.allowance(now, slot))
    }

    /// False while a third peer forwards for us.
    pub fn is_direct(&self, peer: PeerId) -> bool {
        self.table.get(peer).is_none_or(Link::is_direct)
    }

    /// The best way to it that we know: where it was last heard from, while that works.
    pub fn contact(&self, peer: PeerId) -> Option<Contact> {
        self.table.get(peer).map(|link| link.contact)
    }

    pub fn vitals(&self, peer: PeerId) -> Option<Vitals> {
        Some(self.table.get(peer)?.card?.vitals)
    }

    pub fn own_vitals(&self) -> Vitals {
        let handicap_ms = reach::handicap_ms(self.outside.reach).saturating_add(self.liveness.handicap_ms);
        Vitals {
            condition: self.liveness.condition,
            reach: self.outside.reach,
            remoteness_ms: self.liveness.remoteness.millis().saturating_add(handicap_ms),
            uplink_kbit: self.uplink.gauge.known_kbit(),
            spare_kbit: self.uplink.spare_kbit(),
        }
    }

    /// The mean round trip to our partners.
    pub fn own_round_trip_ms(&self) -> Option<u16> {
        Some(self.liveness.remoteness.millis()).filter(|&millis| millis != u16::MAX)
    }

    /// The bytes of this class that have yet to leave.
    pub fn backlog(&self, class: Class) -> usize {
        self.uplink.backlog(class) + self.bulk.backlog(class)
    }

    pub fn usage(&self) -> Usage {
        let gauge = &self.uplink.gauge;
        Usage { uplink_kbit: gauge.known_kbit(), queue_delay: gauge.queue_delay(), ..self.uplink.usage }
    }

    fn next_serial(&mut self) -> Serial {
        self.serial.number += 1;
        self.serial
    }

    /// The link to `contact`, begun if need be and if there is room.
    fn link_to(&mut self, now: Time, contact: &Contact) -> Option<Slot> {
        self.link_within(MAX_LINKS, now, contact)
    }

    fn link_within(&mut self, room: usize, now: Time, contact: &Contact) -> Option<Slot> {
        self.table
            .find(contact.id)
            .or_else(|| (contact.id != self.me && self.table.len() < room).then(|| self.begin_link(now, *contact)))
    }

    fn begin_link(&mut self, now: Time, contact: Contact) -> Slot {
        let slot = self.table.insert(Link::new(now, contact));
        self.rearm(now, slot);
        slot
    }
}

#[test]
fn the_formats_of_frames_change_only_with_their_version() {
    formats::check!("frames", wire::WIRE_VERSION, formats::Schema::default().with::<frame::Frame>());
}
