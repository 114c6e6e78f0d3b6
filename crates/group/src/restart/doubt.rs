//! What is known against an unconfirmed member's disk, and what the member may do meanwhile.
//!
//! | doubt | is lifted by |
//! | --- | --- |
//! | unproven | the other voters' answers, or where they are too few a poll that finds nothing |
//! | contested | the other voters' answers. The owner's word makes it unproven again |
//! | copied, outdated | the other voters' answers alone |

use serde::{Deserialize, Serialize};

use crate::Group;

/// The numbers rank it, and the order is that of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// Nothing, as after a reboot.
    Unproven = 0,
    /// Its files are not the ones that were last written, though they may hold the same.
    Copied = 2,
    /// A later copy of it has run, as its own machine or its own signature shows.
    Outdated = 3,
    /// Somebody says so, which is only [`hearsay`](super::hearsay).
    Contested = 1,
}

/// Whatever rests on a disk's being current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    /// Also to acknowledge entries, and to stand.
    Vote,
    /// To count among those who confirm another member.
    Witness,
    /// To count in a thaw.
    Promise,
    /// To go on without other voters, once a poll has found nothing.
    OpenAlone,
    /// To offer a seat that was prepared earlier for a new birth.
    GiveBirth,
}

impl Doubt {
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn allows(self, act: Act) -> bool {
        match (self, act) {
            (Self::Unproven, Act::Vote) => false,
            // Or nothing would come back from a power cut. Each of these has its own allowance for one old disk.
            (Self::Unproven, Act::Witness | Act::Promise | Act::OpenAlone | Act::GiveBirth) => true,
            (Self::Contested | Self::Copied | Self::Outdated, _) => false,
        }
    }

    /// Whether a later copy is known, or said, to have run.
    pub fn suspects_later_copy(self) -> bool {
        matches!(self, Self::Contested | Self::Outdated)
    }
}

impl Group {
    /// As far as its disk goes.
    pub fn may(&self, act: Act) -> bool {
        self.doubt().is_none_or(|doubt| doubt.allows(act))
    }
}
