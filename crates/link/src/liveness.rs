//! Keeping watch, while all is well.
//!
//! Two partners take turns to ping, and each ping names the delay before the next. So one exchange serves both, pings
//! never cross, and when it was the dead one's turn the survivor pings only a moment later. Each pair is slow, but a
//! peer's many partners are out of phase: one of them notices soon, and raises an alarm.
//!
//! Any packet answers a ping, but none puts one off. If it did, a peer that spoke to all its partners and then died
//! would go unnoticed for a whole turn. `journal/noticing-a-death.md` has the measurements.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, Lane, PeerId, Reach, Time};

use crate::bucket::Bucket;
use crate::detour::Route;
use crate::frame::{Boot, Card, Errand, Frame, Stamp};
use crate::inquiry::Cause;
use crate::lateness::Lateness;
use crate::link::{Link, Watch};
use crate::seal::Seen;
use crate::table::Slot;
use crate::uplink::Cargo;
use crate::{Class, Condition, Links, Output};

/// How late the other side's ping may be before we take its turn.
const TURN_GRACE: Duration = Duration::from_millis(30);
/// The time between pings while there is something that we have yet to measure.
const REFRESH: Duration = Duration::from_millis(700);
/// How long a peer that is not a partner is remembered. It must outlast any inquiry, for at-most-once delivery.
const MEMORY: Duration = Duration::from_secs(30);
/// Links are forgotten in batches, to save wake-ups.
const FORGET_EVERY_US: u64 = 5_000_000;
/// Alarms may cost five packets a second, and a hundred at once: enough for a few deaths together.
const ALARM_COST: Duration = Duration::from_millis(200);
const ALARM_DEPTH: Duration = Duration::from_secs(20);
/// A peer that answered this recently is not probed again on somebody's word.
const FRESH_ANSWER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Liveness {
    pub condition: Condition,
    pub handicap_ms: u16,
    edition: u32,
    pub partners: Vec<Slot>,
    pub remoteness: Remoteness,
    alarms: Bucket,
    /// When we last found that we had not been running.
    pub woke_at: Option<Time>,
    pub lateness: Lateness,
    /// Fills as probes to live peers get lost.
    pub losses: Bucket,
}

/// The mean of the partners' least round trips.
#[derive(Default)]
pub struct Remoteness {
    total_us: u64,
    partners: u64,
    told_ms: Option<u16>,
}

impl Remoteness {
    /// Coordinators are chosen by it, so it ignores changes up to this.
    const STEADY_MS: u16 = 2;

    pub fn millis(&self) -> u16 {
        self.told_ms.unwrap_or(u16::MAX)
    }

    /// The round trip to expect of a peer that we know nothing about.
    pub fn typical(&self) -> Duration {
        Duration::from_millis(self.told_ms.unwrap_or(100).into())
    }

    pub fn recount(&mut self, link: &mut Link) {
        let floor = link.rtt.floor().map(|floor| floor.as_micros() as u32);
        // A new route counts as the old one did until it has been measured.
        let counted = floor.or(link.counted).filter(|_| link.is_partner());
        if let Some(old) = std::mem::replace(&mut link.counted, counted) {
            (self.total_us, self.partners) = (self.total_us - u64::from(old), self.partners - 1);
        }
        if let Some(new) = counted {
            (self.total_us, self.partners) = (self.total_us + u64::from(new), self.partners + 1);
        }
        if let Some(mean) = self.total_us.checked_div(self.partners * 1000).map(|ms| ms as u16)
            && self.told_ms.is_none_or(|told| told.abs_diff(mean) > Self::STEADY_MS)
        {
            self.told_ms = Some(mean);
        }
    }
}

impl Links {
    /// Makes `contact` a partner, until it has been released as often as it was held.
    pub fn hold(&mut self, now: Time, contact: Contact) {
        if contact.id == self.me {
            return;
        }
        let slot = self.table.find(contact.id).unwrap_or_else(|| self.begin_link(now, contact));
        self.note_hearsay(now, slot, &contact);
        let link = &mut self.table[slot];
        link.holds += 1;
        if link.holds == 1 {
            self.liveness.partners.push(slot);
            self.liveness.remoteness.recount(link);
            self.inquire(now, slot, Cause::Routine);
        }
    }

    pub fn release(&mut self, peer: PeerId) {
        let Some(slot) = self.table.find(peer) else { return };
        let link = &mut self.table[slot];
        link.holds = link.holds.saturating_sub(1);
        if !link.is_partner() {
            self.liveness.partners.retain(|&partner| partner != slot);
            self.liveness.remoteness.recount(link);
        }
    }

    /// Probes `contact` now, partner or not, because it has failed to answer. Looks for a detour if need be.
    pub fn check(&mut self, now: Time, contact: Contact) {
        let Some(slot) = self.link_to(now, &contact) else { return };
        self.note_hearsay(now, slot, &contact);
        self.table[slot].used_at = now;
        self.inquire(now, slot, Cause::Doubt);
    }

    /// Tells others who know `suspect` to check on it. They are also the first to be asked for a detour.
    ///
    /// It does nothing unless `suspect` is [`Suspect`](crate::Health::Suspect), and tells nobody twice.
    pub fn alarm(&mut self, now: Time, suspect: PeerId, tell: &[Contact]) {
        let Some(slot) = self.table.find(suspect) else { return };
        // If we never could reach it directly, our failing to is no news.
        let is_news = self.tuning.alarms && self.table[slot].is_direct() && !self.table[slot].is_cold(now);
        for contact in tell.iter().filter(|contact| contact.id != suspect) {
            let Watch::Asking(inquiry) = &mut self.table[slot].watch else { return };
            if inquiry.has_missed()
                && inquiry.add_acquaintance(contact.id)
                && is_news
                && let Some(told) = self.link_to(now, contact)
                && !self.table[told].is_lost()
                && self.liveness.alarms.admit(now, ALARM_COST, ALARM_DEPTH)
            {
                self.transmit(now, told, Cargo::Upkeep, Frame::Alarm(suspect).alone(Lane::Probe));
            }
        }
    }

    /// A change is told at once to all partners, and to whoever else has exchanged vitals with us lately.
    pub fn set_condition(&mut self, now: Time, condition: Condition) {
        if std::mem::replace(&mut self.liveness.condition, condition) == condition {
            return;
        }
        self.tell_partners(now);
    }

    /// Makes this peer seem so much more remote than it is, for a slowness that round trips do not show.
    pub fn set_handicap(&mut self, handicap: Duration) {
        self.liveness.handicap_ms = handicap.as_millis().try_into().unwrap_or(u16::MAX);
    }

    pub(crate) fn tell_partners(&mut self, now: Time) {
        self.tell(now, |link| link.is_partner() || link.card.is_some());
    }

    pub(crate) fn tell(&mut self, now: Time, is_concerned: impl Fn(&Link) -> bool) {
        self.liveness.edition += 1;
        let notice = Frame::Notice(self.card(now)).alone(Lane::Prompt);
        for slot in self.table.select(|link| !link.is_lost() && is_concerned(link)) {
            let class = if self.table[slot].is_partner() { Class::Vote } else { Class::Event };
            self.transmit(now, slot, Cargo::Prompt(class), notice.clone());
        }
    }

    pub(crate) fn take_alarm(&mut self, now: Time, suspect: PeerId) {
        let Some(slot) = self.table.find(suspect) else { return };
        if self.table[slot].is_calm() && now - self.table[slot].route_at >= FRESH_ANSWER {
            self.inquire(now, slot, Cause::Alarm);
        }
    }

    /// Does what is due on one link.
    pub(crate) fn attend(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        self.reassembling -= link.arrivals.prune(now);
        if link.is_partner() {
            // So that one who is released for being down is remembered as down.
            link.used_at = now;
        }
        let link = &self.table[slot];
        if forget_at(link) <= now {
            self.reassembling -= link.arrivals.size();
            self.abandon_flow(link.id());
            return self.table.remove(slot);
        }
        if probe_at(link) <= now {
            match link.watch {
                Watch::Asking(_) => self.press(now, slot),
                _ => self.inquire(now, slot, Cause::Routine),
            }
        }
        if Self::retry_at(&self.table[slot], now) <= now {
            self.retry(now, slot);
        }
        self.rearm(now, slot);
    }

    pub(crate) fn rearm(&mut self, now: Time, slot: Slot) {
        let link = &self.table[slot];
        let wake = probe_at(link).min(Self::retry_at(link, now)).min(forget_at(link));
        self.table.set_timer(slot, wake.max(now));
    }

    pub(crate) fn card(&mut self, now: Time) -> Card {
        self.uplink.meter(now);
        self.liveness.lateness.note(now, self.table.next_wake());
        let lost_ms = self.liveness.lateness.lost(now).as_millis().try_into().unwrap_or(u16::MAX);
        Card {
            boot: self.serial.boot,
            edition: self.liveness.edition,
            vitals: self.own_vitals(),
            via: self.outside.via,
            lost_ms,
        }
    }

    pub(crate) fn ping(&mut self, now: Time, slot: Slot, by: Route, errand: Errand) {
        // Greetings and alarms make many pairs speak at once. Left in phase, they would all be silent at once too.
        let link = &self.table[slot];
        let is_in_phase =
            !link.rtt.is_settled() || matches!(&link.watch, Watch::Asking(it) if it.cause != Cause::Routine);
        let quiet = self.jittered(self.tuning.quiet);
        let quiet = if is_in_phase { quiet * self.rng.u32(10..=100) / 100 } else { quiet };
        let link = &mut self.table[slot];
        if by == link.route {
            link.turn_at = now + link.rtt.mean().unwrap_or_default() + quiet + TURN_GRACE;
            link.refresh_at = Time::NEVER;
        }
        let quiet_ms = quiet.as_millis().try_into().unwrap_or(u16::MAX);
        let ping = Frame::Ping { card: self.card(now), stamp: Stamp::of(now), quiet_ms };
        self.transmit_by(now, slot, by, errand, Cargo::Upkeep, ping.alone(Lane::Probe));
    }

    /// A ping is answered the way it came, so that the answer proves that way in both directions.
    pub(crate) fn pong(&mut self, now: Time, slot: Slot, came: Route, stamp: Stamp) {
        let pong = Frame::Pong { card: self.card(now), stamp };
        self.transmit_by(now, slot, came, Errand::Answer, Cargo::Upkeep, pong.alone(Lane::Probe));
    }

    pub(crate) fn take_turn(&mut self, now: Time, slot: Slot, quiet_ms: u16) {
        let usual = self.tuning.quiet;
        self.table[slot].turn_at = now + Duration::from_millis(quiet_ms.into()).clamp(usual / 16, usual * 2);
        self.rearm(now, slot);
    }

    pub(crate) fn take_pong(&mut self, now: Time, slot: Slot, came: Route, stamp: Stamp) {
        if came == Route::Direct {
            self.prove_direct(now, slot);
        }
        if self.table[slot].route == came {
            self.time_answer(now, slot, stamp, Lane::Probe);
            self.table[slot].timed_from = now;
            if self.table[slot].rtt.floor().is_none() {
                self.refresh_soon(now, slot);
            }
            self.rearm(now, slot);
        }
    }

    /// Asks a partner for another pong soon.
    pub(crate) fn refresh_soon(&mut self, now: Time, slot: Slot) {
        self.table[slot].refresh_at = now + self.jittered(REFRESH);
        self.rearm(now, slot);
    }

    /// Learns from an echoed stamp that left on `lane`.
    pub(crate) fn time_answer(&mut self, now: Time, slot: Slot, stamp: Stamp, lane: Lane) {
        self.notice_lateness(now);
        let Some(sent) = stamp.made(now).filter(|&sent| self.liveness.woke_at.is_none_or(|woke| sent >= woke)) else {
            return;
        };
        let allowance = self.allowance(now, slot);
        let link = &mut self.table[slot];
        if sent < link.timed_from {
            return link.rtt.guess(now - sent);
        }
        let round_trip = match lane {
            // A piece can show that there is a queue, but only a probe is small enough to show the floor.
            Lane::Bulk => {
                let sending = self.uplink.time_to_send(self.uplink.piece_len());
                (now - sent).saturating_sub(sending).max(link.rtt.floor().unwrap_or(now - sent))
            }
            _ => now - sent,
        };
        // Waiting for a processor is allowed for apart. Counted here, it would make us slow long after it had ended.
        let least = link.rtt.floor().map_or(round_trip, |floor| floor.min(round_trip));
        link.rtt.sample(now, round_trip.saturating_sub(allowance).max(least));
        self.liveness.remoteness.recount(link);
        if link.is_direct() {
            self.gauge_with(now, slot, sent, lane, round_trip);
        }
    }

    pub(crate) fn hear_directly(&mut self, now: Time, slot: Slot, addr: SocketAddr) {
        let link = &mut self.table[slot];
        if link.is_cold(now) {
            link.timed_from = now;
            self.uplink.count_handshake(now);
        }
        let was_heard = link.heard_directly_at.replace(now).is_some();
        if std::mem::replace(&mut link.contact.addr, addr) != addr && was_heard {
            self.notice_move(now, slot);
        }
        if self.table[slot].retry.is_some() {
            self.reconsider_direct(now, slot);
        }
        self.hear(now, slot);
    }

    pub(crate) fn hear(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        link.heard_at = Some(now);
        if !link.is_calm() {
            self.acquit(now, slot);
        }
    }

    pub(crate) fn note_boot(&mut self, now: Time, slot: Slot, boot: Boot) {
        let link = &mut self.table[slot];
        if link.boot.replace(boot).is_none_or(|known| known == boot) {
            return;
        }
        link.seen = Seen::default();
        self.reassembling -= std::mem::take(&mut link.arrivals).size();
        if let Some(sealing) = &mut link.sealing {
            sealing.redraw(&mut self.rng);
        }
        self.uplink.outputs.push_back(Output::Restarted(link.id()));
        self.abandon_begun(now, slot);
    }

    pub(crate) fn note_card(&mut self, now: Time, slot: Slot, card: Card) {
        self.note_boot(now, slot, card.boot);
        let link = &mut self.table[slot];
        if link.card.is_some_and(|known| known.boot == card.boot && known.edition > card.edition) {
            return;
        }
        // A peer that has just started will most likely choose the go-between that it had.
        let via = card.via.or(link.contact.via.filter(|_| card.vitals.reach != Reach::Open));
        if link.contact.via != via {
            link.contact.via = via;
            self.uplink.outputs.push_back(Output::Moved(link.contact));
        }
        let condition = card.vitals.condition;
        if link.card.replace(card).map_or(Condition::Well, |known| known.vitals.condition) != condition {
            self.uplink.outputs.push_back(Output::Condition { peer: link.id(), condition });
            self.table.restate(slot);
        }
    }

    /// Within a sixth of `span`, so that timers which were set together drift apart.
    pub(crate) fn jittered(&mut self, span: Duration) -> Duration {
        span * self.rng.u32(500..=700) / 600
    }
}

fn probe_at(link: &Link) -> Time {
    match &link.watch {
        Watch::Asking(inquiry) => inquiry.next,
        Watch::Calm if link.is_partner() => link.refresh_at.min(link.turn_at),
        Watch::Calm | Watch::Lost => Time::NEVER,
    }
}

fn forget_at(link: &Link) -> Time {
    let last = link.used_at.max(link.heard_at.unwrap_or_default());
    match link.watch {
        Watch::Asking(_) => Time::NEVER,
        _ if link.is_partner() => Time::NEVER,
        _ => Time((last + MEMORY).0.next_multiple_of(FORGET_EVERY_US)),
    }
}
