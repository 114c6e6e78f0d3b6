//! All the links, and one timer for each.
//!
//! A timer may be early: when it fires, the link works out what is really due. So an ordinary packet touches none.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use wire::{Map, PeerId, Time};

use crate::link::Link;
use crate::{Condition, Health};

/// A link's place in the table. It is good until the link is removed, so only a partner's is kept between calls: that link
/// never is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(u32);

const SOUND: (Health, Condition) = (Health::Up, Condition::Well);

pub struct Table {
    slots: Map<PeerId, Slot>,
    links: Vec<Option<Box<Link>>>,
    wakes: Vec<Time>,
    vacant: Vec<Slot>,
    timers: BTreeSet<(Time, Slot)>,
    next_wake: Time,
    /// The few that are not both up and well. A coordinator asks after all its members at every message, and this
    /// answers without a visit to their links.
    ailing: Map<PeerId, (Health, Condition)>,
}

impl Table {
    pub fn new() -> Self {
        Self {
            slots: Map::default(),
            links: Vec::new(),
            wakes: Vec::new(),
            vacant: Vec::new(),
            timers: BTreeSet::new(),
            next_wake: Time::NEVER,
            ailing: Map::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn find(&self, peer: PeerId) -> Option<Slot> {
        self.slots.get(&peer).copied()
    }

    pub fn get(&self, peer: PeerId) -> Option<&Link> {
        self.find(peer).map(|slot| &self[slot])
    }

    pub fn state(&self, peer: PeerId) -> (Health, Condition) {
        self.ailing.get(&peer).copied().unwrap_or(SOUND)
    }

    /// Must follow a change of a link's health or condition.
    pub fn restate(&mut self, slot: Slot) {
        let link = &self[slot];
        let (peer, state) = (link.id(), (link.health, link.card.map_or(Condition::Well, |card| card.vitals.condition)));
        if state == SOUND {
            self.ailing.remove(&peer);
        } else {
            self.ailing.insert(peer, state);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Link)> {
        (0..).zip(&self.links).filter_map(|(n, link)| Some((Slot(n), link.as_deref()?)))
    }

    pub fn select(&self, wanted: impl Fn(&Link) -> bool) -> Vec<Slot> {
        self.iter().filter(|(_, link)| wanted(link)).map(|(slot, _)| slot).collect()
    }

    /// Of the links that are `wanted`, the one of the lowest rank.
    pub fn best<R: Ord>(&self, wanted: impl Fn(&Link) -> bool, mut rank: impl FnMut(&Link) -> R) -> Option<Slot> {
        self.iter().filter(|(_, link)| wanted(link)).min_by_key(|(_, link)| rank(link)).map(|(slot, _)| slot)
    }

    pub fn insert(&mut self, link: Link) -> Slot {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.links.push(None);
            self.wakes.push(Time::NEVER);
            Slot(self.links.len() as u32 - 1)
        });
        self.slots.insert(link.id(), slot);
        self.links[slot.0 as usize] = Some(Box::new(link));
        slot
    }

    pub fn remove(&mut self, slot: Slot) {
        self.set_timer(slot, Time::NEVER);
        self.slots.remove(&self[slot].id());
        self.ailing.remove(&self[slot].id());
        self.links[slot.0 as usize] = None;
        self.vacant.push(slot);
    }

    pub fn set_timer(&mut self, slot: Slot, at: Time) {
        let before = std::mem::replace(&mut self.wakes[slot.0 as usize], at);
        if before == at {
            return;
        }
        self.timers.remove(&(before, slot));
        if at != Time::NEVER {
            self.timers.insert((at, slot));
        }
        self.next_wake = self.timers.first().map_or(Time::NEVER, |&(at, _)| at);
    }

    pub fn next_wake(&self) -> Time {
        self.next_wake
    }

    /// The links whose timers are due `by` then, soonest first.
    pub fn due_by(&self, by: Time) -> impl Iterator<Item = Slot> {
        self.timers.iter().take_while(move |&&(at, _)| at <= by).map(|&(_, slot)| slot)
    }

    /// A link whose timer has fired. The caller must set that timer again, or remove the link.
    pub fn due(&self, now: Time) -> Option<Slot> {
        if self.next_wake > now { None } else { self.timers.first().map(|&(_, slot)| slot) }
    }
}

impl Index<Slot> for Table {
    type Output = Link;

    fn index(&self, slot: Slot) -> &Link {
        self.links[slot.0 as usize].as_deref().expect("no slot outlives its link")
    }
}

impl IndexMut<Slot> for Table {
    fn index_mut(&mut self, slot: Slot) -> &mut Link {
        self.links[slot.0 as usize].as_deref_mut().expect("no slot outlives its link")
    }
}
