//! What the lab says of a crowd's coordinator, and of peers that have only part of a core.

use driftmoor_sim::{Options, Sim};
use judge::Report;
use stage::{Overrides, Scenario, judging};
use wire::Time;

use crate::telling::secs;

const WORLD: &str = "warmup = '10s'\nduration = '20s'\nsettle = '15s'\nworld = { cells_per_peer = 1, cell_kb = 20 }\n\
                     churn.median_session = 'never'\nplayers.actions_per_s = 0.5\n";
const CROWD: &str = "[[event]]\nat = '1s'\nkind = 'crowd'\nplayers = 45\nover = '4s'\nfor = '6s'\n";

fn world(keys: &str) -> Sim {
    world_of(&format!("{WORLD}{keys}"))
}

fn world_of(text: &str) -> Sim {
    let scenario = Scenario::parse(text, Overrides::default()).unwrap();
    let setup = judging::setup(&scenario, "story", judge::Mode::Sim, String::new());
    Sim::new(&scenario, setup, Options { model_quic: Some(true), ..Options::default() }).unwrap()
}

fn report(mut sim: Sim) -> Report {
    sim.play(|_| {});
    let report = sim.finish().unwrap();
    assert!(report.violations().is_empty(), "{}", report.summary());
    report
}

#[test]
fn a_crowds_coordinator_is_metered_and_its_players_all_sail_home_in_time() {
    let mut sim = world(&format!("peers.online = 50\n{CROWD}home_within = '4s'"));
    let cell = *sim.population().popularity().ranked().last().unwrap();
    let crowd = |sim: &Sim| sim.peers().filter(|&peer| sim.cell_of(peer) == Some(cell)).count();
    let sizes = [20, 23, 27].map(|second| {
        sim.run_to(Time(0) + secs(second));
        crowd(&sim)
    });
    assert!(sizes[0] >= 45 && (15..35).contains(&sizes[1]) && sizes[2] <= 3, "{sizes:?}");
    let report = report(sim);
    let figure = |name| report.figure(name).unwrap();
    assert!((40.0..=100.0).contains(&figure("crowd_host_sessions")), "{}", figure("crowd_host_sessions"));
    assert!(figure("handshakes_per_arrival") < 3.0);
    assert_eq!(figure("crossings_refused"), 0.0);
}

#[test]
fn an_arrival_from_among_strangers_costs_the_coordinator_little_more_than_its_own_handshake() {
    for routers in ["[[1, 'open']]", "[[0.25, 'open'], [0.6, 'cone'], [0.15, 'symmetric']]"] {
        let keys = format!(
            "warmup = '20s'\nduration = '12s'\nsettle = '5s'\nworld = {{ cells_per_peer = 0.5, cell_kb = 20 }}\n\
             churn.median_session = 'never'\nplayers.actions_per_s = 0.1\npeers = {{ online = 300, nat = {routers} }}\n\
             [[event]]\nat = '1s'\nkind = 'crowd'\nplayers = 80\nover = '4s'\nfor = '9s'\n"
        );
        let mut sim = world_of(&keys);
        let cell = *sim.population().popularity().ranked().last().unwrap();
        sim.run_to(Time(0) + secs(21));
        // The report's figure also counts a former coordinator that has become the standby, and calls every player for that.
        let mut handshakes = 0;
        for _ in 0..80 {
            let coordinator = sim.coordinator(cell);
            let begun =
                |sim: &Sim| coordinator.and_then(|it| sim.peer(it)).map_or(0, |it| it.usage().dials + it.usage().calls);
            let before = begun(&sim);
            sim.run_for(secs(1) / 10);
            handshakes += begun(&sim) - before;
        }
        let arrivals = sim.peers().filter(|&peer| sim.cell_of(peer) == Some(cell)).count() as u64;
        assert!(arrivals >= 80 && 2 * handshakes <= 3 * arrivals, "{routers}: {handshakes} for {arrivals}");
        assert_eq!(report(sim).figure("crossings_refused"), Some(0.0));
    }
}

#[test]
fn a_rush_of_strangers_on_hosts_with_thin_lines_brings_no_storm_of_dials() {
    let mut sim = world_of(
        "warmup = '15s'\nduration = '18s'\nsettle = '10s'\nworld = { cells_per_peer = 1, cell_kb = 200 }\n\
         churn.median_session = 'never'\nplayers.actions_per_s = 0.1\npeers.online = 400\n\
         [[event]]\nat = '2s'\nkind = 'crowd'\nplayers = 200\nover = '6s'\nfor = '10s'\nhost_uplink_mbit = 1\n",
    );
    let cell = *sim.population().popularity().ranked().last().unwrap();
    sim.run_to(Time(0) + secs(17));
    let hosts = sim.voters(cell);
    let calls = |sim: &Sim| hosts.iter().map(|&host| sim.peer(host).unwrap().usage().calls).sum::<u64>();
    let dials = |sim: &Sim| sim.peers().filter_map(|it| sim.peer(it)).map(|it| it.usage().dials).sum::<u64>();
    let before = (calls(&sim), dials(&sim));
    sim.run_to(Time(0) + secs(32));
    let (calls, dials) = (calls(&sim) - before.0, dials(&sim) - before.1);
    let arrivals = sim.peers().filter(|&peer| sim.cell_of(peer) == Some(cell)).count();
    assert!(arrivals >= 100, "the scene is not set: {arrivals} arrivals");
    assert!(calls < 700 && dials < 3300, "{calls} calls, {dials} dials");
    report(sim);
}

#[test]
fn a_peer_uses_no_more_than_its_share_of_a_core_and_its_player_waits() {
    let [ample, short] = [1.0, 0.003].map(|cores| {
        let mut sim = world(&format!("peers = {{ online = 20, cores = [[1, {cores}]] }}"));
        sim.run_to(sim.population().scenario().settles_at());
        let report = sim.finish().unwrap();
        ["cpu_percent.mean", "seen_ms.p50"].map(|name| report.figure(name).unwrap())
    });
    assert!(ample[0] > 0.4 && short[0] < 0.33, "{ample:?} and {short:?}");
    assert!(short[1] > 2.0 * ample[1], "{ample:?} and {short:?}");
}
