//! What is durable on one disk.

use peer::{Edit, Key};
use stage::Page;
use wire::{Blob, Bytes, ChunkRef, Hash, Map, PackedMap, Set};

use super::records::Records;

/// What records were before they were edited.
pub type Undo = Vec<(Key, Option<Bytes>)>;

#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub records: Records,
    /// The lengths of the starting world's pages, by their short names. A large world has 60 million.
    stand_ins: PackedMap<[u8; 8], u32>,
    /// Chunks with true names: those that were made during the run, and patches of ground.
    others: Map<Hash, Blob>,
    /// Still listed, until they are read.
    damaged: Set<Hash>,
}

impl Contents {
    pub fn new(records: Vec<(Key, Bytes)>, stand_ins: impl Iterator<Item = ChunkRef>) -> Self {
        let mut others = Map::default();
        let short = |chunk: ChunkRef| {
            let name = Page::short_name(chunk.hash);
            others.extend(name.is_none().then_some((chunk.hash, Blob::StandIn(chunk))));
            Some((name?, chunk.len))
        };
        let stand_ins = stand_ins.filter_map(short).collect();
        let mut contents = Self { stand_ins, others, ..Self::default() };
        records.into_iter().for_each(|(key, value)| drop(contents.records.put(key, value)));
        contents
    }

    pub fn apply(&mut self, edit: Edit, undo: &mut Undo) {
        match edit {
            Edit::Put(key, value) => undo.push((key, self.records.put(key, value))),
            Edit::Erase { shelf, slots } => {
                self.records.erase(shelf, slots, |key, value| undo.push((key, Some(value))))
            }
        }
    }

    pub fn revert(&mut self, undo: Undo) {
        for (key, value) in undo.into_iter().rev() {
            match value {
                Some(value) => drop(self.records.put(key, value)),
                None => self.records.erase(key.shelf, key.slot..key.slot.saturating_add(1), |_, _| {}),
            }
        }
    }

    pub fn shelf(&self, shelf: u32) -> Vec<(Key, Bytes)> {
        self.records.shelf(shelf)
    }

    pub fn chunks(&self) -> Vec<ChunkRef> {
        let stand_ins = self.stand_ins.iter().map(|(short, &len)| ChunkRef { hash: Page::long_name(*short), len });
        stand_ins.chain(self.others.iter().map(|(&hash, blob)| ChunkRef { hash, len: blob.len() as u32 })).collect()
    }

    pub fn chunk_bytes(&self) -> u64 {
        self.stand_ins
            .values()
            .map(|&len| u64::from(len))
            .chain(self.others.values().map(|blob| blob.len() as u64))
            .sum()
    }

    pub fn has_intact(&self, hash: Hash) -> bool {
        !self.damaged.contains(&hash) && self.get(hash).is_some()
    }

    pub fn store(&mut self, chunk: ChunkRef, blob: Blob) {
        self.damaged.remove(&chunk.hash);
        if blob.name() != chunk {
            self.damage(chunk.hash);
        }
        match Page::short_name(chunk.hash) {
            Some(short) => *self.stand_ins.get_or_insert(short, 0) = chunk.len,
            None => _ = self.others.insert(chunk.hash, blob),
        }
    }

    /// A damaged chunk is found out by being read, and is then removed.
    pub fn read(&mut self, hash: Hash) -> Option<Blob> {
        if self.damaged.contains(&hash) {
            self.erase(hash);
        }
        self.get(hash)
    }

    pub fn erase(&mut self, hash: Hash) {
        self.damaged.remove(&hash);
        match Page::short_name(hash) {
            Some(short) => _ = self.stand_ins.remove(&short),
            None => _ = self.others.remove(&hash),
        }
    }

    pub fn damage(&mut self, hash: Hash) {
        self.damaged.insert(hash);
    }

    fn get(&self, hash: Hash) -> Option<Blob> {
        match Page::short_name(hash) {
            Some(short) => self.stand_ins.get(&short).map(|&len| Blob::StandIn(ChunkRef { hash, len })),
            None => self.others.get(&hash).cloned(),
        }
    }
}
