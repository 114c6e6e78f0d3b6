//! Bans as they are signed, sent and stored.

use serde::{Deserialize, Serialize};
use wire::{Order, PeerId, Signature};

use super::Expulsion;

/// The first bytes of a key. A million players and 100,000 bans share one by chance once in 200 million worlds.
pub(crate) type KeyPrefix = [u8; 8];

/// What a moderator has decided about one key. The greatest holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ruling {
    /// In seconds since 1970, but later than any ruling on that key of which its signer knew.
    pub date: u32,
    /// Zero lifts a ban, and the greatest is for good.
    pub until: u32,
}

impl Ruling {
    /// `None` if it is for good.
    pub fn end(self) -> Option<u32> {
        (self.until < u32::MAX).then_some(self.until)
    }
}

/// Some of one signer's rulings, under one signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BanPage {
    /// Greater than that of each page that it copies from.
    pub serial: u32,
    pub rulings: Vec<(KeyPrefix, Ruling)>,
    pub by: PeerId,
    pub signature: Signature,
}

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
