//! Talking through a third peer.
//!
//! An inquiry sends scouts through several *forwarders*, and the first to bring back a pong becomes the route. The far
//! side follows as soon as it is sent something that way. A detour has one hop, and the forwarder keeps no state for
//! it.
//!
//! Meanwhile both sides retry the direct route, less and less often, and return to it on a direct pong. They begin at
//! nearly the same moment, and each has been told where the forwarder sees the other: which is also how a hole is
//! punched through a NAT.

use std::time::Duration;

use wire::{Contact, Identity, Lane, Packet, PeerId, Rng, Time};

use crate::bucket::Bucket;
use crate::frame::{self, Errand, Frame};
use crate::link::{Link, Watch};
use crate::rtt::Rtt;
use crate::seal::{Cover, Key, Secret, Ticket};
use crate::table::Slot;
use crate::uplink::Cargo;
use crate::{Links, MAX_LINKS, Output};

const FIRST_RETRY: Duration = Duration::from_millis(250);
/// How long it may take to notice that a partition has healed.
const MAX_RETRY_LOST: Duration = Duration::from_secs(3);
/// A detour works, so there is less hurry, and some pairs never meet.
const MAX_RETRY_DETOUR: Duration = Duration::from_secs(20);
/// Routers of the wrong kinds do not change, but our idea of them may be wrong.
const RETRY_HOPELESS: Duration = Duration::from_secs(120);
/// A peer that is not a partner is retried only for this long after it was last used.
const RETRY_AFTER_USE: Duration = Duration::from_secs(5);
/// A connection gets this long to show that it works. Left any longer, QUIC's own backoff would hide a recovery.
const REDIAL: Duration = Duration::from_secs(2);
/// What the far side sent before it learned of our new route must not talk us out of it.
const SETTLE: Duration = Duration::from_secs(1);
/// Prompt packets that we forward may take one part in this many of the uplink, in bursts of half a second's worth.
const FORWARD_PARTS: u32 = 4;
const FORWARD_DEPTH: Duration = Duration::from_millis(500);
/// Strangers may make us derive a hundred keys a second, about 1% of a core.
const KEY_COST: Duration = Duration::from_millis(10);
const KEY_DEPTH: Duration = Duration::from_secs(5);
/// A forwarder can make up any number of senders. They may fill the first quarter of the table, and the second only so
/// many to each forwarder.
const MAX_SPONSORED: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Direct,
    Via(PeerId),
}

#[derive(Clone, Copy, Debug)]
pub struct Retry {
    last: Time,
    gap: Duration,
    dialled: Time,
}

pub struct Sealing {
    key: Key,
    ours: Ticket,
    theirs: Option<Ticket>,
    /// The forwarder by which it first reached us, unless we were the first to seal.
    sponsor: Option<PeerId>,
}

impl Sealing {
    fn new(key: Key, sponsor: Option<PeerId>, rng: &mut Rng) -> Box<Self> {
        Box::new(Self { key, ours: Ticket::draw(rng), theirs: None, sponsor })
    }

    /// Makes everything that was sealed for us so far stale.
    pub fn redraw(&mut self, rng: &mut Rng) {
        self.ours = Ticket::draw(rng);
    }
}

pub struct Detours {
    secret: Secret,
    forwarding: Bucket,
    deriving: Bucket,
    pub seeking: Bucket,
}

impl Detours {
    pub fn new(identity: &Identity) -> Self {
        Self {
            secret: Secret::of(identity),
            forwarding: Bucket::default(),
            deriving: Bucket::default(),
            seeking: Bucket::default(),
        }
    }
}

impl Links {
    /// Sends by the link's route.
    pub(crate) fn transmit(&mut self, now: Time, slot: Slot, cargo: Cargo, packet: Packet) {
        self.transmit_by(now, slot, self.table[slot].route, Errand::Route, cargo, packet);
    }

    pub(crate) fn transmit_by(
        &mut self,
        now: Time,
        slot: Slot,
        by: Route,
        errand: Errand,
        cargo: Cargo,
        packet: Packet,
    ) {
        let to = self.table[slot].contact;
        let Route::Via(forwarder) = by else { return self.uplink.offer(now, cargo, to, packet) };
        let serial = self.next_serial();
        let forwarder = self.table.get(forwarder).map(|link| link.contact);
        let link = &mut self.table[slot];
        if link.sealing.is_none() {
            link.sealing = self.detours.secret.share(self.me, to.id).map(|key| Sealing::new(key, None, &mut self.rng));
        }
        let (Some(forwarder), Some(sealing)) = (forwarder, &link.sealing) else {
            self.uplink.usage.dropped += 1;
            return;
        };
        let cover = Cover { senders: sealing.ours, receivers: sealing.theirs, errand };
        let Packet { lane, head, body } = sealing.key.seal(serial, cover, packet);
        let to = Contact { via: to.via.filter(|_| errand == Errand::Scout), ..to };
        self.uplink.offer(now, cargo, forwarder, Frame::Forward { to, errand }.carrying(lane, &head, body));
    }

    /// Pings through up to `count` forwarders, and returns them.
    pub(crate) fn scout(&mut self, now: Time, slot: Slot, count: usize) -> Vec<PeerId> {
        if count == 0 {
            return Vec::new();
        }
        let inquiry = match &self.table[slot].watch {
            Watch::Asking(inquiry) => Some(inquiry),
            _ => None,
        };
        // By lot, for those who share our trouble are the ones that we hear most from. Only if we seem to have lost
        // the others too is it better to ask whoever was heard last.
        let is_cut_off = inquiry.is_some_and(|inquiry| inquiry.is_adjourned());
        let has_routers = self.outside.reach.is_hidden() || self.table[slot].is_hidden();
        let mut lots = Vec::new();
        for (other, link) in self.table.iter() {
            let is_fit = other != slot && link.is_at_hand(now);
            if is_fit && !inquiry.is_some_and(|inquiry| inquiry.has_asked(link.id())) {
                let odds = match inquiry {
                    // It need not dial.
                    Some(inquiry) if inquiry.is_acquaintance(link.id()) => 1,
                    _ if link.is_partner() => 4,
                    _ => 64,
                };
                // An open peer can talk to both, whatever their routers are.
                let odds = if has_routers && link.is_hidden() { 64 * odds } else { odds };
                let silence = link.heard_directly_at.filter(|_| is_cut_off).map(|heard| now - heard);
                lots.push(((silence, odds * self.rng.u32(..1 << 16)), link.id()));
            }
        }
        lots.sort_unstable();
        let chosen: Vec<_> = lots.into_iter().take(count).map(|(_, peer)| peer).collect();
        for &forwarder in &chosen {
            self.ping(now, slot, Route::Via(forwarder), Errand::Scout);
        }
        chosen
    }

    /// Passes on a packet for somebody else, if we can reach its receiver and spare the uplink.
    pub(crate) fn forward(&mut self, now: Time, sender: Slot, to: Contact, errand: Errand, carried: Packet) {
        let from = Contact { via: None, ..self.table[sender].contact };
        if errand == Errand::Scout {
            self.uplink.offer(now, Cargo::Upkeep, from, Frame::Witness.alone(Lane::Probe));
        }
        let to = match self.table.get(to.id) {
            Some(link) if link.retry.is_some() => return,
            Some(link) if !link.is_cold(now) => link.contact,
            // It would not let us in.
            _ if to.via.is_some() => return,
            _ => to,
        };
        let packet = Frame::Forwarded { from }.carrying(carried.lane, &carried.head, carried.body);
        if to.id == self.me || to.id == from.id || packet.size() > packet.lane.max_len() {
            return;
        }
        if packet.lane == Lane::Bulk {
            return self.forward_paced(now, to, packet);
        }
        // A forwarder that is half full turns scouts away, and so takes on no more pairs.
        let depth = if errand == Errand::Scout { FORWARD_DEPTH / 2 } else { FORWARD_DEPTH };
        if self.detours.forwarding.admit(now, self.uplink.time_to_send(packet.size()) * FORWARD_PARTS, depth) {
            self.uplink.offer(now, Cargo::Forwarded, to, packet);
        } else {
            self.uplink.usage.dropped += 1;
        }
    }

    /// Takes a packet that `forwarder` says is from `sender`.
    pub(crate) fn unseal(&mut self, now: Time, forwarder: Contact, sender: Contact, sealed: Packet) -> Option<()> {
        let key = match self.table.get(sender.id).and_then(|link| link.sealing.as_ref()) {
            Some(sealing) => sealing.key,
            None if self.detours.deriving.admit(now, KEY_COST, KEY_DEPTH) => {
                self.detours.secret.share(self.me, sender.id)?
            }
            None => return None,
        };
        let (serial, cover, mut packet) = key.open(sealed).filter(|_| sender.id != forwarder.id)?;
        let frame = frame::take(&mut packet.head)?;
        let slot = self.table.find(sender.id).or_else(|| self.link_within(self.room_by(forwarder.id), now, &sender))?;
        let came = Route::Via(forwarder.id);

        let sealing =
            self.table[slot].sealing.get_or_insert_with(|| Sealing::new(key, Some(forwarder.id), &mut self.rng));
        if cover.receivers != Some(sealing.ours) {
            if cover.errand != Errand::Answer {
                self.answer_stale(now, slot, came, cover.senders, frame);
            }
            if cover.errand == Errand::Scout {
                self.dial_back(now, slot, sender);
            }
            return None;
        }
        self.note_boot(now, slot, serial.boot);
        let link = &mut self.table[slot];
        link.seen.admit(serial.number).then_some(())?;
        link.sealing.as_mut()?.theirs = Some(cover.senders);
        link.note_rumour(sender.addr);

        let should_follow = match cover.errand {
            // If both sides have just chosen, the lesser id prevails.
            Errand::Route => {
                link.is_doubted() || now - link.route_at >= SETTLE || (!link.is_direct() && sender.id < self.me)
            }
            Errand::Answer => link.is_doubted() || link.needs_calling(now) && !link.is_calm(),
            Errand::Scout => link.is_lost(),
        };
        if should_follow && (link.route != came || link.is_lost()) {
            self.take_detour(now, slot, came);
        }
        if self.table[slot].route == came || cover.errand == Errand::Route {
            self.hear(now, slot);
        }
        self.dispatch(now, slot, came, frame, packet);
        Some(())
    }

    /// How large the table may grow by this forwarder's strangers.
    fn room_by(&self, forwarder: PeerId) -> usize {
        let sponsors = self.table.iter().filter_map(|(_, link)| link.sealing.as_ref()?.sponsor);
        let has_had_its_share = sponsors.filter(|&sponsor| sponsor == forwarder).count() >= MAX_SPONSORED;
        MAX_LINKS / if has_had_its_share { 4 } else { 2 }
    }

    /// A packet without our ticket may be a replay, so it changes nothing. The answer tells a true sender the ticket.
    fn answer_stale(&mut self, now: Time, slot: Slot, came: Route, theirs: Ticket, frame: Frame) {
        let quote = |links: &mut Self, ticket| {
            links.table[slot].sealing.as_mut().and_then(|sealing| std::mem::replace(&mut sealing.theirs, ticket))
        };
        let known = quote(self, Some(theirs));
        if let Frame::Ping { stamp, .. } = frame {
            self.pong(now, slot, came, stamp);
        } else {
            let notice = Frame::Notice(self.card(now)).alone(Lane::Probe);
            self.transmit_by(now, slot, came, Errand::Answer, Cargo::Upkeep, notice);
        }
        quote(self, known);
    }

    fn take_detour(&mut self, now: Time, slot: Slot, route: Route) {
        let link = &mut self.table[slot];
        link.retry.get_or_insert(Retry { last: now, gap: FIRST_RETRY, dialled: now });
        let kept = match &mut link.watch {
            Watch::Asking(inquiry) => inquiry.take_kept(),
            _ => Vec::new(),
        };
        self.change_route(now, slot, route);
        self.hear(now, slot);
        // Shows the far side the way, even if we have nothing to say.
        self.ping(now, slot, route, Errand::Route);
        for (class, packet) in kept {
            self.transmit(now, slot, Cargo::Prompt(class), packet);
        }
    }

    fn change_route(&mut self, now: Time, slot: Slot, route: Route) {
        let link = &mut self.table[slot];
        (link.route, link.route_at) = (route, now);
        (link.rtt, link.timed_from) = (Rtt::default(), now);
        self.rewind_flow(now, slot);
        self.rearm(now, slot);
    }

    /// Only a pong proves that the direct route works both ways.
    pub(crate) fn prove_direct(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        (link.retry, link.route_at) = (None, now);
        if !link.is_direct() {
            self.change_route(now, slot, Route::Direct);
        }
    }

    /// A packet came by the direct route, which we had given up.
    pub(crate) fn reconsider_direct(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        if link.is_lost() {
            (link.timed_from, link.refresh_at) = (now, now);
            self.prove_direct(now, slot);
        } else if let Some(retry) = &mut link.retry {
            (retry.gap, link.used_at) = (retry.gap.min(2 * FIRST_RETRY), now);
            self.rearm(now, slot);
        }
    }

    /// No route works. Whatever is sent from now on goes directly, on a new connection.
    pub(crate) fn give_up(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        link.retry = Some(Retry { last: now, gap: FIRST_RETRY, dialled: now });
        if !link.is_direct() {
            self.change_route(now, slot, Route::Direct);
        }
        self.redial(slot);
    }

    pub(crate) fn retry_at(link: &Link, now: Time) -> Time {
        match link.retry {
            Some(retry) if link.is_partner() || now - link.used_at < RETRY_AFTER_USE => retry.last + retry.gap,
            _ => Time::NEVER,
        }
    }

    pub(crate) fn retry(&mut self, now: Time, slot: Slot) {
        let is_lost = self.table[slot].is_lost();
        let max_gap = self.jittered(if is_lost { MAX_RETRY_LOST } else { MAX_RETRY_DETOUR });
        let redial = REDIAL + 2 * self.allowance(now, slot);
        let is_hopeless = !is_lost && self.table[slot].is_cold(now) && self.is_hopeless(&self.table[slot]);
        let link = &mut self.table[slot];
        let Some(retry) = &mut link.retry else { return };
        let waited = retry.gap;
        (retry.last, retry.gap) = (now, if is_hopeless { RETRY_HOPELESS } else { (waited * 2).min(max_gap) });
        if is_hopeless && waited < RETRY_HOPELESS {
            return;
        }
        if now - retry.dialled.max(link.heard_directly_at.unwrap_or_default()) >= redial {
            retry.dialled = now;
            self.redial(slot);
        }
        self.ping(now, slot, Route::Direct, Errand::Route);
        if is_lost {
            self.call(now, slot);
            self.scout(now, slot, 1);
        }
    }

    fn redial(&mut self, slot: Slot) {
        let link = &mut self.table[slot];
        if let Some(rumour) = &mut link.rumour {
            std::mem::swap(rumour, &mut link.contact.addr);
        }
        self.uplink.outputs.push_back(Output::Disconnect(link.id()));
    }
}
