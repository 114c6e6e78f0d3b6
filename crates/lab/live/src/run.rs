//! Sets a run up, and takes it down again.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use judge::{Judge, Life, Machine};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stage::scenario::Start;
use stage::{Conditions, Population, judging};
use tokio::runtime::Runtime;
use wire::Time;

use crate::conductor::Conductor;
use crate::machine::{Computer, Places, Scratch, load};
use crate::net::{Network, Plan, Ports};
use crate::seat::{PeerLog, Seat, Venue, launch};
use crate::{Clock, Ending, Options, ask, machines, seed, show};

/// A process loads the shim before it does anything else, so this is only for a machine on its knees.
const LOADING_TIME: Duration = Duration::from_secs(60);
/// Waking a peer makes a datagram cost about 20 µs in a virtual machine, and peers that repair cells send in bursts.
const PEERS_A_SHARD: usize = 30;
/// One thread plays for this many, with most of a core to spare.
const PLAYERS_A_THREAD: usize = 100;
/// Neither kind of thread gets more than one core in this many.
const CORES_A_THREAD: usize = 3;

/// How many threads carry packets, and how many play.
#[derive(Debug, PartialEq, Eq)]
struct Threads {
    shards: usize,
    players: usize,
}

impl Threads {
    /// Enough for the most peers that this machine will ever run at once.
    fn of(population: &Population, plan: &Plan, cores: usize) -> Self {
        let peers = seed::most_processes(population, plan);
        let threads = |peers_each| peers.div_ceil(peers_each).clamp(1, cores.div_ceil(CORES_A_THREAD));
        Self { shards: threads(PEERS_A_SHARD), players: threads(PLAYERS_A_THREAD) }
    }
}

/// Runs this machine's share of the scenario, and tells `progress` how far it is about once a second.
///
/// Peers die with the thread that calls this.
pub fn run(population: &Population, mut judge: Judge, options: &Options, progress: impl FnMut(Time)) -> Result<Ending> {
    let (scenario, began) = (population.scenario(), Instant::now());
    ensure!(
        (options.machine as usize) < options.hosts.len(),
        "--machine counts from 0, so it must be below the number of --hosts"
    );
    if options.hosts.len() > 1 {
        machines::check(scenario)?;
    }
    let lies = scenario.events.iter().any(|event| matches!(event.kind, stage::scenario::Kind::Lie { .. }));
    ensure!(!lies, "the real program cannot lie, so the event `lie` needs `sim`");
    let upgrades = scenario.events.iter().any(|event| matches!(event.kind, stage::scenario::Kind::Upgrade { .. }));
    for binary in [&options.binary].into_iter().chain(upgrades.then_some(&options.next_binary)) {
        ensure!(binary.is_file(), "there is no {}. Build it with `cargo build --release`", binary.display());
    }
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;

    let scratch = Scratch::new(&options.data_dir)?;
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let plan = Plan {
        port: options.port,
        hosts: options.hosts.clone(),
        machine: options.machine,
        shards: 1,
        addresses: population.addresses().clone(),
    };
    let threads = Threads::of(population, &plan, cores);
    let ports = Ports::claim(Plan { shards: threads.shards, ..plan })?;
    let inquiries = match scenario.world.start {
        Start::Seeded => {
            let world = seed::plan_world(population, &ports.plan, &scratch.disk)?;
            seed::write_world(&world, population, &ports.plan, &scratch)?;
            judging::seeded(&world).for_each(|seeded| judge.observe(Time(0), seeded));
            Some(ask::of_seeded(&world, scenario.seed, &ports.plan))
        }
        Start::Founded => {
            seed::check_room(population, &ports.plan, &scratch.disk, 0)?;
            None
        }
    };

    load::make_headroom();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.players)
        .thread_name("players")
        .on_thread_start(load::wake_promptly)
        .enable_all()
        .build()?;
    let venue = open_venue(population, ports, &scratch, &runtime, options)?;
    let mut conductor = Conductor::new(&venue, &scratch, judge);
    let machine = show::perform(&venue, &mut conductor, inquiries, progress);
    // Tasks hold the venue too, so the seats must be emptied by hand.
    let seats = std::mem::take(&mut *venue.seats.write());
    seats.values().for_each(|seat| seat.strike(Life::Stopped));
    let machine = Machine { wall_s: began.elapsed().as_secs_f64(), ..machine? };
    Ok(Ending { judge: conductor.judge, at: venue.clock.now(), machine, deaths: conductor.deaths })
}

/// Starts a seeded world's peers, holds them until all are ready, and lets them go as the clock starts.
fn open_venue(
    population: &Population,
    ports: Ports,
    scratch: &Scratch,
    runtime: &Runtime,
    options: &Options,
) -> Result<Arc<Venue>> {
    let (gate, latch) = std::io::pipe()?;
    let mut held = Vec::new();
    for peer in population.seeded().filter(|peer| ports.plan.is_here(*peer)) {
        let places = Places::of(scratch, peer);
        if population.scenario().needs_old_disks() {
            places.back_up().with_context(|| format!("cannot keep a copy of {peer}'s folder"))?;
        }
        let mut computer = Computer::new(places, &Conditions::sound(&population.traits(peer)))?;
        let output =
            launch(&mut computer, &options.binary, None, population.is_always_on(peer), gate.try_clone()?.into())?;
        held.push((peer, computer, output));
    }
    let launched = Instant::now();
    while !held.iter().all(|(_, computer, _)| computer.has_loaded_shim()) {
        ensure!(
            launched.elapsed() < LOADING_TIME,
            "the peers did not load the lab's shim. They must be linked dynamically, and --data-dir must allow programs"
        );
        thread::sleep(Duration::from_millis(10));
    }
    let early = options.start_at.map_or(Ok(Duration::ZERO), |start_at| start_at.duration_since(SystemTime::now()));
    let early = early.context("this machine was not ready by --start-at; give all of them a later one")?;
    let clock = Clock::starting_at(Instant::now() + early);
    clock.sleep_until(Time(0));

    let venue = Arc::new(Venue {
        population: population.clone(),
        clock,
        network: Network::start(ports, population, clock),
        runtime: runtime.handle().clone(),
        binary: options.binary.clone(),
        next_binary: options.next_binary.clone(),
        upgraded: Default::default(),
        log: PeerLog::create(&options.peer_log())?,
        seats: Default::default(),
    });
    for (peer, computer, output) in held {
        let seat = Seat::new(&venue, peer, computer);
        seat.welcome(&venue, output)?;
        venue.seats.write().insert(peer, seat);
    }
    drop(latch);
    Ok(venue)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use stage::{Overrides, Scenario};

    use super::*;

    #[test]
    fn a_world_that_starts_small_gets_threads_for_all_who_will_log_in() {
        let text = "peers.online = 20\nchurn.median_session = 'never'\n[[event]]\nkind = 'login'\nshare = 44";
        let population = Population::new(&Scenario::parse(text, Overrides::default()).unwrap());
        let plan = |machines| Plan {
            port: 1,
            hosts: vec![Ipv4Addr::LOCALHOST; machines],
            machine: 0,
            shards: 1,
            addresses: Default::default(),
        };
        assert_eq!(Threads::of(&population, &plan(1), 32), Threads { shards: 11, players: 9 });
        assert_eq!(Threads::of(&population, &plan(3), 32), Threads { shards: 10, players: 3 });
    }
}
