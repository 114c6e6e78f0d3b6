//! What the kernel says of a process and of the whole machine, and what the lab asks of its scheduler.

use std::fs;
use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

/// The processor time that a process's threads have used.
pub fn cpu_time(pid: u32) -> Option<Duration> {
    // The clock that `clock_getcpuclockid` names. `/proc` counts in steps of 10 ms, which is all that a peer may use
    // in a second.
    let mut clock = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    #[allow(unsafe_code, reason = "rustix has no clock for another process")]
    // SAFETY: each call writes one value through a pointer to a local.
    let read =
        unsafe { libc::clock_getcpuclockid(pid as i32, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0 };
    read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// How often a process's threads have gone to sleep, and so woken. Those that have ended are left out.
pub fn wakeups(pid: u32) -> Option<u64> {
    sum_of_threads(pid, "status", |text| text.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")))
}

/// How long a process's threads have been ready to run, with no core free. Those that have ended are left out.
pub fn time_awaiting_processor(pid: u32) -> Option<Duration> {
    sum_of_threads(pid, "schedstat", |text| text.split_whitespace().nth(1)).map(Duration::from_nanos)
}

fn sum_of_threads(pid: u32, file: &str, field: fn(&str) -> Option<&str>) -> Option<u64> {
    let of_thread = |thread: fs::DirEntry| {
        let text = fs::read_to_string(thread.path().join(file)).ok()?;
        field(&text)?.trim().parse::<u64>().ok()
    };
    Some(fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten().filter_map(of_thread).sum())
}

/// The shim sets each peer this far below the lab's threads.
const HEADROOM: i32 = 10;

/// Raises this thread and those that it starts, if that is allowed, so that peers end up level with other programs.
/// Without it they only suffer on a machine that is busy with something else.
pub fn make_headroom() {
    let _ = rustix::process::nice(-HEADROOM);
}

/// Asks that this thread run as soon as its sleeps end, even on a busy machine. It needs no privilege, since the
/// thread gets shorter turns and not a larger share. Kernels before 6.12 heed only the first request.
pub fn wake_promptly() {
    const SHORTEST_TURN_NS: u64 = 100_000;
    let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
    let turns = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: SHORTEST_TURN_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[allow(unsafe_code, reason = "the C library has no wrapper for this call")]
    // SAFETY: the kernel reads one structure, which states its own size.
    let _ = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const turns, 0) };
}

/// Gives this thread a real-time priority, if that is allowed.
pub fn run_first() {
    let lowest = libc::sched_param { sched_priority: 1 };
    #[allow(unsafe_code, reason = "rustix has no wrapper for this call")]
    // SAFETY: the kernel reads one structure.
    let _ = unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &lowest) };
}

/// A process's proportional set size.
pub fn memory_bytes(pid: u32) -> Option<u64> {
    kilobytes(&fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?, "Pss:")
}

pub fn free_memory() -> Result<u64> {
    let text = fs::read_to_string("/proc/meminfo").context("cannot read /proc/meminfo")?;
    kilobytes(&text, "MemAvailable:").context("/proc/meminfo does not say how much memory is available")
}

pub fn free_disk(path: &Path) -> Result<u64> {
    let disk = rustix::fs::statvfs(path).with_context(|| format!("cannot measure the disk at {}", path.display()))?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// Whether files under `path` take up memory.
pub fn is_in_memory(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|disk| disk.f_type == libc::TMPFS_MAGIC)
}

fn kilobytes(text: &str, label: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// How all of the machine's processors have spent their time, whoever used them.
#[derive(Clone, Copy, Default)]
pub struct Processors {
    busy: u64,
    stolen: u64,
    total: u64,
}

impl Processors {
    pub fn read() -> Self {
        let text = fs::read_to_string("/proc/stat").unwrap_or_default();
        // user, nice, system, idle, iowait, irq, softirq, steal
        let ticks: Vec<u64> = text.split_whitespace().skip(1).take(8).filter_map(|n| n.parse().ok()).collect();
        let total = ticks.iter().sum();
        Self { busy: total - ticks.iter().skip(3).take(2).sum::<u64>(), stolen: ticks.iter().skip(7).sum(), total }
    }

    /// The share of their time that a virtual machine wanted, and its host did not give. It counts as busy too.
    pub fn stolen_since(self, earlier: Self) -> f64 {
        self.stolen.saturating_sub(earlier.stolen) as f64 / self.total.saturating_sub(earlier.total).max(1) as f64
    }

    /// The share of their time that they were busy.
    pub fn busy_since(self, earlier: Self) -> f64 {
        self.busy.saturating_sub(earlier.busy) as f64 / self.total.saturating_sub(earlier.total).max(1) as f64
    }
}
