//! A whole Driftmoor peer, without any I/O. This commit fixes its interface; the parts follow.
#![allow(unused_variables)]

mod io;

pub use io::{Batch, Boot, ClientId, Edit, Effect, Input, Key, Mark, Note, Origin, Rare};
use wire::Time;

/// The data folder holds a record that this version cannot read.
#[derive(Debug, thiserror::Error)]
#[error("record {0:?} in the data folder cannot be read by this version")]
pub struct Unreadable(pub Key);

pub struct Peer {}

impl Peer {
    pub fn boot(now: Time, boot: Boot) -> Result<Self, Unreadable> {
        Ok(Self {})
    }

    pub fn handle(&mut self, now: Time, input: Input) {}

    /// Does what is due by `now`, and appends all effects so far to `effects`.
    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>) {}

    /// When `flush` must be called again even if nothing arrives.
    pub fn next_wake(&self) -> Time {
        Time::NEVER
    }
}

/// Writing a world that already exists straight to its peers' disks.
pub mod genesis {
    use wire::{Bytes, CellId, Contact, MemberId, PlayerId, World};

    use crate::{Key, Mark};

    /// How many voters a whole group has.
    pub const GROUP_SIZE: usize = 9;
    /// Members are drawn from this many peers closest to the cell's key, the least loaded first.
    pub const NEIGHBOURHOOD: usize = 16;

    /// The cell that knows where a player's avatar is.
    pub fn home_of(world: &World, player: PlayerId) -> CellId {
        unimplemented!()
    }

    /// One cell of a world in which all cells have been born.
    pub struct SeededCell {}

    impl SeededCell {
        /// `game` holds the avatars of `residents`, none of them present. `homed` says where the avatars are whose
        /// home this is.
        pub fn new(
            world: &World,
            game: rules::Cell,
            residents: &[PlayerId],
            homed: &[(PlayerId, CellId)],
            voters: &[(MemberId, Contact)],
        ) -> Self {
            unimplemented!()
        }

        /// The records of one voter. Those of different voters share their bytes.
        pub fn records(&self, member: MemberId) -> Vec<(Key, Bytes)> {
            unimplemented!()
        }
    }

    /// The records of a peer that knows these others, and the mark that shows them to be current.
    pub fn peer_records(contacts: &[Contact]) -> (Vec<(Key, Bytes)>, Mark) {
        unimplemented!()
    }
}

/// Reading a peer's records from outside, without taking the peer's word for anything.
pub mod stored {
    use wire::{Bytes, CellId, ChunkRef, Index, MemberId, PeerId, World};

    use crate::Key;

    /// A cell's group, as one replica last saw it committed. The one with the highest index is the truth.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Group {
        pub cell: CellId,
        pub index: Index,
        pub voters: Vec<(MemberId, PeerId)>,
        pub learners: Vec<(MemberId, PeerId)>,
    }

    /// The record that is put whenever a replica learns of a change to its group, and erased with the replica.
    pub fn group_key(cell: CellId) -> Key {
        unimplemented!()
    }

    /// Reads a record, if it is a [`group_key`]'s: whose replica this is, and its group.
    pub fn group(key: Key, value: &[u8]) -> Option<(MemberId, Group)> {
        unimplemented!()
    }

    /// The chunks that a replica needs, given the records on its shelf.
    pub fn chunks(shelf: &[(Key, Bytes)]) -> Option<Vec<ChunkRef>> {
        unimplemented!()
    }

    /// A replica's contents, as far as it knows its log to be committed, and how far that is.
    pub fn audit(world: &World, shelf: &[(Key, Bytes)]) -> Option<(Index, api::Audit)> {
        unimplemented!()
    }
}
