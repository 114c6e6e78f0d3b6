//! A seed repeats exactly, whatever the number of threads.

use driftmoor_sim::{Options, Sim};
use judge::Mode;
use stage::{Overrides, Scenario, judging};

/// Large and busy enough for its windows to be shared among threads, and with every kind of event.
const BUSY: &str = r#"
warmup = "1s"
duration = "6s"
settle = "3s"
peers = { online = 200, nat = [[0.9, "open"], [0.05, "cone"], [0.05, "symmetric"]] }
world = { cells_per_peer = 1, cell_kb = 100 }
churn = { median_session = "2m", returning = 0.5, min_offline = "0s" }
players.actions_per_s = 2
event = [
    { kind = "crowd", players = 30, over = "1s", host_uplink_mbit = 2 },
    { kind = "crash", who = { of = "hosts", cell = "crowd", count = 2 }, at = "2s", for = "1s", disk = "corrupt" },
    { kind = "pause", who = { of = "coordinators", share = 0.1 }, at = "1s", for = "1s" },
    { kind = "partition", who = { of = "region:home", share = 0.2 }, at = "2s", for = "2s", links = 0.5 },
    { kind = "flaky", who = { of = "followers", share = 0.5 }, links = 0.1 },
    { kind = "degrade", who.share = 0.2, loss = 0.05, duplicate = 0.05, reorder = 0.1, delay_ms = 20 },
    { kind = "upload", who.share = 0.1, at = "1s", for = "3s" },
    { kind = "stall", who.share = 0.1, for = "200ms", every = "1s" },
    { kind = "disk_full", who = { of = "oldest", count = 3 }, for = "1s", every = "2s" },
    { kind = "clock", who.count = 10, offset = "-1m", rate = 1.1 },
    { kind = "scatter", who.count = 5, at = "1s", over = "3s", for = "2s" },
    { kind = "logoff", who.count = 5, over = "3s" },
    { kind = "login", share = 0.05, over = "3s" },
]
"#;

fn digest(seed: u64, threads: usize, model_quic: bool) -> String {
    let scenario = Scenario::parse(BUSY, Overrides { seed: Some(seed), ..Overrides::default() }).unwrap();
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
        let setup = judging::setup(&scenario, "busy", Mode::Sim, String::new());
        let mut sim =
            Sim::new(&scenario, setup, Options { model_quic: Some(model_quic), ..Options::default() }).unwrap();
        sim.play(|_| {});
        let report = sim.finish().unwrap();
        assert!(report.figure("actions.saved").unwrap() > 500.0, "{}", report.summary());
        report.json()["run"]["digest"].to_string()
    })
}

/// TLS draws fresh random bytes in each of these runs, so this also shows that nothing depends on them.
#[test]
fn one_seed_gives_one_history_on_any_number_of_threads_and_another_seed_another() {
    let alone = digest(1, 1, false);
    assert_eq!([digest(1, 2, false), digest(1, 5, false)], [alone.clone(), alone.clone()]);
    assert_ne!(digest(2, 2, false), alone);
}

#[test]
fn so_it_does_where_quic_is_modelled() {
    assert_eq!(digest(1, 1, true), digest(1, 3, true));
}
