use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle};
use std::path::Path;
use std::ptr::null_mut;
use std::time::Duration;

use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_CRC, ERROR_FILE_CORRUPT, ERROR_IO_DEVICE, ERROR_SHARING_VIOLATION, GENERIC_READ,
    GENERIC_WRITE, INVALID_HANDLE_VALUE,
};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, CreateDirectoryW, CreateFileW, FILE_ADD_FILE, FILE_ADD_SUBDIRECTORY,
    FILE_ATTRIBUTE_NORMAL, FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_READ_ATTRIBUTES, FILE_SHARE_DELETE,
    FILE_SHARE_READ, FILE_SHARE_WRITE, FileBasicInfo, GetDiskFreeSpaceExW, GetFileInformationByHandle,
    GetFileInformationByHandleEx, OPEN_ALWAYS,
};

use super::security::with_private_attributes;
use super::{check, verbatim};
use crate::Positioned;

pub const BAD_MEDIUM: [i32; 3] = [ERROR_CRC as i32, ERROR_IO_DEVICE as i32, ERROR_FILE_CORRUPT as i32];
/// A virus scanner or the search indexer opens each new file for a moment, and it cannot be renamed meanwhile.
const RENAME_PAUSES_MS: [u64; 6] = [1, 2, 5, 15, 50, 150];
/// Two seconds, in the units of a file's times. Windows does not promise that one change sets both times alike.
const SAME_MOMENT: i64 = 20_000_000;

pub fn open_private(path: &Path, truncate: bool) -> io::Result<File> {
    let (path, sharing) = (verbatim(path)?, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE);
    let file = with_private_attributes(|private| {
        let access = GENERIC_READ | GENERIC_WRITE;
        // SAFETY: the path ends in a zero, and a valid handle is ours alone.
        unsafe {
            let handle =
                CreateFileW(path.as_ptr(), access, sharing, private, OPEN_ALWAYS, FILE_ATTRIBUTE_NORMAL, null_mut());
            check((handle != INVALID_HANDLE_VALUE).into()).map(|()| File::from_raw_handle(handle))
        }
    })?;
    if truncate {
        file.set_len(0)?;
    }
    Ok(file)
}

pub fn pin(file: &Path) -> io::Result<Option<File>> {
    File::options().read(true).share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE).open(file).map(Some)
}

pub fn create_private_dir(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if path.is_dir() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), create_private_dir)?;
    let name = verbatim(&path)?;
    // SAFETY: the name ends in a zero.
    let created = with_private_attributes(|private| check(unsafe { CreateDirectoryW(name.as_ptr(), private) }));
    if path.is_dir() { Ok(()) } else { created }
}

impl Positioned for File {
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut done = 0;
        while done < bytes.len() {
            match self.seek_read(&mut bytes[done..], offset + done as u64)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                more => done += more,
            }
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut done = 0;
        while done < bytes.len() {
            match self.seek_write(&bytes[done..], offset + done as u64)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                more => done += more,
            }
        }
        Ok(())
    }
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    let is_held = |code| [ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION].contains(&(code as u32));
    for pause in RENAME_PAUSES_MS {
        match fs::rename(from, to) {
            Err(error) if error.raw_os_error().is_some_and(is_held) => std::thread::sleep(Duration::from_millis(pause)),
            result => return result,
        }
    }
    fs::rename(from, to)
}

/// A flush needs the right to add one kind of entry or the other. Whoever has neither has added nothing to flush.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    for right in [FILE_ADD_FILE, FILE_ADD_SUBDIRECTORY] {
        match open_with(dir, right) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            opened => return opened?.sync_all(),
        }
    }
    Ok(())
}

pub fn output() -> io::Result<File> {
    io::stdout().as_handle().try_clone_to_owned().map(File::from)
}

pub fn sync_backup(file: &File) -> io::Result<()> {
    file.sync_all()
}

pub fn sync_tree(dir: &Path) -> io::Result<()> {
    crate::sync_file_by_file(dir)
}

pub fn free_space(dir: &Path) -> io::Result<u64> {
    let (dir, mut free) = (verbatim(dir)?, 0);
    // SAFETY: the path ends in a zero, and the call only writes to `free`.
    check(unsafe { GetDiskFreeSpaceExW(dir.as_ptr(), &mut free, null_mut(), null_mut()) }).map(|()| free)
}

/// On NTFS a file's id includes how often its record has been reused, so no later file has the same.
pub fn fingerprint(file: &Path) -> io::Result<[u64; 3]> {
    let (file, mut about) = (open_with(file, FILE_READ_ATTRIBUTES)?, BY_HANDLE_FILE_INFORMATION::default());
    // SAFETY: the handle is open, and the call only writes to `about`.
    check(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut about) })?;
    let (id, times) = (u64::from(about.nFileIndexHigh) << 32 | u64::from(about.nFileIndexLow), times(&file)?);
    Ok([id, times.ChangeTime as u64, times.CreationTime as u64])
}

pub fn may_have_had(file: &Path, [id, changed, made]: [u64; 3]) -> io::Result<bool> {
    let ([id_now, _, made_now], times) = (fingerprint(file)?, times(&open_with(file, FILE_READ_ATTRIBUTES)?)?);
    Ok((id_now, made_now) == (id, made) && times.LastWriteTime as u64 <= changed)
}

pub fn made_at(file: &Path) -> Option<std::time::SystemTime> {
    file.metadata().ok()?.created().ok()
}

pub fn changed_at(path: &Path) -> io::Result<std::time::Duration> {
    Ok(std::time::Duration::from_micros(times(&open_with(path, FILE_READ_ATTRIBUTES)?)?.ChangeTime as u64 / 10))
}

pub fn access(_: &Path) -> io::Result<String> {
    Ok(String::new())
}

pub fn is_touched(path: &Path) -> io::Result<bool> {
    let times = times(&open_with(path, FILE_READ_ATTRIBUTES)?)?;
    Ok(times.ChangeTime > times.LastWriteTime.saturating_add(SAME_MOMENT))
}

fn times(file: &File) -> io::Result<FILE_BASIC_INFO> {
    let (mut times, size) = (FILE_BASIC_INFO::default(), size_of::<FILE_BASIC_INFO>() as u32);
    // SAFETY: the handle is open, and the call writes no more than `size` bytes to `times`.
    check(unsafe { GetFileInformationByHandleEx(file.as_raw_handle(), FileBasicInfo, (&raw mut times).cast(), size) })?;
    Ok(times)
}

/// Opens a file or a directory.
fn open_with(path: &Path, access: u32) -> io::Result<File> {
    File::options().access_mode(access).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}
