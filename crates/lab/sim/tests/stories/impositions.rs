//! What a peer without a lineage, or without a seat, can make another dial, hold or copy.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use api::{InviteOptions, Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::{self, Demand, Lie};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{Blob, CellId, ChunkRef, Contact, Hash, Lane, Packet, PeerId};

use crate::outsiders::{expel, turned_away};
use crate::pretenders::count_sent;
use crate::small_worlds::{founded, until_every_group_has, world_of};
use crate::telling::{Telling, secs};

/// Friends in a world of which nearly all is unborn.
pub fn wide_world_of(peers: usize) -> Sim {
    let mut sim = founded(1, 400);
    for _ in 1..peers {
        let newcomer = sim.join(FOUNDER);
        sim.gets_through(5, newcomer);
    }
    until_every_group_has(&mut sim, peers);
    sim
}

/// Unborn cells that are the parents of none.
pub fn unborn(sim: &Sim, count: usize) -> Vec<CellId> {
    (0..sim.population().world().cells).rev().map(CellId).filter(|it| sim.voters(*it).is_empty()).take(count).collect()
}

fn tell(sim: &mut Sim, liar: PeerNo, victim: PeerNo, cell: CellId, lies: impl IntoIterator<Item = Lie>) {
    let victim = sim.contact(victim);
    sim.tamper(liar, |peer| lies.into_iter().for_each(|lie| peer.lie(victim, cell, lie)));
}

fn made_up(cell: CellId, number: u32) -> Hash {
    Hash::of(&[cell.0, number].map(u32::to_le_bytes).concat())
}

fn junk(cell: CellId, count: u32, len: u32) -> Vec<ChunkRef> {
    (0..count).map(|number| ChunkRef { hash: made_up(cell, number), len }).collect()
}

/// Whether the founder takes this chunk, as it does only one that it is copying.
fn awaits(sim: &mut Sim, cell: CellId, chunk: ChunkRef) -> bool {
    let before = sim.status(FOUNDER).chunk_bytes;
    tell(sim, PeerNo(1), FOUNDER, cell, [Lie::Chunk(Blob::StandIn(chunk))]);
    sim.run_for(secs(1));
    sim.status(FOUNDER).chunk_bytes > before
}

/// For a minute, the liar claims to speak for some cells, and names ever new voters of them at a third party's address.
fn dials_drawn(mut sim: Sim, liar: PeerNo) -> u64 {
    let (cells, dials) = (unborn(&sim, 8), |sim: &Sim| sim.peer(FOUNDER).unwrap().usage().dials);
    let before = dials(&sim);
    for round in 1..=150u32 {
        for &cell in &cells {
            let nobody = |n| Contact::new(PeerId(made_up(cell, 4 * round + n).0), ([203, 0, 113, 9], 9).into());
            let claim = (round % 10 == 1).then_some(Lie::Fenced);
            let voters = (0..4).map(nobody).chain([sim.contact(liar)]).collect();
            // Naming itself, and taking that back, begins a search too.
            let configs = [vec![sim.contact(liar)], Vec::new(), voters].into_iter().zip(u64::from(3 * round)..);
            let hints = configs.map(|(voters, number)| Lie::Hosts(voters, number));
            tell(&mut sim, liar, FOUNDER, cell, claim.into_iter().chain(hints));
        }
        sim.run_for(secs(2) / 5);
    }
    sim.gets_through(2, FOUNDER);
    dials(&sim) - before
}

#[test]
fn a_caller_has_nobody_dialled_by_naming_voters() {
    let mut sim = wide_world_of(3);
    let caller = turned_away(&mut sim);
    assert_eq!(dials_drawn(sim, caller), 0);
}

#[test]
fn a_guest_has_only_a_few_dialled_each_second() {
    let dials = dials_drawn(wide_world_of(3), PeerNo(2));
    // It may name 240 strangers in that time, and one who does not answer is tried again.
    assert!(dials < 2 * 240, "{dials} dials");
}

#[test]
fn a_guest_has_no_more_dialled_by_keeping_searches_open() {
    let mut sim = wide_world_of(3);
    let (cells, dials) = (unborn(&sim, 24), |sim: &Sim| sim.peer(FOUNDER).unwrap().usage().dials);
    let before = dials(&sim);
    for round in 1..=150u32 {
        for &cell in &cells {
            let nobody = |n| Contact::new(PeerId(made_up(cell, 4 * round + n).0), ([203, 0, 113, 9], 9).into());
            let hint = Lie::Hosts((0..4).map(nobody).collect(), round.into());
            tell(&mut sim, PeerNo(2), FOUNDER, cell, [Lie::Fenced, hint]);
        }
        sim.run_for(secs(2) / 5);
    }
    let dials = dials(&sim) - before;
    assert!(dials < 2 * 240, "{dials} dials");
}

#[test]
fn a_caller_that_passes_for_a_coordinator_is_sent_no_permit() {
    let mut sim = world_of(3);
    let caller = turned_away(&mut sim);
    let permits = Arc::new(AtomicUsize::new(0));
    let seen = permits.clone();
    sim.intercept(move |_, _, to, packet| {
        seen.fetch_add(usize::from(to == caller && hostile::is_a_permit(&packet.head)), Relaxed);
        Verdict::Pass
    });
    for maker in [FOUNDER, PeerNo(1), PeerNo(2)] {
        // By then the way to its home is only hearsay.
        sim.run_for(secs(310));
        let home = peer::genesis::home_of(sim.population().world(), sim.id(maker));
        tell(&mut sim, caller, maker, home, [Lie::Coordinating { with: Vec::new() }]);
        sim.run_for(secs(1));
        let options = InviteOptions { uses: Some(1), ..InviteOptions::default() };
        assert!(matches!(sim.ask(maker, |tag| Request::Invite { tag, options }), Reply::Invite { .. }));
    }
    assert_eq!(permits.load(Relaxed), 0);
}

/// An expelled peer that the founder believes to be all that hosts these cells, since no parent can give birth to them.
fn lone_witness_of(count: usize) -> (Sim, PeerNo, Vec<CellId>) {
    lone_witness_in(wide_world_of(6), count)
}

fn lone_witness_in(mut sim: Sim, count: usize) -> (Sim, PeerNo, Vec<CellId>) {
    let rogue = PeerNo(5);
    expel(&mut sim, rogue);
    sim.run_for(secs(10));
    [2, 3, 4].into_iter().for_each(|friend| sim.crash(PeerNo(friend), DiskFate::Kept));
    let (cells, lineage) = (unborn(&sim, count), sim.lineage(rogue).unwrap().chain());
    tell(&mut sim, rogue, FOUNDER, cells[0], [Lie::Lineage(lineage)]);
    for _ in 0..30 {
        for &cell in &cells {
            tell(&mut sim, rogue, FOUNDER, cell, [Lie::Invite, Lie::Coordinating { with: Vec::new() }]);
        }
        sim.run_for(secs(2));
    }
    assert_eq!(sim.status(FOUNDER).copying.len(), count, "it is believed");
    (sim, rogue, cells)
}

#[test]
fn the_expelled_can_hand_on_a_large_cell_but_not_fill_a_disk() {
    let (mut sim, rogue, cells) = lone_witness_of(4);
    let is_copied = |cell| {
        let chunks = junk(cell, 640, 64 << 10);
        tell(&mut sim, rogue, FOUNDER, cell, [Lie::Copy(chunks.clone()), Lie::Copy(chunks.clone())]);
        sim.run_for(secs(1));
        awaits(&mut sim, cell, chunks[639])
    };
    assert_eq!(Vec::from_iter(cells.into_iter().map(is_copied)), [true, false, false, false]);
}

#[test]
fn the_expelled_have_no_more_copied_by_passing_a_seats_id_to_a_caller() {
    let mut sim = wide_world_of(6);
    let caller = turned_away(&mut sim);
    let useless = wire::Invite { code: wire::Code([7; _]), permit: None, ..sim.invite(FOUNDER) };
    // One that has long been asked for its lineage would count as expelled.
    sim.crash(caller, DiskFate::Kept);
    let (mut sim, rogue, cells) = lone_witness_in(sim, 2);
    sim.restart_with(caller, useless);
    let is_copied = |cell| {
        let tape = sim.record(|sim| tell(sim, rogue, FOUNDER, cell, [Lie::Invite]));
        let to =
            tape.iter().filter(|it| it.1 == rogue).find_map(|(.., packet)| hostile::seat_in(&packet.head)).unwrap();
        let chunks = junk(cell, 640, 64 << 10);
        tell(&mut sim, caller, FOUNDER, cell, [Lie::Snapshot { to, chunks: chunks.clone(), is_later: false }]);
        sim.run_for(secs(1));
        awaits(&mut sim, cell, chunks[639])
    };
    assert_eq!(Vec::from_iter(cells.into_iter().map(is_copied)), [true, false]);
    assert!(sim.lineage(caller).is_none());
}

#[test]
fn an_expelled_peer_that_once_passed_for_a_host_has_no_long_message_read() {
    let (mut sim, rogue, cells) = lone_witness_of(1);
    sim.run_for(secs(310));
    let (answers, victim) = (count_sent(&mut sim, rogue, "PollTalk Answer"), sim.contact(FOUNDER));
    for times in [100_000, 1_000] {
        sim.tamper(rogue, |peer| peer.demand(victim, cells[0], Demand::Poll(times)));
        sim.run_for(secs(20));
        assert_eq!(answers.load(Relaxed), usize::from(times == 1_000), "{times} cells");
    }
}

#[test]
fn a_guest_has_only_a_few_dialled_by_naming_holders() {
    let mut sim = wide_world_of(3);
    let (cells, dials) = (unborn(&sim, 12), |sim: &Sim| sim.peer(FOUNDER).unwrap().usage().dials);
    let before = dials(&sim);
    for round in 0..150 {
        for &cell in &cells {
            let nobody = |n| Contact::new(PeerId(made_up(cell, 4 * round + n).0), ([203, 0, 113, 9], 9).into());
            let chunks = Vec::from_iter((0..4).map(|n| ChunkRef { hash: made_up(cell, 4 * round + n), len: 1 }));
            tell(&mut sim, PeerNo(2), FOUNDER, cell, [Lie::CopyFrom(chunks, (0..4).map(nobody).collect())]);
        }
        sim.run_for(secs(2) / 5);
    }
    let dials = dials(&sim) - before;
    // It may name 240 strangers in that time, and some are tried again.
    assert!(dials < 360, "{dials} dials");
}

#[test]
fn a_snapshot_of_a_million_empty_entries_is_too_heavy_to_wait() {
    let mut sim = wide_world_of(3);
    for (cell, entries) in unborn(&sim, 2).into_iter().zip([100_000, 1_000_000]) {
        let chunks = junk(cell, 16_000, 1);
        tell(&mut sim, PeerNo(2), FOUNDER, cell, [Lie::LongLog(chunks.clone(), entries)]);
        sim.run_for(secs(20));
        assert_eq!(awaits(&mut sim, cell, chunks[0]), entries == 100_000, "{entries} entries");
    }
}

#[test]
fn a_guest_has_only_so_much_memory_filled_with_replicas_of_unborn_cells() {
    let mut sim = wide_world_of(3);
    let cells = unborn(&sim, 8);
    for &cell in &cells {
        // Each takes about 10 MB.
        tell(&mut sim, PeerNo(2), FOUNDER, cell, [Lie::LongLog(Vec::new(), 200_000)]);
        sim.run_for(secs(5));
    }
    let hosted = sim.status(FOUNDER).hosted.iter().filter(|it| cells.contains(&it.cell)).count();
    assert!((1..=3).contains(&hosted), "{hosted} replicas");
}

#[test]
fn one_peers_offers_name_only_so_many_chunks_between_them() {
    let mut sim = wide_world_of(3);
    for cell in unborn(&sim, 5) {
        tell(&mut sim, PeerNo(2), FOUNDER, cell, [Lie::Copy(junk(cell, 16_000, 1))]);
        sim.run_for(secs(3));
    }
    assert_eq!(sim.status(FOUNDER).copying.len(), 2);
}

#[test]
fn only_so_many_snapshots_wait_for_their_chunks_and_one_sender_crowds_out_no_other() {
    let mut sim = wide_world_of(3);
    let cells = unborn(&sim, 13);
    // Each lacks many chunks, which weighs as a long state does and is quicker to send.
    let chunks = |cell| junk(cell, 16_000, 1);
    for (sender, &cell) in std::iter::repeat_n(PeerNo(2), 12).chain([PeerNo(1)]).zip(&cells) {
        tell(&mut sim, sender, FOUNDER, cell, [Lie::LostSeat(chunks(cell))]);
        sim.run_for(secs(2));
    }
    let waiting = Vec::from_iter(cells.iter().map(|&cell| awaits(&mut sim, cell, chunks(cell)[0])));
    assert!(waiting[12] && waiting.iter().filter(|it| **it).count() <= 4, "{waiting:?}");
}

#[test]
fn an_expelled_peer_that_sends_no_message_is_not_asked_where_a_peer_is() {
    let (mut sim, rogue) = (world_of(4), PeerNo(3));
    let asked = Arc::new(AtomicUsize::new(0));
    let seen = asked.clone();
    // `Frame::Message`, and `Frame::Trial` with `Trial::Ask`.
    sim.intercept(move |_, from, to, packet| {
        seen.fetch_add(usize::from((from, to) == (FOUNDER, rogue) && packet.head.starts_with(&[10, 0])), Relaxed);
        if from == rogue && packet.head.starts_with(&[0]) { Verdict::Drop } else { Verdict::Pass }
    });
    sim.run_for(secs(1));
    let lineage = sim.lineage(rogue).unwrap();
    let (maker, invite) = (sim.id(FOUNDER), lineage.branch().unwrap());
    sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: None });
    sim.within(60, "it is no partner", |sim| sim.status(FOUNDER).partners == 2);
    asked.store(0, Relaxed);
    for port in 1000..1060 {
        // `Trial::Moved`.
        let head = wire::encode(&(10u8, 4u8, std::net::SocketAddr::from(([203, 0, 113, 9], port))));
        sim.inject(rogue, FOUNDER, Packet { lane: Lane::Prompt, head, body: Blob::default() });
        sim.run_for(secs(1));
    }
    assert_eq!(asked.load(Relaxed), 0);
}
