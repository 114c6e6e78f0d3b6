//! Spreading bans.

use serde::{Deserialize, Serialize};
use wire::{Order, PeerId};

use crate::cell::{BanPage, Expulsion};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BanTalk {
    Digest(u64),
    /// A checksum of each bucket of pages. With `answer`, send me yours.
    Compare {
        sums: Vec<u32>,
        answer: bool,
    },
    /// Send me the other pages of this bucket.
    Want {
        bucket: u8,
        have: Vec<u64>,
    },
    /// They are news unless they were asked for.
    Pages {
        pages: Vec<BanPage>,
        is_news: bool,
    },
    /// Send me the page that approves of this key, if you have one.
    IsApproved(PeerId),
    /// From a follower to one of a successor's staff.
    LeftBehind(Box<LeftPart>),
    /// Its answer.
    Noted,
}

/// Some of the old world's rulings, with the order that says whose counted there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeftPart {
    pub order: Option<Box<Order>>,
    pub pages: Vec<BanPage>,
    pub expulsions: Vec<Expulsion>,
}
