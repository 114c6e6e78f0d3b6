//! Windows 10 and later.

#![expect(unsafe_code)]

mod files;
mod firmware;
mod registry;
mod security;
mod stop;

use std::ffi::OsStr;
use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::AsRawSocket;
use std::path::{Component, Path, PathBuf, Prefix};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

pub use files::*;
pub use firmware::hardware;
pub use registry::Volatile;
pub use security::{cure_for_exposure, have_one_owner};
pub use stop::StopRequests;
use windows_sys::Win32::Media::timeBeginPeriod;
use windows_sys::Win32::NetworkManagement::IpHelper::{GetBestRoute, MIB_IPFORWARDROW};
use windows_sys::Win32::Networking::WinSock::{
    IP_DONTFRAGMENT, IPPROTO_IP, IPPROTO_IPV6, IPV6_DONTFRAG, SIO_UDP_CONNRESET, SIO_UDP_NETRESET, WSAECONNRESET,
    WSAEMSGSIZE, WSAENETRESET, WSAIoctl, setsockopt,
};
use windows_sys::Win32::System::Console::{
    ENABLE_EXTENDED_FLAGS, ENABLE_QUICK_EDIT_MODE, ENABLE_VIRTUAL_TERMINAL_PROCESSING, GetConsoleMode, GetStdHandle,
    STD_ERROR_HANDLE, STD_HANDLE, STD_INPUT_HANDLE, SetConsoleMode,
};
use windows_sys::Win32::System::SystemInformation::GetTickCount64;
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, PROCESS_POWER_THROTTLING_CURRENT_VERSION, PROCESS_POWER_THROTTLING_IGNORE_TIMER_RESOLUTION,
    PROCESS_POWER_THROTTLING_STATE, ProcessPowerThrottling, SetProcessInformation,
};
use windows_sys::Win32::UI::Shell::ShellExecuteW;
use windows_sys::Win32::UI::WindowsAndMessaging::SW_SHOWNORMAL;

/// Unlike Unix, Windows fails a receive whose datagram is longer than the buffer.
pub const ABOUT_ONE_DATAGRAM: [i32; 3] = [WSAECONNRESET, WSAENETRESET, WSAEMSGSIZE];
pub const ALLOW_FRAGMENTS: [(i32, i32, i32); 2] = [(IPPROTO_IP, IP_DONTFRAGMENT, 0), (IPPROTO_IPV6, IPV6_DONTFRAG, 0)];

/// Not the roaming one, which a domain copies from machine to machine.
pub fn data_dir(program: &str) -> Option<PathBuf> {
    Some(PathBuf::from(std::env::var_os("LOCALAPPDATA")?).join(program))
}

pub fn state_dir(program: &str) -> Option<PathBuf> {
    data_dir(&format!("{program}-state"))
}

pub fn memory_dir() -> Option<PathBuf> {
    None
}

/// `Instant` is the performance counter, which should count sleep. In case it does not on some machine, it is held against
/// the tick count, which does.
pub fn time_suspended() -> Duration {
    /// The tick count moves in steps of 16 ms.
    const SLACK: Duration = Duration::from_millis(100);
    // SAFETY: it takes no pointer.
    let ticks = || Duration::from_millis(unsafe { GetTickCount64() });
    static START: OnceLock<(Instant, Duration)> = OnceLock::new();
    let (instant, ticks_then) = *START.get_or_init(|| (Instant::now(), ticks()));
    (ticks() - ticks_then).saturating_sub(instant.elapsed() + SLACK)
}

/// If this fails, [`ABOUT_ONE_DATAGRAM`] still passes over them.
pub fn ignore_icmp_errors(socket: &UdpSocket) {
    for report in [SIO_UDP_CONNRESET, SIO_UDP_NETRESET] {
        let (socket, off, mut returned) = (socket.as_raw_socket() as usize, 0u32, 0);
        // SAFETY: the socket is open, and the input is the four bytes that both codes take.
        unsafe { WSAIoctl(socket, report, (&raw const off).cast(), 4, null_mut(), 0, &mut returned, null_mut(), None) };
    }
}

pub fn set_option(socket: &UdpSocket, (level, name, value): (i32, i32, i32)) {
    // SAFETY: the socket is open, and the value is as long as is said.
    unsafe { setsockopt(socket.as_raw_socket() as usize, level, name, (&raw const value).cast(), 4) };
}

pub fn default_gateway() -> Option<Ipv4Addr> {
    // This address is reserved for examples, so only the default route leads there.
    let (far_away, mut route) = (u32::from_ne_bytes([192, 0, 2, 1]), MIB_IPFORWARDROW::default());
    // SAFETY: the call only writes to `route`.
    let found = unsafe { GetBestRoute(far_away, 0, &mut route) } == 0;
    (found && route.dwForwardNextHop != 0).then(|| route.dwForwardNextHop.to_ne_bytes().into())
}

pub fn prepare_to_host() -> io::Result<()> {
    // SAFETY: it takes no pointer. The default is 15.6 ms, which would be added to every pause between paced datagrams.
    unsafe { timeBeginPeriod(1) };
    keep_timer_resolution();
    change_console(STD_ERROR_HANDLE, |mode| mode | ENABLE_VIRTUAL_TERMINAL_PROCESSING);
    // Otherwise a click in the console begins a selection, which blocks whichever thread logs next.
    change_console(STD_INPUT_HANDLE, |mode| mode & !ENABLE_QUICK_EDIT_MODE | ENABLE_EXTENDED_FLAGS);
    Ok(())
}

/// Windows 11 otherwise ignores `timeBeginPeriod` while none of the process's windows can be seen. Windows 10 refuses this,
/// and does not need it.
fn keep_timer_resolution() {
    let never = PROCESS_POWER_THROTTLING_STATE {
        Version: PROCESS_POWER_THROTTLING_CURRENT_VERSION,
        ControlMask: PROCESS_POWER_THROTTLING_IGNORE_TIMER_RESOLUTION,
        StateMask: 0,
    };
    let (state, len) = ((&raw const never).cast(), size_of_val(&never) as u32);
    // SAFETY: the call only reads the state, which is of the class and the length that are given.
    unsafe { SetProcessInformation(GetCurrentProcess(), ProcessPowerThrottling, state, len) };
}

/// Does nothing if the stream is no console.
fn change_console(stream: STD_HANDLE, change: fn(u32) -> u32) {
    // SAFETY: both calls check the handle, and the first only writes to `mode`.
    unsafe {
        let (console, mut mode) = (GetStdHandle(stream), 0);
        if GetConsoleMode(console, &mut mode) != 0 {
            SetConsoleMode(console, change(mode));
        }
    }
}

pub fn is_another_users(_: std::net::SocketAddr, _: std::net::SocketAddr) -> bool {
    false
}

pub fn open_in_browser(url: &str) -> io::Result<()> {
    let (verb, url) = (wide("open"), wide(url));
    // SAFETY: both strings end in a zero.
    let result = unsafe { ShellExecuteW(null_mut(), verb.as_ptr(), url.as_ptr(), null(), null(), SW_SHOWNORMAL) };
    // Up to 32 are its error codes.
    check((result as usize > 32).into())
}

/// The form of a path that may be longer than 260 characters.
fn verbatim(path: &Path) -> io::Result<Vec<u16>> {
    let path = std::path::absolute(path)?;
    let (prefix, replaced) = match path.components().next() {
        Some(Component::Prefix(prefix)) if matches!(prefix.kind(), Prefix::Disk(_)) => (r"\\?\", 0),
        Some(Component::Prefix(prefix)) if matches!(prefix.kind(), Prefix::UNC(..)) => (r"\\?\UNC\", 2),
        _ => ("", 0),
    };
    Ok(prefix.encode_utf16().chain(wide(&path).into_iter().skip(replaced)).collect())
}

fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// For calls that return zero on failure.
fn check(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// For calls that return their error.
fn check_status(status: u32) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(status as i32)) }
}
