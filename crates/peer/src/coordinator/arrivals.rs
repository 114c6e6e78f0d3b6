//! Letting travellers in no faster than the coordinator's uplink can carry them.
//!
//! An arrival costs some 40 KB, most of it half a second after the offer. So it is charged when the offer is taken, and the offers
//! that do not fit wait here. Many at once are a *rush*: a crowd is forming, and the line is kept clear for bringing in a stronger
//! coordinator. `journal/rush.md` has the arithmetic.

use std::collections::VecDeque;
use std::time::Duration;

use link::Vitals;
use wire::{CellId, Contact, PeerId, Time};

use super::pacing::{ARRIVAL_BYTES, Backlog};
use super::transfers::{ALWAYS_ROOM, GIVE_UP, OFFER_AGAIN};
use super::{Coordinator, Desk};
use crate::message::{CellMessage, CellRequest, Hint, Load, Message};
use crate::net::{Net, Signal};
use crate::sizes::CROWD;

/// An avatar with its session record and its certificate, in one copy of the log.
const IMPORT_BYTES: usize = 1800;
/// All that an arrival costs, with its view.
const WHOLE_BYTES: usize = 40 << 10;
/// The share of the uplink that arrivals may take, in percent. While a stronger coordinator is on its way they leave so many kbit/s
/// more, for it and for the handshakes of those who wait.
const SHARE: u32 = 80;
const RELIEF_KBIT: u32 = 1500;
/// And in a cell that already refuses actions.
const SHARE_WHEN_FULL: u32 = 45;
/// But a trickle goes on, in case it is long in coming.
const LEAST_KBIT: u32 = 100;
/// How far they may run ahead of that: about as long as their avatars take to come.
const BURST: Duration = Duration::from_millis(400);
/// So many within this span never wait for that share. With two more it is a rush, if any of them waits.
const FEW: usize = 4;
const LATELY: Duration = Duration::from_secs(1);
/// By then those who have come in show the growth themselves.
const RUSH_LASTS: Duration = Duration::from_secs(3);
/// What an offer that is put off costs, with its acknowledgments, and the share that repeats of such offers may take.
const PUT_OFF_BYTES: usize = 250;
const PUT_OFF_SHARE: u64 = 3;
/// A traveller whose source gives up sooner would be sent a view for nothing.
const TIME_TO_ANSWER: Duration = Duration::from_millis(150);
const LOOK_AGAIN: Duration = Duration::from_millis(10);
/// More than the strongest home lets in before their sources give up.
const MAX_WAITING: usize = 256;
/// A coordinator that took in all it could would have no uplink left with which to bring its successor up to date.
const KBIT_EACH_UNTIL_RELIEVED: u32 = 40;

#[derive(Default)]
pub(super) struct Arrivals {
    /// Oldest first.
    waiting: Vec<Waiting>,
    /// Who has lately been let in, and on whose word.
    admitted: VecDeque<(Time, PeerId, PeerId)>,
    /// The bytes that the share had yet to carry, and when.
    debt: (usize, Time),
    /// What the uplink was thought to carry at the last look.
    uplink_kbit: u32,
    /// A little after it was found to have sagged.
    surprised_until: Time,
    rush_until: Time,
    /// Of the offers that have been told when to come again.
    turns: Backlog,
    pub is_rush: bool,
}

struct Waiting {
    teller: Contact,
    source: CellId,
    player: Contact,
    vitals: Vitals,
    offer: Message,
    since: Time,
    until: Time,
    /// When its source gives up. It may have waited for an earlier coordinator.
    deadline: Time,
}

impl Arrivals {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Coordinator {
    pub fn is_in_a_rush(&self) -> bool {
        self.arrivals.is_rush
    }

    /// Whether a rush may be beginning.
    pub fn is_filling(&self) -> bool {
        self.arrivals.admitted.len() + 1 >= FEW
    }

    /// Whether these arrivals have only just shown that the line has sagged. The other voters may know no better of theirs.
    pub fn is_surprised(&self, now: Time) -> bool {
        now < self.arrivals.surprised_until
    }

    /// Those whose offers wait. The strongest of a crowd that is forming is most likely among them.
    pub fn travellers(&self) -> impl Iterator<Item = (Contact, Vitals)> {
        self.arrivals.waiting.iter().map(|it| (it.player, it.vitals))
    }

    /// Returns whether `offer` has to wait, in which case it comes back by itself.
    ///
    /// It comes before anybody asks whether `teller` speaks for the source, since that asking is a large part of the cost.
    pub fn puts_off(&mut self, desk: &mut Desk, teller: Contact, offer: &Message) -> bool {
        let &Message::Request(_, CellRequest::FromCell { from: source, ref body, .. }) = offer else { return false };
        let &CellMessage::Offer { traveller, vitals, left_ms, .. } = body else { return false };
        let player = traveller.peer;
        if self.admits(desk, player.id, teller.id) {
            return false;
        }
        let (net, Arrivals { waiting, admitted, rush_until, turns, .. }) = (&mut desk.env.net, &mut self.arrivals);
        // The repeat only shows that the source is still waiting, or finds our successor.
        let wait = turns.wait(net.now).clamp(2 * OFFER_AGAIN, GIVE_UP);
        // Thousands that all came again at once would leave room for nothing else. One that would give up before its turn takes none.
        turns.add(net.now, net.time_to_send(PUT_OFF_BYTES, PUT_OFF_SHARE), GIVE_UP + LATELY / 8);
        let (since, until) = (net.now, net.now + wait + OFFER_AGAIN);
        let deadline = net.now + GIVE_UP.min(Duration::from_millis(left_ms.into()));
        let new = Waiting { teller, source, player, vitals, offer: offer.clone(), since, until, deadline };
        match waiting.iter().position(|it| (it.player.id, it.teller.id) == (player.id, teller.id)) {
            Some(at) => waiting[at] = Waiting { since: waiting[at].since, ..new },
            None => waiting.extend((waiting.len() < MAX_WAITING).then_some(new)),
        }
        let offered = admitted.len() + waiting.iter().filter(|it| net.now - it.since < LATELY).count();
        if offered >= FEW + 2 && self.audience.len() < CROWD {
            (*rush_until < net.now).then(|| net.links.doubt_uplink(net.now));
            *rush_until = net.now + RUSH_LASTS;
        }
        let (hint, wait_ms) = (Hint::of_coordinator(self.epoch, net.me), wait.as_millis() as u16);
        let body = CellMessage::Later { player: traveller.player(), wait_ms, successor: self.relief };
        net.send(&teller, Message::Request(source, CellRequest::FromCell { from: self.cell, hint, body }));
        true
    }

    /// Whether a traveller may come now. Nobody passes those who wait.
    pub(super) fn admits(&mut self, desk: &mut Desk, player: PeerId, teller: PeerId) -> bool {
        self.tend_arrivals(desk);
        if self.audience.is_enrolled(player) || self.arrivals.admitted.iter().any(|it| it.1 == player) {
            return true;
        }
        let has_room = self.arrivals.is_idle() && self.has_room(&desk.env.net);
        has_room.then(|| self.admit(desk, player, teller)).is_some()
    }

    /// Lets in those whose turn it is, and returns when to look again.
    pub(super) fn tend_arrivals(&mut self, desk: &mut Desk) -> Time {
        let (now, (owed, since)) = (desk.env.net.now, self.arrivals.debt);
        self.arrivals.debt = (owed.saturating_sub(self.share_in(&desk.env.net, now - since)), now);
        let arrivals = &mut self.arrivals;
        while arrivals.admitted.pop_front_if(|it| now - it.0 >= LATELY).is_some() {}
        arrivals.waiting.retain(|it| now < it.until && now + TIME_TO_ANSWER < it.deadline);
        arrivals.is_rush = now < arrivals.rush_until;
        self.mind_a_sag(desk);
        while !self.arrivals.is_idle() && self.has_room(&desk.env.net) {
            let Arrivals { waiting, admitted, .. } = &mut self.arrivals;
            // Sources take turns, so that one who invents travellers holds up nobody else's.
            let served = |at: &usize| admitted.iter().filter(|it| it.2 == waiting[*at].teller.id).count();
            let next = (0..waiting.len()).min_by_key(|at| (served(at), waiting[*at].deadline)).unwrap_or_default();
            let Waiting { teller, source, player, offer, .. } = waiting.remove(next);
            self.admit(desk, player.id, teller.id);
            let proven = desk.env.routes.screen(&mut desk.env.net, source, teller, offer);
            desk.env.net.signals.extend(proven.map(|offer| Signal::Proven(teller, Box::new(offer))));
        }
        if self.arrivals.is_idle() { Time::NEVER } else { now + LOOK_AGAIN }
    }

    /// The latest arrivals were paid for at a rate that the line no longer had, so most of their bytes have yet to leave.
    fn mind_a_sag(&mut self, desk: &Desk) {
        let (net, kbit) = (&desk.env.net, desk.env.net.links.cautious_kbit());
        if kbit < std::mem::replace(&mut self.arrivals.uplink_kbit, kbit) / 2
            && self.is_filling()
            && let Some(&(first, ..)) = self.arrivals.admitted.front()
        {
            let charged = self.arrivals.admitted.len() * WHOLE_BYTES;
            let owed = charged.saturating_sub(self.share_in(net, (net.now - first).saturating_sub(BURST)));
            self.arrivals.debt.0 = owed.max(self.arrivals.debt.0);
            self.arrivals.surprised_until = net.now + LATELY;
        }
    }

    fn has_room(&self, net: &Net) -> bool {
        let arrivals = &self.arrivals;
        let is_ordinary = arrivals.admitted.len() < FEW && !arrivals.is_rush;
        let is_paid_for = arrivals.debt.0 <= self.share_in(net, BURST) && !net.links.is_uplink_in_doubt(net.now);
        let bearable = (net.links.own_vitals().uplink_kbit / KBIT_EACH_UNTIL_RELIEVED) as usize;
        let holds_out = self.awaits_relief && self.audience.len() >= bearable;
        let is_swamped = || holds_out || self.pacing.is_swamped(net) || self.audience.is_swamped(net);
        (is_ordinary || is_paid_for) && (self.audience.len() < ALWAYS_ROOM || !is_swamped())
    }

    fn admit(&mut self, desk: &mut Desk, player: PeerId, teller: PeerId) {
        let (net, arrivals) = (&mut desk.env.net, &mut self.arrivals);
        arrivals.admitted.push_back((net.now, player, teller));
        // A crowd's own traffic would have shown a sag.
        if arrivals.admitted.len() + 1 == FEW && self.audience.len() < CROWD && !arrivals.is_rush {
            net.links.doubt_uplink(net.now);
        }
        self.charge_arrival(ARRIVAL_BYTES + IMPORT_BYTES * self.cascade.copies(desk.group));
    }

    pub(super) fn charge_arrival(&mut self, bytes: usize) {
        self.arrivals.debt.0 += bytes;
    }

    /// The bytes that arrivals may take in this time.
    fn share_in(&self, net: &Net, span: Duration) -> usize {
        let kept_kbit = if self.relief.is_some() { RELIEF_KBIT } else { 0 };
        let share = if matches!(self.load(), Load::Full { .. }) { SHARE_WHEN_FULL } else { SHARE };
        let kbit = (net.links.cautious_kbit() * share / 100).saturating_sub(kept_kbit).max(LEAST_KBIT);
        (span.as_micros() * u128::from(kbit) / 8_000) as usize
    }
}
