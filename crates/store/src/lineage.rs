//! A spare copy of a peer's lineage and first contacts, for one who is in a successor.
//!
//! Any other peer that loses its log gets both back with the invite in its profile. But a successor withdraws every invite, and
//! then knows only the guests whom those had listed.

use std::path::Path;

use peer::{Key, stored};
use wire::{Bytes, World};

use crate::folder::FOUNDING_FILE;
use crate::{LINEAGE_FILE, PROFILE_FILE, Profile, files};

type Spare = (World, Vec<(Key, Bytes)>);

/// Unless there is a sound one of this lineage. After a failure, the next start tries again.
pub fn keep_spare(folder: &Path, records: &[(Key, Bytes)]) {
    if let Some(world) = successor_in(folder)
        && let Some(lineage) = records.iter().find(|(key, _)| *key == stored::lineage_key())
        && spare(folder).is_none_or(|spare| !spare.contains(lineage))
    {
        let needed = records.iter().filter(|(key, _)| [stored::lineage_key(), stored::contacts_key()].contains(key));
        let bytes = files::redundant::<Spare>(&(world, needed.cloned().collect()));
        if let Err(error) = files::replace(&folder.join(LINEAGE_FILE), &bytes).and_then(|()| files::sync_dir(folder)) {
            tracing::warn!(%error, "cannot keep a spare copy of the lineage");
        }
    }
}

/// Adds what the `remains` of a log lack.
pub fn restore(folder: &Path, remains: &mut Vec<(Key, Bytes)>) {
    for (key, value) in spare(folder).into_iter().flatten() {
        if let Err(at) = remains.binary_search_by_key(&key, |&(key, _)| key) {
            remains.insert(at, (key, value));
        }
    }
}

fn spare(folder: &Path) -> Option<Vec<(Key, Bytes)>> {
    let (world, records): Spare = files::read_triplicate(&folder.join(LINEAGE_FILE)).ok()??;
    (successor_in(folder)? == world).then_some(records)
}

fn successor_in(folder: &Path) -> Option<World> {
    let read = |name| files::read_triplicate(&folder.join(name)).ok()?;
    let Profile { world, .. } = read(PROFILE_FILE).or_else(|| read(FOUNDING_FILE))?;
    world.ancestor.is_some().then_some(world)
}
