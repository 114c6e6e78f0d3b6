//! Who hosts each cell of a seeded world. The peers' own rule chooses, from the true round trips, of which no peer is told.

use overlay::{Directory, Key};
use peer::genesis::GROUP_SIZE;
use peer::placement::aim::Aim;
use peer::placement::nearness::{Focus, Location, Site, Vitals};
use peer::placement::{Candidate, Domains, MOST_PEERS_BORNE, Spread, WIDER_NEIGHBOURHOOD, branches_of, pervasive};
use rayon::prelude::*;
use wire::{CellId, Contact, Lineage, Map, MemberId, PeerId, Reach};

use crate::scenario::{Nat, Placement};
use crate::{PeerNo, Population, dice};

/// About how many sessions a day has for each peer that is online.
const SESSIONS_A_DAY: u32 = 22;

pub(crate) type Voters = Vec<(MemberId, PeerNo)>;
pub(crate) type Seats = Vec<(CellId, MemberId)>;

/// Returns the voters by cell, and the seats by peer.
pub(crate) fn place(
    population: &Population,
    contacts: &[Contact],
    lineages: &[Lineage],
    directory: &Directory,
) -> (Vec<Voters>, Vec<Seats>) {
    let (world, is_blind) = (population.world(), population.scenario().world.placement == Placement::Blind);
    let numbers: Map<_, _> = contacts.iter().map(|contact| contact.id).zip(population.first()).collect();
    let sites: Vec<_> = population.first().map(|peer| site(population, peer, contacts[peer.index()].id)).collect();
    let near = |(cell, focus): (u32, Option<(Focus, bool)>)| {
        let closest = directory.closest(Key::of_cell(world, CellId(cell)), WIDER_NEIGHBOURHOOD);
        let near: Vec<PeerNo> = closest.iter().map(|contact| numbers[&contact.id]).collect();
        let aim = focus.filter(|_| !is_blind).map(|(focus, is_played)| match is_played {
            true => Aim::at_play(focus, sites.len(), &Vec::from_iter(near.iter().map(|peer| sites[peer.index()]))),
            false => Aim::at_rest(focus, sites.len()),
        });
        (near, aim)
    };
    let neighbourhoods: Vec<_> = (0..world.cells, foci(population, &sites)).into_par_iter().map(near).collect();

    let table = population.addresses().table();
    let is_large = contacts.len() as u64 > MOST_PEERS_BORNE;
    let pervasive = if is_large { pervasive(lineages.iter().map(branches_of)) } else { Vec::new() };
    let domains = |peer: PeerNo| Domains {
        provider: table.provider_of(contacts[peer.index()].addr.ip()),
        branches: branches_of(&lineages[peer.index()]).into_iter().filter(|it| !pervasive.contains(it)).collect(),
        location: sites[peer.index()].vitals.location.filter(|_| !is_blind),
    };
    let mut seats = vec![Seats::new(); contacts.len()];
    let mut rng = dice::rng(population.scenario().seed, "members", &[]);
    let groups = (0..).map(CellId).zip(neighbourhoods).map(|(cell, (near, aim))| {
        let candidate = |(rank, peer): (usize, PeerNo)| {
            let load = seats[peer.index()].len() as u32;
            let mut candidate = Candidate { load, ..Candidate::new(peer, domains(peer), rank) };
            aim.iter().for_each(|aim| aim.weigh(&mut candidate, &sites[peer.index()]));
            candidate
        };
        let chosen = Spread::of(world, cell).choose(near.into_iter().enumerate().map(candidate).collect(), GROUP_SIZE);
        let voters: Voters = chosen.into_iter().map(|peer| (MemberId(rng.u64(1..)), peer)).collect();
        voters.iter().for_each(|(member, peer)| seats[peer.index()].push((cell, *member)));
        voters
    });
    (groups.collect(), seats)
}

/// By cell: its players and `true`, or else the last who had it as a haunt in the day before, or else one who strayed there from next door.
fn foci(population: &Population, sites: &[Site]) -> Vec<Option<(Focus, bool)>> {
    let mut players = vec![Vec::new(); population.world().cells as usize];
    population
        .first()
        .filter(|peer| !population.is_door(*peer))
        .for_each(|peer| players[population.haunt(peer).0 as usize].push((sites[peer.index()], 1)));
    // They are numbered from the far end, so none of them takes part in the run.
    let earlier = (0..SESSIONS_A_DAY * sites.len() as u32).map(|n| PeerNo(u32::MAX - n));
    let last: Map<_, _> = earlier.map(|peer| (population.haunt(peer), peer)).collect();
    let focus = |(cell, players): (u32, Vec<_>)| {
        let next_door = rules::Direction::ALL
            .into_iter()
            .filter_map(|side| rules::neighbour(population.world(), CellId(cell), side));
        let past = [CellId(cell)].into_iter().chain(next_door).find_map(|haunt| last.get(&haunt));
        let past = past.map(|&peer| (site(population, peer, PeerId([0; 32])), 1));
        Focus::on(players.into_iter()).map(|it| (it, true)).or(Focus::on(past.into_iter()).map(|it| (it, false)))
    };
    (0..).zip(players).map(focus).collect()
}

/// What a peer would say of itself, once it had measured everything.
fn site(population: &Population, peer: PeerNo, id: PeerId) -> Site {
    let traits = population.traits(peer);
    let [x, y, height] = [traits.place.x_ms, traits.place.y_ms, traits.place.last_mile_ms].map(|ms| (2.0 * ms).round());
    let vitals = Vitals {
        location: Some(Location { x: x as i16, y: y as i16, height: height as u16, error_ms: 0 }),
        reach: match traits.nat {
            Nat::Open => Reach::Open,
            Nat::Cone => Reach::Cone,
            Nat::Symmetric | Nat::Blocked => Reach::Symmetric,
        },
        sync_ms: traits.fsync.as_millis().try_into().unwrap_or(u16::MAX),
        uplink_kbit: (1e3 * traits.uplink_mbit) as u32,
        ..Vitals::default()
    };
    Site { id, vitals }
}
