//! One peer's part in the group: a replica while it runs, and a disk that outlasts it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use driftmoor_group::records::Stored;
use driftmoor_group::{Group, Hearing, Liveness, Output, Signer, Standing};
use wire::{Bytes, CellId, Contact, Hash, Identity, MemberId, PeerId, Time};

pub type Disk = BTreeMap<u64, Bytes>;

/// Peers are named by letter. A twin has its capital's key.
static KEYS: LazyLock<BTreeMap<char, Arc<Identity>>> =
    LazyLock::new(|| ('A'..='Z').map(|name| (name, Identity::from_secret([name as u8; 32]).into())).collect());

pub fn contact(name: char) -> Contact {
    Contact::new(KEYS[&name.to_ascii_uppercase()].id(), ([127, 0, 0, 1], name as u16).into())
}

pub fn signer(name: char) -> Signer {
    Signer::new(KEYS[&name.to_ascii_uppercase()].clone(), Hash([0; 32]), CellId(0))
}

pub fn name(peer: PeerId) -> char {
    *KEYS.iter().find(|(_, key)| key.id() == peer).map_or(&'?', |(name, _)| name)
}

#[derive(Default)]
pub struct Home {
    pub running: bool,
    pub group: Option<Group>,
    /// Kept for a snapshot to fill.
    pub seat: Option<MemberId>,
    pub disk: Disk,
    /// Whether it has finished a write since its machine booted. Only that proves a disk current.
    pub marked: bool,
    /// Whether the story says what its polls find, and when. Otherwise they end at once, and find nothing.
    pub polls_by_hand: bool,
    /// Writes that are not durable yet: when each will be, its number and its edits.
    pub writing: VecDeque<(Time, u64, Vec<Output>)>,
    pub writes: u64,
    pub finished_writes: u64,
    pub peers: Peers,
    /// What it takes every checkpoint's state to be.
    pub state: Bytes,
    pub is_outvoted: bool,
    pub disputes: Vec<char>,
}

impl Home {
    pub fn stored(&self) -> Option<Stored> {
        let read = || Stored::read(self.disk.iter().map(|(slot, value)| (*slot, value)));
        (!self.disk.is_empty()).then(|| read().expect("whatever a crash leaves on a disk can be read"))
    }

    pub fn finish_write(&mut self) {
        let (_, write, edits) = self.writing.pop_front().expect("a write is under way");
        self.finished_writes += 1;
        self.marked = true;
        for edit in edits {
            match edit {
                Output::Put(slot, value) => _ = self.disk.insert(slot, value),
                Output::Erase(slots) => self.disk.retain(|slot, _| !slots.contains(slot)),
                _ => unreachable!("only edits are written"),
            }
        }
        self.group.iter_mut().for_each(|group| group.written(write));
    }

    pub fn next_wake(&self) -> Time {
        let write = self.writing.front().map_or(Time::NEVER, |(at, ..)| *at);
        self.group.as_ref().map_or(Time::NEVER, Group::next_wake).min(write)
    }
}

/// Whom one peer takes for down.
#[derive(Default)]
pub struct Peers {
    pub down: Vec<char>,
    pub doubtful: Vec<char>,
    /// Of all who are not down, whatever becomes of this group's messages.
    pub hearing: Hearing,
    pub queue: Duration,
    pub slowness: Duration,
}

impl Liveness for Peers {
    fn standing(&self, peer: PeerId) -> Standing {
        match name(peer) {
            it if self.down.contains(&it) => Standing::Down,
            it if self.doubtful.contains(&it) => Standing::Doubtful,
            _ => Standing::Up,
        }
    }

    fn hearing(&self, _: PeerId) -> Hearing {
        self.hearing
    }

    /// The alphabet is the order of succession.
    fn cost(&self, peer: PeerId, _: &driftmoor_group::Configuration) -> u32 {
        name(peer).into()
    }

    fn queue(&self) -> Duration {
        self.queue
    }

    fn slowness(&self, _: PeerId) -> Duration {
        self.slowness
    }
}
