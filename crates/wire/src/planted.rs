//! Bugs planted on purpose, to prove that the lab's checker can fail.
//!
//! In a release build [`Planted`] has no field and no constructor but `default`, so the bugs are compiled out.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AckBeforeMajority,
    /// A watcher shows a draft with one receipt too few.
    ShowBeforeMajority,
    SkipFsync,
    AcceptDeposedCoordinator,
    AbortAfterDeparture,
    VoteFromEmptyDisk,
    TrustOldDisk,
    ServeLaggingView,
    ForgetActionsAtBorder,
    /// For one peer alone, by `Peer::plant`: a line of chat comes out otherwise.
    MisapplyEntries,
    MergeHistories,
    ThawFromMinority,
    /// Players are told everything on the coordinator's word alone.
    NeedNoWords,
    /// A thawed cell's founder does not ask who has signed the certificate that wakes it.
    WakeOnAnySignature,
    /// A fault, and no bug of the platform's: the game's rules panic at some entries.
    PanicInRules,
    /// A replica that such a panic has halted is erased.
    EraseHaltedLog,
    /// A cell takes an arrival from beyond a cut without making that cut first.
    IgnoreCutOfImports,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Planted {
    #[cfg(debug_assertions)]
    bugs: u32,
}

#[cfg(debug_assertions)]
impl Planted {
    pub fn with(bug: Bug) -> Self {
        Self::default().and(bug)
    }

    pub fn and(self, bug: Bug) -> Self {
        Self { bugs: self.bugs | 1 << bug as u32 }
    }

    pub fn has(self, bug: Bug) -> bool {
        self.bugs & 1 << bug as u32 != 0
    }
}

#[cfg(not(debug_assertions))]
impl Planted {
    pub const fn and(self, _: Bug) -> Self {
        self
    }

    pub const fn has(self, _: Bug) -> bool {
        false
    }
}
