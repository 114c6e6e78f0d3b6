//! A map that wastes no memory.

use crate::Hash;

/// How far from its guess a key is looked for, before the whole list is.
const NEAR: usize = 6;
/// Up to so many entries are quicker put in or taken out one by one.
const FEW: usize = 32;

/// A key that is usually a hash, so that its value tells about where it stands among others.
pub trait Spread: Ord {
    /// It rises with the key, and ought to be spread over all of `u64`. If it is not, searching is only slower.
    fn rank(&self) -> u64;
}

impl Spread for Hash {
    fn rank(&self) -> u64 {
        self.short()
    }
}

impl Spread for [u8; 8] {
    fn rank(&self) -> u64 {
        u64::from_be_bytes(*self)
    }
}

/// A sorted list that grows by an eighth. A hash table of the same entries is up to twice the size, but does not move
/// half of them to make room for one. So this suits tables of thousands that seldom change.
#[derive(Clone, Debug)]
pub struct PackedMap<K, V>(Vec<(K, V)>);

impl<K: Spread, V> PackedMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).ok().map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).ok().map(|at| &mut self.0[at].1)
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        let at = self.find(&key).unwrap_or_else(|at| {
            if self.0.len() == self.0.capacity() {
                self.0.reserve_exact(self.slack());
            }
            self.0.insert(at, (key, value));
            at
        });
        &mut self.0[at].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (_, value) = self.0.remove(self.find(key).ok()?);
        if self.0.capacity() > self.0.len() + 3 * self.slack() {
            self.0.shrink_to(self.0.len() + self.slack());
        }
        Some(value)
    }

    /// Adds those whose keys are new, in one pass however many they are.
    pub fn insert_all(&mut self, entries: impl Iterator<Item = (K, V)>) {
        let new = Vec::from_iter(entries.filter(|(key, _)| self.find(key).is_err()));
        if new.len() <= FEW {
            return new.into_iter().for_each(|(key, value)| _ = self.get_or_insert(key, value));
        }
        *self = std::mem::take(&mut self.0).into_iter().chain(new).collect();
    }

    /// Likewise.
    pub fn remove_all(&mut self, mut keys: Vec<K>) {
        if keys.len() <= FEW {
            return keys.iter().for_each(|key| _ = self.remove(key));
        }
        keys.sort();
        self.0.retain(|(key, _)| keys.binary_search(key).is_err());
        self.0.shrink_to(self.0.len() + self.slack());
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    /// Halving a list of a thousand waits for memory ten times. A guess, twice corrected, does so about three times.
    fn find(&self, key: &K) -> Result<usize, usize> {
        let search = |entries: &[(K, V)]| entries.binary_search_by(|(other, _)| other.cmp(key));
        let Some(last) = self.0.len().checked_sub(1) else { return Err(0) };
        let place = |key: &K| ((u128::from(key.rank()) * self.0.len() as u128) >> 64) as usize;
        let correct = |guess: usize| (guess + place(key)).saturating_sub(place(&self.0[guess].0)).min(last);
        let guess = correct(correct(place(key)));
        let (from, to) = (guess.saturating_sub(NEAR), last.min(guess + NEAR));
        match search(&self.0[from..=to]) {
            Ok(at) => Ok(from + at),
            Err(at) if (at > 0 || from == 0) && (from + at <= to || to == last) => Err(from + at),
            Err(_) => search(&self.0),
        }
    }

    fn slack(&self) -> usize {
        self.0.len() / 8 + 4
    }
}

impl<K, V> Default for PackedMap<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

/// Of entries with the same key, the first is kept.
impl<K: Ord, V> FromIterator<(K, V)> for PackedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by(|(a, _), (b, _)| a.cmp(b));
        entries.dedup_by(|(a, _), (b, _)| a == b);
        entries.shrink_to_fit();
        Self(entries)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_and_gives_memory_back() {
        agrees_with_a_tree(|n| Hash::of(&n.to_le_bytes()).short().to_be_bytes());
    }

    #[test]
    fn keys_that_are_huddled_together_are_found_too() {
        agrees_with_a_tree(|n| [(n % 2) as u8 * 200, 0, 0, 0, 0, 0, (n >> 8) as u8, n as u8]);
    }

    #[test]
    fn many_entries_come_and_go_at_once() {
        let key = |n: u32| Hash::of(&n.to_le_bytes());
        for count in [3, 3000] {
            let mut packed = PackedMap::from_iter((0..count).map(|n| (key(n), "old")));
            packed.insert_all((0..2 * count).chain(0..2 * count).map(|n| (key(n), "new")));
            packed.remove_all((0..2 * count).step_by(2).map(key).collect());
            let left = (1..2 * count).step_by(2).map(|n| (key(n), if n < count { "old" } else { "new" }));
            assert!(packed.iter().eq(&BTreeMap::from_iter(left)));
        }
    }

    fn agrees_with_a_tree(key: impl Fn(u16) -> [u8; 8]) {
        let mut packed = PackedMap::from_iter([(key(7), 0), (key(3), 1), (key(7), 2)]);
        let (mut tree, mut rng) = (BTreeMap::from([(key(3), 1), (key(7), 0)]), crate::Rng::with_seed(1));
        for step in 0..8000 {
            let (key, other) = (key(rng.u16(..1000)), key(rng.u16(..1000)));
            if step < 2000 {
                assert_eq!(packed.get_or_insert(key, step), tree.entry(key).or_insert(step));
            } else {
                assert_eq!(packed.remove(&key), tree.remove(&key));
            }
            assert!(packed.iter().eq(&tree));
            assert_eq!(packed.get(&other), tree.get(&other));
            assert!(packed.0.capacity() <= tree.len() * 3 / 2 + 12);
        }
    }
}
