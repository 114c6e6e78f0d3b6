//! A peer's account of itself.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use ts_rs::TS;
use wire::{CellId, Epoch, Hash, PeerId, Reach};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
pub struct Status {
    pub peer: PeerId,
    pub world: Hash,
    pub admission: crate::Admission,
    /// Who invited whom, from the founder down to this peer.
    pub lineage: Vec<Friend>,
    /// Where other peers see this one, and whether strangers can call it there.
    pub addr: SocketAddr,
    pub reach: Reach,
    /// Whether a router stands in the way. That may be known before its kind is, which takes two other peers.
    #[serde(default)]
    pub is_hidden: bool,
    /// Through whom they call if they cannot.
    pub go_between: Option<PeerId>,
    /// The address that the router forwards to this peer because it asked.
    pub mapped: Option<SocketAddr>,
    /// The address of the door that carries all its traffic, since no UDP gets through.
    #[serde(default)]
    pub through_door: Option<String>,
    /// Whether BitTorrent's DHT answered when it was last asked. It is not asked if it is off, or if other peers do that.
    pub dht_answers: Option<bool>,
    /// It answered, but stored no record of where this peer is.
    #[serde(default)]
    pub dht_refuses: bool,
    #[serde(default)]
    pub symmetric_routers: SymmetricRouters,
    /// Where the player is, once known.
    pub cell: Option<CellId>,
    /// Peers in the routing table.
    pub contacts: u32,
    /// Where a few of them are.
    pub contact_addrs: Vec<SocketAddr>,
    /// Peers that share a group with this one, and how many of them are down.
    pub partners: u32,
    pub partners_down: u32,
    /// How many of them have been heard in this run, answer, and are not leaving.
    #[serde(default)]
    pub partners_up: u32,
    /// How many of them it talks to through a third peer.
    pub detours: u32,
    /// The mean round trip to them.
    pub round_trip_ms: Option<u32>,
    /// How many peers it sends fragments to, because the path drops long packets.
    pub narrow_paths: u32,
    /// Writes have stopped completing, so this peer counts as down.
    pub disk_stalled: bool,
    /// Why the data folder is not trusted, for as long as some replica is unconfirmed on that account.
    pub restored: Option<Restored>,
    /// The owner's limit that keeps this peer from hosting more.
    pub at_limit: Option<Limit>,
    #[ts(type = "number")]
    pub chunk_bytes: u64,
    pub uplink: Uplink,
    pub hosted: Vec<Hosted>,
    /// Cells that this peer is copying in order to host them.
    pub copying: Vec<CellId>,
    /// Watchers that this peer passes events on to.
    pub feeding: u32,
    /// All since this peer started, oldest first, and then the cells that lack a chunk just now. In a sound world there are none.
    pub alarms: Vec<Alarm>,
    /// Why the player cannot act, and why cells that this peer hosts save nothing. In a sound world it is empty.
    pub waiting: Vec<Waiting>,
    /// The player is not in play, or a cell has no coordinator. Within ten seconds that is over, or `waiting` tells of it.
    pub unsettled: bool,
    /// The branches that have a majority in cells that this peer hosts, the one with most cells first.
    pub dominated: Vec<Dominated>,
    /// Worlds that members have founded from copies of this one. Nobody follows them but by choice.
    pub successors: Vec<crate::Successor>,
    #[serde(default)]
    pub in_force: crate::InForce,
    /// Two other peers run at this address, and a cell seats only two of one address.
    #[serde(default)]
    pub home_is_full: bool,
    /// The player's, if `knows_homestead`.
    #[serde(default)]
    pub homestead: Option<CellId>,
    /// The avatar is in play, or this peer has seen it set out on the crossing that it is on.
    #[serde(default)]
    pub knows_homestead: bool,
    /// In a successor that this peer has founded: the cells of its backup that have yet to have a whole group.
    #[serde(default)]
    pub on_backup: u32,
    /// In a sentence, why some of those cannot be born just now.
    #[serde(default)]
    pub births_wait: Option<String>,
    /// In a sentence, why the last backup that this peer has made by itself has failed.
    #[serde(default)]
    pub backup_failure: Option<String>,
    /// What the other members of a small world run. In a large one, only those who cannot talk to this peer.
    #[serde(default)]
    pub friends: Vec<FriendsRelease>,
}

/// Cells in which most voters came by one invite, or by invites of those who did. They freeze if those all leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Dominated {
    /// Who made that invite.
    pub invited_by: PeerId,
    pub branch: wire::Branch,
    pub cells: Vec<CellId>,
}

/// Cells that save nothing, or nothing of the player's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Waiting {
    pub cells: Vec<CellId>,
    /// One of them is the cell that the player is in, or must get into.
    pub stops_play: bool,
    pub cause: Cause,
    /// Any so many of `absent` will do, unless their machines have rebooted. If it is zero, not even all are known to.
    pub needed: u32,
    /// The last to have been seen comes first.
    pub absent: Vec<Friend>,
    /// If so, those who are needed may each come at a time of their own. Otherwise they must be online together.
    pub thaw: Option<Thaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Too few voters are online.
    Voters,
    /// The same, but this peer cannot tell who the voters are by now. So it asks for all who were, and fewer may do.
    FormerVoters,
    /// Too few can show that their data folders are no old copies, so it takes an owner's word.
    Unconfirmed,
    /// Voters have promised a custodian to take no part.
    Promised,
    /// A voter's disk takes no writes.
    Disk,
    /// Most voters have lost their replicas.
    Lost,
    NotAdmitted,
    PlayingElsewhere,
    TwoHistories,
    /// None that this peer knows of. It only sees that nothing is saved.
    Unknown,
    /// No other peer answers, so this one cannot learn what the cell needs.
    Isolated,
    /// This program does not have the world's rules.
    TooOld,
    /// Many cells need upkeep at once, and this one has yet to have its turn. It goes first if somebody wants it.
    Queued,
    /// Its voters have halted at a bug in the game's rules, and keep their logs.
    Bug,
}

/// A custodian is collecting promises from a frozen cell's voters, in order to give the cell a new group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Thaw {
    pub custodian: CellId,
    /// How many it has.
    pub promised: u32,
}

/// Another peer. Only in a small world is more than its key known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Friend {
    pub peer: PeerId,
    pub name: Option<String>,
    /// In seconds since 1970.
    #[ts(type = "number | null")]
    pub last_seen: Option<u64>,
}

/// What a friend is known to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct FriendsRelease {
    pub friend: Friend,
    pub is_online: bool,
    /// The latest that their program had when it was last seen. None if it has never been seen with this peer's protocol.
    pub rules: Option<u16>,
    /// Their peer runs, but with a release that cannot talk to this one. So it does not count as online.
    pub cannot_talk: bool,
    /// That release's, if it has called.
    pub protocol: Option<u16>,
}

/// A sign that a cell's replicas are not all the same, or that its game has a bug.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Alarm {
    pub cell: CellId,
    pub trouble: Trouble,
    /// A peer that this one differs from.
    pub with: Option<PeerId>,
    /// Which call of the game's rules panicked, and what it said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub cause: Option<String>,
}

impl std::fmt::Display for Alarm {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let with = self.with.map(|peer| format!(" and peer {peer:.8}")).unwrap_or_default();
        let cause = self.cause.as_ref().map(|cause| format!(" ({cause})")).unwrap_or_default();
        write!(f, "Cell {}{with}: {}{cause}", self.cell, self.trouble)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, TS, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    #[error(
        "this peer could not read its copy, and stopped using it. The other hosts, if they can read theirs, replace it. \
         Check that all run the same release"
    )]
    Unreadable,
    #[error(
        "this peer's copy differed from that of most hosts, so it stopped using it, and they replace it. Test this \
         machine's memory, and report a bug if that is sound"
    )]
    Diverged,
    #[error(
        "the hosts' copies differ, and no majority shows which is right. Test both machines' memory, and report a \
         bug if that is sound. Two hosts save nothing more until both have been restarted"
    )]
    Disputed,
    #[error(
        "there are two histories, most likely because a whole disk was rolled back. They are never merged. Agree which \
         to keep, and have those who hold the other join afresh, with the same key in a new folder"
    )]
    Forked,
    #[error(
        "a page, mural or patch of ground is damaged, and no peer that is online has it. The rest of the cell is safe. \
         Ask friends who have played there to come online, or restore the file from a backup of the `chunks` folder"
    )]
    ChunkLost,
    #[error(
        "this peer's copy is too old to compare with the others', so nothing shows whether it has play that they lack. It \
         is kept. Unless a disk was rolled back while you were away, nothing is lost"
    )]
    Uncompared,
    #[error(
        "a bug in the game's rules has halted this peer's copy. Nothing is lost, and a mended program resumes the cell. \
         Report the bug"
    )]
    HaltedByBug,
    #[error("the game's rules have a bug. What met it was refused or begun again, and play goes on. Report the bug")]
    Bug,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    Disk,
    Upload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Restored {
    /// It has been copied, moved or restored, and may or may not be the newest copy.
    Copied,
    /// A later copy of it has run.
    Outdated,
    /// Another peer says so, or the files or the hardware suggest it, without proof. The owner's word overrules only an expelled peer.
    Contested,
}

/// One cell of which this peer holds a replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
pub struct Hosted {
    pub cell: CellId,
    pub role: Role,
    pub epoch: Epoch,
    pub coordinator: Option<PeerId>,
    pub voters: Vec<PeerId>,
    pub learners: Vec<PeerId>,
    /// Voters that this peer can reach, itself included.
    pub voters_up: u32,
    /// The others.
    #[serde(default)]
    pub voters_down: Vec<PeerId>,
    /// The learners that this peer takes to be down.
    #[serde(default)]
    pub learners_down: Vec<PeerId>,
    pub awake: bool,
}

impl Hosted {
    /// Whether this peer can reach no majority of the voters.
    pub fn lacks_majority(&self) -> bool {
        2 * self.voters_up as usize <= self.voters.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Coordinator,
    Follower,
    Learner,
    /// Restarted with a disk that it cannot prove current, and waiting for the other voters or for its owner.
    Unconfirmed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, TS)]
pub struct Uplink {
    /// The capacity, as measured so far.
    pub kbit: Option<u32>,
    /// Whether somebody else in the home keeps the router's queue full.
    pub is_shared: bool,
    /// Bytes sent since the start, by kind.
    #[ts(type = "Record<string, number>")]
    pub sent: std::collections::BTreeMap<String, u64>,
}

/// The answer to whoever asks that a copy of a folder go on as the same world.
pub const NO_ROLLBACK: &str = "nothing was done. A folder that was moved, copied or restored no longer goes on as the same world on its \
    owner's word. `driftmoor refound` founds a successor from it in one step, which your friends can follow. If this machine has \
    only been rebooted, plain `driftmoor vouch` will do";

/// The routers that change ports, as far as the DHT shows. Two peers behind such cannot meet without a third.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct SymmetricRouters {
    pub own: bool,
    /// The address of one whose peer has looked for this world.
    pub friends: Option<IpAddr>,
}
