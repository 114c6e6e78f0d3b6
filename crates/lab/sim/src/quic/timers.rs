//! When connections must be looked at again.
//!
//! Only those that await or owe something have a timer: a handful on most peers, and on a coordinator a hundred. So a
//! plain list is searched faster than a heap could be kept.

use smallvec::SmallVec;
use stage::PeerNo;
use wire::Time;

/// So many need no memory of their own.
const FEW: usize = 12;

#[derive(Debug)]
pub struct Timers {
    /// Side by side, in the order in which they were set.
    peers: SmallVec<[PeerNo; FEW]>,
    times: SmallVec<[Time; FEW]>,
    first: Time,
}

impl Timers {
    pub fn new() -> Self {
        Self { peers: SmallVec::new(), times: SmallVec::new(), first: Time::NEVER }
    }

    pub fn first(&self) -> Time {
        self.first
    }

    pub fn set(&mut self, peer: PeerNo, at: Option<Time>) {
        if let Some(place) = self.peers.iter().rposition(|other| *other == peer) {
            self.peers.remove(place);
            if self.times.remove(place) == self.first {
                self.first = self.times.iter().copied().fold(Time::NEVER, Time::min);
            }
        }
        if let Some(at) = at {
            self.peers.push(peer);
            self.times.push(at);
            self.first = self.first.min(at);
        }
    }

    pub fn due(&self, by: Time) -> impl Iterator<Item = PeerNo> {
        let times = if self.first <= by { &self.times[..] } else { &[] };
        times.iter().zip(&self.peers).filter(move |(at, _)| **at <= by).map(|(_, peer)| *peer)
    }
}
