//! Choosing which voters send receipts to which watcher.
//!
//! A watcher needs only the first receipts that make a majority. The prompt followers, who get every entry at once, have one
//! to spare. The others get only some entries in time, and send a receipt only where the peers' locations foresee that it would
//! be among the first. `journal/a-fraction-of-the-cost.md` has the measurements.

use group::Group;
use link::Vitals;
use wire::{Contact, PeerId};

use crate::net::Net;

/// A receipt that is foreseen to come within this of the last that is needed may well come before it.
const CLOSE_CALL_MS: u32 = 3;

/// For each follower, the watchers to whom its receipt may be of use.
pub(super) fn choose(net: &Net, group: &Group, watchers: &[Contact]) -> Vec<(PeerId, Vec<Contact>)> {
    let own = net.vitals(net.me.id);
    let followers = group.config().voters().filter(|it| it.id != group.me());
    let followers =
        Vec::from_iter(followers.map(|it| (it.contact.id, net.vitals(it.contact.id), group.is_prompt(it.id))));
    let mut lists = Vec::from_iter(followers.iter().map(|&(id, ..)| (id, Vec::new())));
    for watcher in watchers {
        let theirs = net.vitals(watcher.id);
        let foresee = |(id, vitals, is_prompt): &(PeerId, Vitals, bool)| {
            let onward = if *id == watcher.id { 0 } else { vitals.round_trip_ms(&theirs)? };
            Some((
                (own.round_trip_ms(vitals)? + onward) / 2 + u32::from(vitals.sync_ms.saturating_add(vitals.delay_ms)),
                *is_prompt,
            ))
        };
        let arrivals = Vec::from_iter(followers.iter().map(foresee));
        let latest = latest_of_use(&arrivals, group.config().majority() - 1);
        for ((id, list), arrival) in lists.iter_mut().zip(arrivals) {
            if *id == watcher.id || arrival.is_none_or(|(ms, is_prompt)| is_prompt || ms <= latest) {
                list.push(*watcher);
            }
        }
    }
    lists
}

/// Only the followers who get every entry at once can be counted on for the `needed` receipts.
fn latest_of_use(arrivals: &[Option<(u32, bool)>], needed: usize) -> u32 {
    let mut sure = Vec::from_iter(arrivals.iter().flatten().filter(|(_, is_prompt)| *is_prompt).map(|&(ms, _)| ms));
    sure.sort_unstable();
    needed.checked_sub(1).and_then(|last| sure.get(last)).map_or(u32::MAX, |ms| ms + CLOSE_CALL_MS)
}

#[test]
fn a_near_voter_that_gets_its_entries_in_batches_replaces_no_other() {
    let arrivals = [Some((10, false)), Some((20, true)), Some((40, true)), Some((30, true)), None];
    assert_eq!(latest_of_use(&arrivals, 2), 30 + CLOSE_CALL_MS);
    assert_eq!(latest_of_use(&arrivals, 4), u32::MAX, "where too few are foreseen, all send");
}
