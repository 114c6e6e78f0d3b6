//! One replicated state machine: its log, its membership and its recovery. It knows nothing of the game.
//!
//! A [`Group`] is one member's replica. TiKV's `raft` crate decides what is committed, and this crate supplies all
//! that Raft leaves to its caller, in a way that suits hundreds of mostly idle groups on one home computer:
//!
//! * **No ticks, no heartbeats.** An idle group has no timer. The owner says who is alive ([`Liveness`]), and
//!   [`election`] turns that into campaigns. [`replication`] chases only members that are behind.
//! * **Members are seats, not peers.** A [`MemberId`] is drawn at random by its holder and dies with its replica, so a
//!   peer that lost its disk is no member, unless nobody could replace it ([`reclaim`]). Membership changes one seat at
//!   a time ([`change`]).
//! * **A restart proves nothing.** Unless the owner can show that the disk is current, a replica is *unconfirmed*
//!   until the others have vouched for it ([`restart`]).
//! * **Two histories are never merged.** The log is chained by hash, and every message is checked against it ([`history`]).
//! * **No member's word changes another's configuration or state, or erases its log.** That takes the signatures of a
//!   majority ([`certificate`]).
//! * **Among five voters or more, nobody leads on its own word.** Votes are signed ([`mandate`]), and one member can disturb
//!   the others only so often ([`credit`]).
//! * **A group that cannot meet may be given a successor,** from the logs of members that have promised to stop ([`succession`]).
//! * **A snapshot is a [`LogSnapshot`]:** the last checkpoint and the entries since. The checkpoint only names its bulk
//!   chunks. The owner must have them on disk before it passes a snapshot to [`Group::step`].
//!
//! Left out: joint consensus, leases and read indexes (a fresh read is an entry), and signatures on ordinary entries.
//!
//! # Driving a group
//!
//! Call [`Group::step`], [`Group::review`], [`Group::propose`] and the like in any order, then [`Group::flush`], and
//! carry out the [`Output`]s. Tell [`Group::written`] when a write is durable: until then the group holds back
//! whatever vouches for it.

mod brief;
mod certificate;
mod change;
mod checkpoint;
mod configuration;
mod credit;
mod dismissal;
mod election;
mod era;
mod forgery;
mod group;
mod halt;
mod handover;
mod history;
mod lack;
mod log;
mod mandate;
mod message;
mod node;
mod ready;
mod receipt;
mod reclaim;
pub mod records;
mod renunciation;
mod repeats;
mod replication;
mod restart;
mod slack;
mod standby;
mod succession;
mod thrift;
mod undo;

pub use brief::Brief;
pub use certificate::{Attestation, ExportCertificate, Proof, Signer, Standpoint, Subject, Verdict};
pub use checkpoint::{Checkpoint, ChunkList};
pub use configuration::{Change, Configuration, Member};
pub use era::Era;
pub use forgery::Lie;
pub use group::{Group, Role};
pub use halt::Halt;
pub use history::{EpochHistory, LogHash, Position};
pub use lack::{Lack, Presence};
pub use log::{Entry, LogSnapshot, Payload};
pub use message::Message;
pub use receipt::Receipt;
pub use restart::{Act, Doubt, Hearing, Refutation};
pub use slack::WRITE_SLACK;
pub use succession::Rank;
#[cfg(doc)]
use wire::MemberId;
use wire::{Bytes, Contact, Epoch, Index, PeerId};

/// What the owner knows of other peers.
pub trait Liveness {
    fn standing(&self, peer: PeerId) -> Standing;
    /// Lower is a better coordinator for these voters. Peers need not agree exactly.
    fn cost(&self, peer: PeerId, config: &Configuration) -> u32;
    /// How much longer than usual an exchange with it may take, because either end is short of processor time.
    fn lateness(&self, _peer: PeerId) -> std::time::Duration {
        std::time::Duration::ZERO
    }
    /// How much longer than on ordinary lines and disks it takes to have it write something and say so.
    fn slowness(&self, _peer: PeerId) -> std::time::Duration {
        std::time::Duration::ZERO
    }
    /// Whether it is suspect, and not known to have answered anybody since.
    fn is_silent(&self, peer: PeerId) -> bool {
        self.standing(peer) == Standing::Doubtful
    }
    /// How long an unconfirmed member should wait for its answer.
    fn hearing(&self, _peer: PeerId) -> Hearing {
        Hearing::Unheard
    }
    /// Whether it is saying goodbye, but began after this peer did. It may then still be given a vote.
    fn quit_after_us(&self, _peer: PeerId) -> bool {
        false
    }
    /// Whether its line has a long queue.
    fn is_delayed(&self, _peer: PeerId) -> bool {
        false
    }
    /// How long an entry sent now would wait for this peer's own uplink.
    fn queue(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }
    /// Whether this member may stand, or ask the others anything, just now. If not, its owner reviews it again when it may.
    fn may_begin(&self) -> bool {
        true
    }
    /// Whether something as long as a snapshot still waits for this peer's own uplink, on its way to `peer`.
    fn is_copying_to(&self, _peer: PeerId) -> bool {
        false
    }
    /// The same for entries that `peer` has missed, which yield to a busy cell's events.
    fn has_entries_queued_for(&self, _peer: PeerId) -> bool {
        false
    }
    /// Whether chunks for anybody wait for this peer's uplink, or are about to.
    fn is_copying(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Up,
    /// It has missed a probe. That is enough to vote against it, but not to stand against it.
    Doubtful,
    Down,
}

#[derive(Debug)]
pub enum Output {
    Send(Contact, Message),
    /// All puts and erasures of one flush must reach the disk together.
    Put(u64, Bytes),
    Erase(std::ops::Range<u64>),
    /// The next entry of the cell's one history.
    Committed(Index, Entry),
    /// The log was replaced by a snapshot. Start again from [`Group::checkpoint`] and [`Group::history`].
    Reset,
    ConfigurationChanged,
    Elected {
        epoch: Epoch,
        handover: bool,
    },
    SteppedDown,
    /// This peer ought to have answered: probe it.
    Doubt(Contact),
    /// The group has committed this member's removal. Erase the replica.
    Removed,
    /// This peer holds another history of the cell. Its message was ignored.
    Forked(Contact),
    /// A majority has signed another state than the owner's. Halt the replica.
    Outvoted,
    /// No majority has come to one state, and this peer's is not the owner's.
    Disputed(PeerId),
    Noted(Notable),
}

/// Things that only faults cause, for the owner to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notable {
    ChangeRolledBack,
    OldDiskRefuted,
    Confirmed,
    Resigned,
    LaggardSentSnapshot,
    RemovedMemberReturned,
}
