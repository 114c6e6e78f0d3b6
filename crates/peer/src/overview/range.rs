//! Ranges of the overlay's keys, and how a peer divides one among those whom it asks.

use overlay::{Distance, Key};
use wire::{Contact, PeerId};

use crate::net::Net;

/// The depth at which a range has one peer.
pub(crate) const ONE_PEER: u8 = 64;
/// The world is divided in sixteen at once, so that no other peer speaks for more of it than that.
const FIRST_DEPTH: u8 = 4;

/// The keys that share `depth` leading bits with `key`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Range {
    pub key: Key,
    pub depth: u8,
}

impl Range {
    pub fn around(peer: PeerId, depth: u8) -> Self {
        Self { key: Key::of_peer(peer), depth }
    }

    /// The greatest distance within it.
    pub fn span(self) -> u64 {
        u64::MAX.checked_shr(self.depth.into()).unwrap_or(0)
    }

    pub fn has(self, key: Key) -> bool {
        self.key.distance(key).0 <= self.span()
    }
}

/// Divides the range around this peer. Each part comes with the peers that are known in it, the best to ask last.
pub(super) fn divide(net: &Net, depth: u8) -> Vec<(Range, Vec<Contact>)> {
    let (whole, known, familiar) = (Range::around(net.me.id, depth), known_peers(net), familiar_depth(net));
    let part = |distance, depth| Range { key: whole.key.at(Distance(distance)), depth };
    let ranges: Vec<_> = if depth >= familiar {
        known.iter().filter(|(key, _)| whole.has(*key)).map(|&(key, _)| Range { key, depth: ONE_PEER }).collect()
    } else if depth == 0 {
        let depth = familiar.min(FIRST_DEPTH);
        (0..1 << depth).map(|nth| part(nth << (ONE_PEER - depth), depth)).collect()
    } else {
        let buckets = (depth + 1..=familiar).map(|depth| part(1 << (ONE_PEER - depth), depth));
        buckets.chain([part(0, familiar)]).collect()
    };
    let within = |range: Range| known.iter().filter(|(key, _)| range.has(*key)).map(|(_, contact)| *contact).collect();
    ranges.into_iter().map(|range| (range, within(range))).collect()
}

/// The depth of the widest range around this peer in which its table has everybody.
fn familiar_depth(net: &Net) -> u8 {
    match net.overlay.radius() {
        Some(radius) => radius.0.leading_zeros() as u8 + 1,
        None if net.overlay.is_new_among_many() => FIRST_DEPTH,
        None => 0,
    }
}

/// Those that need no handshake come last, and this peer last of all.
fn known_peers(net: &Net) -> Vec<(Key, Contact)> {
    let is_warm = |peer| net.links.is_warm(net.now, peer) && net.standing(peer) == group::Standing::Up;
    let acquainted = net.lineages.by_peer().map(|(peer, _)| peer).chain(net.links.partners().map(|it| it.id));
    let warm = acquainted.filter(|&peer| is_warm(peer) && !net.lineages.is_expelled(peer));
    let table = net.overlay.contacts().into_iter().take(net.overlay.len());
    let mut known =
        Vec::from_iter([net.me].into_iter().chain(warm.filter_map(|it| net.links.contact(it))).chain(table));
    known.sort_by_key(|it| it.id);
    known.dedup_by_key(|it| it.id);
    known.sort_by_cached_key(|it| (it.id == net.me.id, is_warm(it.id), it.via.is_none(), net.links.heard_at(it.id)));
    known.into_iter().map(|contact| (Key::of_peer(contact.id), contact)).collect()
}
