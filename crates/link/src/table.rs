//! All the links, and one timer for each.
//!
//! A timer may be early: when it fires, the link works out what is really due. So an ordinary packet touches none.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use wire::{Map, PeerId, Time};

use crate::link::Link;
use crate::{Condition, Health};

/// A link's place in the table. It is good until the link's own timer removes it or the table is
/// [compacted](Table::compact), so none but the partners' is kept between calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(u32);

const SOUND: (Health, Condition) = (Health::Up, Condition::Well);

pub struct Table {
    slots: Map<PeerId, Slot>,
    /// Not boxed, or the few that outlast a burst of strangers would hold on to the memory of all.
    links: Vec<Option<Link>>,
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
        (0..).zip(&self.links).filter_map(|(n, link)| Some((Slot(n), link.as_ref()?)))
    }

    pub fn select(&self, wanted: impl Fn(&Link) -> bool) -> Vec<Slot> {
        self.iter().filter(|(_, link)| wanted(link)).map(|(slot, _)| slot).collect()
    }

    pub fn insert(&mut self, link: Link) -> Slot {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            if self.links.len() == self.links.capacity() {
                self.links.reserve_exact(self.links.len() / 4 + 4);
            }
            self.links.push(None);
            self.wakes.push(Time::NEVER);
            Slot(self.links.len() as u32 - 1)
        });
        self.slots.insert(link.id(), slot);
        self.links[slot.0 as usize] = Some(link);
        slot
    }

    pub fn remove(&mut self, slot: Slot) {
        self.set_timer(slot, Time::NEVER);
        self.slots.remove(&self[slot].id());
        self.ailing.remove(&self[slot].id());
        self.links[slot.0 as usize] = None;
        self.vacant.push(slot);
    }

    /// Closes up the table if a third of it is vacant, and brings the slots in `kept` up to date.
    pub fn compact(&mut self, kept: &mut [Slot]) {
        if self.vacant.len() <= self.len() / 2 + 4 {
            return;
        }
        let (mut packed, mut moved) = (Self::new(), Vec::new());
        packed.links.reserve_exact(self.len());
        for (link, &wake) in self.links.drain(..).zip(&self.wakes) {
            let slot = link.map(|link| packed.insert(link));
            slot.inspect(|&slot| packed.set_timer(slot, wake));
            moved.push(slot);
        }
        kept.iter_mut().for_each(|slot| *slot = moved[slot.0 as usize].expect("no slot outlives its link"));
        *self = Self { ailing: std::mem::take(&mut self.ailing), ..packed };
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

    /// A link whose timer has fired. The caller must set that timer again, or remove the link.
    pub fn due(&self, now: Time) -> Option<Slot> {
        if self.next_wake > now { None } else { self.timers.first().map(|&(_, slot)| slot) }
    }
}

impl Index<Slot> for Table {
    type Output = Link;

    fn index(&self, slot: Slot) -> &Link {
        self.links[slot.0 as usize].as_ref().expect("no slot outlives its link")
    }
}

impl IndexMut<Slot> for Table {
    fn index_mut(&mut self, slot: Slot) -> &mut Link {
        self.links[slot.0 as usize].as_mut().expect("no slot outlives its link")
    }
}

#[cfg(test)]
mod tests {
    use wire::Contact;

    use super::*;

    #[test]
    fn compacting_keeps_every_link_with_its_timer_and_its_state() {
        let (mut table, id) = (Table::new(), |n| PeerId([n; 32]));
        let link = |n| Link::new(Time(0), Contact { id: id(n), addr: "127.0.0.1:1".parse().unwrap() });
        let slots: Vec<_> = (0..20).map(|n| table.insert(link(n))).collect();
        (0..20).for_each(|n| table.set_timer(slots[n], Time(100 - n as u64)));
        table[slots[9]].health = Health::Down;
        table.restate(slots[9]);
        (0..20).filter(|n| n % 10 != 9).for_each(|n| table.remove(slots[n]));

        let mut kept = [slots[19], slots[9]];
        table.compact(&mut kept);
        assert_eq!(table.links.len(), 2);
        assert_eq!(kept.map(|slot| table[slot].id()), [id(19), id(9)]);
        assert_eq!((table.find(id(9)), table.state(id(9)).0), (Some(kept[1]), Health::Down));
        assert_eq!((table.next_wake(), table.due(Time(81))), (Time(81), Some(kept[0])));
    }
}
