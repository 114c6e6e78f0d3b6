//! Bringing a group to its players. A repair chooses well at no cost, and only a cell that is played in is worth an extra copy.

use std::time::Duration;

use group::{Group, Standing};
use wire::{CellId, Contact, PeerId, Time};

use super::visitors::Visitors;
use crate::net::Net;
use crate::placement::aim::Aim;
use crate::placement::nearness::{Focus, Site};
use crate::placement::{Candidate, Spread};

/// Between looks for a better group.
const REVIEW: Duration = Duration::from_secs(15);
/// A peer is asked only once in this time, and at most so many are. That bounds the copying whatever the figures do.
const ASKED: (Duration, usize) = (Duration::from_secs(180), 12);

#[derive(Default)]
pub(super) struct Moving {
    pub visitors: Visitors,
    pub review_at: Time,
    asked: Vec<(PeerId, Time)>,
    /// The last review found recruits, so the next follows as soon as they vote.
    pub is_under_way: bool,
}

impl Moving {
    pub fn new(now: Time) -> Self {
        Self { visitors: Visitors::new(now), ..Self::default() }
    }

    /// `candidates` need not include the voters.
    pub fn aim(&self, net: &Net, group: &Group, candidates: &[Candidate<Contact>]) -> Aim {
        let (mut sites, online) = (net.voter_sites(group.config()), net.overlay.population() as usize);
        match self.visitors.focus(net.now) {
            Some(focus) if self.visitors.is_played(net.now) => {
                let outsiders = candidates.iter().filter(|it| group.config().on_peer(it.peer.id).is_none());
                sites.extend(outsiders.map(|it| net.site(it.peer.id)));
                Aim::at_play(focus, online, &sites)
            }
            focus => Aim::at_rest(focus.unwrap_or_else(|| Focus::amid(&sites)), online),
        }
    }

    /// The same among the peers that we are in touch with.
    pub fn standing_aim(&self, net: &Net, cell: CellId, group: &Group) -> Aim {
        self.aim(net, group, &self.at_hand(net, cell, group))
    }

    fn at_hand(&self, net: &Net, cell: CellId, group: &Group) -> Vec<Candidate<Contact>> {
        let is_fit = |peer| {
            net.standing(peer) == Standing::Up
                && net.lineages.is_admitted(peer)
                && !net.is_unfit(peer)
                && net.links.vitals(peer).is_some_and(|it| it.location.is_some() && !it.is_strained())
                && self.asked.iter().all(|&(asked, _)| asked != peer)
        };
        let mut candidates = net.known_candidates(cell, group.config().voters().map(|voter| voter.contact));
        candidates.retain(|it| group.config().on_peer(it.peer.id).is_some() || is_fit(it.peer.id));
        candidates
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.is_under_way || self.visitors.is_played(now) && now >= self.review_at
    }

    /// Those whom a whole group should recruit, each in the place of a voter that is farther from the players.
    pub fn review(&mut self, net: &Net, cell: CellId, group: &Group) -> Vec<Contact> {
        self.asked.retain(|&(_, at)| net.now - at < ASKED.0);
        (self.review_at, self.is_under_way) = (net.now + REVIEW, false);
        if !self.visitors.is_played(net.now) || self.asked.len() >= ASKED.1 {
            return Vec::new();
        }
        let candidates = self.at_hand(net, cell, group);
        let (aim, voters) = (self.aim(net, group, &candidates), net.voter_sites(group.config()));
        let sites = candidates.iter().map(|it| it.clone().map(|peer| net.site(peer.id))).collect();
        let contact = |site: Site| candidates.iter().map(|it| it.peer).find(|it| it.id == site.id);
        let recruits = aim.recruits(Spread::of(&net.world, cell), &voters, sites);
        tracing::debug!(
            cell = cell.0,
            candidates = candidates.len(),
            recruits = recruits.len(),
            "reviewed the group's place"
        );
        self.asked.extend(recruits.iter().map(|it| (it.id, net.now)));
        self.is_under_way = !recruits.is_empty();
        recruits.into_iter().filter_map(contact).collect()
    }
}
