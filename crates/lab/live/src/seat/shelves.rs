//! What a peer's disk holds, read from outside while it runs. The lab does not take a peer's word for that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::take;
use std::path::Path;

use judge::Replica;
use peer::{Edit, stored};
use store::{Chunks, Records, Tail};
use wire::{CellId, ChunkRef, Hash, World};

pub struct Shelves {
    tail: Tail,
    chunks: Chunks,
    records: Records,
    /// What the judge was last told, by shelf.
    told: BTreeMap<u32, Replica>,
    /// Chunks that are there, but did not match their names when they were last read.
    damaged: BTreeSet<Hash>,
}

#[derive(Debug)]
pub enum Change {
    /// A replica that was not there, or not whole, at the last survey.
    Gained(Replica),
    Holds(Replica),
    Dropped(CellId),
}

impl Shelves {
    pub fn of(folder: &Path) -> Self {
        let (tail, chunks) = (Tail::of(folder), Chunks::of(folder));
        Self { tail, chunks, records: Records::default(), told: BTreeMap::new(), damaged: BTreeSet::new() }
    }

    /// Reads every chunk. Otherwise one that has its name and length is taken to be sound.
    pub fn look_for_damage(&mut self) -> io::Result<()> {
        for ChunkRef { hash, .. } in self.chunks.list()? {
            if self.chunks.read(hash)?.is_none() {
                self.damaged.insert(hash);
            }
        }
        Ok(())
    }

    /// What has changed since the last survey. Ordinary commits cost only their reading: a replica is examined when
    /// its group changes, and for as long as it is not whole.
    pub fn survey(&mut self) -> io::Result<Vec<Change>> {
        let news = self.tail.poll()?;
        if news.afresh {
            self.records = Records::default();
        }
        let mut shelves = BTreeSet::new();
        for edit in news.edits {
            if let Edit::Put(key, value) = &edit
                && stored::group(*key, value).is_some()
            {
                shelves.insert(key.shelf);
            }
            self.records.apply(edit);
        }
        let has_record = |replica: &Replica| self.records.0.contains_key(&stored::group_key(replica.group.cell));
        shelves.extend(self.told.iter().filter(|(_, told)| !told.whole || !has_record(told)).map(|(shelf, _)| shelf));
        let mut damaged = take(&mut self.damaged);
        damaged.retain(|hash| self.chunks.path(*hash).exists() && !matches!(self.chunks.read(*hash), Ok(Some(_))));
        self.damaged = damaged;
        Ok(shelves.into_iter().filter_map(|shelf| self.examine(shelf)).collect())
    }

    /// The cells that have players in them, as of the last survey.
    pub fn occupied(&self, world: &World) -> Vec<CellId> {
        let audits = self.told.keys().filter_map(|shelf| stage::judging::audit(world, &self.records.shelf(*shelf)));
        audits.filter(|(_, audit)| audit.view.present > 0).map(|(_, audit)| audit.cell).collect()
    }

    fn examine(&mut self, shelf: u32) -> Option<Change> {
        let records = self.records.shelf(shelf);
        let Some((member, group)) = records.iter().find_map(|(key, value)| stored::group(*key, value)) else {
            return self.told.remove(&shelf).map(|told| Change::Dropped(told.group.cell));
        };
        let needed = stored::chunks(&records);
        let replica = Replica {
            member,
            group,
            bytes: needed.iter().flatten().map(|chunk| u64::from(chunk.len)).sum(),
            whole: needed.is_some_and(|needed| needed.iter().all(|chunk| self.has(chunk))),
        };
        let same = |told: Replica| (told.member, &told.group, told.whole) == (member, &replica.group, replica.whole);
        let before = self.told.insert(shelf, replica.clone());
        let was_there = before.as_ref().is_some_and(|told| told.member == member && told.whole);
        (!before.is_some_and(same)).then_some(if was_there { Change::Holds(replica) } else { Change::Gained(replica) })
    }

    fn has(&self, chunk: &ChunkRef) -> bool {
        let file = self.chunks.path(chunk.hash).metadata();
        file.is_ok_and(|file| file.len() == u64::from(chunk.len)) && !self.damaged.contains(&chunk.hash)
    }
}
