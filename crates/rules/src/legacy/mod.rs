//! What is kept only so that the logs and folders of earlier releases come to the bytes that they always did.
//!
//! No cell is played under these rules: it takes up the base at the head of its next entry. Where the code elsewhere differs by
//! rules, it compares with one of the constants here.

pub(crate) mod rules_17;

use wire::RulesId;

use crate::View;

/// The rules of each earlier release.
pub(crate) const RELEASED: [RulesId; 4] = [
    RulesId { version: 17, fingerprint: [0xc1, 0xc6, 0xf8, 0x0c, 0xf3, 0xf1] },
    FIRST_BASE,
    RulesId { version: 19, fingerprint: [0x60, 0x6e, 0xc2, 0xc3, 0x94, 0x20] },
    RulesId { version: 20, fingerprint: [0xf6, 0x38, 0x81, 0x73, 0xd6, 0x99] },
];
/// See [`game::Game::first_base`].
pub(crate) const FIRST_BASE: RulesId = RulesId { version: 18, fingerprint: [0x23, 0x3d, 0xe8, 0x4d, 0x05, 0x9e] };

/// A cell is created under these rules.
pub(crate) const FIRST: u16 = RELEASED[0].version;
/// From these rules on, whatever is said, written or painted has its author's key, and a homestead follows its keepers' names.
pub(crate) const AUTHORS: u16 = 18;
/// From these on, chat has a limit.
pub(crate) const PACED_CHAT: u16 = 18;
/// From these on, a cell is on [`game::Platform::Second`].
pub(crate) const SECOND_PLATFORM: u16 = 19;
/// From these on, it is on [`game::Platform::Third`].
pub(crate) const THIRD_PLATFORM: u16 = 21;
/// From these on, a patch leaves what is finished, may lower what it has raised, and lets no harvest use up a stored item.
pub(crate) const SAFE_PATCHES: u16 = 19;
/// From these on, a stall knows which items were paid to it.
pub(crate) const TAKINGS: u16 = 19;
/// From these on, a mailbox knows which letters have been shown.
pub(crate) const READ_COUNTS: u16 = SECOND_PLATFORM;
/// From these on, a new name or home brings back no friend who was forgotten.
pub(crate) const UPDATE_CARDS: u16 = 19;
/// From these on, a card may answer another, and then brings back no friend who was forgotten.
pub(crate) const ANSWER_CARDS: u16 = 20;
/// From these on, a mailbox takes sealed letters.
pub(crate) const SEALED_LETTERS: u16 = 20;
/// From these on, a mailbox does not take the sealed repeat of an unsealed letter for a new one.
pub(crate) const SEALED_REPEATS: u16 = 21;
/// From these on, a workshop keeps the input of each item that it has finished.
pub(crate) const SPENT_INPUTS: u16 = 20;
/// From these on, a stall sells stock of its price's own kind.
pub(crate) const ANY_STOCK: u16 = 20;
/// From these on, the shared building never crumbles, whatever a patch has made of the ranks.
pub(crate) const LASTING_SPIRE: u16 = 21;

impl View {
    /// Earlier rules knew a stall's takings only by their kind.
    pub(crate) fn presume_takings(&mut self) {
        let stock = self.buildings.iter().flat_map(|stall| stall.items.iter().map(|item| (stall.id, item)));
        self.takings = stock.filter(|(stall, it)| self.price(*stall) == Some(it.kind)).map(|(_, it)| it.id).collect();
    }
}
