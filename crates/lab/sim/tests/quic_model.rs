//! A whole world gives the same figures on the model of QUIC as on the real one. The model's own tests compare the two
//! more closely, on one connection.

use driftmoor_sim::{Options, Sim};
use judge::{Mode, Report};
use rayon::prelude::*;
use stage::{Overrides, Scenario, judging};

/// With all that a connection must cope with: loss, jitter, routers, forwarders, and copies.
const ROUGH: &str = r#"
warmup = "15s"
duration = "40s"
settle = "15s"
peers = { online = 60, nat = [[0.5, "open"], [0.4, "cone"], [0.1, "symmetric"]] }
world = { cells_per_peer = 2, cell_kb = 500 }
network = { loss = 0.02, jitter_ms = 5 }
churn.median_session = "1000h"
players.actions_per_s = 2
event = [{ kind = "crash", who.count = 2, at = "5s" }]
"#;

/// Each figure, and the share by which it may differ. The two runs lose different packets, so they differ as two seeds do.
const BOUNDS: [(&str, f64); 8] = [
    ("actions.saved", 0.05),
    ("seen_ms.p50", 0.08),
    ("seen_ms.mean", 0.08),
    ("ack_ms.p99", 0.25),
    ("cross_ms.p50", 0.15),
    ("repair_s.p50", 0.20),
    ("packets_per_s.mean", 0.10),
    ("uplink_share.mean", 0.15),
];
/// For the mean repair of all seeds, and of each. A run has some thirty, and a snapshot that is sent
/// again adds 8 s to one.
const REPAIR_BOUNDS: (f64, f64) = (0.10, 0.20);

fn play(seed: u64, model_quic: bool) -> Report {
    let scenario = Scenario::parse(&format!("seed = {seed}{ROUGH}"), Overrides::default()).unwrap();
    let setup = judging::setup(&scenario, "rough", Mode::Sim, String::new());
    let mut sim = Sim::new(&scenario, setup, Options { model_quic: Some(model_quic), ..Options::default() }).unwrap();
    sim.play(|_| {});
    sim.finish().unwrap()
}

#[test]
fn a_world_on_the_model_gives_the_figures_of_a_world_on_quinn() {
    let both = |seed| rayon::join(|| play(seed, false), || play(seed, true));
    let runs: Vec<_> = (1..=4).into_par_iter().map(both).collect();
    for (real, model) in &runs {
        assert!(real.violations().is_empty() && model.violations().is_empty());
        assert_eq!([real, model].map(|report| report.figure("lab.quic_modelled")), [Some(0.0), Some(1.0)]);
        for (name, bound) in BOUNDS {
            let [real, model] = [real, model].map(|report| report.figure(name).unwrap());
            assert!((model / real - 1.0).abs() <= bound, "{name}: {model}, and {real} with quinn");
        }
    }
    let repair = |report: &Report| report.figure("repair_s.mean").unwrap();
    let (real, model) =
        runs.iter().fold((0.0, 0.0), |sum, (real, model)| (sum.0 + repair(real), sum.1 + repair(model)));
    assert!((model / real - 1.0).abs() <= REPAIR_BOUNDS.0, "repairs: {model}, and {real} with quinn");
    for (real, model) in &runs {
        assert!((repair(model) / repair(real) - 1.0).abs() <= REPAIR_BOUNDS.1, "{:?}", [real, model].map(repair));
    }
}
