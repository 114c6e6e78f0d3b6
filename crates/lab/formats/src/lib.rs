//! For tests: fails when a format or a rule changes and its version does not.
//!
//! Each crate that defines a format has a test that describes it, mostly by reflection ([`Schema`]), and compares the
//! description with the record in its own `formats/` folder ([`check`]). A record begins with the version that it
//! describes. `cargo xtask formats` renews the records, but none whose contents differ under the same version.

mod schema;

use std::path::Path;
use std::{env, fs};

pub use schema::Schema;

/// Set by `cargo xtask formats`.
const RENEW: &str = "DRIFTMOOR_RENEW_FORMATS";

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
    let recorded = fs::read_to_string(path).unwrap_or_default();
    let current = format!("{constant} = {version}\n{description}");
    match compare(&recorded, &current) {
        Verdict::Current => {}
        Verdict::Renewable if env::var_os(RENEW).is_some() => {
            fs::create_dir_all(path.parent().expect("it is in a folder")).expect("the folder can be made");
            fs::write(path, current).expect("the record can be written");
        }
        Verdict::Renewable => panic!("{} describes an earlier {constant}. Run `cargo xtask formats`", path.display()),
        Verdict::ChangedUnderOneVersion => panic!(
            "{} has changed:\n{}\nRaise {constant} above the record's, then run `cargo xtask formats`",
            path.display(),
            difference(&recorded, &current),
        ),
    }
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Current,
    /// The version has been raised, or there is no record yet.
    Renewable,
    ChangedUnderOneVersion,
}

fn compare(recorded: &str, current: &str) -> Verdict {
    // The highest, since a record that was merged badly may name two.
    let version =
        |text: &str| text.lines().filter_map(|line| line.split_once("_VERSION = ")?.1.parse::<u16>().ok()).max();
    if recorded == current {
        Verdict::Current
    } else if version(current) > version(recorded) {
        Verdict::Renewable
    } else {
        Verdict::ChangedUnderOneVersion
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
    fn a_record_is_renewed_only_under_a_higher_version() {
        let after = |current| compare("WIRE_VERSION = 7\nu8", current);
        assert_eq!(after("WIRE_VERSION = 7\nu8"), Verdict::Current);
        assert_eq!(after("WIRE_VERSION = 7\nu16"), Verdict::ChangedUnderOneVersion);
        assert_eq!(after("WIRE_VERSION = 6\nu16"), Verdict::ChangedUnderOneVersion);
        assert_eq!(after("WIRE_VERSION = 10\nu16"), Verdict::Renewable);
        // Or else the next change would pass under the version that has just been given out.
        assert_eq!(after("WIRE_VERSION = 8\nu8"), Verdict::Renewable);
    }
}
