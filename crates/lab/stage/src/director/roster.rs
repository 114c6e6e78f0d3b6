//! Who belongs to the population just now, and what lies on each of them.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use wire::{Rng, Time};

use super::Occasion;
use crate::PeerNo;
use crate::scenario::{Degradation, Offset};

/// Something that changes a peer's [`Conditions`](crate::Conditions) for a while.
#[derive(Clone, Copy, Debug)]
pub(super) enum Affliction {
    /// A crowd's host has this uplink, be it better or worse than its own.
    Uplink(f64),
    Degraded(Degradation),
    Upload,
    Stall {
        until: Time,
    },
    DiskFull,
    Clock(Offset, f64),
    Lying(peer::Falsehoods),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Process {
    #[default]
    Absent,
    Running,
    Paused {
        until: Time,
    },
    Crashed {
        since: Time,
        until: Time,
    },
    Leaving,
}

#[derive(Debug, Default)]
pub(super) struct Life {
    /// Its place among the members, while it is one.
    seat: Option<usize>,
    /// How many times it has arrived.
    pub session: u32,
    /// When this session began, in seconds of the run: before its start for the first peers.
    pub since_s: f64,
    pub always_on: bool,
    pub is_visitor: bool,
    pub has_next_release: bool,
    pub process: Process,
    pub afflictions: Vec<(Occasion, Affliction)>,
    pub crowd: Option<usize>,
}

impl Life {
    pub fn is_member(&self) -> bool {
        self.seat.is_some()
    }

    pub fn has_process(&self) -> bool {
        matches!(self.process, Process::Running | Process::Paused { .. })
    }
}

#[derive(Debug, Default)]
pub(super) struct Roster {
    lives: Vec<Life>,
    members: Vec<PeerNo>,
    /// Those who may return, with the time from which they may, the earliest first.
    resting: VecDeque<(Time, PeerNo)>,
    rested: Vec<PeerNo>,
    pub arrivals: u64,
}

impl Roster {
    /// Gives out the next number.
    pub fn enrol(&mut self) -> PeerNo {
        self.lives.push(Life::default());
        PeerNo(self.lives.len() as u32 - 1)
    }

    pub fn members(&self) -> &[PeerNo] {
        &self.members
    }

    pub fn get(&self, peer: PeerNo) -> Option<&Life> {
        self.lives.get(peer.index())
    }

    pub fn add(&mut self, peer: PeerNo, since_s: f64) {
        let life = &mut self.lives[peer.index()];
        life.seat = Some(self.members.len());
        life.session += 1;
        life.since_s = since_s;
        self.members.push(peer);
    }

    /// Without `may_return_at`, churn never brings it back.
    pub fn remove(&mut self, peer: PeerNo, may_return_at: Option<Time>) {
        let Some(seat) = self[peer].seat.take() else { return };
        self.members.swap_remove(seat);
        if let Some(&moved) = self.members.get(seat) {
            self[moved].seat = Some(seat);
        }
        self.resting.extend(may_return_at.map(|at| (at, peer)));
    }

    /// One of those who have been away long enough.
    pub fn recall(&mut self, now: Time, rng: &mut Rng) -> Option<PeerNo> {
        while let Some((_, peer)) = self.resting.pop_front_if(|(at, _)| *at <= now) {
            self.rested.push(peer);
        }
        (!self.rested.is_empty()).then(|| self.rested.swap_remove(rng.usize(..self.rested.len())))
    }

    /// A member that suits, drawn evenly.
    pub fn draw(&self, rng: &mut Rng, suits: impl Fn(&Life) -> bool) -> Option<PeerNo> {
        const QUICK_TRIES: usize = 16;
        let suits = |peer: &&PeerNo| suits(&self[**peer]);
        let quick = (0..QUICK_TRIES).filter_map(|_| rng.choice(&self.members)).find(suits);
        quick.or_else(|| rng.choice(self.members.iter().filter(suits).collect::<Vec<_>>())).copied()
    }
}

impl Index<PeerNo> for Roster {
    type Output = Life;

    fn index(&self, peer: PeerNo) -> &Life {
        &self.lives[peer.index()]
    }
}

impl IndexMut<PeerNo> for Roster {
    fn index_mut(&mut self, peer: PeerNo) -> &mut Life {
        &mut self.lives[peer.index()]
    }
}
