//! What would be lost if the always-on peer of a week died for good, looked at every ten seconds.
//!
//!     cargo run -p driftmoor-sim --example spare_dies -- FRIENDS SEEDS

use std::time::Duration;

use driftmoor_sim::{Options, Sim};
use stage::{Overrides, PeerNo, Scenario, judging};
use wire::CellId;

const WEEK: &str = include_str!("../../../../scenarios/own/week.toml");
const SPARE: PeerNo = PeerNo(0);

#[derive(Default)]
struct Moments {
    all: u32,
    /// Every cell has a majority without it.
    goes_on: u32,
    /// Some cell is on no other disk.
    cell_lost: u32,
    /// The events that no other disk knows to be committed.
    behind: Vec<u64>,
}

fn main() {
    let number = |at| std::env::args().nth(at).and_then(|text| text.parse().ok()).expect("give FRIENDS and SEEDS");
    let (friends, seeds): (u32, u32) = (number(1), number(2));
    let (mut playing, mut idle) = (Moments::default(), Moments::default());
    for seed in 1..=seeds {
        let keys =
            format!("seed = {seed}\nduration = '35m'\npeers.online = {}\nplayers.actions_per_s = 0.3", friends + 1);
        let scenario = Scenario::parse(WEEK, Overrides::default()).unwrap().with(&keys, Overrides::default()).unwrap();
        let setup = judging::setup(&scenario, "week", judge::Mode::Sim, String::new());
        let mut sim = Sim::new(&scenario, setup, Options::default()).unwrap();
        sim.run_to(scenario.timed_from());
        while sim.now() + Duration::from_secs(10) < scenario.settles_at() {
            sim.run_for(Duration::from_secs(10));
            if sim.players().any(|friend| sim.is_running(friend)) { &mut playing } else { &mut idle }.add(&sim);
        }
    }
    for (name, mut moments) in [("somebody online", playing), ("nobody online", idle)] {
        moments.behind.sort();
        let percent = |count| 100.0 * f64::from(count) / f64::from(moments.all);
        let at = |percentile: usize| moments.behind[(moments.behind.len() - 1) * percentile / 100];
        let (goes_on, lost) = (percent(moments.goes_on), percent(moments.cell_lost));
        println!(
            "{name}: goes on {goes_on:.0}%, a cell has no copy {lost:.0}%, events behind p50 {} p99 {}",
            at(50),
            at(99)
        );
    }
}

impl Moments {
    fn add(&mut self, sim: &Sim) {
        let world = sim.population().world();
        let cells = || (0..world.cells).map(CellId);
        let version = |peer, cell| judging::audit(world, &sim.shelf(peer, cell)).map(|(_, audit)| audit.version.0);
        let copies: Vec<_> = cells().map(|cell| sim.players().filter_map(|peer| version(peer, cell)).max()).collect();
        let goes_on = |cell| {
            let voters = sim.voters(cell);
            voters.iter().filter(|voter| **voter != SPARE && sim.is_running(**voter)).count() > voters.len() / 2
        };
        let behind =
            |(cell, copy): (_, &Option<u64>)| version(SPARE, cell).unwrap_or(0).saturating_sub(copy.unwrap_or(0));
        self.all += 1;
        self.goes_on += u32::from(cells().all(goes_on));
        self.cell_lost += u32::from(copies.contains(&None));
        self.behind.push(cells().zip(&copies).map(behind).sum());
    }
}
