//! Learning this peer's [`Location`] from the round trips that it measures anyway, and checking what others claim of theirs.

use std::time::Duration;

use wire::Time;

use crate::link::Link;
use crate::location::{Estimate, Location, Measurement, nearest};
use crate::vitals::{STEADY_MS, millis};
use crate::{Links, Vitals};

/// Partners are neighbours by key, and would agree on a frame of their own. Only the others tie those frames together, and they
/// are few, so each counts for this many.
const STRANGER_WEIGHT: f32 = 10.0;
/// A claim that is this old counts for half. A partner renews its own with every ping.
const HALF_STALE: Duration = Duration::from_secs(4);
/// For this long after a start, so many strangers a second are asked where they now are. All may have started together.
const STARTING: (Duration, usize) = (Duration::from_secs(60), 2);
/// Only such as are in use, since a ping would keep an idle session open.
const IN_USE: Duration = Duration::from_secs(12);
/// Strangers are told of a move by so many milliseconds, at most this often.
const WORTH_TELLING: (u32, Duration) = (12, Duration::from_secs(3));
const MOST_TOLD: usize = 64;
/// What is taken of a peer that has yet to measure anything. A world has to begin somewhere.
const NOWHERE: Location = Location { x: 0, y: 0, height: 0, error_ms: u8::MAX };

#[derive(Default)]
pub struct Locating {
    estimate: Option<Estimate>,
    since: Time,
    /// What strangers were last told, and when. No pings bring them the news.
    told: (Option<Location>, Time),
}

impl Link {
    fn is_stranger_in_use(&self, now: Time) -> bool {
        !self.is_partner() && self.used_at.is_some_and(|at| now - at < IN_USE)
    }

    /// A forwarded path says nothing of where its end is.
    fn measurement(&self, now: Time) -> Option<Measurement> {
        let (card, floor) = self.card.zip(self.timing.floor()).filter(|_| self.is_direct())?;
        let weight = if self.is_partner() { 1.0 } else { stranger_weight(now - self.card_at) };
        let (to, round_trip_ms) = (card.vitals.location.unwrap_or(NOWHERE), floor.as_secs_f32() * 1e3);
        // Anybody can call, under as many keys as they like.
        (self.is_known() || !self.is_caller).then_some(Measurement { to, round_trip_ms, weight })
    }

    /// What it says of itself. If it is plainly farther from us than it claims, it is taken to be that much farther from all.
    /// If it is nearer, that counts as its error, so it cannot pass for the voter overseas that each group wants.
    pub fn checked_vitals(&self) -> Option<Vitals> {
        let mut vitals = self.card?.vitals;
        vitals.location = vitals.location.and_then(|it| corrected(it, self.misstated_ms));
        Some(vitals)
    }

    fn misstatement_ms(&self, own: Location) -> Option<i16> {
        let measured = millis(self.timing.floor().filter(|_| self.timing.is_settled() && self.is_direct())?);
        Some(misstatement_ms(own, self.card?.vitals.location?, measured))
    }
}

fn stranger_weight(age_of_claim: Duration) -> f32 {
    STRANGER_WEIGHT * HALF_STALE.div_duration_f32(HALF_STALE + age_of_claim)
}

/// How much longer the round trip is than a `claim` would make it, or zero if that is within what routes and errors explain.
fn misstatement_ms(own: Location, claim: Location, measured_ms: u16) -> i16 {
    let (claimed, measured) = (i64::from(own.round_trip_ms(claim)), i64::from(measured_ms));
    let is_plain = (measured - claimed).abs() > claimed.min(measured) / 4 + 3 * i64::from(own.error_ms) + 10;
    if is_plain { (measured - claimed).clamp(i16::MIN.into(), i16::MAX.into()) as i16 } else { 0 }
}

fn corrected(claim: Location, misstated_ms: i16) -> Option<Location> {
    let height = claim.height.saturating_add(misstated_ms.max(0).unsigned_abs());
    let doubt_ms = misstated_ms.min(0).unsigned_abs().try_into().ok()?;
    Some(Location { height, error_ms: claim.error_ms.max(doubt_ms), ..claim })
}

impl Links {
    /// Called once a second.
    pub(crate) fn locate(&mut self, now: Time) {
        let mut measurements: Vec<_> = self.table.iter().filter_map(|(_, link)| link.measurement(now)).collect();
        measurements.extend(self.transport.exchanges.sightings().map(|(location, at, round_trip)| Measurement {
            to: location.unwrap_or(NOWHERE),
            round_trip_ms: round_trip.as_secs_f32() * 1e3,
            weight: stranger_weight(now - at),
        }));
        let Some(nearest) = nearest(&measurements) else { return };
        let Locating { estimate, since, .. } = &mut self.locating;
        let estimate = estimate.get_or_insert_with(|| {
            *since = now;
            Estimate::near(nearest.to, &mut wire::Rng::with_seed(self.boot.0))
        });
        estimate.fit(&measurements);
        let own = estimate.rounded();
        self.publish(now, own);
        let misstated = |link: &Link| link.misstatement_ms(own).unwrap_or(0);
        for slot in self.table.select(|link| link.misstated_ms != misstated(link)) {
            self.table[slot].misstated_ms = misstated(&self.table[slot]);
        }
        if now - self.locating.since < STARTING.0
            && own.error_ms > 2
            && !self.line.vitals.is_strained()
            && !self.is_starved(now)
        {
            self.ask_strangers(now);
        }
    }

    fn publish(&mut self, now: Time, own: Location) {
        let shift_ms = |from: Location| own.distance_ms(from) + u32::from(own.height.abs_diff(from.height));
        let steady = self.line.vitals.location.filter(|&it| shift_ms(it) <= STEADY_MS.into());
        self.line.vitals.location = Some(Location { error_ms: own.error_ms, ..steady.unwrap_or(own) });
        let (told, told_at) = self.locating.told;
        // Overload lengthens round trips at random, so the estimate would have news every time.
        let is_overloaded = self.is_overloaded(now);
        if told.is_none_or(|it| shift_ms(it) > WORTH_TELLING.0 && now - told_at >= WORTH_TELLING.1 && !is_overloaded) {
            self.locating.told = (Some(own), now);
            // A coordinator's crowd does not need it, and would cost a packet each.
            if self.table.select(|link| link.is_stranger_in_use(now)).len() <= MOST_TOLD {
                self.tell(now, |link| link.is_stranger_in_use(now));
            }
        }
    }

    fn ask_strangers(&mut self, now: Time) {
        let mut strangers = self.table.select(|link| link.is_stranger_in_use(now) && link.is_at_hand(now));
        strangers.sort_by_key(|&slot| self.table[slot].card_at.max(self.table[slot].pinged_at));
        strangers.into_iter().take(STARTING.1).for_each(|slot| self.ping(now, slot));
    }
}

#[test]
fn a_peer_cannot_pass_for_nearer_than_it_is_nor_for_one_overseas() {
    let at = |x| Location { x, y: 0, height: 10, error_ms: 2 };
    let believed = |claim, measured_ms| corrected(claim, misstatement_ms(at(0), claim, measured_ms)).unwrap();
    assert_eq!(believed(at(200), 235), at(200));
    assert_eq!(at(0).round_trip_ms(believed(at(5), 220)), 220);
    assert_eq!(believed(at(200), 40).error_ms, 180);
}
