use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

pub const ALLOW_FRAGMENTS: [(i32, i32, i32); 2] =
    [(libc::IPPROTO_IP, libc::IP_DONTFRAG, 0), (libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, 0)];

pub fn sync_tree(dir: &Path) -> io::Result<()> {
    crate::sync_file_by_file(dir)
}

pub fn made_at(file: &Path) -> Option<std::time::SystemTime> {
    file.metadata().ok()?.created().ok()
}

pub fn data_dir(program: &str) -> Option<PathBuf> {
    Some(std::env::home_dir()?.join("Library/Application Support").join(program))
}

/// Time Machine leaves this one out.
pub fn state_dir(program: &str) -> Option<PathBuf> {
    Some(std::env::home_dir()?.join("Library/Caches").join(program))
}

pub fn memory_dir() -> Option<PathBuf> {
    None
}

/// Both clocks count the same ticks, and the second, which is `Instant`'s, stops in sleep. In this order, a delay
/// between the two readings can only make the answer too small.
pub fn time_suspended() -> Duration {
    read(libc::CLOCK_MONOTONIC_RAW).saturating_sub(read(libc::CLOCK_UPTIME_RAW))
}

#[expect(unsafe_code)]
fn read(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn hardware() -> Vec<String> {
    let registry = Command::new("/usr/sbin/ioreg").args(["-rd1", "-c", "IOPlatformExpertDevice"]).output();
    let registry = registry.map(|it| String::from_utf8_lossy(&it.stdout).into_owned()).unwrap_or_default();
    registry.lines().filter_map(|line| line.trim().strip_prefix("\"IOPlatformUUID\" = ")).map(String::from).collect()
}

pub fn default_gateway() -> Option<Ipv4Addr> {
    let route = Command::new("/sbin/route").args(["-n", "get", "default"]).output().ok()?.stdout;
    String::from_utf8_lossy(&route).lines().find_map(|line| line.trim().strip_prefix("gateway:")?.trim().parse().ok())
}

pub fn is_another_users(_: std::net::SocketAddr, _: std::net::SocketAddr) -> bool {
    false
}

/// Every user can read the arguments of `open`, so the address goes through a pipe.
pub fn open_in_browser(url: &str) -> io::Result<()> {
    let mut command = Command::new("/usr/bin/osascript");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    child.stdin.take().map_or(Ok(()), |mut script| writeln!(script, "open location {url:?}"))?;
    std::thread::Builder::new().spawn(move || child.wait()).map(drop)
}
