//! Counts what the mean peer sends in each fifth of a scenario's timed part, by the kind of message.
//!
//!     cargo run -p driftmoor-sim --example census -- SCENARIO SEED

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use driftmoor_sim::{Options, Sim, Verdict};
use stage::{Overrides, PeerNo, Scenario, judging};

const STEPS: u32 = 5;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Messages and their bytes, in each step.
type Counts = BTreeMap<String, BTreeMap<u128, (u64, u64)>>;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, seed] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a scenario and a seed".into());
    };
    let overrides = Overrides { seed: Some(seed.parse()?), ..Overrides::default() };
    let scenario = Scenario::parse(&std::fs::read_to_string(file)?, overrides)?;
    let setup = judging::setup(&scenario, "census", judge::Mode::Sim, String::new());
    let mut sim = Sim::new(&scenario, setup, Options { model_quic: Some(true), ..Options::default() })?;
    let (start, step) = (scenario.timed_from(), scenario.duration.0 / STEPS);
    sim.run_to(start);

    let counts = Arc::new(Mutex::new(Counts::new()));
    let counting = counts.clone();
    sim.intercept(move |now, _, _, packet| {
        let kind = match packet.head.split_first() {
            Some((0, message)) => peer::hostile::kinds_of(message).and_then(|(mut kinds, _)| kinds.pop()),
            frame => frame.map(|(number, _)| format!("frame {number}")),
        };
        let mut counts = counting.lock().expect("no panic");
        let count = counts.entry(kind.unwrap_or_default()).or_default();
        let count = count.entry((now - start).as_millis() / step.as_millis()).or_default();
        *count = (count.0 + 1, count.1 + packet.size() as u64);
        Verdict::Pass
    });

    let mut steps = Vec::new();
    for _ in 0..STEPS {
        let before = sent(&sim);
        sim.run_for(step);
        let both = Vec::from_iter(sent(&sim).into_iter().filter_map(|(peer, now)| Some((*before.get(&peer)?, now))));
        let peer_seconds = both.len() as f64 * step.as_secs_f64();
        let rate = |n: usize| both.iter().map(|(then, now)| now[n].saturating_sub(then[n])).sum::<u64>() as f64;
        steps.push((peer_seconds, [0, 1, 2].map(|n| rate(n) / peer_seconds)));
    }
    println!("For each peer and second: how many, and their KB.");
    let row = |name: &str, cells: Vec<(f64, f64)>| {
        let cells = cells.iter().map(|(count, bytes)| format!("{count:7.1} {:6.1} |", bytes / 1e3));
        println!("{name:28}{}", String::from_iter(cells));
    };
    row("datagrams", steps.iter().map(|(_, rates)| (rates[0], rates[1])).collect());
    row("dials", steps.iter().map(|(_, rates)| (rates[2], 0.0)).collect());
    for (kind, counts) in counts.lock().expect("no panic").iter() {
        let cells = Vec::from_iter((0..).zip(&steps).map(|(number, (peer_seconds, _))| {
            let (count, bytes) = counts.get(&number).copied().unwrap_or_default();
            (count as f64 / peer_seconds, bytes as f64 / peer_seconds)
        }));
        if cells.iter().any(|&(count, bytes)| count >= 0.3 || bytes >= 300.0) {
            row(kind, cells);
        }
    }
    sim.play(|_| {});
    println!("{}", sim.finish()?.summary());
    Ok(())
}

/// Each running peer's datagrams, bytes and dials so far.
fn sent(sim: &Sim) -> BTreeMap<PeerNo, [u64; 3]> {
    let usages = sim.peers().filter_map(|peer| Some((peer, sim.peer(peer)?.usage())));
    usages.map(|(peer, it)| (peer, [it.datagrams_sent, it.bytes_sent, it.dials])).collect()
}
