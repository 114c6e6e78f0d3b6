//! Keeping watch, while all is well.
//!
//! Two partners take turns to ping, and each ping names the delay before the next. So one exchange serves both, pings
//! never cross, and when it was the dead one's turn the survivor pings only a moment later. Each pair is slow, but a
//! peer's many partners are out of phase: one of them notices soon, and raises an alarm.
//!
//! Any packet answers a ping, but none puts one off. If it did, a peer that spoke to all its partners and then died
//! would go unnoticed for a whole turn. `journal/noticing-a-death.md` has the measurements.

use std::time::Duration;

use wire::{Contact, Lane, PeerId, Reach, Time};

use crate::bucket::Bucket;
use crate::frame::{Card, Frame};
use crate::inquiry::Cause;
use crate::lateness::Lateness;
use crate::link::{Link, Watch};
use crate::table::Slot;
use crate::transport::Path;
use crate::vitals::millis;
use crate::{Class, Condition, Health, Links, Output};

/// The mean time from one ping between two partners to the next.
const QUIET: Duration = Duration::from_secs(3);
/// The same where nobody else could notice a death, while somebody plays.
const QUIET_IN_A_PAIR: Duration = Duration::from_secs(1);
/// A peer with many partners gives each longer, so that it hears from one of them this often.
const BETWEEN_PINGS: Duration = Duration::from_millis(200);
/// Two of these still keep a session, and a router's mapping, open.
const LONGEST_QUIET: Duration = Duration::from_secs(8);
/// How late the other side's ping may be before we take its turn.
const TURN_GRACE: Duration = Duration::from_millis(30);
/// A peer that is awake anyway sends a ping up to this much early, which saves a wake-up.
const EARLY: Duration = Duration::from_millis(150);
/// One ping in so many waits for its timer all the same, since late timers are how a peer learns that it is starved.
const PUNCTUAL_PINGS: u8 = 5;
/// The timers that are looked through for such a ping.
const NEXT_TIMERS: usize = 4;
/// A ping that has had no pong for this long, from a peer that is alive, was lost. That is held against its link for a minute.
const LOST_AFTER: Duration = Duration::from_millis(1500);
const LOSSY_FOR: Duration = Duration::from_secs(60);
/// How long a peer that is not a partner is remembered. It outlasts a session.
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
    edition: u32,
    pub partners: Vec<Slot>,
    alarms: Bucket,
    /// When we last found that we had not been running.
    pub woke_at: Option<Time>,
    pub lateness: Lateness,
}

impl Liveness {
    pub fn may_alarm(&mut self, now: Time) -> bool {
        !self.lateness.is_starved(now) && self.alarms.admit(now, ALARM_COST, ALARM_DEPTH)
    }
}

impl Links {
    /// Makes `contact` a partner, until it has been released as often as it was held.
    pub fn hold(&mut self, now: Time, contact: Contact) {
        if contact.id == self.me {
            return;
        }
        let slot = self.table.find(contact.id).unwrap_or_else(|| self.begin_link(now, contact));
        self.note_hearsay(slot, &contact);
        let link = &mut self.table[slot];
        link.holds += 1;
        if link.holds == 1 {
            self.liveness.partners.push(slot);
            self.inquire(now, slot, Cause::Routine);
        }
    }

    pub fn release(&mut self, peer: PeerId) {
        let Some(slot) = self.table.find(peer) else { return };
        let link = &mut self.table[slot];
        link.holds = link.holds.saturating_sub(1);
        if !link.is_partner() {
            self.liveness.partners.retain(|&partner| partner != slot);
        }
    }

    /// Probes `contact` now, partner or not, because it has failed to answer. Looks for a forwarder if need be.
    pub fn check(&mut self, now: Time, contact: Contact) {
        if self.expected.includes(contact.id) {
            return;
        }
        let Some(slot) = self.link_to(now, &contact) else { return };
        self.note_hearsay(slot, &contact);
        self.table[slot].used_at = Some(now);
        // Where either end is starved every answer is overdue, and probes would leave it time for nothing else.
        if now - self.table[slot].pinged_at < self.starvation_with(now, contact.id) {
            return;
        }
        self.transport.hurry(now, contact.id);
        self.inquire(now, slot, Cause::Doubt);
    }

    /// Tells others who know `suspect` to check on it. They are also the first to be asked to forward.
    ///
    /// It does nothing unless `suspect` is [`Suspect`](crate::Health::Suspect), and tells nobody twice.
    pub fn alarm(&mut self, now: Time, suspect: PeerId, tell: &[Contact]) {
        let Some(slot) = self.table.find(suspect) else { return };
        // If we never could reach it directly, our failing to is no news.
        let is_news = self.table[slot].is_direct() && !self.table[slot].is_cold(now);
        for contact in tell.iter().filter(|contact| contact.id != suspect) {
            let Watch::Asking(inquiry) = &mut self.table[slot].watch else { return };
            let missed_at = inquiry.missed_at;
            if inquiry.has_missed() && inquiry.add_acquaintance(contact.id) && is_news {
                self.send_alarm(now, contact.id, suspect, missed_at);
            }
        }
    }

    pub(crate) fn send_alarm(&mut self, now: Time, to: PeerId, suspect: PeerId, missed_at: Time) {
        if let Some(told) = self.table.find(to).filter(|&told| !self.table[told].is_cold(now))
            && self.liveness.may_alarm(now)
        {
            let alarm = Frame::Alarm { suspect, overdue_ms: millis(now - missed_at) };
            self.transmit(now, told, Class::Commit, alarm.alone(Lane::Probe));
        }
    }

    /// A change is told at once to all partners, and to whoever else has exchanged vitals with us lately.
    pub fn set_condition(&mut self, now: Time, condition: Condition) {
        if std::mem::replace(&mut self.liveness.condition, condition) == condition {
            return;
        }
        self.tell(now, |link| link.is_partner() || link.card.is_some() && link.used_at.is_some());
    }

    pub fn say_goodbye(&mut self, now: Time) {
        let partners = self.liveness.partners.iter().map(|&slot| &self.table[slot]);
        let running = partners.filter(|link| link.health != Health::Down).filter_map(|link| link.card);
        let last = running.filter_map(|card| card.vitals.condition.goodbye_rank()).max();
        self.set_condition(now, Condition::Leaving { rank: last.map_or(0, |rank| rank.saturating_add(1)) });
    }

    /// Our next turns may be long. Partners who were not told would all raise the alarm, and their probes would make the turns longer.
    pub fn warn_of_lateness(&mut self, now: Time) {
        self.liveness.lateness.expect(now);
        self.tell_watchers(now);
    }

    /// These are about to decide something by our vitals, and cannot wait for the next ping.
    pub fn tell_vitals(&mut self, now: Time, peers: &[PeerId]) {
        self.tell(now, |link| peers.contains(&link.id()));
    }

    /// Tells our vitals to those who keep an eye on us.
    pub(crate) fn tell_watchers(&mut self, now: Time) {
        self.tell(now, |link| link.is_partner() || now < link.turn_at);
    }

    pub(crate) fn tell(&mut self, now: Time, is_concerned: impl Fn(&Link) -> bool) {
        self.liveness.edition += 1;
        let card = self.card(now);
        for slot in self.table.select(|link| !link.is_cold(now) && is_concerned(link)) {
            let notice = Frame::Notice(self.table[slot].shown(card)).alone(Lane::Prompt);
            self.transmit(now, slot, self.table[slot].ping_class(), notice);
        }
    }

    pub(crate) fn take_alarm(&mut self, now: Time, suspect: PeerId, overdue: Duration) {
        let Some(slot) = self.table.find(suspect) else { return };
        if self.table[slot].is_calm() && now - self.table[slot].path_at >= FRESH_ANSWER {
            self.inquire(now, slot, Cause::Alarm);
        }
        let link = &mut self.table[slot];
        let missed_at = Time(now.0.saturating_sub(overdue.as_micros() as u64));
        if let Watch::Asking(inquiry) = &mut link.watch
            && link.heard_at < Some(missed_at)
        {
            inquiry.corroborate(missed_at, self.line.is_lossy());
        }
    }

    /// Does what is due on one link.
    pub(crate) fn attend(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        if link.is_partner() {
            // So that one who is released for being down is remembered as down.
            link.used_at = Some(now);
        }
        let link = &self.table[slot];
        if forget_at(link) <= now {
            self.transport.disconnect(link.id());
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

    pub(crate) fn ping_early(&mut self, now: Time) {
        let by = now + EARLY;
        if self.table.next_wake() > by || !self.liveness.lateness.lost(now).is_zero() {
            return;
        }
        let is_ready = |&slot: &Slot| {
            let link = &self.table[slot];
            link.may_ping_early && link.is_calm() && probe_at(link) <= by
        };
        let ready = self.table.due_by(by).take(NEXT_TIMERS).find(is_ready);
        if let Some(slot) = ready {
            self.inquire(now, slot, Cause::Routine);
        }
    }

    pub(crate) fn rearm(&mut self, now: Time, slot: Slot) {
        let link = &self.table[slot];
        let wake = probe_at(link).min(Self::retry_at(link, now)).min(forget_at(link));
        self.table.set_timer(slot, wake.max(now));
    }

    pub(crate) fn card_for(&mut self, now: Time, slot: Slot) -> Card {
        let card = self.card(now);
        self.table[slot].shown(card)
    }

    fn card(&mut self, now: Time) -> Card {
        self.liveness.lateness.note(now, self.table.next_wake());
        let lost_ms = millis(self.liveness.lateness.lost(now));
        Card {
            boot: self.boot,
            edition: self.liveness.edition,
            vitals: self.own_vitals(),
            via: self.outside.via,
            lost_ms,
        }
    }

    /// Pings also measure loss and queues, so they are spared only where there are none, or a starved peer would measure itself.
    fn ping_interval(&self, now: Time, slot: Slot) -> Duration {
        let link = &self.table[slot];
        let is_sound =
            link.is_direct() && link.timing.is_trusted() && !self.is_lossy(now, slot) && self.uplink.is_clear(now);
        if link.is_partner() && self.liveness.partners.len() == 1 && !self.is_idle() {
            return QUIET_IN_A_PAIR;
        }
        let spread = BETWEEN_PINGS * self.liveness.partners.len() as u32;
        if (is_sound || self.is_starved(now)) && link.is_partner() { spread.clamp(QUIET, LONGEST_QUIET) } else { QUIET }
    }

    pub(crate) fn ping(&mut self, now: Time, slot: Slot) {
        self.ping_by(now, slot, self.table[slot].path());
    }

    pub(crate) fn ping_by(&mut self, now: Time, slot: Slot, by: Path) {
        // Greetings and alarms make many pairs speak at once. Left in phase, they would all be silent at once too.
        let link = &self.table[slot];
        let is_in_phase =
            !link.timing.is_settled() || matches!(&link.watch, Watch::Asking(it) if it.cause != Cause::Routine);
        let is_off_path = by != link.path();
        let quiet = self.jittered(self.ping_interval(now, slot));
        let quiet = if is_in_phase { quiet * self.rng.u32(10..=100) / 100 } else { quiet };
        if !is_off_path {
            self.count_lost_pings(now, slot);
            let link = &mut self.table[slot];
            link.turn_at = now + link.timing.mean().unwrap_or_default() + quiet + TURN_GRACE;
            link.may_ping_early = false;
            (link.unanswered, link.pinged_at) = (link.unanswered.saturating_add(1), now);
        }
        let ping = Frame::Ping { card: self.card_for(now, slot), quiet_ms: millis(quiet), is_off_path };
        self.transmit_by(now, slot, by, self.table[slot].ping_class(), ping.alone(Lane::Probe), false);
    }

    /// A ping is answered the way it came, so that the answer proves that way in both directions.
    pub(crate) fn take_ping(&mut self, now: Time, slot: Slot, came: Path, card: Card, quiet_ms: Option<u16>) {
        self.note_card(now, slot, card);
        self.count_lost_pings(now, slot);
        if let Some(quiet_ms) = quiet_ms {
            self.table[slot].turn_at =
                now + Duration::from_millis(quiet_ms.into()).clamp(QUIET / 16, LONGEST_QUIET * 4 / 3);
            self.table[slot].may_ping_early = !self.is_lossy(now, slot) && self.rng.u8(..PUNCTUAL_PINGS) > 0;
            self.rearm(now, slot);
        }
        let pong = Frame::Pong(self.card_for(now, slot)).alone(Lane::Probe);
        self.transmit_by(now, slot, came, self.table[slot].ping_class(), pong, false);
    }

    pub(crate) fn take_pong(&mut self, now: Time, slot: Slot, came: Path, card: Card) {
        self.note_card(now, slot, card);
        let link = &mut self.table[slot];
        if came == link.path() && link.unanswered > 0 {
            (link.unanswered, link.path_at) = (link.unanswered - 1, now);
            if link.is_direct() && link.is_partner() {
                self.line.count_ping(false);
            }
        }
    }

    fn count_lost_pings(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        if link.unanswered > 0 && now - link.pinged_at >= LOST_AFTER && link.is_calm() {
            // One partner that was cut off for a moment must not count for many.
            let lost = std::mem::take(&mut link.unanswered).min(3);
            link.lossy_until = now + LOSSY_FOR;
            if link.is_direct() && link.is_partner() {
                (0..lost).for_each(|_| self.line.count_ping(true));
            }
        }
    }

    pub(crate) fn hear(&mut self, now: Time, slot: Slot) {
        let link = &mut self.table[slot];
        link.heard_at = Some(now);
        if !link.is_calm() {
            self.acquit(now, slot);
        }
    }

    pub(crate) fn note_card(&mut self, now: Time, slot: Slot, card: Card) {
        let link = &mut self.table[slot];
        match link.card {
            Some(known) if known.boot != card.boot => {
                // Its clock has begun again.
                (link.timing, link.direct_timing) = Default::default();
                self.outputs.push_back(Output::Restarted(link.id()));
            }
            Some(known) if known.edition > card.edition => return,
            _ => {}
        }
        link.card_at = now;
        // A peer that has just started will most likely choose the rendezvous peer that it had.
        let via = card.via.or(link.contact.via.filter(|_| card.vitals.reach != Reach::Open));
        if std::mem::replace(&mut link.contact.via, via) != via {
            self.outputs.push_back(Output::Moved(link.contact));
        }
        let (peer, was_strained) = (link.id(), link.is_strained());
        let has_sagged = link.is_partner()
            && link.card.is_some_and(|known| (1..known.vitals.uplink_kbit / 2).contains(&card.vitals.uplink_kbit));
        if link.card.replace(card).map_or(Condition::Well, |known| known.vitals.condition) != card.vitals.condition {
            self.outputs.push_back(Output::Condition { peer, condition: card.vitals.condition });
            self.table.restate(slot);
        }
        // It is about to hand its duties on by our last figure, and whatever slowed its line may have slowed ours.
        if has_sagged {
            self.probe_soon(now);
        }
        if self.table[slot].is_strained() && !was_strained {
            self.leave_forwarder(now, peer);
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
        Watch::Calm if link.is_partner() => link.turn_at,
        Watch::Calm | Watch::Lost => Time::NEVER,
    }
}

fn forget_at(link: &Link) -> Time {
    let last = link.used_at.max(link.heard_at).unwrap_or(link.pinged_at);
    match link.watch {
        Watch::Asking(_) => Time::NEVER,
        _ if link.is_partner() => Time::NEVER,
        _ => Time((last + MEMORY).0.next_multiple_of(FORGET_EVERY_US)),
    }
}
