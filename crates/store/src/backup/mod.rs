//! A backup file. Numbers are little-endian.
//!
//! ```text
//! "driftbak" | version u16 | chunk... | manifest, in postcard | its length u64 | hash of the first two and the manifest
//! ```
//!
//! The manifest lists the chunks in order, and each is checked against its name, so no byte goes unchecked. It has the
//! world's secret, as an invite does, and nobody's key. It may end with the records that a successor would
//! [inherit](peer::succession::Sharing), and then with the [`Damage`] of the folder that it was made from.

mod source;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use game::Game;
use os::Positioned;
use peer::Key;
use peer::backup::{Reached, Snapshot};
use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, ChunkRef, DISK_VERSION, DISK_VERSIONS, Hash, RulesId, World};

pub use self::source::Source;
use crate::error::{At, Error};
use crate::{CHUNKS_DIR, COPIES_DIR, DAMAGED_DIR, KEY_FILE, LOCK_FILE, LOG_FILE, PROFILE_FILE, files};

const MAGIC: [u8; 8] = *b"driftbak";
pub(crate) const HEADER: usize = MAGIC.len() + 2;
const TRAILER: usize = 8 + 32;
/// More than any system follows, so a ring of links fails when it is opened.
const MAX_LINKS: usize = 100;
/// How the names begin that a peer uses in its folder.
const OWN_NAMES: [&str; 16] = [
    KEY_FILE,
    PROFILE_FILE,
    LOG_FILE,
    LOCK_FILE,
    CHUNKS_DIR,
    COPIES_DIR,
    DAMAGED_DIR,
    crate::ANCESTORS_DIR,
    crate::LINEAGE_FILE,
    crate::RESTORING_FILE,
    crate::SPARES_DIR,
    "anchor",
    "api",
    "config",
    "invite",
    "title",
];

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    rules: RulesId,
    world: World,
    snapshots: Vec<Snapshot>,
    chunks: Vec<ChunkRef>,
}

/// A log of which not all could be read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Damage {
    pub log: PathBuf,
    pub unreadable_bytes: u64,
    /// The last entry of each cell of which it has any trace, if it cannot be read that far.
    pub reached: BTreeMap<CellId, Reached>,
}

impl Damage {
    /// A friend need not know where that is.
    pub fn without_folder(self) -> Self {
        Self { log: self.log.file_name().unwrap_or_default().to_string_lossy().into_owned().into(), ..self }
    }
}

pub(crate) fn trailer_of(header: &[u8], manifest: &[u8]) -> Vec<u8> {
    [&(manifest.len() as u64).to_le_bytes()[..], &Hash::of_both(&header, manifest).0].concat()
}

/// Where the trailer says that the manifest begins, the manifest, and the trailer's hash.
pub(crate) fn manifest_in(file: &File) -> io::Result<Option<(u64, Vec<u8>, Hash)>> {
    let len = file.metadata()?.len();
    let Some(end) = len.checked_sub(TRAILER as u64).filter(|&end| end >= HEADER as u64) else { return Ok(None) };
    let (mut length, mut hash) = ([0; 8], [0; 32]);
    file.read_exact_at(&mut length, end)?;
    file.read_exact_at(&mut hash, end + length.len() as u64)?;
    let Some(start) = end.checked_sub(u64::from_le_bytes(length)) else { return Ok(None) };
    Ok(Some((start, read_at(file, start, end - start)?, Hash(hash))))
}

/// Whether it begins as a backup does, or once did: the trailer's hash covers the header.
fn is_backup(file: &File) -> bool {
    let fits = |(_, manifest, hash): (_, Vec<u8>, _)| {
        DISK_VERSIONS.into_iter().any(|version| Hash::of_both(&header_of(version), &manifest) == hash)
    };
    read_at(file, 0, MAGIC.len() as u64).is_ok_and(|magic| magic == MAGIC)
        || manifest_in(file).is_ok_and(|found| found.is_some_and(fits))
}

pub(crate) fn read_at(file: &File, offset: u64, len: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

/// A backup that is being written. It gets its name only when it is whole and durable.
///
/// Several may be written for one name. Each deletes the others' drafts, then checks that the name still has the file that
/// it began with, and then renames its own. So none replaces a file that it has not seen, wherever it is held up.
/// Two that end together may remove each other's, and then neither is saved.
pub struct Draft {
    pub own_records: Vec<(Key, Bytes)>,
    damage: Vec<Damage>,
    file: File,
    path: PathBuf,
    draft: PathBuf,
    chunks: Vec<ChunkRef>,
    /// The [`ending`] of the file that it is to replace.
    replaces: Vec<u8>,
    /// How the name ends under which that file stays, if it is not simply replaced.
    keeps_as: Option<String>,
}

impl Draft {
    /// It may replace an earlier backup, and no other file. If `path` is a symbolic link, it goes where that leads.
    pub fn create(path: &Path) -> Result<Self, Error> {
        let follow = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
        let path = &std::iter::successors(Some(path.to_owned()), follow).take(MAX_LINKS).last().unwrap_or_default();
        // A device or a pipe has no length either, and to open one may be to wait for ever.
        if let Some(old) = files::if_found(path.metadata()).at(path)?
            && (!old.is_file()
                || old.len() > 0 && !files::if_found(File::open(path)).at(path)?.as_ref().is_none_or(is_backup))
        {
            return Err(Error::WouldReplace(path.to_owned()));
        }
        if is_for_a_peer(path).at(path)? {
            return Err(Error::InDataFolder(path.to_owned()));
        }
        for abandoned in drafts_of(path).filter(|draft| File::open(draft).is_ok_and(|it| it.try_lock().is_ok())) {
            let _ = fs::remove_file(abandoned);
        }
        let replaces = ending(path).at(path)?;
        // A process id would not do: two containers, or two machines that save to one share, may have the same.
        let number = getrandom::u64().map_err(|error| io::Error::other(error.to_string())).at(path)?;
        let draft = path.with_added_extension(format!("{number}.{}", files::DRAFT));
        let file = files::write(&draft, &header()).at(path)?;
        // It only shows that the draft is not abandoned.
        let _ = file.try_lock();
        let (own_records, damage, chunks) = Default::default();
        Ok(Self { own_records, damage, file, path: path.to_owned(), draft, chunks, replaces, keeps_as: None })
    }

    /// The backup that this would replace. One that is damaged, or of an earlier release, stays under another name.
    pub fn predecessor(&mut self, game: &dyn Game) -> Result<Option<Source>, Error> {
        if files::if_found(self.path.metadata()).at(&self.path)?.is_none_or(|file| file.len() == 0) {
            return Ok(None);
        }
        match Source::open_file(&self.path, game) {
            Err(Error::DamagedSource(_)) => {
                self.keeps_as = Some(files::DAMAGED.into());
                Ok(None)
            }
            Err(Error::OtherVersion { .. } | Error::OtherRules { .. }) => Err(Error::OthersBackup(self.path.clone())),
            opened => {
                let header = File::open(&self.path).and_then(|it| read_at(&it, 0, HEADER as u64)).at(&self.path)?;
                // Whoever goes back to that release has no other.
                self.keeps_as =
                    (version_in(&header) != DISK_VERSION).then(|| format!("format-{}", version_in(&header)));
                opened.map(Some)
            }
        }
    }

    /// For whoever makes a world of it.
    pub fn note(&mut self, owner: &str, damage: Damage) {
        let damage = damage.without_folder();
        self.damage.push(Damage { log: format!("{owner}'s {}", damage.log.display()).into(), ..damage });
    }

    pub fn add(&mut self, chunk: ChunkRef, contents: &[u8]) -> Result<(), Error> {
        self.chunks.push(chunk);
        self.file.write_all(contents).at(&self.path)
    }

    /// Returns the file's length.
    pub fn finish(mut self, rules: RulesId, world: World, snapshots: Vec<Snapshot>) -> Result<u64, Error> {
        let manifest = Manifest { rules, world, snapshots, chunks: std::mem::take(&mut self.chunks) };
        let manifest = wire::encode(&(manifest, &self.own_records, &self.damage));
        let mut finish = || {
            self.file.write_all(&[&manifest[..], &trailer_of(&header(), &manifest)].concat())?;
            os::sync_backup(&self.file)?;
            for rival in drafts_of(&self.path).filter(|draft| *draft != self.draft) {
                let _ = fs::remove_file(rival);
            }
            if ending(&self.path)? != self.replaces {
                return Ok(Err(Error::Overtaken(self.path.clone())));
            }
            if let Some(ending) = &self.keeps_as {
                keep_as(&self.path, ending)?;
            }
            if files::if_found(os::rename(&self.draft, &self.path))?.is_none() {
                return Ok(Err(Error::DraftRemoved(self.path.clone())));
            }
            os::sync_dir(&folder_of(&self.path)?)?;
            Ok(Ok(self.file.metadata()?.len()))
        };
        finish().at(&self.path)?
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}

/// Gives a file a second name that is free. It keeps its own, since by now that may be a rival's sound backup.
fn keep_as(path: &Path, ending: &str) -> io::Result<()> {
    let copy_to = |name: &Path| {
        let (mut from, mut to) = (File::open(path)?, File::create_new(name)?);
        to.set_permissions(from.metadata()?.permissions())?;
        io::copy(&mut from, &mut to).and_then(|_| os::sync_backup(&to))
    };
    let numbered = (2..).map(|number| format!("{ending}.{number}"));
    let names = [ending.to_owned()].into_iter().chain(numbered).map(|it| path.with_added_extension(it));
    let mut tries = names.map(|name| fs::hard_link(path, &name).or_else(|_| copy_to(&name)));
    let is_taken = |tried: &io::Result<()>| tried.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::AlreadyExists);
    files::if_found(tries.find(|tried| !is_taken(tried)).unwrap_or(Ok(()))).map(drop)
}

/// Whether a peer might write, erase or lock a file of this name.
pub(crate) fn is_for_a_peer(path: &Path) -> io::Result<bool> {
    let folder = folder_of(path)?.canonicalize()?;
    let is_data_folder = |it: &Path| it.join(LOCK_FILE).is_file() && it.join(KEY_FILE).is_file();
    let Some(data) = folder.ancestors().find(|it| is_data_folder(it)) else { return Ok(false) };
    let inside = folder.join(path.file_name().unwrap_or_default());
    let first = inside.strip_prefix(data).ok().and_then(|it| it.iter().next()).unwrap_or_default();
    let first = first.to_string_lossy().to_lowercase();
    Ok(OWN_NAMES.contains(&first.split(['.', '-']).next().unwrap_or_default()))
}

fn folder_of(file: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(file)?.parent().unwrap_or(Path::new("/")).to_owned())
}

/// Each has a random number in its name.
fn drafts_of(backup: &Path) -> impl Iterator<Item = PathBuf> {
    let names = folder_of(backup).and_then(fs::read_dir).into_iter().flatten().flatten().map(|it| it.file_name());
    names.map(|name| backup.with_file_name(name)).filter(move |path| {
        let numbered = path.with_extension("");
        path.extension().is_some_and(|it| it == files::DRAFT)
            && numbered.extension().and_then(|it| it.to_str()).is_some_and(|it| it.parse::<u64>().is_ok())
            && numbered.file_stem() == backup.file_name()
    })
}

/// A file's last bytes, if there is one. A backup's are a hash of all that it holds.
fn ending(path: &Path) -> io::Result<Vec<u8>> {
    let Some(file) = files::if_found(File::open(path))? else { return Ok(Vec::new()) };
    let len = file.metadata()?.len();
    read_at(&file, len.saturating_sub(TRAILER as u64), len.min(TRAILER as u64))
}

pub(crate) fn version_in(header: &[u8]) -> u16 {
    u16::from_le_bytes([header[MAGIC.len()], header[MAGIC.len() + 1]])
}

fn header() -> Vec<u8> {
    header_of(DISK_VERSION)
}

fn header_of(version: u16) -> Vec<u8> {
    [&MAGIC[..], &version.to_le_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_backup_replaces_none_that_was_finished_meanwhile() {
        let dir = tempfile::tempdir().unwrap();
        let [path, other] = ["backup", "other"].map(|name| dir.path().join(name));
        for cells in [3, 4] {
            let slow = Draft::create(&path).unwrap();
            let newer = World::new([1; 32], 2, cells);
            Draft::create(&other).unwrap().finish(rules::id(), newer, Vec::new()).unwrap();
            fs::rename(&other, &path).unwrap();
            assert!(slow.finish(rules::id(), World::new([1; 32], 2, 2), Vec::new()).is_err());
            assert_eq!(Source::open(&path, &rules::Driftmoor).unwrap().world, newer);
        }
    }

    #[test]
    fn one_that_only_lost_its_draft_does_not_say_that_another_was_saved() {
        let dir = tempfile::tempdir().unwrap();
        let mut draft = Draft::create(&dir.path().join("backup")).unwrap();
        draft.draft.set_file_name("gone");
        let ended = draft.finish(rules::id(), World::new([1; 32], 2, 3), Vec::new());
        assert!(matches!(ended, Err(Error::DraftRemoved(_))));
    }

    #[test]
    fn each_damaged_backup_is_kept_and_the_name_is_never_without_a_file() {
        let dir = tempfile::tempdir().unwrap();
        let (path, damaged) = (dir.path().join("backup"), |number| [header(), vec![number; 100]].concat());
        // The second loses its draft to a rival after it has set the damaged file aside.
        for number in [1, 2] {
            fs::write(&path, damaged(number)).unwrap();
            let mut draft = Draft::create(&path).unwrap();
            assert!(draft.predecessor(&rules::Driftmoor).unwrap().is_none());
            if number == 2 {
                draft.draft.set_file_name("gone");
            }
            assert_eq!(draft.finish(rules::id(), World::new([1; 32], 2, 3), Vec::new()).is_ok(), number == 1);
            assert!(path.exists());
        }
        let kept = ["backup.damaged", "backup.damaged.2"].map(|name| fs::read(dir.path().join(name)).unwrap());
        assert_eq!(kept, [1, 2].map(damaged));
    }

    #[test]
    fn rivals_that_keep_one_damaged_file_at_once_do_not_empty_it() {
        let dir = tempfile::tempdir().unwrap();
        for round in 0..300 {
            let (path, start) = (dir.path().join(round.to_string()), std::sync::Barrier::new(4));
            fs::write(&path, "damaged").unwrap();
            let keep = || {
                start.wait();
                keep_as(&path, files::DAMAGED).unwrap();
            };
            std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(keep)));
            assert_eq!(fs::read(path.with_added_extension(files::DAMAGED)).unwrap(), b"damaged");
        }
    }

    #[test]
    fn a_backup_takes_no_name_that_a_peer_uses_in_its_folder() {
        let dir = tempfile::tempdir().unwrap();
        let folder = crate::Folder::lock(dir.path()).unwrap();
        folder.save_identity(&wire::Identity::from_secret([1; 32])).unwrap();
        fs::create_dir(dir.path().join(COPIES_DIR)).unwrap();
        for name in ["lock", "log.draft", "config.toml", "profile.founding", "copies/2027", "copies/../lock"] {
            assert!(matches!(Draft::create(&dir.path().join(name)), Err(Error::InDataFolder(_))), "{name}");
        }
        assert!(Draft::create(&dir.path().join("world.backup")).is_ok());
    }

    #[test]
    fn two_backups_with_one_process_id_write_separate_drafts() {
        let dir = tempfile::tempdir().unwrap();
        let (path, contents) = (dir.path().join("backup"), Bytes::from("a page"));
        let (chunk, mut first) = (wire::Blob::Bytes(contents.clone()).name(), Draft::create(&path).unwrap());
        first.add(chunk, &contents).unwrap();
        let stalled = Draft::create(&path).unwrap();
        first.finish(rules::id(), World::new([1; 32], 2, 3), Vec::new()).unwrap();
        assert_eq!(Source::open(&path, &rules::Driftmoor).unwrap().chunk(chunk.hash).unwrap(), Some(contents));
        // Windows lists a file that has been removed until it is closed.
        assert!(cfg!(windows) || drafts_of(&path).count() == 0);
        drop(stalled);
        assert_eq!(drafts_of(&path).count(), 0);
    }

    #[test]
    fn a_backup_clears_away_abandoned_drafts_as_it_begins_and_its_rivals_as_it_ends() {
        let dir = tempfile::tempdir().unwrap();
        let names = ["backup.0.draft", "backup.00.draft", "backup.mine.draft", "other.0.draft"];
        let paths = names.map(|name| dir.path().join(name));
        let [_, rival, ..] = paths.each_ref().map(|path| files::write(path, &header()).unwrap());
        rival.lock().unwrap();
        let draft = Draft::create(&dir.path().join("backup")).unwrap();
        assert_eq!(paths.each_ref().map(|path| path.exists()), [false, true, true, true]);
        draft.finish(rules::id(), World::new([1; 32], 2, 3), Vec::new()).unwrap();
        drop(rival);
        assert_eq!(paths.each_ref().map(|path| path.exists()), [false, false, true, true]);
    }

    /// A pipe stands for a device, which only root can make. Both have no length.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_backup_replaces_no_device_or_pipe() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("pipe");
        // A child process would share the locks of the other tests for a moment.
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let _both_ends = File::options().read(true).write(true).open(&path).unwrap();
        assert!(matches!(Draft::create(&path), Err(Error::WouldReplace(_))));
    }

    #[test]
    fn a_backup_with_any_byte_changed_added_or_cut_off_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let (path, contents) = (dir.path().join("backup"), Bytes::from("a page"));
        let (chunk, mut draft) = (wire::Blob::Bytes(contents.clone()).name(), Draft::create(&path).unwrap());
        draft.add(chunk, &contents).unwrap();
        draft.finish(rules::id(), World::new([1; 32], 2, 3), Vec::new()).unwrap();
        assert_eq!(Source::open(&path, &rules::Driftmoor).unwrap().chunk(chunk.hash).unwrap(), Some(contents));

        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let (before, after) = sound.split_at(at);
            for damaged in
                [[before, &[after[0] ^ 1], &after[1..]].concat(), [before, &[7], after].concat(), before.into()]
            {
                fs::write(&path, damaged).unwrap();
                let refusal = Source::open(&path, &rules::Driftmoor).err();
                assert!(matches!(refusal, Some(Error::DamagedSource(_) | Error::NoBackup(_))), "at {at}: {refusal:?}");
            }
        }
    }
}
