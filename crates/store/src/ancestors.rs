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

use wire::World;

use crate::error::{At, Error};
use crate::{ANCESTORS_DIR, CHUNKS_DIR, COPIES_DIR, DAMAGED_DIR, DAMAGED_LOG_FILE, KEY_FILE, LOG_FILE, PROFILE_FILE};
use crate::{Folder, NEW_INVITE_FILE, Profile, files, guard};

const MOVING: &str = "moving";
/// The anchor stays where it is: to move it would spoil it for a folder that has to go back.
const OF_ONE_WORLD: [&str; 6] = [LOG_FILE, DAMAGED_LOG_FILE, DAMAGED_DIR, CHUNKS_DIR, COPIES_DIR, NEW_INVITE_FILE];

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
            os::sync_tree(folder).at(folder)?;
            Ok(self.save_profile(profile)?)
        });
        let kept = self.settle_succession();
        replaced?;
        Ok(kept?.unwrap_or(moving))
    }

    /// Finishes or undoes a replacement that has begun. If it finishes one, it returns where the old world is kept.
    pub fn settle_succession(&self) -> Result<Option<PathBuf>, Error> {
        let (folder, moving) = (self.path(), moving(self.path()));
        if !is_changing_worlds(folder) {
            return Ok(None);
        }
        if let Some(old) = world_in(&moving)? {
            if Some(old) != world_in(folder)? {
                let kept = places_of(folder, &old).find(|it| !it.exists()).expect("names do not run out");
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
    places_of(folder, world).next().is_some_and(|kept| kept.exists())
}

fn moving(folder: &Path) -> PathBuf {
    folder.join(ANCESTORS_DIR).join(MOVING)
}

/// An old backup may be put over a folder that has left the same world before.
fn places_of(folder: &Path, world: &World) -> impl Iterator<Item = PathBuf> {
    let (ancestors, id) = (folder.join(ANCESTORS_DIR), world.id());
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
