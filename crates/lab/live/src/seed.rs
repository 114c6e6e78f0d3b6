//! Writes the starting world straight to the peers' folders, after checking that the machine can hold the run.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use peer::{Boot, Effect, Key, Mark, Origin, Peer};
use rayon::prelude::*;
use stage::{Director, FOUNDER, NoGroups, Order, Page, PeerNo, Population, StartingWorld};
use store::{Chunks, Marks, Profile, Records, Seed};
use wire::{Blob, Bytes, CellId, Invite, Time};

use crate::machine::{Places, Scratch, load};
use crate::net::Plan;

/// Beside its chunks a folder has a log, which may double before it is compacted.
const LOG_BYTES: u64 = 6_000_000;
/// Room for replicas that are held twice while they move, for half-filled blocks, and for what players write.
const DISK_SLACK: f64 = 1.15;
/// What a peer may use by the `evening` scenario, and what the lab keeps about it.
const MEMORY_PER_PEER: u64 = 35_000_000;

/// The starting world, if this machine has room to write its share `under` that folder. Only the cells that it hosts or
/// audits have their pages' true hashes, since it takes making a page to learn that.
pub fn plan_world(population: &Population, plan: &Plan, under: Option<&Path>) -> Result<StartingWorld> {
    let address = |peer| plan.advertised(peer).into();
    let sketch = StartingWorld::new(population, address, |page| page.stand_in());
    let replicas: Vec<u64> = (sketch.cells().iter())
        .map(|cell| cell.voters.iter().filter(|(_, peer)| plan.is_here(*peer)).count() as u64)
        .collect();
    let bytes = sketch.cells().iter().zip(&replicas).map(|(cell, replicas)| cell.bytes() * replicas).sum();
    drop(sketch);
    under.map_or(Ok(()), |under| check_room(population, plan, under, bytes))?;
    let matters = |cell: CellId| replicas[cell.0 as usize] > 0 || plan.audits(cell);
    let name = |page: Page| if matters(page.cell) { Blob::Bytes(page.bytes()).name() } else { page.stand_in() };
    Ok(StartingWorld::new(population, address, name))
}

/// `bytes` is the size of the replicas that the machine starts with.
pub fn check_room(population: &Population, plan: &Plan, under: &Path, bytes: u64) -> Result<()> {
    let need = Rehearsal::of(population, plan);
    ensure!(need.peers <= plan.max_peers(), "a live run has addresses for {} peers; use `sim`", plan.max_peers());
    // The replicas on an idle disk are made again on others.
    let idle_bytes = bytes * need.idle_folders / need.first.max(1);
    let disk = ((bytes + idle_bytes) as f64 * DISK_SLACK) as u64 + (need.processes + need.idle_folders) * LOG_BYTES;
    let memory = need.processes * MEMORY_PER_PEER + if load::is_in_memory(under) { disk } else { 0 };
    for (what, need, free) in [("disk", disk, load::free_disk(under)?), ("memory", memory, load::free_memory()?)] {
        ensure!(
            need <= free,
            "this run needs {:.1} GB of {what}, and {:.1} GB is free. Lower --peers or --cell-kb, or use more machines",
            need as f64 / 1e9,
            free as f64 / 1e9
        );
    }
    Ok(())
}

/// The most peers that this machine runs at once.
pub fn most_processes(population: &Population, plan: &Plan) -> usize {
    Rehearsal::of(population, plan).processes as usize
}

pub fn write_world(world: &StartingWorld, population: &Population, plan: &Plan, scratch: &Scratch) -> Result<()> {
    let here: Vec<_> = population.first().filter(|peer| plan.is_here(*peer) && !population.is_visitor(*peer)).collect();
    here.into_par_iter().try_for_each(|peer| {
        let (disk, places) = (world.disk(peer), Places::of(scratch, peer));
        let (identity, profile) = (population.identity(peer), profile(population, plan, peer, None));
        let mark = Some((&Marks::Dir(places.marks), disk.mark));
        Seed { identity: &identity, profile: &profile, records: disk.records, mark }.write(&places.folder)?;
        let chunks = Chunks::of(&places.folder);
        for (chunk, page) in disk.chunks {
            chunks.seed(chunk.hash, &page.bytes()).with_context(|| format!("cannot write {peer}'s folder"))?;
        }
        anyhow::Ok(())
    })?;
    // Or the peers' first syncs would wait behind gigabytes.
    os::sync_tree(&scratch.disk).context("cannot sync the starting world")
}

/// What `driftmoor new` writes first. That command draws a world at random, and all machines need the seed's.
pub fn founding(population: &Population, plan: &Plan) -> Result<(Vec<(Key, Bytes)>, Mark)> {
    let boot = Boot {
        game: &rules::Driftmoor,
        identity: population.identity(FOUNDER),
        world: *population.world(),
        addr: plan.advertised(FOUNDER).into(),
        name: population.name(FOUNDER),
        origin: Origin::Found,
        date: UNIX_EPOCH.elapsed().unwrap_or_default(),
        entropy: crate::entropy().into(),
        records: Vec::new(),
        chunks: Vec::new(),
        guard: Default::default(),
        planted: Default::default(),
    };
    let (mut founder, mut effects) = (Peer::boot(Time(0), boot)?, Vec::new());
    founder.set_providers(&population.addresses().table());
    founder.flush(Time(0), &mut effects);
    let batch = effects.into_iter().find_map(|it| if let Effect::Write(batch) = it { Some(batch) } else { None });
    let (batch, mut records) = (batch.context("the founder wrote nothing")?, Records::default());
    records.extend(batch.edits);
    Ok((records.0.into_iter().collect(), batch.mark))
}

pub fn profile(population: &Population, plan: &Plan, peer: PeerNo, invite: Option<Invite>) -> Profile {
    let (listen, advertise) = (plan.private(peer).into(), Some(plan.advertised(peer).into()));
    Profile {
        rules: rules::id(),
        world: *population.world(),
        invite,
        name: population.name(peer),
        listen,
        advertise,
        discovery: Default::default(),
        http: listen,
    }
}

/// The most that a run asks of this machine at once, found by playing its schedule through beforehand.
#[derive(Debug, Default, PartialEq, Eq)]
struct Rehearsal {
    /// On all machines, ever.
    peers: u32,
    first: u64,
    processes: u64,
    /// Of peers that have crashed, or have left and may return.
    idle_folders: u64,
}

impl Rehearsal {
    fn of(population: &Population, plan: &Plan) -> Self {
        let may_return = population.scenario().has_returns();
        let mut running: BTreeSet<_> = population.seeded().filter(|peer| plan.is_here(*peer)).collect();
        let mut idle = BTreeSet::new();
        let first = running.len() as u64;
        let mut most = Self { peers: population.scenario().peers.online, first, processes: first, idle_folders: 0 };
        for order in Director::new(population).advance(Time::NEVER, &NoGroups) {
            match order {
                Order::Start { peer, .. } => {
                    most.peers = most.peers.max(peer.0 + 1);
                    running.extend(Some(peer).filter(|peer| plan.is_here(*peer)));
                    idle.remove(&peer);
                }
                Order::Vanish(peer) if !may_return => drop(running.remove(&peer)),
                Order::Vanish(peer) | Order::Crash { peer, .. } => idle.extend(running.take(&peer)),
                _ => {}
            }
            most.processes = most.processes.max(running.len() as u64);
            most.idle_folders = most.idle_folders.max(idle.len() as u64);
        }
        most
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use stage::{Overrides, Scenario};

    use super::*;

    fn one_machine(text: &str) -> (Population, Plan) {
        let plan =
            Plan { port: 1, hosts: vec![Ipv4Addr::LOCALHOST], machine: 0, shards: 1, addresses: Default::default() };
        (Population::new(&Scenario::parse(text, Overrides::default()).unwrap()), plan)
    }

    #[test]
    fn room_is_counted_for_those_who_log_in_and_for_the_disks_of_those_who_crash() {
        let (population, plan) = one_machine(
            "peers.online = 100\nchurn.median_session = 'never'\n\
             [[event]]\nat = '1s'\nkind = 'login'\nshare = 0.5\nover = '1s'\n\
             [[event]]\nat = '9s'\nkind = 'crash'\nwho = { count = 20 }\nfor = '5s'",
        );
        let expected = Rehearsal { peers: 150, first: 100, processes: 150, idle_folders: 20 };
        assert_eq!(Rehearsal::of(&population, &plan), expected);
    }

    #[test]
    fn a_world_that_no_disk_could_hold_is_refused_with_advice() {
        let (population, plan) = one_machine("peers.online = 1");
        let refusal = check_room(&population, &plan, Path::new("."), 1 << 55).unwrap_err().to_string();
        assert!(refusal.contains("GB of disk") && refusal.contains("--cell-kb"), "{refusal}");
    }
}
