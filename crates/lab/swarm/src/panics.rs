//! The `panic` events: for a while some peers run a program whose rules panic, and are then restarted with a mended one.
//!
//! Such a panic is [planted](wire::Planted), so an optimized build has none.

use std::time::Duration;

use sim::Sim;
use stage::scenario::{DiskFate, Kind};
use stage::{PeerNo, Scenario};
use wire::{Bug, Time};

use crate::agenda::Agenda;

pub(crate) struct Panics {
    agenda: Agenda,
    /// The end of the faults.
    last_mend: Time,
    mends: Vec<(PeerNo, Time)>,
}

impl Panics {
    pub fn of(scenario: &Scenario) -> Self {
        let last_mend = scenario.timed_from() + scenario.duration.0;
        Self { agenda: Agenda::of(scenario, Kind::Panic), last_mend, mends: Vec::new() }
    }

    pub fn act(&mut self, sim: &mut Sim) {
        let now = sim.now();
        while let Some(mut dice) = self.agenda.due(now) {
            let share = [0.2, 0.5, 1.0][dice.usize(..3)];
            for peer in Vec::from_iter(sim.peers().filter(|it| sim.is_running(*it) && dice.f64() < share)) {
                sim.tamper(peer, |it| it.plant(it.planted().and(Bug::PanicInRules)));
                self.mends.push((peer, self.last_mend.min(now + Duration::from_millis(dice.u64(2_000..40_000)))));
            }
        }
        // Any other restart has brought the mended program too.
        self.mends.retain(|&(peer, _)| sim.peer(peer).is_some_and(|it| it.planted().has(Bug::PanicInRules)));
        let stays = |peer| sim.is_running(peer) && sim.peer(peer).is_some_and(|it| !it.is_leaving());
        for (peer, _) in Vec::from_iter(self.mends.extract_if(.., |&mut (peer, at)| at <= now && stays(peer))) {
            sim.crash(peer, DiskFate::Kept);
            sim.restart(peer);
        }
    }
}
