//! The contract between the core and a shell: inputs in, effects out.
//!
//! A shell gives the [`Peer`](crate::Peer) any number of inputs, then calls `flush` and carries out the effects in
//! order, then sleeps until the next input or `next_wake`.

mod falsehood;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use game::Game;
use serde::{Deserialize, Serialize};
use wire::{
    Blob, Bytes, CellId, ChunkRef, Contact, Epoch, Hash, Identity, Invite, Packet, Planted, PlayerId, Version, World,
};

pub use self::falsehood::{Falsehood, Falsehoods};

/// Everything that a peer starts from.
pub struct Boot {
    pub game: &'static dyn Game,
    pub identity: Identity,
    pub world: World,
    /// Where others can reach this peer, as far as the shell can tell. The peer asks them.
    pub addr: SocketAddr,
    /// The player's name, should their avatar not exist yet.
    pub name: String,
    pub origin: Origin,
    /// The wall clock, since 1970. It tells cells how long this peer was away. See also [`set_wall_clock`](crate::Peer::set_wall_clock).
    pub date: Duration,
    /// Must differ from every other start of every peer, and be known to nobody else.
    pub entropy: u128,
    /// All records on disk, in the order of their keys. If the log is damaged, none: never a part with a hole in it.
    pub records: Vec<(Key, Bytes)>,
    /// All chunks on disk. Their contents need not have been checked.
    pub chunks: Vec<ChunkRef>,
    pub guard: Guard,
    pub planted: Planted,
}

/// The rollback guard: what the shell can tell of whether the records are the last that this peer wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Guard {
    /// The last that was kept for this folder, unless the machine has been rebooted since.
    pub mark: Option<Mark>,
    /// The last that was kept for this key in this world, unless it has been lost.
    pub counter: Option<Counter>,
    /// The folder or its files have been copied, moved or written over since the peer last ran.
    pub copied: bool,
    /// They bear a trace that a restore leaves, but so does a change of their permissions, and no counter tells which it was.
    /// Or the machine has other hardware, which its disk may have been cloned to, or only moved.
    pub suspect: bool,
}

impl Guard {
    /// Takes in that `batch` is durable.
    pub fn keep(&mut self, batch: &Batch) {
        *self = Self { mark: Some(batch.mark), counter: batch.counter.or(self.counter), ..Self::default() };
    }
}

#[expect(clippy::large_enum_variant, reason = "there is one for each start")]
pub enum Origin {
    /// Begin the world. A shell says this only for a world whose secret it has just drawn, and never again.
    Found,
    /// Reach the world through remembered peers and through this invite, which the shell keeps beside the key.
    Invited(Invite),
    /// Reach the world through remembered peers alone.
    Return,
}

/// What the owner allows. The shell enforces it, and tells the peer so that it takes on no more than fits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// Bytes for chunks and records.
    pub disk: Option<u64>,
    /// For all that the peer sends. It enforces this one itself.
    pub upload_kbit: Option<u32>,
}

impl Limits {
    /// What a file of this length is taken to cost: whole blocks, and its name.
    pub const fn on_disk(len: u64) -> u64 {
        len.next_multiple_of(4096) + 256
    }
}

/// One connection to the client API.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// What a player is known to have in this world, for comparing with a successor.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// How many events of each cell are known to have been saved.
    pub(crate) versions: BTreeMap<CellId, Version>,
    /// The cells that it hosts, each with the events in its log, which may all have been saved.
    pub(crate) hosted: BTreeMap<CellId, Version>,
    /// Those to and from the player, each with its reader.
    pub(crate) letters: Vec<(PlayerId, Hash)>,
    /// The numbers of those in the moderators' inbox.
    pub(crate) reports: Vec<u32>,
}

#[derive(Debug)]
pub enum Input {
    /// For tests: a packet that no session has carried. Real ones come by [`Peer::receive`](crate::Peer::receive).
    Packet {
        from: Contact,
        packet: Packet,
    },
    /// Every batch up to this one is durable, and this one's mark has been kept.
    Written {
        seq: u64,
    },
    /// The chunk is durable.
    ChunkStored(Hash),
    /// `None` if the chunk is missing or does not match its hash; the shell has then removed it.
    ChunkRead(Hash, Option<Blob>),
    /// The answer to [`Effect::ReadPart`]. It is empty if the folder has no such part.
    PartRead(Box<Collector>, Bytes),
    /// What the folder has, in replicas or in copies. See [`Peer::expect_copies`](crate::Peer::expect_copies).
    CopiesRead(Box<Holdings>),
    /// The game has panicked on another thread of the shell.
    GamePanicked(game::guard::Fault),
    /// The answer to [`Effect::Restore`].
    CellRestored(Box<RestoredCell>),
    /// All the cells that can be born from the backup on which this folder has founded its world.
    BackupOpened(std::collections::BTreeSet<CellId>),
    /// In a sentence, why such cells cannot be read just now.
    BirthsWait(Option<String>),
    /// In a sentence, why the last backup that the shell has made by itself has failed.
    BackupFailed(Option<String>),
    ClientCame(ClientId),
    Request(ClientId, protocol::Request),
    ClientLeft(ClientId),
    /// The machine has another address than [`Boot::addr`], or than it last had.
    Listening(SocketAddr),
    /// Its public address in the other family, if it has one.
    AlsoListening(Option<SocketAddr>),
    /// The router now forwards this address to us, or none.
    Mapped(Option<SocketAddr>),
    /// Peers of this world may be at these addresses. See [`Outlook`](crate::Outlook).
    Discovered(Vec<Contact>),
    /// The same, for its [ancestor](crate::Peer::sought_ancestor).
    DiscoveredInAncestor(Vec<Contact>),
    /// The shell has had a round with BitTorrent's DHT, on a socket of its own, in which it sent about so many bytes.
    DhtRound {
        answered: bool,
        /// It holds a record that says where this peer is.
        stored: bool,
        sent: u64,
        routers: protocol::SymmetricRouters,
    },
    /// The shell has punched a hole to that peer, through this peer's symmetric router.
    Punched(Contact),
    /// Say goodbye. [`Effect::Exit`] follows within two seconds, or within twenty if other peers are leaving too.
    Leave,
}

/// Writes have no way to fail. A shell whose disk is full or failing keeps trying, in order, and the core sees a stall.
#[derive(Debug)]
pub enum Effect {
    /// A UDP datagram.
    Transmit {
        to: SocketAddr,
        datagram: Vec<u8>,
    },
    /// For tests: a packet that a [filter](crate::Peer::set_filter) has held back.
    Diverted {
        to: Contact,
        packet: Packet,
    },
    Write(Batch),
    /// Operations on one chunk happen in order. None of them may hold up a batch.
    StoreChunk(ChunkRef, Blob),
    ReadChunk(Hash),
    EraseChunk(Hash),
    /// A friend collects for a successor. The shell may pass over this, since the friend asks again.
    ReadPart(Box<Collector>),
    /// Make this dormant cell from the backup that the world was founded on. The peer asks again until it is answered.
    Restore(CellId),
    Reply(ClientId, protocol::Reply),
    Note(Note),
    /// Keep the processor as busy as so many datagrams would. The peer finds out by that whether it could carry a crowd.
    Exercise {
        datagrams: u32,
    },
    Exit,
}

/// A cell's first checkpoint in a successor.
#[derive(Debug)]
pub struct RestoredCell {
    pub(crate) cell: CellId,
    pub(crate) state: Bytes,
    pub(crate) chunks: group::ChunkList,
    /// Its time, which has run on since the backup.
    pub tick: wire::Tick,
    /// Those of its chunks that could be read.
    pub(crate) contents: Vec<(ChunkRef, Bytes)>,
}

/// A friend's question about this peer's folder, which only the shell can read.
#[derive(Clone, Copy, Debug)]
pub struct Collector {
    pub friend: Contact,
    /// The same when the question is repeated.
    pub serial: protocol::Tag,
    pub part: Part,
    /// The cell that keeps the moderators' inbox, if the friend may read that.
    pub inbox: Option<CellId>,
}

/// A part of what a folder offers to a successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// The name of a list of all that the folder has now.
    Index,
    /// One of the numbered pieces of that list, of something in it, or of a chunk.
    Piece(Hash, u32),
}

/// Names a record. Each cell has a shelf, and the peer has one of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub shelf: u32,
    pub slot: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    Put(Key, Bytes),
    Erase { shelf: u32, slots: Range<u64> },
}

/// Edits that reach the disk in order, all or none, and after all earlier batches. Batches may share an fsync.
#[derive(Clone, Debug)]
pub struct Batch {
    /// Counts from 1 at each start.
    pub seq: u64,
    pub edits: Vec<Edit>,
    pub mark: Mark,
    /// `None` until some replica is confirmed, so that trying an old copy casts no doubt on the newest.
    pub counter: Option<Counter>,
}

/// How far a disk had got. Kept in memory-backed storage outside the data folder, after the fsync and before
/// [`Input::Written`], it outlives a crash of the process and proves that the folder is no old backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub [u8; 16]);

/// How far a peer had got, in whichever copy of its folder. Kept on disk outside the folder, after the fsync, it outlives
/// a reboot. It may lag, so it can prove only that a folder is old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter {
    /// Counts the starts at which the peer took part in a group.
    pub run: u64,
    pub batch: u64,
}

/// Something worth logging or counting. Nothing in the world depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "note", rename_all = "snake_case")]
pub enum Note {
    /// This peer began to coordinate; `handover` if the last coordinator asked it to.
    Elected {
        cell: CellId,
        epoch: Epoch,
        handover: bool,
    },
    /// This peer stopped coordinating.
    SteppedDown {
        cell: CellId,
        epoch: Epoch,
    },
    /// This peer received bytes of a cell in order to host it.
    Copied {
        cell: CellId,
        bytes: u64,
    },
    /// Something that no sound world has. It is in the peer's status from now on.
    Alarm {
        cell: CellId,
        trouble: protocol::Trouble,
    },
    /// This peer is leaving with its vote in this cell and so many others, where those who stay are no majority.
    KeptVotes {
        cell: CellId,
        others: u32,
    },
    Rare {
        cell: CellId,
        path: Rare,
    },
    /// Each second, from a peer that coordinates a crowd or has lately: the sessions that it holds, and the handshakes that
    /// have begun at either end since the last second.
    HostedCrowd {
        cell: CellId,
        sessions: u32,
        handshakes: u32,
    },
    /// Only a simulated peer does.
    Lied {
        cell: CellId,
        lie: Falsehood,
    },
    /// This peer has proof that `liar` signed two histories of the cell, and has expelled it.
    Convicted {
        cell: CellId,
        liar: wire::PeerId,
    },
}

/// Paths that only faults reach. The swarm fails if it never reaches one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rare {
    MembershipRolledBack,
    OldDiskRefuted,
    RestartConfirmed,
    CoordinatorResigned,
    LaggardSentCheckpoint,
    RemovedMemberReturned,
    ChunkMended,
    TransferAborted,
    DeliveryRepeated,
    RetryAnsweredFromRecord,
    StaleViewServed,
    Thawed,
    PromiseReleased,
}

impl Rare {
    /// Those that only long faults in a large world reach, beside [`ALL`](Self::ALL).
    pub const OF_THAWS: [Self; 2] = [Self::Thawed, Self::PromiseReleased];
    pub const ALL: [Self; 11] = [
        Self::MembershipRolledBack,
        Self::OldDiskRefuted,
        Self::RestartConfirmed,
        Self::CoordinatorResigned,
        Self::LaggardSentCheckpoint,
        Self::RemovedMemberReturned,
        Self::ChunkMended,
        Self::TransferAborted,
        Self::DeliveryRepeated,
        Self::RetryAnsweredFromRecord,
        Self::StaleViewServed,
    ];
}

/// The data folder holds a record that this version cannot read.
#[derive(Debug, thiserror::Error)]
#[error("record {0:?} in the data folder cannot be read by this version")]
pub struct Unreadable(pub Key);

/// No cell has this number.
pub(crate) const PEER_SHELF: u32 = u32::MAX;

/// The record, empty, by which a replica that has diverged stays halted after a restart.
pub(crate) fn diverged_key(cell: CellId) -> Key {
    Key { shelf: cell.0, slot: group::records::SPARE.start + 1 }
}
