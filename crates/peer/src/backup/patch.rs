//! Sending a snapshot to somebody who has an older one, for the price of what has changed.
//!
//! Both cut their encodings into pieces at places that the contents choose, so an insertion moves no later cut. The asker
//! sends the hashes of its pieces, and gets the new encoding with those left out. Neither needs the log between the two.

use serde::{Deserialize, Serialize};
use wire::{Bytes, Hash, Map};

/// The least and the most bytes in a piece. Beyond the least, one byte in 512 ends it.
const PIECE: (usize, usize) = (256, 4096);
/// So many hashes are still a short message, and cover half a megabyte. What lies beyond is sent again.
const MAX_PIECES: usize = 700;

/// The hashes of an encoding's first pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(Vec<[u8; 8]>);

/// An encoding, for somebody who has sent an [`Outline`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Patch {
    parts: Vec<Part>,
    whole: Hash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Part {
    /// The piece at this place in the outline.
    Old(u16),
    New(Bytes),
}

impl Outline {
    pub fn of(old: &[u8]) -> Self {
        Self(pieces(old).take(MAX_PIECES).map(name).collect())
    }
}

impl Patch {
    pub(crate) fn of(new: &Bytes, outline: &Outline) -> Self {
        let known: Map<_, _> = outline.0.iter().copied().take(MAX_PIECES).zip(0..).collect();
        let part = |piece| known.get(&name(piece)).map_or_else(|| Part::New(new.slice_ref(piece)), |&at| Part::Old(at));
        Self { parts: pieces(new).map(part).collect(), whole: Hash::of(new) }
    }

    /// `None` unless `old` is what the outline was made of.
    pub fn apply(&self, old: &[u8]) -> Option<Vec<u8>> {
        let (old, mut new) = (Vec::from_iter(pieces(old)), Vec::new());
        for part in &self.parts {
            new.extend_from_slice(match part {
                Part::Old(at) => old.get(usize::from(*at))?,
                Part::New(piece) => piece,
            });
            (new.len() <= link::MAX_MESSAGE).then_some(())?;
        }
        (Hash::of(&new) == self.whole).then_some(new)
    }
}

fn name(piece: &[u8]) -> [u8; 8] {
    Hash::of(piece).short().to_be_bytes()
}

fn pieces(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        // A hash of the last 64 bytes, since each is shifted out after so many.
        let mut rolling = 0u64;
        let is_cut = |(at, &byte): (usize, &u8)| {
            let spread = (u64::from(byte) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            rolling = (rolling << 1).wrapping_add((spread ^ spread >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9));
            at >= PIECE.1 || at >= PIECE.0 && rolling >> 55 == 0
        };
        let end = rest.iter().enumerate().position(is_cut).unwrap_or(rest.len());
        rest.split_off(..end).filter(|piece| !piece.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_is_about_as_long_as_what_has_changed_and_fits_only_its_own_base() {
        let mut rng = wire::Rng::with_seed(1);
        let old = Vec::from_iter((0..100_000).map(|_| rng.u8(..)));
        let new = Bytes::from([&b"a new head"[..], &old[3..60_000], b"an insertion", &old[60_000..]].concat());
        let patch = Patch::of(&new, &Outline::of(&old));
        assert!(wire::encoded_len(&patch) < 5_000, "{}", wire::encoded_len(&patch));
        assert_eq!(patch.apply(&old).unwrap(), new);
        assert_eq!(patch.apply(&old[5_000..]), None);
        assert_eq!(Patch::of(&new, &Outline::default()).apply(&[]).unwrap(), new);
    }
}
