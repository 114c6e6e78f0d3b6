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
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Planted {
    #[cfg(debug_assertions)]
    bug: Option<Bug>,
}

#[cfg(debug_assertions)]
impl Planted {
    pub fn with(bug: Bug) -> Self {
        Self { bug: Some(bug) }
    }

    pub fn has(self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}

#[cfg(not(debug_assertions))]
impl Planted {
    pub const fn has(self, _: Bug) -> bool {
        false
    }
}
