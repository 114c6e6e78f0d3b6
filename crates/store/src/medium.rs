//! Reading a file of which the disk may have lost some sectors.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::time::Duration;

/// The most that a disk loses at one stroke.
pub const SECTOR: usize = 4096;
/// Before a second reading. A loose cable or a busy share fails reads too, but not the same few for long.
const SECOND_READING: Duration = Duration::from_secs(1);

/// A file, or what could be read of one.
pub trait Medium {
    fn size(&self) -> io::Result<u64>;
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
}

impl Medium for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        os::Positioned::read_exact_at(self, bytes, offset)
    }
}

/// The first so many bytes of a file, for a reader that goes through them in many short steps.
pub struct ReadAhead<'a, M> {
    file: &'a M,
    size: u64,
    /// What was read last, and from where.
    window: RefCell<(u64, Vec<u8>)>,
}

impl<'a, M: Medium> ReadAhead<'a, M> {
    /// Dozens of a log's frames, and still within a core's own cache.
    const WINDOW: usize = 256 << 10;

    pub fn new(file: &'a M, size: u64) -> Self {
        Self { file, size, window: RefCell::default() }
    }
}

impl<M: Medium> Medium for ReadAhead<'_, M> {
    fn size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let (end, (start, window)) = (offset + bytes.len() as u64, &mut *self.window.borrow_mut());
        if end > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if bytes.len() > Self::WINDOW {
            return self.file.read_at(bytes, offset);
        }
        if offset < *start || end > *start + window.len() as u64 {
            *start = offset;
            window.resize((self.size - offset).min(Self::WINDOW as u64) as usize, 0);
            self.file.read_at(window, offset).inspect_err(|_| window.clear())?;
        }
        bytes.copy_from_slice(&window[(offset - *start) as usize..(end - *start) as usize]);
        Ok(())
    }
}

/// A file's contents, with zeros for each sector that cannot be read.
pub struct Sectors {
    pub bytes: Vec<u8>,
    /// By offset.
    pub failures: Vec<(u64, io::Error)>,
}

impl Sectors {
    pub fn read(file: &impl Medium) -> io::Result<Self> {
        let (mut bytes, mut failures) = (vec![0; file.size()? as usize], Vec::new());
        for (sector, offset) in bytes.chunks_mut(SECTOR).zip((0..).step_by(SECTOR)) {
            failures.extend(file.read_at(sector, offset).err().map(|error| (offset, error)));
        }
        Ok(Self { bytes, failures })
    }

    /// Those that the disk says it has lost.
    fn lost(&self) -> Vec<u64> {
        self.failures.iter().filter(|(_, error)| os::is_bad_medium(error)).map(|&(offset, _)| offset).collect()
    }
}

impl Medium for Sectors {
    fn size(&self) -> io::Result<u64> {
        Ok(self.bytes.len() as u64)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let found = self.bytes.get(offset as usize..).and_then(|rest| rest.get(..bytes.len()));
        found.map(|found| bytes.copy_from_slice(found)).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}

/// Whether `error` came of damage to the file: the same sectors fail twice, while others can be read.
pub fn is_damage(error: &io::Error, file: &impl Medium) -> bool {
    let lost = || Sectors::read(file).ok().filter(|it| it.failures.len() * SECTOR < it.bytes.len()).map(|it| it.lost());
    let first = os::is_bad_medium(error).then(lost).flatten().filter(|first| !first.is_empty());
    first.is_some_and(|first| {
        std::thread::sleep(SECOND_READING);
        lost() == Some(first)
    })
}

/// A file with sectors that give the error of a bad disk.
#[cfg(all(test, unix))]
pub struct Scratched(pub File, pub std::ops::Range<u64>);

#[cfg(all(test, unix))]
impl Medium for Scratched {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        const EIO: i32 = 5;
        let is_hit = offset < self.1.end && self.1.start < offset + bytes.len() as u64;
        if is_hit { Err(io::Error::from_raw_os_error(EIO)) } else { self.0.read_at(bytes, offset) }
    }
}
