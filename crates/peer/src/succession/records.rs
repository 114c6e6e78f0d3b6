//! Which of a peer's own records reach a successor, and whose.

use wire::{Bytes, PeerId, World};

use crate::Key;
use crate::authority::{Authority, records_of};
use crate::disk::Record;
use crate::lineages::Bans;

/// How far a record travels. Each goes as far as those before it, too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sharing {
    /// It is about the old world's disk, groups or logins.
    Dropped,
    /// A successor takes it from its own player's folder alone.
    Private,
    /// It is in a backup, and counts in any backup or folder that the player names.
    BackedUp,
    /// Any member may collect it. It is signed, or as good as the copies of cells that come with it.
    Public,
}

impl Sharing {
    fn of(key: Key) -> Self {
        match Record::of(key) {
            Some(
                Record::Stamp
                | Record::Anchor
                | Record::Verdict
                | Record::Charge
                | Record::Folder
                | Record::UpdateEpochs
                | Record::Serials
                | Record::FormerCells
                | Record::Whereabouts
                | Record::Bearing
                | Record::LastSeen
                | Record::Shown
                | Record::SeenPosition
                | Record::Spared
                | Record::Permits
                | Record::LeftBehind
                | Record::Handovers
                | Record::SeenTables
                | Record::Habit
                | Record::Dormant
                | Record::Hidden,
            ) => Self::Dropped,
            // A peer without UDP has no other way to the successor.
            Some(Record::Doors) => Self::Private,
            Some(
                Record::Lineage
                | Record::Contacts
                | Record::AddressBook
                | Record::Friends
                | Record::HostNames
                | Record::Providers
                | Record::Announcements,
            ) => Self::BackedUp,
            Some(Record::Order | Record::Expulsions | Record::Successors | Record::Clocks | Record::NewClocks) => {
                Self::Public
            }
            None if Bans::is_record_of_pages(key) => Self::Public,
            None if Bans::is_record_of_muted(key) => Self::Private,
            None if Bans::is_record(key) => Self::BackedUp,
            None => Self::Dropped,
        }
    }

    /// Those that travel at least so far.
    pub fn select<'a>(self, records: impl IntoIterator<Item = &'a (Key, Bytes)>) -> Vec<(Key, Bytes)> {
        records.into_iter().filter(|(key, _)| Self::of(*key) >= self).cloned().collect()
    }
}

/// The records of a backup that replaces an `earlier` one. The `folder` may have lost some since, or be another player's.
pub fn merge_backed_up(world: &World, folder: &[(Key, Bytes)], earlier: &[(Key, Bytes)]) -> Vec<(Key, Bytes)> {
    let all = [folder, earlier].concat();
    // Who rules and who is out is the same for any key.
    let Authority { orders, lineages } = Authority::load(world, PeerId([0; 32]), &all);
    let mut merged = records_of(&orders, &lineages);
    merged.extend(super::clocks::merged(&all));
    // Of the rest the folder's are the later, but each lineage may be the only proof of some key's place.
    for records in [folder, earlier] {
        let is_new = |record: &&(Key, Bytes)| match Record::of(record.0) {
            Some(Record::Lineage) => !merged.contains(record),
            Some(Record::NewClocks) => false,
            None if Bans::is_record_of_pages(record.0) => false,
            _ => merged.iter().all(|(key, _)| *key != record.0),
        };
        merged.extend(Vec::from_iter(records.iter().filter(is_new).cloned()));
    }
    Sharing::BackedUp.select(&merged)
}
