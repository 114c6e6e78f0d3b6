//! Who has lately played in a cell, and for how long. Its coordinator and its voters are chosen for them.

use std::time::Duration;

use wire::Time;

use crate::coordinator::Coordinator;
use crate::net::Net;
use crate::placement::nearness::{Focus, Site};

const ROUND: Duration = Duration::from_secs(1);
/// So many stand for any crowd.
const SAMPLE: usize = 24;
/// A visitor gains one for each round in the cell, up to this. So one who has just come does not outweigh those who live there.
const FULL_WEIGHT: u32 = 60;
/// And loses so much for each round in which others play without them.
const FADING: u32 = 4;
/// Rounds without a break after which a player is worth a handover, and after which they are worth copying the cell for.
const LINGERS: u32 = 5;
const SETTLES: u32 = 12;
/// Those whom a coordinator meets this soon were there before it, and it may have been chosen for them. If it waited for them
/// to linger, it would hand the cell back.
const INHERITED: Duration = Duration::from_secs(4);
/// What a handover must gain besides, in milliseconds, if the players are not known. A new coordinator knows less of them than
/// the one who chose it did, so for it that falls away only as their weights grow.
const DOUBT_MS: u32 = 30;
/// A cell counts as played in for this long after such a player was last there. They often step next door.
const STEPS_OUT: Duration = Duration::from_secs(10);
/// After this the group stands for them, since their locations may have drifted.
const REMEMBERED: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Visitors {
    sample: Vec<Visitor>,
    counted: Time,
    /// When this coordinator took over.
    since: Time,
    played_until: Time,
}

struct Visitor {
    site: Site,
    weight: u32,
    /// Rounds since they last came.
    stay: u32,
}

/// What a round has brought.
#[derive(Default)]
pub(super) struct News {
    pub lingers: bool,
    pub settles: bool,
}

impl Visitors {
    pub fn new(now: Time) -> Self {
        Self { since: now, ..Self::default() }
    }

    pub fn count(&mut self, net: &Net, coordinator: &Coordinator) -> News {
        if net.now - self.counted < ROUND || coordinator.crowd() == 0 {
            return News::default();
        }
        // What a player said on entering has not been checked.
        let site = |(it, told): (wire::Contact, _)| Site { id: it.id, vitals: net.links.vitals(it.id).unwrap_or(told) };
        self.count_round(net.now, coordinator.candidates().map(site).collect())
    }

    fn count_round(&mut self, now: Time, mut present: Vec<Site>) -> News {
        let was_empty = now - std::mem::replace(&mut self.counted, now) > 3 * ROUND;
        self.sample.retain_mut(|visitor| {
            visitor.stay *= u32::from(!was_empty);
            match present.iter().position(|it| it.id == visitor.site.id) {
                Some(at) => {
                    let (site, weight) = (present.swap_remove(at), (visitor.weight + 1).min(FULL_WEIGHT));
                    *visitor = Visitor { site, weight, stay: visitor.stay + 1 };
                }
                None => (visitor.weight, visitor.stay) = (visitor.weight.saturating_sub(FADING), 0),
            }
            visitor.weight > 0
        });
        let newcomers = present.into_iter().take(SAMPLE - self.sample.len());
        let weight = if now - self.since < INHERITED { LINGERS } else { 1 };
        self.sample.extend(newcomers.map(|site| Visitor { site, weight, stay: 1 }));
        if self.sample.iter().any(|it| it.stay >= SETTLES) {
            self.played_until = now + STEPS_OUT;
        }
        let has_stayed = |rounds| self.sample.iter().any(|it| it.stay == rounds);
        News { lingers: has_stayed(LINGERS), settles: has_stayed(SETTLES) }
    }

    pub fn is_played(&self, now: Time) -> bool {
        now < self.played_until
    }

    pub fn doubt_ms(&self, now: Time) -> u32 {
        let rounds = self.focus(now).map_or(0, |_| (now - self.since).min(ROUND * FULL_WEIGHT).as_secs() as u32);
        DOUBT_MS * (FULL_WEIGHT - rounds) / FULL_WEIGHT
    }

    /// The weights are squared, since a far player counts for much by distance alone.
    pub fn focus(&self, now: Time) -> Option<Focus> {
        let regulars = self.sample.iter().filter(|it| it.weight >= LINGERS && now - self.counted < REMEMBERED);
        Focus::on(regulars.map(|it| (it.site, it.weight * it.weight)))
    }
}

#[cfg(test)]
mod tests {
    use link::{Location, Vitals};

    use super::*;

    fn at(x: u8) -> Site {
        let location = Some(Location { x: x.into(), ..Location::default() });
        Site { id: wire::PeerId([x; 32]), vitals: Vitals { location, ..Vitals::default() } }
    }

    /// Returns whether the cell counted as played in at any time.
    fn play(visitors: &mut Visitors, now: &mut Time, seconds: u32, present: &[Site]) -> bool {
        (0..seconds).fold(false, |was_played, _| {
            *now += ROUND;
            (!present.is_empty()).then(|| visitors.count_round(*now, present.to_vec()));
            was_played || visitors.is_played(*now)
        })
    }

    #[test]
    fn passers_by_never_make_a_cell_played_in_however_many_come_or_however_often() {
        let (visitors, now) = (&mut Visitors::default(), &mut Time(0));
        assert!(!(0..100).any(|n| play(visitors, now, 8, &[at(n)])));
        assert!(!(0..100).any(|_| play(visitors, now, 8, &[at(1)]) || play(visitors, now, 20, &[])));
        assert!(play(visitors, now, SETTLES, &[at(1)]));
    }

    #[test]
    fn a_cell_remembers_its_last_player_until_another_takes_their_place() {
        let (visitors, now) = (&mut Visitors::default(), &mut Time(0));
        play(visitors, now, 100, &[at(200)]);
        play(visitors, now, 100, &[]);
        play(visitors, now, 3, &[at(0)]);
        assert_eq!(visitors.focus(*now).unwrap().round_trip_ms(&at(0)), 200);
        play(visitors, now, 12, &[at(0)]);
        assert_eq!(visitors.focus(*now).unwrap().round_trip_ms(&at(0)), 0);
    }
}
