//! `driftmoor-lab`: stands in for 40,000 players, and checks every promise.

mod allocator;
mod drill;
mod durability;
mod gate;
mod live;
mod play;
mod swarm;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use judge::{Mode, Report};
use play::{Play, Progress};
use sim::{Options, Sim};

/// Runs with more peers than this are not recorded unless that is asked for: their facts take gigabytes.
const RECORDED_PEERS: u32 = 1000;
/// The same for the breakdown, which takes a sixth more memory. See journal/breakdown.md.
const TRACED_PEERS: u32 = 10_000;

/// Plays scenarios on Driftmoor, and checks every promise.
///
/// Exits with 0 if every promise and every [expect] line held, 1 if one did not, and 2 if the run could not be made.
#[derive(Parser)]
#[command(name = "driftmoor-lab", version)]
enum Command {
    /// Run a scenario in virtual time. A seed repeats exactly
    ///
    /// To see inside a run, set DRIFTMOOR_TRACE to a list such as peer=3,cell=17,log=debug,from=60,to=70.
    Sim {
        #[command(flatten)]
        play: Play,
        /// Threads to use. The result does not depend on it [default: one for each core]
        #[arg(long, value_name = "N")]
        threads: Option<usize>,
        /// Keep every fact in DIR, for `check` [default: true for up to 1,000 peers]
        #[arg(long, value_name = "BOOL")]
        record: Option<bool>,
        // Gains a check, not speed: it found all 1,674 cells of a world that grew and shrank. Off, since it takes a
        // lookup for each cell. Turn it on after a change to placement or the overlay. See journal/durability.md.
        /// At the end, ask a peer to find each cell through the overlay, and report `lab.cells_not_found`
        #[arg(long)]
        seek: bool,
        /// Run a light model in place of QUIC and TLS [default: true for over 4,000 peers]
        #[arg(long, value_name = "BOOL")]
        model_quic: Option<bool>,
        /// Sign with Ed25519, and not with a quick stand-in. A run with liars always does
        #[arg(long)]
        real_signatures: bool,
        /// Report where the actions' time went. The run itself is the same either way [default: true for up to 10,000 peers]
        #[arg(long, value_name = "BOOL")]
        breakdown: Option<bool>,
    },
    /// Run a scenario with one real `driftmoor` process for each peer, behind emulated home links
    Live(live::Live),
    /// Back a large world of real processes up under play, lose it, restore it, and measure each step
    Drill(drill::Drill),
    /// Try small worlds and faults drawn at random, and demand the promises and recovery of each
    Swarm(swarm::Swarm),
    /// Simulate every scenario at a small size. Fail on a violation, or on a line that has got worse since the last kept result
    Gate(gate::Gate),
    /// Estimate how many of 200,000 cells freeze in a year, and how many are lost, from reports of the evening, the storm and the night
    Durability(durability::Durability),
    /// Judge a recorded run again
    Check {
        /// The folder that the run was given as --out
        dir: PathBuf,
    },
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("driftmoor-lab: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Says whether everything held.
fn run(command: Command) -> anyhow::Result<bool> {
    let report = match command {
        Command::Sim { play, threads, record, seek, model_quic, real_signatures, breakdown } => {
            allocator::suit_to_large_worlds();
            rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build_global()?;
            simulate(&play, record, breakdown, Options { seek, model_quic, real_signatures, ..Options::default() })?
        }
        Command::Live(live) => return live.run(),
        Command::Drill(drill) => return drill.run(),
        Command::Swarm(swarm) => return swarm.run(),
        Command::Gate(gate) => return gate.run(),
        Command::Durability(durability) => return durability.run(),
        Command::Check { dir } => {
            let report = judge::check(&dir).with_context(|| format!("cannot check {}", dir.display()))?;
            // The parts of a run on many machines have no report until now.
            if !dir.join("report.json").exists() {
                report.write(&dir).with_context(|| format!("cannot write the report to {}", dir.display()))?;
            }
            report
        }
    };
    print!("{}", report.summary());
    Ok(report.passed())
}

fn simulate(play: &Play, record: Option<bool>, breakdown: Option<bool>, options: Options) -> anyhow::Result<Report> {
    let (scenario, setup) = play.prepare(Mode::Sim)?;
    let record = record.unwrap_or(scenario.peers.online <= RECORDED_PEERS).then(|| play.out.clone());
    let breakdown = breakdown.unwrap_or(scenario.peers.online <= TRACED_PEERS);
    let (progress, before) = (Progress::new(&scenario), ::live::Processors::read());
    let mut sim = Sim::new(&scenario, setup, Options { record, breakdown, ..options })?;
    sim.play(|now| progress.reach(now));
    let report = sim.finish_on(Some(::live::Processors::read().busy_since(before)))?;
    play.publish(&report)?;
    Ok(report)
}
