//! Disks that stall, fill up, or come back wrong.

use api::{Reply, Request, Staleness};
use driftmoor_sim::Sim;
use peer::{Rare, stored};
use rules::Action;
use stage::Conditions;
use stage::scenario::DiskFate;
use wire::{CellId, Data};

use crate::telling::{Telling, busy_world, is_saved, secs};

const AILMENTS: [fn(&mut Conditions); 2] = [|disk| disk.fsync = secs(20), |disk| disk.disk_full = true];

fn every_cell_has_nine_voters(sim: &Sim) -> bool {
    (0..sim.population().world().cells).all(|cell| sim.voters(CellId(cell)).len() == 9)
}

#[test]
fn a_coordinator_whose_disk_stalls_or_fills_counts_as_dead_and_says_so() {
    for ailment in AILMENTS {
        let mut sim = busy_world("");
        let (player, cell, patient) = sim.guest();
        sim.condition(patient, ailment);
        sim.gets_through(8, player);
        sim.within(15, "it is replaced", |sim| !sim.voters(cell).contains(&patient) && every_cell_has_nine_voters(sim));
        assert!(sim.status(patient).disk_stalled);
        sim.gets_through(2, patient);

        sim.condition(patient, |_| ());
        sim.run_for(secs(25));
        assert!(!sim.status(patient).disk_stalled);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_coordinator_whose_disk_is_only_slow_hands_over_and_stays_a_voter() {
    let mut sim = busy_world("");
    let (_, cell, patient) = sim.guest();
    sim.condition(patient, |disk| disk.fsync = secs(1) / 2);
    sim.within(30, "another coordinates", |sim| sim.coordinator(cell).is_some_and(|other| other != patient));
    assert!(sim.voters(cell).contains(&patient));
    sim.condition(patient, |_| ());
    sim.assert_promises_kept();
}

#[test]
fn where_every_sync_takes_seconds_all_is_still_saved_and_one_election_follows_a_death() {
    for sync in [1, 2] {
        let mut sim = busy_world("");
        sim.peers().for_each(|peer| sim.condition(peer, |disk| disk.fsync = secs(sync)));
        sim.run_for(secs(30));
        let (since, journey) = (sim.now(), sim.journey());
        let (player, cell) = (journey.traveller, journey.to);
        sim.send(player, journey.crossing.clone());
        sim.within(12 * sync, "the player is across", |sim| sim.cell_of(player) == Some(cell));
        (0..5).for_each(|_| assert!(is_saved(sim.say(player, "slowly"))));
        assert_eq!(sim.elections(cell, since), 0);

        // By now the player's own peer may coordinate, so a companion comes along.
        let companion = sim.all_but(&[&sim.voters(cell)[..], &[player]].concat())[0];
        sim.send(companion, rules::Action::Sail { cell });
        sim.within(12 * sync, "the companion is across", |sim| sim.cell_of(companion) == Some(cell));
        let victim = sim.coordinator(cell).unwrap();
        let player = if victim == player { companion } else { player };
        sim.crash(victim, DiskFate::Empty);
        sim.within(10 * sync, "a successor", |sim| sim.coordinator(cell).is_some_and(|it| it != victim));
        sim.run_for(secs(10 * sync));
        assert!(is_saved(sim.say(player, "and surely")));
        assert_eq!(sim.elections(cell, since), 1);
        assert!(!sim.status(player).disk_stalled);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_cell_with_most_of_its_disks_stalled_or_full_saves_nothing_until_they_recover() {
    for ailment in AILMENTS {
        let mut sim = busy_world("");
        let (player, cell, _) = sim.guest();
        let patients = sim.majority_of(cell, &[player]);
        patients.iter().for_each(|patient| sim.condition(*patient, ailment));
        assert!(!is_saved(sim.say(player, "on four disks at most")));
        assert_eq!(sim.look(player).stale, Some(Staleness::NoMajority));

        patients.iter().for_each(|patient| sim.condition(*patient, |_| ()));
        sim.gets_through(20, player);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_lone_peer_with_a_full_disk_acknowledges_nothing_that_a_crash_would_lose() {
    let mut sim = busy_world("peers.online = 1");
    let peer = stage::PeerNo(0);
    sim.condition(peer, |disk| disk.disk_full = true);
    assert!(!is_saved(sim.say(peer, "nowhere to put this")));
    sim.condition(peer, |_| ());
    sim.gets_through(5, peer);

    sim.condition(peer, |disk| disk.disk_full = true);
    sim.run_for(secs(2));
    sim.crash(peer, DiskFate::UnsyncedLost);
    sim.condition(peer, |_| ());
    sim.restart(peer);
    sim.gets_through(5, peer);
    sim.assert_promises_kept();
}

#[test]
fn a_coordinator_that_comes_straight_back_with_a_wrong_disk_is_put_right() {
    for fate in [DiskFate::Old, DiskFate::Empty, DiskFate::Corrupt] {
        let mut sim = busy_world("peers.online = 9");
        let (player, cell, victim) = sim.guest();
        let crashed = sim.now();
        sim.crash(victim, fate);
        sim.restart(victim);
        sim.gets_through(6, player);
        sim.gets_through(10, victim);

        let world = *sim.population().world();
        let before = sim.look(player).version;
        sim.within(30, "it holds the cell again", |sim| {
            let current =
                stage::judging::audit(&world, &sim.shelf(victim, cell)).is_some_and(|(_, it)| it.version >= before);
            current && every_cell_has_nine_voters(sim)
        });
        assert!(fate != DiskFate::Old || sim.has_taken(Rare::OldDiskRefuted, crashed));
        sim.assert_promises_kept();
    }
}

#[test]
fn an_old_disk_does_not_give_the_small_side_of_a_partition_a_second_history() {
    let mut sim = busy_world("peers.online = 9");
    let (exile, cell, coordinator) = sim.guest();
    let mut big_side = sim.all_but(&[exile, coordinator])[..5].to_vec();
    let cut = sim.partition(&big_side, stage::scenario::Direction::Both);

    let (saver, defector) = (big_side[0], big_side.pop().unwrap());
    sim.within(10, "a new coordinator", |sim| sim.coordinator(cell).is_some_and(|it| it != coordinator));
    sim.run_for(std::time::Duration::from_millis(200));
    sim.crash(defector, DiskFate::Old);
    sim.mend(cut);
    let cut = sim.partition(&big_side, stage::scenario::Direction::Both);
    sim.restart(defector);

    sim.run_for(secs(10));
    assert!(!is_saved(sim.say(exile, "a second history")));
    assert!(sim.status(defector).hosted.iter().all(|hosted| hosted.role == api::Role::Unconfirmed));
    sim.mend(cut);
    [exile, saver, defector].into_iter().for_each(|player| sim.gets_through(20, player));
    sim.assert_promises_kept();
}

#[test]
fn a_bare_majority_with_a_rebooted_member_resumes_on_its_owners_word() {
    let mut sim = busy_world("peers.online = 9");
    let (player, cell, rebooted) = sim.guest();
    let absent = sim.all_but(&[player, rebooted])[..4].to_vec();
    absent.iter().chain([&rebooted]).for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    sim.restart(rebooted);
    sim.run_for(secs(20));
    assert!(!is_saved(sim.say(player, "five voters, and one of them in doubt")));

    let reply = sim.ask(rebooted, |tag| Request::Vouch { tag, accept_loss: false });
    assert!(matches!(&reply, Reply::Vouched { cells, .. } if cells.contains(&cell)), "{reply:?}");
    sim.gets_through(6, player);
    absent.iter().for_each(|peer| sim.restart(*peer));
    absent.iter().for_each(|peer| sim.gets_through(10, *peer));
    sim.assert_promises_kept();
}

#[test]
fn a_damaged_page_that_no_checkpoint_names_yet_is_found_and_mended() {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 1\nworld.cells_per_peer = 1");
    let (peer, cell) = (stage::PeerNo(0), CellId(0));
    let unnamed = (0..40).find_map(|number| {
        sim.saves(peer, Action::Write { data: Data(vec![number; 16_000].into()) });
        sim.run_for(secs(1) / 10);
        let named = stored::chunks(&sim.shelf(peer, cell)).unwrap();
        sim.audit_of(peer, cell).ledger.pages.into_iter().find(|page| !named.contains(page))
    });
    let page = unnamed.expect("some page is sealed between checkpoints");
    sim.damage(peer, page.hash);
    sim.run_for(secs(10));

    assert!(!stored::chunks(&sim.shelf(peer, cell)).unwrap().contains(&page));
    assert!(sim.is_whole(peer, page.hash));
    sim.assert_promises_kept();
}
