//! All that differs between operating systems. No other crate of the peer has a `cfg` for one, or any `unsafe`.
//!
//! | | Linux | macOS | Windows |
//! | --- | --- | --- | --- |
//! | [`Volatile`] memory | a file in `/dev/shm` | POSIX shared memory | a volatile registry key |
//! | [`fingerprint`] | inode and change time | the same | file id and change time |
//! | private files | mode 600 | the same | an access list of the user and the system |
//! | [`sync_dir`] | `fsync` | `F_FULLFSYNC`, or `fsync` on a share | `FlushFileBuffers` |
//! | [`time_suspended`] | boot time less monotonic time | continuous time less uptime | tick count less `Instant` |
//! | [`SharedPoll`] | `epoll` and a `timerfd` | none | none |
//! | [`StopRequests`] | SIGTERM, SIGINT, SIGHUP | the same | Ctrl-C, a closed console, log-off, shutdown |
//!
//! Each function here states what its caller may rely on, and the system's own module says how that is met.

mod huge_pages;
mod shared_poll;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

pub use huge_pages::use_huge_pages;
pub use shared_poll::SharedPoll;
#[cfg(unix)]
use unix as system;
#[cfg(windows)]
use windows as system;

/// Opens a file to read and write. One that has to be created can be read by its owner alone, from its first moment.
pub fn open_private(path: &Path) -> io::Result<File> {
    system::open_private(path, false)
}

/// Like [`open_private`], and empties the file.
pub fn create_private(path: &Path) -> io::Result<File> {
    system::open_private(path, true)
}

/// While the result is open, nobody can delete, rename or replace this file. Only Windows can see to that.
pub fn pin(file: &Path) -> io::Result<Option<File>> {
    system::pin(file)
}

/// Opens a directory so that it can be locked, on the systems that cannot [`pin`] a file.
pub fn open_dir_to_lock(dir: &Path) -> io::Result<Option<File>> {
    cfg!(unix).then(|| File::open(dir)).transpose()
}

/// Creates a directory and its parents, as far as they are missing, for their owner alone.
pub fn create_private_dir(path: &Path) -> io::Result<()> {
    system::create_private_dir(path)
}

/// If other users may read the file, a command that stops them.
pub fn cure_for_exposure(path: &Path) -> io::Result<Option<String>> {
    system::cure_for_exposure(path)
}

/// Whether `file` is a plain file, and no link, of the user who owns `other`.
pub fn has_owner_of(file: &Path, other: &Path) -> io::Result<bool> {
    Ok(file.symlink_metadata()?.is_file() && system::have_one_owner(file, other)?)
}

/// Reading and writing at an offset, which threads may do at once. The file's own position is left undefined.
pub trait Positioned {
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

/// Atomically replaces `to`, which the caller must not have open. It is durable after [`sync_dir`].
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    system::rename(from, to)
}

/// Makes durable the names that were added to a directory, or removed from it.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    system::sync_dir(dir)
}

/// Makes a backup as durable as its disk allows. On macOS a network share may refuse the full sync that a log must have.
pub fn sync_backup(file: &File) -> io::Result<()> {
    system::sync_backup(file)
}

/// If standard output is a file, makes it durable. On Linux, which says where the file is, that goes for its name too.
pub fn sync_output() -> io::Result<()> {
    let file = system::output()?;
    if !file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0) {
        return Ok(());
    }
    sync_backup(&file)?;
    let path = std::fs::read_link("/proc/self/fd/1").unwrap_or_default();
    // Whoever opened the file for us may see folders that we cannot.
    path.parent().filter(|dir| File::open(dir).is_ok()).map_or(Ok(()), sync_dir)
}

/// Makes durable a directory and everything under it.
pub fn sync_tree(dir: &Path) -> io::Result<()> {
    system::sync_tree(dir)
}

#[cfg(not(target_os = "linux"))]
fn sync_file_by_file(dir: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { sync_file_by_file(&path)? } else { File::options().write(true).open(path)?.sync_all()? }
    }
    sync_dir(dir)
}

/// Whether a read failed because the disk has lost those bytes, and not for a reason that may pass.
pub fn is_bad_medium(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| system::BAD_MEDIUM.contains(&code))
}

/// The bytes that this user may still write on the disk that holds `dir`.
pub fn free_space(dir: &Path) -> io::Result<u64> {
    system::free_space(dir)
}

/// What a closed file keeps through a reboot, and what no copy of it has. The number of its device is left out, since
/// that may differ from boot to boot.
pub fn fingerprint(file: &Path) -> io::Result<[u64; 3]> {
    system::fingerprint(file)
}

/// Whether this can be the file that had that [`fingerprint`]: it has its number, and was neither made nor written since.
pub fn may_have_had(file: &Path, fingerprint: [u64; 3]) -> io::Result<bool> {
    system::may_have_had(file, fingerprint)
}

/// A file's number, and when it was made and last written. Unlike its [`fingerprint`], that outlasts a change of its
/// permissions, owner or links. `None` if the file system does not know when it was made.
pub fn origin(file: &Path) -> io::Result<Option<[u64; 3]>> {
    let (made, written) =
        (system::made_at(file).and_then(nanos).filter(|&it| it > 0), nanos(file.metadata()?.modified()?));
    let [number, ..] = fingerprint(file)?;
    Ok(made.zip(written).map(|(made, written)| [number, made, written]))
}

/// When an open file was made, as its [`origin`] has it.
pub fn birth(file: &File) -> Option<u64> {
    #[cfg(target_os = "linux")]
    let made = system::open_file_made_at(file);
    #[cfg(not(target_os = "linux"))]
    let made = file.metadata().and_then(|it| it.created()).ok();
    made.and_then(nanos).filter(|&it| it > 0)
}

fn nanos(time: std::time::SystemTime) -> Option<u64> {
    Some(time.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos() as u64)
}

/// Whether this can be the file that had that [`origin`], on a file system that numbers its files afresh at each mount, as FAT
/// does under Linux. The other systems keep the numbers, and let a copy keep the time at which its original was made.
pub fn may_be_renumbered(file: &Path, [_, times @ ..]: [u64; 3]) -> io::Result<bool> {
    Ok(cfg!(target_os = "linux") && origin(file)?.is_some_and(|now| now[1..] == times))
}

/// Whether a file or directory has been renamed, linked, or given an owner or permissions, since it was last written.
/// Writing sets both its change time and its modification time, and those set only the first.
pub fn is_touched(path: &Path) -> io::Result<bool> {
    system::is_touched(path)
}

/// Whether the last touch of a directory can have been a rename, which would have changed its parent too.
pub fn may_have_moved(dir: &Path) -> io::Result<bool> {
    Ok(system::changed_at(&dir.join(".."))? + std::time::Duration::from_millis(20) >= system::changed_at(dir)?)
}

/// A description of who may use a directory. It is empty on Windows, where a change of that reaches all files in it.
pub fn access(dir: &Path) -> io::Result<String> {
    system::access(dir)
}

/// This user's place for a program's data.
pub fn data_dir(program: &str) -> Option<PathBuf> {
    system::data_dir(program)
}

/// This user's place for what should outlive a reboot, and is not worth a backup.
pub fn state_dir(program: &str) -> Option<PathBuf> {
    system::state_dir(program)
}

/// A directory in memory, on a system that has one.
pub fn memory_dir() -> Option<PathBuf> {
    system::memory_dir()
}

/// A few bytes under a name, which outlive the process but not a reboot, and which no backup holds. It is for systems
/// that have no [`memory_dir`].
#[derive(Debug)]
pub struct Volatile(system::Volatile);

impl Volatile {
    pub const LEN: usize = 24;

    /// Only the first 30 bytes of the name may count.
    pub fn open(name: &str) -> io::Result<Self> {
        system::Volatile::open(name).map(Self)
    }

    /// Zeros, if nothing has been written since the last reboot.
    pub fn read(&self) -> io::Result<[u8; Self::LEN]> {
        self.0.read()
    }

    pub fn write(&self, bytes: [u8; Self::LEN]) -> io::Result<()> {
        self.0.write(bytes)
    }
}

/// The time that `Instant` has left out since some earlier moment, because the machine was asleep. A reading may be a little low.
pub fn time_suspended() -> Duration {
    system::time_suspended()
}

/// Keeps an ICMP error about one datagram from being reported in the place of another's arrival.
pub fn ignore_icmp_errors(socket: &UdpSocket) {
    system::ignore_icmp_errors(socket)
}

/// Whether a server that restarts needs `SO_REUSEADDR` for its TCP port. On Windows that would let another program share it.
pub const REBINDING_NEEDS_REUSE: bool = cfg!(unix);

/// Whether one read of a socket takes as many of the waiting datagrams as it has room for.
pub const READS_SEVERAL_DATAGRAMS: bool = cfg!(target_os = "linux");

/// Lets IP fragment a datagram for a path that is known to be narrow, such as the machine's own tunnel. That is the default,
/// which `quinn-udp` turns off. Without it each session would first have to lose packets. A family that the socket lacks is skipped.
pub fn allow_fragments(socket: &UdpSocket) {
    system::ALLOW_FRAGMENTS.into_iter().for_each(|option| system::set_option(socket, option));
}

/// Whether a failed receive has only used up one datagram or ICMP error, so that more may be waiting behind it.
pub fn is_about_one_datagram(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| system::ABOUT_ONE_DATAGRAM.contains(&code))
}

/// Lets other processes bind the same port, so that each hears the broadcasts to it.
pub fn share_port(socket: &socket2::Socket) -> io::Result<()> {
    #[cfg(target_os = "macos")]
    socket.set_reuse_port(true)?;
    socket.set_reuse_address(true)
}

/// The router of the default IPv4 route.
pub fn default_gateway() -> Option<Ipv4Addr> {
    system::default_gateway()
}

/// Names of this machine's parts that are on no disk, so that a clone of its disk has others. None where they are not known.
pub fn hardware() -> Vec<String> {
    system::hardware()
}

/// Has all threads allocate from one heap, so that what a start has freed is used again. The GNU C library would give each its
/// own, which costs a peer 1.5 MB. Call it before any thread is started.
pub fn share_one_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code)]
    // SAFETY: it takes two numbers, and changes only where later allocations are made.
    let _ = unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
}

/// Readies this process to be a peer: a write past a limit on file sizes fails as on a full disk, timers are good to a
/// millisecond, and the terminal takes colours. Call it within a Tokio runtime.
pub fn prepare_to_host() -> io::Result<()> {
    system::prepare_to_host()
}

/// Lets this process have as many sockets and files as the system would grant it. A door has two for each visitor.
pub fn allow_many_files() {
    #[cfg(unix)]
    system::allow_many_files()
}

/// The ways in which the user or the system asks this process to end. While this exists, none of them ends it at once.
pub struct StopRequests(system::StopRequests);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Ctrl-C.
    Interrupt,
    /// The terminal, the session or the machine is closing, or a service manager asks. A few seconds are left.
    Terminate,
}

impl StopRequests {
    /// Call it once, within a Tokio runtime.
    pub fn listen() -> io::Result<Self> {
        system::StopRequests::listen().map(Self)
    }

    /// Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> Stop {
        self.0.next().await
    }
}

/// Whether the far end of a TCP connection over loopback is known to belong to another user, and not to the system.
///
/// Only Linux says. Elsewhere, other users cannot read the address that [`open_in_browser`] gives to the default browser.
pub fn is_another_users(far_end: SocketAddr, own_end: SocketAddr) -> bool {
    system::is_another_users(far_end, own_end)
}

/// `text` as one word of a command that is to be pasted into this system's shell.
pub fn shell_word(text: &str) -> String {
    shell_escape::escape(text.into()).into_owned()
}

/// Whether a browser can be sent to a name under `.localhost`. Most resolve those by themselves, but Safari asks the system.
pub fn browsers_resolve_localhost_names() -> bool {
    let resolved = || std::net::ToSocketAddrs::to_socket_addrs("any.localhost:80");
    !cfg!(target_os = "macos") || resolved().is_ok_and(|mut all| all.all(|addr| addr.ip().is_loopback()))
}

/// Opens a page in the program that `BROWSER` names, or else in the user's default browser.
pub fn open_in_browser(url: &str) -> io::Result<()> {
    match std::env::var_os("BROWSER").filter(|browser| !browser.is_empty()) {
        Some(browser) => start(Command::new(browser).arg(url)),
        None => system::open_in_browser(url),
    }
}

/// Starts a program that may outlive this one.
fn start(command: &mut Command) -> io::Result<()> {
    // Ctrl-C in our terminal is not meant for it.
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(command, 0);
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    std::thread::Builder::new().spawn(move || child.wait()).map(drop)
}
