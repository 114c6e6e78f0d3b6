//! What Linux and macOS have in common.

#[cfg_attr(target_os = "macos", path = "macos.rs")]
#[cfg_attr(not(target_os = "macos"), path = "linux.rs")]
mod flavour;
mod shared_memory;

use std::fs::{DirBuilder, File};
use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

pub use flavour::*;
pub use shared_memory::Volatile;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::{Positioned, Stop};

pub const BAD_MEDIUM: [i32; 1] = [libc::EIO];
pub const ABOUT_ONE_DATAGRAM: [i32; 1] = [libc::ECONNREFUSED];

pub fn open_private(path: &Path, truncate: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(truncate).mode(0o600).open(path)
}

pub fn pin(_: &Path) -> io::Result<Option<File>> {
    Ok(None)
}

pub fn create_private_dir(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

pub fn cure_for_exposure(path: &Path) -> io::Result<Option<String>> {
    Ok((path.metadata()?.mode() & 0o077 != 0)
        .then(|| format!("chmod 600 {}", crate::shell_word(&path.to_string_lossy()))))
}

pub fn have_one_owner(file: &Path, other: &Path) -> io::Result<bool> {
    Ok(file.symlink_metadata()?.uid() == other.metadata()?.uid())
}

impl Positioned for File {
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, bytes, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, bytes, offset)
    }
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    std::fs::rename(from, to)
}

pub fn sync_dir(dir: &Path) -> io::Result<()> {
    sync_or_fall_back(&File::open(dir)?, File::sync_all)
}

pub fn output() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

pub fn sync_backup(file: &File) -> io::Result<()> {
    sync_or_fall_back(file, File::sync_all)
}

/// Only a sync that is not supported is followed by a plain one. After one that has failed, another may succeed without writing.
fn sync_or_fall_back(file: &File, full_sync: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
    const UNSUPPORTED: [i32; 4] = [libc::ENOTSUP, libc::EOPNOTSUPP, libc::ENOTTY, libc::EINVAL];
    match full_sync(file) {
        Err(error) if error.raw_os_error().is_some_and(|code| UNSUPPORTED.contains(&code)) => {
            Ok(rustix::fs::fsync(file)?)
        }
        synced => synced,
    }
}

pub fn free_space(dir: &Path) -> io::Result<u64> {
    let room = rustix::fs::statvfs(dir)?;
    Ok(room.f_bavail.saturating_mul(room.f_frsize))
}

pub fn fingerprint(file: &Path) -> io::Result<[u64; 3]> {
    file.metadata().map(|file| [file.ino(), file.ctime() as u64, file.ctime_nsec() as u64])
}

pub fn may_have_had(file: &Path, [number, seconds, nanos]: [u64; 3]) -> io::Result<bool> {
    let (about, then) = (file.metadata()?, std::time::Duration::new(seconds, (nanos % 1_000_000_000) as u32));
    let is_earlier =
        |time: std::time::SystemTime| time.duration_since(std::time::UNIX_EPOCH).is_ok_and(|it| it <= then);
    Ok(about.ino() == number && is_earlier(about.modified()?) && made_at(file).is_none_or(is_earlier))
}

pub fn is_touched(path: &Path) -> io::Result<bool> {
    path.metadata().map(|it| (it.ctime(), it.ctime_nsec()) != (it.mtime(), it.mtime_nsec()))
}

pub fn changed_at(path: &Path) -> io::Result<std::time::Duration> {
    path.metadata().map(|it| std::time::Duration::new(it.ctime().max(0) as u64, it.ctime_nsec() as u32))
}

pub fn access(dir: &Path) -> io::Result<String> {
    dir.metadata().map(|dir| format!("{:o} {}:{}", dir.mode(), dir.uid(), dir.gid()))
}

/// A socket that is not connected hears of none.
pub fn ignore_icmp_errors(_: &UdpSocket) {}

#[expect(unsafe_code)]
pub fn set_option(socket: &UdpSocket, (level, name, value): (i32, i32, i32)) {
    // SAFETY: the socket is open, and the value is as long as is said.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) };
}

#[allow(unsafe_code)]
pub fn allow_many_files() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both take a pointer to one `rlimit`, which outlives them.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            // macOS has no hard limit, and refuses more than this.
            let most = if cfg!(target_os = "macos") { 10_240 } else { limit.rlim_max };
            limit.rlim_cur = limit.rlim_cur.max(limit.rlim_max.min(most));
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}

pub fn prepare_to_host() -> io::Result<()> {
    // Tokio's handler stays for good, and the signal would otherwise end the process.
    signal(SignalKind::from_raw(libc::SIGXFSZ)).map(drop)
}

pub struct StopRequests {
    interrupt: Signal,
    terminate: Signal,
    hangup: Option<Signal>,
}

impl StopRequests {
    pub fn listen() -> io::Result<Self> {
        let hangup = (!ignores_hangups()).then(|| signal(SignalKind::hangup())).transpose()?;
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())?, hangup })
    }

    pub async fn next(&mut self) -> Stop {
        let hung_up = async { self.hangup.as_mut()?.recv().await };
        tokio::select! {
            _ = self.interrupt.recv() => Stop::Interrupt,
            _ = self.terminate.recv() => Stop::Terminate,
            Some(()) = hung_up => Stop::Terminate,
        }
    }
}

/// Whether the process was started under `nohup`, to outlive its terminal.
#[expect(unsafe_code)]
fn ignores_hangups() -> bool {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

#[test]
fn a_full_sync_that_is_not_supported_gives_way_to_a_plain_one_and_one_that_fails_does_not() {
    let file = tempfile::tempfile().unwrap();
    let is_synced = |code| sync_or_fall_back(&file, |_| Err(io::Error::from_raw_os_error(code))).is_ok();
    assert_eq!([libc::ENOTSUP, libc::ENOTTY, libc::EIO, libc::ENOSPC].map(is_synced), [true, true, false, false]);
}
