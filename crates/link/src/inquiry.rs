//! Finding out whether a silent peer is dead.
//!
//! An inquiry is a ping, and if that is missed a few quick [`ROUNDS`] more: direct pings against loss, and *scouts*
//! through third peers against a cut. Any sign of life ends it.
//!
//! The fault may be ours, and a peer that accuses everybody does more harm than one that is late. So, after
//! Lifeguard, a verdict is put off if we have only just woken, if our router is full, or if none of the third peers
//! answered us either. It is put off a few times only: a peer that is really cut off must find out. Where
//! either end is short of processor time, every step is stretched by its `lateness`.

use std::time::Duration;

use wire::{Packet, PeerId, Time};

use crate::detour::Route;
use crate::frame::Errand;
use crate::link::Watch;
use crate::table::Slot;
use crate::{Class, Health, Links, Output};

/// The scouts sent in each round after the first miss. If a peer has lost half its links, twelve scouts all fail one
/// time in 4,000.
const ROUNDS: [usize; 4] = [3, 0, 6, 3];
/// The same for a stranger. Each of these scouts has to dial it, and if it is silent because too many are dialling it
/// already, twelve more for each of them keep it so.
const COLD_ROUNDS: [usize; 4] = [1, 0, 1, 1];
/// The least time between rounds. Closer pings would be lost to one and the same burst.
const MIN_GAP: Duration = Duration::from_millis(60);
/// The least time from the first miss to a verdict: the routers at both ends may have filled, 200 ms each.
const MIN_TRIAL: Duration = Duration::from_millis(500);
/// The same where the transport has to dial, and may have to repeat a lost handshake packet.
const MIN_COLD_TRIAL: Duration = Duration::from_millis(1500);
const MAX_PATIENCE: Duration = Duration::from_secs(2);
const MAX_ADJOURNMENTS: u8 = 5;
/// With a queue this long our own router may be dropping the pings.
const FULL_ROUTER: Duration = Duration::from_millis(100);
/// A timer that fires this late shows that we were not running, and answers may be waiting unread.
const LATE: Duration = Duration::from_millis(100);
/// After that, time for those who gave up on us to dial again.
const WAKING: Duration = Duration::from_secs(1);
/// How long a lost probe is held against a link. While several have been lost lately, it is held against all links.
const LOSSY_FOR: Duration = Duration::from_secs(60);
const LOSS_COST: Duration = Duration::from_secs(10);
/// What is kept to send again by a detour.
const MAX_KEPT: usize = 64;
const MAX_KEPT_LEN: usize = 8 << 10;
const MAX_ACQUAINTANCES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It was time.
    Routine,
    /// We have reason to think that what we send does not arrive.
    Doubt,
    Alarm,
    /// A lookup asks a hidden peer. It can do without, so only the go-between is troubled.
    Lookup,
}

pub struct Inquiry {
    pub next: Time,
    began: Time,
    pub cause: Cause,
    is_cold: bool,
    /// Misses that will be overlooked before the first round.
    excuses: u8,
    is_excused: bool,
    /// Our router was full when a ping left, since the last adjournment.
    met_full_router: bool,
    rounds: usize,
    adjournments: u8,
    /// Peers that know the suspect too.
    acquaintances: Vec<PeerId>,
    scouts: Vec<PeerId>,
    kept: Vec<(Class, Packet)>,
}

impl Inquiry {
    pub fn has_missed(&self) -> bool {
        self.rounds > 0
    }

    pub fn is_adjourned(&self) -> bool {
        self.adjournments > 0
    }

    /// Whether the route is in such doubt that a message should be numbered, and kept for another.
    pub fn would_keep(&self, len: usize) -> bool {
        (self.has_missed() || self.is_cold || matches!(self.cause, Cause::Doubt | Cause::Lookup))
            && self.kept.len() < MAX_KEPT
            && len <= MAX_KEPT_LEN
    }

    pub fn keep(&mut self, class: Class, packet: Packet) {
        self.kept.push((class, packet));
    }

    pub fn take_kept(&mut self) -> Vec<(Class, Packet)> {
        std::mem::take(&mut self.kept)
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
        self.scouts.contains(&peer)
    }
}

impl Links {
    /// Opens an inquiry, unless one is open or has already failed.
    pub(crate) fn inquire(&mut self, now: Time, slot: Slot, cause: Cause) {
        let link = &self.table[slot];
        if link.is_calm() {
            let route = link.route;
            let is_cold = link.is_direct() && link.is_cold(now);
            let is_lossy = self.is_lossy(now, slot);
            self.table[slot].watch = Watch::Asking(Box::new(Inquiry {
                next: now + self.patience(now, slot),
                began: now,
                cause,
                is_cold,
                excuses: u8::from(is_lossy && !is_cold),
                is_excused: false,
                met_full_router: false,
                rounds: 0,
                adjournments: 0,
                acquaintances: Vec::new(),
                scouts: Vec::new(),
                kept: Vec::new(),
            }));
            self.ping(now, slot, route, Errand::Route);
            if self.table[slot].needs_calling(now) {
                self.call(now, slot);
            }
        } else if let Watch::Asking(inquiry) = &mut self.table[slot].watch
            && inquiry.cause == Cause::Lookup
        {
            inquiry.cause = cause;
        }
        self.rearm(now, slot);
    }

    pub(crate) fn is_lossy(&self, now: Time, slot: Slot) -> bool {
        now < self.table[slot].lossy_until || self.liveness.losses.level(now) > LOSS_COST
    }

    /// How long an answer may take.
    pub(crate) fn patience(&self, now: Time, slot: Slot) -> Duration {
        let link = &self.table[slot];
        let answer = link.rtt.patience().unwrap_or(self.liveness.remoteness.typical() * 3 / 2 + MIN_GAP / 2);
        let trips = 1 + u32::from(link.is_direct() && link.is_cold(now)) + u32::from(link.needs_calling(now));
        (answer * trips + self.uplink.wait(now) + self.allowance(now, slot)).min(MAX_PATIENCE)
    }

    /// The time that either end has lately lost, waiting for a processor.
    pub(crate) fn allowance(&self, now: Time, slot: Slot) -> Duration {
        let theirs = Duration::from_millis(self.table[slot].card.map_or(0, |card| card.lost_ms).into());
        (self.liveness.lateness.lost(now) + theirs).min(MAX_PATIENCE)
    }

    /// Takes an inquiry one step further, because nothing has been heard.
    pub(crate) fn press(&mut self, now: Time, slot: Slot) {
        let patience = self.patience(now, slot);
        let is_waking = self.liveness.woke_at.is_some_and(|woke| now - woke < WAKING);
        // A scout's way is two round trips, and its forwarder may have to dial.
        let scouting = patience + 2 * self.liveness.remoteness.typical();
        let (route, is_call) = (self.table[slot].route, self.table[slot].needs_calling(now));
        let Watch::Asking(inquiry) = &mut self.table[slot].watch else { return };

        inquiry.met_full_router |= self.uplink.wait(now) > FULL_ROUTER;
        let (is_wanted, is_late) = (inquiry.cause != Cause::Lookup, inquiry.rounds == 1);
        let gap = (patience / 2).max(MIN_GAP);
        let trial = if inquiry.is_cold { MIN_COLD_TRIAL } else { MIN_TRIAL };
        let last_gap = scouting.max(trial.saturating_sub(gap * (ROUNDS.len() as u32 - 1)));
        let may_adjourn = inquiry.adjournments < MAX_ADJOURNMENTS;
        let (wait, scouts) = if is_waking && may_adjourn {
            inquiry.adjournments += 1;
            (scouting, 0)
        } else if inquiry.excuses > 0 {
            (inquiry.excuses, inquiry.is_excused) = (inquiry.excuses - 1, true);
            (patience, 0)
        } else if let Some(&scouts) =
            if inquiry.is_cold && inquiry.acquaintances.is_empty() { COLD_ROUNDS } else { ROUNDS }.get(inquiry.rounds)
        {
            inquiry.rounds += 1;
            let is_last = inquiry.rounds == ROUNDS.len();
            // One miss may only mean that a stranger is far away.
            if is_last || !inquiry.is_cold {
                self.report(now, slot, Health::Suspect);
            }
            (if is_last { last_gap } else { gap }, scouts)
        } else if may_adjourn && self.adjourn(now, slot) {
            (scouting, ROUNDS[0])
        } else {
            return self.convict(now, slot);
        };

        self.ping(now, slot, route, Errand::Route);
        if scouts > 0 {
            self.call(now, slot);
        }
        if is_call && is_wanted && is_late {
            self.seek(now, slot);
        }
        let asked = self.scout(now, slot, if is_wanted { scouts } else { 0 });
        if let Watch::Asking(inquiry) = &mut self.table[slot].watch {
            inquiry.scouts.extend(asked);
            inquiry.next = now + wait;
        }
    }

    /// Puts off a verdict if the fault may be ours, and says whether it did.
    fn adjourn(&mut self, now: Time, slot: Slot) -> bool {
        let Watch::Asking(inquiry) = &self.table[slot].watch else { return false };
        let (began, met_full_router) = (inquiry.began, inquiry.met_full_router);
        let answered = |&peer| self.table.get(peer).is_some_and(|link| link.heard_directly_at > Some(began));
        let seems_cut_off = inquiry.cause != Cause::Lookup
            && !inquiry.scouts.iter().any(answered)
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
        let is_adjourned = seems_cut_off || met_full_router;
        if let Watch::Asking(inquiry) = &mut self.table[slot].watch {
            inquiry.adjournments += u8::from(is_adjourned);
            inquiry.met_full_router = self.uplink.wait(now) > FULL_ROUTER;
        }
        is_adjourned
    }

    fn convict(&mut self, now: Time, slot: Slot) {
        self.report(now, slot, Health::Down);
        self.table[slot].watch = Watch::Lost;
        self.give_up(now, slot);
        self.abandon_flow(self.table[slot].id());
    }

    /// Ends all doubt, because the peer was heard.
    pub(crate) fn acquit(&mut self, now: Time, slot: Slot) {
        self.report(now, slot, Health::Up);
        let link = &mut self.table[slot];
        if let Watch::Asking(inquiry) = std::mem::replace(&mut link.watch, Watch::Calm)
            && (inquiry.has_missed() || inquiry.is_excused)
            && !inquiry.is_cold
            && link.is_direct()
        {
            link.lossy_until = now + LOSSY_FOR;
            self.liveness.losses.pour(now, LOSS_COST, 3 * LOSS_COST);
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
        self.uplink.outputs.push_back(Output::Health { peer, health, firsthand });
        self.table.restate(slot);
        if health == Health::Suspect {
            for rider in self.table.select(|link| matches!(link.route, Route::Via(via) if via == peer)) {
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
