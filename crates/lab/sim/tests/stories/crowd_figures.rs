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
    let scenario = Scenario::parse(&format!("{WORLD}{keys}"), Overrides::default()).unwrap();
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
