//! A disk's records. A large world has 50 million, so they are packed: one sorted list for each shelf.

use std::collections::BTreeMap;
use std::ops::Range;

use peer::Key;
use wire::{Bytes, prefetch, prefetch_spare};

#[derive(Clone, Debug, Default)]
pub struct Records(BTreeMap<u32, Vec<(u64, Bytes)>>);

impl Records {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().flatten().map(|(_, value)| value.len() as u64).sum()
    }

    pub fn get(&self, key: Key) -> Option<&Bytes> {
        let shelf = self.0.get(&key.shelf)?;
        Some(&shelf[shelf.binary_search_by_key(&key.slot, |(slot, _)| *slot).ok()?].1)
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (Key, Bytes)> {
        self.0.keys().flat_map(|shelf| self.shelf(*shelf))
    }

    pub fn shelf(&self, shelf: u32) -> Vec<(Key, Bytes)> {
        let records = self.0.get(&shelf).into_iter().flatten();
        records.map(|(slot, value)| (Key { shelf, slot: *slot }, value.clone())).collect()
    }

    /// Prefetches both ends of a shelf, where nearly every put goes.
    pub fn anticipate(&self, shelf: u32) {
        if let Some(shelf) = self.0.get(&shelf) {
            prefetch(&shelf[..shelf.len().min(3)]);
            prefetch(&shelf[shelf.len().saturating_sub(1)..]);
            prefetch_spare(shelf);
        }
    }

    /// Returns what was there.
    pub fn put(&mut self, key: Key, value: Bytes) -> Option<Bytes> {
        let shelf = self.0.entry(key.shelf).or_default();
        // Nearly every put is a log's next entry or one of the few records before the log, so look at the ends first.
        let place = match shelf.last() {
            Some((last, _)) if *last >= key.slot => shelf.iter().take_while(|(slot, _)| *slot < key.slot).count(),
            _ => shelf.len(),
        };
        if let Some((_, old)) = shelf.get_mut(place).filter(|(slot, _)| *slot == key.slot) {
            return Some(std::mem::replace(old, value));
        }
        if shelf.len() == shelf.capacity() {
            shelf.reserve_exact(shelf.len() / 4 + 2);
        }
        shelf.insert(place, (key.slot, value));
        None
    }

    /// Hands over what was there.
    pub fn erase(&mut self, shelf: u32, slots: Range<u64>, mut erased: impl FnMut(Key, Bytes)) {
        let Some(records) = self.0.get_mut(&shelf) else { return };
        for (slot, value) in records.extract_if(.., |(slot, _)| slots.contains(slot)) {
            erased(Key { shelf, slot }, value);
        }
        records.shrink_to_fit();
        if records.is_empty() {
            self.0.remove(&shelf);
        }
    }
}
