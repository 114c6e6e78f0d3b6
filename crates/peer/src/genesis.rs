//! Writing a world that already exists straight to its peers' disks, as the lab does.

use game::Game;
use group::records::Stored;
use group::{Configuration, LogSnapshot};
use wire::{Bytes, CellId, Contact, Hash, MemberId, PlayerId, Rng, Tick, World, encode};

pub use crate::cell::tree::{ROOT, home_of, parent};
use crate::cell::{Instance, Login, MAX_TRACKED, NOWHERE, SessionRecord, State, Whereabouts, tree};
use crate::disk::{Record, Stamp};
pub use crate::sizes::{GROUP_SIZE, LARGE_CROWD, NEIGHBOURHOOD, SHED_FLOOR};
use crate::{Key, Mark};

/// One cell of a world in which all cells have been born.
pub struct SeededCell {
    cell: CellId,
    config: Configuration,
    slots: Vec<(u64, Bytes)>,
}

impl SeededCell {
    /// `contents` holds the avatars of `residents`, none of them present. `homed` says where the avatars are whose home
    /// this is.
    pub fn new(
        rules: &'static dyn Game,
        world: &World,
        cell: CellId,
        contents: Box<dyn game::Cell>,
        residents: &[PlayerId],
        homed: &[(PlayerId, CellId)],
        voters: &[(MemberId, Contact)],
    ) -> Self {
        let mut state = State::new(Instance::resume(rules, cell, contents, Tick(0), []));
        residents.iter().for_each(|&player| state.issue_token(player, SessionRecord::new(Login::default(), NOWHERE)));
        state.homed = homed.iter().map(|&(player, cell)| (player, Whereabouts { cell, crossings: 0 })).collect();
        state.children = tree::children(world, state.id()).map(|child| (CellId(child), Default::default())).collect();
        // In a world that has been played in, every cell has heard of all others.
        state.border.past.departures.take_if(|_| world.cells as usize > MAX_TRACKED);
        let config = Configuration::of_voters(voters);
        let (encoded, chunks) = state.checkpoint();
        let snapshot = LogSnapshot::first(config.clone(), encoded, chunks);
        Self { cell: state.id(), config, slots: Stored::fresh(voters[0].0, snapshot).slots() }
    }

    /// The records of one voter. Those of different voters share their bytes.
    pub fn records(&self, member: MemberId) -> Vec<(Key, Bytes)> {
        let slots = Stored::slots_for(&self.slots, member, &self.config);
        slots.into_iter().map(|(slot, value)| (Key { shelf: self.cell.0, slot }, value)).collect()
    }
}

/// The records of a peer that knows these others, and the mark that shows them to be current.
pub fn peer_records(contacts: &[Contact]) -> (Vec<(Key, Bytes)>, Mark) {
    let contacts = encode(contacts);
    let (mut records, mark) = first_records(Hash::of(&contacts).short());
    records.push((Record::Contacts.key(), contacts));
    (records, mark)
}

/// The record in which a peer keeps its world's table of providers.
pub fn providers_record(table: &wire::ProviderTable) -> (Key, Bytes) {
    (Record::Providers.key(), encode(table))
}

/// The record of the doors that a peer knows, the nearest first, each with its round trip.
pub fn doors_record(doors: Vec<(wire::Door, std::time::Duration)>) -> (Key, Bytes) {
    (Record::Doors.key(), crate::doors::record_of(doors))
}

/// The record of the latest order that a peer knows of.
pub fn order_record(order: &wire::Order) -> (Key, Bytes) {
    (Record::Order.key(), encode(order))
}

/// The record of a peer's having been admitted.
pub fn lineage_record(lineage: &wire::Lineage) -> (Key, Bytes) {
    (Record::Lineage.key(), encode(&lineage.chain()))
}

/// The records and the mark of a peer that knows nobody. No other folder of that peer may have had this `seed`.
pub fn first_records(seed: u64) -> (Vec<(Key, Bytes)>, Mark) {
    let stamp = Stamp::first(&mut Rng::with_seed(seed));
    (vec![(Record::Stamp.key(), encode(&stamp))], stamp.mark())
}

/// The record of a founder who is to restore these cells from a backup.
pub fn dormant_record(new: &crate::backup::NewWorld) -> (Key, Bytes) {
    (Record::Dormant.key(), crate::host::dormant_record(&new.dormant))
}
