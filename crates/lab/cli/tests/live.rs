//! `driftmoor-lab live`, from end to end. It needs the `driftmoor` binary, which `cargo test --workspace` builds.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

/// One peer suffers at a time, and nothing is expected of the figures, so a slow machine cannot fail this.
const FAULTS: &str = r#"
warmup = "3s"
duration = "12s"
settle = "25s"
world = { cells_per_peer = 1, cell_kb = 100 }
peers.online = 14
churn.median_session = "never"
event = [
  { at = "0s", kind = "clock", who = { share = 0.5 }, for = "8s", offset = "-10m", rate = 1.1 },
  { at = "1s", kind = "crash", who = { count = 1 }, for = "1s", disk = "unsynced_lost" },
  { at = "3s", kind = "login", share = 0.1, over = "1s" },
  { at = "4s", kind = "pause", who = { of = "coordinators", count = 1 }, for = "2s" },
  { at = "7s", kind = "crash", who = { count = 1 }, for = "1s", disk = "old" },
  { at = "9s", kind = "logoff", who = { count = 1 }, over = "1s", silent = 0.0 },
]
"#;

/// Everybody but the founder and peer 1 comes by one invite, and one more by a void one.
const LAUNCH: &str = r#"
warmup = "8s"
duration = "15s"
settle = "25s"
world = { start = "founded", cells_per_peer = 500 }
peers = { online = 6, invites = "shared", turned_away = 1 }
players.mix = { say = 0.8, cross = 0.2 }
churn.median_session = "never"
event = [{ at = "0s", kind = "login", share = 1, over = "3s" }]
"#;

/// Each of the two doors vanishes in turn.
const DOORS: &str = r#"
warmup = "6s"
duration = "24s"
settle = "25s"
world = { cells_per_peer = 1, cell_kb = 20 }
peers = { online = 16, doors = 0.1, nat = [[0.4, "open"], [0.3, "symmetric"], [0.3, "blocked"]] }
players.visitors = 0.3
churn.median_session = "never"
event = [
  { at = "1s", kind = "crash", who = { of = "doors", count = 1 }, for = "6s" },
  { at = "2s", kind = "login", share = 0.3, over = "1s" },
  { at = "12s", kind = "pause", who = { of = "doors", count = 1 }, for = "6s" },
]
"#;

fn live(dir: &Path, scenario: &str) -> Command {
    fs::write(dir.join("scenario.toml"), scenario).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftmoor-lab"));
    command.current_dir(dir).args(["live", "scenario.toml", "--out", "out", "--data-dir", "data"]);
    command
}

fn play(dir: &Path, scenario: &str) -> judge::Report {
    let run = live(dir, scenario).output().unwrap();
    assert!(run.status.success(), "{}{}", String::from_utf8_lossy(&run.stdout), String::from_utf8_lossy(&run.stderr));
    judge::check(&dir.join("out")).unwrap()
}

fn files_left(dir: &Path) -> usize {
    fs::read_dir(dir.join("data")).unwrap().count()
}

/// The processes whose command lines name this folder.
fn peers_running(dir: &Path) -> usize {
    let dir = dir.canonicalize().unwrap();
    let lines =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| fs::read(entry.path().join("cmdline")).ok());
    let lines = lines.map(|line| String::from_utf8_lossy(&line).into_owned());
    lines.filter(|line| line.contains("--marks") && line.contains(dir.to_str().unwrap())).count()
}

#[test]
fn visitors_and_peers_without_udp_play_through_real_doors_on_emulated_lines() {
    let dir = tempfile::tempdir().unwrap();
    let report = play(dir.path(), DOORS);
    for name in ["visitor_seen_ms.count", "blocked_seen_ms.count", "door_switch_ms.count"] {
        assert!(report.figure(name).unwrap() > 0.0, "{name}");
    }
    // Nothing told the pages, so they had to wait.
    assert!(report.figure("door_switch_ms.max").is_none_or(|longest| longest > 1000.0));
    assert_eq!((files_left(dir.path()), peers_running(dir.path())), (0, 0));
}

#[test]
fn real_peers_play_through_faults_and_every_cell_is_read_back() {
    let dir = tempfile::tempdir().unwrap();
    let report = play(dir.path(), FAULTS);
    let figure = |name| report.figure(name).unwrap();
    assert_eq!(figure("audit.cells"), 14.0);
    assert!(figure("audit.pages_read") >= 28.0);
    for name in ["actions.saved", "join_ms.count", "packets_per_s.max", "cpu_percent.max", "lab.fsyncs"] {
        assert!(figure(name) > 0.0, "{name}");
    }
    assert_eq!((files_left(dir.path()), peers_running(dir.path())), (0, 0));
}

#[test]
fn a_founded_world_admits_all_who_share_one_invite_and_the_cells_that_were_born_are_audited() {
    let dir = tempfile::tempdir().unwrap();
    let report = play(dir.path(), LAUNCH);
    let figure = |name| report.figure(name).unwrap();
    assert_eq!([figure("join_ms.count"), figure("visits.played"), figure("frozen.cells_at_end")], [6.0, 1.0, 0.0]);
    // The root, the first island, and a home for each of the twelve. Most of the 3,000 were never born.
    assert!((14.0..200.0).contains(&figure("audit.cells")), "{}", report.summary());
    let log = fs::read_to_string(dir.path().join("out/peers-0.log")).unwrap();
    let refused = log.lines().filter(|line| line.contains("ERROR") && line.contains("invite"));
    let refused = BTreeSet::from_iter(refused.filter_map(|line| line.split_whitespace().nth(1)));
    assert_eq!(refused, ["p6"].into(), "{log}");
}

#[test]
fn a_lab_that_is_killed_leaves_no_peer_and_no_folder_behind() {
    let dir = tempfile::tempdir().unwrap();
    let eventually = |holds: &dyn Fn() -> bool| {
        (0..1200).any(|_| {
            std::thread::sleep(Duration::from_millis(50));
            holds()
        })
    };
    let mut lab = live(dir.path(), FAULTS).stdout(Stdio::null()).spawn().unwrap();
    let started = eventually(&|| peers_running(dir.path()) >= 10);
    lab.kill().unwrap();
    lab.wait().unwrap();
    assert!(started, "the peers never started");
    assert!(eventually(&|| (files_left(dir.path()), peers_running(dir.path())) == (0, 0)));
}
