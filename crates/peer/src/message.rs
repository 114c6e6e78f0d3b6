//! Everything that one peer says to another. A peer says the same things to itself, so no part of it needs to know
//! whether a coordinator, a relay or a neighbouring cell is near or far.

mod comparison;

use std::time::Duration;

use group::{Era, Position};
use link::Vitals;
use protocol::{Outcome, Rejection, Tag};
use serde::{Deserialize, Serialize};
use wire::{
    ActionId, Bytes, CellId, Chain, ChunkRef, CodeId, Contact, Epoch, Hash, Index, MemberId, PeerId, Permit, PlayerId,
    Signature, Tick, Version,
};

pub(crate) use self::comparison::Comparison;
use crate::backup::{Outline, Patch, Snapshot};
use crate::cell::{
    Contents, Delivery, Founding, Login, Maker, Parcel, Promise, Report, RequestKey, Round, Start, TransferNumber,
    Whereabouts,
};
use crate::env::{Expulsion, ExpulsionId};
use crate::host::Referrals;
use crate::waiting::Stall;

/// A player that has not been heard for this long has gone offline. A quiet one speaks twice as often, and more.
pub(crate) const WATCH_LEASE: Duration = Duration::from_secs(7);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Overlay(overlay::Message<Hint>),
    Group(CellId, group::Message),
    Petition(CellId, Petition),
    Answer(CellId, Answer),
    Route(CellId, RouteTalk),
    Feed(CellId, FeedTalk),
    Seat(CellId, SeatTalk),
    Offer(CellId, OfferTalk),
    Chunk(Hash, ChunkTalk),
    Compare(CellId, Comparison),
    /// With the poll's nonce.
    Poll(u64, PollTalk),
    /// Whom I know, myself included. With `answer`, tell me the same.
    Friends {
        known: Vec<protocol::Friend>,
        answer: bool,
    },
    /// The sender's own.
    HostName(wire::HostName),
    /// The world's table of providers, encoded, or with `None` a request for it.
    Providers(Option<Bytes>),
    /// From the coordinator of a frozen cell's custodian, to a peer near that cell's key.
    Deposit {
        ward: CellId,
        custodian: CellId,
        talk: Box<DepositTalk>,
    },
    Admission(AdmissionTalk),
    Copies(CopyTalk),
}

/// What a sender must have shown for its message to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Needs {
    /// It is how a newcomer gets in, or it is signed or hashed, or it counts only from one whom we have asked.
    Nothing,
    /// It counts only from a member, or from a known voter of the cell that it [speaks for](Message::speaks_for). An
    /// expelled one serves until it has been replaced.
    Seat,
    /// It may have been expelled.
    Lineage,
    /// It has been admitted, or is a member of our own replica's group.
    Fellowship(CellId),
    Admission,
}

/// Reads a message and writes it again, for tests of the format from outside.
pub fn respell(message: &[u8]) -> Result<Bytes, wire::Malformed> {
    wire::decode::<Message>(message).map(|message| wire::encode(&message))
}

impl Message {
    /// Every kind is named, so that a new one cannot be added without a decision.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn needs(&self) -> Needs {
        match self {
            Self::Overlay(_) | Self::Providers(Some(_)) => Needs::Nothing,
            // Silence would tell an old folder that it is current, and the answer is only a number.
            Self::Poll(_, PollTalk::Ask(_)) => Needs::Nothing,
            Self::Poll(_, PollTalk::Answer(_)) => Needs::Admission,
            Self::Group(..) | Self::Answer(..) | Self::Deposit { .. } => Needs::Seat,
            Self::Friends { .. } | Self::HostName(_) | Self::Providers(None) | Self::Copies(_) => Needs::Admission,
            Self::Petition(_, petition) => petition.needs(),
            Self::Route(_, talk) => match talk {
                RouteTalk::Where { .. } | RouteTalk::Here(_) | RouteTalk::NotHere | RouteTalk::WhereAreYou => {
                    Needs::Nothing
                }
                RouteTalk::Peek | RouteTalk::Afar(_) | RouteTalk::Stalled(_) => Needs::Admission,
            },
            Self::Feed(_, talk) => match talk {
                FeedTalk::Assign { .. } => Needs::Seat,
                FeedTalk::Tap { .. } | FeedTalk::Renew => Needs::Admission,
                FeedTalk::Untap | FeedTalk::Batch(_) | FeedTalk::Snapshot { .. } | FeedTalk::Attachment => {
                    Needs::Nothing
                }
            },
            Self::Seat(_, talk) => match talk {
                // A group of none but the expelled must be able to hand its cell on.
                SeatTalk::Canvass { .. } => Needs::Lineage,
                SeatTalk::Invite { .. } | SeatTalk::Prepare { .. } | SeatTalk::Wake { .. } => Needs::Seat,
            },
            Self::Offer(_, talk) => match talk {
                OfferTalk::Woken { .. } | OfferTalk::Retiring | OfferTalk::Room { .. } => Needs::Seat,
                OfferTalk::Willing { .. } | OfferTalk::Unwilling | OfferTalk::Full | OfferTalk::Busy { .. } => {
                    Needs::Admission
                }
                OfferTalk::Copying | OfferTalk::Ready(_) | OfferTalk::Prepared { .. } => Needs::Admission,
            },
            Self::Chunk(_, talk) => match talk {
                ChunkTalk::Want { .. } => Needs::Admission,
                ChunkTalk::Have | ChunkTalk::Lack | ChunkTalk::Busy => Needs::Nothing,
            },
            Self::Compare(cell, comparison) => match comparison {
                Comparison::State(_) => Needs::Seat,
                Comparison::History(_) | Comparison::Forked => Needs::Fellowship(*cell),
                Comparison::Followed(_) => Needs::Fellowship(*cell),
                Comparison::Compatible { .. } | Comparison::BorneOut(..) | Comparison::Referred(_) => Needs::Admission,
                Comparison::Unreferred | Comparison::Referring(_) => Needs::Fellowship(*cell),
            },
            Self::Admission(talk) => match talk {
                AdmissionTalk::Who | AdmissionTalk::Lineage(..) => Needs::Nothing,
                AdmissionTalk::Digest(_) | AdmissionTalk::Expulsions { .. } => Needs::Nothing,
                AdmissionTalk::Have { .. } => Needs::Lineage,
            },
        }
    }

    /// Whether the sender's lineage should go ahead of it: it needs one, or it will be believed sooner from the admitted.
    pub fn calls_for_lineage(&self) -> bool {
        !matches!(self.needs(), Needs::Nothing | Needs::Seat)
            || matches!(self, Self::Overlay(overlay::Message::Answer { value: Some(_), .. }))
            || matches!(self, Self::Petition(_, Petition::Word { word: Word::Offer { .. }, .. }))
    }

    /// The cell whose voter the sender must be, if the message is to count. A group checks its own messages, and a feed
    /// knows its own coordinator.
    pub fn speaks_for(&self) -> Option<CellId> {
        match *self {
            Self::Answer(_, Answer::Beside(_)) => None,
            Self::Answer(cell, _)
            | Self::Petition(_, Petition::Word { from: cell, .. })
            | Self::Petition(
                _,
                Petition::Thaw(cell, ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. }),
            )
            | Self::Petition(_, Petition::Thaw(_, ThawTalk::Cede(cell, _)))
            | Self::Deposit { custodian: cell, .. }
            | Self::Seat(cell, SeatTalk::Invite { .. })
            | Self::Seat(_, SeatTalk::Prepare { parent: cell } | SeatTalk::Wake { parent: cell, .. }) => Some(cell),
            Self::Petition(..) | Self::Seat(_, SeatTalk::Canvass { .. }) | Self::Offer(..) | Self::Compare(..) => None,
            Self::Poll(..) | Self::Friends { .. } | Self::HostName(_) | Self::Providers(_) | Self::Admission(_) => None,
            Self::Copies(_) => None,
            Self::Overlay(_) | Self::Group(..) | Self::Route(..) | Self::Feed(..) | Self::Chunk(..) => None,
        }
    }

    /// The sender's own account of the group that it speaks for, which saves asking for it.
    pub fn account(&self) -> Option<&Hint> {
        match self {
            Self::Petition(_, Petition::Word { hint, .. } | Petition::Thaw(_, ThawTalk::Begin(hint))) => {
                Some(hint).filter(|hint| !hint.voters.is_empty())
            }
            Self::Answer(_, Answer::Welcome(welcome)) => Some(&welcome.hint).filter(|hint| !hint.voters.is_empty()),
            _ => None,
        }
    }
}

/// What somebody says of a cell's group. `env::routes` decides whether to believe it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hint {
    pub epoch: Epoch,
    pub coordinator: Option<Contact>,
    /// The index of the roster that `voters` come from.
    pub roster: Index,
    pub voters: Vec<Contact>,
    pub footing: Footing,
}

/// What the teller makes of the roster that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Footing {
    #[default]
    Firm,
    /// It cannot reach a majority of these voters.
    Stranded,
    /// Nor will it ever, since too many have given up their seats. So it is no witness against a later roster.
    Defunct,
}

impl Hint {
    /// It says nothing of the voters.
    pub fn of_coordinator(epoch: Epoch, coordinator: Contact) -> Self {
        Self { epoch, coordinator: Some(coordinator), ..Self::default() }
    }

    /// Without the voters, if they are those of the `known` roster.
    pub fn beyond(mut self, known: Index) -> Self {
        if self.roster == known {
            self.voters.clear();
        }
        self
    }

    /// The same, from somebody who does not claim to host the cell.
    pub fn into_hearsay(self) -> Self {
        Self { roster: Index(0), ..self }
    }

    pub fn is_stranded(&self) -> bool {
        self.footing != Footing::Firm
    }

    pub fn is_defunct(&self) -> bool {
        self.footing == Footing::Defunct
    }

    pub fn names(&self, peer: PeerId) -> bool {
        self.coordinator.iter().chain(&self.voters).any(|voter| voter.id == peer)
    }
}

/// To a cell's coordinator. Any other peer answers with what it knows of the group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Petition {
    /// Log in, or show that a view is current. `asked` comes back in the welcome.
    Enter(Box<Entrance>),
    Act {
        login: u32,
        key: RequestKey,
        action: Bytes,
        /// The action is meant for another cell, so it is to be refused unless it has an outcome.
        is_astray: bool,
        signature: Option<Signature>,
        /// Since the client asked, perhaps through earlier coordinators.
        waited_ms: u16,
        /// To where a far crossing leads, if the player has looked.
        way: Option<Box<Hint>>,
    },
    /// Still watching.
    Stay,
    Goodbye,
    /// This relay has gone quiet.
    Starved(PeerId),
    Audit(Tag),
    /// Somebody needs this child of yours, and cannot find it.
    Beget(CellId),
    /// From the coordinator of another cell.
    Word {
        from: CellId,
        /// It has the voters only if the receiver may never have heard of the cell.
        hint: Hint,
        word: Word,
    },
    /// From a watcher in a crowd, whose uplink is no longer what it said.
    Gauged(Vitals),
    Snapshot(Tag),
    Mail(Tag, Box<crate::cell::Mail>),
    /// To the home of an invite's maker: let me in.
    Apply(Box<Application>),
    /// With a number that comes back in the answer.
    Invites(u32, InviteRequest),
    /// To a custodian, about this ward.
    Thaw(CellId, ThawTalk),
    /// The same question as `Beget`, from one who does not want that child born.
    IsBorn(CellId),
}

impl Petition {
    #[deny(clippy::wildcard_enum_match_arm)]
    fn needs(&self) -> Needs {
        match self {
            Self::Apply(_) => Needs::Nothing,
            Self::Word { .. } => Needs::Seat,
            Self::Thaw(_, talk) => match talk {
                ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. } => Needs::Seat,
                ThawTalk::Cede(..) => Needs::Seat,
                ThawTalk::Ask | ThawTalk::Copying | ThawTalk::Held { .. } => Needs::Admission,
                ThawTalk::Running | ThawTalk::Woken | ThawTalk::Claim(..) => Needs::Admission,
            },
            Self::Enter(_) | Self::Act { .. } | Self::Stay | Self::Goodbye | Self::Starved(_) => Needs::Admission,
            Self::Audit(_) | Self::Beget(_) | Self::IsBorn(_) | Self::Gauged(_) | Self::Snapshot(_) => Needs::Admission,
            Self::Mail(..) | Self::Invites(..) => Needs::Admission,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ThawTalk {
    /// From anybody: how does it stand? The ward itself answers a member, by committing an entry.
    Ask,

    // From the ward's members.
    Begin(Hint),
    Promise(Box<Promise>),
    /// Free me. I promised in this round.
    Release {
        round: Round,
        member: MemberId,
    },

    /// From a custodian that is later in line: count these promises as your own.
    Cede(CellId, Box<Parcel>),

    // The answers to a [`DepositTalk`].
    Copying,
    Held {
        image: Vec<ChunkRef>,
        seat: Option<MemberId>,
    },
    /// I host the ward, and it has committed an entry since you asked.
    Running,
    Woken,

    /// What a `Begin` or a `Promise` comes to if its sender is not known to be a voter: the roster that it claims, and the promise.
    Claim(Index, Option<Box<Promise>>),
}

/// What a custodian asks of a ward's voters just now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wants {
    pub promises: bool,
    /// The best log is lost, so those who have promised should offer theirs again.
    pub log: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DepositTalk {
    /// Copy this, and keep it for a few minutes. With `seat`, also keep a seat on disk in the ward's successor. A log that
    /// `is_claimed` is held beside the best, not in its place.
    Hold { contents: Contents, sources: Vec<Contact>, seat: bool, is_claimed: bool },
    /// The custodian has committed this successor.
    Wake { founding: Founding, sources: Vec<Contact>, referrals: Referrals },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Application {
    pub maker: PeerId,
    pub code: CodeId,
    pub proof: Signature,
    pub name: String,
    /// From a long invite.
    pub permit: Option<Box<Permit>>,
}

/// Each is answered with all of one maker's invites.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum InviteRequest {
    List(PeerId),
    Record(Box<Permit>),
    /// With the id of its code.
    Withdraw(PeerId, CodeId),
    /// Record this guest of that invite, which came before an expulsion closed it.
    Spare(PeerId, CodeId, PeerId),
}

impl InviteRequest {
    pub fn maker(&self) -> PeerId {
        match self {
            Self::List(maker) | Self::Withdraw(maker, _) | Self::Spare(maker, ..) => *maker,
            Self::Record(permit) => permit.maker.peer(),
        }
    }
}

/// The expulsions in one message. The longest fits, and their signatures take a few milliseconds to check.
pub(crate) const MAX_EXPULSION_BYTES: usize = 15 << 10;

/// Digests are of all the expulsions that the sender knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AdmissionTalk {
    /// Show me your lineage.
    Who,
    Lineage(Chain, Option<Hash>),
    Digest(Option<Hash>),
    /// Send me the others. With `answer`, say the same if you lack any of these.
    Have {
        ids: Vec<ExpulsionId>,
        answer: bool,
    },
    /// They are news unless they were asked for.
    Expulsions {
        expulsions: Vec<Expulsion>,
        is_news: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entrance {
    pub login: Login,
    pub asked: u32,
    pub vitals: Vitals,
    /// The parent that feeds this player already. A new coordinator leaves it there.
    pub perch: Option<PeerId>,
    /// The voters of this roster need not be repeated.
    pub roster: Index,
    pub start: Option<Box<(Start, Hint)>>,
    /// The latest that this cell has welcomed the player at.
    pub seen: Option<Position>,
}

/// Between cells. Each but `Offer` and `Later` reports something committed, and each may be repeated at any time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Word {
    Offer {
        player: Contact,
        id: ActionId,
        vitals: Vitals,
    },
    Reserved {
        player: PlayerId,
        id: ActionId,
        room: bool,
    },
    /// The offer was heard, but too many are arriving: make it again.
    Later {
        player: PlayerId,
        wait_ms: u16,
    },
    Deliver(Box<Delivery>),
    Delivered(TransferNumber),
    /// To an avatar's home.
    Moved(PlayerId, Whereabouts),
    /// From it: it knows of this many crossings.
    Noted(PlayerId, u64),
}

/// From a cell to a player.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Welcome(Box<Welcome>),
    /// Not sent for a saved action whose event is on its way.
    Outcome(RequestKey, Outcome),
    /// This copy of the action was not proposed, for want of room.
    Overloaded(RequestKey),
    /// I coordinate, and you are not among my watchers: enter.
    Lead(Epoch),
    /// Your avatar has gone there, or with `None`, this cell knows nothing of it.
    Elsewhere(Option<(Whereabouts, Hint)>),
    /// You are about to cross into that cell, and these are its voters.
    Ahead(CellId, Hint),
    /// Your avatar has this login, which is not yours.
    Fenced(Login),
    /// One member's last committed state.
    Glimpse {
        crossings: u64,
        scene: Box<protocol::Scene>,
    },
    Audit(Tag, Epoch, Box<protocol::Audit>),
    /// To a newcomer, from its inviter: I am in this cell.
    Beside(Hint),
    /// What you have seen of this cell is not in my history of it.
    Forked,
    Snapshot(Tag, Box<Snapshot>),
    /// That mail is committed.
    Posted(Tag, Option<game::Breach>),
    /// One member's last committed state, for somebody who is not in the cell, and how many proposals led to it.
    Afar(Tag, u64, Box<protocol::Scene>),
    /// From a custodian.
    Thaw {
        ward: CellId,
        report: Report,
        wants: Wants,
    },
    /// The maker's lineage, and the half of the invite's key that the applicant lacks.
    Admission(Result<Box<(Chain, wire::Stub)>, Rejection>),
    Invites {
        serial: u32,
        makers: Vec<Maker>,
        is_full: bool,
    },
    /// One member's committed log, as a snapshot.
    Copy(Tag, Box<Patch>),
    /// This copy of a long action was not proposed, since its player has had its share of the uplink. A later one may be.
    NotYet(RequestKey),
    /// This child of mine has not been born.
    Unborn(CellId),
}

/// An avatar's private state at a version that was committed after it was asked for, or after it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub login: Login,
    /// Zero if it was not asked for, but sent on arrival.
    pub asked: u32,
    pub crossings: u64,
    pub position: Position,
    pub version: Version,
    pub tick: Tick,
    pub present: bool,
    pub private: Bytes,
    pub last_action: ActionId,
    pub hint: Hint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RouteTalk {
    /// Who coordinates? With `doubt`, the one that the asker knew does not answer. The voters of `roster` need not be
    /// repeated.
    Where {
        doubt: bool,
        roster: Index,
    },
    Here(Hint),
    NotHere,
    /// To any member: show me your last committed state.
    Peek,
    /// To an inviter. The cell is the invite's.
    WhereAreYou,
    /// To any member: show me what a stranger may see of your last committed state.
    Afar(Tag),
    /// Follows `Here` if the asker has doubts, and the cell saves nothing.
    Stalled(Box<Stall>),
}

/// Between friends who keep copies of a small world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CopyTalk {
    /// Which of your replicas have changed since you last told me?
    Ask { since: Option<Moment> },
    /// With the last entry that each has applied.
    Tell { until: Moment, cells: Vec<(CellId, crate::backup::Tip)> },
    /// To any member: bring my copy of this cell up to date.
    Want { cell: CellId, serial: Tag, have: Outline },
}

/// A time on one peer's clock, which means nothing in another run of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub run: Duration,
    pub uptime: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FeedTalk {
    /// From the coordinator: take your events from `parent`, and, as a `relay`, pass them on.
    Assign {
        epoch: Epoch,
        parent: Contact,
        relay: bool,
        /// The coordinator's signature on this place, for a parent that is a relay. The coordinator knows its own children.
        pass: Option<Box<Signature>>,
    },
    /// Send me what follows this version, or a snapshot, and the attachment unless it is this one.
    Tap {
        have: Option<Version>,
        attachment: Option<Hash>,
        relay: bool,
        pass: Option<Box<Signature>>,
    },
    Renew,
    Untap,
    Batch(Sealed),
    /// `proof` is the signed batch that ends at `version`. A coordinator needs none.
    Snapshot {
        version: Version,
        tick: Tick,
        view: Bytes,
        proof: Option<Sealed>,
    },
    /// In the body.
    Attachment,
}

/// An encoded batch of events, signed by its coordinator if it may pass through other hands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub batch: Bytes,
    pub signature: Option<Signature>,
}

/// To a peer that might take a seat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SeatTalk {
    /// Would you? `sample` is one of the cell's chunks, and `ahead` is how many running members and
    /// recruits it has before you. The fewer, the more urgent is your copy.
    Canvass { sample: Option<Hash>, ahead: usize },
    /// Copy these from the voters, to whom a small world adds its running learners. Repeated for as long as it stands.
    Invite { chunks: Vec<ChunkRef>, voters: Vec<Contact>, ahead: usize, tick: Tick, referrals: Referrals },
    /// Keep a seat on disk in a cell that `parent` may beget.
    Prepare { parent: CellId },
    /// The parent has committed this founding roster.
    Wake { parent: CellId, era: Era, voters: Vec<(MemberId, Contact)> },
}

/// The answers to [`SeatTalk`], addressed to the cell that asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OfferTalk {
    /// Lower is more willing.
    Willing {
        burden: u32,
    },
    Unwilling,
    /// Its owner allows it no more seats.
    Full,
    /// Not just now: too many cells are being copied for one with so many `ahead`.
    Busy {
        ahead: usize,
    },
    Copying,
    Ready(MemberId),
    Prepared {
        child: CellId,
        seat: MemberId,
    },
    Woken {
        child: CellId,
    },
    /// Unasked, from a member at its owner's limit: put somebody else in my place. Repeated for as long as it stands.
    Retiring,
    /// The same, from one whose disk is filling: count on me for so many more bytes of long entries.
    Room {
        bytes: u32,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ChunkTalk {
    /// `ahead` is how many copies there are, or will be before the asker's.
    Want {
        ahead: usize,
    },
    /// In the body.
    Have,
    Lack,
    Busy,
}

/// Between a lone voter that cannot prove its disk current, and whoever it remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PollTalk {
    /// My logs of these cells end here, in these eras. Do you know of more?
    Ask(Vec<(CellId, Era, Index)>),
    Answer(Vec<(CellId, Known)>),
}

/// How far somebody knows a cell to have got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Known {
    /// Its replica has applied this entry.
    Hosted(Index),
    /// So had the one that it has since given up.
    Formerly(Index),
    /// Its player has been shown this version.
    Seen(Version),
    /// Its replica's log ends here, and may not be committed so far.
    Logged(Index),
}
