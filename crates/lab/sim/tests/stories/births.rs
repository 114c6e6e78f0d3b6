//! A cell has one beginning, whatever the network and the disks do.

use driftmoor_sim::{Sim, Verdict};
use peer::genesis::home_of;
use peer::hostile::Lie;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Invite};

use crate::old_folders::put_back;
use crate::outsiders::{expel, turned_away};
use crate::small_worlds::{founded, until_every_group_has};
use crate::telling::{Telling, is_saved, secs};

/// A world that has grown from one founder, and one of its cells that nobody has needed yet.
fn young_world() -> (Sim, CellId) {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 14\nworld.cells_per_peer = 4");
    sim.run_for(secs(20));
    let unborn = (0..sim.population().world().cells).map(CellId).rfind(|cell| sim.voters(*cell).is_empty());
    (sim, unborn.expect("most cells are unborn"))
}

fn holders(sim: &Sim, cell: CellId) -> Vec<PeerNo> {
    let holds = |peer: &PeerNo| stage::judging::audit(sim.population().world(), &sim.shelf(*peer, cell)).is_some();
    sim.peers().filter(holds).collect()
}

fn assert_meet_in(sim: &mut Sim, cell: CellId, players: [PeerNo; 2]) {
    for player in players {
        sim.gets_through(20, player);
        if sim.cell_of(player) != Some(cell) {
            sim.travel(player, cell);
        }
    }
    let avatars = sim.audit_of(players[0], cell).ledger.avatars;
    assert!(players.iter().all(|player| avatars.contains(&sim.id(*player))));
}

#[test]
fn a_cell_that_both_sides_of_a_partition_need_is_born_only_where_its_parent_is() {
    let (mut sim, cell) = young_world();
    let small_side: Vec<_> =
        sim.voters(CellId(0))[..2].iter().copied().chain(sim.all_but(&sim.voters(CellId(0)))).collect();
    let (small_side, big_side) = (&small_side[..4], sim.all_but(&small_side[..4]));
    let cut = sim.partition(small_side, Direction::Both);
    sim.run_for(secs(10));

    sim.request(small_side[0], api::Request::Audit { tag: 0, cell });
    sim.run_for(secs(15));
    assert_eq!(holders(&sim, cell), [], "not finding a cell is no reason to make it");
    sim.request(small_side[0], api::Request::Audit { tag: 0, cell });
    sim.audit_of(big_side[0], cell);
    assert!(holders(&sim, cell).iter().all(|holder| big_side.contains(holder)));

    sim.mend(cut);
    assert_meet_in(&mut sim, cell, [small_side[0], big_side[0]]);
    sim.assert_promises_kept();
}

#[test]
fn a_birth_that_a_partition_cuts_short_is_finished_or_begun_again_but_not_both() {
    // Founders have prepared their seats, or the first of them has woken.
    let prepared = |sim: &Sim, cell| sim.peers().filter(|peer| !sim.shelf(*peer, cell).is_empty()).count() >= 9;
    let woken = |sim: &Sim, cell| !holders(sim, cell).is_empty();
    for moment in [prepared, woken] {
        let (mut sim, cell) = young_world();
        let parent = sim.coordinator(CellId(0)).unwrap();
        let others = sim.all_but(&[parent]);
        sim.send(others[0], Action::Sail { cell });
        sim.within(5, "the birth is under way", |sim| moment(sim, cell));
        let cut = sim.partition(&[parent, others[1], others[2], others[3]], Direction::Both);
        sim.run_for(secs(12));
        sim.audit_of(others[4], cell);
        sim.mend(cut);
        assert_meet_in(&mut sim, cell, [parent, others[0]]);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_birth_record_makes_nothing_of_a_wiped_or_former_member() {
    let (mut sim, cell) = young_world();
    let tape = sim.record(|sim| sim.travel(PeerNo(0), cell));
    assert!(is_saved(sim.say(PeerNo(0), "first!")));

    // One at a time, a majority of the founders leaves the group: some with their disks, and some by being away.
    // The parent's coordinator stays one of its voters, or nobody would listen to its replay.
    let parent = sim.coordinator(CellId(0)).unwrap();
    let founders = sim.majority_of(cell, &[PeerNo(0), parent]);
    for (turn, founder) in founders.iter().enumerate() {
        sim.crash(*founder, [DiskFate::Empty, DiskFate::Kept][turn % 2]);
        sim.within(30, "it is replaced", |sim| sim.voters(cell).len() == 9 && !sim.voters(cell).contains(founder));
        sim.run_for(secs(8));
    }
    founders.iter().for_each(|founder| sim.restart(*founder));
    sim.within(10, "they know it", |sim| holders(sim, cell).iter().all(|holder| !founders.contains(holder)));

    // They would not even listen to a parent whose voters they did not know.
    founders.iter().for_each(|founder| _ = sim.audit_of(*founder, CellId(0)));
    let cut = sim.partition(&founders, Direction::Both);
    sim.play_back(&tape);
    sim.run_for(secs(10));
    assert!(founders.iter().any(|founder| !sim.shelf(*founder, cell).is_empty()), "the replay had seats prepared");
    assert!(holders(&sim, cell).iter().all(|holder| !founders.contains(holder)));

    sim.mend(cut);
    assert_meet_in(&mut sim, cell, [PeerNo(0), founders[0]]);
    assert!(sim.look(founders[0]).view.chat.iter().any(|line| line.text == "first!"));
    sim.assert_promises_kept();
}

#[test]
fn newcomers_bound_for_an_unborn_cell_land_there_once_its_frozen_parent_resumes() {
    let (mut sim, unborn) = young_world();
    // Their homes must have been born, or they would wait before they had avatars.
    for cell in (0..sim.population().world().cells).map(CellId).filter(|cell| *cell != unborn) {
        sim.audit_of(PeerNo(0), cell);
    }
    sim.run_for(secs(10));
    // An inviter who ran would tell them of a better cell than the invite does.
    let absent = sim.majority_of(CellId(0), &[]);
    let invite = Invite { cell: unborn, ..sim.invite(absent[0]) };
    absent.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
    let (world, mut newcomers) = (*sim.population().world(), Vec::new());
    // The absent may have frozen other cells too, and at least one newcomer's home must work.
    let has_a_home = |sim: &Sim, newcomer: &PeerNo| {
        let voters = sim.voters(home_of(&world, sim.id(*newcomer)));
        2 * voters.iter().filter(|it| absent.contains(it)).count() < voters.len()
    };
    while newcomers.len() < 3 || newcomers.len() < 20 && !newcomers.iter().any(|it| has_a_home(&sim, it)) {
        newcomers.push(sim.join_with(invite.clone()));
    }
    sim.run_for(secs(30));
    assert_eq!(holders(&sim, unborn), []);
    let has_departed = |newcomer: &PeerNo| {
        let home = home_of(&world, sim.id(*newcomer));
        let mut audits = sim.peers().filter_map(|peer| stage::judging::audit(&world, &sim.shelf(peer, home)));
        audits.any(|(_, audit)| audit.outbound.iter().any(|transfer| transfer.to == unborn))
    };
    assert!(newcomers.iter().any(has_departed));

    absent.iter().for_each(|peer| sim.restart(*peer));
    sim.within(30, "they land", |sim| newcomers.iter().all(|it| sim.cell_of(*it) == Some(unborn)));
    sim.assert_promises_kept();
}

/// Peers on a map of which most is unborn, and the children of the root that are.
fn wide_world(peers: usize) -> (Sim, Vec<CellId>) {
    let mut sim = founded(1, 500);
    for _ in 1..peers {
        let newcomer = sim.join(FOUNDER);
        sim.gets_through(10, newcomer);
    }
    until_every_group_has(&mut sim, peers.min(9));
    let unborn = (1..sim.population().world().cells.min(512)).map(CellId).filter(|it| sim.voters(*it).is_empty());
    let unborn = unborn.collect();
    (sim, unborn)
}

#[test]
fn a_burst_of_lookups_has_no_cell_born_on_a_few_disks() {
    let (mut sim, unborn) = wide_world(12);
    let parent = sim.coordinator(CellId(0)).unwrap();
    (0..).zip(&unborn[..250]).for_each(|(tag, &cell)| sim.request(parent, api::Request::Audit { tag, cell }));
    let mut born = 0;
    for _ in 0..100 {
        sim.run_for(secs(1) / 10);
        sim.judge();
        let sizes: Vec<_> = unborn.iter().map(|cell| sim.voters(*cell).len()).filter(|size| *size > 0).collect();
        assert!(sizes.iter().all(|size| *size >= 5), "{sizes:?}");
        born = sizes.len();
    }
    assert!(born >= 100, "only {born} were born");
}

fn assert_cells_are_born_and_guests_join(mut sim: Sim, unborn: &[CellId], able: usize) {
    for &cell in &unborn[..3] {
        sim.audit_of(FOUNDER, cell);
        sim.judge();
        assert!(sim.voters(cell).len() >= able, "cell {cell} has only {:?}", sim.voters(cell));
    }
    let newcomer = sim.join(FOUNDER);
    sim.gets_through(20, newcomer);
}

#[test]
fn callers_who_were_turned_away_stop_no_birth_though_they_outnumber_the_friends() {
    for friends in [1, 3] {
        let (mut sim, unborn) = wide_world(friends);
        (0..10).for_each(|_| _ = turned_away(&mut sim));
        assert_cells_are_born_and_guests_join(sim, &unborn, friends);
    }
}

#[test]
fn a_friend_who_was_expelled_stops_no_birth() {
    let (mut sim, unborn) = wide_world(4);
    expel(&mut sim, PeerNo(3));
    assert_cells_are_born_and_guests_join(sim, &unborn, 3);
}

#[test]
fn a_friend_whose_disk_has_stalled_stops_no_birth() {
    let (mut sim, unborn) = wide_world(4);
    sim.condition(PeerNo(3), |home| home.disk_full = true);
    assert_cells_are_born_and_guests_join(sim, &unborn, 3);
}

#[test]
fn a_friend_on_a_slow_line_stops_no_birth() {
    let (mut sim, unborn) = wide_world(4);
    sim.condition(PeerNo(3), |home| home.delay = secs(1) / 2);
    assert_cells_are_born_and_guests_join(sim, &unborn, 3);
}

fn lose_wakes(sim: &mut Sim) {
    sim.intercept(|_, _, _, it| if peer::hostile::wakes_a_founder(&it.head) { Verdict::Drop } else { Verdict::Pass });
}

#[test]
fn a_committed_birth_completes_however_many_seats_are_prepared_before_its_founders_wake() {
    let (mut sim, unborn) = wide_world(5);
    let (root, parent) = (CellId(0), sim.coordinator(CellId(0)).unwrap());
    lose_wakes(&mut sim);
    sim.request(parent, api::Request::Audit { tag: 0, cell: unborn[0] });
    sim.run_for(secs(3));
    for &other in &unborn[1..300] {
        for founder in sim.all_but(&[parent]).into_iter().map(|it| sim.contact(it)).collect::<Vec<_>>() {
            sim.tamper(parent, |peer| peer.lie(founder, root, Lie::Prepare(other)));
        }
        sim.run_for(secs(1) / 100);
    }
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.audit_of(parent, unborn[0]);
}

#[test]
fn births_that_wait_for_their_founders_hold_up_no_other() {
    let (mut sim, unborn) = wide_world(5);
    let parent = sim.coordinator(CellId(0)).unwrap();
    lose_wakes(&mut sim);
    for (tag, &cell) in (0..).zip(&unborn[..80]) {
        sim.request(parent, api::Request::Audit { tag, cell });
        sim.run_for(secs(1) / 5);
    }
    sim.run_for(secs(3));
    let committed = unborn.iter().filter(|&&cell| !sim.shelf(parent, cell).is_empty()).count();
    assert!(committed >= 70, "the parent has stopped at {committed}");
    sim.intercept(|_, _, _, _| Verdict::Pass);
    unborn[..80].iter().for_each(|&cell| _ = sim.audit_of(parent, cell));
}

/// Two of three founders go back to backups from the middle of a birth, and the third then wakes them again.
fn assert_prepared_seats_wait(meanwhile: impl FnOnce(&mut Sim, PeerNo)) {
    let (mut sim, unborn) = wide_world(3);
    // By then the root has the coordinator that it will keep.
    sim.run_for(secs(30));
    let (cell, parent) = (unborn[0], sim.coordinator(CellId(0)).unwrap());
    let others = sim.all_but(&[parent]);
    lose_wakes(&mut sim);
    sim.request(parent, api::Request::Audit { tag: 0, cell });
    sim.run_for(secs(3));
    sim.pause(parent);
    others.iter().for_each(|&peer| sim.back_up(peer));
    assert!(others.iter().all(|&peer| !sim.shelf(peer, cell).is_empty() && !holders(&sim, cell).contains(&peer)));

    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(10));
    sim.travel(others[0], cell);
    assert!(is_saved(sim.say(others[0], "saved")));
    put_back(&mut sim, &others);
    meanwhile(&mut sim, others[0]);
    sim.resume(parent);
    assert!(!sim.run_until(secs(60), |sim| sim.coordinator(cell).is_some()), "it goes on without what was saved");
    assert!(others.iter().all(|peer| holders(&sim, cell).contains(peer)), "the seats were not filled");
}

#[test]
fn old_disks_do_not_vouch_for_each_other_in_seats_that_they_had_only_prepared() {
    assert_prepared_seats_wait(|_, _| {});
}

#[test]
fn nor_after_a_word_that_no_cell_took() {
    assert_prepared_seats_wait(|sim, owner| {
        let reply = sim.ask(owner, |tag| api::Request::Vouch { tag, accept_loss: false });
        assert!(matches!(&reply, api::Reply::Vouched { cells, .. } if cells.is_empty()), "{reply:?}");
    });
}

#[test]
fn a_folder_that_was_moved_and_confirmed_gives_birth_alone_where_it_had_prepared_a_seat() {
    let (mut sim, unborn) = wide_world(3);
    sim.run_for(secs(30));
    let (cell, parent) = (unborn[0], sim.coordinator(CellId(0)).unwrap());
    let her = sim.all_but(&[parent])[0];
    let contact = sim.contact(her);
    sim.tamper(parent, |peer| peer.lie(contact, CellId(0), Lie::Prepare(cell)));
    sim.run_for(secs(2));
    assert!(!sim.shelf(her, cell).is_empty() && holders(&sim, cell).is_empty(), "she has only prepared a seat");

    sim.crash_leaving(her, DiskFate::Kept, |_| peer::Guard { copied: true, ..Default::default() });
    sim.restart(her);
    sim.run_for(secs(30));
    for friend in sim.all_but(&[her]) {
        sim.leave(friend);
    }
    until_every_group_has(&mut sim, 1);
    sim.audit_of(her, cell);
    assert_eq!(sim.status(her).restored, None);
}

#[test]
fn the_neighbours_of_an_island_are_born_once_somebody_stays_on_it_but_not_for_a_short_visit() {
    let (mut sim, unborn) = wide_world(12);
    let (player, world) = (PeerNo(1), *sim.population().world());
    let born_around = |sim: &Sim, cell| {
        let around = rules::Direction::ALL.into_iter().filter_map(|side| rules::neighbour(&world, cell, side));
        Vec::from_iter(around.map(|it| !sim.voters(it).is_empty()))
    };
    let lonely = Vec::from_iter(unborn.into_iter().filter(|&it| !born_around(&sim, it).contains(&true)));
    let (visited, settled) = (lonely[0], lonely[lonely.len() - 1]);
    [visited, settled].into_iter().for_each(|cell| sim.travel(player, cell));
    sim.run_for(secs(16));
    assert!(!born_around(&sim, visited).contains(&true) && !born_around(&sim, settled).contains(&false));
    sim.assert_promises_kept();
}

#[test]
fn a_birth_does_not_wait_for_one_slow_founder() {
    let (mut sim, unborn) = wide_world(9);
    let busy = [CellId(0), sim.cell_of(PeerNo(1)).unwrap()].map(|cell| sim.coordinator(cell).unwrap());
    let slow = sim.all_but(&[PeerNo(1), busy[0], busy[1]])[0];
    sim.condition(slow, |disk| disk.fsync = secs(1) / 2);
    sim.send(PeerNo(1), Action::Sail { cell: unborn[0] });
    sim.within(2, "the birth", |sim| !sim.voters(unborn[0]).is_empty());
    assert!(!sim.voters(unborn[0]).contains(&slow));
    sim.within(30, "the group is whole", |sim| sim.voters(unborn[0]).len() == 9);
}
