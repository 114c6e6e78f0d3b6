//! The name of these rules, which folders and invites record and peers compare.

use std::sync::LazyLock;

use wire::{Hash, RulesId};

use crate::limits::RULES_VERSION;
use crate::{Catalog, catalog};

/// Every cell begins under these rules.
pub(crate) const FIRST: u16 = RELEASED[0].version;
/// From these rules on, whatever is said, written or painted has its author's key, and a homestead follows its keepers' names.
pub(crate) const AUTHORS: u16 = 18;
/// From these on, chat has a limit.
pub(crate) const PACED_CHAT: u16 = 18;
/// From these on, a cell is on [`game::Platform::Second`].
pub(crate) const SECOND_PLATFORM: u16 = 19;
/// From these on, a patch leaves what is finished, may lower what it has raised, and lets no harvest use up a stored item.
pub(crate) const SAFE_PATCHES: u16 = 19;
/// From these on, a stall knows which items were paid to it.
pub(crate) const TAKINGS: u16 = 19;
/// From these on, a mailbox knows which letters have been shown.
pub(crate) const READ_COUNTS: u16 = SECOND_PLATFORM;
/// From these on, a new name or home brings back no friend who was forgotten.
pub(crate) const UPDATE_CARDS: u16 = 19;

/// The rules of a world that has had no order. The release of rules 17 talks to no other, so nobody need be waited for.
pub const BASE: RulesId = RulesId { version: 18, fingerprint: [0x23, 0x3d, 0xe8, 0x4d, 0x05, 0x9e] };
/// The rules of each earlier release.
pub(crate) const RELEASED: [RulesId; 3] = [
    RulesId { version: 17, fingerprint: [0xc1, 0xc6, 0xf8, 0x0c, 0xf3, 0xf1] },
    BASE,
    RulesId { version: 19, fingerprint: [0x60, 0x6e, 0xc2, 0xc3, 0x94, 0x20] },
];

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
