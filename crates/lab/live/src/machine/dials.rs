//! The lab's side of the shim: a small file that both it and one peer's process have mapped.
#![allow(unsafe_code, reason = "memory that is shared with another process")]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hdrhistogram::Histogram;
use memmap2::MmapRaw;

const SYNC_BUCKETS: usize = 96;
const UNSYNCED_FILES: usize = 96;
const MILLION: i128 = 1_000_000;

/// `struct dials` of `shim.c`, which explains the fields.
#[repr(C)]
struct Shared {
    loaded: AtomicI64,
    sync_ns: AtomicI64,
    disk_full: AtomicI64,
    core_ppm: AtomicI64,
    clock_turn: AtomicI64,
    since_ns: AtomicI64,
    gained_ns: AtomicI64,
    gain_ppm: AtomicI64,
    offset_ns: AtomicI64,
    syncs_over_floor: AtomicI64,
    untracked: AtomicI64,
    synced_ns: AtomicI64,
    real_syncs: [AtomicI64; SYNC_BUCKETS],
    unsynced: [[AtomicI64; 4]; UNSYNCED_FILES],
}

/// The disk and clocks of one player's computer. The settings outlast the processes that run on it.
pub struct Dials(MmapRaw);

/// Bytes of one file that were written and not yet synced.
pub struct Unsynced {
    pub inode: u64,
    /// The file's length before they were.
    pub size: u64,
    pub bytes: Range<u64>,
}

/// How the real disk has coped, beneath the emulated ones.
pub struct Syncs {
    pub real_us: Histogram<u64>,
    /// Those that took longer than the emulated disk should have.
    pub over_floor: u64,
    /// Writes that a power cut would have spared only because the shim had no room to note them.
    pub untracked_writes: u64,
}

impl Default for Syncs {
    fn default() -> Self {
        Self { real_us: crate::histogram(), over_floor: 0, untracked_writes: 0 }
    }
}

impl Dials {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        file.set_len(size_of::<Shared>() as u64)?;
        MmapRaw::map_raw(&file).map(Self)
    }

    fn shared(&self) -> &Shared {
        // SAFETY: the mapping is page-aligned and long enough, any bytes are valid, and both sides use atomics.
        unsafe { &*self.0.as_ptr().cast() }
    }

    /// Whether a process has loaded the shim, and both sides agree on this file's layout.
    pub fn is_loaded(&self) -> bool {
        self.shared().loaded.load(SeqCst) == size_of::<Shared>() as i64
    }

    /// No sync returns sooner than this.
    pub fn set_sync_time(&self, floor: Duration) {
        self.shared().sync_ns.store(floor.as_nanos() as i64, SeqCst);
    }

    /// The process gets no more than so much of one core.
    pub fn set_cores(&self, cores: Option<f64>) {
        self.shared().core_ppm.store(cores.map_or(0, |cores| (cores * 1e6) as i64), SeqCst);
    }

    pub fn set_disk_full(&self, full: bool) {
        self.shared().disk_full.store(full.into(), SeqCst);
    }

    /// From now on all clocks run at `rate`, and the wall clock is off by `offset_us` besides. What a clock has gained
    /// it keeps, since a monotonic clock may not go back.
    pub fn set_clock(&self, offset_us: i64, rate: f64) {
        let shared = self.shared();
        shared.clock_turn.fetch_add(1, SeqCst);
        let now = monotonic_ns();
        let since = shared.since_ns.swap(now, SeqCst);
        let old_ppm = shared.gain_ppm.swap((((rate - 1.0) * 1e6).round() as i64).max(1 - MILLION as i64), SeqCst);
        shared.gained_ns.fetch_add((i128::from(now - since) * i128::from(old_ppm) / MILLION) as i64, SeqCst);
        shared.offset_ns.store(offset_us.saturating_mul(1000), SeqCst);
        shared.clock_turn.fetch_add(1, SeqCst);
    }

    /// What the process that has just ended left unsynced. The record starts afresh.
    pub fn take_unsynced(&self) -> Vec<Unsynced> {
        let runs = self.shared().unsynced.iter().map(|run| run.each_ref().map(|field| field.swap(0, SeqCst) as u64));
        runs.filter(|run| run[0] != 0)
            .map(|[inode, size, from, to]| Unsynced { inode, size, bytes: from..to })
            .collect()
    }

    /// How long syncs have taken since this was last asked.
    pub fn take_sync_time(&self) -> Duration {
        Duration::from_nanos(self.shared().synced_ns.swap(0, SeqCst) as u64)
    }

    pub fn count_syncs(&self, total: &mut Syncs) {
        let shared = self.shared();
        for (bucket, count) in shared.real_syncs.iter().enumerate() {
            let most_us = ((5 + bucket as u64 % 4) << (bucket / 4)) - 4;
            total.real_us.saturating_record_n(most_us, count.swap(0, SeqCst) as u64);
        }
        total.over_floor += shared.syncs_over_floor.swap(0, SeqCst) as u64;
        total.untracked_writes += shared.untracked.swap(0, SeqCst) as u64;
    }
}

fn monotonic_ns() -> i64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec * 1_000_000_000 + now.tv_nsec
}
