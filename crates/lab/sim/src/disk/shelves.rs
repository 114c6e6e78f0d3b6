//! Tells the judge which replicas a disk holds and whether they are whole, from the disk alone.

use std::collections::BTreeMap;

use judge::{Recorder, Replica};
use peer::{Key, stored};
use wire::{CellId, Hash, Time};

use super::Change;
use super::contents::{Contents, Undo};

/// A replica that lacks something.
#[derive(Debug)]
struct Unfinished {
    cell: CellId,
    /// Empty while its records do not even say which chunks it needs, or if it lacks only confirmation.
    missing: Vec<Hash>,
}

#[derive(Debug, Default)]
pub struct Shelves {
    /// By shelf.
    unfinished: BTreeMap<u32, Unfinished>,
}

impl Shelves {
    pub fn note(&mut self, now: Time, change: Change, contents: &Contents, recorder: &mut Recorder) {
        match change {
            Change::Edited(edits) => self.edited(now, edits, contents, recorder),
            Change::ChunkStored(hash) => self.chunk_stored(now, hash, contents, recorder),
            Change::Replaced => self.inspect_all(now, contents, recorder),
        }
    }

    fn edited(&mut self, now: Time, edits: &Undo, contents: &Contents, recorder: &mut Recorder) {
        let mut cells = Vec::new();
        for (key, old) in edits {
            let group = |value: &[u8]| stored::group(*key, value).map(|(_, group)| group.cell);
            let value = old.as_ref().or_else(|| contents.records.get(*key));
            cells.extend(value.and_then(|value| group(value)));
            cells.extend(self.unfinished.get(&key.shelf).map(|unfinished| unfinished.cell));
        }
        cells.sort_unstable();
        cells.dedup();
        cells.into_iter().for_each(|cell| self.inspect(now, cell, contents, recorder));
    }

    fn chunk_stored(&mut self, now: Time, hash: Hash, contents: &Contents, recorder: &mut Recorder) {
        let completes = |unfinished: &mut Unfinished| {
            let place = unfinished.missing.iter().position(|missing| *missing == hash)?;
            unfinished.missing.swap_remove(place);
            unfinished.missing.is_empty().then_some(unfinished.cell)
        };
        let cells: Vec<_> = self.unfinished.values_mut().filter_map(completes).collect();
        cells.into_iter().for_each(|cell| self.inspect(now, cell, contents, recorder));
    }

    fn inspect_all(&mut self, now: Time, contents: &Contents, recorder: &mut Recorder) {
        self.unfinished.clear();
        recorder.disk_replaced(now);
        for (_, group) in contents.records.iter().filter_map(|(key, value)| stored::group(key, &value)) {
            self.inspect(now, group.cell, contents, recorder);
        }
    }

    fn inspect(&mut self, now: Time, cell: CellId, contents: &Contents, recorder: &mut Recorder) {
        let key @ Key { shelf, .. } = stored::group_key(cell);
        self.unfinished.remove(&shelf);
        let Some((member, group)) = contents.records.get(key).and_then(|value| stored::group(key, value)) else {
            return recorder.replica_gone(now, cell);
        };
        let records = contents.shelf(shelf);
        let needed = stored::chunks(&records);
        let hashes = needed.iter().flatten().map(|chunk| chunk.hash);
        let missing: Vec<_> = hashes.filter(|hash| !contents.has_intact(*hash)).collect();
        // A seat that was lost and filled again may lack entries until it is confirmed.
        let whole = needed.is_some() && missing.is_empty() && !stored::is_outdated(&records);
        let bytes = needed.iter().flatten().map(|chunk| u64::from(chunk.len)).sum();
        recorder.replica(now, Replica { member, group, bytes, whole });
        if !whole {
            self.unfinished.insert(shelf, Unfinished { cell, missing });
        }
    }
}
