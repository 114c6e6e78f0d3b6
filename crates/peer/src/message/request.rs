//! What players and other cells ask of a cell's coordinator.

use std::time::Duration;

use group::{Attestation, ExportCertificate, Position, Subject};
use link::Vitals;
use protocol::Tag;
use serde::{Deserialize, Serialize};
use wire::{ActionId, Bytes, CellId, Contact, Index, PeerId, PlayerId, Signature, Version};

use super::{Application, Hint, InviteRequest, ModerationRequest, Needs, ThawTalk};
use crate::cell::{
    Complaint, Cut, Delivery, Departure, Export, Import, Login, RequestKey, Sequence, Start, TransferNotice,
    Whereabouts,
};

/// A player that has not been heard for this long has gone offline. A quiet one speaks twice as often, and more.
pub(crate) const WATCH_LEASE: Duration = Duration::from_secs(7);

/// To a cell's coordinator. But for an `Approach`, any other peer answers with what it knows of the group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "requests are encoded or obeyed at once, and boxed where they wait")]
pub(crate) enum CellRequest {
    /// Log in, or show that a view is current. `asked` comes back in the session reply.
    Enter(Box<Entrance>),
    Act {
        login: u32,
        key: RequestKey,
        sequence: Sequence,
        action: Bytes,
        /// The action is meant for another cell, so it is to be refused unless it has an outcome.
        is_astray: bool,
        /// Another copy may be at large, so only the log can refuse it.
        is_repeat: bool,
        signature: Signature,
        /// Since the client asked, perhaps through earlier coordinators.
        waited_ms: u16,
        /// To where a far crossing leads, if the player has looked.
        way: Option<Box<Hint>>,
    },
    /// Still watching.
    Stay,
    Goodbye(Login),
    /// This relay has gone quiet.
    Starved(PeerId),
    Audit(Tag),
    /// Somebody needs this child of yours, and cannot find it. These peers lie near its key.
    CreateChild(CellId, Vec<Contact>),
    /// From the coordinator of another cell.
    FromCell {
        from: CellId,
        /// It has the voters only if the receiver may never have heard of the cell.
        hint: Hint,
        body: CellMessage,
    },
    /// From a watcher in a crowd, whose uplink is no longer what it said.
    Gauged(Vitals),
    Snapshot(Tag),
    /// With the sender's login, unless it has yet to log in.
    Mail(Tag, Box<crate::cell::Posting>),
    /// To the home of an invite's maker: let me in.
    Apply(Box<Application>),
    /// With a number that comes back in the answer.
    Invites(u32, InviteRequest),
    /// To a custodian, about this ward.
    Thaw(CellId, ThawTalk),
    /// The same question as `CreateChild`, from one who does not want that child born.
    IsBorn(CellId),
    /// From a player: I have asked that cell to let me cross to you, so answer it without waiting for its offer.
    Approach {
        from: CellId,
        id: ActionId,
        /// That cell's coordinator, if the other voters are being asked too. Each then tells it that it is fit.
        tell: Option<PeerId>,
    },
    /// From a player whose new avatar is about to come from that cell.
    Expect {
        from: CellId,
        hint: Hint,
        vitals: Vitals,
    },
    /// From a player here: somebody whom I have invited is joining, and its avatar will come from that cell.
    Invited(CellId),
    /// From a fellow member: that cell's coordinator has made me this offer, and may still be shaking hands with you.
    Relayed {
        from: CellId,
        hint: Hint,
        traveller: PlayerAt,
        id: ActionId,
    },
    Moderation(Tag, ModerationRequest),
    /// To the cell that keeps the moderators' inbox: list me among the newcomers, by this name.
    AskApproval(String),
    /// From a player to each follower: the coordinator ignores this action, or without one, commits nothing.
    Unanswered(Option<Box<Complaint>>),
    /// To the root: commit `next` if your order is still of rank `last`, and say which you have then.
    Order {
        serial: Tag,
        last: wire::Rank,
        next: Option<Box<wire::Order>>,
    },
    /// From a backup: take up this number, and show your image for it.
    Cut(Tag, Cut),
}

impl CellRequest {
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(super) fn needs(&self) -> Needs {
        match self {
            Self::Apply(_) => Needs::Nothing,
            Self::FromCell { .. } => Needs::Seat,
            Self::AskApproval(_) => Needs::Lineage,
            Self::Moderation(..) | Self::Order { .. } | Self::Cut(..) => Needs::Admission,
            Self::Approach { .. } | Self::Relayed { .. } | Self::Unanswered(_) => Needs::Admission,
            Self::Thaw(_, talk) => match talk {
                ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. } => Needs::Seat,
                ThawTalk::Cede(..) => Needs::Seat,
                ThawTalk::Ask | ThawTalk::Copying | ThawTalk::Held { .. } | ThawTalk::Voters(_) => Needs::Admission,
                ThawTalk::Running | ThawTalk::Woken | ThawTalk::Claim(..) => Needs::Admission,
            },
            Self::Enter(_) | Self::Act { .. } | Self::Stay | Self::Goodbye(_) | Self::Starved(_) => Needs::Admission,
            Self::Audit(_) | Self::CreateChild(..) | Self::IsBorn(_) | Self::Gauged(_) | Self::Snapshot(_) => {
                Needs::Admission
            }
            Self::Mail(..) | Self::Invites(..) | Self::Expect { .. } | Self::Invited(_) => Needs::Admission,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entrance {
    pub login: Login,
    /// Of the login.
    pub signature: Signature,
    pub asked: u32,
    pub vitals: Vitals,
    /// The parent that feeds this player already. A new coordinator leaves it there.
    pub perch: Option<PeerId>,
    /// The voters of this configuration need not be repeated.
    pub config: Index,
    pub start: Option<Box<(Start, Hint, Signature)>>,
    /// That of this cell's latest session reply to the player.
    pub seen: Option<Position>,
    /// In a crowd, how far the player's view has got, if that is fresh. Then only a cell that has not got so far need reply.
    pub fresh_at: Option<Version>,
    /// The epoch of `seen` has committed at least so far.
    pub reached: Option<Index>,
    /// False if the player follows this cell's events, and only asks whether they are current.
    pub needs_view: bool,
}

/// A player, and the peer through which it plays.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PlayerAt {
    pub peer: Contact,
    /// Only if it is not that peer's id.
    player: Option<PlayerId>,
}

impl PlayerAt {
    pub fn new(player: PlayerId, peer: Contact) -> Self {
        Self { peer, player: Some(player).filter(|&it| it != peer.id) }
    }

    pub fn player(self) -> PlayerId {
        self.player.unwrap_or(self.peer.id)
    }
}

/// Between cells. Each may be repeated at any time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CellMessage {
    Offer {
        traveller: PlayerAt,
        id: ActionId,
        vitals: Vitals,
        /// Those that the avatar is under.
        rules: u16,
        /// Until the source gives up.
        left_ms: u16,
    },
    Reserved {
        player: PlayerId,
        id: ActionId,
        room: bool,
        /// The latest under which an avatar could land.
        rules: u16,
        /// Send the delivery only once, with its whole certificate.
        is_crowded: bool,
    },
    /// The offer was heard, but has to wait its turn. Repeat it only after this long.
    Later {
        player: PlayerId,
        wait_ms: u16,
        /// Who is about to take over. Meeting it can overlap the wait.
        successor: Option<Contact>,
    },
    /// With too few signatures, it is ahead of its commit, and the rest come as `Attested`.
    Deliver(Box<Delivery>, Box<Certified>),
    Delivered(Departure, PlayerId, Box<Certified>),
    /// To an avatar's home.
    Moved(PlayerId, Whereabouts, Box<Certified>),
    /// From it: it knows of this many crossings.
    Noted(PlayerId, u64, Box<Certified>),
    /// From a neighbour, only so that its sender is believed by the time that it has a traveller.
    Hello,
    /// From any voter that a traveller has approached: my disk works, and I follow this coordinator. A majority's stand for `Reserved`.
    Fit {
        player: PlayerId,
        id: ActionId,
        config: Index,
        /// From the coordinator, which has room: the latest under which an avatar could land.
        rules: Option<u16>,
    },
    /// From any voter: my signature of a delivery.
    Attested(Subject, Box<Attestation>),
}

/// What goes with every export. The number is signed too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Certified {
    pub cut: Cut,
    pub certificate: ExportCertificate,
}

impl Certified {
    pub fn import(self, from: CellId, export: Export) -> Import {
        Import { from, export, certificate: self.certificate, endorsement: None, cut: self.cut }
    }
}

impl CellMessage {
    pub fn of(export: Export, cut: Cut, certificate: ExportCertificate) -> Self {
        let certificate = Box::new(Certified { cut, certificate });
        match export {
            Export::Delivery(delivery) => Self::Deliver(delivery, certificate),
            Export::Notice(TransferNotice::Delivered(departure, player)) => {
                Self::Delivered(departure, player, certificate)
            }
            Export::Notice(TransferNotice::Moved(player, to)) => Self::Moved(player, to, certificate),
            Export::Notice(TransferNotice::Noted(player, crossings)) => Self::Noted(player, crossings, certificate),
        }
    }
}
