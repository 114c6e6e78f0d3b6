//! Watches a scenario through one peer's overview, and prints each new count beside what the lab knows. Halfway through,
//! three cells lose their majority.
//!
//!     cargo run -p driftmoor-sim --example overview -- scenarios/worldwide.toml PEERS SECONDS SEED

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use api::{Reply, Request};
use driftmoor_sim::{Options, Sim, Verdict};
use stage::scenario::DiskFate;
use stage::{Overrides, Scenario, judging};
use wire::{CellId, Time};

/// As the atlas does.
const ASK_EVERY: Duration = Duration::from_secs(10);
const MINUTE: Duration = Duration::from_secs(60);

static MESSAGES: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, peers, seconds, seed] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a scenario, and the peers, seconds and seed".into());
    };
    let (peers, seed) = (Some(peers.parse()?), Some(seed.parse()?));
    let overrides = Overrides { peers, seed, duration: None, cell_kb: Some(10.0) };
    let half = Duration::from_secs(seconds.parse()?) / 2;
    let mut scenario = Scenario::parse(&std::fs::read_to_string(file)?, overrides)?;
    (scenario.warmup.0, scenario.duration.0) = (half, half);
    let setup = judging::setup(&scenario, "overview", judge::Mode::Sim, String::new());
    let mut sim = Sim::new(&scenario, setup, Options { model_quic: Some(true), ..Options::default() })?;
    sim.intercept(|_, _, _, packet| {
        if peer::hostile::is_of_an_overview(&packet.head) {
            MESSAGES.fetch_add(1, Relaxed);
            BYTES.fetch_add(packet.head.len() as u64, Relaxed);
        }
        Verdict::Pass
    });

    sim.run_for(MINUTE / 2);
    watch(&mut sim, Time(0) + half);
    for (cell, lost) in [(100, 5), (200, 6), (300, 8)] {
        sim.voters(CellId(cell)).into_iter().take(lost).for_each(|voter| sim.crash(voter, DiskFate::Kept));
    }
    println!("{:.0?}: the voters crash", sim.now() - Time(0));
    watch(&mut sim, Time(0) + 2 * half);
    let report = sim.finish()?;
    for figure in ["seen_ms", "cross_ms", "join_ms", "packets_per_s"] {
        println!("The lab's {figure}, in the second half: {}", report.json()[figure]);
    }
    Ok(())
}

fn watch(sim: &mut Sim, until: Time) {
    while sim.now() < until {
        let watcher = sim.peers().find(|it| sim.is_running(*it) && sim.is_in_play(*it)).expect("somebody plays");
        let asked = sim.now();
        sim.listen_to(watcher);
        let reply = sim.ask(watcher, |tag| Request::Overview { tag, within_ms: None });
        if let (Reply::Overview { overview: seen, .. }, messages @ 1..) = (reply, MESSAGES.swap(0, Relaxed)) {
            let (at, took, bytes) = (asked - Time(0), sim.now() - asked, BYTES.swap(0, Relaxed));
            let online = Vec::from_iter(sim.peers().filter_map(|it| sim.peer(it)).map(peer::Peer::usage));
            let playing = sim.peers().filter(|it| sim.is_running(*it) && sim.is_in_play(*it)).count();
            let cells = sim.population().world().cells;
            let judge = sim.judge();
            let frozen = Vec::from_iter((0..cells).map(CellId).filter(|cell| judge.is_frozen(*cell)));
            let agreed = frozen.iter().filter(|cell| seen.frozen.cells.contains(cell)).count();
            let busiest = seen.busiest.first().map(|it| (it.players, judge.players_in(it.cell).len()));
            let sent = online.iter().fold((0, 0), |sum, it| (sum.0 + it.datagrams_sent, sum.1 + it.bytes_sent));
            println!("{at:.0?}: took {took:.1?}, {messages} messages and {bytes} bytes, coverage {:.3}", seen.coverage);
            println!("  peers {} of {}, playing {} of {playing}", seen.peers, online.len(), seen.playing);
            println!("  working {} of {}, busiest {busiest:?}", seen.working, cells as usize - frozen.len());
            println!("  frozen {} of {}, {agreed} the same", seen.frozen.count, frozen.len());
            println!("  endangered {}, stalled {}, {:?}", seen.endangered.count, seen.stalled, seen.refusals);
            println!("  actions {:?}\n  crossings {:?}\n  joins {:?}", seen.actions, seen.crossings, seen.joins);
            println!("  those online have sent {} packets and {} bytes in all", sent.0, sent.1);
        }
        sim.run_for(ASK_EVERY);
    }
}
