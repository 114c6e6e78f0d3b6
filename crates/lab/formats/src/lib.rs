//! For tests: fails when a format or a rule changes and its version does not.
//!
//! Each crate that defines a format has a test that describes it, mostly by reflection ([`Schema`]), and compares the
//! description with the record in its own `formats/` folder ([`check`]). A record begins with the version that it
//! describes. `cargo xtask formats` renews the records. Under a version that has been released, only names may change.

mod renames;
mod schema;

use std::path::Path;
use std::{env, fs};

pub use schema::Schema;

/// Set by `cargo xtask formats`.
const RENEW: &str = "DRIFTMOOR_RENEW_FORMATS";
/// The versions of the latest release. Making a release sets these to the current ones.
const RELEASED: [(&str, u16); 3] = [("WIRE_VERSION", 24), ("DISK_VERSION", 19), ("RULES_VERSION", 20)];

/// Compares `description` with `formats/NAME.txt` in the crate under test, given as
/// `check!("name", wire::WIRE_VERSION, description)`. The test must have `formats` in its path, to be found for renewal.
#[macro_export]
macro_rules! check {
    ($name:literal, $version:path, $description:expr) => {
        $crate::check(
            concat!(env!("CARGO_MANIFEST_DIR"), "/formats/", $name, ".txt").as_ref(),
            stringify!($version),
            $version,
            &$description.to_string(),
        )
    };
}

#[track_caller]
pub fn check(path: &Path, constant: &str, version: u16, description: &str) {
    let constant = constant.rsplit("::").next().unwrap_or(constant);
    let (_, released) = RELEASED.into_iter().find(|(name, _)| *name == constant).expect("it is a known version");
    let recorded = fs::read_to_string(path).unwrap_or_default();
    let current = format!("{constant} = {version}\n{description}");
    let changed = || format!("{} has changed:\n{}", path.display(), difference(&recorded, &current));
    match compare(&recorded, &current, released) {
        Verdict::Released => {
            panic!("{}\n{constant} {released} has been released. Raise it, then run `cargo xtask formats`", changed())
        }
        _ if env::var_os(RENEW).is_some() => {
            fs::create_dir_all(path.parent().expect("it is in a folder")).expect("the folder can be made");
            fs::write(path, current).expect("the record can be written");
        }
        Verdict::Unchanged => {}
        Verdict::Renewable => panic!("{}\nIf that is meant, run `cargo xtask formats`", changed()),
    }
}

#[derive(Debug, PartialEq)]
enum Verdict {
    /// But for names.
    Unchanged,
    Renewable,
    Released,
}

fn compare(recorded: &str, current: &str, released: u16) -> Verdict {
    let version = current.lines().find_map(|line| line.split_once("_VERSION = ")?.1.parse::<u16>().ok());
    if renames::differ_only_in_names(recorded, current) {
        Verdict::Unchanged
    } else if version > Some(released) || recorded.is_empty() {
        Verdict::Renewable
    } else {
        Verdict::Released
    }
}

fn difference(recorded: &str, current: &str) -> String {
    let only_in = |one: &str, other: &str, sign: char| -> String {
        let lines = one.lines().filter(|line| other.lines().all(|same| same != *line));
        lines.map(|line| format!("{sign} {line}\n")).collect()
    };
    only_in(recorded, current, '-') + &only_in(current, recorded, '+')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_renewed_only_under_a_version_that_has_not_been_released() {
        let after = |current, released| compare("WIRE_VERSION = 7\nu8", current, released);
        assert_eq!(after("WIRE_VERSION = 7\nu8", 7), Verdict::Unchanged);
        assert_eq!(after("WIRE_VERSION = 7\nu16", 7), Verdict::Released);
        assert_eq!(after("WIRE_VERSION = 6\nu16", 7), Verdict::Released);
        assert_eq!(after("WIRE_VERSION = 7\nu16", 6), Verdict::Renewable);
        assert_eq!(after("WIRE_VERSION = 10\nu16", 7), Verdict::Renewable);
        // Or else the record would name a version that it does not describe.
        assert_eq!(after("WIRE_VERSION = 8\nu8", 7), Verdict::Renewable);
    }
}
