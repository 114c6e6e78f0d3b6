//! The network layer: everything between a peer's core and its UDP socket.
//!
//! The core hands [`Links`] messages of any size for any peer, and it answers four questions so that nothing above has to:
//!
//! - **Who is it?** The `transport` opens an authenticated QUIC session to each peer that is spoken to.
//!   A stranger's short messages can do without one (`sessionless`).
//! - **Who is alive?** Peers that the core [holds](Links::hold) are *partners*. A partner is pinged now and then
//!   (`liveness`), and one that misses a ping gets an `inquiry`, which ends in [`Health::Up`] or [`Health::Down`]. The
//!   first to notice raises an [alarm](Links::alarm), and the others check for themselves.
//! - **Which way?** Where a pair cannot talk, a third peer forwards their datagrams unread (`paths`, `forwarders`), so a peer that only
//!   we cannot reach is not down. A peer behind a home router finds that out (`reach`), and is called through a rendezvous peer
//!   while a hole is punched. One without UDP sends everything through a door (`carrier`).
//! - **When?** Every byte passes one scheduler, which keeps the home router's queue short and does the waiting here, by
//!   [`Class`]. Its pace comes from `probing` for the capacity and from watching the `uplink` for a queue. What they find
//!   is told to others as [`Vitals`], by which duties are given out. So is the [`Location`] that round trips show (`locating`).
//!
//! Delivery is best effort: a message reaches each boot of its receiver at most once, and every protocol above has a
//! retry of its own. [`Health`] is a hint about time. No promise may rest on it.
//!
//! There is no I/O here. After each call, [`poll`](Links::poll) until it returns nothing. Then [`flush`](Links::flush),
//! and call [`tick`](Links::tick) at [`next_wake`](Links::next_wake).

mod api;
mod bucket;
mod carrier;
mod clock_gain;
mod downlink;
mod expected;
mod families;
mod forwarders;
mod frame;
mod go_betweens;
mod inquiry;
mod lateness;
mod link;
mod liveness;
mod locating;
mod location;
mod messages;
mod paths;
mod probing;
mod reach;
mod sessionless;
mod silence;
mod table;
mod timing;
mod trace;
mod transport;
mod twins;
mod uplink;
mod visitors;
mod vitals;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

pub use api::{Class, Condition, Filter, HANDSHAKE_BYTES, Health, MAX_MESSAGE, Output, Stay, Usage, Vitals, is_ping};
pub use carrier::DoorCall;
pub use location::Location;
pub use messages::Care;
pub use sessionless::Brief;
pub use trace::Traced;
pub use transport::{Asked, MAX_DATAGRAM, WorldFilter, connection, hostile};
use wire::{Contact, Identity, PeerId, Rng, RulesId, Time, World};

use crate::bucket::Bucket;
use crate::downlink::Downlink;
use crate::expected::Expected;
use crate::frame::Boot;
use crate::link::Link;
use crate::liveness::Liveness;
use crate::locating::Locating;
use crate::probing::Probing;
use crate::reach::Outside;
use crate::table::{Slot, Table};
use crate::transport::Transport;
use crate::uplink::Uplink;
use crate::vitals::Line;

/// Several times the largest crowd. Beyond this, strangers are ignored until some are forgotten.
const MAX_LINKS: usize = 8192;
/// Others never begin the last of them, so that we can always call somebody.
const MAX_CALLERS: usize = MAX_LINKS - 512;

/// One peer's links to all the others.
pub struct Links {
    me: PeerId,
    boot: Boot,
    rng: Rng,
    transport: Transport,
    table: Table,
    liveness: Liveness,
    outside: Outside,
    uplink: Uplink,
    downlink: Downlink,
    probing: Probing,
    line: Line,
    locating: Locating,
    seeking: Bucket,
    expected: Expected,
    go_betweens: go_betweens::GoBetweens,
    carrier: carrier::Carrier,
    outputs: VecDeque<Output>,
    filter: Option<Filter>,
}

impl Links {
    /// `rng` must differ from boot to boot.
    pub fn new(identity: &Identity, world: &World, rules: RulesId, mut rng: Rng, now: Time) -> Self {
        let uplink = Uplink::new(now);
        Self {
            me: identity.machine(),
            boot: Boot(rng.u64(..)),
            transport: Transport::new(identity, world, rules, rng.u64(..), uplink.pace(now)),
            rng,
            table: Table::new(),
            liveness: Liveness::default(),
            outside: Outside::new(),
            uplink,
            downlink: Downlink::default(),
            probing: Probing::new(),
            line: Line::default(),
            locating: Locating::default(),
            seeking: Bucket::default(),
            expected: Expected::default(),
            go_betweens: Default::default(),
            carrier: carrier::Carrier::new(),
            outputs: VecDeque::new(),
            filter: None,
        }
    }

    /// The most that the owner lets this peer send.
    pub fn set_max_kbit(&mut self, now: Time, kbit: Option<u32>) {
        self.uplink.set_cap(kbit);
        self.review_uplink(now);
    }

    /// For the simulator: lets a [`Blob::StandIn`](wire::Blob::StandIn) arrive.
    pub fn allow_stand_ins(&mut self) {
        self.transport.stand_ins = true;
    }

    /// For the simulator: puts a model in QUIC's place. Call it before anything is sent.
    pub fn set_endpoint(&mut self, endpoint: Box<dyn connection::Endpoint>) {
        self.transport.endpoint = endpoint;
    }

    pub fn set_filter(&mut self, filter: Option<Filter>) {
        self.filter = filter;
    }

    /// Does whatever is due. It is harmless to call early.
    pub fn tick(&mut self, now: Time) {
        self.notice_lateness(now);
        self.transport.tick(now);
        self.take_news_of_exchanges(now);
        self.tend_the_expected(now);
        while let Some(slot) = self.table.due(now) {
            self.attend(now, slot);
        }
        if self.outside.wake <= now {
            self.tend_trial(now);
        }
        if self.probing.wake <= now {
            match self.has_own_line() {
                true => self.tend_probing(now),
                false => self.probing.wake = Time::NEVER,
            }
        }
        if self.carrier.wake <= now {
            self.tend_carrier(now);
        }
    }

    pub fn next_wake(&self) -> Time {
        let soonest = if self.outputs.is_empty() { self.expected.next_wake().min(self.carrier.wake) } else { Time(0) };
        self.table
            .next_wake()
            .min(self.transport.next_wake())
            .min(self.outside.wake)
            .min(self.probing.wake)
            .min(soonest)
    }

    pub fn poll(&mut self) -> Option<Output> {
        let output = self.outputs.pop_front();
        if output.is_none() {
            // Back to the start of the ring, which would otherwise go round through memory that is never in the cache.
            self.outputs.clear();
        }
        output
    }

    /// The datagrams that may leave now. Until this is called, messages to one peer gather to share them.
    pub fn flush(&mut self, now: Time) -> impl Iterator<Item = (SocketAddr, Vec<u8>)> {
        self.transport.evict_hoarders();
        if !self.transport.exchanges.is_empty() {
            self.update_exchanges();
        }
        self.ping_early(now);
        self.transport.spaces_copies = !self.uplink.is_clear(now) || self.uplink.is_shared() || self.line.is_lossy();
        self.transport.flush(now);
        self.watch_uplink(now);
        self.load(now);
        self.transport.outgoing.drain(..)
    }

    /// Gives back the memory of a burst, but for `room` outputs.
    pub fn shrink_to(&mut self, room: usize) {
        self.outputs.shrink_to(room);
        self.transport.outgoing.shrink_to(room);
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
        self.heard_at(peer).is_some()
    }

    pub fn heard_at(&self, peer: PeerId) -> Option<Time> {
        self.table.get(peer)?.heard_at
    }

    /// Whether a message to it would need no handshake.
    pub fn is_warm(&self, now: Time, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(|link| !link.is_cold(now))
    }

    /// Whether its clock has lately been seen to run faster than ours.
    pub fn clock_gains(&self, now: Time, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(|link| link.timing.clock.gains(now))
    }

    /// The round trip by the present path: as it has been, or as the queues that either end knows of would make it.
    pub fn rtt(&self, peer: PeerId) -> Option<Duration> {
        let link = self.table.get(peer)?;
        let queues_ms =
            u64::from(self.line.vitals.delay_ms) + u64::from(link.card.map_or(0, |card| card.vitals.delay_ms));
        link.timing.mean().max(link.timing.floor().map(|floor| floor + Duration::from_millis(queues_ms)))
    }

    /// The same, or else what a session or an exchange has measured, which a peer that has only just answered has already.
    pub fn rough_rtt(&self, peer: PeerId) -> Option<Duration> {
        self.rtt(peer).or_else(|| self.transport.rtt(peer)).or_else(|| self.transport.exchanges.round_trip(peer))
    }

    /// How much longer than usual its answers may take, because it or this peer is short of processor time.
    pub fn lateness(&self, now: Time, peer: PeerId) -> Duration {
        self.table.find(peer).map_or(Duration::ZERO, |slot| self.allowance(now, slot))
    }

    /// Whether this peer is so short of processor time that it should do nothing that can wait.
    pub fn is_starved(&self, now: Time) -> bool {
        self.liveness.lateness.is_starved(now)
    }

    /// How much later than usual everything happens at a starved peer.
    pub fn starvation(&self, now: Time) -> Duration {
        if self.is_starved(now) { self.liveness.lateness.lost(now) } else { Duration::ZERO }
    }

    /// The same at whichever end of a link is worse off.
    pub fn starvation_with(&self, now: Time, peer: PeerId) -> Duration {
        self.table.get(peer).map(link::Link::starvation).unwrap_or_default().max(self.starvation(now))
    }

    /// Whether `peer`, which may be this one, is starved by its own word.
    pub fn knows_starved(&self, now: Time, peer: PeerId) -> bool {
        match self.table.get(peer) {
            Some(link) => !link.starvation().is_zero(),
            None => peer == self.me && self.is_starved(now),
        }
    }

    /// Whether it is starved, or its dials meet congestion.
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.is_starved(now) || self.transport.dialling.is_congested(now)
    }

    /// Whether a reliable message that was sent at that time has arrived or still will, so that a repeat would add nothing.
    pub fn has_session_since(&self, peer: PeerId, time: Time) -> bool {
        self.transport.has_session_since(peer, time)
    }

    /// False while a third peer forwards for us.
    pub fn is_direct(&self, peer: PeerId) -> bool {
        self.table.get(peer).is_none_or(Link::is_direct)
    }

    /// The same, or for a stranger, whether the two routers may let us talk directly.
    pub fn seems_direct(&self, contact: &Contact) -> bool {
        match self.table.get(contact.id).filter(|link| link.heard_at.is_some()) {
            Some(link) => link.is_direct(),
            None => contact.via.is_none() || self.outside.reach != wire::Reach::Symmetric,
        }
    }

    /// How many peers are sent fragments, because the path to them drops long datagrams.
    pub fn narrow_paths(&self) -> usize {
        self.transport.narrow_paths()
    }

    /// The best way to it that we know: where it was last heard from, while that works.
    pub fn contact(&self, peer: PeerId) -> Option<Contact> {
        self.table.get(peer).map(|link| link.contact)
    }

    pub fn vitals(&self, peer: PeerId) -> Option<Vitals> {
        self.table.get(peer).and_then(Link::checked_vitals).or_else(|| self.transport.exchanges.vitals(peer))
    }

    pub fn partners(&self) -> impl Iterator<Item = Contact> {
        self.liveness.partners.iter().map(|&slot| self.table[slot].contact)
    }

    /// The mean round trip to our partners.
    pub fn own_round_trip_ms(&self) -> Option<u16> {
        self.line.round_trip_ms
    }

    /// Whether somebody else in the home is filling the uplink.
    pub fn is_uplink_shared(&self) -> bool {
        self.uplink.is_shared()
    }

    /// Whether the router has a queue that may be of our own making.
    pub fn fills_its_router(&self, now: Time) -> bool {
        !self.uplink.is_clear(now) && !self.uplink.is_shared()
    }

    /// When packets were last seen to queue on their way in.
    pub fn downlink_queued_at(&self) -> Option<Time> {
        self.downlink.queued_at
    }

    /// Gives the next `bytes` of views most of the uplink, however much else waits.
    pub fn hurry_views(&mut self, bytes: usize) {
        self.transport.scheduler.hurry_views(bytes);
    }

    /// The bytes of this class that wait only for the uplink.
    pub fn backlog(&self, class: Class) -> usize {
        self.transport.scheduler.backlog(class)
    }

    /// Whether a message of this class to `peer` has yet to leave, and not because the peer will take no more.
    pub fn has_backlog_for(&self, peer: PeerId, class: Class) -> bool {
        self.transport.has_backlog_for(peer, class)
    }

    /// How long a message of this class would wait for the uplink.
    pub fn wait(&self, now: Time, class: Class) -> Duration {
        self.transport.scheduler.wait(now, class)
    }

    /// How long a question to a stranger is kept from leaving. Its handshake waits in that lane twice, and then the question.
    pub fn lookup_delay(&self, now: Time) -> Duration {
        let wait = self.transport.scheduler.age(now, Class::Lookup).max(self.transport.dialling.delay(now));
        3 * wait.min(transport::HANDSHAKE_TIMEOUT) + self.starvation(now)
    }

    /// How long the oldest lookup, answer to one or handshake has waited for the uplink.
    pub fn lookups_waiting(&self, now: Time) -> Duration {
        self.transport.scheduler.age(now, Class::Lookup)
    }

    pub fn usage(&self) -> Usage {
        Usage { sessions: self.transport.sessions(), ..self.transport.usage }
    }

    /// All that were ever sent or received.
    pub fn datagrams(&self) -> u64 {
        self.transport.usage.datagrams_sent + self.transport.usage.datagrams_received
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
        let slot = self.table.insert(Link::new(now, self.transport.orient(contact)));
        self.rearm(now, slot);
        slot
    }
}

#[test]
fn the_formats_of_frames_change_only_with_their_version() {
    formats::check!("frames", wire::WIRE_VERSION, transport::schema().with::<frame::Frame>());
}
