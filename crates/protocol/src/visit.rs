//! What a visitor's page and its door say to each other, beside the client protocol and on the same WebSocket.

use serde::{Deserialize, Serialize};
use wire::{ActionId, Data, Hash, PeerId, PlayerId, Question};

pub const PATH: &str = "/door/visit";
/// A visitor's lineage at its longest, and all the players whom it can mute.
pub const MAX_MEMORY: usize = 64 << 10;
/// A long message for a [page that has a name](ToDoor::DoorVisit::page) comes in parts, so that a slow line is never silent.
/// Each begins with the first of these, but for the last. Short messages may come in between.
pub const PART: (char, char) = ('+', '.');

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
    DoorOthers {
        /// All that it would now trust with this visitor.
        doors: Vec<String>,
        /// The page forgets these at once.
        #[serde(default)]
        expelled: Vec<String>,
        /// It has had the time to meet any door that the page knew, so the page forgets all that it does not name.
        #[serde(default)]
        is_complete: bool,
    },
    /// It comes ahead of any reply that rests on it.
    DoorMemory(Kept),
    /// The page sends it back. The door sends little more until then, so that what is urgent waits behind little.
    DoorCount {
        bytes: u64,
    },
    /// It seems to have lost the other peers. The page goes to another door, if one answers. It is repeated while that lasts.
    DoorCutOff,
    /// After half a second in which it has said nothing else.
    DoorPulse,
}

/// What a page keeps for its peer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    /// For every later visit.
    pub memory: Data,
    /// The number of this page's login, once a cell has taken it. It lasts until the page is loaded again.
    #[serde(default)]
    pub login: Option<u32>,
    /// The invite of this visit has admitted the player, and so is worth keeping.
    #[serde(default)]
    pub has_used_invite: bool,
}

/// A page goes on with the login that it has, and takes over from no later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    pub login: u32,
    /// From 1, and higher at each visit.
    pub reconnects: u32,
    /// The highest that the page has sent to any door.
    pub last_action: ActionId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DoorRefusal {
    /// Try another door.
    Full,
    /// The same, since this one is out of the world, or too old for it.
    Closed,
    /// No other door would do better. Tell the player.
    Unfit,
    /// The same page has come again, by a later connection.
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
        /// Drawn when the page is loaded. Pages of earlier releases have none.
        #[serde(default)]
        page: Option<u64>,
        #[serde(default)]
        resumes: Option<Resumption>,
    },
    DoorCount {
        bytes: u64,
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

/// The page's side of [`Resumption`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PageLogin {
    held: Option<u32>,
    reconnects: u32,
    last_action: ActionId,
}

impl PageLogin {
    pub fn note(&mut self, kept: &Kept) {
        self.held = self.held.or(kept.login);
    }

    pub fn note_action(&mut self, id: ActionId) {
        self.last_action = self.last_action.max(id);
    }

    /// For the next visit.
    pub fn resume(&mut self) -> Option<Resumption> {
        let login = self.held?;
        self.reconnects += 1;
        Some(Resumption { login, reconnects: self.reconnects, last_action: self.last_action })
    }

    /// Whether a door may have the login with this number signed.
    pub fn allows(self, login: u32) -> bool {
        self.held.is_none_or(|held| held == login)
    }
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
