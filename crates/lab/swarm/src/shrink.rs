//! Makes a failing scenario as small as it will go.

use std::ops::ControlFlow;
use std::sync::OnceLock;

use stage::Scenario;
use stage::scenario::{Amount, Invites, Network, Peers, Session, Span, Start};
use wire::Planted;

use crate::{Failure, on_all_cores, trial};

/// Any change shifts the timing of all that follows, so a simpler scenario gets this many seeds to fail on.
const SEEDS: u64 = 8;

/// Simplifies the scenario for as long as it `fails` in the same way.
pub fn shrink(scenario: &Scenario, failure: &Failure, planted: Planted) -> (Scenario, Failure) {
    let name = failure.name();
    let fails = |scenario: &Scenario| trial(scenario, planted).failure.filter(|failure| failure.name() == name);
    shrink_by(scenario.clone(), failure.clone(), fails)
}

fn shrink_by<F: Send + Sync>(
    scenario: Scenario,
    failure: F,
    fails: impl Fn(&Scenario) -> Option<F> + Sync,
) -> (Scenario, F) {
    let mut smallest = (scenario, failure);
    loop {
        let (simpler, found) = (simpler(&smallest.0), OnceLock::new());
        let reseeded = |n| simpler.iter().map(move |s: &Scenario| Scenario { seed: s.seed + n, ..s.clone() });
        on_all_cores((0..SEEDS).flat_map(reseeded), |candidate| match fails(&candidate) {
            Some(failure) => {
                found.get_or_init(|| (candidate, failure));
                ControlFlow::Break(())
            }
            None => ControlFlow::Continue(()),
        });
        match found.into_inner() {
            Some(smaller) => smallest = smaller,
            None => return smallest,
        }
    }
}

/// Every scenario that is one step simpler, the largest steps first.
fn simpler(scenario: &Scenario) -> Vec<Scenario> {
    let mut all = Vec::new();
    let mut offer = |change: &dyn Fn(&mut Scenario)| {
        let mut changed = scenario.clone();
        change(&mut changed);
        if changed != *scenario && changed.check().is_ok() {
            all.push(changed);
        }
    };
    let events = 0..scenario.events.len();
    events.clone().for_each(|n| offer(&|s| drop(s.events.remove(n))));
    offer(&|s| s.churn.median_session = Session::Endless);
    offer(&|s| s.world.start = Start::Seeded);
    offer(&|s| s.peers.invites = Invites::Spread);
    offer(&|s| s.peers.turned_away = 0);
    offer(&|s| s.week.iter_mut().for_each(|week| (week.emptied, week.restored) = (0.0, 0.0)));
    events.clone().for_each(|n| offer(&|s| s.events[n].every = None));
    offer(&|s| s.duration = Span::secs((s.duration.0.as_secs() * 2 / 3).max(5)));
    offer(&|s| s.network = Network::default());
    offer(&|s| s.peers = Peers { online: s.peers.online, ..Peers::default() });
    offer(&|s| s.peers.online = (s.peers.online * 3 / 4).max(9).min(s.peers.online));
    offer(&|s| s.world.cells_per_peer /= if s.cells() > 2 { 2.0 } else { 1.0 });
    offer(&|s| s.players.actions_per_s = s.players.actions_per_s.min(0.2));
    offer(&|s| s.players.mix.cross = 0.0);
    events
        .for_each(|n| offer(&|s| s.events[n].kind.who_mut().into_iter().for_each(|who| who.amount = Amount::Count(1))));
    all
}

#[cfg(test)]
mod tests {
    use stage::scenario::Kind;

    use super::*;
    use crate::draw;

    #[test]
    fn a_scenario_shrinks_to_the_one_event_that_its_failure_needs() {
        let fails =
            |scenario: &Scenario| scenario.events.iter().any(|e| matches!(e.kind, Kind::Pause { .. })).then_some(());
        let (shrunk, ()) = shrink_by((0..).map(draw).find(|s| fails(s).is_some()).unwrap(), (), fails);
        assert_eq!((shrunk.events.len(), shrunk.peers.online, shrunk.duration), (1, 9, Span::secs(5)));
    }
}
