//! Home links, emulated beneath QUIC where a peer cannot see them.
//!
//! Each peer listens on a private loopback address and advertises a public one, and the emulator owns all the public
//! ones (see [`Plan`]). So whatever A sends to B comes here first:
//!
//! ```text
//! A's socket -> A's router, uplink -> the path -> B's router, downlink -> B's socket, "from" A's public address
//!               `---- A's shard, on A's machine ----'  `---- B's shard, on B's machine ----'
//! ```
//!
//! The links are [`stage::HomeLink`]s, the same code as in the simulator. They are driven by the kernel's timestamps
//! and by due times, never by when a thread happened to run, so the only error is how late the last step is. That is
//! measured, and goes into the report. Public addresses never close, so a peer that is gone is silent.
//! TCP takes the same way: see [`streams`].

mod datagram;
mod home;
mod plan;
mod shard;
mod socket;
mod streams;
#[cfg(test)]
mod tests;
mod trunk;
mod watch;

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hdrhistogram::Histogram;
use home::Home;
pub use home::Sent;
use judge::{Household, Outage};
use parking_lot::Mutex;
pub use plan::Plan;
use shard::{Exchange, Shard};
use socket::{Inbox, Socket};
use stage::{Conditions, Cuts, PeerNo, Population};
pub use streams::Streams;
use wire::Time;

use crate::Clock;
use crate::machine::load;

/// The shards are served this often, so a datagram is late by half of it. Each wake-up costs as much as a datagram does, and to be
/// woken by each datagram would cost the peers more.
const ROUND_EVERY: Duration = Duration::from_micros(400);
/// Runs that share a machine take the first free block of this many ports.
const PORT_BLOCK: u16 = 4;
const PORT_BLOCKS: u16 = 200;

/// A run's sockets. They are claimed first, since the starting world is full of addresses.
pub struct Ports {
    pub plan: Plan,
    trunk: Socket,
    public: Vec<Socket>,
}

impl Ports {
    /// A run on one machine moves on to other ports if the plan's are taken.
    pub fn claim(mut plan: Plan) -> Result<Self> {
        for _ in 0..PORT_BLOCKS {
            let addr = plan.trunk(plan.machine);
            match Socket::bind(addr) {
                Ok(trunk) => {
                    let public = (0..plan.shards).map(|_| Socket::public(&plan)).collect::<io::Result<_>>();
                    let public =
                        public.with_context(|| format!("cannot use port {}; choose another --port", plan.port))?;
                    return Ok(Self { plan, trunk, public });
                }
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && plan.machines() == 1 => {
                    plan.port += PORT_BLOCK
                }
                Err(error) => bail!("cannot listen at {addr} ({error}); check --hosts, --machine and --port"),
            }
        }
        bail!("no port up to {} is free; choose another --port", plan.port)
    }
}

/// The running emulator. It stops when it is dropped.
pub struct Network {
    exchange: Arc<Exchange>,
    shards: Arc<[Mutex<Shard>]>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

/// How faithful the emulator has been.
pub struct Fidelity {
    pub lateness_us: Histogram<u64>,
    /// Datagrams lost by the real machine, beside those that the links were meant to lose.
    pub dropped: u64,
}

impl Network {
    pub fn start(ports: Ports, population: &Population, clock: Clock) -> Self {
        let Ports { plan, trunk, public } = ports;
        let handed = public.iter().map(|_| Mutex::default()).collect();
        let outbox = Mutex::new(trunk::Outbox::new(&plan));
        let exchange = Arc::new(Exchange { plan, population: population.clone(), clock, trunk, outbox, handed });
        let shards: Arc<[_]> = (public.into_iter().enumerate())
            .map(|(index, socket)| Mutex::new(Shard::new(index, socket, exchange.clone())))
            .collect();
        let (stop, mut threads) = (Arc::new(AtomicBool::new(false)), Vec::<JoinHandle<()>>::new());
        for rank in (0..shards.len()).rev() {
            let (shards, stop, helper) = (shards.clone(), stop.clone(), threads.last().map(|it| it.thread().clone()));
            threads.push(thread::spawn(move || carry(&shards, rank > 0, helper, &stop)));
        }
        Self { exchange, shards, stop, threads }
    }

    pub fn plan(&self) -> &Plan {
        &self.exchange.plan
    }

    /// Gives a peer of this machine its home, or changes the conditions there.
    pub fn connect(&self, peer: PeerNo, conditions: Conditions) {
        let homes = &mut self.shard(peer).lock().homes;
        let home = homes.entry(peer).or_insert_with(|| Home::new(&self.exchange.population, peer));
        home.link.set_conditions(self.exchange.clock.now(), conditions);
    }

    /// Lets a home that is connected call doors, or be one.
    pub fn open_streams(&self, peer: PeerNo, runtime: &tokio::runtime::Handle) -> Result<Streams> {
        let streams = Streams::open(self.exchange.clone(), peer, runtime);
        let streams = streams.with_context(|| format!("cannot listen at {}", self.plan().proxy(peer)))?;
        self.shard(peer).lock().homes.get_mut(&peer).context("it has no home")?.streams = Some(streams.news.clone());
        Ok(streams)
    }

    pub fn disconnect(&self, peer: PeerNo) {
        self.shard(peer).lock().homes.remove(&peer);
    }

    pub fn set_cuts(&self, cuts: &Cuts) {
        self.shards.iter().for_each(|shard| shard.lock().cuts = cuts.clone());
    }

    /// What the peer has sent since this was last asked.
    pub fn take_sent(&self, peer: PeerNo) -> Sent {
        self.shard(peer).lock().homes.get_mut(&peer).map(|home| take(&mut home.sent)).unwrap_or_default()
    }

    /// What the rest of the peer's home has had of the line since this was last asked.
    pub fn take_household(&self, peer: PeerNo) -> Household {
        let homes = &mut self.shard(peer).lock().homes;
        homes.get_mut(&peer).map(|home| home.link.take_household(self.exchange.clock.now())).unwrap_or_default()
    }

    /// What has befallen this machine, up to now and since this was last asked.
    pub fn take_outages(&self) -> Vec<(Time, Option<Outage>)> {
        let Some(watch) = &mut self.shards[0].lock().watch else { return Vec::new() };
        watch.run(self.exchange.clock.now());
        take(&mut watch.news)
    }

    /// The other machines from which nothing has come since then.
    pub fn silent_since(&self, since: Time) -> Vec<u32> {
        let Some(watch) = &self.shards[0].lock().watch else { return Vec::new() };
        let others = (0..self.plan().machines()).filter(|machine| *machine != self.plan().machine);
        others.filter(|machine| watch.heard[*machine as usize] < since).collect()
    }

    /// Since it was last asked.
    pub fn take_fidelity(&self) -> Fidelity {
        let mut all = Fidelity { lateness_us: crate::histogram(), dropped: self.exchange.trunk.take_overflowed() };
        for shard in self.shards.iter() {
            let mut shard = shard.lock();
            all.lateness_us += &shard.lateness_us;
            all.dropped += take(&mut shard.refused) + shard.socket.take_overflowed();
            shard.lateness_us.reset();
        }
        all
    }

    fn shard(&self, peer: PeerNo) -> &Mutex<Shard> {
        &self.shards[self.plan().shard(peer)]
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Serves every shard that no other thread is at. The first thread always runs. Each calls its `helper` when it falls behind, and
/// a helper rests again as soon as it keeps up.
fn carry(shards: &[Mutex<Shard>], is_helper: bool, helper: Option<Thread>, stop: &AtomicBool) {
    load::wake_promptly();
    // With fifty busy peers to a core it would get a sixth of one, and lose half their packets. No real network does that.
    load::run_first();
    let mut inbox = Inbox::new();
    while !stop.load(Ordering::Relaxed) {
        let next = Instant::now() + ROUND_EVERY;
        for mut shard in shards.iter().filter_map(Mutex::try_lock) {
            if let Some(helper) = helper.as_ref().filter(|_| Instant::now() > next) {
                helper.unpark();
            }
            shard.round(&mut inbox);
        }
        match next.checked_duration_since(Instant::now()) {
            Some(_) if is_helper => thread::park(),
            Some(idle) => thread::sleep(idle),
            None => helper.iter().for_each(Thread::unpark),
        }
    }
}
