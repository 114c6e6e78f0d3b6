use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

pub const ALLOW_FRAGMENTS: [(i32, i32, i32); 3] = [
    (libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_WANT),
    (libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_WANT),
    (libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, 0),
];

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use rustix::time::{ClockId, clock_gettime};

/// `syncfs` is one flush for any number of files, but waits for all that other programs have written too, which beside a
/// compiler takes minutes. So many files take a few seconds one by one, even on a spinning disk.
const SYNCED_ONE_BY_ONE: usize = 256;

pub fn sync_tree(dir: &Path) -> io::Result<()> {
    match open_a_small_tree(dir) {
        Some(files) => files.iter().try_for_each(File::sync_all),
        None => Ok(rustix::fs::syncfs(File::open(dir)?)?),
    }
}

/// `None` also if some part is not ours to read, such as `lost+found`.
fn open_a_small_tree(dir: &Path) -> Option<Vec<File>> {
    let (mut found, mut unread) = (Vec::new(), vec![dir.to_owned()]);
    while let Some(next) = unread.pop() {
        for entry in std::fs::read_dir(&next).ok()? {
            let entry = entry.ok().filter(|_| found.len() < SYNCED_ONE_BY_ONE)?;
            match entry.file_type().ok()? {
                kind if kind.is_dir() => unread.push(entry.path()),
                kind if kind.is_file() => found.push(File::open(entry.path()).ok()?),
                _ => {}
            }
        }
        found.push(File::open(next).ok()?);
    }
    Some(found)
}

/// The standard library does not ask where it is built for musl.
pub fn made_at(file: &Path) -> Option<std::time::SystemTime> {
    birth_in(statx(CWD, file, AtFlags::empty(), StatxFlags::BTIME).ok()?)
}

pub fn open_file_made_at(file: &File) -> Option<std::time::SystemTime> {
    birth_in(statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME).ok()?)
}

fn birth_in(about: Statx) -> Option<std::time::SystemTime> {
    let since = Duration::new(about.stx_btime.tv_sec.try_into().ok()?, about.stx_btime.tv_nsec);
    std::time::UNIX_EPOCH.checked_add(since).filter(|_| about.stx_mask & StatxFlags::BTIME.bits() != 0)
}

pub fn data_dir(program: &str) -> Option<PathBuf> {
    Some(xdg("XDG_DATA_HOME", ".local/share")?.join(program))
}

pub fn state_dir(program: &str) -> Option<PathBuf> {
    Some(xdg("XDG_STATE_HOME", ".local/state")?.join(program))
}

fn xdg(variable: &str, at_home: &str) -> Option<PathBuf> {
    let named = std::env::var_os(variable).map(PathBuf::from).filter(|dir| dir.is_absolute());
    named.or_else(|| Some(std::env::home_dir()?.join(at_home)))
}

/// `/dev/shm` comes first because it is the same in a terminal and in a service, and what two runs kept in different
/// places would be out of date in one of them.
pub fn memory_dir() -> Option<PathBuf> {
    let shared = Some(PathBuf::from("/dev/shm")).filter(|dir| dir.is_dir());
    shared.or_else(|| std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from))
}

/// Neither reading is a system call. In this order, a delay between the two can only make the answer too small.
///
/// Only the difference is used, because these readings bypass the C library, where the live lab skews a peer's clock.
pub fn time_suspended() -> Duration {
    let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic))
}

pub fn default_gateway() -> Option<Ipv4Addr> {
    gateway_in(&std::fs::read_to_string("/proc/net/route").ok()?)
}

/// The addresses that its network cards were made with. The board's own id is only for root.
pub fn hardware() -> Vec<String> {
    cards_in(Path::new("/sys/class/net"))
}

fn cards_in(interfaces: &Path) -> Vec<String> {
    let read = |file: PathBuf| Some(std::fs::read_to_string(file).ok()?.trim().to_owned());
    let is_permanent_card =
        |it: &PathBuf| it.join("device").exists() && read(it.join("addr_assign_type")).is_some_and(|it| it == "0");
    let all = std::fs::read_dir(interfaces).into_iter().flatten().flatten().map(|it| it.path());
    all.filter(is_permanent_card).filter_map(|it| read(it.join("address"))).filter(|it| !it.is_empty()).collect()
}

#[test]
fn neither_a_virtual_interface_nor_a_random_address_is_hardware() {
    let root = tempfile::tempdir().unwrap();
    for (name, is_card, assignment) in [("eth0", true, "0\n"), ("veth0", false, "0\n"), ("wlan0", true, "3\n")] {
        let interface = root.path().join(name);
        std::fs::create_dir_all(interface.join(if is_card { "device" } else { "queues" })).unwrap();
        std::fs::write(interface.join("addr_assign_type"), assignment).unwrap();
        std::fs::write(interface.join("address"), format!("of {name}\n")).unwrap();
    }
    assert_eq!(cards_in(root.path()), ["of eth0"]);
}

/// Reads the kernel's table, which lists the preferred route first and spells an address as a native number in hex.
fn gateway_in(routes: &str) -> Option<Ipv4Addr> {
    routes.lines().find_map(|line| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, "00000000", gateway, ..] if gateway != "00000000" => {
            Some(u32::from_str_radix(gateway, 16).ok()?.to_ne_bytes().into())
        }
        _ => None,
    })
}

pub fn is_another_users(far_end: SocketAddr, own_end: SocketAddr) -> bool {
    // An IPv6 socket's mapped address ends in the same way.
    let written = |addr| match addr {
        SocketAddr::V4(addr) => format!("{:08X}:{:04X}", u32::from_ne_bytes(addr.ip().octets()), addr.port()),
        SocketAddr::V6(addr) => {
            let word = |bytes: &[u8; 4]| format!("{:08X}", u32::from_ne_bytes(*bytes));
            format!("{}:{:04X}", String::from_iter(addr.ip().octets().as_chunks().0.iter().map(word)), addr.port())
        }
    };
    let (far_end, own_end, me) = (written(far_end), written(own_end), rustix::process::geteuid().as_raw());
    let owner_in = |table| {
        let owner = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
            [_, from, to, _, _, _, _, owner, ..] if from.ends_with(&far_end) && to.ends_with(&own_end) => {
                owner.parse().ok()
            }
            _ => None,
        };
        std::fs::read_to_string(table).ok()?.lines().find_map(owner)
    };
    // A table that changes while it is read may skip a line.
    let owner: Option<u32> = ["/proc/net/tcp", "/proc/net/tcp6"].repeat(3).into_iter().find_map(owner_in);
    owner.is_some_and(|owner| owner != me && owner != 0)
}

pub fn open_in_browser(url: &str) -> io::Result<()> {
    crate::start(Command::new("xdg-open").arg(url))
}

#[test]
fn the_gateway_is_that_of_the_default_route() {
    let gateway = u32::from_ne_bytes([192, 168, 1, 1]);
    let routes = format!("Iface Destination Gateway\neth0 0001A8C0 00000000 1\neth0 00000000 {gateway:08X} 3\n");
    assert_eq!(gateway_in(&routes), Some(Ipv4Addr::new(192, 168, 1, 1)));
}
