//! What a visitor's page and its door say to each other, beside the client protocol and on the same WebSocket.

use serde::{Deserialize, Serialize};
use wire::{Data, Hash, PeerId, PlayerId, Question};

pub const PATH: &str = "/door/visit";
/// A visitor's lineage at its longest, and some hundreds of muted players.
pub const MAX_MEMORY: usize = 48 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FromDoor {
    /// It speaks first.
    DoorWelcome {
        world: Hash,
        /// A player's key must have cost work.
        is_guarded: bool,
        /// The door's own peer, and its owner's name for it.
        door: PeerId,
        name: String,
        /// Drawn for this connection, for the page to lend to.
        key: PeerId,
        /// Those that it would trust with a visitor, the nearest first.
        doors: Vec<String>,
    },
    /// It then hangs up.
    DoorRefuses {
        why: DoorRefusal,
        message: String,
    },
    DoorAsks {
        questions: Vec<(Hash, Question)>,
    },
    /// The welcome's list again, since it has come to know another.
    DoorOthers {
        doors: Vec<String>,
    },
    /// For the page to bring along next time.
    DoorMemory {
        memory: Data,
    },
    /// After half a second in which it has said nothing else.
    DoorPulse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DoorRefusal {
    /// Try another door.
    Full,
    /// The same, since this one is out of the world, too old for it, or run by this very key.
    Closed,
    /// No other door would do better. Tell the player.
    Unfit,
    /// The same player has come again, by another connection.
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ToDoor {
    /// The page's first message.
    DoorVisit {
        player: PlayerId,
        loan: SignedLoan,
        invite: String,
        /// It counts only when the avatar is born.
        name: String,
        /// The highest that the page has signed.
        #[serde(default)]
        last_login: u32,
        #[serde(default)]
        memory: Data,
    },
    DoorRenew {
        loan: SignedLoan,
    },
    /// Null for what cannot be done.
    DoorAnswers {
        answers: Vec<(Hash, Option<Data>)>,
    },
    DoorPulse,
}

/// For the key in the welcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedLoan {
    pub until: u32,
    pub signature: Data,
}

impl SignedLoan {
    pub fn to(&self, key: PeerId) -> Option<wire::Loan> {
        Some(wire::Loan { key, until: self.until, signature: wire::decode(&self.signature.0).ok()? })
    }
}

impl From<wire::Loan> for SignedLoan {
    fn from(loan: wire::Loan) -> Self {
        Self { until: loan.until, signature: Data(wire::encode(&loan.signature)) }
    }
}
