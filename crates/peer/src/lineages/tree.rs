//! The part of the invitation tree that some lineages pass through. What they have in common is counted and stored once.

use serde::{Deserialize, Serialize};
use wire::{Chain, Lineage, Link, MAX_DEPTH, Map, PeerId};

/// Each peer comes after its inviter, and is known by its place.
#[derive(Default)]
pub(super) struct Tree {
    nodes: Vec<(Lineage, Option<usize>)>,
    places: Map<Lineage, usize>,
}

/// The founder has place zero. Each link has the next, and names its inviter's.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredTree {
    founder: Option<PeerId>,
    links: Vec<(usize, Link)>,
}

impl Tree {
    /// Returns its place.
    pub fn add(&mut self, lineage: &Lineage) -> usize {
        if let Some(&place) = self.places.get(lineage) {
            return place;
        }
        let inviter = lineage.inviter().map(|inviter| self.add(inviter));
        self.places.insert(lineage.clone(), self.nodes.len());
        self.nodes.push((lineage.clone(), inviter));
        self.nodes.len() - 1
    }

    pub fn links(&self) -> usize {
        self.nodes.len().saturating_sub(1)
    }

    /// This place and those above it, but for the founder's.
    pub fn path(&self, place: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(place), |&place| self.nodes[place].1).take_while(|&place| place > 0)
    }

    pub fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        self.nodes.iter().map(|(lineage, _)| lineage)
    }

    /// For each place, the sum of the amounts at it and below it.
    pub fn totals(&self, amounts: impl Iterator<Item = (usize, usize)>) -> Vec<usize> {
        let mut totals = vec![0; self.nodes.len()];
        amounts.for_each(|(place, amount)| totals[place] += amount);
        for (place, (_, inviter)) in self.nodes.iter().enumerate().rev() {
            inviter.inspect(|&inviter| totals[inviter] += totals[place]);
        }
        totals
    }

    pub fn stored(&self) -> StoredTree {
        let links = self.nodes.iter().filter_map(|(lineage, inviter)| inviter.zip(lineage.link())).collect();
        StoredTree { founder: self.lineages().next().map(Lineage::peer), links }
    }
}

impl StoredTree {
    pub fn chain(&self, mut place: usize) -> Option<Chain> {
        let mut links = Vec::new();
        while place > 0 && links.len() < MAX_DEPTH {
            let &(inviter, link) = self.links.get(place - 1)?;
            links.push(link);
            place = inviter;
        }
        links.reverse();
        Some(Chain { founder: self.founder?, links })
    }
}
