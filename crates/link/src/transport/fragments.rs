//! Whole datagrams in pieces, for a path that is [too narrow](super::mtu) for QUIC.
//!
//! ```text
//! flags (1) | session (5) | number (2) | index, and whether more follow (1) | part of the datagram
//! ```
//!
//! A handshake needs them too, so like IP's they are not authenticated. What they make up is. Forwarded packets need
//! [halves](super::halves) on every path, and those are kept inside the encryption, where nobody can spoil them.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use super::datagram::{IS_FRAGMENT, SessionId};
use super::{MAX_DATAGRAM, Path};

/// Even when it is wrapped for a forwarder, a fragment fits the 576 bytes that IPv4 hosts must take.
pub const PART: usize = 448;
const MAX_PARTS: usize = MAX_DATAGRAM.div_ceil(PART);
const IS_LAST: u8 = 0x80;
/// Fragments leave back to back, so few datagrams are incomplete at once, and none for long.
const MAX_INCOMPLETE: usize = 128;
const MAX_AGE: Duration = Duration::from_secs(1);

pub fn split(session: SessionId, number: u16, datagram: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let last = (datagram.len() - 1) / PART;
    datagram.chunks(PART).enumerate().map(move |(index, part)| {
        let place = index as u8 | if index == last { IS_LAST } else { 0 };
        [&[IS_FRAGMENT], &session.0[..], &number.to_be_bytes(), &[place], part].concat()
    })
}

pub struct Fragment<'a> {
    pub session: SessionId,
    number: u16,
    index: usize,
    is_last: bool,
    part: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[IS_FRAGMENT, ref session @ .., high, low, place], part) = bytes.split_first_chunk::<9>()? else {
            return None;
        };
        let (number, index) = (u16::from_be_bytes([high, low]), usize::from(place & !IS_LAST));
        let fragment = Self { session: SessionId(*session), number, index, is_last: place & IS_LAST != 0, part };
        (index < MAX_PARTS && (1..=PART).contains(&part.len())).then_some(fragment)
    }
}

/// The oldest first.
#[derive(Default)]
pub struct Reassembly(VecDeque<Incomplete>);

struct Incomplete {
    key: (Path, SessionId, u16),
    since: Time,
    parts: [Vec<u8>; MAX_PARTS],
    last: Option<usize>,
}

impl Reassembly {
    /// The datagram, once all its fragments have come.
    pub fn join(&mut self, now: Time, came: Path, fragment: Fragment) -> Option<Vec<u8>> {
        while self.0.len() >= MAX_INCOMPLETE || self.0.front().is_some_and(|oldest| now - oldest.since > MAX_AGE) {
            self.0.pop_front();
        }
        let key = (came, fragment.session, fragment.number);
        let at = self.0.iter().rposition(|it| it.key == key).unwrap_or_else(|| {
            self.0.push_back(Incomplete { key, since: now, parts: Default::default(), last: None });
            self.0.len() - 1
        });
        let incomplete = &mut self.0[at];
        incomplete.parts[fragment.index] = fragment.part.to_vec();
        incomplete.last = incomplete.last.or(fragment.is_last.then_some(fragment.index));
        let parts = &incomplete.parts[..=incomplete.last?];
        let whole = parts.iter().all(|part| !part.is_empty()).then(|| parts.concat())?;
        self.0.remove(at);
        Some(whole)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PATH: Path = Path::Via(wire::PeerId([1; 32]));

    proptest! {
        #[test]
        fn fragments_make_up_their_datagrams_in_any_order(
            datagrams in prop::collection::vec(prop::collection::vec(any::<u8>(), 1..=MAX_DATAGRAM), 1..8),
            seed: u64,
        ) {
            let split = |(number, datagram)| split(SessionId([2; 5]), number, datagram);
            let mut fragments = Vec::from_iter((0..).zip(datagrams.iter().map(Vec::as_slice)).flat_map(split));
            wire::Rng::with_seed(seed).shuffle(&mut fragments);
            let mut reassembly = Reassembly::default();
            let joined = fragments.iter().filter_map(|it| reassembly.join(Time(0), PATH, Fragment::parse(it).unwrap()));
            let (mut joined, mut datagrams) = (Vec::from_iter(joined), datagrams.clone());
            [&mut joined, &mut datagrams].into_iter().for_each(|all| all.sort());
            prop_assert_eq!(joined, datagrams);
        }

        #[test]
        fn no_fragments_take_more_than_their_room(tails in prop::collection::vec((any::<u8>(), 0..6_u8, any::<bool>()), 600)) {
            let mut reassembly = Reassembly::default();
            for (number, index, is_last) in tails {
                let bytes = [IS_FRAGMENT, 0, 0, 0, 0, 0, 0, number, index | (u8::from(is_last) * IS_LAST), 7];
                Fragment::parse(&bytes).and_then(|it| reassembly.join(Time(0), PATH, it));
                prop_assert!(reassembly.0.len() <= MAX_INCOMPLETE);
            }
        }
    }
}
