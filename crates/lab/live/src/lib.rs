//! Runs a scenario with one real `driftmoor` process for each peer: real sockets, real files, real signals.
//!
//! ```text
//!   director --orders--> conductor --signals, damaged folders--> driftmoor <--UDP--> net: emulated home links
//!                            |                                     ^   |
//!                            v                           WebSocket |   | its folder, its log, its /proc
//!                          judge <------------facts------------- seat: a player, and what is seen of the peer
//! ```
//!
//! The director, the players and the link model are [`stage`]'s and the verdict is [`judge`]'s, as in the simulator.
//! The peers are the released program, told nothing of the lab. It needs Linux, but not root.
//!
//! **Many machines** each run the same command, with their own number. All derive the same world and schedule from
//! the seed, and peer `n` lives on machine `n mod machines`. Only the peers' own datagrams pass between them.

mod ask;
mod clock;
mod conductor;
mod drill;
mod machine;
mod machines;
pub mod net;
mod run;
mod seat;
mod seed;
mod show;

use std::hash::{BuildHasher, RandomState};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::SystemTime;

pub use clock::Clock;
pub use drill::Drill;
use hdrhistogram::Histogram;
use judge::{Judge, Machine};
pub use machine::load::Processors;
pub use run::run;
use wire::Time;

/// Well below the ports that the kernel hands out by itself.
pub const DEFAULT_PORT: u16 = 9400;

/// An action takes four hops or more, so beyond this the emulator adds a tenth to the slow ones.
const TOLERABLE_LATE_MS: f64 = 5.0;
/// The slowest disk of the default population.
const TOLERABLE_FSYNC_MS: f64 = 25.0;

pub struct Options {
    /// The `driftmoor` program.
    pub binary: PathBuf,
    /// The one that an `upgrade` event starts.
    pub next_binary: PathBuf,
    /// The peers' folders go in a directory under this one, which is removed afterwards.
    pub data_dir: PathBuf,
    /// The report's folder, which must exist.
    pub out: PathBuf,
    /// All machines, in the same order on each. A run on one machine has only the loopback address.
    pub hosts: Vec<Ipv4Addr>,
    /// This machine's place among them.
    pub machine: u32,
    /// The first of two ports, and one more for each machine.
    pub port: u16,
    /// When the warm-up begins, if not as soon as all is ready.
    pub start_at: Option<SystemTime>,
    /// If the lab is killed, it leaves what another needs to take the run up. That one is given the same options.
    pub rejoin: bool,
}

impl Options {
    /// What this machine's files in this run are called, if they are to outlast the lab.
    fn lasting_name(&self) -> Option<String> {
        let start = self.start_at.filter(|_| self.rejoin)?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        Some(format!("{}-{}", start.as_secs(), self.machine))
    }

    /// What this machine's peers printed, and what was done to them.
    pub fn peer_log(&self) -> PathBuf {
        self.out.join(format!("peers-{}.log", self.machine))
    }
}

/// A run that has been played to its end, and awaits the verdict.
pub struct Ending {
    pub judge: Judge,
    pub at: Time,
    pub machine: Machine,
    /// One line for each peer that ended when nobody had asked it to.
    pub deaths: Vec<String>,
    /// Removing a machine's share of the full world takes 90 s, for which the verdict need not wait.
    _scratch: machine::Scratch,
}

impl Ending {
    /// Says so if the machine was so far behind that the figures are more its own than the peers'.
    pub fn doubt(&self) -> Option<String> {
        let measure =
            |wanted| self.machine.lab.iter().find(|(name, _)| name == wanted).map_or(0.0, |(_, value)| *value);
        let (late_ms, fsync_ms) = (measure("link_late_ms_p99"), measure("real_fsync_ms_p99"));
        (late_ms > TOLERABLE_LATE_MS || fsync_ms > TOLERABLE_FSYNC_MS).then(|| {
            format!(
                "this machine did not keep up: at p99 its links ran {late_ms} ms late and a real fsync took {fsync_ms} \
                 ms. Do not trust the timings. Use fewer peers, a quieter machine or a faster --data-dir"
            )
        })
    }
}

/// For microseconds, up to an hour, to within a percent.
fn histogram() -> Histogram<u64> {
    Histogram::new_with_max(3_600_000_000, 2).expect("the bounds are sound")
}

/// A number that no other run will draw.
fn entropy() -> u64 {
    RandomState::new().hash_one(0)
}

type Connection = client::Connection<api::Driftmoor>;
