//! What this peer knows of others' failure domains, in the form that [`crate::placement`] wants.

use group::Standing;
use overlay::Key;
use protocol::{Dominated, Hosted};
use wire::{Branch, CellId, Contact, Lineage, PeerId};

use super::Net;
use crate::placement::{Candidate, Domains, MOST_PEERS_BORNE, WIDER_NEIGHBOURHOOD, branches_of, minority, pervasive};

/// Among fewer voters somebody always has half, which is no news.
const FEWEST_TO_WARN_OF: usize = 3;
/// Peers that all start together agree on their locations in about this time.
const LOCATING: std::time::Duration = std::time::Duration::from_secs(45);
/// Judged by distance, which is rough, the last of the wider neighbourhood seldom seems farther than this.
const FARTHEST_RANK: u64 = 2 * WIDER_NEIGHBOURHOOD as u64;

impl Net {
    /// The widest first. None for the founder, nor for a peer that has yet to show its lineage.
    pub fn branches(&self, peer: PeerId) -> Vec<Branch> {
        self.lineage(peer).map_or(Vec::new(), branches_of)
    }

    pub fn domains(&self, contact: Contact) -> Domains {
        let provider = self.providers.table.provider_of(self.freshen(contact).addr.ip());
        let mut branches = self.branches(contact.id);
        branches.retain(|branch| self.census.pervasive.as_ref().is_none_or(|it| !it.contains(branch)));
        Domains { provider, branches, location: self.vitals(contact.id).location.filter(|_| self.is_located()) }
    }

    /// Whether locations are good enough to copy a cell for.
    pub fn is_located(&self) -> bool {
        self.now - self.booted >= LOCATING
    }

    /// The routing table is its sample of the world.
    pub fn weigh_branches(&mut self) {
        let table = self.overlay.contacts().into_iter().take(self.overlay.len());
        let shown = table.filter_map(|it| self.lineage(it.id)).map(branches_of);
        self.census.pervasive = (self.overlay.population() > MOST_PEERS_BORNE).then(|| pervasive(shown));
    }

    /// In a launch, every second until the next weighing would give the outsiders dozens of seats more.
    pub fn has_become_large(&self) -> bool {
        self.census.pervasive.is_none() && self.overlay.population() > MOST_PEERS_BORNE
    }

    /// Those who could host the cell, closest first and as yet of equal load: the peers that a lookup has `found`, and
    /// those beyond them that the routing table has.
    pub fn candidates(&self, cell: CellId, found: &[Contact]) -> Vec<Candidate<Contact>> {
        let key = self.key(cell);
        let distance = |contact: &Contact| key.distance(Key::of_peer(contact.id));
        let mut peers = found.to_vec();
        peers.sort_by_cached_key(distance);
        // Nearer ones that the lookup has not found did not answer.
        let fewest = if self.overlay.radius().is_some() { overlay::MOST_OF_THE_CLOSEST } else { overlay::CLOSEST };
        if let Some(edge) = peers.get(peers.len().clamp(fewest, overlay::CLOSEST) - 1).map(distance) {
            let known = self.overlay.closest(key, WIDER_NEIGHBOURHOOD).into_iter();
            // A table that is far from the key has only a few there, and they would be turned to for every cell around.
            let reach = (edge.0 / overlay::CLOSEST as u64).saturating_mul(FARTHEST_RANK);
            let known = known.filter(|known| distance(known).0 <= reach);
            peers.extend(known.filter(|known| distance(known) > edge && found.iter().all(|it| it.id != known.id)));
        }
        // A lookup that comes back short has not gone round the whole world, if that is larger than any lookup.
        if peers.len() >= fewest || self.overlay.len() > overlay::CLOSEST {
            peers.extend(self.outsiders_beside(&peers));
            peers.sort_by_cached_key(distance);
        }
        self.ranked(peers)
    }

    /// The same without a lookup, for one of the cell's own `members`. It shares some group with nearly all the rest.
    pub fn known_candidates(&self, cell: CellId, members: impl Iterator<Item = Contact>) -> Vec<Candidate<Contact>> {
        let key = self.key(cell);
        let in_order = |mut peers: Vec<Contact>| {
            peers.sort_by_cached_key(|it| key.distance(Key::of_peer(it.id)));
            peers.dedup_by_key(|it| it.id);
            peers
        };
        let known = in_order(self.links.partners().chain(self.overlay.closest(key, WIDER_NEIGHBOURHOOD)).collect());
        let near = known.into_iter().take(WIDER_NEIGHBOURHOOD).filter(|it| !self.is_outlying(cell, it.id));
        self.ranked(in_order(near.chain(members).collect()))
    }

    pub fn is_large_world(&self) -> bool {
        self.overlay.population() > MOST_PEERS_BORNE
    }

    /// Whether a peer is plainly beyond the cell's wider neighbourhood.
    pub fn is_outlying(&self, cell: CellId, peer: PeerId) -> bool {
        self.overlay.radius().is_some_and(|radius| self.key(cell).distance(Key::of_peer(peer)).0 / 2 > radius.0)
    }

    fn ranked(&self, peers: Vec<Contact>) -> Vec<Candidate<Contact>> {
        peers.into_iter().enumerate().map(|(rank, peer)| Candidate::new(peer, self.domains(peer), rank)).collect()
    }

    /// Whether most of these are in one branch, and this peer is outside it.
    pub fn is_outsider_to(&self, peers: &[Contact]) -> bool {
        let branches: Vec<_> = peers.iter().map(|peer| self.branches(peer.id)).collect();
        minority::dominant(&branches).is_some_and(|branch| !self.branches(self.me.id).contains(&branch))
    }

    /// Whether most of these are in one branch, in a world where a few can outvote it.
    pub fn needs_outsiders(&self, peers: impl Iterator<Item = PeerId>) -> bool {
        self.overlay.population() <= MOST_PEERS_BORNE
            && minority::dominant(&Vec::from_iter(peers.map(|peer| self.branches(peer)))).is_some()
    }

    /// If most of these are in one branch, in a world where a few can outvote it: the other peers outside it, however far.
    fn outsiders_beside(&self, peers: &[Contact]) -> Vec<Contact> {
        let branches = || peers.iter().map(|peer| self.branches(peer.id)).collect::<Vec<_>>();
        let is_borne = self.overlay.population() <= MOST_PEERS_BORNE;
        let Some(branch) = is_borne.then(|| minority::dominant(&branches())).flatten() else { return Vec::new() };
        let is_new = |contact: &Contact| peers.iter().all(|peer| peer.id != contact.id);
        let is_outsider = |it: &Contact| is_new(it) && !self.branches(it.id).contains(&branch);
        // One who has returned may be a fellow in other groups long before the next census finds it.
        let is_in_touch = |&peer: &PeerId| {
            self.lineages.is_admitted(peer) && self.links.is_warm(self.now, peer) && self.standing(peer) == Standing::Up
        };
        let in_touch = self.lineages.known().map(Lineage::peer).filter(is_in_touch);
        let (all, mut seen) =
            (self.online().chain(in_touch.filter_map(|it| self.links.contact(it))), wire::Set::default());
        all.filter(|it| is_outsider(it) && seen.insert(it.id)).collect()
    }

    fn online(&self) -> impl Iterator<Item = Contact> {
        let mut online = self.overlay.contacts();
        online.truncate(self.overlay.len());
        let is_new = |met: &Contact| online.iter().all(|known| known.id != met.id);
        let runs = |met: &Contact| self.lineages.is_admitted(met.id) && self.standing(met.id) == Standing::Up;
        let met: Vec<_> = self.census.met(self.now).filter(is_new).filter(runs).collect();
        online.into_iter().chain(met)
    }

    /// Those among a group's `members` who should not vote, the later first. Any whose lineage is unknown are left out of the count.
    pub fn withheld<T: Copy>(&self, members: &[T], peer_of: impl Fn(T) -> PeerId) -> Vec<T> {
        if self.overlay.population() > MOST_PEERS_BORNE {
            return Vec::new();
        }
        let members: Vec<_> =
            members.iter().copied().filter(|&member| self.lineages.is_admitted(peer_of(member))).collect();
        let branches: Vec<_> = members.iter().map(|&member| self.branches(peer_of(member))).collect();
        let online = || self.online().chain([self.me]).map(|peer| self.branches(peer.id)).collect();
        minority::withheld(&branches, online).into_iter().map(|at| members[at]).collect()
    }

    /// For the peer's status.
    pub fn dominated(&self, hosted: &[Hosted]) -> Vec<Dominated> {
        let mut all = Vec::<Dominated>::new();
        for Hosted { cell, voters, .. } in hosted.iter().filter(|hosted| hosted.voters.len() >= FEWEST_TO_WARN_OF) {
            let branches: Vec<_> = voters.iter().map(|&voter| self.branches(voter)).collect();
            let Some(branch) = minority::dominant(&branches) else { continue };
            let mut ancestors = voters.iter().filter_map(|&voter| self.lineage(voter)).flat_map(Lineage::ancestry);
            let maker = ancestors.find(|it| it.branch() == Some(branch)).and_then(Lineage::inviter);
            match all.iter_mut().find(|known| known.branch == branch) {
                Some(known) => known.cells.push(*cell),
                None => {
                    all.extend(maker.map(|maker| Dominated { invited_by: maker.peer(), branch, cells: vec![*cell] }))
                }
            }
        }
        all.sort_by_key(|it| std::cmp::Reverse(it.cells.len()));
        all
    }
}
