//! Finding out whether a silent peer is dead.
//!
//! An inquiry is a ping, and if that is missed a few quick [`ROUNDS`] more: direct pings against loss, and indirect probes
//! through third peers against a cut. Any sign of life ends it.
//!
//! The partners of a dead peer begin their inquiries at different times. The first to finish tells those whom it has alarmed,
//! and they need only miss two pings of their own to agree.
//!
//! The fault may be ours, and a peer that accuses everybody does more harm than one that is late. So, after
//! Lifeguard, a verdict is put off if we have only just woken, if our router is full, or if none of the third peers
//! answered us either. It is put off a few times only: a peer that is really cut off must find out. Where
//! either end is short of processor time, every step is stretched by its `lateness`.

use std::time::Duration;

use wire::{Lane, PeerId, Time};

use crate::frame::Frame;
use crate::link::Watch;
use crate::table::Slot;
use crate::{Class, Health, Links, Output};

/// The indirect probes of each round after the first miss. If a peer has lost half its links, twelve all fail one time in
/// 4,000.
const ROUNDS: [usize; 4] = [3, 0, 6, 3];
/// The same where we know nobody else who knows it. Each forwarder has to dial it, and if it is silent because too many
/// are dialling it already, twelve more for each of them keep it so.
const ROUNDS_FOR_A_STRANGER: [usize; 4] = [1, 0, 1, 1];
/// The same where it has lately answered without a session. A first miss is then mostly a queue of handshakes.
const ROUNDS_FOR_A_DIAL: [usize; 4] = [0, 1, 0, 2];
/// The least time between rounds. Closer pings would be lost to one and the same burst.
const MIN_GAP: Duration = Duration::from_millis(60);
/// The least time from the first miss to a verdict: its router may have filled before it could tell us.
const MIN_TRIAL: Duration = Duration::from_millis(500);
/// The same where the transport has to dial, and may have to repeat a lost handshake packet.
const MIN_COLD_TRIAL: Duration = Duration::from_millis(1500);
const MAX_PATIENCE: Duration = Duration::from_secs(2);
const MAX_ADJOURNMENTS: u8 = 5;
/// A forwarder that hears the peer may have no room for our call for half a minute, where all start together.
const MAX_ADJOURNMENTS_IF_INTRODUCED: u8 = 20;
/// With a queue this long our own router may be dropping the pings.
const FULL_ROUTER: Duration = Duration::from_millis(100);
/// A timer that fires this late shows that we were not running, and answers may be waiting unread.
const LATE: Duration = Duration::from_millis(100);
/// After that, time for those who gave up on us to dial again.
const WAKING: Duration = Duration::from_secs(1);
const MAX_ACQUAINTANCES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It was time.
    Routine,
    /// We have reason to think that what we send does not arrive.
    Doubt,
    Alarm,
}

pub struct Inquiry {
    pub next: Time,
    began: Time,
    /// When the first answer was due that we know of, ours or another's.
    pub missed_at: Time,
    pub cause: Cause,
    is_cold: bool,
    /// Misses that will be overlooked before the first round.
    excuses: u8,
    /// Our router was full when a ping left, since the last adjournment.
    met_full_router: bool,
    rounds: usize,
    /// Another peer has found it down.
    is_seconded: bool,
    adjournments: u8,
    /// Peers that know the suspect too.
    acquaintances: Vec<PeerId>,
    forwarders: Vec<PeerId>,
}

impl Inquiry {
    pub fn has_missed(&self) -> bool {
        self.rounds > 0
    }

    /// Somebody else has missed it too, so a miss of ours is no mere loss, unless losses are common.
    pub fn corroborate(&mut self, missed_at: Time, is_lossy: bool) {
        (self.missed_at, self.excuses) = (self.missed_at.min(missed_at), self.excuses.min(is_lossy.into()));
    }

    /// Whether it has missed an answer, and nothing on our side explains that.
    pub fn is_telling(&self) -> bool {
        self.has_missed() && !self.is_cold && !self.met_full_router && !self.is_adjourned()
    }

    pub fn acquaintances(&self) -> &[PeerId] {
        &self.acquaintances
    }

    pub fn is_adjourned(&self) -> bool {
        self.adjournments > 0
    }

    /// Whether `peer` was added.
    pub fn add_acquaintance(&mut self, peer: PeerId) -> bool {
        let is_new = self.acquaintances.len() < MAX_ACQUAINTANCES && !self.acquaintances.contains(&peer);
        if is_new {
            self.acquaintances.push(peer);
        }
        is_new
    }

    pub fn is_acquaintance(&self, peer: PeerId) -> bool {
        self.acquaintances.contains(&peer)
    }

    pub fn has_asked(&self, peer: PeerId) -> bool {
        self.forwarders.contains(&peer)
    }
}

impl Links {
    /// Opens an inquiry, unless one is open or has already failed.
    pub(crate) fn inquire(&mut self, now: Time, slot: Slot, cause: Cause) {
        let link = &self.table[slot];
        if link.is_calm() {
            let is_cold = link.is_cold(now);
            let (is_lossy, next) = (self.is_lossy(now, slot), now + self.patience(now, slot));
            self.table[slot].watch = Watch::Asking(Box::new(Inquiry {
                next,
                began: now,
                missed_at: next,
                cause,
                is_cold,
                excuses: u8::from(is_lossy && !is_cold),
                met_full_router: false,
                rounds: 0,
                is_seconded: false,
                adjournments: 0,
                acquaintances: Vec::new(),
                forwarders: Vec::new(),
            }));
            self.ping(now, slot);
        }
        self.rearm(now, slot);
    }

    pub(crate) fn is_lossy(&self, now: Time, slot: Slot) -> bool {
        now < self.table[slot].lossy_until || self.line.is_lossy()
    }

    /// How long an answer may take.
    pub(crate) fn patience(&self, now: Time, slot: Slot) -> Duration {
        let link = &self.table[slot];
        let answer = link.timing.patience().unwrap_or(self.line.typical_round_trip() * 3 / 2 + MIN_GAP / 2);
        // A handshake, and perhaps one with its rendezvous peer first.
        let trips = if link.is_cold(now) { 2 + u32::from(link.contact.via.is_some()) } else { 1 };
        let theirs = Duration::from_millis(link.card.map_or(0, |card| card.vitals.delay_ms).into());
        ((answer + self.queue(now)) * trips + theirs + self.allowance(now, slot) + self.time_to_answer_all(slot))
            .min(MAX_PATIENCE)
    }

    /// An alarm has all its partners probe a suspect at once. One with a slow processor is punctual until then, and has no lateness to tell of.
    fn time_to_answer_all(&self, slot: Slot) -> Duration {
        // A probe and its answer, directly and through a forwarder. It is taken to have as many partners as we do.
        let datagrams = 4 * self.liveness.partners.len() as u32;
        let limit = self.table[slot].card.map(|card| card.vitals.datagram_limit).filter(|&per_s| per_s > 0);
        limit.map_or(Duration::ZERO, |per_s| Duration::from_secs(1) * datagrams / u32::from(per_s))
    }

    /// How long a ping may wait on our own side.
    pub(crate) fn queue(&self, now: Time) -> Duration {
        let scheduler = &self.transport.scheduler;
        (scheduler.router_level(now) + scheduler.wait(now, Class::Event)).max(self.uplink.delay(now))
    }

    /// The time that either end has lately lost, waiting for a processor, and the forwarder between them.
    pub(crate) fn allowance(&self, now: Time, slot: Slot) -> Duration {
        let link = &self.table[slot];
        let forwarder = link.forwarder.and_then(|forwarder| self.table.get(forwarder));
        let cards = [Some(link), forwarder].into_iter().flatten().filter_map(|link| link.card);
        let theirs: Duration = cards.map(|card| Duration::from_millis(card.lost_ms.into())).sum();
        (self.liveness.lateness.lost(now) + theirs).min(MAX_PATIENCE)
    }

    /// Takes an inquiry one step further, because nothing has been heard.
    pub(crate) fn press(&mut self, now: Time, slot: Slot) {
        let patience = self.patience(now, slot);
        let is_waking = self.liveness.woke_at.is_some_and(|woke| now - woke < WAKING);
        // An indirect probe takes two round trips, and its forwarder may have to dial.
        let indirect = patience + 2 * self.line.typical_round_trip();
        let is_router_full = self.queue(now) > FULL_ROUTER;
        let is_unsent = self.transport.is_undialled(self.table[slot].id());
        let is_introduced = self.transport.is_introduced(now, self.table[slot].id());
        let is_in_reach = self.met_briefly(now, self.table[slot].id()).is_some_and(|it| it.via.is_none());
        let Watch::Asking(inquiry) = &mut self.table[slot].watch else { return };
        if is_unsent {
            return inquiry.next = now + patience;
        }

        inquiry.met_full_router |= is_router_full;
        let is_late = inquiry.rounds == 1;
        let gap = (patience / 2).max(MIN_GAP);
        let trial = if inquiry.is_cold { MIN_COLD_TRIAL } else { MIN_TRIAL };
        let last_gap = indirect.max(trial.saturating_sub(gap * (ROUNDS.len() as u32 - 1)));
        let may_adjourn = inquiry.adjournments < MAX_ADJOURNMENTS;
        let (wait, probes) = if is_waking && may_adjourn {
            inquiry.adjournments += 1;
            (indirect, 0)
        } else if inquiry.excuses > 0 {
            inquiry.excuses -= 1;
            (patience, 0)
        } else if inquiry.is_seconded && inquiry.rounds > 0 && !inquiry.is_cold && !inquiry.met_full_router {
            return self.convict(now, slot);
        } else if let Some(&probes) = if inquiry.is_cold && is_in_reach {
            ROUNDS_FOR_A_DIAL
        } else if inquiry.acquaintances.is_empty() && inquiry.rounds > 0 || inquiry.is_cold {
            ROUNDS_FOR_A_STRANGER
        } else {
            ROUNDS
        }
        .get(inquiry.rounds)
        {
            inquiry.rounds += 1;
            let is_last = inquiry.rounds == ROUNDS.len();
            // One miss may only mean that a stranger is far away.
            if is_last || !inquiry.is_cold {
                self.report(now, slot, Health::Suspect);
            }
            (if is_last { last_gap } else { gap }, probes)
        } else if is_introduced && inquiry.adjournments < MAX_ADJOURNMENTS_IF_INTRODUCED {
            inquiry.adjournments += 1;
            (MIN_COLD_TRIAL, 0)
        } else if may_adjourn && self.adjourn(now, slot) {
            (indirect, ROUNDS[0])
        } else {
            self.announce_verdict(now, slot);
            return self.convict(now, slot);
        };

        if self.table[slot].is_direct() {
            self.try_addresses(now, slot);
        } else {
            self.ping(now, slot);
        }
        if is_late {
            self.seek(now, slot);
        }
        let asked = if probes > 0 && !is_introduced { self.probe_indirectly(now, slot, probes) } else { Vec::new() };
        if let Watch::Asking(inquiry) = &mut self.table[slot].watch {
            inquiry.forwarders.extend(asked);
            inquiry.next = now + wait;
        }
    }

    /// Puts off a verdict if the fault may be ours, and says whether it did.
    fn adjourn(&mut self, now: Time, slot: Slot) -> bool {
        let Watch::Asking(inquiry) = &self.table[slot].watch else { return false };
        let (began, met_full_router) = (inquiry.began, inquiry.met_full_router);
        let answered = |&peer| self.table.get(peer).is_some_and(|link| link.heard_at > Some(began));
        let seems_cut_off = !inquiry.forwarders.iter().any(answered)
            && self.liveness.partners.iter().any(|&other| other != slot && !self.table[other].is_lost());
        if seems_cut_off {
            self.doubt_reach(now);
            // A roll call. If only one partner can still be reached, this finds it.
            for partner in self.liveness.partners.clone() {
                if self.table[partner].heard_at <= Some(began) {
                    self.inquire(now, partner, Cause::Doubt);
                }
            }
        }
        let (is_adjourned, is_router_full) = (seems_cut_off || met_full_router, self.queue(now) > FULL_ROUTER);
        if let Watch::Asking(inquiry) = &mut self.table[slot].watch {
            inquiry.adjournments += u8::from(is_adjourned);
            inquiry.met_full_router = is_router_full;
        }
        is_adjourned
    }

    fn announce_verdict(&mut self, now: Time, slot: Slot) {
        let link = &self.table[slot];
        let Watch::Asking(inquiry) = &link.watch else { return };
        // One that seemed cut off itself, or never could reach the suspect directly, has no news for others.
        if inquiry.is_cold || inquiry.is_adjourned() || !link.is_direct() {
            return;
        }
        let verdict = Frame::Verdict(link.id()).alone(Lane::Probe);
        for told in inquiry.acquaintances.clone() {
            if let Some(told) = self.table.find(told).filter(|&told| !self.table[told].is_cold(now)) {
                self.transmit(now, told, Class::Commit, verdict.clone());
            }
        }
    }

    pub(crate) fn take_verdict(&mut self, now: Time, suspect: PeerId) {
        self.take_alarm(now, suspect, Duration::ZERO);
        let Some(slot) = self.table.find(suspect) else { return };
        if let Watch::Asking(inquiry) = &mut self.table[slot].watch {
            inquiry.is_seconded = true;
            if inquiry.rounds > 2 && !inquiry.is_cold && !inquiry.met_full_router {
                inquiry.next = now;
                self.rearm(now, slot);
            }
        }
    }

    fn convict(&mut self, now: Time, slot: Slot) {
        self.report(now, slot, Health::Down);
        let watch = std::mem::replace(&mut self.table[slot].watch, Watch::Lost);
        self.give_up(now, slot, matches!(watch, Watch::Asking(inquiry) if inquiry.is_seconded));
    }

    /// Ends all doubt, because the peer was heard.
    pub(crate) fn acquit(&mut self, now: Time, slot: Slot) {
        self.report(now, slot, Health::Up);
        if matches!(std::mem::replace(&mut self.table[slot].watch, Watch::Calm), Watch::Lost) {
            self.hurry_retries(now);
        }
        self.rearm(now, slot);
    }

    fn report(&mut self, now: Time, slot: Slot, health: Health) {
        let link = &mut self.table[slot];
        if std::mem::replace(&mut link.health, health) == health {
            return;
        }
        let peer = link.id();
        let firsthand = !matches!(&link.watch, Watch::Asking(inquiry) if inquiry.cause == Cause::Alarm);
        self.outputs.push_back(Output::Health { peer, health, firsthand });
        self.table.restate(slot);
        if health == Health::Suspect {
            for rider in self.table.select(|link| link.forwarder == Some(peer)) {
                self.inquire(now, rider, Cause::Doubt);
            }
        }
    }

    pub(crate) fn notice_lateness(&mut self, now: Time) {
        self.liveness.lateness.note(now, self.table.next_wake());
        if now - self.table.next_wake() > LATE {
            self.liveness.woke_at = Some(now);
        }
    }
}
