//! A world in which every cell already exists, as it lies on its peers' disks when a run begins.

use std::net::SocketAddr;

use overlay::{Directory, Key, ideal_table};
use peer::genesis::{self, SeededCell};
use peer::{Mark, stored};
use rayon::prelude::*;
use rules::limits::PAGE_BYTES;
use rules::{Avatar, Cell, Effects, Ledger, PATCH_BYTES, PatchId, Shape};
use wire::{Blob, Bytes, CellId, ChunkRef, Contact, Hash, Lineage, MemberId, PlayerId};

use crate::scenario::Nat;
use crate::seating::place;
use crate::{PeerNo, Population, dice};

/// One chunk of a cell's starting contents: a page of its logbook, its mural, or a patch of its ground.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Page {
    seed: u64,
    pub cell: CellId,
    pub index: u32,
    pub len: u32,
}

impl Page {
    pub(crate) fn of_ground(seed: u64, cell: CellId, patch: PatchId) -> Self {
        Self { seed, cell, index: GROUND + u32::from(patch.0), len: PATCH_BYTES as u32 }
    }

    fn patch(&self) -> Option<PatchId> {
        self.index.checked_sub(GROUND).map(|id| PatchId(id as u8))
    }

    /// Its name in a simulation. A patch needs its true one, by which the rules check whoever settles it.
    pub fn simulated(&self) -> ChunkRef {
        if self.patch().is_some() { Blob::Bytes(self.bytes()).name() } else { self.stand_in() }
    }

    /// The true names of the pages that a cell's logbook begins with.
    pub fn logbook(population: &Population, cell: CellId) -> Vec<ChunkRef> {
        let written = pages(population, cell).into_iter().filter(|page| page.index != MURAL && page.patch().is_none());
        written.map(|page| Blob::Bytes(page.bytes()).name()).collect()
    }

    /// Random bytes that no peer can compress or derive.
    pub fn bytes(&self) -> Bytes {
        let mut bytes = vec![0; self.len as usize];
        blake3::Hasher::new().update(&self.stand_in().hash.0).finalize_xof().fill(&mut bytes);
        bytes.into()
    }

    /// A name for it that does not take making its bytes.
    pub fn stand_in(&self) -> ChunkRef {
        let short = dice::hash(self.seed, "page", &[self.cell.0.into(), self.index.into()]);
        ChunkRef { hash: Self::long_name(short.to_be_bytes()), len: self.len }
    }

    /// A stand-in's hash repeats eight bytes, so that a simulated disk need keep only those.
    pub fn short_name(hash: Hash) -> Option<[u8; 8]> {
        Some(hash.short().to_be_bytes()).filter(|short| Self::long_name(*short) == hash)
    }

    pub fn long_name(short: [u8; 8]) -> Hash {
        Hash(std::array::from_fn(|n| short[n % 8]))
    }
}

pub struct StartingCell {
    pub voters: Vec<(MemberId, PeerNo)>,
    pub chunks: Vec<(ChunkRef, Page)>,
    pub ledger: Ledger,
    seeded: SeededCell,
}

impl StartingCell {
    pub fn bytes(&self) -> u64 {
        self.chunks.iter().map(|(chunk, _)| u64::from(chunk.len)).sum()
    }

    /// The group, as its voters' disks have it.
    pub fn group(&self) -> stored::Group {
        let records = self.seeded.records(self.voters[0].0);
        records.iter().find_map(|(key, value)| stored::group(*key, value)).expect("a replica records its group").1
    }
}

pub struct StartingDisk {
    /// In the order of their keys.
    pub records: Vec<(peer::Key, Bytes)>,
    pub mark: Mark,
    pub chunks: Vec<(ChunkRef, Page)>,
    /// The overlay's table, which the records hold too.
    pub contacts: Vec<Contact>,
}

pub struct StartingWorld {
    population: Population,
    contacts: Vec<Contact>,
    lineages: Vec<Lineage>,
    directory: Directory,
    cells: Vec<StartingCell>,
    providers: (peer::Key, Bytes),
    /// By peer.
    seats: Vec<Vec<(CellId, MemberId)>>,
}

impl StartingWorld {
    /// `name` is called once for each chunk, from several threads.
    pub fn new(
        population: &Population,
        address: impl Fn(PeerNo) -> SocketAddr + Sync,
        name: impl Fn(Page) -> ChunkRef + Sync,
    ) -> Self {
        let world = population.world();
        let peers: Vec<_> = population.first().collect();
        let contact = |peer: &PeerNo| Contact::new(population.identity(*peer).id(), address(*peer));
        let mut contacts: Vec<_> = peers.par_iter().map(contact).collect();
        name_go_betweens(population, &mut contacts);
        let directory = Directory::new(&Vec::from_iter(
            peers.iter().filter(|it| !population.is_visitor(**it)).map(|it| contacts[it.index()]),
        ));
        let lineages = lineages(population);
        let (groups, seats) = place(population, &contacts, &lineages, &directory);

        let mut residents = vec![Vec::new(); groups.len()];
        let mut homed = vec![Vec::new(); groups.len()];
        for peer in peers.into_iter().filter(|peer| !population.is_door(*peer)) {
            let (player, haunt) = (contacts[peer.index()].id, population.haunt(peer));
            residents[haunt.0 as usize].push(Avatar::new(player, &population.name(peer)));
            homed[genesis::home_of(world, player).0 as usize].push((player, haunt));
        }

        let cells = (0..world.cells, groups, residents, homed).into_par_iter().map(|(id, voters, avatars, homed)| {
            let id = CellId(id);
            let chunks: Vec<_> = pages(population, id).into_iter().map(|page| (name(page), page)).collect();
            let mut game = Cell::new(world, id);
            if population.scenario().world.base_rules {
                game = game.under(rules::base().version);
            }
            let written = chunks.iter().filter(|(_, page)| page.patch().is_none());
            let of_kind = |mural| written.clone().filter(move |(_, page)| (page.index == MURAL) == mural).map(|c| c.0);
            for (chunk, patch) in chunks.iter().filter_map(|(chunk, page)| Some((*chunk, page.patch()?))) {
                game.landscape(patch, chunk);
            }
            game.furnish(of_kind(false).collect(), of_kind(true).next());
            let players: Vec<PlayerId> = avatars.iter().map(Avatar::player).collect();
            for avatar in avatars {
                game.arrive(avatar, id, None, false, &mut Effects::default());
            }
            let members: Vec<_> = voters.iter().map(|(member, peer)| (*member, contacts[peer.index()])).collect();
            let ledger = game.ledger();
            StartingCell {
                seeded: SeededCell::new(&rules::Driftmoor, world, id, Box::new(game), &players, &homed, &members),
                voters,
                chunks,
                ledger,
            }
        });
        let providers = genesis::providers_record(&population.addresses().table());
        Self { population: population.clone(), cells: cells.collect(), contacts, lineages, directory, providers, seats }
    }

    /// By cell number.
    pub fn cells(&self) -> &[StartingCell] {
        &self.cells
    }

    /// By peer number.
    pub fn contacts(&self) -> &[Contact] {
        &self.contacts
    }

    pub fn lineage(&self, peer: PeerNo) -> &Lineage {
        &self.lineages[peer.index()]
    }

    fn doors_record(&self, peer: PeerNo) -> Option<(peer::Key, Bytes)> {
        let (population, place) = (&self.population, self.population.traits(peer).place);
        let timed = |door: PeerNo| {
            let round_trip = 2 * crate::Path::between(&place, &population.traits(door).place).delay();
            (population.door(self.contacts[door.index()], door), round_trip)
        };
        let doors = Vec::from_iter(population.doors_near(peer).into_iter().map(timed));
        (!doors.is_empty()).then(|| genesis::doors_record(doors))
    }

    pub fn disk(&self, peer: PeerNo) -> StartingDisk {
        let me = self.contacts[peer.index()].id;
        let contacts = ideal_table(me, &self.directory, &mut self.population.rng("table", peer));
        let (mut records, mark) = genesis::peer_records(&contacts);
        records.push(self.providers.clone());
        records.push(genesis::lineage_record(self.lineage(peer)));
        records.extend(self.doors_record(peer));
        let mut chunks = Vec::new();
        for (cell, member) in &self.seats[peer.index()] {
            let cell = &self.cells[cell.0 as usize];
            records.extend(cell.seeded.records(*member));
            chunks.extend(&cell.chunks);
        }
        if self.population.scenario().week.as_ref().is_some_and(|week| week.copies) {
            chunks = self.cells.iter().flat_map(|cell| &cell.chunks).copied().collect();
        }
        records.sort_unstable_by_key(|(key, _)| *key);
        StartingDisk { records, mark, chunks, contacts }
    }
}

/// By peer. They are made a generation at a time, since each needs its inviter's.
fn lineages(population: &Population) -> Vec<Lineage> {
    let mut lineages = Vec::<Lineage>::new();
    loop {
        let is_ready = |peer: &PeerNo| population.inviter(*peer).is_none_or(|inviter| inviter.index() < lineages.len());
        let generation: Vec<_> = population.first().skip(lineages.len()).take_while(is_ready).collect();
        if generation.is_empty() {
            return lineages;
        }
        let lineage = |peer| population.lineage_under(peer, |inviter| lineages[inviter.index()].clone());
        lineages.extend(generation.into_par_iter().map(lineage).collect::<Vec<_>>());
    }
}

/// The index of the page that is a cell's mural.
const MURAL: u32 = 0;
/// And of the first that is a patch of ground.
const GROUND: u32 = 1 << 31;

/// The mural is the `view_kb` that a client needs at once, and pages hold the rest of the cell's size. Where players
/// reshape the ground, that comes first: as much of the island as the size allows.
fn pages(population: &Population, cell: CellId) -> Vec<Page> {
    let (seed, world) = (population.scenario().seed, &population.scenario().world);
    let (luck, sigma) = (dice::normal(&mut dice::rng(seed, "size", &[cell.0.into()])), world.cell_kb_sigma);
    let total = (1e3 * world.cell_kb * (sigma * luck - sigma * sigma / 2.0).exp()) as usize;
    let mural = (1e3 * world.view_kb) as usize;
    let shape = Shape::of(population.world().seed, cell);
    let land = (0..=u8::MAX).map(PatchId).filter(|patch| shape.ashore(patch.middle()).distance(patch.middle()) <= 12);
    let most = if population.scenario().players.reshape > 0.0 { total.saturating_sub(mural) / PATCH_BYTES } else { 0 };
    let ground: Vec<_> = land.take(most).map(|patch| Page::of_ground(seed, cell, patch)).collect();
    let total = total - ground.len() * PATCH_BYTES;
    let rest = (mural..total).step_by(PAGE_BYTES).map(|start| PAGE_BYTES.min(total - start));
    let pages = (MURAL..).zip([mural].into_iter().chain(rest));
    pages
        .filter(|(_, len)| *len > 0)
        .map(|(index, len)| Page { seed, cell, index, len: len as u32 })
        .chain(ground)
        .collect()
}

/// Gives each peer behind a NAT the open peer closest to its key, as it would itself.
fn name_go_betweens(population: &Population, contacts: &mut [Contact]) {
    let is_open = |peer| population.traits(peer).nat == Nat::Open && !population.is_visitor(peer);
    let open: Vec<_> = population.first().filter(|peer| is_open(*peer)).map(|peer| contacts[peer.index()]).collect();
    let (open, all) = (Directory::new(&open), contacts.to_vec());
    for peer in population.first().filter(|peer| !is_open(*peer)) {
        let contact = &mut contacts[peer.index()];
        contact.via = match population.traits(peer).nat {
            Nat::Blocked => population.doors_near(peer).first().map(|door| all[door.index()].into()),
            _ => open.closest(Key::of_peer(contact.id), 1).pop().map(Into::into),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn cells_have_their_mean_size_with_a_mural_of_the_size_of_the_view() {
        let population = Population::new(&Scenario::default());
        let cells: Vec<_> = (0..10_000).map(|cell| pages(&population, CellId(cell))).collect();
        let total: u64 = cells.iter().flatten().map(|page| u64::from(page.len)).sum();
        assert!((total / 10_000).abs_diff(2_000_000) < 20_000);
        assert!(cells.iter().all(|pages| (pages[0].index, pages[0].len) == (MURAL, 16_000)));
    }
}
