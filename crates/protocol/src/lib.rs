//! What a client and its own peer say to each other. `docs/PROTOCOL.md` tells the same story in prose.
//!
//! A real client exchanges these as JSON over a WebSocket; the simulator's bots exchange the values themselves.
//!
//! Each type parameter stands for something of the game's. To the peer those are bytes, which is the default. To a
//! client they are the types of the game's [`Dialect`], and the peer's shell translates. In TypeScript they are names
//! that the game declares.

mod dialect;
mod invitations;
mod moderation;
mod orders;
mod outcome;
mod overview;
mod status;
mod successor;
pub mod visit;

use std::sync::Arc;

pub use dialect::{Dialect, Opaque, Progress, ReplyIn, RequestIn, Value};
use game::Breach;
pub use invitations::{Admission, Expellee, Forecast, Guest, Invitation, InviteOptions, Queued, Rejection};
pub use moderation::{
    Ban, BanList, Inbox, LeftKind, LeftRuling, MAX_REPORT, Moderation, NO_AVATAR, NOT_CONFIRMED, Newcomer, PlayerReport,
};
pub use orders::{Amendment, InForce, STILL_FETCHING};
pub use outcome::{Outcome, Refusal};
pub use overview::{CellList, Overview, PlayerCount, RefusalCount, ReleaseCount, Timings};
use serde::{Deserialize, Serialize};
pub use status::{
    Alarm, Cause, Dominated, Friend, FriendsRelease, Hosted, Limit, NO_ROLLBACK, Restored, Role, Status,
    SymmetricRouters, Thaw, Trouble, Uplink, Waiting,
};
pub use successor::{AvatarFate, Obstacle, Successor, SuccessorLoss};
use ts_rs::TS;
use wire::{ActionId, Branch, Bytes, CellId, Data, Epoch, Hash, PeerId, PlayerId, Tick, Version};

/// Raised whenever a request or reply changes its form or meaning.
pub const API_VERSION: u16 = 2;
/// A peer hangs up on a request of more bytes. It is several times the longest action that a group bears, in base64.
pub const MAX_REQUEST: usize = 256 << 10;

/// Ids are below this, so that JavaScript can count them.
pub const ID_LIMIT: u64 = 1 << 53;
/// Below this, which is the year 2184 in microseconds, an id may be any distance above the last.
pub const FREE_IDS: u64 = ID_LIMIT / 4 * 3;
/// From there on it may be only this far above, so that billions are left whatever a client does.
pub const ID_STRIDE: u64 = 1 << 16;

/// Chosen by the client, and repeated in the one reply that answers the request.
pub type Tag = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
#[serde(tag = "type", rename_all = "snake_case")]
#[ts(concrete(A = ()))]
pub enum Request<A = Bytes> {
    /// Follow the player from cell to cell: a [`Reply::View`], then [`Reply::Events`], and a new view at each border.
    Subscribe {
        /// Where this client had got to. If the peer still has what came next, it sends that instead of a view.
        #[serde(default)]
        resume: Option<Position>,
        /// How far this client has seen other cells. It is never shown anything older than these, or than `resume`.
        #[serde(default)]
        seen: Vec<Position>,
    },
    /// Answered by one [`Reply::Outcome`] within about ten seconds.
    Act {
        /// Greater than any that this player has used, unless this is a retry. See [`Scene::last_action`].
        id: ActionId,
        #[ts(type = "Action")]
        action: A,
        /// Whether this id was sent before, perhaps to an earlier run of the peer.
        #[serde(default)]
        retry: bool,
        /// Drawn at random by the client, and the same in each retry. It tells this request from another client's with the same id.
        #[serde(default)]
        #[ts(optional, type = "number")]
        nonce: Option<u64>,
        /// Where the action is meant to happen. It is refused if the avatar is in another cell by then.
        #[serde(default)]
        #[ts(optional)]
        cell: Option<CellId>,
    },
    /// The player's cell as it is now, once.
    Look {
        tag: Tag,
    },
    /// Everything that any cell holds, as it is now.
    Audit {
        tag: Tag,
        cell: CellId,
    },
    /// A cell from afar, as one of its hosts last knew it. A cell that
    /// nobody has entered does not answer. With no `cell`, it is the one that takes this player's post, and
    /// the letters in the answer count as shown, so that newer ones may push them out.
    Peek {
        tag: Tag,
        #[serde(default)]
        cell: Option<CellId>,
    },
    /// Answered as a `peek` with no `cell` is. But a friend's letters count as shown only up to the one that `shown` names, by
    /// its writer and its id, which is its date unless an earlier letter had that.
    Mailbox {
        tag: Tag,
        #[serde(default)]
        #[ts(type = "Array<[PeerId, number]>")]
        shown: Vec<(PlayerId, u64)>,
    },
    /// Sends an action to another player, wherever they are. After an error it may or may not have been saved, and
    /// sending it again with the same `nonce` is safe.
    Post {
        tag: Tag,
        to: PlayerId,
        #[ts(type = "Action")]
        action: A,
        /// Drawn at random for each request, and the same when it is sent again.
        #[serde(default)]
        #[ts(optional, type = "number")]
        nonce: Option<u64>,
    },
    /// Any cell as it is now, for a backup. It comes as a [`Reply::Read`], in a form that only this release can use.
    Snapshot {
        tag: Tag,
        cell: CellId,
    },
    /// For the peer's own copies of a small world: how far its friends say that each cell has got. It comes in the same way.
    #[ts(skip)]
    Changes {
        tag: Tag,
    },
    /// For the same: what one of a cell's hosts has beyond the copy that is outlined. It never delays play.
    #[ts(skip)]
    Copy {
        tag: Tag,
        cell: CellId,
        have: Data,
    },
    /// For a successor: who is online, and what one of them has.
    #[ts(skip)]
    Collect {
        tag: Tag,
        what: Data,
    },
    /// A chunk of any cell.
    Read {
        tag: Tag,
        cell: CellId,
        hash: Hash,
    },
    Status {
        tag: Tag,
    },
    /// Makes a new invite. It is answered once the invite works without this peer.
    Invite {
        tag: Tag,
        #[serde(default)]
        #[ts(as = "Option<InviteOptions>", optional)]
        options: InviteOptions,
    },
    /// The invites that a player has made, and who came by them.
    Invitations {
        tag: Tag,
        maker: PlayerId,
    },
    /// Closes an invite, and leaves those who came by it alone. Answered by the maker's [`Reply::Invitations`].
    Withdraw {
        tag: Tag,
        maker: PlayerId,
        invite: Branch,
    },
    /// The same by the text of a long invite, which its cell may not list yet.
    WithdrawLong {
        tag: Tag,
        invite: String,
    },
    /// Expels one guest of an invite, or all of them, with all whom they invited, and closes the invite. It cannot be
    /// undone. Answered by the maker's [`Reply::Invitations`].
    Expel {
        tag: Tag,
        maker: PlayerId,
        invite: Branch,
        guest: Option<PlayerId>,
    },
    /// The owner's word that the data folder is no old copy, and that no copy of it has run elsewhere. A false word can
    /// lose saved actions, so a client sends this only when a person has said so.
    Vouch {
        tag: Tag,
        /// A request with this is refused, and gives no word: a world is never rolled back.
        #[serde(default)]
        accept_loss: bool,
    },
    /// Who is out of the world once these are expelled, and who plays on. It changes nothing.
    Forecast {
        tag: Tag,
        targets: Vec<Expellee>,
    },
    /// Makes the change, if there is one, and lists the bans.
    Moderate {
        tag: Tag,
        change: Option<Moderation>,
        /// A repeat with the same nonce and tag gets the first answer.
        #[serde(default)]
        #[ts(optional, type = "number")]
        nonce: Option<u64>,
    },
    /// Tells the moderators of a player. Answered by [`Reply::Posted`] once it is saved in their inbox.
    Report {
        tag: Tag,
        player: PlayerId,
        text: String,
    },
    /// This and the next three are for the founder and the moderators.
    Inbox {
        tag: Tag,
    },
    /// Takes reports out of the inbox. Answered by [`Reply::Posted`].
    Resolve {
        tag: Tag,
        reports: Vec<u32>,
    },
    /// Finds the cell that has a player's avatar.
    Locate {
        tag: Tag,
        player: PlayerId,
    },
    /// Does a moderator's action in any cell. Answered by [`Reply::Posted`].
    Intervene {
        tag: Tag,
        cell: CellId,
        #[ts(type = "Action")]
        action: A,
        /// As for a post.
        #[serde(default)]
        #[ts(optional, type = "number")]
        nonce: Option<u64>,
    },
    /// A new secret key, which the peer does not keep. Its text comes as a [`Reply::Read`].
    DrawKey {
        tag: Tag,
    },
    /// Signs an order with this peer's key, and publishes it. With `dry_run` it is only checked.
    Order {
        tag: Tag,
        amendment: Amendment,
        #[serde(default)]
        dry_run: bool,
    },
    /// Publishes an encoded [`wire::Order`] that was signed elsewhere. It is put in sequence and answered in the same way.
    #[ts(skip)]
    Publish {
        tag: Tag,
        order: Data,
    },
    /// The game's tables that are in force, as a person writes them. They come as a [`Reply::Read`].
    Tables {
        tag: Tag,
    },
    /// The whole world's figures. In a large world they take a few seconds, and then serve for most of a minute.
    Overview {
        tag: Tag,
        /// After this long, or ten seconds, the answer is whatever the peer has.
        #[serde(default)]
        #[ts(optional)]
        within_ms: Option<u32>,
    },
}

impl<A> Request<A> {
    /// An action with no nonce, for whichever cell the avatar is in.
    pub fn act(id: ActionId, action: A, retry: bool) -> Self {
        Self::Act { id, action, retry, nonce: None, cell: None }
    }

    /// That of a question.
    pub fn tag(&self) -> Option<Tag> {
        match *self {
            Self::Subscribe { .. } | Self::Act { .. } => None,
            Self::Look { tag, .. }
            | Self::Audit { tag, .. }
            | Self::Peek { tag, .. }
            | Self::Mailbox { tag, .. }
            | Self::Post { tag, .. }
            | Self::Snapshot { tag, .. }
            | Self::Changes { tag, .. }
            | Self::Copy { tag, .. }
            | Self::Collect { tag, .. }
            | Self::Read { tag, .. }
            | Self::Status { tag, .. }
            | Self::Invite { tag, .. }
            | Self::Invitations { tag, .. }
            | Self::Withdraw { tag, .. }
            | Self::WithdrawLong { tag, .. }
            | Self::Expel { tag, .. }
            | Self::Vouch { tag, .. }
            | Self::Forecast { tag, .. }
            | Self::Moderate { tag, .. }
            | Self::Report { tag, .. }
            | Self::Inbox { tag, .. }
            | Self::Resolve { tag, .. }
            | Self::Locate { tag, .. }
            | Self::Intervene { tag, .. }
            | Self::DrawKey { tag, .. }
            | Self::Order { tag, .. }
            | Self::Publish { tag, .. }
            | Self::Tables { tag, .. }
            | Self::Overview { tag, .. } => Some(tag),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
#[serde(tag = "type", rename_all = "snake_case")]
#[ts(concrete(S = (), E = (), B = (), L = ()))]
pub enum Reply<S = Scene, E = Bytes, B = Breach, L = Audit> {
    /// The first thing that a client hears.
    Hello {
        api: u16,
        player: PlayerId,
        world: WorldInfo,
    },
    /// Replaces whatever the subscriber knew. Events follow from the next version.
    View {
        #[ts(type = "Scene")]
        scene: Box<S>,
    },
    /// The subscriber's own view is still good. Events follow from the next version.
    Resumed {
        cell: CellId,
        version: Version,
        /// The view is current only once the events up to this one have been applied.
        through: Version,
    },
    /// The next committed events, without a gap; none if only time has passed.
    Events {
        cell: CellId,
        epoch: Epoch,
        tick: Tick,
        events: Arc<[Committed<E>]>,
    },
    /// The subscriber's view has become stale, or, with `why` null, is current again.
    Stale {
        cell: CellId,
        why: Option<Staleness>,
    },
    /// The subscriber has no cell to be shown just now.
    Waiting {
        why: Wait,
    },
    Outcome {
        id: ActionId,
        outcome: Outcome<B>,
    },
    Look {
        tag: Tag,
        #[ts(type = "Scene")]
        scene: Box<S>,
    },
    Audit {
        tag: Tag,
        #[ts(type = "Audit")]
        audit: Box<L>,
    },
    Read {
        tag: Tag,
        data: Data,
    },
    /// It is marked stale, and no events follow it.
    Peek {
        tag: Tag,
        #[ts(type = "Scene")]
        scene: Box<S>,
    },
    /// Unless it was against the rules, a majority of the group that takes the addressee's post has it on disk.
    Posted {
        tag: Tag,
        #[ts(type = "Breach | null")]
        breach: Option<B>,
    },
    Status {
        tag: Tag,
        status: Box<Status>,
    },
    Invite {
        tag: Tag,
        invite: String,
        /// For a browser, if the world has a door.
        #[serde(default)]
        link: Option<String>,
    },
    Invitations {
        tag: Tag,
        invites: Vec<Invitation>,
        /// False if the maker's home cell did not answer. Then these are only those whose guests this peer has met.
        is_complete: bool,
        /// After an expulsion: it holds at each peer that hears of it, but cell 0 is not known to hold it, so it may be lost.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        #[ts(as = "Option<bool>", optional)]
        is_unconfirmed: bool,
    },
    /// The unconfirmed replicas that took the owner's word. A bare majority will do for them now.
    Vouched {
        tag: Tag,
        cells: Vec<CellId>,
    },
    /// A request could not be understood (no tag), or could not be answered.
    Error {
        tag: Option<Tag>,
        message: String,
    },
    Forecast {
        tag: Tag,
        forecast: Forecast,
    },
    /// Any change is on this peer's disk, and on its way to the others.
    Bans {
        tag: Tag,
        list: BanList,
    },
    Inbox {
        tag: Tag,
        inbox: Inbox,
    },
    Located {
        tag: Tag,
        cell: CellId,
    },
    /// Unless it was a dry run, the order is on this peer's disk, and on its way to the others.
    Ordered {
        tag: Tag,
        order: u32,
        /// For a person to read. If there are none, no order was needed.
        changes: Vec<String>,
    },
    Overview {
        tag: Tag,
        overview: Box<Overview>,
    },
}

/// A place in one cell's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Position {
    pub cell: CellId,
    pub version: Version,
}

/// The public part of a [`wire::World`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct WorldInfo {
    pub id: Hash,
    #[ts(type = "number")]
    pub seed: u64,
    pub width: u32,
    pub cells: u32,
    #[serde(default)]
    pub sandbox: bool,
}

/// One event, at its place in a cell's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
#[ts(concrete(E = ()))]
pub struct Committed<E = Bytes> {
    pub version: Version,
    pub tick: Tick,
    /// The action that this is the event of. Its player is the event's actor.
    pub action: Option<ActionId>,
    #[ts(type = "Event")]
    pub event: E,
}

/// All that a player needs in order to act in a cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scene<V = Bytes, P = Bytes> {
    pub cell: CellId,
    pub epoch: Epoch,
    pub version: Version,
    pub tick: Tick,
    /// Null means that this includes every action saved before it was asked for.
    pub stale: Option<Staleness>,
    pub coordinator: Option<PeerId>,
    pub voters: Vec<PeerId>,
    pub view: V,
    /// What only this player sees.
    pub private: P,
    /// The contents of the view's attachment. Empty if there is none, or if it could not be had.
    pub attachment: Data,
    /// The highest id that this player is known to have used.
    pub last_action: ActionId,
}

/// Why a view may lack saved actions. What it does show was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Staleness {
    #[error("most of the peers that host this cell are away; it resumes by itself when they return")]
    NoMajority,
    #[error("this peer has not heard from the cell's hosts lately; it keeps trying")]
    OutOfTouch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    #[error("looking for your avatar")]
    Joining,
    #[error("your avatar is on its way to cell {to}, and lands as soon as that cell answers")]
    InTransit { to: CellId },
    #[error("this key has logged in somewhere else; restart this peer to play here again")]
    PlayingElsewhere,
    #[error("your cell has two histories, and one does not follow from the other; restart this peer to play on")]
    TwoHistories,
    #[error(
        "this cell has gone on from an old copy, and lacks some of what you have seen; start this client afresh to play on"
    )]
    SetBack,
    #[error("{admission}")]
    NotAdmitted { admission: Admission },
    #[error("{}", Refusal::TooOld)]
    TooOld,
}

/// A cell's whole committed contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit<V = Bytes, L = Bytes, A = Bytes> {
    pub cell: CellId,
    pub version: Version,
    pub view: V,
    pub ledger: L,
    /// Avatars that have departed, until their destination is known to have them.
    pub outbound: Vec<Outbound<A>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outbound<A = Bytes> {
    pub player: PlayerId,
    pub to: CellId,
    pub avatar: A,
}
