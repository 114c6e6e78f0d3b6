//! What goes into a cell's log, and what comes of applying it.

use game::Game;
use group::Era;
use protocol::{Committed, Outcome, Refusal};
use serde::{Deserialize, Serialize};
use wire::{ActionId, Bytes, CellId, ChunkRef, Contact, Hash, Malformed, MemberId, PlayerId, Signature, Tick, decode};

use super::{
    Delivery, Departure, FencingToken, Finding, Import, InviteChange, Login, Mail, Post, Receipt, RequestKey, Sequence,
    ThawCommand, TransferNumber, Whereabouts,
};

/// One entry of a cell's log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub tick: Tick,
    pub commands: Vec<Command>,
}

impl Proposal {
    /// `None` for the group's own entries. A coordinator proposes no action that its game cannot read.
    pub fn of(rules: &dyn Game, entry: &group::Entry) -> Result<Option<Self>, Malformed> {
        let mut proposal: Self = match &entry.payload {
            group::Payload::Data(data) if !data.is_empty() => decode(data)?,
            _ => return Ok(None),
        };
        for command in &mut proposal.commands {
            if let Command::OldImport(import) = command {
                *command = Command::Import(Box::new(import.as_ref().clone().into()));
            }
            if let Command::Act { action, .. }
            | Command::Depart { action, .. }
            | Command::UnorderedAct { action, .. }
            | Command::UnorderedDepart { action, .. }
            | Command::OldAct { action, .. }
            | Command::OldDepart { action, .. } = command
            {
                rules.inspect(action)?;
            }
        }
        Ok(Some(proposal))
    }
}

/// Those that are [obsolete](Self::is_obsolete) are applied as they always were, but no follower takes a new entry that has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    OldAct {
        token: FencingToken,
        key: RequestKey,
        action: Bytes,
        signature: Option<Signature>,
    },
    OldLogin {
        player: Contact,
        login: Login,
        asked: u32,
    },
    Logout(FencingToken),
    OldRegister {
        player: Contact,
        login: Login,
        start: Start,
    },

    /// At the destination.
    Reserve {
        player: PlayerId,
        from: CellId,
        id: ActionId,
    },
    OldDepart {
        token: FencingToken,
        key: RequestKey,
        action: Bytes,
    },
    OldAbort {
        token: FencingToken,
        key: RequestKey,
        why: Refusal,
    },
    /// This and the next three are what an `Import` comes to. Only an earlier release proposed them by themselves.
    Arrive(CellId, Box<Delivery>),
    Forget(TransferNumber),
    /// At an avatar's home.
    Moved {
        player: PlayerId,
        to: Whereabouts,
        teller: CellId,
    },
    /// Its home knows of this many crossings, so the trail here is no longer needed.
    Untrail(PlayerId, u64),

    CreateChild(CellId, Vec<(MemberId, Contact)>),
    /// The child's founders have woken.
    Settle(CellId),

    /// These are the relays now.
    Crew(Vec<Post>),

    /// What `Post` was in disk format 18.
    Mail(Contact, protocol::Tag, Box<Mail>),
    /// At a custodian, about this ward.
    Thaw(CellId, ThawCommand),
    /// Only in logs of disk format 16.
    InvitesOfFormat16(InviteChange),
    /// At an avatar's home.
    EndSearch(Box<Finding>),
    /// This child runs, though its birth was given up.
    Adopt(CellId),
    /// This copy of the avatar is the one that is played in this era.
    Date(PlayerId, Era),
    /// What is now `Rebase`, one version at a time and no further than the first base.
    OldUpgrade(wire::RulesId),
    /// At the home of an invite's maker.
    Invites(InviteChange),
    /// What is now `Switch`, with a stricter limit of length.
    OldSwitch(Box<wire::Order>),
    /// From before cuts. It is read as an `Import` with the number zero.
    OldImport(Box<super::legacy::OldImport>),
    /// The sender knows its request by `serial`. Dates are by the coordinator's clock, and only shown.
    Moderate {
        from: Contact,
        serial: protocol::Tag,
        date: u32,
        submission: Box<super::Submission>,
    },
    ListNewcomer {
        player: Contact,
        name: String,
        date: u32,
    },

    /// This and the next four count only with their player's signature: see `consent`. The first three are of disk format 18.
    UnorderedAct {
        token: FencingToken,
        key: RequestKey,
        action: Bytes,
        signature: Option<Signature>,
    },
    UnorderedDepart {
        token: FencingToken,
        key: RequestKey,
        action: Bytes,
        signature: Signature,
    },
    UnorderedAbort {
        token: FencingToken,
        key: RequestKey,
        why: Refusal,
        action: Hash,
        signature: Signature,
    },
    Login {
        player: Contact,
        login: Login,
        asked: u32,
        signature: Box<Signature>,
    },
    /// At its home: make this player's avatar, unless it was ever made.
    Register {
        player: Contact,
        login: Login,
        start: Start,
        signature: Box<Signature>,
    },

    /// Followers check it before they take the entry. Applying ignores it.
    Countersign(Box<super::Countersignature>),

    /// The cell goes on under these rules, if they need no order and are later than its own.
    Rebase(wire::RulesId),
    /// The cell goes on under this order, if that is genuine and outranks its last. One that is being put in sequence counts
    /// only on top of the order that it was signed on.
    Switch {
        order: Box<wire::Order>,
        signed_on: Option<Box<wire::Rank>>,
    },
    /// Another cell's word. It counts if its certificate is sound, and the cell has its cut's number.
    Import(Box<Import>),
    /// The cell takes its image before this entry, unless it has had this number or a later one. Followers check that `after`
    /// is the entry before.
    Cut {
        number: super::Cut,
        after: wire::Index,
    },

    /// This and the next two count only with their player's signature, and in their player's order: see `consent` and `sequence`.
    Act {
        token: FencingToken,
        key: RequestKey,
        sequence: Sequence,
        action: Bytes,
        signature: Option<Signature>,
    },
    /// At the source. Of this and `Abort`, only the first for an action has any effect.
    Depart {
        token: FencingToken,
        key: RequestKey,
        sequence: Sequence,
        action: Bytes,
        signature: Signature,
    },
    Abort {
        token: FencingToken,
        key: RequestKey,
        sequence: Sequence,
        why: Refusal,
        action: Hash,
        signature: Signature,
    },

    /// What `Post` was in disk format 19. It is read as one that names no login.
    OldPost(Contact, protocol::Tag, Box<super::legacy::OldPosting>),
    /// From the head of this entry on, the state has a digest of its events.
    DigestEvents,
    /// This player waits for a fresh view, so the voters give their word on it. It changes nothing.
    Show(FencingToken),

    /// At the addressee's home. The sender knows its request by the number.
    Post(Contact, protocol::Tag, Box<super::Posting>),
}

impl Command {
    /// Only an earlier release proposed it. It counts on its coordinator's word alone.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn is_obsolete(&self) -> bool {
        use Command::*;
        match self {
            OldAct { .. } | OldLogin { .. } | OldRegister { .. } | OldDepart { .. } | OldAbort { .. } => true,
            Arrive(..) | Forget(_) | Moved { .. } | Untrail(..) => true,
            InvitesOfFormat16(_) | EndSearch(_) | Adopt(_) | Date(..) => true,
            Act { .. } | Depart { .. } | Abort { .. } | Login { .. } | Register { .. } | Logout(_) => false,
            Reserve { .. } | Import(_) | CreateChild(..) | Settle(_) | Crew(_) | Mail(..) | Thaw(..) => false,
            OldUpgrade(_) | Invites(_) | OldSwitch(_) | Moderate { .. } | ListNewcomer { .. } => false,
            Rebase(_) | Switch { .. } => false,
            // No running peer signs for these.
            UnorderedAct { .. } | UnorderedDepart { .. } | UnorderedAbort { .. } => false,
            OldPost(..) | Post(..) => false,
            Countersign(_) | OldImport(_) | Cut { .. } => false,
            DigestEvents | Show(_) => false,
        }
    }
}

/// How a new avatar begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Start {
    pub name: String,
    pub cell: CellId,
    pub beside: Option<PlayerId>,
}

/// What applying a command has settled, for the coordinator to pass on.
#[derive(Debug)]
pub(crate) enum Fact {
    /// `outcome` is `None` if the action was not considered, and `evident` if an event tells of it.
    Acted {
        token: FencingToken,
        /// With its peer.
        player: Option<(PlayerId, Contact)>,
        key: RequestKey,
        outcome: Option<Outcome>,
        evident: bool,
    },
    /// The player may or may not have got in: the state says.
    SessionOpened {
        player: Contact,
        login: Login,
        asked: u32,
    },
    /// Its signature was not the player's.
    LoginIgnored {
        peer: wire::PeerId,
        asked: u32,
    },
    Reserved {
        player: PlayerId,
        from: CellId,
        id: ActionId,
        room: bool,
    },
    Aborted,
    Departed {
        player: PlayerId,
        number: TransferNumber,
    },
    Arrived(PlayerId),
    Shown(PlayerId),
    /// Its home has yet to hear where it is.
    NewsForHome(PlayerId),
    Delivered {
        from: CellId,
        departure: Departure,
        player: PlayerId,
        receipt: Receipt,
    },
    /// The game cannot read the avatar. The transfer stays open, so nothing is lost.
    Undeliverable {
        from: CellId,
        number: TransferNumber,
    },
    Noted {
        player: PlayerId,
        crossings: u64,
        teller: CellId,
    },
    ChildCreated(CellId),
    Posted(Contact, protocol::Tag, Option<game::Breach>),
    /// That post was not taken, since it lacks this stamp.
    Unstamped(Contact, protocol::Tag, super::Stamp),
    Moderated(Contact, protocol::Tag, Result<(), super::Declined>),
    Listed(Contact, bool),
    /// The thaw of this ward may have changed.
    Thaw(CellId),
}

/// All that applying some proposals has brought about.
#[derive(Debug, Default)]
pub(crate) struct Applied {
    pub events: Vec<Committed>,
    pub sealed: Vec<(ChunkRef, Bytes)>,
    pub facts: Vec<Fact>,
    /// Only a coordinator fills this in.
    pub answers: Vec<super::AnswerDigest>,
    /// How many commands have been applied to their end.
    pub obeyed: usize,
}
