//! Which messages may go without a session (`net/sessionless.rs`).

use super::{AdmissionTalk, Answer, BanTalk, CellMessage, CellRequest, FeedTalk, Message, OrderTalk, RouteTalk};

impl Message {
    /// It does no harm when an eavesdropper repeats it from another address: it only draws an answer, or stays true for ever.
    pub fn is_question(&self) -> bool {
        matches!(
            self,
            Self::Overlay(overlay::Message::Query { .. } | overlay::Message::Addresses { .. })
                | Self::Route(_, RouteTalk::Where { .. } | RouteTalk::WhereAreYou { .. } | RouteTalk::WhichWay)
                | Self::Feed(_, FeedTalk::Receipt(..))
                | Self::Request(_, CellRequest::FromCell { body: CellMessage::Attested(..), .. })
        )
    }

    /// It is a question that others could answer as well. If none does, the search asks again.
    pub fn is_part_of_a_search(&self) -> bool {
        matches!(
            self,
            Self::Overlay(overlay::Message::Query { cell: Some(_), .. })
                | Self::Route(_, RouteTalk::Where { .. } | RouteTalk::WhichWay)
        )
    }

    /// It is part of a short talk between strangers. It may arrive twice, and holds nothing that any member could not learn.
    pub fn is_brief(&self) -> bool {
        match self {
            // Neighbours have much to say, and a session finds the direct way through their routers.
            Self::Request(_, CellRequest::FromCell { body, .. }) => !matches!(body, CellMessage::Hello),
            Self::Route(_, talk) => matches!(
                talk,
                RouteTalk::Where { .. }
                    | RouteTalk::WhichWay
                    | RouteTalk::Here(_)
                    | RouteTalk::NotHere
                    | RouteTalk::Stalled(_)
                    | RouteTalk::WhereAreYou { .. }
            ),
            Self::Overlay(_) | Self::Answer(_, Answer::Beside(_)) | Self::Feed(_, FeedTalk::Receipt(..)) => true,
            // A few parents hear from the whole world.
            Self::Request(_, CellRequest::CreateChild(..) | CellRequest::IsBorn(_)) => true,
            Self::Answer(_, Answer::Born(..) | Answer::Unborn(_)) => true,
            // To a follower.
            Self::Request(_, CellRequest::Approach { tell: Some(_), .. }) => true,
            // What any new acquaintance is told.
            Self::Admission(AdmissionTalk::Who | AdmissionTalk::Lineage(..) | AdmissionTalk::Digest(_)) => true,
            Self::Order(OrderTalk::Rank(_)) | Self::Bans(BanTalk::Digest(_)) | Self::HostName(_) => true,
            _ => false,
        }
    }
}
