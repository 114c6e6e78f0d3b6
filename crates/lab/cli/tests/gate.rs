//! `driftmoor-lab gate`, in a repository of two tiny scenarios.

use std::fs;
use std::path::Path;
use std::process::Command;

const TINY: &str = "warmup = '3s'\nduration = '5s'\nsettle = '10s'\nchurn.median_session = 'never'\n\
                    expect = { 'seen_ms.p50'.max = 300, 'join_ms.p99'.max = 1 }";
const QUICK: &str = "a.peers.online = 10\nb.peers.online = 10\n";
const SLOW: &str = "a.network.last_mile_ms = [150, 150]\n";

/// Its exit code, and all that it printed.
fn gate(dir: &Path, runs: &str, args: &[&str]) -> (i32, String) {
    ["scenarios", "gate"].iter().for_each(|folder| fs::create_dir_all(dir.join(folder)).unwrap());
    for (file, text) in [("scenarios/a.toml", TINY), ("scenarios/b.toml", TINY), ("gate/runs.toml", runs)] {
        fs::write(dir.join(file), text).unwrap();
    }
    let run =
        Command::new(env!("CARGO_BIN_EXE_driftmoor-lab")).current_dir(dir).arg("gate").args(args).output().unwrap();
    (run.status.code().unwrap(), String::from_utf8([run.stdout, run.stderr].concat()).unwrap())
}

#[test]
fn a_missed_line_fails_the_gate_only_if_it_held_in_the_kept_result() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, slow) = (dir.path(), &format!("{QUICK}{SLOW}"));
    let kept = || fs::read_to_string(dir.join("gate/kept.toml")).ok();
    let (code, table) = gate(dir, slow, &[]);
    assert!(code == 0 && table.contains("1 lines held, and 3 were missed") && kept().is_none(), "{table}");
    assert_eq!(gate(dir, QUICK, &["--keep", "--threads", "1"]).0, 0);
    let good = kept();
    let (code, table) = gate(dir, slow, &["--keep"]);
    assert!(code == 1 && table.contains("FAILED a: `seen_ms.p50` held"), "{table}");
    assert_eq!((gate(dir, slow, &["b", "--keep"]).0, kept()), (0, good));
}

#[test]
fn a_run_may_add_or_tighten_a_line_but_neither_loosen_one_nor_drop_one_that_held() {
    let dir = tempfile::tempdir().unwrap();
    let with = |more: &str, args: &[&str]| gate(dir.path(), &format!("{QUICK}{more}"), args).0;
    assert_eq!(with("a.expect.'seen_ms.p50'.max = 9000", &["a"]), 2);
    assert_eq!(with("a.expect.'ack_ms.p50'.max = 9000", &["a", "--keep"]), 0);
    assert_eq!(with("", &["a"]), 1);
    assert_eq!(with("a.expect = { 'ack_ms.p50'.max = 9000, 'seen_ms.p50'.max = 1 }", &["a"]), 1);
    assert_eq!([with("", &["c"]), gate(dir.path(), "b.peers.online = 10", &[]).0], [2, 2]);
}

#[test]
fn a_known_miss_fails_the_gate_by_getting_worse_even_in_small_steps() {
    let dir = tempfile::tempdir().unwrap();
    let at = |ms: u32, more: &str| {
        gate(dir.path(), &format!("{QUICK}a.network.last_mile_ms = [{ms}, {ms}]\n{more}"), &["a", "--keep"])
    };
    for (code, table) in [at(60, ""), at(64, "")] {
        assert!(code == 0 && table.contains("known miss"), "{table}");
    }
    let (code, table) = at(70, "");
    assert!(
        code == 1 && table.contains("FAILED a: `seen_ms.p50` is a known miss, and has got worse by over 10%"),
        "{table}"
    );
    assert_eq!(at(70, "a.leeway.'seen_ms.p50' = 0.3").0, 0);
}

#[test]
fn a_scenario_is_passed_over_only_while_the_lab_refuses_it() {
    let dir = tempfile::tempdir().unwrap();
    let (code, message) = gate(dir.path(), "a.unplayable = true", &[]);
    assert!(code == 2 && message.contains("take `unplayable` out"), "{message}");
    fs::write(dir.path().join("scenarios/c.toml"), "[[event]]\nkind = 'flood'").unwrap();
    let (code, table) = gate(dir.path(), "c.unplayable = true", &[]);
    assert!(code == 0 && table.contains("c: not run, since unknown kind `flood`"), "{table}");
    assert_eq!(gate(dir.path(), "[c]", &[]).0, 2);
}
