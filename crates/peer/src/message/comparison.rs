//! How replicas of one cell find out whether they have one history.

use group::Position;
use serde::{Deserialize, Serialize};
use wire::{ChunkRef, Hash, MemberId};

use super::Referrals;
use crate::cell::Digest;

/// Between two peers that hold replicas of one cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Comparison {
    /// Between members: this was my state.
    State(Digest),
    /// From outside the receiver's group: is this on the way to where you are? One who is behind asks back.
    History(Position),
    /// It is. But keep your replica if it has any of these chunks, which I lack.
    /// With it comes my seat, if my own log has gone on without you.
    Compatible {
        lacked: Vec<ChunkRef>,
        seat: Option<MemberId>,
        /// I have left a log that we shared on a stranger's word, which no fellow has borne out.
        is_secondhand: bool,
    },
    Forked,
    /// Between members: a stranger has brought my log here. Is that in your history?
    Followed(Position),
    /// It is, no stranger has changed my log, and this is a hash of the configuration and the state there.
    BorneOut(Position, Hash),
    /// Follows `Compatible`, from a coordinator whose group has gone on without the receiver: this is how I came by my seat.
    Referred(Referrals),
    /// Between members: I have taken my seat back, and have no referrals for it.
    Unreferred,
    /// These lead to you.
    Referring(Referrals),
}
