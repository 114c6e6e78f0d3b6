//! Everything that one peer says to another. A peer says the same things to itself, so no part of it needs to know
//! whether a coordinator, a relay or a neighbouring cell is near or far.

mod admission;
mod answer;
mod append;
mod bans;
mod brief;
mod bundle;
mod chunk;
mod comparison;
mod copies;
mod cut;
mod feed;
mod load;
mod moderation;
mod names;
mod order;
mod overview;
mod parties;
mod poll;
mod request;
mod route;
mod seat;
mod serial;
mod signing;
mod successor;
mod thaw;
mod vetting;
mod word;

use serde::{Deserialize, Serialize};
use wire::{Bytes, CellId, Hash};

pub(crate) use self::admission::{
    AdmissionTalk, Admittance, Application, ExpulsionId, InviteRequest, MAX_EXPULSION_BYTES, Ticket, Turn,
};
pub(crate) use self::answer::{Answer, Greeting, SessionReply};
pub(crate) use self::append::{AppendTalk, SIGNED_APPEND};
pub(crate) use self::bans::{BanTalk, LeftPart};
pub(crate) use self::bundle::{Bundle, Item};
pub(crate) use self::chunk::ChunkTalk;
pub(crate) use self::comparison::{Ancestry, Comparison};
pub(crate) use self::copies::{CopyTalk, Moment};
pub(crate) use self::cut::{CutAnswer, ShownImage};
pub(crate) use self::feed::{Draft, Drafted, FeedTalk, KeyShare, LockedSignature, SealedBatch};
pub(crate) use self::load::{Load, RateLimit};
pub(crate) use self::moderation::{ModerationAnswer, ModerationRequest};
pub(crate) use self::names::kinds;
pub(crate) use self::order::OrderTalk;
pub(crate) use self::overview::{OverviewTalk, Walk};
pub(crate) use self::poll::{Known, PollTalk};
pub(crate) use self::request::{CellMessage, CellRequest, Certified, Entrance, PlayerAt, WATCH_LEASE};
pub(crate) use self::route::{Assertion, Footing, Hint, RouteTalk, Stall};
pub(crate) use self::seat::{OfferTalk, SeatTalk};
pub(crate) use self::serial::{FolderId, Serial, SerialTalk};
pub(crate) use self::signing::{SigningRequest, SigningTalk};
pub(crate) use self::successor::{Detail, Inventory, News, Notice, SuccessorTalk};
pub(crate) use self::thaw::{DepositTalk, ThawTalk, Wants};
pub(crate) use self::vetting::VettingTalk;
pub(crate) use self::word::{Code, CodedWord, JointWord, KeyTag, Listener, Said, WordTalk};
pub(crate) use crate::cell::{BanPage, Expulsion, KeyPrefix, Ruling};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "one is read or written at a time, and boxed if it must wait")]
pub(crate) enum Message {
    Overlay(overlay::Message<Hint>),
    Group(CellId, group::Message),
    Request(CellId, CellRequest),
    Answer(CellId, Answer),
    Route(CellId, RouteTalk),
    Feed(CellId, FeedTalk),
    Seat(CellId, SeatTalk),
    Offer(CellId, OfferTalk),
    Chunk(Hash, ChunkTalk),
    Compare(CellId, Comparison),
    /// With the poll's nonce.
    Poll(u64, PollTalk),
    /// Whom I know, myself included, and the rules that each was last seen with. With `answer`, tell me the same.
    Friends {
        known: Vec<(protocol::Friend, Option<u16>)>,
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
    Bans(BanTalk),
    Successor(SuccessorTalk),
    Order(OrderTalk),
    Append(CellId, AppendTalk),
    Signing(CellId, SigningTalk),
    Overview(OverviewTalk),
    Vetting(CellId, VettingTalk),
    Bundle(Bundle),
    /// Those that the sender knows. If it is one, that comes first.
    Doors(Vec<wire::Door>),
    Serial(SerialTalk),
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
            Self::Overlay(_) | Self::Providers(Some(_)) | Self::Successor(_) | Self::Order(_) => Needs::Nothing,
            // Silence would tell an old folder that it is current, and the answer is only a number.
            Self::Poll(_, PollTalk::Ask(_)) => Needs::Nothing,
            Self::Poll(_, PollTalk::Answer(..)) => Needs::Admission,
            // It proves itself, and an old disk may not know who has been admitted since.
            Self::Serial(SerialTalk::Show(_)) => Needs::Nothing,
            Self::Serial(SerialTalk::Tell(_)) => Needs::Admission,
            Self::Group(..) | Self::Append(..) | Self::Answer(..) | Self::Deposit { .. } => Needs::Seat,
            Self::Friends { .. } | Self::HostName(_) | Self::Providers(None) | Self::Copies(_) => Needs::Admission,
            Self::Overview(_) | Self::Doors(_) => Needs::Admission,
            Self::Signing(..) | Self::Vetting(..) => Needs::Seat,
            // Each message in it has needs of its own.
            Self::Bundle(_) => Needs::Nothing,
            Self::Request(_, request) => request.needs(),
            Self::Route(_, talk) => match talk {
                RouteTalk::Where { .. } | RouteTalk::Here(_) | RouteTalk::NotHere | RouteTalk::WhereAreYou { .. } => {
                    Needs::Nothing
                }
                RouteTalk::WhichWay => Needs::Nothing,
                RouteTalk::Peek
                | RouteTalk::Check(_)
                | RouteTalk::Checked(..)
                | RouteTalk::Afar(..)
                | RouteTalk::Stalled(_)
                | RouteTalk::NotStalled
                | RouteTalk::WhyStalled => Needs::Admission,
            },
            Self::Feed(_, talk) => match talk {
                FeedTalk::Assign { .. }
                | FeedTalk::Draft(..)
                | FeedTalk::Watchers(_)
                | FeedTalk::Notify(..)
                | FeedTalk::Receipt(..) => Needs::Seat,
                FeedTalk::Subscribe { .. }
                | FeedTalk::Renew
                | FeedTalk::Word(WordTalk::Wanted | WordTalk::WantedOutcome(_)) => Needs::Admission,
                FeedTalk::Word(WordTalk::Joint(..)) => Needs::Nothing,
                FeedTalk::Word(_) => Needs::Seat,
                FeedTalk::Unsubscribe
                | FeedTalk::Batch(..)
                | FeedTalk::Snapshot { .. }
                | FeedTalk::Attachment
                | FeedTalk::ClockGains => Needs::Nothing,
            },
            Self::Seat(_, talk) => match talk {
                // A group of none but the expelled must be able to hand its cell on.
                SeatTalk::PollCandidate { .. } => Needs::Lineage,
                SeatTalk::Invite { .. } | SeatTalk::Prepare { .. } | SeatTalk::Wake { .. } => Needs::Seat,
                SeatTalk::Forewarn => Needs::Admission,
            },
            Self::Offer(_, talk) => match talk {
                OfferTalk::Woken { .. } | OfferTalk::Retiring | OfferTalk::Room { .. } | OfferTalk::Clock(_) => {
                    Needs::Seat
                }
                OfferTalk::Willing { .. } | OfferTalk::Unwilling | OfferTalk::Full | OfferTalk::Busy { .. } => {
                    Needs::Admission
                }
                OfferTalk::Copying(_) | OfferTalk::Ready(_) | OfferTalk::Prepared { .. } => Needs::Admission,
            },
            Self::Chunk(_, talk) => match talk {
                ChunkTalk::Want { .. } => Needs::Admission,
                ChunkTalk::Have | ChunkTalk::Lack | ChunkTalk::Busy => Needs::Nothing,
            },
            Self::Compare(cell, comparison) => match comparison {
                Comparison::History(..) | Comparison::Forked => Needs::Fellowship(*cell),
                Comparison::Later { .. } | Comparison::RollCall { .. } | Comparison::Present { .. } => Needs::Admission,
            },
            Self::Bans(talk) => match talk {
                BanTalk::Pages { .. } => Needs::Nothing,
                BanTalk::IsApproved(_) => Needs::Lineage,
                BanTalk::LeftBehind(_) | BanTalk::Noted => Needs::Admission,
                // A banned peer must be able to learn that its ban has been lifted.
                BanTalk::Digest(_) | BanTalk::Compare { .. } | BanTalk::Want { .. } => Needs::Lineage,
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
            || matches!(self, Self::Seat(_, SeatTalk::Prepare { .. }))
            || matches!(self, Self::Overlay(overlay::Message::Answer { value: Some(hint), .. }) if !hint.is_hearsay())
            || match self {
                Self::Request(_, CellRequest::FromCell { body, hint, .. }) => match body {
                    CellMessage::Offer { .. } | CellMessage::Hello => true,
                    CellMessage::Reserved { .. } => !hint.voters.is_empty(),
                    _ => false,
                },
                _ => false,
            }
    }

    /// The cell whose state it asks for, without becoming a watcher.
    pub fn looks_at(&self) -> Option<CellId> {
        match *self {
            Self::Request(cell, CellRequest::Audit(_) | CellRequest::Snapshot(_) | CellRequest::Cut(..))
            | Self::Route(cell, RouteTalk::Peek | RouteTalk::Afar(..)) => Some(cell),
            _ => None,
        }
    }

    /// Whether a traveller waits for it, and nothing follows it that would show its loss.
    pub fn is_step_of_a_crossing(&self) -> bool {
        match self {
            Self::Request(_, CellRequest::FromCell { body, .. }) => {
                matches!(body, CellMessage::Offer { .. } | CellMessage::Reserved { .. } | CellMessage::Deliver(..))
            }
            Self::Answer(_, Answer::SessionReply(reply)) => reply.asked == 0,
            // A newcomer's first crossing is from its home.
            Self::Request(_, CellRequest::Enter(entrance)) => entrance.start.is_some(),
            Self::Request(_, CellRequest::Apply(_) | CellRequest::Expect { .. }) => true,
            Self::Answer(_, Answer::Admission(Ok(_))) => true,
            _ => false,
        }
    }

    /// The cell whose voter the sender must be, if the message is to count. A group checks its own messages, and a feed
    /// knows its own coordinator.
    pub fn speaks_for(&self) -> Option<CellId> {
        match *self {
            Self::Answer(_, Answer::Beside(_)) => None,
            Self::Answer(cell, _)
            | Self::Feed(cell, FeedTalk::Word(WordTalk::PassedOutcome(..)))
            | Self::Request(_, CellRequest::FromCell { from: cell, .. })
            | Self::Request(
                _,
                CellRequest::Thaw(cell, ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. }),
            )
            | Self::Request(_, CellRequest::Thaw(_, ThawTalk::Cede(cell, _)))
            | Self::Deposit { custodian: cell, .. }
            | Self::Seat(cell, SeatTalk::Invite { .. } | SeatTalk::Forewarn)
            | Self::Seat(_, SeatTalk::Prepare { parent: cell, .. } | SeatTalk::Wake { parent: cell, .. }) => Some(cell),
            Self::Request(..) | Self::Seat(_, SeatTalk::PollCandidate { .. }) | Self::Offer(..) | Self::Compare(..) => {
                None
            }
            Self::Poll(..)
            | Self::Serial(_)
            | Self::Friends { .. }
            | Self::HostName(_)
            | Self::Doors(_)
            | Self::Providers(_)
            | Self::Admission(_)
            | Self::Overview(_)
            | Self::Bans(_) => None,
            Self::Copies(_)
            | Self::Successor(_)
            | Self::Order(_)
            | Self::Append(..)
            | Self::Signing(..)
            | Self::Bundle(_)
            | Self::Vetting(..) => None,
            Self::Overlay(_) | Self::Group(..) | Self::Route(..) | Self::Feed(..) | Self::Chunk(..) => None,
        }
    }

    /// The sender's own account of the group that it speaks for, which saves asking for it.
    pub fn account(&self) -> Option<&Hint> {
        match self {
            Self::Request(_, CellRequest::FromCell { hint, .. } | CellRequest::Thaw(_, ThawTalk::Begin(hint))) => {
                Some(hint).filter(|hint| !hint.voters.is_empty())
            }
            Self::Seat(_, SeatTalk::Prepare { account, .. }) => Some(&**account).filter(|hint| !hint.voters.is_empty()),
            Self::Answer(_, Answer::SessionReply(reply)) => Some(&reply.hint).filter(|hint| !hint.voters.is_empty()),
            _ => None,
        }
    }
}
