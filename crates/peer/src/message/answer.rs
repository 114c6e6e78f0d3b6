//! What a cell answers.

use group::Position;
use protocol::{Outcome, Rejection, Tag};
use serde::{Deserialize, Serialize};
use wire::{ActionId, Bytes, CellId, Epoch, Tick, Version};

use super::{Admittance, Hint, ModerationAnswer, Ticket, Wants};
use crate::backup::{Patch, Snapshot};
use crate::cell::{Listing, Login, Report, RequestKey, Whereabouts};

/// From a cell to a player.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    SessionReply(Box<SessionReply>),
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
    StaleRead {
        crossings: u64,
        scene: Box<protocol::Scene>,
        login: Login,
    },
    Audit(Tag, Epoch, Box<protocol::Audit>),
    /// To a newcomer: I am in this cell.
    Beside(Greeting),
    /// What you have seen of this cell is not in my history of it.
    Forked,
    Snapshot(Tag, Box<Snapshot>),
    /// That mail is committed.
    Posted(Tag, Option<game::Breach>),
    /// Other mail has come first. Make sure of your login, and then post that again with this stamp.
    Unstamped(Tag, crate::cell::Stamp),
    /// One member's last committed state, for somebody who is not in the cell, and how many proposals led to it.
    /// Last come the hashes of the asker's letters, if the scene does not give them.
    Afar(Tag, u64, Box<protocol::Scene>, Option<Vec<wire::Hash>>),
    /// From a custodian.
    Thaw {
        ward: CellId,
        report: Report,
        wants: Wants,
    },
    Admission(Result<Box<Admittance>, Rejection>),
    /// With the request's number.
    Invites(u32, Listing),
    /// One member's committed log, as a snapshot.
    Copy(Tag, Box<Patch>),
    /// This copy was not proposed, since its player has had its share of the uplink, or its predecessor has not come. A later one may be.
    NotYet(RequestKey),
    /// This action waits for its predecessor, which may have been lost.
    Early(RequestKey),
    /// This child of mine has not been born.
    Unborn(CellId),
    /// This one just has, with these founders.
    Born(CellId, Hint),
    /// These coordinate the cells next to this one.
    Neighbours(Vec<(CellId, wire::Contact)>),
    /// Too many are joining. Apply again with this.
    Queued(Box<Ticket>),
    /// This voter would follow me, or is about to.
    Standby {
        standby: wire::Contact,
        takes_over: bool,
    },
    Moderation(Tag, Box<ModerationAnswer>),
    /// Whether the moderators' inbox has you among its newcomers. If not, it is full.
    Listed(bool),
    /// The root's order, unless it is the one that the asker named as the last.
    Order(Tag, Box<(wire::Rank, Option<wire::Order>)>),
    /// This cell is frozen, and its log has a departure of your avatar for that one. Ask there too.
    MayHaveGone(CellId, Hint),
    Cut(Tag, super::CutAnswer),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub hint: Hint,
    /// How many are there. Zero if the sender is not in play.
    pub players: u32,
    pub has_met_the_unborn: bool,
}

/// An avatar's private state at a version that was committed after it was asked for, or after it arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionReply {
    pub login: Login,
    /// Zero if it was not asked for, but sent on arrival.
    pub asked: u32,
    pub crossings: u64,
    pub position: Position,
    pub version: Version,
    pub tick: Tick,
    pub present: bool,
    /// `None` for a player who has said that it [needs no view](super::Entrance::needs_view).
    pub private: Option<Bytes>,
    pub last_action: ActionId,
    pub hint: Hint,
}
