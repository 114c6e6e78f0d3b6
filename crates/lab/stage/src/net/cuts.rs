//! Which pairs of peers cannot reach each other.

use std::sync::Arc;

use crate::scenario::Direction;
use crate::{PeerNo, dice};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CutId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Between the chosen peers and the rest.
    Partition(Direction),
    /// Among the chosen peers.
    Flaky,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    /// It also decides which pairs are among the `links`.
    pub id: CutId,
    pub shape: Shape,
    /// The share of the pairs that are cut.
    pub links: f64,
    /// Those of the chosen whose whole continent is chosen.
    pub with_their_continent: Arc<[PeerNo]>,
    /// By peer number.
    chosen: Arc<[bool]>,
}

impl Cut {
    pub fn new(id: CutId, shape: Shape, links: f64, who: &[PeerNo]) -> Self {
        let mut chosen = vec![false; who.iter().max().map_or(0, |last| last.index() + 1)];
        who.iter().for_each(|peer| chosen[peer.index()] = true);
        Self { id, shape, links, with_their_continent: Arc::default(), chosen: chosen.into() }
    }

    pub fn who(&self) -> impl Iterator<Item = PeerNo> {
        (0..self.chosen.len() as u32).map(PeerNo).filter(|peer| self.has(*peer))
    }

    pub fn has(&self, peer: PeerNo) -> bool {
        self.chosen.get(peer.index()) == Some(&true)
    }

    /// Whether this is a partition of every link, which excuses the chosen peers' players.
    pub fn is_total(&self) -> bool {
        self.shape != Shape::Flaky && self.links >= 1.0
    }

    fn severs(&self, from: PeerNo, to: PeerNo) -> bool {
        let across = match (self.shape, self.has(from), self.has(to)) {
            (Shape::Flaky, from, to) => from && to,
            (Shape::Partition(direction), true, false) => direction != Direction::In,
            (Shape::Partition(direction), false, true) => direction != Direction::Out,
            (Shape::Partition(_), ..) => false,
        };
        let pair = u64::from(from.min(to).0) << 32 | u64::from(from.max(to).0);
        across && dice::unit(dice::mix(dice::mix(0, self.id.0), pair)) < self.links
    }
}

/// All cuts in force.
#[derive(Clone, Debug, Default)]
pub struct Cuts(Vec<Cut>);

impl Cuts {
    pub fn add(&mut self, cut: Cut) {
        self.0.push(cut);
    }

    pub fn mend(&mut self, id: CutId) -> Option<Cut> {
        self.0.iter().position(|cut| cut.id == id).map(|index| self.0.remove(index))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Cut> {
        self.0.iter()
    }

    /// Whether a packet from one to the other is lost.
    pub fn sever(&self, from: PeerNo, to: PeerNo) -> bool {
        self.0.iter().any(|cut| cut.severs(from, to))
    }

    /// Whether the peer is in the `who` of a partition of every link.
    pub fn isolate(&self, peer: PeerNo) -> bool {
        self.0.iter().any(|cut| cut.is_total() && cut.has(peer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_stops_only_what_crosses_it_in_its_direction() {
        let [a, b, c, d] = [0, 1, 2, 3].map(PeerNo);
        for (direction, out, into) in
            [(Direction::Both, true, true), (Direction::In, false, true), (Direction::Out, true, false)]
        {
            let cut = Cut::new(CutId(1), Shape::Partition(direction), 1.0, &[a, b]);
            assert_eq!([(a, c), (c, a), (a, b), (c, d)].map(|(x, y)| cut.severs(x, y)), [out, into, false, false]);
        }
    }

    #[test]
    fn flaky_pairs_come_in_their_share_and_are_cut_both_ways() {
        let who: Vec<_> = (0..200).map(PeerNo).collect();
        let cut = Cut::new(CutId(1), Shape::Flaky, 0.05, &who);
        let pairs = who.iter().flat_map(|a| who[..a.index()].iter().map(move |b| (*a, *b)));
        let severed: Vec<_> = pairs.filter(|(a, b)| cut.severs(*a, *b)).collect();
        assert!(severed.len().abs_diff(995) < 100 && severed.iter().all(|(a, b)| cut.severs(*b, *a)));
        assert!(!who.iter().any(|peer| cut.severs(*peer, PeerNo(200))));
    }
}
