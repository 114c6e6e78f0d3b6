//! What `driftmoor-lab sim` and `check` tell a script.

use std::path::Path;
use std::process::{Command, Output};

const SMALL: &str =
    "warmup = '3s'\nduration = '5s'\nsettle = '5s'\npeers.online = 10\nchurn.median_session = 'never'\n";

fn lab(dir: &Path, args: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_driftmoor-lab")).current_dir(dir).args(args).output().unwrap()
}

fn sim(dir: &Path, keys: &str) -> Output {
    std::fs::write(dir.join("small.toml"), format!("{SMALL}{keys}")).unwrap();
    lab(dir, &["sim", "small.toml", "--out", "out"])
}

#[test]
fn a_run_that_holds_exits_with_0_ends_on_the_main_number_and_is_judged_alike_when_checked_again() {
    let dir = tempfile::tempdir().unwrap();
    let run = sim(dir.path(), "expect.'seen_ms.p99'.max = 5000");
    let summary = String::from_utf8(run.stdout).unwrap();
    assert_eq!(run.status.code(), Some(0), "{summary}");
    assert!(summary.lines().last().unwrap().strip_prefix("seen_p99_ms ").unwrap().parse::<f64>().is_ok());
    assert!(["report.json", "report.html"].iter().all(|file| dir.path().join("out").join(file).is_file()));
    assert_eq!(String::from_utf8(lab(dir.path(), &["check", "out"]).stdout).unwrap(), summary);
}

#[test]
fn a_missed_expectation_exits_with_1() {
    assert_eq!(sim(tempfile::tempdir().unwrap().path(), "expect.'seen_ms.p99'.max = 1").status.code(), Some(1));
}

#[test]
fn a_bad_file_exits_with_2_and_names_its_key() {
    for (keys, name) in [("network.los = 0.1", "los"), ("expect.'seen.p99'.max = 1", "seen.p99")] {
        let run = sim(tempfile::tempdir().unwrap().path(), keys);
        assert_eq!(run.status.code(), Some(2));
        assert!(String::from_utf8(run.stderr).unwrap().contains(&format!("`{name}`")));
    }
}
