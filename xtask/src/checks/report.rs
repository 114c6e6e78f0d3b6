//! The end of the output: each stage's time, each test that failed, and what that test last printed.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Stage;

/// How nextest, Vitest and Python's unittest begin a line that names a failed test.
const FAILURES: [&str; 7] = ["FAIL ", "TIMEOUT [", "SIGABRT [", "SIGSEGV [", "SIGKILL [", "FAIL: ", "ERROR: test"];
/// How they and Cargo begin the line after a test's output. nextest indents the output itself.
const ENDINGS: [&str; 7] = ["        PASS [", "        SLOW [", "error: ", "failures:", "─", "⎯", "====="];
const LAST_LINES: usize = 80;
/// In characters. A failed assertion may print a whole scene on one line.
const MAX_LINE: usize = 400;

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

/// The end of each failed test's own output. Only the end of a long log may be kept, so the reasons come again, last.
pub fn last_words(outcomes: &[Outcome]) -> String {
    let (mut ends, mut reasons) = (String::new(), String::new());
    for Outcome { stage, log, .. } in outcomes.iter().filter(|outcome| !outcome.passed) {
        let lines = Vec::from_iter(log.lines().filter(|line| !line.trim().is_empty()));
        let tests = failed_tests(&lines);
        if tests.is_empty() {
            ends += &excerpt(stage, "the end of its log", last(&lines));
        }
        for (name, output) in tests {
            ends += &excerpt(stage, name, last(output));
            // Vitest begins with the reason.
            let reason = &output[output.iter().position(|line| line.contains(" panicked at ")).unwrap_or(0)..];
            reasons += &excerpt(stage, name, &reason[..reason.len().min(4)]);
        }
    }
    ends + &reasons
}

/// The line that names each, and its output.
fn failed_tests<'a>(lines: &'a [&'a str]) -> Vec<(&'a str, &'a [&'a str])> {
    let is_heading = |line: &str| {
        FAILURES.iter().any(|start| line.trim().starts_with(start)) || line.trim_end().ends_with(" stdout ----")
    };
    let parts = lines.chunk_by(|_, next| !is_heading(next) && !ENDINGS.iter().any(|start| next.starts_with(start)));
    parts.filter(|part| part.len() > 1 && is_heading(part[0])).map(|part| (part[0].trim(), &part[1..])).collect()
}

fn last<'a>(lines: &'a [&'a str]) -> &'a [&'a str] {
    &lines[lines.len().saturating_sub(LAST_LINES)..]
}

fn excerpt(stage: &Stage, title: &str, lines: &[&str]) -> String {
    let lines = String::from_iter(lines.iter().map(|line| format!("{:.MAX_LINE$}\n", line.trim_end())));
    format!("\n==== {stage}: {title}\n{lines}")
}

impl Outcome {
    /// Its failed tests, or else why it failed, and the tests that this machine could not run.
    pub fn remarks(&self) -> BTreeSet<&str> {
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

#[test]
fn the_output_ends_with_what_each_failed_test_printed_and_then_with_why_it_failed() {
    let chatter = "    chatter\n".repeat(LAST_LINES);
    let nextest = format!(
        "        FAIL [2s] bad\n        PASS [1s] good\n    fine\n────\n        FAIL [2s] bad\n    early\n    \
         thread 'bad' panicked at a.rs:1:\n    error: gave up\n{chatter}    status\nerror: test run failed\n"
    );
    let outcomes = [
        (Stage::Clippy, "warning: unused\n"),
        (Stage::RealTime, &nextest),
        (Stage::Web, " FAIL  a.test.ts > bad\nError: timeout\n\n⎯⎯⎯[1/1]⎯\n Tests 1 failed\n"),
        (Stage::Windows, "failures:\n\n---- bad stdout ----\r\nwrong\r\n\nfailures:\n    bad\n"),
    ]
    .map(|(stage, log)| Outcome {
        stage,
        passed: false,
        began: Duration::ZERO,
        ended: Duration::ZERO,
        log: log.into(),
    });
    let others = "\n==== web: FAIL  a.test.ts > bad\nError: timeout\n\n==== windows: ---- bad stdout ----\nwrong\n";
    let expected = format!(
        "\n==== clippy: the end of its log\nwarning: unused\n\n==== real-time: FAIL [2s] bad\n    status\n{others}\
         \n==== real-time: FAIL [2s] bad\n    thread 'bad' panicked at a.rs:1:\n    error: gave up\n{others}"
    );
    assert_eq!(last_words(&outcomes).replace("    chatter\n", ""), expected);
}
