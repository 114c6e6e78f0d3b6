//! Two stale hosts meet a lone voter that has come by its seat many changes later. `outages` has the rest.

use api::{Reply, Request};
use driftmoor_sim::Sim;
use peer::hostile::Lie;
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::CellId;

use crate::custodians::{kill, restart, runs};
use crate::telling::{Telling, secs};
use crate::thaws::{ROOT, wards_of_root};

/// Worlds in whose root none of the `heirs` has a seat, and two of its voters that have vanished.
fn worlds(keys: &str, heirs: &[PeerNo]) -> impl Iterator<Item = (Sim, Vec<PeerNo>)> {
    let world = move |seed| {
        let shape = "peers.online = 22\nworld.cells_per_peer = 0.2\nworld.cell_kb = 10";
        let mut sim = Sim::story(&format!("seed = {seed}\n{shape}\n{keys}"));
        sim.run_for(secs(10));
        sim
    };
    (1..).map(world).filter(|sim| heirs.iter().all(|heir| !sim.voters(ROOT).contains(heir))).take(4).map(|mut sim| {
        let stale = sim.voters(ROOT)[..2].to_vec();
        kill(&mut sim, &stale);
        sim.run_for(secs(5));
        (sim, stale)
    })
}

fn all_leave_but(sim: &mut Sim, staying: &[PeerNo]) {
    for peer in sim.all_but(staying) {
        if sim.is_running(peer) {
            sim.leave(peer);
        }
    }
}

/// The stale hosts come back with fourteen newcomers, who ask for the cell before they have met its `last` voter.
/// Before that the `visitors` show them their lineages, by which alone anybody knows a peer to be expelled.
fn recruits(mut sim: Sim, cell: CellId, last: PeerNo, stale: &[PeerNo], visitors: &[PeerNo]) -> bool {
    assert_eq!(sim.voters(cell), [last], "the scene is not set");
    let contacts = Vec::from_iter(stale.iter().chain([&last]).map(|peer| sim.contact(*peer)));
    let invites = Vec::from_iter((0..14).map(|_| wire::Invite { contacts: contacts.clone(), ..sim.invite(last) }));
    sim.pause(last);
    restart(&mut sim, &[stale, visitors].concat());
    for &visitor in visitors {
        let (chain, hosts) = (sim.lineage(visitor).unwrap().chain(), &contacts[..stale.len()]);
        sim.tamper(visitor, |peer| hosts.iter().for_each(|host| peer.lie(*host, cell, Lie::Lineage(chain.clone()))));
        sim.run_for(secs(3));
    }
    kill(&mut sim, visitors);
    let newcomers = Vec::from_iter(invites.into_iter().map(|invite| sim.join_with(invite)));
    sim.run_for(secs(5));
    newcomers.into_iter().for_each(|peer| sim.request(peer, Request::Snapshot { tag: 1 << 30, cell }));
    sim.run_for(secs(5));
    sim.resume(last);
    let has_recruited = sim.run_until(secs(60), |sim| sim.voters(cell).len() >= 5);
    sim.assert_promises_kept();
    has_recruited
}

/// Not every world has a signer that can be expelled without the stale hosts.
#[test]
fn a_lone_voter_recruits_though_its_inviter_has_been_expelled() {
    let mut expelled = 0;
    for (mut sim, stale) in worlds("", &[FOUNDER]) {
        let guests = Vec::from_iter(sim.all_but(&[FOUNDER]).into_iter().map(|it| (it, sim.lineage(it).unwrap())));
        let signers = sim.voters(ROOT);
        let spared = Vec::from_iter(stale.iter().map(|it| sim.lineage(*it).unwrap()));
        all_leave_but(&mut sim, &[FOUNDER]);
        // It brings the news to the stale hosts.
        let messenger = sim.join(FOUNDER);
        sim.gets_through(30, messenger);
        let mut visitors = vec![messenger];
        for (guest, lineage) in guests {
            let (maker, invite) = (lineage.inviter().unwrap().peer(), lineage.branch().unwrap());
            let has_signed = signers.contains(&guest);
            if has_signed && spared.iter().all(|it| it.branches().all(|branch| branch != invite)) {
                let reply = sim.ask(FOUNDER, |tag| Request::Expel { tag, maker, invite, guest: None });
                assert!(matches!(reply, Reply::Invitations { .. }), "the scene is not set");
                visitors.push(guest);
            }
        }
        sim.run_for(secs(10));
        sim.leave(messenger);
        assert!(recruits(sim, ROOT, FOUNDER, &stale, &visitors));
        expelled += visitors.len() - 1;
    }
    assert!(expelled > 0, "the scene is not set");
}

#[test]
fn a_lone_voter_recruits_though_it_has_taken_its_seat_back() {
    let (ann, bo) = (FOUNDER, PeerNo(1));
    for (mut sim, stale) in worlds("peers.always_on = 2", &[ann, bo]) {
        all_leave_but(&mut sim, &[ann, bo]);
        sim.within(30, "both vote", |sim| sim.voters(ROOT).len() == 2);
        let invite = sim.invite(ann);
        sim.crash(bo, DiskFate::Empty);
        sim.run_for(secs(10));
        sim.restart_with(bo, invite);
        sim.run_for(secs(30));
        sim.leave(ann);
        assert!(recruits(sim, ROOT, bo, &stale, &[]));
    }
}

#[test]
fn a_lone_voter_recruits_though_it_was_seated_by_a_thaw() {
    let (mut sim, cell) = crate::custodians::world();
    let old = sim.voters(cell);
    kill(&mut sim, &old[..5]);
    sim.run_for(secs(30));
    kill(&mut sim, &old[5..7]);
    restart(&mut sim, &old[2..4]);
    sim.within(60, "the cell is thawed", |sim| runs(sim, cell));
    sim.judge();
    let last = sim.voters(cell).into_iter().find(|it| !old.contains(it)).expect("the scene is not set");
    sim.run_for(secs(10));
    all_leave_but(&mut sim, &[last]);
    assert!(recruits(sim, cell, last, &old[..2], &[]));
}

/// All voters have gone before the founders are woken, and so has the coordinator to whom they promised.
#[test]
fn so_it_does_though_another_coordinator_of_the_custodian_ended_the_thaw() {
    let (mut sim, cell) = crate::custodians::world();
    let (old, custodian) = (sim.voters(cell), sim.coordinator(ROOT).unwrap());
    kill(&mut sim, &old[..5]);
    sim.run_for(secs(30));
    kill(&mut sim, &old[5..]);
    restart(&mut sim, &old[2..4]);
    sim.within(60, "six have promised", |sim| wards_of_root(sim).contains(&(cell, 6)));
    kill(&mut sim, &[old[2], old[3], custodian]);
    sim.within(90, "the cell is thawed", |sim| runs(sim, cell));
    sim.judge();
    let last = sim.voters(cell)[0];
    sim.run_for(secs(10));
    all_leave_but(&mut sim, &[last]);
    assert!(recruits(sim, cell, last, &old[..2], &[]));
}

/// The only vote passes from one newcomer to the next.
fn recruits_after(heirs: usize) -> bool {
    let (mut sim, stale) = worlds("", &[FOUNDER]).next().unwrap();
    all_leave_but(&mut sim, &[FOUNDER]);
    let last = (0..heirs).fold(FOUNDER, |last, _| {
        let heir = sim.join(last);
        sim.gets_through(30, heir);
        sim.run_for(secs(5));
        sim.leave(last);
        heir
    });
    recruits(sim, ROOT, last, &stale, &[])
}

#[test]
fn a_lone_voter_recruits_after_more_than_32_generations() {
    assert!(recruits_after(24));
    assert!(recruits_after(33));
}
