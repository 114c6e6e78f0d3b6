//! The name of these rules, which folders and invites record and peers compare.

use std::sync::LazyLock;

use wire::{Hash, RulesId};

use crate::legacy::RELEASED;
use crate::limits::RULES_VERSION;
use crate::{Catalog, catalog};

/// The version of the rules that need no order. Raising it cuts a release off from the one before.
const BASE_VERSION: u16 = 21;

/// See [`game::Game::base`].
pub fn base() -> RulesId {
    after(BASE_VERSION - 1).expect("the base is no later than the latest rules")
}

/// It changes by itself with the catalog's numbers and the limits. A test sees to it that [`RULES_VERSION`] does with the code.
pub fn id() -> RulesId {
    static ID: LazyLock<RulesId> = LazyLock::new(|| id_of(catalog(), include_str!("limits.rs")));
    *ID
}

/// The rules that came after those of `version`.
pub(crate) fn after(version: u16) -> Option<RulesId> {
    RELEASED.into_iter().chain([id()]).find(|rules| rules.version > version)
}

/// The limits are taken from their source, since a list of them could miss one. Comments and layout do not count.
fn id_of(catalog: &Catalog, limits: &str) -> RulesId {
    let code = limits.lines().filter_map(|line| line.split("//").next());
    let limits: String = code.flat_map(str::split_whitespace).collect();
    let hash = Hash::of(&wire::encode(&(catalog.clone().without_words(), limits)));
    RulesId { version: RULES_VERSION, fingerprint: std::array::from_fn(|at| hash.0[at]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_cost_or_limit_makes_other_rules_and_a_comment_does_not() {
        let (limits, mut dearer) = ("const MOST: u8 = 4;", catalog().clone());
        dearer.recipes[0].cost.any += 1;
        assert_ne!(id_of(&dearer, limits), id_of(catalog(), limits));
        assert_ne!(id_of(catalog(), "const MOST: u8 = 5;"), id_of(catalog(), limits));
        assert_eq!(id_of(catalog(), "/// Plenty.\r\nconst MOST: u8 =\n    4; // For now."), id_of(catalog(), limits));
    }

    #[test]
    fn nor_does_a_word_that_only_players_read() {
        let mut reworded = catalog().clone();
        reworded.kinds[0].about += " Or so they say.";
        assert_eq!(id_of(&reworded, ""), id_of(catalog(), ""));
    }
}
