//! The breakdown of `seen_ms`, in worlds where it is known beforehand where the time must go.

use driftmoor_sim::{Options, Sim};
use judge::{Mode, Report};
use stage::{Overrides, Scenario, judging};

/// Every trip takes 20 ms and every sync 5, and lines are so fast that nothing else takes any time.
const EVEN: &str = r#"
warmup = "10s"
duration = "20s"
settle = "12s"
peers = { online = 40, uplink_mbit = [[1, 100]], downlink_mbit = [[1, 100]], fsync_ms = [[1, 5]] }
network = { regions = [{ radius_ms = 0 }], last_mile_ms = [10, 10], jitter_ms = 0, loss = 0 }
world = { cells_per_peer = 1, cell_kb = 20 }
churn.median_session = "never"
players.mix = { say = 1 }
"#;

fn play(changes: &str, breakdown: bool) -> Report {
    let scenario = Scenario::parse(EVEN, Overrides::default()).unwrap().with(changes, Overrides::default()).unwrap();
    let setup = judging::setup(&scenario, "even", Mode::Sim, String::new());
    let mut sim = Sim::new(&scenario, setup, Options { breakdown, ..Options::default() }).unwrap();
    sim.play(|_| {});
    sim.finish().unwrap()
}

/// A run whose breakdown is checked against the judge's own figures.
struct Explained(Report);

impl Explained {
    fn of(changes: &str) -> Self {
        let run = Self(play(changes, true));
        let figure = |name: &str| run.0.figure(name).unwrap();
        let failed = figure("actions.refused") + figure("actions.unanswered");
        assert!((0.0..=failed).contains(&(figure("seen_ms.count") - figure("breakdown.count"))));
        for band in ["all", "p50", "p99", "slowest_percent"] {
            let total = figure(&format!("breakdown.total_ms.{band}"));
            run.expect(band, "", "", total - 0.05..total + 0.05);
        }
        run.expect("p50", "", "", figure("seen_ms.p50") * 0.97..figure("seen_ms.p50") * 1.03);
        run.expect("all", "", "untraced", 0.0..0.001);
        run
    }

    /// An empty `trip` or `cause` stands for all.
    fn ms(&self, band: &str, trip: &str, cause: &str) -> f64 {
        let parts = self.0.json()["breakdown"]["parts_ms"].as_array().unwrap().iter();
        let parts =
            parts.filter(|it| (trip.is_empty() || it["trip"] == trip) && (cause.is_empty() || it["cause"] == cause));
        parts.map(|part| part[band].as_f64().unwrap()).sum()
    }

    #[track_caller]
    fn expect(&self, band: &str, trip: &str, cause: &str, ms: std::ops::Range<f64>) {
        let sum = self.ms(band, trip, cause);
        assert!(ms.contains(&sum), "{band}: {trip} {cause} is {sum}, not {ms:?}\n{}", self.0.summary());
    }

    #[track_caller]
    fn lacks(&self, causes: &[&str]) {
        causes.iter().for_each(|cause| self.expect("all", "", cause, 0.0..0.001));
    }
}

#[test]
fn an_action_takes_three_trips_and_a_sync_and_watching_it_changes_nothing() {
    let run = Explained::of("");
    for trip in ["request", "replication", "acknowledgment"] {
        run.expect("p50", trip, "distance", 19.99..20.01);
    }
    run.expect("p50", "acknowledgment", "sync", 4.99..5.01);
    run.expect("p50", "", "", 65.0..65.5);
    run.lacks(&["jitter", "loss", "retry", "redirect", "forwarder", "longer_path", "handshake"]);
    let unwatched = play("", false);
    assert_eq!(unwatched.json()["run"]["digest"], run.0.json()["run"]["digest"]);
    assert!(unwatched.json()["breakdown"].is_null());
}

#[test]
fn a_slow_disk_costs_its_sync_and_the_rest_of_the_one_before() {
    let run = Explained::of("peers.fsync_ms = [[1, 80]]");
    run.expect("p50", "", "sync", 79.99..80.01);
    run.expect("p50", "", "disk_queue", 20.0..80.0);
    run.expect("slowest_percent", "", "disk_queue", 60.0..80.01);
}

#[test]
fn a_forwarder_costs_a_second_trip() {
    let run = Explained::of("peers.nat = [[0.3, 'open'], [0.7, 'symmetric']]");
    run.expect("p99", "", "distance", 59.99..60.01);
    run.expect("p99", "", "longer_path", 39.99..60.01);
    run.expect("p99", "", "forwarder", 0.01..3.0);
    run.lacks(&["jitter", "loss"]);
}

#[test]
fn lost_packets_show_in_the_slowest_and_not_in_the_median() {
    let run = Explained::of("network.loss = 0.08");
    run.expect("p50", "", "loss", 0.0..1.0);
    run.expect("slowest_percent", "", "loss", 30.0..500.0);
}

#[test]
fn a_thin_line_takes_its_time_over_each_of_three_packets_of_100_to_250_bytes() {
    let run = Explained::of("peers = { uplink_mbit = [[1, 2]], downlink_mbit = [[1, 4]] }");
    run.expect("p50", "", "downlink", 0.6..1.5);
    run.expect("p50", "request", "uplink", 0.4..1.0);
    // The fourth follower's entry waits for those of three others.
    run.expect("p50", "replication", "uplink", 1.6..4.0);
}

#[test]
fn after_a_coordinators_death_the_slowest_wait_to_be_sent_to_the_next() {
    let run = Explained::of(
        "duration = '8s'\nplayers.actions_per_s = 3\n\
         event = [{ at = '5s', kind = 'crash', who = { of = 'coordinators', count = 3 } }]",
    );
    let [total, held, redirect, retry] =
        ["", "held", "redirect", "retry"].map(|cause| run.ms("slowest_percent", "", cause));
    // A new coordinator's first events take four trips, and it sends its first entries more than once.
    run.expect("slowest_percent", "", "distance", 59.99..80.01);
    let ordinary = run.ms("slowest_percent", "", "distance") + 5.0;
    assert!(
        total > 150.0
            && redirect > 0.0
            && held + redirect + retry > 0.8 * (total - ordinary)
            && held + redirect > 0.8 * (total - 85.0),
        "{}",
        run.0.summary()
    );
    run.expect("p50", "", "redirect", 0.0..0.001);
}

/// From 1.6 to 2 Mbit/s most watchers are one or two relays down, and there is no room for drafts. Its lines are in the middle of that.
#[test]
fn a_crowd_waits_for_company_and_for_its_relays() {
    let run = Explained::of(
        "warmup = '30s'\nduration = '8s'\npeers = { online = 90, uplink_mbit = [[1, 1.8]] }\nworld.cells_per_peer = 0.01",
    );
    for band in ["p50", "p99"] {
        run.expect(band, "relay", "distance", 19.99..40.01);
        run.expect(band, "events", "distance", 19.99..20.01);
    }
    run.expect("p50", "replication", "held", 3.0..30.0);
}

#[test]
fn a_player_who_hosts_alone_waits_only_for_its_disk() {
    let run = Explained::of("peers.online = 1");
    run.expect("p50", "acknowledgment", "sync", 4.99..5.01);
    run.lacks(&["distance", "held"]);
}
