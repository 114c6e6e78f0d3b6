//! Peers that have the world's secret and altered code, but were never admitted, have been expelled, or hold no seat.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use api::{Admission, Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::Lie;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{Blob, CellId, ChunkRef, Hash, Invite, MemberId};

use crate::impositions::{unborn, wide_world_of};
use crate::pretenders::tell;
use crate::small_worlds::world_of;
use crate::telling::{Telling, secs};

const FRIENDS: [PeerNo; 3] = [PeerNo(0), PeerNo(1), PeerNo(2)];

/// A running peer whose invite was no good.
pub fn turned_away(sim: &mut Sim) -> PeerNo {
    let invite = Invite { code: wire::Code([7; _]), ..sim.invite(FOUNDER) };
    let caller = sim.join_with(invite);
    sim.within(20, "it is turned away", |sim| matches!(sim.admission(caller), Admission::Rejected { .. }));
    caller
}

pub fn expel(sim: &mut Sim, rogue: PeerNo) {
    let lineage = sim.lineage(rogue).unwrap();
    let (maker, invite, guest) = (lineage.inviter().unwrap().peer(), lineage.branch().unwrap(), Some(lineage.peer()));
    assert!(matches!(sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest }), Reply::Invitations { .. }));
    sim.within(60, "it has no seat", |sim| sim.status(rogue).hosted.is_empty());
}

/// Whose replica a peer's disk has, and its group.
pub fn replica(sim: &Sim, peer: PeerNo, cell: CellId) -> Option<(MemberId, peer::stored::Group)> {
    sim.shelf(peer, cell).iter().find_map(|(key, value)| peer::stored::group(*key, value))
}

pub fn hosted(sim: &mut Sim, peer: PeerNo) -> Vec<CellId> {
    sim.status(peer).hosted.iter().map(|hosted| hosted.cell).collect()
}

/// Each friend comes online alone, as friends do, and hears the lies about each of its replicas for a while.
fn lie_to_each_alone(mut sim: Sim, cells: &[CellId], liar: PeerNo, lies: impl Fn(MemberId) -> Vec<Lie>) {
    let lineage = sim.lineage(liar).unwrap().chain();
    for friend in FRIENDS {
        let before: Vec<_> = cells.iter().map(|&cell| (cell, replica(&sim, friend, cell).unwrap())).collect();
        sim.restart(friend);
        let victim = sim.contact(friend);
        for _ in 0..45 {
            for (cell, (member, _)) in &before {
                // Any claim in the cell's name has the victim look for witnesses, and the liar is the only one.
                let claims = [Lie::Fenced, Lie::Coordinating { with: Vec::new() }];
                let all = [Lie::Lineage(lineage.clone())].into_iter().chain(claims).chain(lies(*member));
                sim.tamper(liar, |peer| all.for_each(|lie| peer.lie(victim, *cell, lie)));
            }
            sim.run_for(secs(1));
        }
        for (cell, before) in before {
            assert_eq!(replica(&sim, friend, cell), Some(before), "{friend}'s replica of cell {cell}");
        }
        sim.crash(friend, DiskFate::Kept);
    }
    sim.crash(liar, DiskFate::Kept);
    FRIENDS.into_iter().for_each(|friend| sim.restart(friend));
    sim.gets_through(30, FOUNDER);
    assert_eq!(sim.look(FOUNDER).view.chat[0].text, "in the beginning");
}

fn after_an_expulsion() -> (Sim, Vec<CellId>, PeerNo) {
    let (mut sim, rogue) = (world_of(4), PeerNo(3));
    expel(&mut sim, rogue);
    sim.run_for(secs(10));
    let cells = hosted(&mut sim, FOUNDER);
    FRIENDS.into_iter().for_each(|friend| sim.crash(friend, DiskFate::Kept));
    (sim, cells, rogue)
}

#[test]
fn an_expelled_peer_cannot_have_replicas_given_up_by_passing_for_their_group() {
    let (sim, cells, rogue) = after_an_expulsion();
    lie_to_each_alone(sim, &cells, rogue, |member| vec![Lie::Superseded(member)]);
}

#[test]
fn nor_by_the_member_ids_that_it_still_knows() {
    let (sim, cells, rogue) = after_an_expulsion();
    let lies = |to| vec![Lie::Usurp(to), Lie::Snapshot { to, chunks: Vec::new(), is_later: true }, Lie::Dismiss(to)];
    lie_to_each_alone(sim, &cells, rogue, lies);
}

#[test]
fn nor_can_a_guest_who_has_no_seat() {
    let mut sim = world_of(3);
    let (cells, invite) = (hosted(&mut sim, FOUNDER), sim.invite(FOUNDER));
    FRIENDS.into_iter().for_each(|friend| sim.crash(friend, DiskFate::Kept));
    let guest = sim.join_with(invite);
    sim.within(20, "it goes ahead on its long invite", |sim| sim.admission(guest) == Admission::Admitted);
    lie_to_each_alone(sim, &cells, guest, |member| vec![Lie::Superseded(member), Lie::Invite]);
}

#[test]
fn nor_by_passing_for_a_custodian_that_has_thawed_a_cell() {
    let shape = "world.start = 'founded'\npeers.online = 3\nworld.cells_per_peer = 3\nworld.thaws = true";
    let mut sim = Sim::story(shape);
    sim.run_for(secs(30));
    let (cell, custodian, invite) = (*hosted(&mut sim, FOUNDER).last().unwrap(), CellId(0), sim.invite(FOUNDER));
    FRIENDS.into_iter().for_each(|friend| sim.crash(friend, DiskFate::Kept));
    let guest = sim.join_with(invite);
    sim.within(20, "it goes ahead on its long invite", |sim| sim.admission(guest) == Admission::Admitted);
    let (before, lineage) = (replica(&sim, FOUNDER, cell), sim.lineage(guest).unwrap().chain());
    sim.restart(FOUNDER);
    for _ in 0..30 {
        let (victim, shelf) = (sim.contact(FOUNDER), sim.shelf(FOUNDER, cell));
        let claims = [Lie::Lineage(lineage.clone()), Lie::Fenced, Lie::Coordinating { with: Vec::new() }];
        let lies = claims.into_iter().chain([Lie::Succeed(cell), Lie::Thawed(cell, shelf)]);
        sim.tamper(guest, |peer| lies.for_each(|lie| peer.lie(victim, custodian, lie)));
        sim.run_for(secs(1));
    }
    assert_eq!(replica(&sim, FOUNDER, cell), before);
}

#[test]
fn a_caller_is_not_counted_among_a_few_friends_and_seats_none_of_them() {
    let mut sim = world_of(3);
    let caller = turned_away(&mut sim);
    let hosted = hosted(&mut sim, FOUNDER);
    let unborn = (0..9).map(CellId).find(|cell| !hosted.contains(cell)).unwrap();
    for _ in 0..15 {
        for victim in FRIENDS.map(|friend| sim.contact(friend)) {
            let lies = [Lie::Invite, Lie::Coordinating { with: Vec::new() }];
            sim.tamper(caller, |peer| lies.into_iter().for_each(|lie| peer.lie(victim, unborn, lie)));
        }
        sim.run_for(secs(1));
        for status in FRIENDS.map(|friend| sim.status(friend)) {
            assert_eq!((status.copying, status.contacts, status.hosted.len()), (Vec::new(), 2, hosted.len()));
        }
    }
    sim.assert_promises_kept();
}

#[test]
fn a_caller_draws_no_seat_for_a_birth_though_it_is_asked() {
    let mut sim = world_of(3);
    let caller = turned_away(&mut sim);
    let born = |cell: CellId| !sim.voters(cell).is_empty();
    let family = (0..9).map(CellId).filter_map(|cell| Some((peer::genesis::parent(cell)?, cell)));
    let (parent, child) = family.into_iter().find(|(parent, _)| born(*parent)).expect("the root is born");
    let victim = sim.contact(caller);
    for _ in 0..5 {
        sim.tamper(FOUNDER, |peer| peer.lie(victim, parent, Lie::Prepare(child)));
        sim.run_for(secs(1));
    }
    assert_eq!(sim.shelf(caller, child), []);
}

#[test]
fn a_former_member_cannot_fill_a_fellows_disk_with_the_chunks_of_a_snapshot() {
    let (mut sim, rogue) = (world_of(4), PeerNo(3));
    expel(&mut sim, rogue);
    let (cell, victim) = (CellId(0), sim.contact(FOUNDER));
    let (to, _) = replica(&sim, FOUNDER, cell).unwrap();
    let junk = Vec::from_iter((0..8).map(|byte| Blob::Bytes(vec![byte; 10_000].into())));
    let before = sim.status(FOUNDER).chunk_bytes;
    for is_later in [false, true] {
        let snapshot = Lie::Snapshot { to, chunks: junk.iter().map(Blob::name).collect(), is_later };
        for lie in [snapshot].into_iter().chain(junk.iter().cloned().map(Lie::Chunk)) {
            sim.tamper(rogue, |peer| peer.lie(victim, cell, lie));
            sim.run_for(secs(1) / 4);
        }
    }
    assert_eq!(sim.status(FOUNDER).chunk_bytes, before);
}

/// Returns a friend whose replica of the cell has given way to a new seat, and whose replica that was.
fn give_way() -> (Sim, CellId, PeerNo, MemberId) {
    let (mut sim, cell) = (Sim::story("peers.online = 12\nworld.cells_per_peer = 0.25\nworld.cell_kb = 10"), CellId(0));
    let friend = sim.voters(cell)[0];
    let (old, _) = replica(&sim, friend, cell).unwrap();
    let others = sim.all_but(&[friend]);
    sim.crash(friend, DiskFate::Kept);
    sim.run_for(secs(15));
    let newcomer = sim.join(others[0]);
    sim.gets_through(10, newcomer);
    for leaver in others {
        sim.leave(leaver);
        sim.run_for(secs(5));
    }

    // The only voter is one of whom the friend has never heard.
    assert_eq!(sim.voters(cell), [newcomer]);
    let invite = sim.invite(newcomer);
    sim.restart_with(friend, invite);
    sim.within(60, "it is recruited", |sim| replica(sim, friend, cell).is_some_and(|(member, _)| member != old));
    (sim, cell, friend, old)
}

#[test]
fn a_log_that_has_given_way_goes_once_the_new_seat_has_certificates_that_lead_from_it() {
    let (mut sim, cell, friend, old) = give_way();
    (0..9).for_each(|_| _ = sim.join(friend));
    sim.within(90, "the group is whole", |sim| replica(sim, friend, cell).is_some_and(|it| it.1.voters.len() == 9));
    sim.run_for(secs(10));
    assert!(!peer::stored::sleeping(&sim.shelf(friend, cell)).contains(&old));
    sim.assert_promises_kept();
}

#[test]
fn a_snapshot_of_more_chunks_than_a_cell_can_have_is_not_looked_at_whoever_sends_it() {
    // Only an empty seat takes a snapshot that has no certificate.
    let mut sim = wide_world_of(3);
    let cell = unborn(&sim, 1)[0];
    let victim = sim.contact(FOUNDER);
    let fetches = |sim: &mut Sim, count: u32| {
        let tape = sim.record(|sim| tell(sim, PeerNo(1), FOUNDER, cell, [Lie::Invite]));
        let to = tape.iter().find_map(|(.., packet)| peer::hostile::seat_in(&packet.head)).unwrap();
        let junk = Blob::Bytes(count.to_le_bytes().to_vec().into());
        let others = (1..count)
            .map(|number| ChunkRef { hash: Hash::of(&[count, number].map(u32::to_le_bytes).concat()), len: 1 });
        let snapshot = Lie::Snapshot { to, chunks: others.chain([junk.name()]).collect(), is_later: true };
        let before = sim.status(FOUNDER).chunk_bytes;
        for lie in [snapshot, Lie::Chunk(junk)] {
            sim.tamper(PeerNo(1), |peer| peer.lie(victim, cell, lie));
            sim.run_for(secs(5));
        }
        sim.status(FOUNDER).chunk_bytes > before
    };
    assert_eq!([34_000, 1_000].map(|count| fetches(&mut sim, count)), [false, true]);
}

/// So few are online that the world is small. It was not always, so not everybody who is admitted is believed.
#[test]
fn a_peer_without_a_seat_is_not_asked_for_a_later_one_in_a_world_that_has_shrunk() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 0.1");
    sim.run_for(secs(30));
    let cell = CellId(0);
    let voters = sim.voters(cell);
    let (victim, liar) = (voters[0], sim.peers().find(|peer| !voters.contains(peer)).unwrap());
    let gone = Vec::from_iter(sim.peers().filter(|peer| *peer != liar && !voters[..3].contains(peer)));
    gone.into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(240));

    let is_asked = Arc::new(AtomicBool::new(false));
    let seen = is_asked.clone();
    sim.intercept(move |_, _, to, packet| {
        let kinds = peer::hostile::kinds_of(&packet.head[1..]).map(|it| it.0).unwrap_or_default();
        seen.fetch_or(to == liar && kinds.iter().any(|kind| kind == "Body Reclaim"), Relaxed);
        Verdict::Pass
    });
    let (victim, lineage) = (sim.contact(victim), sim.lineage(liar).unwrap().chain());
    for _ in 0..45 {
        let lies = [Lie::Lineage(lineage.clone()), Lie::Coordinating { with: Vec::new() }, Lie::Usurp(MemberId(7))];
        sim.tamper(liar, |peer| lies.into_iter().for_each(|lie| peer.lie(victim, cell, lie)));
        sim.run_for(secs(1));
    }
    assert!(!is_asked.load(Relaxed));
}

#[test]
fn an_honest_peer_that_a_liar_has_seated_is_not_the_second_word_that_erases_a_replica() {
    assert!((1..=6).any(keeps_its_log), "no host believed the two");
}

/// The liar has an old copy of the log, which stands for a record of epochs that is made to fit. Returns whether it was believed.
fn keeps_its_log(seed: u64) -> bool {
    let keys = format!("seed = {seed}\npeers.online = 22\nworld.cells_per_peer = 0.25\nworld.cell_kb = 0");
    let (mut sim, cell) = (Sim::story(&keys), CellId(0));
    sim.run_for(secs(10));
    let voters = sim.voters(cell);
    let (host, others) = (voters[0], sim.all_but(&voters));
    let (liar, dupe) = (others[0], others[1]);
    let lineage = sim.lineage(liar).unwrap().chain();
    let lie_until = |sim: &mut Sim, victim, lies: &[Lie], is_done: &dyn Fn(&Sim) -> bool| {
        // A victim holds out for the five minutes that it believes in the true voters.
        (0..360).any(|_| {
            let (victim, all) = (sim.contact(victim), [&[Lie::Lineage(lineage.clone()), Lie::Fenced], lies].concat());
            sim.tamper(liar, |peer| all.into_iter().for_each(|lie| peer.lie(victim, cell, lie)));
            // Out of step with the victim's rounds, in only a part of which it takes the liar for a voter.
            sim.run_for(secs(1) + secs(1) / 50);
            is_done(sim)
        })
    };
    voters.iter().for_each(|&voter| sim.crash(voter, DiskFate::Kept));
    let (old, _) = replica(&sim, host, cell).unwrap();
    let lies = [Lie::Coordinating { with: Vec::new() }, Lie::LostSeatIn(sim.shelf(host, cell))];
    if !lie_until(&mut sim, dupe, &lies, &|sim| replica(sim, dupe, cell).is_some()) {
        return false;
    }

    sim.restart(host);
    let lies = [Lie::Coordinating { with: vec![sim.contact(dupe)] }, Lie::Superseded(old)];
    if !lie_until(&mut sim, host, &lies, &|sim| replica(sim, host, cell).is_none_or(|it| it.0 != old)) {
        return false;
    }
    assert_eq!(peer::stored::sleeping(&sim.shelf(host, cell)).pop(), Some(old));

    [liar, dupe, host].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    voters.iter().for_each(|&voter| sim.restart(voter));
    sim.within(10, "it is taken up", |sim| replica(sim, host, cell).is_some_and(|(member, _)| member == old));
    true
}

#[test]
fn nor_is_it_erased_if_the_liar_passes_for_the_cells_custodian_too() {
    let mut sim = Sim::story("peers.online = 30\nworld.cells_per_peer = 0.3\nworld.cell_kb = 0\nworld.thaws = true");
    let (cell, custodian) = (CellId(0), crate::thaws::MIDDLE);
    sim.run_for(secs(10));
    let (voters, keepers) = (sim.voters(cell), sim.voters(custodian));
    let host = *voters.iter().find(|it| !keepers.contains(it)).unwrap();
    let others = sim.all_but(&[voters, keepers].concat());
    let (liar, dupe, away) = (others[0], others[1], sim.all_but(&others));
    let lineage = sim.lineage(liar).unwrap().chain();
    let lie_until = |sim: &mut Sim, victim, cell, lies: &[Lie], is_done: &dyn Fn(&Sim) -> bool| {
        (0..360).any(|_| {
            let (victim, all) = (sim.contact(victim), [&[Lie::Lineage(lineage.clone()), Lie::Fenced], lies].concat());
            sim.tamper(liar, |peer| all.into_iter().for_each(|lie| peer.lie(victim, cell, lie)));
            sim.run_for(secs(1));
            is_done(sim)
        })
    };
    away.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    let (old, _) = replica(&sim, host, cell).unwrap();
    let lies = [Lie::Coordinating { with: Vec::new() }, Lie::LostSeatIn(sim.shelf(host, cell))];
    assert!(lie_until(&mut sim, dupe, cell, &lies, &|sim| replica(sim, dupe, cell).is_some()), "the dupe is seated");

    sim.restart(host);
    let lies = [Lie::Coordinating { with: vec![sim.contact(dupe)] }, Lie::Superseded(old)];
    assert!(lie_until(&mut sim, host, cell, &lies, &|sim| replica(sim, host, cell).is_none()), "it believes the two");
    let lies = [Lie::Coordinating { with: Vec::new() }, Lie::Succeeded(cell)];
    let is_erased = |sim: &Sim| peer::stored::sleeping(&sim.shelf(host, cell)).pop() != Some(old);
    assert!(!lie_until(&mut sim, host, custodian, &lies, &is_erased), "it is erased");

    [liar, dupe, host].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    away.iter().for_each(|&peer| sim.restart(peer));
    sim.within(10, "it is taken up", |sim| replica(sim, host, cell).is_some_and(|(member, _)| member == old));
}

/// Messages of this kind are lost, but for those to the first so many peers that are sent one.
pub fn deliver_only_to_the_first(sim: &mut Sim, count: usize, kind: &'static str) {
    let receivers = std::sync::Mutex::new(std::collections::BTreeSet::new());
    sim.intercept(move |_, _, to, packet| {
        if !peer::hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0.iter().any(|it| it == kind)) {
            return Verdict::Pass;
        }
        let mut receivers = receivers.lock().unwrap();
        if receivers.len() < count {
            receivers.insert(to);
        }
        if receivers.contains(&to) { Verdict::Pass } else { Verdict::Drop }
    });
}
