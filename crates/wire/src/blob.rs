//! Bulk contents, and the hashes that name them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use ts_rs::TS;

use crate::codec::hex_bytes;

/// A BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash, TS)]
#[ts(type = "string")]
pub struct Hash(pub [u8; 32]);
hex_bytes!(Hash);

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }

    /// Of a short value's encoding and some bytes after it, without copying those.
    pub fn of_both(head: &impl Serialize, bytes: &[u8]) -> Self {
        let mut room = [0; 64];
        let head = postcard::to_slice(head, &mut room).expect("the head is short");
        Self(*blake3::Hasher::new().update(head).update(bytes).finalize().as_bytes())
    }

    /// The first eight bytes, where a well-spread number is enough.
    pub fn short(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("32 bytes hold 8"))
    }
}

/// Names an immutable run of bytes that is stored and copied as one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, TS)]
pub struct ChunkRef {
    pub hash: Hash,
    pub len: u32,
}

impl ChunkRef {
    /// No chunk is longer.
    pub const MAX_LEN: u32 = 1 << 20;
}

/// A chunk's contents, or part of them.
///
/// A simulated world is terabytes, so there a blob may be a stand-in with only a size and a hash. Blobs have no
/// encoding on purpose: a stand-in cannot arrive from a real network or disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blob {
    Bytes(Bytes),
    StandIn(ChunkRef),
}

impl Default for Blob {
    fn default() -> Self {
        Self::Bytes(Bytes::new())
    }
}

impl Blob {
    pub fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::StandIn(chunk) => chunk.len as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The name that these contents have as a chunk.
    pub fn name(&self) -> ChunkRef {
        match self {
            Self::Bytes(bytes) => ChunkRef { hash: Hash::of(bytes), len: bytes.len() as u32 },
            Self::StandIn(chunk) => *chunk,
        }
    }

    pub fn slice(&self, range: Range<usize>) -> Self {
        match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.slice(range)),
            Self::StandIn(chunk) => Self::StandIn(ChunkRef { hash: chunk.hash, len: range.len() as u32 }),
        }
    }

    /// Undoes [`slice`](Self::slice).
    pub fn join(pieces: &[Self]) -> Self {
        let len: usize = pieces.iter().map(Self::len).sum();
        let mut joined = Vec::new();
        for piece in pieces {
            match piece {
                Self::StandIn(chunk) => return Self::StandIn(ChunkRef { hash: chunk.hash, len: len as u32 }),
                Self::Bytes(bytes) => {
                    joined.reserve_exact(len - joined.len());
                    joined.extend_from_slice(bytes);
                }
            }
        }
        Self::Bytes(joined.into())
    }
}

/// Bytes that a client sends or reads: base64 in JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, TS)]
#[ts(type = "string")]
pub struct Data(pub Bytes);

impl Serialize for Data {
    fn serialize<S: Serializer>(&self, s: S) -> Result<S::Ok, S::Error> {
        if s.is_human_readable() {
            s.serialize_str(&data_encoding::BASE64.encode(&self.0))
        } else {
            self.0.serialize(s)
        }
    }
}

impl<'de> Deserialize<'de> for Data {
    fn deserialize<D: Deserializer<'de>>(d: D) -> Result<Self, D::Error> {
        if !d.is_human_readable() {
            return Bytes::deserialize(d).map(Self);
        }
        let bytes = data_encoding::BASE64.decode(String::deserialize(d)?.as_bytes());
        bytes.map(|bytes| Self(bytes.into())).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_join_to_the_same_name_and_a_missing_slice_changes_it() {
        let real = Blob::Bytes(Bytes::from_static(b"driftmoor"));
        for blob in [Blob::StandIn(real.name()), real] {
            let pieces = [blob.slice(0..4), blob.slice(4..6), blob.slice(6..9)];
            assert_eq!(Blob::join(&pieces).name(), blob.name());
            assert_ne!(Blob::join(&pieces[..2]).name(), blob.name());
        }
    }
}
