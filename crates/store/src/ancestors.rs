//! Giving a folder a successor in place of its world, which moves to `ancestors/ID` as a data folder of its own.
//!
//! 1. The old world's files move to `ancestors/moving`, and a copy of the profile follows them.
//! 2. The new world's files are written where those were.
//! 3. The profile is replaced. That is the one step that decides.
//! 4. `moving` gets its name.
//!
//! After a crash, [`Folder::settle_succession`] goes back if step 3 was not taken, and on if it was.

use std::path::{Path, PathBuf};
use std::{fs, io};

use wire::{Bytes, Hash, World};

use crate::error::{At, Error};
use crate::{ANCESTORS_DIR, CHUNKS_DIR, COPIES_DIR, DAMAGED_DIR, DAMAGED_LOG_FILE, KEY_FILE, LOG_FILE, PROFILE_FILE};
use crate::{Chunks, Copies, Folder, LINEAGE_FILE, NEW_INVITE_FILE, Profile, files, guard};

const MOVING: &str = "moving";
/// The id of each world that the folder has left, or was about to. It outlasts `ancestors/`, which the player may delete.
const LEFT_FILE: &str = "ancestors.list";
/// The anchor stays where it is: to move it would spoil it for a folder that has to go back.
const OF_ONE_WORLD: [&str; 9] = [
    LOG_FILE,
    LINEAGE_FILE,
    DAMAGED_LOG_FILE,
    DAMAGED_DIR,
    CHUNKS_DIR,
    COPIES_DIR,
    NEW_INVITE_FILE,
    crate::RESTORING_FILE,
    crate::SPARES_DIR,
];

impl Folder {
    /// `write` is given the old world's folder, and writes the log and chunks of the new one. If it fails, the folder
    /// is as it was. Returns where the old world is kept.
    pub fn replace_world<E: From<Error>>(
        &self,
        profile: &Profile,
        write: impl FnOnce(&Path) -> Result<(), E>,
    ) -> Result<PathBuf, E> {
        let (folder, moving) = (self.path(), moving(self.path()));
        let replaced = set_aside(folder, &moving).at(folder).map_err(E::from).and_then(|()| {
            write(&moving)?;
            list_as_left(folder)?;
            os::sync_tree(folder).at(folder)?;
            Ok(self.save_profile(profile)?)
        });
        match self.settle_succession() {
            // Even after an error, which then came of the profile's sync. That has been done again.
            Ok(Some(kept)) => Ok(kept),
            settled => replaced.and_then(|()| Ok(settled.map(|_| moving)?)),
        }
    }

    /// Finishes or undoes a replacement that has begun. If it finishes one, it returns where the old world is kept.
    pub fn settle_succession(&self) -> Result<Option<PathBuf>, Error> {
        let (folder, moving) = (self.path(), moving(self.path()));
        if !is_changing_worlds(folder) {
            return Ok(None);
        }
        if let Some(old) = world_in(&moving)? {
            if Some(old) != world_in(folder)? {
                self.save(PROFILE_FILE, &fs::read(folder.join(PROFILE_FILE)).at(folder)?)?;
                os::sync_dir(folder).at(folder)?;
                let kept = places_of(folder, old.id()).find(|it| !it.exists()).expect("names do not run out");
                os::rename(&moving, &kept).and_then(|()| os::sync_dir(&folder.join(ANCESTORS_DIR))).at(&kept)?;
                return Ok(Some(kept));
            }
            discard_the_unfinished(folder, &moving).at(folder)?;
        }
        move_world(&moving, folder).and_then(|()| fs::remove_dir_all(&moving)).at(folder).map(|()| None)
    }
}

/// Whether the folder's log may be another world's than its profile says.
pub(crate) fn is_changing_worlds(folder: &Path) -> bool {
    moving(folder).exists()
}

/// Whether the folder has left this world for a successor.
pub fn has_left(folder: &Path, world: &World) -> bool {
    let is_listed = fs::read_to_string(folder.join(LEFT_FILE)).is_ok_and(|it| it.contains(&world.id().to_string()));
    (is_listed || places_of(folder, world.id()).next().is_some_and(|kept| kept.exists()))
        && world_in(folder).is_ok_and(|now| now != Some(*world))
}

/// The id of the world from which the folder came to this one.
pub fn last_left(folder: &Path, world: &World) -> Option<Hash> {
    left_worlds(folder).into_iter().rfind(|id| *id != world.id())
}

pub(crate) fn left_worlds(folder: &Path) -> Vec<Hash> {
    fs::read_to_string(folder.join(LEFT_FILE)).unwrap_or_default().lines().filter_map(|id| id.parse().ok()).collect()
}

/// Where the folder keeps a world as it last left it.
pub fn kept_world(folder: &Path, world: Hash) -> Option<PathBuf> {
    places_of(folder, world).take_while(|it| it.exists()).last()
}

/// The world that the folder's own succeeds, and where its chunks are, if the folder still has it.
pub(crate) fn inherited(folder: &Path) -> Option<(World, [Chunks; 2])> {
    let kept = kept_world(folder, world_in(folder).ok()??.ancestor?.id)?;
    Some((world_in(&kept).ok()??, [Chunks::of(&kept), Copies::of(&kept).chunks()]))
}

/// The record of the anchor that the old world needs if its replacement is undone.
pub(crate) fn anchor_to_go_back_to(folder: &Path) -> Result<Option<Bytes>, Error> {
    if !moving(folder).join(LOG_FILE).exists() {
        return Ok(None);
    }
    match crate::read_whole(&moving(folder)) {
        Err(Error::DamagedSource(_)) => Ok(None),
        records => Ok(records?.0.remove(&peer::stored::anchor_key())),
    }
}

fn list_as_left(folder: &Path) -> Result<(), Error> {
    let path = folder.join(LEFT_FILE);
    let mut list = files::if_found(fs::read(&path)).at(&path)?.unwrap_or_default();
    list.extend(world_in(folder)?.into_iter().flat_map(|world| format!("{}\n", world.id()).into_bytes()));
    files::replace(&path, &list).at(&path)
}

fn moving(folder: &Path) -> PathBuf {
    folder.join(ANCESTORS_DIR).join(MOVING)
}

/// An old backup may be put over a folder that has left the same world before.
fn places_of(folder: &Path, id: Hash) -> impl Iterator<Item = PathBuf> {
    let ancestors = folder.join(ANCESTORS_DIR);
    (1..).map(move |nth| ancestors.join(if nth == 1 { format!("{id:.8}") } else { format!("{id:.8}-{nth}") }))
}

fn world_in(folder: &Path) -> Result<Option<World>, Error> {
    Ok(files::read_triplicate(&folder.join(PROFILE_FILE))?.map(|profile: Profile| profile.world))
}

fn set_aside(folder: &Path, moving: &Path) -> io::Result<()> {
    guard::notice_a_move(folder)?;
    os::create_private_dir(moving)?;
    [&folder.join(ANCESTORS_DIR), folder].into_iter().try_for_each(os::sync_dir)?;
    move_world(folder, moving)?;
    for name in [KEY_FILE, PROFILE_FILE] {
        files::replace(&moving.join(name), &fs::read(folder.join(name))?)?;
    }
    os::sync_dir(moving)
}

fn move_world(from: &Path, to: &Path) -> io::Result<()> {
    OF_ONE_WORLD.iter().try_for_each(|name| files::if_found(os::rename(&from.join(name), &to.join(name))).map(drop))?;
    [to, from].into_iter().try_for_each(os::sync_dir)
}

/// While `moving` has a profile, it has all of the old world, so these files are the new one's.
fn discard_the_unfinished(folder: &Path, moving: &Path) -> io::Result<()> {
    for path in OF_ONE_WORLD.map(|name| folder.join(name)) {
        files::if_found(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) })?;
    }
    os::sync_dir(folder)?;
    fs::remove_file(moving.join(PROFILE_FILE))?;
    os::sync_dir(moving)
}

#[cfg(test)]
mod tests {
    use wire::Identity;

    use super::*;

    fn profile(secret: u8) -> Profile {
        let (rules, world, addr) = (rules::id(), World::new([secret; 32], 2, 3), ([127, 0, 0, 1], 1).into());
        let (name, discovery) = Default::default();
        Profile { rules, world, invite: None, name, listen: addr, advertise: None, discovery, http: addr }
    }

    fn write_world(folder: &Path, words: &str) {
        fs::create_dir(folder.join(CHUNKS_DIR)).unwrap();
        fs::write(folder.join(CHUNKS_DIR).join(words), "").unwrap();
        fs::write(folder.join(LOG_FILE), words).unwrap();
    }

    fn assert_holds(folder: &Path, secret: u8, words: &str) {
        assert_eq!(world_in(folder).unwrap(), Some(profile(secret).world));
        assert_eq!(fs::read_to_string(folder.join(LOG_FILE)).unwrap(), words);
        let chunks = fs::read_dir(folder.join(CHUNKS_DIR)).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(Vec::from_iter(chunks), [words]);
        assert!(crate::read_identity(folder).unwrap().is_some() && !is_changing_worlds(folder));
    }

    fn old_folder(dir: &Path) -> Folder {
        let folder = Folder::lock(dir).unwrap();
        folder.save_identity(&Identity::from_secret([3; 32])).unwrap();
        folder.save_profile(&profile(1)).unwrap();
        write_world(dir, "old");
        folder
    }

    #[test]
    fn a_crash_at_any_step_leaves_the_old_world_whole_and_the_new_one_whole_or_absent() {
        for steps in 1..=5 {
            let dir = tempfile::tempdir().unwrap();
            let (dir, folder, moving) = (dir.path(), old_folder(dir.path()), moving(dir.path()));
            let all: [&dyn Fn(); 5] = [
                &|| os::create_private_dir(&moving).unwrap(),
                &|| fs::rename(dir.join(LOG_FILE), moving.join(LOG_FILE)).unwrap(),
                &|| set_aside(dir, &moving).unwrap(),
                &|| write_world(dir, "new"),
                &|| folder.save_profile(&profile(2)).unwrap(),
            ];
            all[..steps].iter().for_each(|step| step());
            assert!(
                crate::Source::open(dir, &rules::Driftmoor).is_err_and(|it| matches!(it, Error::ChangingWorlds(_)))
            );
            let kept = folder.settle_succession().unwrap();
            assert_eq!([kept.is_some(), has_left(dir, &profile(1).world)], [steps == 5; 2]);
            assert_holds(kept.as_deref().unwrap_or(dir), 1, "old");
            kept.inspect(|_| assert_holds(dir, 2, "new"));
        }
    }

    #[test]
    fn a_world_that_is_gone_back_to_after_its_successors_log_was_written_is_no_copy() {
        let (dir, marks) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (folder, marks) = (old_folder(dir.path()), crate::Marks::Dir(marks.path().into()));
        let seed = |secret| {
            let (identity, profile) = (&Identity::from_secret([3; 32]), &profile(secret));
            let mark = Some((&marks, peer::Mark([secret; 16])));
            crate::Seed { identity, profile, records: Vec::new(), mark }.write_log(dir.path())
        };
        seed(1).unwrap();
        for _ in 0..2 {
            let write = |_: &Path| seed(2).and_then(|()| Err(io::ErrorKind::StorageFull.into()).at(dir.path()));
            assert!(folder.replace_world(&profile(2), write).is_err());
        }
        let (_, contents) = crate::Disk::open(&folder, Default::default(), None, drop).unwrap();
        assert!(!contents.guard.copied);
    }

    #[test]
    fn a_folder_knows_which_worlds_it_has_left_once_their_files_are_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, folder) = (dir.path(), old_folder(dir.path()));
        for secret in [2, 3] {
            folder.replace_world(&profile(secret), |_| Ok::<_, Error>(())).unwrap();
            fs::remove_dir_all(dir.join(ANCESTORS_DIR)).unwrap();
        }
        assert_eq!([1, 2, 3, 4].map(|secret| has_left(dir, &profile(secret).world)), [true, true, false, false]);
    }

    #[test]
    fn a_successor_that_cannot_be_written_leaves_the_folder_as_it_was() {
        let dir = tempfile::tempdir().unwrap();
        let failed = old_folder(dir.path()).replace_world(&profile(2), |_| {
            write_world(dir.path(), "new");
            Err(io::ErrorKind::StorageFull.into()).at(dir.path())
        });
        assert!(failed.unwrap_err().is_disk_full());
        assert_holds(dir.path(), 1, "old");
    }
}
