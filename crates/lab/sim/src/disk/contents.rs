//! What is durable on one disk.

use std::collections::BTreeMap;

use peer::{Edit, Key};
use wire::{Blob, Bytes, ChunkRef, Hash, Map, Set};

/// What a record was before an edit.
pub type Undo = Vec<(Key, Option<Bytes>)>;

#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub records: BTreeMap<Key, Bytes>,
    /// Every chunk's length. A large world has 60 million of these, and all but a few are stand-ins.
    lengths: Map<Hash, u32>,
    real: Map<Hash, Bytes>,
    /// Still listed, until they are read.
    damaged: Set<Hash>,
}

impl Contents {
    pub fn new(records: Vec<(Key, Bytes)>, stand_ins: impl Iterator<Item = ChunkRef>) -> Self {
        let lengths = stand_ins.map(|chunk| (chunk.hash, chunk.len)).collect();
        Self { records: records.into_iter().collect(), lengths, ..Self::default() }
    }

    pub fn apply(&mut self, edit: Edit, undo: &mut Undo) {
        match edit {
            Edit::Put(key, value) => undo.push((key, self.records.insert(key, value))),
            Edit::Erase { slots, .. } if slots.is_empty() => {}
            Edit::Erase { shelf, slots } => {
                let keys = Key { shelf, slot: slots.start }..Key { shelf, slot: slots.end };
                undo.extend(self.records.extract_if(keys, |_, _| true).map(|(key, value)| (key, Some(value))));
            }
        }
    }

    pub fn revert(&mut self, undo: Undo) {
        for (key, value) in undo.into_iter().rev() {
            match value {
                Some(value) => self.records.insert(key, value),
                None => self.records.remove(&key),
            };
        }
    }

    pub fn shelf(&self, shelf: u32) -> Vec<(Key, Bytes)> {
        let records = self.records.range(Key { shelf, slot: 0 }..=Key { shelf, slot: u64::MAX });
        records.map(|(key, value)| (*key, value.clone())).collect()
    }

    pub fn chunks(&self) -> Vec<ChunkRef> {
        self.lengths.iter().map(|(&hash, &len)| ChunkRef { hash, len }).collect()
    }

    pub fn has_intact(&self, hash: Hash) -> bool {
        self.lengths.contains_key(&hash) && !self.damaged.contains(&hash)
    }

    pub fn store(&mut self, chunk: ChunkRef, blob: Blob) {
        self.erase(chunk.hash);
        self.lengths.insert(chunk.hash, chunk.len);
        if blob.name() != chunk {
            self.damage(chunk.hash);
        } else if let Blob::Bytes(bytes) = blob {
            self.real.insert(chunk.hash, bytes);
        }
    }

    /// A damaged chunk is found out by being read, and is then removed.
    pub fn read(&mut self, hash: Hash) -> Option<Blob> {
        if self.damaged.contains(&hash) {
            self.erase(hash);
        }
        let len = *self.lengths.get(&hash)?;
        Some(self.real.get(&hash).map_or(Blob::StandIn(ChunkRef { hash, len }), |bytes| Blob::Bytes(bytes.clone())))
    }

    pub fn erase(&mut self, hash: Hash) {
        self.lengths.remove(&hash);
        self.real.remove(&hash);
        self.damaged.remove(&hash);
    }

    pub fn damage(&mut self, hash: Hash) {
        self.damaged.insert(hash);
    }
}
