//! Finding a forwarder that lies on the way.
//!
//! A pair that cannot talk begins with whichever forwarder answered first, which may be an ocean away or on a thin line. So while
//! such a path is in use, each end looks among the open peers that it knows for a cheaper one. Their locations only say whom to
//! try. The path moves once a ping that way has really come back sooner, so a false claim attracts nothing.
//!
//! `journal/forwarders.md` has the measurements.

use std::time::Duration;

use wire::{Contact, Lane, PeerId, Reach, Time};

use crate::frame::Frame;
use crate::link::Link;
use crate::table::Slot;
use crate::transport::Path;
use crate::{Class, Links};

/// A forwarder is tried if it promises to save this much of a round trip, and taken if it saves half of that.
const WORTH_A_TRY: Duration = Duration::from_millis(10);
/// Trying one costs it a handshake, which a pair that hardly speaks is not worth.
const MESSAGES_A_LOOK: u8 = 3;
/// Between pings through a candidate, beyond two round trips. A pong must not pass for that of the next ping.
const PING_GAP: Duration = Duration::from_millis(400);
/// The first ping has to wait for that handshake, and another may meet jitter.
const PINGS: u8 = 3;
/// After a look that found nobody.
const REST: Duration = Duration::from_secs(5);
/// A forwarder counts as farther by the time that this many bits take on the room that it has: 60 ms on an idle 1 Mbit/s, and
/// 6 on 10. So pairs spread by capacity, and leave before it has to drop anything.
const TOLL_BITS: u32 = 20_000;
/// It forwards up to a quarter of its uplink, so it has no room once it sends about this part in all.
const FULL_AT_PARTS: u32 = 3;
const UNMEASURED_KBIT: u32 = 2_000;
/// Candidates that are remembered as no better.
const MAX_REJECTED: usize = 8;

#[derive(Default)]
pub struct ForwarderSearch {
    messages: u8,
    next: Time,
    trial: Option<Trial>,
    rejected: Vec<PeerId>,
}

#[derive(Clone, Copy)]
struct Trial {
    forwarder: PeerId,
    pings: u8,
    pinged_at: Time,
}

impl Link {
    fn toll(&self) -> Duration {
        let vitals = self.card.map(|card| card.vitals).unwrap_or_default();
        let uplink_kbit = if vitals.uplink_kbit == 0 { UNMEASURED_KBIT } else { vitals.uplink_kbit };
        let room_kbit = (uplink_kbit / FULL_AT_PARTS).saturating_sub(vitals.busy_kbit()).max(100);
        Duration::from_millis((TOLL_BITS / room_kbit + 2 * u32::from(vitals.delay_ms)).into())
    }

    fn forwarding_cost(&self) -> Option<Duration> {
        Some(self.timing.floor()? + self.toll())
    }

    fn may_forward(&self, now: Time) -> bool {
        self.reach() == Reach::Open && self.is_known() && self.can_help(now) && !self.is_strained()
    }
}

impl Links {
    /// The open members that could forward for us at once, each with its [cost](Self::forwarding_cost).
    pub fn forwarders(&self, now: Time) -> impl Iterator<Item = (Contact, Duration)> {
        let fit = self.table.iter().filter(move |(_, link)| link.may_forward(now));
        fit.filter_map(|(_, link)| Some((link.contact, link.forwarding_cost()?)))
    }

    /// The round trip to a peer, and more if its line has little room.
    pub fn forwarding_cost(&self, peer: PeerId) -> Option<Duration> {
        self.table.get(peer)?.forwarding_cost()
    }

    /// A message has just been sent by a forwarded path.
    pub(crate) fn seek_better_forwarder(&mut self, now: Time, slot: Slot) -> Option<()> {
        let link = &mut self.table[slot];
        let round_trip = link.timing.mean().filter(|_| link.is_calm() && !self.transport.dialling.is_congested(now))?;
        let search = link.search.get_or_insert_default();
        search.messages = search.messages.saturating_add(1);
        (search.messages >= MESSAGES_A_LOOK && now >= search.next).then_some(())?;
        if let Some(failed) = search.trial.take_if(|trial| trial.pings == PINGS) {
            search.rejected.truncate(MAX_REJECTED - 1);
            search.rejected.insert(0, failed.forwarder);
        }
        let begin = |forwarder| Trial { forwarder, pings: 0, pinged_at: now };
        let trial = search.trial.or_else(|| self.most_promising(now, &self.table[slot]).map(begin));
        let search = self.table[slot].search.as_mut()?;
        search.trial = trial.map(|trial| Trial { pings: trial.pings + 1, pinged_at: now, ..trial });
        match trial {
            Some(_) => search.next = now + PING_GAP + 2 * round_trip,
            None => (search.messages, search.next) = (0, now + REST),
        }
        self.refresh_vitals(now, self.table[slot].forwarder?);
        let Trial { forwarder, pings, .. } = trial?;
        if pings == 0 {
            self.refresh_vitals(now, forwarder);
            let meet = Frame::Meet(self.contact(forwarder)?.into());
            self.transmit(now, slot, Class::Event, meet.alone(Lane::Prompt));
        }
        self.ping_by(now, slot, Path::Via(forwarder));
        Some(())
    }

    /// Only partners keep each other up to date. By old figures, every pair would choose the same forwarder.
    fn refresh_vitals(&mut self, now: Time, peer: PeerId) {
        if let Some(slot) = self.table.find(peer).filter(|&slot| now - self.table[slot].card_at > 2 * REST) {
            self.ping(now, slot);
        }
    }

    fn most_promising(&self, now: Time, target: &Link) -> Option<PeerId> {
        let (present, there) = (self.table.get(target.forwarder?)?, target.checked_vitals()?.location?);
        let to_beat = (target.timing.floor()? + present.toll()).checked_sub(WORTH_A_TRY)?;
        let rejected = &target.search.as_ref()?.rejected;
        let is_new = |id| id != target.id() && id != present.id() && !rejected.contains(&id);
        let costs = self.forwarders(now).filter(|(it, _)| is_new(it.id)).filter_map(|(it, cost)| {
            let onward_ms = self.vitals(it.id)?.location?.round_trip_ms(there);
            Some((cost + Duration::from_millis(onward_ms.into()), it.id))
        });
        costs.min().filter(|&(cost, _)| cost < to_beat).map(|(_, best)| best)
    }

    /// Whether a pong that has just come through `other` shows it to be the better forwarder.
    pub(crate) fn has_proved_better(&self, now: Time, link: &Link, other: PeerId) -> bool {
        let compare = || {
            let trial = link.search.as_ref()?.trial.filter(|trial| trial.forwarder == other)?;
            let new = (now - trial.pinged_at) + self.table.get(other)?.toll();
            Some(new + WORTH_A_TRY / 2 < link.timing.mean()? + self.table.get(link.forwarder?)?.toll())
        };
        compare() == Some(true)
    }
}
