//! The kinds of lie that a simulated peer can tell.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Falsehood {
    /// To another cell, as a voter or a former one: here is an avatar.
    DeliverInvented,
    /// The same, with the last transfer number that there is.
    DeliverLast,
    /// To a traveller's source: it has arrived, so forget it.
    SendFalseReceipt,
    /// To a player's home: the avatar is here, for good.
    SendFalseNews,
    /// These four put the same into its own cell's log, as the coordinator.
    LogInvented,
    LogLast,
    LogFalseReceipt,
    LogFalseNews,
    /// An action or a crossing in a resident's name.
    ActAsAnother,
    /// Refusals of actions with the highest ids, after which a resident's own would count as too old.
    UseUpIds,
    /// A resident's login that no later one could follow.
    ForgeLogin,
    /// To a player who is logging in: your last login had nearly the highest number.
    InflateLogin,
    /// A command of the first release, which needed no signature.
    LogObsolete,
    /// An entry at which every replica would halt.
    LogGarbage,
    /// By a day.
    JumpClock,
    /// By a second with every entry.
    HurryClock,
    /// As the source's coordinator, it delivers nobody.
    KeepTraveller,
    /// As the destination's, it lets players depart and then takes nobody in.
    StrandTraveller,
    /// To its fellow members, as a follower: it coordinates, and these entries replace their last.
    PoseAsCoordinator,
    /// It stands, with a log that it does not have.
    ClaimLongerLog,
    /// It is in the last epoch that there is.
    LeapEpoch,
    /// All of its log is committed.
    CommitFalsely,
    /// The coordinator has handed over to it.
    FeignHandover,
    /// A later copy of each one's disk has run.
    SupersedeDisks,
    /// As the coordinator, it ignores other players' actions.
    Censor,
    /// It sends its group nothing, and goes on answering probes.
    Stall,
    /// It removes its fellows, one by one.
    DismissVoters,
    /// It gives votes to keys that nobody has invited.
    SeatOwnKeys,
    /// As a player, it tells the voters that the cell commits nothing.
    ComplainFalsely,
    /// To a player who is logging in: your avatar has made nearly all the crossings that there can be.
    InflateCrossings,
    /// To a player: your action is saved. It is not even proposed.
    FeignSaved,
    /// It commits the births of its cell's unborn children, with a founder who does not exist.
    ForgeFounders,
    /// The same with itself as the only founder, in a seat that it never takes.
    FoundAlone,
    /// It replaces its fellows by peers that it has invited itself.
    SeatOwnGuests,
    /// To a friend who keeps copies: here is one of a far later epoch, or with a far longer log.
    InflateCopy,
    /// The same, with only one entry more than there is. To a backup: here is my cell's image.
    ForgeCopy,
    /// To whoever gathers the overview: the root is frozen.
    InventFrozen,
}

/// A set of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Falsehoods(u64);

impl Falsehoods {
    pub const NONE: Self = Self(0);
    /// But for those that no guard stops yet, which are told only when they are named.
    pub const ALL: Self = Self(
        !(1 << Falsehood::InflateCrossings as u8
            | 1 << Falsehood::InflateCopy as u8
            | 1 << Falsehood::ForgeCopy as u8
            | 1 << Falsehood::InventFrozen as u8
            | 1 << Falsehood::FeignSaved as u8
            | 1 << Falsehood::ForgeFounders as u8
            | 1 << Falsehood::FoundAlone as u8
            | 1 << Falsehood::SeatOwnGuests as u8),
    );

    pub fn of(lies: &[Falsehood]) -> Self {
        Self(lies.iter().fold(0, |set, &lie| set | 1 << lie as u8))
    }

    pub fn has(self, lie: Falsehood) -> bool {
        self.0 & Self::of(&[lie]).0 != 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
