//! One walk towards a key: whom to ask next, and when to stop.

use wire::{CellId, Contact, PeerId, RendezvousPeer};

use crate::{Distance, Key};

/// A lookup has converged when the closest this many peers that it knows of have answered.
pub const CLOSEST: usize = 20;
/// Where somebody waits, so many of them will do. The last few are hidden and overseas, or have lost a packet.
pub const MOST_OF_THE_CLOSEST: usize = 15;
/// A peer tells the [`CLOSEST`] to it when it moves, so it is enough to ask this many of them.
const NEAREST_FEW: usize = 4;
/// On the way, the closest this many candidates are asked at once, and the quickest answer leads on.
const WIDTH: usize = 3;
/// Among the peers closest to a cell's key, a fifth to a half are its hosts, so more are asked at once.
const WIDTH_AMONG_HOSTS: usize = 5;
/// Once a host has answered, the caller is most likely about to finish the lookup.
const WIDTH_ONCE_FOUND: usize = 1;
/// A hidden peer takes two handshakes, so an open one is asked first unless it is this many times as far from the key.
const OPEN_ADVANTAGE: u64 = 4;
/// Stops a lookup that is being led on for ever, or knows only the dead.
const MAX_ASKED: usize = 160;
/// Farther candidates are forgotten.
const MAX_UNASKED: usize = 2 * CLOSEST;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LookupId(pub u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Goal {
    /// The peer's own key, so that it and its neighbours meet.
    Join,
    Peers,
    PeersAtHand,
    /// The peer whose key it is.
    Peer,
    Cell {
        cell: CellId,
        takes_directions: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Unasked,
    Asked,
    Slow,
    Failed,
    Answered,
    /// Answered, with a value.
    Hosts,
}

impl Progress {
    fn has_answered(self) -> bool {
        matches!(self, Self::Answered | Self::Hosts)
    }
}

struct Candidate {
    distance: Distance,
    contact: Contact,
    progress: Progress,
}

pub(crate) struct Lookup {
    pub id: LookupId,
    pub key: Key,
    pub goal: Goal,
    /// Closest first. A peer that has moved may be here under two addresses.
    candidates: Vec<Candidate>,
    asked: usize,
    /// For some hidden candidates, a second way: through the peer that named them.
    named_by: Vec<(PeerId, RendezvousPeer)>,
}

impl Lookup {
    pub fn new(id: LookupId, key: Key, goal: Goal) -> Self {
        Self { id, key, goal, candidates: Vec::new(), asked: 0, named_by: Vec::new() }
    }

    pub fn consider(&mut self, contacts: impl Iterator<Item = (Distance, Contact)>) {
        for (distance, contact) in contacts {
            let place = self.candidates.partition_point(|known| known.distance < distance);
            let mut same_peer = self.candidates[place..].iter().take_while(|known| known.distance == distance);
            if !same_peer.any(|known| known.contact.is_same_way(&contact) || known.progress.has_answered()) {
                self.candidates.insert(place, Candidate { distance, contact, progress: Progress::Unasked });
            }
        }
        let mut unasked = 0;
        self.candidates.retain(|candidate| {
            unasked += usize::from(candidate.progress == Progress::Unasked);
            candidate.progress != Progress::Unasked || unasked <= MAX_UNASKED
        });
    }

    /// Notes that `namer` is in touch with these, so that it can pass on a call to those who are hidden.
    pub fn note_namer(&mut self, namer: Contact, named: &[Contact]) {
        self.named_by.extend(named.iter().filter(|it| it.via.is_some()).map(|it| (it.id, namer.into())));
        self.named_by.truncate(MAX_ASKED);
    }

    /// The way by which to repeat a query.
    pub fn second_way(&self, to: Contact) -> Contact {
        let namer = self.named_by.iter().find(|(named, _)| *named == to.id).map(|(_, namer)| *namer);
        Contact { via: to.via.map(|via| namer.unwrap_or(via)), ..to }
    }

    pub fn has_found_a_host(&self) -> bool {
        self.count(|progress| progress == Progress::Hosts) > 0
    }

    pub fn note(&mut self, contact: Contact, progress: Progress) {
        if progress.has_answered() {
            self.candidates.retain(|other| other.contact.id != contact.id || other.contact == contact);
        }
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.contact == contact) {
            candidate.progress = progress;
        }
    }

    fn count(&self, wanted: impl Fn(Progress) -> bool) -> usize {
        self.candidates.iter().filter(|candidate| wanted(candidate.progress)).count()
    }

    pub fn answers(&self) -> usize {
        self.count(Progress::has_answered)
    }

    /// Whether there are too few candidates left to converge.
    pub fn is_starved(&self) -> bool {
        self.count(|progress| !matches!(progress, Progress::Slow | Progress::Failed)) < self.wanted()
    }

    fn wanted(&self) -> usize {
        if self.goal == Goal::Peer { NEAREST_FEW } else { CLOSEST }
    }

    /// Picks the peers to ask now. Within `radius` of the key lie about as many peers as a table has neighbours.
    ///
    /// Only the closest candidates hold the lookup's width: a query that has been overtaken blocks nothing.
    pub fn pick(&mut self, radius: Option<Distance>) -> Vec<Contact> {
        let (width, wanted) = (self.width(radius), self.wanted());
        let hopeful = self.candidates.iter_mut().filter(|c| !matches!(c.progress, Progress::Slow | Progress::Failed));
        let mut front = Vec::from_iter(hopeful.take(wanted).filter(|candidate| !candidate.progress.has_answered()));
        if self.goal != Goal::Peer {
            front.sort_by_key(|it| it.distance.0 / if it.contact.via.is_some() { 1 } else { OPEN_ADVANTAGE });
        }
        let front = front.into_iter().take(width);
        let picked = front.filter(|candidate| candidate.progress == Progress::Unasked).take(MAX_ASKED - self.asked);
        let picked: Vec<Contact> = picked
            .map(|candidate| {
                candidate.progress = Progress::Asked;
                candidate.contact
            })
            .collect();
        self.asked += picked.len();
        picked
    }

    fn width(&self, radius: Option<Distance>) -> usize {
        let is_near = |candidate: &Candidate| radius.is_some_and(|radius| candidate.distance <= radius);
        if self.goal == Goal::PeersAtHand && self.candidates.get(CLOSEST / 2).is_some_and(is_near) {
            return CLOSEST;
        }
        let silent = self.count(|progress| matches!(progress, Progress::Slow | Progress::Failed));
        let best = self.candidates.iter().find(|candidate| candidate.progress.has_answered());
        let Some(best) = best.filter(|_| radius.is_some() || silent <= self.answers()) else {
            // Remembered peers may be mostly dead: double the width for as long as all are silent, or in a small world most.
            return WIDTH + silent;
        };
        let is_converging = self.candidates.iter().take(WIDTH).any(|candidate| candidate.progress.has_answered());
        match self.goal {
            Goal::Cell { .. } if self.has_found_a_host() => WIDTH_ONCE_FOUND,
            Goal::Cell { .. } if is_converging || self.candidates.get(WIDTH).is_some_and(is_near) => WIDTH_AMONG_HOSTS,
            // All the closest must be asked in the end, so once they are known there is no reason to wait.
            Goal::Join | Goal::Peers | Goal::PeersAtHand if is_converging || is_near(best) => CLOSEST,
            _ => WIDTH,
        }
    }

    /// Whether nothing that is worth waiting for is in flight. Call it after [`pick`](Self::pick).
    pub fn has_converged(&self, is_among_many: bool) -> bool {
        // Any peer can stand in for a slow one, unless the slow one may be the only host in reach.
        let waits_for_slow = match self.goal {
            Goal::Cell { .. } => true,
            Goal::PeersAtHand => self.answers() < self.count(|progress| progress == Progress::Slow).min(CLOSEST),
            _ => self.answers() < self.wanted(),
        };
        let is_awaited = |progress| progress == Progress::Asked || (waits_for_slow && progress == Progress::Slow);
        let progress = self.candidates.iter().map(|candidate| candidate.progress);
        // With those yet to be asked, or a lookup that is still far from its key would end there.
        let hopeful = progress.clone().filter(|it| !matches!(it, Progress::Slow | Progress::Failed)).take(CLOSEST);
        let mut closest = progress.filter(|&it| it.has_answered() || is_awaited(it)).take(self.wanted());
        let has_most = || hopeful.filter(|it| it.has_answered()).count() >= MOST_OF_THE_CLOSEST;
        self.goal == Goal::PeersAtHand && is_among_many && has_most() || !closest.any(is_awaited)
    }

    pub fn leads(&self) -> Vec<Contact> {
        let hopeful = self.candidates.iter().filter(|it| !matches!(it.progress, Progress::Slow | Progress::Failed));
        hopeful.take(CLOSEST).map(|it| it.contact).collect()
    }

    pub fn closest(&self) -> Vec<Contact> {
        self.answerers().take(CLOSEST).collect()
    }

    /// Closest first.
    pub fn answerers(&self) -> impl Iterator<Item = Contact> {
        self.candidates.iter().filter(|candidate| candidate.progress.has_answered()).map(|candidate| candidate.contact)
    }
}
