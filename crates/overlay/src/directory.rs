//! A view of every peer at once. No peer has one: it is for setting up simulated worlds, and for judging lookups.

use wire::{Contact, PeerId, Rng};

use crate::key::{Key, Slot};
use crate::table::NEIGHBOURS;

pub struct Directory {
    /// Sorted, so the keys with any one prefix lie together.
    keys: Vec<Key>,
    contacts: Vec<Contact>,
}

impl Directory {
    pub fn new(everyone: &[Contact]) -> Self {
        let mut keyed: Vec<_> = everyone.iter().map(|&contact| (Key::of_peer(contact.id), contact)).collect();
        keyed.sort_by_key(|&(key, _)| key);
        let (keys, contacts) = keyed.into_iter().unzip();
        Self { keys, contacts }
    }

    /// The peers closest to `key`, closest first.
    pub fn closest(&self, key: Key, count: usize) -> Vec<Contact> {
        // Narrow down to the longest prefix of `key` that enough peers share.
        let mut range = 0..self.keys.len();
        for bit in (0..u64::BITS).rev().map(|bit| 1 << bit) {
            let middle = range.start + self.keys[range.clone()].partition_point(|other| other.0 & bit == 0);
            let half = if key.0 & bit == 0 { range.start..middle } else { middle..range.end };
            if half.len() < count {
                break;
            }
            range = half;
        }
        let mut places: Vec<usize> = range.collect();
        places.sort_unstable_by_key(|&place| self.keys[place].distance(key));
        places.iter().take(count).map(|&place| self.contacts[place]).collect()
    }
}

/// The table that `me` would have after a long life among `everyone`.
pub fn ideal_table(me: PeerId, everyone: &Directory, rng: &mut Rng) -> Vec<Contact> {
    let key = Key::of_peer(me);
    let mut table = everyone.closest(key, NEIGHBOURS + 1);
    table.retain(|contact| contact.id != me);
    table.truncate(NEIGHBOURS);
    let radius = table.last().map(|farthest| key.distance(Key::of_peer(farthest.id)));
    for keys in radius.into_iter().flat_map(Slot::beyond).map(|slot| slot.keys(key)) {
        let start = everyone.keys.partition_point(|other| other < keys.start());
        let end = everyone.keys.partition_point(|other| other <= keys.end());
        let (slot, first) = (&everyone.contacts[start..end], rng.choice(0..end - start).unwrap_or(0));
        let open = slot[first..].iter().chain(&slot[..first]).find(|contact| contact.via.is_none());
        table.extend(open.or(slot.get(first)));
    }
    table
}
