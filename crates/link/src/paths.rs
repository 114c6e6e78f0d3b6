//! Choosing the path to a peer: direct if that works, and otherwise through a third peer.
//!
//! A ping may be sent by any path, and is answered the way it came, so its pong proves that path in both directions. An
//! inquiry sends such *indirect probes* through several forwarders, and the first to bring back a pong becomes the path.
//! The far side follows as soon as it is sent something that way. Only an address that it has not tried itself must first
//! answer a challenge.
//!
//! Meanwhile both sides retry the direct path, less and less often, and each has been told where the forwarder sees the
//! other: which is also how a hole is punched through a NAT. If the forwarder's line is strained, they try others too.
//!
//! A peer whose router lets no stranger in names a *rendezvous peer* in its contact: an open partner of its own, and so a
//! forwarder that can always reach it. That one may have left since the contact was written down. If a call stays
//! unanswered, the layers above are asked to [seek](Output::Seek) a newer contact.

use std::time::Duration;

use wire::{Contact, PeerId, Time};

use crate::frame::Frame;
use crate::link::{Link, Watch};
use crate::table::Slot;
use crate::timing::Timing;
use crate::transport::Path;
use crate::{Links, Output};

const FIRST_RETRY: Duration = Duration::from_millis(250);
/// How long it may take to notice that a partition has healed, or to find a forwarder that is not strained.
const MAX_RETRY_URGENT: Duration = Duration::from_secs(2);
/// A peer that has lost more partners than a small world has is most likely cut off, and any one of them will show when that
/// ends. So for each further one, it may wait this much longer before it dials the same one again.
pub(crate) const MANY_LOST: usize = 12;
const RETRY_PER_LOST: Duration = Duration::from_secs(1);
/// A forwarder works, so there is less hurry, and some pairs never meet.
const MAX_RETRY: Duration = Duration::from_secs(20);
/// A peer that is not a partner is retried only for this long after it was last used. One that is lost gets one retry for each use.
const RETRY_AFTER_USE: Duration = Duration::from_secs(5);
/// What the far side sent before it learned of our new path must not talk us out of it.
const SETTLE: Duration = Duration::from_secs(1);
/// Longer than a voter is silent while its group elects and changes.
const RIDE: Duration = Duration::from_secs(2);
/// Most who do not answer are dead, and a search costs some twenty queries: one every two seconds, and five at once.
const SEEK_COST: Duration = Duration::from_secs(2);
const SEEK_DEPTH: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
pub struct Retry {
    last: Time,
    gap: Duration,
}

impl Links {
    /// Takes in somebody's word on how to reach a peer. What the peer itself has said counts for more, while it lasts.
    pub(crate) fn note_hearsay(&mut self, slot: Slot, contact: &Contact) {
        let link = &mut self.table[slot];
        if link.card.is_none() || link.is_lost() {
            link.contact.via = contact.via.or(link.contact.via);
            link.contact.alt = link.contact.alt.or(contact.as_seen_from(link.contact.addr).alt);
        }
        link.note_rumour(self.transport.orient(*contact).addr);
    }

    /// Tries at once to reach a peer in this way. A message alone would go where the peer was first said to be.
    pub fn try_contact(&mut self, now: Time, contact: &Contact) {
        if let Some(slot) = self.link_to(now, contact) {
            self.note_hearsay(slot, contact);
            self.transport.dial(now, contact);
            self.ping_by(now, slot, Path::Direct(self.transport.orient(*contact).addr));
        }
    }

    /// The shell has punched a hole to this peer, and sends through it from now on.
    pub fn note_punched(&mut self, now: Time, contact: &Contact) {
        if let Some(slot) = self.link_to(now, contact) {
            self.table[slot].is_punched = true;
            self.try_contact(now, contact);
        }
    }

    /// Whether a peer that is saying goodbye still speaks through us. It may have no other way to hand on its votes.
    pub fn forwards_for_a_leaver(&self, now: Time) -> bool {
        let rides = |peer| self.transport.last_forwarded(peer).is_some_and(|at| now - at < RIDE);
        self.table.iter().map(|(_, link)| link.id()).any(|peer| self.state(peer).1.is_leaving() && rides(peer))
    }

    /// A frame has come by another path than ours. Decides whether that is the better one.
    pub(crate) fn consider_path(&mut self, now: Time, slot: Slot, came: Path, frame: &Frame) {
        let link = &self.table[slot];
        let is_better = match (frame, came) {
            (Frame::Pong(_), Path::Direct(_)) => true,
            (Frame::Pong(_), Path::Via(other)) => {
                link.is_doubted()
                    || self.has_strained_forwarder(link) && !self.is_strained(other)
                    || self.has_proved_better(now, link, other)
            }
            (Frame::Ping { is_off_path: true, .. }, _) => false,
            // The far side has chosen it. If both have just chosen, the lesser id prevails.
            _ => link.is_doubted() || now - link.path_at >= SETTLE || !link.is_direct() && link.id() < self.me,
        };
        if is_better {
            self.take_path(now, slot, came);
            // Shows the far side the way, even if we have nothing to say.
            self.ping(now, slot);
        }
    }

    pub(crate) fn take_path(&mut self, now: Time, slot: Slot, path: Path) {
        let link = &mut self.table[slot];
        if link.path() != path {
            let timing = match path {
                Path::Direct(addr) => link.direct_timing.take().filter(|_| addr == link.contact.addr),
                Path::Via(_) if link.is_direct() && link.timing.is_trusted() => {
                    link.direct_timing = Some(Box::new(link.timing));
                    None
                }
                Path::Via(_) => None,
            };
            (link.timing, link.unanswered, link.search) = (timing.map_or_else(Timing::default, |it| *it), 0, None);
        }
        (link.forwarder, link.retry) = match path {
            Path::Direct(addr) => {
                link.contact.move_to(addr);
                (None, None)
            }
            Path::Via(forwarder) => (Some(forwarder), link.retry.or(Some(Retry { last: now, gap: FIRST_RETRY }))),
        };
        link.path_at = now;
        self.transport.set_path(now, link.id(), path);
        self.hear(now, slot);
        self.rearm(now, slot);
    }

    /// Pings through the peer's rendezvous peer, and through up to `count` other forwarders, which it returns.
    pub(crate) fn probe_indirectly(&mut self, now: Time, slot: Slot, count: usize) -> Vec<PeerId> {
        let target = &self.table[slot];
        let go_between = if target.is_cold(now) { self.go_betweens.take(now, target.id()) } else { None };
        let go_between = go_between.filter(|it| self.transport.dial(now, it).is_some()).map(|it| it.id);
        let inquiry = match &target.watch {
            Watch::Asking(inquiry) => Some(inquiry),
            _ => None,
        };
        // By lot, for those who share our trouble are the ones that we hear most from. Only if we seem to have lost
        // the others too is it better to ask whoever was heard last.
        let is_cut_off = inquiry.is_some_and(|inquiry| inquiry.is_adjourned());
        let has_routers = self.outside.reach.is_hidden() || target.is_hidden();
        let mut lots = Vec::new();
        for (other, link) in self.table.iter() {
            let is_fit = other != slot && link.can_help(now) && target.forwarder != Some(link.id());
            if is_fit && !inquiry.is_some_and(|inquiry| inquiry.has_asked(link.id())) {
                let odds: u64 = match inquiry {
                    // It need not dial.
                    Some(inquiry) if inquiry.is_acquaintance(link.id()) => 1,
                    _ if link.is_partner() => 4,
                    _ => 64,
                };
                // An open peer can talk to both, whatever their routers are.
                let odds = if has_routers && link.is_hidden() || link.is_strained() { 64 * odds } else { odds };
                let silence = link.heard_at.filter(|_| is_cut_off).map(|heard| now - heard);
                lots.push(((silence, odds * self.rng.u64(..1 << 16)), link.id()));
            }
        }
        lots.sort_unstable();
        let chosen: Vec<_> = go_between.into_iter().chain(lots.into_iter().map(|(_, peer)| peer)).take(count).collect();
        let rendezvous_peer = target.contact.via.filter(|via| via.id != target.id() && !chosen.contains(&via.id));
        let rendezvous_peer = rendezvous_peer.filter(|via| self.transport.dial(now, &via.contact()).is_some());
        for forwarder in rendezvous_peer.map(|via| via.id).into_iter().chain(chosen.iter().copied()) {
            self.ping_by(now, slot, Path::Via(forwarder));
        }
        chosen
    }

    pub(crate) fn seek(&mut self, now: Time, slot: Slot) {
        let link = &self.table[slot];
        // If the way is right, the peer is only slow. Its neighbours often are too, and the search would make them slower.
        let is_way_lost =
            link.contact.via.is_some() && link.heard_at.is_none() && !self.transport.is_introduced(now, link.id());
        if is_way_lost && self.seeking.admit(now, SEEK_COST, SEEK_DEPTH) {
            self.outputs.push_back(Output::Seek(link.id()));
        }
    }

    /// No path works. Whatever is sent from now on begins a new session, since QUIC's own backoff would hide a recovery.
    /// There is no hurry to try again where many others have just failed too.
    pub(crate) fn give_up(&mut self, now: Time, slot: Slot, have_others_failed: bool) {
        let gap = if have_others_failed { self.jittered(MAX_RETRY_URGENT) } else { FIRST_RETRY };
        let link = &mut self.table[slot];
        (link.forwarder, link.retry, link.unanswered) = (None, Some(Retry { last: now, gap }), 0);
        (link.timing, link.direct_timing) = Default::default();
        self.transport.disconnect(link.id());
    }

    /// Has those whose path leads through this peer look for another at once.
    pub(crate) fn leave_forwarder(&mut self, now: Time, forwarder: PeerId) {
        for slot in self.table.select(|link| link.forwarder == Some(forwarder)) {
            self.table[slot].retry = Some(Retry { last: now, gap: self.jittered(FIRST_RETRY) });
            self.rearm(now, slot);
        }
    }

    pub(crate) fn retry_at(link: &Link, now: Time) -> Time {
        let Some(retry) = link.retry else { return Time::NEVER };
        // Most who are lost are dead, and each of their former partners would go on dialling them.
        let is_wanted =
            |used| now - used < RETRY_AFTER_USE && (!link.is_lost() || used > retry.last || retry.gap == FIRST_RETRY);
        if link.is_partner() || link.used_at.is_some_and(is_wanted) { retry.last + retry.gap } else { Time::NEVER }
    }

    pub(crate) fn retry(&mut self, now: Time, slot: Slot) {
        let is_urgent = self.table[slot].is_lost() || self.has_strained_forwarder(&self.table[slot]);
        let max_gap = self.jittered(if is_urgent { MAX_RETRY_URGENT } else { MAX_RETRY });
        let turn = if self.table[slot].is_lost() { self.turn_among_the_lost() } else { Duration::ZERO };
        let link = &mut self.table[slot];
        link.retry = link.retry.map(|retry| Retry { last: now, gap: (retry.gap * 2).min(max_gap) + turn });
        self.try_addresses(now, slot);
        if is_urgent && !self.transport.dialling.is_congested(now) {
            self.probe_indirectly(now, slot, 1);
        }
    }

    fn turn_among_the_lost(&mut self) -> Duration {
        let lost = self.liveness.partners.iter().filter(|&&slot| self.table[slot].is_lost()).count();
        match lost.saturating_sub(MANY_LOST) as u32 {
            0 => Duration::ZERO,
            further => RETRY_PER_LOST * further * self.rng.u32(..100) / 100,
        }
    }

    /// One who was lost is back, so the others may be too.
    pub(crate) fn hurry_retries(&mut self, now: Time) {
        let waits_its_turn =
            |link: &Link| link.is_lost() && link.retry.is_some_and(|it| it.gap > MAX_RETRY_URGENT * 7 / 6);
        for slot in self.table.select(waits_its_turn) {
            self.table[slot].retry.iter_mut().for_each(|retry| retry.gap = MAX_RETRY_URGENT);
            self.rearm(now, slot);
        }
    }

    /// Pings each address at which the peer may be.
    pub(crate) fn try_addresses(&mut self, now: Time, slot: Slot) {
        for addr in self.table[slot].addrs() {
            self.ping_by(now, slot, Path::Direct(addr));
        }
    }

    fn has_strained_forwarder(&self, link: &Link) -> bool {
        link.forwarder.is_some_and(|forwarder| self.is_strained(forwarder))
    }

    fn is_strained(&self, peer: PeerId) -> bool {
        self.table.get(peer).is_some_and(Link::is_strained)
    }
}
