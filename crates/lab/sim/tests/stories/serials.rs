//! A lone voter's whole disk goes back, and only somebody who hosts nothing knows better.

use std::time::Duration;

use api::{Reply, Request, Restored, Role};
use driftmoor_sim::{Folder, Loopback, Page};
use peer::Limits;
use rules::Action;
use wire::{CellId, Identity, World};

use crate::doors::{folder, invited, say};
use crate::telling::secs;

const ADA: usize = 0;

/// Ada is a door, and the only voter.
fn world(cells: u32) -> Loopback {
    let world = World { admission: wire::Admission::Relaxed, sandbox: true, ..World::new([1; 32], 1, cells) };
    let world = world.founded_by(Identity::from_secret([0; 32]).id());
    let mut world = Loopback::new(secs(1_800_000_000), [folder(ADA, ADA, world, None)]);
    world.make_door(ADA);
    world.found(ADA);
    world.run_for(secs(5));
    world
}

/// He has no room for any replica.
fn start_bo(world: &mut Loopback, bo: usize) {
    world.start(&[bo]);
    world.limit(bo, Limits { disk: Some(1), upload_kbit: None });
}

fn with_bo(cells: u32, has_udp: bool) -> (Loopback, usize) {
    let mut world = world(cells);
    let bo = invited(&mut world);
    world.set_udp(bo, has_udp);
    start_bo(&mut world, bo);
    world.run_for(secs(15));
    assert_eq!(world.status(bo).hosted, []);
    (world, bo)
}

/// Returns Ada's disk from just before.
fn saves_after_a_snapshot(world: &mut Loopback, player: usize) -> Folder {
    world.save(player, say("before")).unwrap();
    let snapshot = world.folder(ADA).clone();
    world.save(player, say("after")).unwrap();
    snapshot
}

fn has_opened(world: &Loopback) -> bool {
    world.status(ADA).hosted.iter().any(|it| it.role != Role::Unconfirmed)
}

#[track_caller]
fn assert_stays_closed(world: &mut Loopback) {
    for _ in 0..200 {
        assert!(!has_opened(world), "the old disk has opened");
        world.run_for(secs(1) / 10);
    }
    assert_eq!(world.status(ADA).restored, Some(Restored::Contested));
}

fn vouch(world: &mut Loopback) -> Vec<CellId> {
    let cells = |reply| if let Reply::Vouched { cells, .. } = reply { Some(cells) } else { None };
    world.ask(ADA, |tag| Request::Vouch { tag, accept_loss: false }, cells).unwrap()
}

#[test]
fn a_friend_who_has_quit_or_lost_power_since_still_stops_it() {
    for has_quit in [true, false] {
        let (mut world, bo) = with_bo(4, true);
        let snapshot = saves_after_a_snapshot(&mut world, bo);
        world.roll_back(ADA, snapshot);
        if has_quit {
            world.leave(&[bo]);
        } else {
            world.run_for(secs(5) / 4);
            world.cut_the_power(&[bo]);
        }
        start_bo(&mut world, bo);
        world.start(&[ADA]);
        assert_stays_closed(&mut world);
    }
}

#[test]
fn so_does_one_who_has_seen_hundreds_of_islands() {
    let (mut world, bo) = with_bo(400, true);
    let audit = |world: &mut Loopback, cell| {
        let is_audit = |reply| matches!(reply, Reply::Audit { .. }).then_some(());
        world.ask(bo, |tag| Request::Audit { tag, cell: CellId(cell) }, is_audit).unwrap();
    };
    for cell in 0..400 {
        world.save(bo, Action::Sail { cell: CellId(cell) }).ok();
        world.run_for(secs(1) / 2);
    }
    assert_eq!(world.look(bo).unwrap().cell, CellId(399));
    let snapshot = saves_after_a_snapshot(&mut world, bo);
    for cell in 0..300 {
        audit(&mut world, cell);
        world.run_for(secs(1) / 10);
    }
    world.roll_back(ADA, snapshot);
    world.start(&[ADA]);
    assert_stays_closed(&mut world);
}

#[test]
fn so_does_one_without_udp_whenever_his_next_call_falls() {
    for away in (200_000..214_000).step_by(1_500) {
        let (mut world, bo) = with_bo(4, false);
        let snapshot = saves_after_a_snapshot(&mut world, bo);
        world.roll_back(ADA, snapshot);
        world.run_for(Duration::from_millis(away));
        world.start(&[ADA]);
        assert_stays_closed(&mut world);
    }
}

#[test]
fn so_does_a_page_that_calls_while_the_door_waits() {
    for after in [0, 2, 4] {
        let mut world = world(4);
        let di = invited(&mut world);
        world.visit(di, Page { door: ADA, ..Page::default() });
        let snapshot = saves_after_a_snapshot(&mut world, di);
        world.roll_back(ADA, snapshot);
        world.kill(&[di]);
        world.start(&[ADA]);
        world.run_for(secs(after));
        world.start(&[di]);
        assert_stays_closed(&mut world);
    }
}

#[test]
fn a_friend_who_comes_only_after_it_has_opened_closes_it_again() {
    let (mut world, bo) = with_bo(4, true);
    let snapshot = saves_after_a_snapshot(&mut world, bo);
    world.leave(&[bo]);
    world.roll_back(ADA, snapshot);
    world.start(&[ADA]);
    world.run_for(secs(60));
    assert!(has_opened(&world), "nobody was in reach");
    start_bo(&mut world, bo);
    world.run_for(secs(2));
    assert_stays_closed(&mut world);
}

#[test]
fn no_word_opens_it_once_that_friend_has_gone_and_the_newest_disk_can_still_be_put_back() {
    let (mut world, bo) = with_bo(4, true);
    let snapshot = saves_after_a_snapshot(&mut world, bo);
    let newest = world.folder(ADA).clone();
    world.roll_back(ADA, snapshot);
    world.start(&[ADA]);
    while world.status(ADA).restored.is_none() {
        world.run_for(Duration::from_millis(1));
    }
    world.set_online(bo, false);
    world.run_for(secs(8));
    assert_eq!(vouch(&mut world), []);
    assert_stays_closed(&mut world);

    world.set_online(bo, true);
    world.roll_back(ADA, newest);
    world.start(&[ADA]);
    world.run_for(secs(10));
    world.save(bo, say("as before")).unwrap();
}

#[test]
fn a_sound_disk_opens_after_each_of_many_power_cuts_in_mid_play() {
    let (mut world, bo) = with_bo(4, true);
    for round in 0..30 {
        world.request(
            bo,
            Request::Act {
                id: wire::ActionId(1000 * (round + 1)),
                action: say("just now"),
                retry: false,
                nonce: None,
                cell: None,
            },
        );
        world.run_for(Duration::from_micros(300 * round));
        world.cut_the_power(&[ADA]);
        world.start(&[ADA]);
        world.run_for(secs(10));
        assert!(has_opened(&world) && world.status(ADA).restored.is_none(), "in round {round}");
    }
}
