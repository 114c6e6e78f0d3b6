//! Sets a run up, and takes it down again.

use std::io::PipeReader;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use judge::{Judge, Life, Machine};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stage::scenario::Start;
use stage::{Conditions, PeerNo, Population, judging};
use wire::Time;

use crate::ask::Inquiry;
use crate::conductor::Conductor;
use crate::machine::{Computer, Places, Scratch, load};
use crate::net::{Network, Plan, Ports};
use crate::seat::{PeerLog, Seat, Venue, command, launch};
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
    let doors = population.doors().count();
    ensure!(doors <= Plan::MAX_DOORS, "a live run has addresses for {} doors, not {doors}; use `sim`", Plan::MAX_DOORS);
    let upgrades = scenario.events.iter().any(|event| matches!(event.kind, stage::scenario::Kind::Upgrade { .. }));
    for binary in [&options.binary].into_iter().chain(upgrades.then_some(&options.next_binary)) {
        ensure!(binary.is_file(), "there is no {}. Build it with `cargo build --release`", binary.display());
    }
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;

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
    // Only now, since a lab that is started twice must not touch the other's folders.
    let name = options.lasting_name();
    let scratch = name
        .as_ref()
        .map_or_else(|| Scratch::new(&options.data_dir), |name| Scratch::lasting(&options.data_dir, name))?;
    let transcript = name.map(|name| options.out.join(format!("transcript-{name}.bin")));
    let is_back = transcript.as_ref().is_some_and(|path| path.exists());
    let inquiries = sow(population, &ports.plan, (!is_back).then_some(&scratch), &mut judge)?;
    let (transcript, past) = transcript.map(|path| judge.transcribe(&path)).transpose()?.unzip();

    load::make_headroom();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.players)
        .thread_name("players")
        .on_thread_start(load::wake_promptly)
        .enable_all()
        .build()?;
    let (gate, latch) = std::io::pipe()?;
    let held = if is_back { Vec::new() } else { hold_first_peers(population, &ports.plan, &scratch, options, &gate)? };
    let ready_s = began.elapsed().as_secs_f64();
    let clock = options.start_at.map_or(Clock::starting_at(Instant::now()), Clock::starting_on);
    ensure!(
        is_back || options.start_at.is_none() || clock.now() == Time(0),
        "this machine took {ready_s:.0} s, and was not ready by --start-at; give all of them a later one"
    );
    clock.sleep_until(Time(0));

    let venue = Arc::new(Venue {
        population: population.clone(),
        clock,
        network: Network::start(ports, population, clock),
        runtime: runtime.handle().clone(),
        binary: options.binary.clone(),
        next_binary: options.next_binary.clone(),
        upgraded: Default::default(),
        log: PeerLog::open(&options.peer_log(), is_back)?,
        transcript,
        seats: Default::default(),
    });
    for (peer, computer, output) in held {
        let seat = Seat::new(&venue, peer, computer)?;
        seat.welcome(&venue, output)?;
        venue.seats.write().insert(peer, seat);
    }
    drop(latch);

    let mut conductor = Conductor::new(&venue, &scratch, judge);
    if !is_back {
        conductor.seat_first_visitors()?;
    }
    let machine = match past.filter(|_| is_back) {
        // The others have audited its cells. What its players were told is all that it can add.
        Some(past) if clock.now() >= scenario.ends_at() => {
            conductor.deaths = past.deaths;
            Ok(Machine::default())
        }
        past => past
            .map_or(Ok(()), |past| conductor.rejoin(past))
            .and_then(|()| show::perform(&venue, &mut conductor, inquiries, progress)),
    };
    // Tasks hold the venue too, so the seats must be emptied by hand.
    let seats = std::mem::take(&mut *venue.seats.write());
    seats.values().for_each(|seat| seat.strike(Life::Stopped));
    seats.values().for_each(|seat| seat.await_end());
    let mut machine = Machine { wall_s: began.elapsed().as_secs_f64(), ..machine? };
    machine.lab.extend([("peers_died".into(), conductor.deaths.len() as f64), ("ready_s".into(), ready_s)]);
    let Conductor { judge, deaths, .. } = conductor;
    Ok(Ending { judge, at: venue.clock.now(), machine, deaths, _scratch: scratch })
}

/// Tells the judge of the starting world, and writes it unless an earlier lab has. Gives what there is to audit, if that is known.
fn sow(
    population: &Population,
    plan: &Plan,
    into: Option<&Scratch>,
    judge: &mut Judge,
) -> Result<Option<Vec<Inquiry>>> {
    let under = into.map(|scratch| &*scratch.disk);
    if population.scenario().world.start == Start::Founded {
        return under.map_or(Ok(()), |under| seed::check_room(population, plan, under, 0)).map(|()| None);
    }
    let world = seed::plan_world(population, plan, under)?;
    into.map_or(Ok(()), |scratch| seed::write_world(&world, population, plan, scratch))?;
    judging::seeded(&world).for_each(|seeded| judge.observe(Time(0), seeded));
    Ok(Some(ask::of_seeded(&world, population.scenario().seed, plan)))
}

/// Starts a seeded world's peers, which wait for the end of `gate`, and returns when all are ready.
fn hold_first_peers(
    population: &Population,
    plan: &Plan,
    scratch: &Scratch,
    options: &Options,
    gate: &PipeReader,
) -> Result<Vec<(PeerNo, Computer, PipeReader)>> {
    let mut held = Vec::new();
    for peer in population.seeded().filter(|peer| plan.is_here(*peer) && !population.is_visitor(*peer)) {
        let places = Places::of(scratch, peer);
        if population.scenario().needs_old_disks() {
            places.back_up().with_context(|| format!("cannot keep a copy of {peer}'s folder"))?;
        }
        let mut computer = Computer::new(places, &Conditions::sound(&population.traits(peer)))?;
        let command = command(&options.binary, None, population, plan, peer);
        let output = launch(&mut computer, command, gate.try_clone()?.into())?;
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
    Ok(held)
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
