//! Which messages a visitor's peer may send, and which it hears.
//!
//! It hosts nothing, and a loan gives a door no say in the seats, invites or office that the visitor's key may have.

use super::{CellRequest, FeedTalk, Message, RouteTalk, SerialTalk, WordTalk};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Parties {
    Hosts,
    /// From anybody.
    ToAHost,
    /// To anybody.
    FromAHost,
    Anybody,
}

impl Message {
    pub fn may_come_from_a_visitor(&self) -> bool {
        matches!(self.parties(), Parties::ToAHost | Parties::Anybody)
    }

    pub fn concerns_a_visitor(&self) -> bool {
        matches!(self.parties(), Parties::FromAHost | Parties::Anybody)
    }

    /// Every kind is named, so that a new one cannot be added without a decision.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn parties(&self) -> Parties {
        use Parties::{Anybody, FromAHost, Hosts, ToAHost};
        match self {
            Self::Group(..) | Self::Append(..) | Self::Signing(..) | Self::Vetting(..) | Self::Bundle(_) => Hosts,
            Self::Seat(..) | Self::Offer(..) | Self::Compare(..) | Self::Deposit { .. } | Self::Copies(_) => Hosts,
            Self::Poll(..) | Self::Friends { .. } | Self::Doors(_) => Hosts,
            Self::Answer(..) | Self::HostName(_) | Self::Serial(SerialTalk::Tell(_)) => FromAHost,
            Self::Serial(SerialTalk::Show(_)) => ToAHost,
            Self::Overlay(overlay::Message::Answer { value: Some(_), .. }) => FromAHost,
            Self::Overlay(_) | Self::Chunk(..) | Self::Providers(_) | Self::Overview(_) => Anybody,
            Self::Admission(_) | Self::Bans(_) | Self::Order(_) | Self::Successor(_) => Anybody,
            Self::Request(_, request) => match request {
                CellRequest::Enter(_) | CellRequest::Act { .. } | CellRequest::Stay | CellRequest::Goodbye(_) => {
                    ToAHost
                }
                CellRequest::Starved(_) | CellRequest::Gauged(_) | CellRequest::Unanswered(_) => ToAHost,
                CellRequest::Approach { .. } | CellRequest::Expect { .. } | CellRequest::Invited(_) => ToAHost,
                CellRequest::CreateChild(..) | CellRequest::IsBorn(_) | CellRequest::Audit(_) => ToAHost,
                CellRequest::Apply(_) | CellRequest::AskApproval(_) => ToAHost,
                CellRequest::Mail(..) | CellRequest::Moderation(..) => ToAHost,
                CellRequest::FromCell { .. } | CellRequest::Relayed { .. } | CellRequest::Thaw(..) => Hosts,
                CellRequest::Snapshot(_) | CellRequest::Cut(..) => Hosts,
                CellRequest::Invites(..) | CellRequest::Order { .. } => Hosts,
            },
            Self::Route(_, talk) => match talk {
                RouteTalk::Peek | RouteTalk::Afar(_) | RouteTalk::Check(_) => ToAHost,
                RouteTalk::Where { .. } | RouteTalk::WhichWay | RouteTalk::WhyStalled => ToAHost,
                RouteTalk::WhereAreYou { .. } => ToAHost,
                RouteTalk::Here(_) | RouteTalk::NotHere | RouteTalk::Checked(..) | RouteTalk::Stalled(_) => FromAHost,
                RouteTalk::NotStalled => FromAHost,
            },
            Self::Feed(_, talk) => match talk {
                // Any watcher may be made a relay.
                FeedTalk::Subscribe { .. } | FeedTalk::Renew | FeedTalk::Unsubscribe | FeedTalk::ClockGains => Anybody,
                FeedTalk::Batch(..) | FeedTalk::Snapshot { .. } | FeedTalk::Attachment => Anybody,
                FeedTalk::Assign { .. } | FeedTalk::Draft(..) | FeedTalk::Receipt(..) => FromAHost,
                FeedTalk::Watchers(_) | FeedTalk::Notify(..) => Hosts,
                FeedTalk::Word(word) => match word {
                    WordTalk::Joint(..) | WordTalk::Wanted => Anybody,
                    WordTalk::WantedOutcome(_) => ToAHost,
                    WordTalk::Passed(..) | WordTalk::PassedOutcome(..) => FromAHost,
                    WordTalk::Events(..) | WordTalk::AskEvents(_) | WordTalk::Answers(_) => Hosts,
                    WordTalk::AskOutcome(..) | WordTalk::Outcome(..) => Hosts,
                },
            },
        }
    }
}
