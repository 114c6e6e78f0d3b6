//! Keeping a quick majority round a large crowd's coordinator.
//!
//! Every action waits for the fourth follower's disk. Voters that are chosen only as successors may be an ocean away from each
//! other, or have slow disks. See `journal/crowd-quorum.md`.

use std::time::Duration;

use group::{Configuration, Member};
use wire::{Contact, Time};

use crate::net::Net;
use crate::placement::nearness::Site;

/// What a recruit must take off each commit, in milliseconds. Under a heavy load its catching up delays the crowd meanwhile.
const WORTH_A_COPY_MS: u32 = 15;
const WORTH_A_COPY_WHEN_HEAVY_MS: u32 = 30;
/// The nearest followers pass a heavy log on to the others.
const LEAST_KBIT: u32 = 4_000;
const BETWEEN_TRIES: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(600));

/// Recruits that are only quicker come ever more seldom. A disk may be quick only until it has the crowd's log to write, and
/// then every player looks better than the voters do.
pub(in crate::host) struct Tries {
    last: Time,
    gap: Duration,
}

impl Tries {
    pub fn new(now: Time) -> Self {
        Self { last: now, gap: BETWEEN_TRIES.0 }
    }

    pub fn is_due(&self, now: Time) -> bool {
        now - self.last >= self.gap
    }

    /// Returns whether one was due.
    pub fn take(&mut self, now: Time) -> bool {
        let is_due = self.is_due(now);
        if is_due {
            *self = Self { last: now, gap: (2 * self.gap).min(BETWEEN_TRIES.1) };
        }
        is_due
    }
}

/// How long we would wait for this follower. In a busy log each write waits for half of the sync before it.
pub(in crate::host) fn answer_ms(own: &Site, follower: &Site) -> u32 {
    if own.id == follower.id { 0 } else { own.round_trip_ms(follower) + u32::from(follower.vitals.sync_ms) * 3 / 2 }
}

pub(in crate::host) fn quickest<'a>(net: &Net, among: &[&'a Member]) -> Option<&'a Member> {
    among.iter().copied().min_by_key(|it| answer_ms(&net.site(net.me.id), &net.site(it.contact.id)))
}

/// The one who would shorten our commits most, if that is worth a copy of the cell.
pub(in crate::host) fn recruit(
    net: &Net,
    config: &Configuration,
    candidates: impl Iterator<Item = Contact>,
    is_heavy: bool,
) -> Option<Contact> {
    let own = net.site(net.me.id);
    let is_fit = |it: &Contact| {
        let vitals = net.vitals(it.id);
        vitals.uplink_kbit >= LEAST_KBIT && !vitals.is_strained() && net.links.seems_direct(it)
    };
    let best = candidates.filter(is_fit).min_by_key(|it| (answer_ms(&own, &net.site(it.id)), it.id))?;
    let answers = net.voter_sites(config).iter().map(|it| answer_ms(&own, it)).collect();
    let least = if is_heavy { WORTH_A_COPY_WHEN_HEAVY_MS } else { WORTH_A_COPY_MS };
    (gain_ms(answers, answer_ms(&own, &net.site(best.id))) >= least).then_some(best)
}

/// How much sooner a majority would answer if the newcomer took the slowest voter's place.
fn gain_ms(mut answers: Vec<u32>, newcomer: u32) -> u32 {
    let last_needed = answers.len() / 2;
    let before = *answers.select_nth_unstable(last_needed).1;
    answers.push(newcomer);
    before - *answers.select_nth_unstable(last_needed).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_near_recruit_gains_only_if_it_completes_a_near_majority() {
        let with_near = |near: usize| (0..9).map(|nth| if nth < near { 40 } else { 120 }).collect();
        assert_eq!([3, 4, 5].map(|near| gain_ms(with_near(near), 30)), [0, 80, 0]);
    }
}
