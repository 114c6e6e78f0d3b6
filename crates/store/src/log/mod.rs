//! The log: one file that holds all of a peer's records, as frames of edits.
//!
//! The first frame is a snapshot. Each later one is a commit: one write and one fsync, shared by all the batches that
//! were waiting.
//!
//! **Telling a crash from damage.** A frame is written only when all before it are durable, so a sound frame vouches
//! for everything in front of it. After each fsync an empty frame, the *seal*, is written behind the commit to vouch
//! for that too; the next commit overwrites it. A lost sector may take many frames and the seal at one stroke, so
//! each commit also puts a *watermark* in the next sector. An unsound frame that none of these vouches for was torn by a
//! crash and never acknowledged, and is dropped. Any other is damage, and then *no* record is believed: a peer with no
//! records is safe, and one with a hole in them is not. The file is set aside, and a new world can be made of what is left
//! in it ([`salvage`]).
//!
//! **A torn sector.** A power cut may spoil all of a sector that is being written. So each frame is padded to the end of its
//! sector, and the next commit touches nothing that was acknowledged.
//!
//! **Compaction.** A thread of its own writes the records, from memory, as the snapshot of a new file. The next commit adds
//! the few edits that came meanwhile, and renames the new file over the old. Under a limit on the disk the log pays for
//! that second file in advance, since compacting is its way out when there is no room.
//!
//! It never reads the old file. So damage that a running peer [finds](Log::scrub) costs nothing: it compacts at once.
//! So it does before its first commit to a log of an earlier format, which no earlier program may then take for its own.

#[cfg(test)]
mod faults;
mod format;
#[cfg(test)]
mod random_faults;
mod read;
pub(crate) mod salvage;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use format::{HEAD, Header, SEAL, START, Salt};
use os::Positioned;
use peer::{Edit, Key, Limits};
use read::Cursor;
pub use read::read_whole;
pub use read::{News, Tail};
use wire::Bytes;

use crate::error::{At, Error};
use crate::medium::{Medium, ReadAhead, SECTOR};
use crate::place::Place;
use crate::quota::Quota;
use crate::{LOG_FILE, Records, files, medium};

/// Zeros are written this far ahead, so that most fsyncs change no metadata and skip the file system's own journal.
const ROOM_AHEAD: usize = 128 << 10;
/// A log is compacted when it has twice its snapshot and this much more: rarely enough to cost little, and often
/// enough that a start reads it in milliseconds.
const SLACK: u64 = 2 << 20;
/// What a log may take of a limit on the disk, beside four times its records.
pub(crate) const OVERHEAD: u64 = share(SLACK + ROOM_AHEAD as u64);

pub struct Log {
    folder: PathBuf,
    place: Place,
    segment: Segment,
    /// All that is committed.
    records: Records,
    compact_at: u64,
    compaction: Option<Compaction>,
    /// Nothing is committed until the name is durable.
    is_renamed: bool,
    quota: Quota,
    /// What it has taken of the quota.
    share: u64,
    /// Whether a compaction could make it any smaller.
    has_waste: bool,
    /// The file is damaged, has an earlier format, or may never get a durable name. Nothing is committed until it has
    /// been written again.
    needs_rewrite: bool,
    was_sealed: bool,
    /// The file's [fingerprint](os::fingerprint) before it was last read, and found whole.
    scrubbed: Option<[u64; 3]>,
}

/// One log file, open for writing.
struct Segment {
    file: File,
    salt: Salt,
    /// Everything before this is durable.
    end: u64,
    /// Zeros have been written up to here.
    room: u64,
}

/// What a start finds in a sound file.
struct Found {
    segment: Segment,
    records: Records,
    /// It has no more than a compaction writes, in which case the sync of its name may have failed.
    is_unused: bool,
    /// Where the last frame begins, if no seal follows it.
    unsealed: Option<u64>,
}

/// A new file that is being written, and what has been committed since it was begun.
struct Compaction {
    thread: JoinHandle<io::Result<Segment>>,
    edits: Vec<Edit>,
}

impl Compaction {
    fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }
}

impl Log {
    /// Reads the log, or begins one. The records returned are durable.
    pub fn open(folder: &Path) -> Result<(Self, Records), Error> {
        let path = folder.join(LOG_FILE);
        files::if_found(fs::remove_file(draft_path(folder))).at(folder)?;
        let mut found = None;
        if let Some(file) = files::if_found(File::options().read(true).write(true).open(&path)).at(&path)? {
            let recovered = match Header::read(&file) {
                Ok(Header::Sound(salt)) => Segment::recover(file, salt),
                Ok(Header::OtherVersion(version)) => return Err(Error::OtherVersion { path, version }),
                other => {
                    drop(file);
                    other.map(|_| None)
                }
            };
            found = match recovered {
                Err(error) if has_lost_sectors(&path, &error) => None,
                recovered => recovered.at(&path)?,
            };
            if found.is_none() {
                let aside = salvage::set_aside(folder).at(&path)?;
                tracing::error!(aside = %aside.display(), "the log is damaged; starting without it, to catch up from others");
            }
        }
        let Found { segment, records, is_unused, unsealed } = match found {
            Some(found) => found,
            None => {
                let segment = Segment::draft(folder, Records::default()).at(&path)?;
                os::rename(&draft_path(folder), &path).at(&path)?;
                Found { segment, records: Records::default(), is_unused: false, unsealed: Some(START) }
            }
        };
        files::sync_dir(folder).at(folder)?;
        let compact_at = 2 * records.0.values().map(|value| value.len() as u64).sum::<u64>() + SLACK;
        let needs_rewrite =
            is_unused || !File::open(&path).and_then(|file| segment.salt.is_current_in(&file)).at(&path)?;
        let mut log = Self {
            folder: folder.to_owned(),
            place: Place::of(folder).at(folder)?,
            share: share(segment.file.metadata().at(&path)?.len()),
            segment,
            records: records.clone(),
            compact_at,
            compaction: None,
            is_renamed: false,
            quota: Quota::default(),
            has_waste: true,
            needs_rewrite,
            was_sealed: unsealed.is_none(),
            scrubbed: None,
        };
        if let Some(last) = unsealed.filter(|&last| last > START) {
            log.write_again(last).at(&path)?;
        }
        Ok((log, records))
    }

    /// Whether it ended with a seal when it was opened. If so, no later commit was ever durable in this file.
    pub(crate) fn was_sealed(&self) -> bool {
        self.was_sealed
    }

    /// With no seal, the fsync of the commit at `last` may have failed, which leaves it readable but never to be written. It
    /// may as well have been acknowledged, so it is written over its only copy only if no new file can be made.
    fn write_again(&mut self, last: u64) -> io::Result<()> {
        let salt = self.segment.salt;
        match self.rewrite() {
            Err(error) if self.segment.salt == salt => {
                tracing::warn!(%error, "could not compact the log, so its last commit is written again in place");
                let body = salt.body_at(&self.segment.file, last)?.ok_or(io::ErrorKind::InvalidData)?;
                self.segment.end = last;
                self.segment.append(&body)
            }
            rewritten => rewritten.and_then(|()| self.settle_name()),
        }
    }

    /// Makes the quota of a folder in which all else takes `others`, and keeps to it.
    pub(crate) fn limit(&mut self, limit: u64, others: u64) -> Quota {
        self.quota = Quota::new(limit, others + self.share);
        self.quota.clone()
    }

    /// Makes the edits durable, all or none. After an error, call it again with the same edits.
    pub fn commit(&mut self, edits: &[Edit]) -> io::Result<()> {
        self.place.check()?;
        if let Err(error) = self.compact() {
            tracing::warn!(%error, "could not compact the log; will try again later");
        }
        if self.needs_rewrite {
            self.rewrite()?;
        }
        self.settle_name()?;
        let body = format::body(edits, self.segment.end);
        self.take_room(body.len())?;
        self.has_waste = true;
        self.segment.append(&body)?;
        self.records.extend(edits.iter().cloned());
        self.compaction.iter_mut().for_each(|compaction| compaction.edits.extend_from_slice(edits));
        Ok(())
    }

    /// Reads the log as a start would, and writes it afresh if it has been damaged, removed or replaced.
    pub fn scrub(&mut self) -> io::Result<()> {
        if self.needs_rewrite {
            return self.commit(&[]);
        }
        self.place.check()?;
        self.settle_name()?;
        let path = self.folder.join(LOG_FILE);
        let (fingerprint, file) = (os::fingerprint(&path).ok(), files::if_found(File::open(&path))?);
        if file.is_some_and(|file| self.segment.is_whole_in(&file).unwrap_or(false)) {
            self.scrubbed = fingerprint;
            return Ok(());
        }
        tracing::error!("the log is damaged or gone, and is now written again from memory; check the disk");
        self.needs_rewrite = true;
        // It vouches for all that is in the new file.
        self.commit(&[])
    }

    /// Whether nobody has written, removed or replaced the file since a scrub found it whole.
    pub fn is_as_last_scrubbed(&self) -> bool {
        !self.needs_rewrite && os::fingerprint(&self.folder.join(LOG_FILE)).is_ok_and(|it| Some(it) == self.scrubbed)
    }

    fn rewrite(&mut self) -> io::Result<()> {
        if self.compaction.is_none() {
            self.begin_compaction()?;
        }
        self.finish_compaction()?;
        self.needs_rewrite = false;
        Ok(())
    }

    fn settle_name(&mut self) -> io::Result<()> {
        if self.is_renamed {
            files::sync_dir(&self.folder).inspect_err(|_| self.needs_rewrite = true)?;
            self.is_renamed = false;
        }
        Ok(())
    }

    /// Windows replaces no file that is open, so the old log is closed first. If another program has it open too, such as
    /// one that makes backups, commits go on in the old log.
    fn switch_to(&mut self, compacted: Segment) -> io::Result<()> {
        let (path, compact_at) = (self.folder.join(LOG_FILE), 2 * compacted.end + SLACK);
        let Segment { file, salt, end, room } = std::mem::replace(&mut self.segment, compacted);
        drop(file);
        self.is_renamed = true;
        if let Err(error) = files::rename(&draft_path(&self.folder), &path) {
            let is_the_old = |file: &File| matches!(Header::read(file), Ok(Header::Sound(it)) if it == salt);
            match File::options().read(true).write(true).open(&path).ok().filter(is_the_old) {
                Some(file) => self.segment = Segment { file, salt, end, room },
                // The rename may have taken effect all the same.
                None => self.needs_rewrite = true,
            }
            return Err(error);
        }
        self.compact_at = compact_at;
        Ok(())
    }

    fn take_room(&mut self, body_len: usize) -> io::Result<()> {
        if !self.quota.is_limited() {
            return Ok(());
        }
        let len = self.segment.file.metadata()?.len().max(self.segment.end + (HEAD + body_len + ROOM_AHEAD) as u64);
        let taken = self.quota.resize(self.share, share(len));
        match taken {
            Ok(()) => self.share = share(len),
            Err(_) if self.has_waste && self.compaction.is_none() => (self.compact_at, self.has_waste) = (0, false),
            Err(_) => {}
        }
        taken
    }

    /// Begins a compaction that is due, or finishes one that is ready.
    fn compact(&mut self) -> io::Result<()> {
        match &self.compaction {
            Some(compaction) if compaction.is_finished() => self.finish_compaction(),
            None if self.segment.end >= self.compact_at => self.begin_compaction(),
            _ => Ok(()),
        }
    }

    fn begin_compaction(&mut self) -> io::Result<()> {
        let (folder, records) = (self.folder.clone(), self.records.clone());
        self.compact_at = self.segment.end + SLACK;
        let thread = thread::Builder::new().name("compaction".into()).spawn(move || Segment::draft(&folder, records));
        self.has_waste |= thread.is_err();
        self.compaction = Some(Compaction { thread: thread?, edits: Vec::new() });
        Ok(())
    }

    fn finish_compaction(&mut self) -> io::Result<()> {
        let Some(Compaction { thread, edits }) = self.compaction.take() else { return Ok(()) };
        let finish = || {
            let mut segment = thread.join().map_err(|_| io::ErrorKind::Other)??;
            if !edits.is_empty() {
                segment.append(&format::body(&edits, segment.end))?;
            }
            self.switch_to(segment)
        };
        finish().inspect_err(|_| {
            let _ = fs::remove_file(draft_path(&self.folder));
            self.has_waste = true;
        })
    }
}

impl Drop for Log {
    /// The next user of the folder must not meet a compaction of ours.
    fn drop(&mut self) {
        let _ = self.compaction.take().map(|compaction| compaction.thread.join());
    }
}

impl Segment {
    /// A durable new file, which does not have the log's name yet.
    fn draft(folder: &Path, records: Records) -> io::Result<Self> {
        let salt = Salt::draw()?;
        let bytes = snapshot(salt, &format::body(&puts(records.0), START))?;
        let file = files::write(&draft_path(folder), &bytes)?;
        file.sync_data()?;
        Ok(Self { file, salt, end: bytes.len() as u64, room: bytes.len() as u64 })
    }

    /// `None` if the file is damaged.
    fn recover(file: File, salt: Salt) -> io::Result<Option<Found>> {
        let (mut cursor, mut records) = (Cursor::start(salt), Records::default());
        cursor.read(&file, u64::MAX, &mut records)?;
        if cursor.next == START || salt.is_vouched_for(&file, cursor.next)? {
            return Ok(None);
        }
        let unsealed = salt.body_at(&file, cursor.next)?.is_none().then_some(cursor.last);
        let segment = Self { file, salt, end: cursor.next, room: cursor.next };
        Ok(Some(Found { segment, records, is_unused: cursor.frames <= 2, unsealed }))
    }

    /// Whether that file has all that has been committed.
    fn is_whole_in(&self, file: &impl Medium) -> io::Result<bool> {
        let (frames, mut next, mut body) = (ReadAhead::new(file, self.end), START, Vec::new());
        while next < self.end && self.salt.read_frame(&frames, next, &mut body)? {
            next += (HEAD + body.len()) as u64;
        }
        Ok(next == self.end && matches!(Header::read(file)?, Header::Sound(salt) if salt == self.salt))
    }

    /// Writes at the same place after a failure, because a failed fsync forgets what it was asked to write.
    fn append(&mut self, body: &[u8]) -> io::Result<()> {
        let mut frame = self.salt.frame(self.end, body)?;
        let end = self.end + frame.len() as u64;
        let watermark_at = (end + SEAL).next_multiple_of(SECTOR as u64);
        frame.resize((watermark_at - self.end) as usize, 0);
        frame.extend(self.salt.watermark(watermark_at, self.end));
        if watermark_at + HEAD as u64 > self.room {
            frame.resize((end - self.end) as usize + ROOM_AHEAD, 0);
        }
        self.file.write_all_at(&frame, self.end)?;
        files::sync_data(&self.file)?;
        self.room = self.room.max(self.end + frame.len() as u64);
        self.end = end;
        // The commit is durable whether or not this works.
        let _ = self.file.write_all_at(&self.salt.seal(end)?, end);
        Ok(())
    }
}

/// A log of this length, and the longest file that compacting it could make.
const fn share(len: u64) -> u64 {
    Limits::on_disk(len) + Limits::on_disk(len + ROOM_AHEAD as u64)
}

/// The bytes of a log that holds these records. It needs no padding, since it is written afresh before its first commit.
pub(crate) fn image(records: Vec<(Key, Bytes)>) -> io::Result<Vec<u8>> {
    snapshot(Salt::draw()?, &wire::encode(&puts(records)))
}

/// Fails if the log has an earlier format, and the disk lacks the room to write it again in ours. It changes nothing.
pub fn try_room_for_update(folder: &Path) -> Result<(), Error> {
    let is_current = |file: File| match Header::read(&file)? {
        Header::Sound(salt) => salt.is_current_in(&file),
        _ => Ok(true),
    };
    // Whatever else is wrong with the log is for `Log::open` to deal with.
    if File::open(folder.join(LOG_FILE)).and_then(is_current).unwrap_or(true) {
        return Ok(());
    }
    let Ok(records) = read_whole(folder) else { return Ok(()) };
    let draft = draft_path(folder);
    let mut bytes = image(Vec::from_iter(records.0)).at(&draft)?;
    // For the first commits, and the small files.
    bytes.resize(bytes.len() + 2 * ROOM_AHEAD, 0);
    let written = files::write(&draft, &bytes).and_then(|file| file.sync_data());
    files::if_found(fs::remove_file(&draft)).at(&draft)?;
    written.map_err(|cause| Error::NoRoomToUpdate { path: folder.to_owned(), bytes: bytes.len(), cause })
}

fn puts(records: impl IntoIterator<Item = (Key, Bytes)>) -> Vec<Edit> {
    records.into_iter().map(|(key, value)| Edit::Put(key, value)).collect()
}

fn snapshot(salt: Salt, body: &[u8]) -> io::Result<Vec<u8>> {
    Ok([salt.header(), salt.frame(START, body)?].concat())
}

fn has_lost_sectors(path: &Path, error: &io::Error) -> bool {
    File::open(path).is_ok_and(|file| medium::is_damage(error, &file))
}

fn draft_path(folder: &Path) -> PathBuf {
    folder.join(LOG_FILE).with_extension(files::DRAFT)
}
