//! The end of the output: each stage's time, and each test that failed.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Stage;

/// How nextest, Vitest and Python's unittest begin a line that names a failed test.
const FAILURES: [&str; 7] = ["FAIL ", "TIMEOUT [", "SIGABRT [", "SIGSEGV [", "SIGKILL [", "FAIL: ", "ERROR: test"];

pub struct Outcome {
    pub stage: Stage,
    pub passed: bool,
    pub began: Duration,
    pub ended: Duration,
    pub log: String,
}

pub fn summary(outcomes: &[Outcome]) -> String {
    let mut text = format!("{:<14} {:>6} {:>6}\n", "stage", "began", "took");
    for &Outcome { stage, passed, began, ended, .. } in outcomes {
        let verdict = if passed { "ok" } else { "FAILED" };
        text += &format!("{stage:<14} {:>6} {:>6}  {verdict}\n", minutes(began), minutes(ended - began));
    }
    let last = outcomes.iter().map(|outcome| outcome.ended).max().unwrap_or_default();
    text += &format!("{:<21} {:>6}\n", "all", minutes(last));
    for outcome in outcomes {
        text.extend(outcome.remarks().iter().map(|line| format!("{}: {line}\n", outcome.stage)));
    }
    text
}

impl Outcome {
    /// Its failed tests, or else why it failed, and the tests that this machine could not run.
    fn remarks(&self) -> BTreeSet<&str> {
        let lines = || self.log.lines().map(str::trim);
        let mut remarks = BTreeSet::new();
        if !self.passed {
            remarks.extend(lines().filter(|line| names_a_failed_test(line)));
            if remarks.is_empty() {
                remarks.extend(lines().next_back());
            }
        }
        remarks.extend(lines().filter(|line| line.starts_with("SKIPPED: ")));
        remarks
    }
}

fn names_a_failed_test(line: &str) -> bool {
    FAILURES.iter().any(|start| line.starts_with(start)) || line.starts_with("test ") && line.ends_with(" FAILED")
}

fn minutes(time: Duration) -> String {
    format!("{}:{:02}", time.as_secs() / 60, time.as_secs() % 60)
}

#[test]
fn the_summary_names_each_failed_test_once_whichever_runner_ran_it() {
    let nextest = "  PASS [ 1.0s] a good\n  FAIL [ 2.0s] a bad\nSummary\n  FAIL [ 2.0s] a bad\nerror: failed\n";
    let outcomes = [
        (Stage::Audit, false, "FAIL: test_bad (check)\nFAILED (failures=1)\n"),
        (Stage::Clippy, false, "warning: unused\nerror: `cargo clippy` failed\n"),
        (Stage::VirtualTime, false, nextest),
        (Stage::RealTime, true, "FAIL is what a passing test printed\n  SKIPPED: no namespaces\n"),
        (Stage::Web, false, " FAIL  test/play.test.ts > bad\nerror: failed\n"),
        (Stage::Windows, false, "test good ... ok\ntest bad ... FAILED\r\nerror: failed\n"),
    ]
    .map(|(stage, passed, log)| Outcome {
        stage,
        passed,
        began: Duration::from_secs(5),
        ended: Duration::from_secs(70),
        log: log.into(),
    });
    let expected = "\
stage           began   took
audit            0:05   1:05  FAILED
clippy           0:05   1:05  FAILED
virtual-time     0:05   1:05  FAILED
real-time        0:05   1:05  ok
web              0:05   1:05  FAILED
windows          0:05   1:05  FAILED
all                     1:10
audit: FAIL: test_bad (check)
clippy: error: `cargo clippy` failed
virtual-time: FAIL [ 2.0s] a bad
real-time: SKIPPED: no namespaces
web: FAIL  test/play.test.ts > bad
windows: test bad ... FAILED
";
    assert_eq!(summary(&outcomes), expected);
}
