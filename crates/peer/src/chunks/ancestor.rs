//! Taking a successor's chunks from the folders that the old world has left, and so not all through its founder's uplink.
//!
//! A chunk has the same name in both worlds, and a peer the same place in the overlay. So a copy first looks in this peer's own
//! old folder. If the founder is among the cell's holders, it then asks the peers near the cell's key in the old world, who hosted it there.
//! Only then does it turn to the holders. The shell reads a chunk from the old folder if the new one lacks it.

use std::collections::BTreeMap;
use std::time::Duration;

use overlay::Key;
use wire::{CellId, Contact, Hash, PeerId, Time, World};

use super::{Chunks, Copy};
use crate::net::{Net, Quest};
use crate::sizes::{AWAITED, NEIGHBOURHOOD};

/// The holders are asked once nothing has come for so long.
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Ancestor {
    world: World,
    /// Of the successor. A peer that has come by an invite may not know.
    founder: Option<PeerId>,
    detours: BTreeMap<CellId, Detour>,
}

/// It lasts as long as its cell's copy, so that a repeated invitation does not begin it again.
struct Detour {
    stage: Stage,
    holders: Vec<Contact>,
    until: Time,
}

enum Stage {
    OwnFolder,
    Lookup,
    OldHosts(Vec<Contact>),
    Over,
}

impl Chunks {
    /// The shell still has this peer's folder of that `world`.
    pub fn inherit(&mut self, world: World, founder: Option<PeerId>) {
        self.ancestor = Some(Ancestor { world, founder, detours: BTreeMap::new() });
    }

    /// Returns whom to ask for now, in place of the copy's holders.
    pub(super) fn begin_detour(&mut self, net: &mut Net, copy: &Copy) -> Option<Vec<Contact>> {
        // A replica that mends itself takes a chunk for lost once it has nobody to ask.
        let is_a_recruits = copy.witness.is_some_and(|witness| witness != net.me.id);
        let Ancestor { detours, .. } = self.ancestor.as_mut().filter(|_| is_a_recruits && !copy.missing.is_empty())?;
        if let Some(detour) = detours.get_mut(&copy.cell) {
            detour.holders = copy.holders.clone();
            return Some(detour.whom_to_ask());
        }
        let detour = Detour { stage: Stage::OwnFolder, holders: copy.holders.clone(), until: net.now + PATIENCE };
        detours.insert(copy.cell, detour);
        for chunk in &copy.missing {
            self.look_again(net, chunk.hash);
        }
        Some(Vec::new())
    }

    pub(super) fn tend_detours(&mut self, net: &mut Net) {
        let Some(Ancestor { world, founder, detours }) = &mut self.ancestor else { return };
        detours.retain(|&cell, detour| {
            let Some(copy) = self.copies.iter_mut().find(|it| it.cell == cell && it.witness.is_some()) else {
                return false;
            };
            match &detour.stage {
                _ if net.now >= detour.until || copy.witness == Some(net.me.id) => detour.stage = Stage::Over,
                Stage::OwnFolder if copy.missing.iter().all(|it| !self.readers.contains_key(&it.hash)) => {
                    let is_absent =
                        |hash| self.known.get(&hash).is_some_and(|it| it.presence == super::Presence::Absent);
                    let lacks_any = copy.missing.iter().any(|it| is_absent(it.hash));
                    let rests_on_the_founder = match founder {
                        Some(founder) => detour.holders.iter().any(|it| it.id == *founder),
                        None => detour.holders.len() == 1,
                    };
                    if lacks_any && rests_on_the_founder && copy.ahead != AWAITED {
                        net.look_up(Quest::OldHosts(cell, Key::of_cell(world, cell)));
                        (detour.stage, detour.until) = (Stage::Lookup, net.now + PATIENCE);
                    } else {
                        detour.stage = Stage::Over;
                    }
                }
                Stage::OldHosts(hosts) if hosts.is_empty() => detour.stage = Stage::Over,
                _ => {}
            }
            copy.holders = detour.whom_to_ask();
            true
        });
    }

    /// These are the peers nearest to the cell's old key.
    pub fn on_old_hosts(&mut self, net: &mut Net, cell: CellId, mut hosts: Vec<Contact>) {
        let Some(Ancestor { founder, detours, .. }) = &mut self.ancestor else { return };
        if let Some(detour) = detours.get_mut(&cell).filter(|it| matches!(it.stage, Stage::Lookup)) {
            hosts.truncate(NEIGHBOURHOOD);
            hosts.retain(|host| host.id != net.me.id && Some(host.id) != *founder);
            (detour.stage, detour.until) = (Stage::OldHosts(hosts), net.now + PATIENCE);
            self.tend(net);
        }
    }

    /// One that lacks a chunk has most likely never hosted its cell, and is asked for no other.
    pub(super) fn on_old_hosts_answer(&mut self, now: Time, from: PeerId, hash: Hash, has_it: bool) {
        let Some(Ancestor { detours, .. }) = &mut self.ancestor else { return };
        for copy in self.copies.iter().filter(|copy| copy.missing.iter().any(|chunk| chunk.hash == hash)) {
            if let Some(Detour { stage: Stage::OldHosts(hosts), until, .. }) = detours.get_mut(&copy.cell) {
                if has_it {
                    *until = now + PATIENCE;
                } else {
                    hosts.retain(|host| host.id != from);
                }
            }
        }
    }
}

impl Detour {
    fn whom_to_ask(&self) -> Vec<Contact> {
        match &self.stage {
            Stage::OwnFolder | Stage::Lookup => Vec::new(),
            Stage::OldHosts(hosts) => hosts.clone(),
            Stage::Over => self.holders.clone(),
        }
    }
}
