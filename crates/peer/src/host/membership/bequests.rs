//! What this peer copies on the word of the expelled.
//!
//! One of them may be all that hosts a cell, and must be able to hand it on. Nothing shows that the cell is real, and it can
//! make any number of keys. So all the expelled together get a fixed amount of room in one run of this peer.

use wire::{ChunkRef, Contact, PeerId};

use crate::env::Env;

/// Room for the largest of cells, or for a small world.
const MAX_BYTES: u64 = 64 << 20;
/// What a replica costs beside its snapshot, which also bounds their number.
const REPLICA_BYTES: u64 = 32 << 10;

/// The bytes so far.
#[derive(Default)]
pub(in crate::host) struct Bequests(u64);

impl Bequests {
    /// Whether `from` may have these chunks copied, which are then charged for.
    pub fn admit_chunks(&mut self, env: &Env, from: PeerId, chunks: &[ChunkRef]) -> bool {
        !env.net.lineages.is_expelled(from) || self.charge(env.chunks.room_to_fetch(chunks))
    }

    /// The same for the snapshot in a message, if it has one. That needs only a seat's id, which one of the expelled
    /// can pass to a key without a lineage. So it counts as theirs until its sender has shown one.
    pub fn admit_snapshot(&mut self, env: &mut Env, from: &Contact, message: &group::Message) -> bool {
        let lineages = &env.net.lineages;
        let is_theirs = lineages.may_anybody_be_out() && !lineages.is_admitted(from.id);
        message.snapshot().filter(|_| is_theirs).is_none_or(|snapshot| {
            env.net.ask_lineage(from);
            let chunks = env.chunks.room_to_fetch(&snapshot.checkpoint.chunks.to_vec());
            self.charge(REPLICA_BYTES + wire::encoded_len(message) as u64 + chunks)
        })
    }

    fn charge(&mut self, bytes: u64) -> bool {
        let fits = self.0 + bytes <= MAX_BYTES;
        self.0 += if fits { bytes } else { 0 };
        fits
    }
}
