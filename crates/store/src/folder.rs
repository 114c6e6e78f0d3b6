//! The folder itself: who may use it, and whose it is.

use std::fs::{self, File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use game::Game;
use serde::{Deserialize, Serialize};
use wire::{HostName, Identity, Invite, RulesId, World};

use crate::error::{At, Error};
use crate::{COPIES_DIR, DAMAGED_DIR, DAMAGED_LOG_FILE, KEY_FILE, LOCK_FILE, LOG_FILE, PROFILE_FILE, files, guard};

/// The profile, until the world has cells.
pub(crate) const FOUNDING_FILE: &str = "profile.founding";
/// Whoever only looks whether the folder is in use has let go long before, even on a busy machine.
const OUTWAIT_A_LOOK: Duration = Duration::from_secs(2);

/// What a peer needs in order to come back. It is kept apart from the log, so that it outlives the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The latest under which an entry in the log may have been written.
    pub rules: RulesId,
    pub world: World,
    /// The founder has none.
    pub invite: Option<Invite>,
    pub name: String,
    pub listen: SocketAddr,
    /// What others are told, if not the address listened on.
    pub advertise: Option<SocketAddr>,
    pub discovery: Discovery,
    pub http: SocketAddr,
}

/// The ways in which the owner lets a peer find its world and be found, beside the addresses that it remembers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discovery {
    /// It stands in place of [`Profile::advertise`].
    pub host_name: Option<HostName>,
    pub lan: bool,
    pub dht: Dht,
}

impl Default for Discovery {
    fn default() -> Self {
        Self { host_name: None, lan: true, dht: Dht::Public }
    }
}

/// Which BitTorrent DHT to meet in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dht {
    Public,
    /// The one that these nodes are in.
    Through(Vec<HostName>),
    Off,
}

/// A data folder that this process alone is using, until this is dropped or the process ends.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    /// The lock file, which is all that earlier releases know, and what keeps the folder ours if somebody would delete that.
    _locks: [Option<File>; 3],
    /// From then on a file may have the right contents under a name that is not durable.
    has_failed_a_sync: AtomicBool,
}

impl Folder {
    /// Creates the folder if need be.
    pub fn lock(path: &Path) -> Result<Self, Error> {
        os::create_private_dir(path).at(path)?;
        let path = path.canonicalize().at(path)?;
        let file = os::open_private(&path.join(LOCK_FILE)).at(&path)?;
        let pin = os::pin(&path.join(LOCK_FILE)).at(&path)?;
        take(&file, &path)?;
        let dir = os::open_dir_to_lock(&path).at(&path)?;
        // Any other error is from a file system that cannot lock a directory, such as NFS.
        if let Some(Err(in_use @ Error::InUse(_))) = dir.as_ref().map(|dir| take(dir, &path)) {
            return Err(in_use);
        }
        Ok(Self { path, _locks: [dir, pin, Some(file)], has_failed_a_sync: false.into() })
    }

    /// It looks by sharing the locks for a moment, which [`Self::lock`] waits out. So it keeps no peer from starting.
    pub fn is_in_use(path: &Path) -> bool {
        let locks = [File::open(path.join(LOCK_FILE)).ok(), os::open_dir_to_lock(path).ok().flatten()];
        locks.iter().flatten().any(is_taken)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn save_identity(&self, identity: &Identity) -> Result<(), Error> {
        self.save(KEY_FILE, &files::redundant(&identity.secret()))?;
        // The folder may be new, and a key is only as durable as the folder's own name.
        let Some(parent) = self.path.parent() else { return Ok(()) };
        match files::sync_dir(parent) {
            // Only one who may list a directory can sync it. The folder's own sync must do.
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => Ok(()),
            synced => synced.at(parent),
        }
    }

    pub fn save_profile(&self, profile: &Profile) -> Result<(), Error> {
        self.save(PROFILE_FILE, &files::redundant(profile))
    }

    /// Begins to found a world, in a folder that holds none. It holds none until [`finish_founding`], so whatever is
    /// written meanwhile is thrown away by the next try.
    pub fn begin_founding(&self, profile: &Profile) -> Result<(), Error> {
        self.save(FOUNDING_FILE, &files::redundant(profile))
    }

    /// Removes the cells of a founding that was never finished. Nothing in them has been acknowledged.
    pub fn clear_unfinished_founding(&self) -> Result<(), Error> {
        if self.path.join(FOUNDING_FILE).exists() && !self.path.join(PROFILE_FILE).exists() {
            for dir in [COPIES_DIR, crate::SPARES_DIR].map(|name| self.path.join(name)) {
                files::if_found(fs::remove_dir_all(&dir)).at(&dir)?;
            }
            for path in [LOG_FILE, crate::RESTORING_FILE, FOUNDING_FILE].map(|name| self.path.join(name)) {
                files::if_found(fs::remove_file(&path)).and_then(|_| files::sync_dir(&self.path)).at(&path)?;
            }
        }
        Ok(())
    }

    /// Durably replaces a private file in the folder, unless it already has these contents.
    pub fn save(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.path.join(name);
        if !self.has_failed_a_sync.load(Ordering::Relaxed) && fs::read(&path).is_ok_and(|old| old == bytes) {
            return Ok(());
        }
        guard::notice_a_move(&self.path).at(&self.path)?;
        files::replace(&path, bytes).at(&path)?;
        files::sync_dir(&self.path).inspect_err(|_| self.has_failed_a_sync.store(true, Ordering::Relaxed)).at(&path)
    }
}

fn take(lock: &File, folder: &Path) -> Result<(), Error> {
    let give_up_at = Instant::now() + OUTWAIT_A_LOOK;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(cause)) => return Err(cause).at(folder),
            Err(_) if is_taken(lock) || Instant::now() > give_up_at => return Err(Error::InUse(folder.into())),
            Err(TryLockError::WouldBlock) => std::thread::sleep(OUTWAIT_A_LOOK / 100),
        }
    }
}

fn is_taken(lock: &File) -> bool {
    matches!(lock.try_lock_shared().map(|()| lock.unlock()), Err(TryLockError::WouldBlock))
}

/// Gives the folder its world, in one step. Its first cells must be durable. After an error, call it again.
pub fn finish_founding(folder: &Path) -> Result<(), Error> {
    let profile = folder.join(PROFILE_FILE);
    if files::if_found(os::rename(&folder.join(FOUNDING_FILE), &profile)).at(folder)?.is_none() {
        fs::read(&profile).and_then(|bytes| files::replace(&profile, &bytes)).at(&profile)?;
    }
    files::sync_dir(folder).at(folder)
}

/// Something beside the log that holds cells. Only the profile says of which world they are.
pub fn left_of_a_world(folder: &Path) -> Option<PathBuf> {
    let has_cells = |path: &PathBuf| path.is_file() || fs::read_dir(path).is_ok_and(|mut all| all.next().is_some());
    [COPIES_DIR, DAMAGED_LOG_FILE, DAMAGED_DIR].map(|name| folder.join(name)).into_iter().find(has_cells)
}

/// The key in a folder, whose peer may be running.
pub fn read_identity(folder: &Path) -> Result<Option<Identity>, Error> {
    Ok(files::read_triplicate(&folder.join(KEY_FILE))?.map(Identity::from_secret))
}

/// The profile in a folder, whose peer may be running. It is an error if this program cannot serve that folder exactly.
pub fn read_profile(folder: &Path, game: &dyn Game) -> Result<Option<Profile>, Error> {
    let Some(profile): Option<Profile> = files::read_triplicate(&folder.join(PROFILE_FILE))? else { return Ok(None) };
    game.opens(profile.rules).map_err(|cause| Error::OtherRules { path: folder.to_owned(), cause })?;
    Ok(Some(profile))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_key_and_the_profile_survive_the_loss_of_any_sector() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, identity) = (Folder::lock(dir.path()).unwrap(), Identity::from_secret([3; 32]));
        let (world, addr) = (World::new([1; 32], 2, 3), SocketAddr::from(([127, 0, 0, 1], 1)));
        for name in ["Ada".into(), "a".repeat(1500)] {
            let (rules, discovery) = (rules::id(), Discovery::default());
            let profile =
                Profile { rules, world, invite: None, name, listen: addr, advertise: None, discovery, http: addr };
            for (sector, filler) in (0..4).flat_map(|sector| [(sector, 0), (sector, 0xA5)]) {
                folder.save_identity(&identity).unwrap();
                folder.save_profile(&profile).unwrap();
                for path in [KEY_FILE, PROFILE_FILE].map(|name| dir.path().join(name)) {
                    let mut bytes = fs::read(&path).unwrap();
                    bytes.chunks_mut(4096).skip(sector).take(1).for_each(|lost| lost.fill(filler));
                    fs::write(path, bytes).unwrap();
                }
                assert_eq!(read_identity(dir.path()).unwrap().unwrap().id(), identity.id());
                assert_eq!(read_profile(dir.path(), &rules::Driftmoor).unwrap().as_ref(), Some(&profile));
            }
        }
    }

    #[test]
    fn a_founding_that_was_killed_leaves_nothing_that_stands_in_the_way_of_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::lock(dir.path()).unwrap();
        fs::create_dir(dir.path().join(COPIES_DIR)).unwrap();
        for name in [FOUNDING_FILE, LOG_FILE, crate::RESTORING_FILE, "copies/0"] {
            fs::write(dir.path().join(name), "").unwrap();
        }
        folder.clear_unfinished_founding().unwrap();
        assert_eq!(left_of_a_world(dir.path()), None);
        assert!(!dir.path().join(crate::RESTORING_FILE).exists());
    }

    #[test]
    fn a_name_that_could_not_be_synced_is_made_anew() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::lock(dir.path()).unwrap();
        folder.save(FOUNDING_FILE, b"founded").unwrap();
        let file = || os::fingerprint(&dir.path().join(PROFILE_FILE)).unwrap()[0];
        let writes: [&dyn Fn() -> _; 2] = [&|| finish_founding(dir.path()), &|| folder.save(PROFILE_FILE, b"saved")];
        for write in writes {
            files::FAIL_NEXT_SYNC.set(true);
            assert!(write().is_err());
            let unsynced = file();
            write().unwrap();
            assert_ne!(file(), unsynced);
        }
    }

    #[test]
    fn to_look_whether_a_folder_is_in_use_keeps_nobody_from_using_it() {
        let dir = tempfile::tempdir().unwrap();
        assert!(!Folder::is_in_use(dir.path()));
        let look = os::open_private(&dir.path().join(LOCK_FILE)).unwrap();
        look.lock_shared().unwrap();
        assert!(!Folder::is_in_use(dir.path()));
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            look.unlock()
        });
        let _folder = Folder::lock(dir.path()).unwrap();
        assert!(Folder::is_in_use(dir.path()));
    }

    #[test]
    fn a_folder_has_one_user_at_a_time_and_a_private_key() {
        let dir = tempfile::tempdir().unwrap();
        let identity = Identity::from_secret([3; 32]);
        let folder = Folder::lock(dir.path()).unwrap();
        folder.save_identity(&identity).unwrap();
        assert!(matches!(Folder::lock(dir.path()), Err(Error::InUse(_))));
        drop(folder);
        Folder::lock(dir.path()).unwrap();
        assert_eq!(read_identity(dir.path()).unwrap().unwrap().id(), identity.id());
        assert_eq!(os::cure_for_exposure(&dir.path().join(KEY_FILE)).unwrap(), None);
    }
}
