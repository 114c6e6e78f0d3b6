//! One key on two machines. The login of the new one fences the old one, which may not have heard of it.

use std::time::Duration;

use api::{Outcome, Reply, Request};
use driftmoor_sim::{Folder, Loopback};
use rules::{Action, Event, Letter};
use stage::PeerNo;
use wire::{ActionId, CellId, Data};

use crate::telling::secs;

const FRIEND: usize = 0;
const OLD: usize = 1;
const NEW: usize = 2;

/// The friend has all the votes. The old machine plays, away from its mailbox, and the new one has only the key.
fn world() -> Loopback {
    world_with(true)
}

/// Unless the friend is always on, the key soon has a vote too.
fn world_with(is_friend_always_on: bool) -> Loopback {
    let keys = "world.start = 'founded'\npeers.online = 2\nworld.cells_per_peer = 2";
    let mut sim = driftmoor_sim::Sim::of_game(&rules::Driftmoor, keys);
    sim.run_for(secs(20));
    sim.leave(PeerNo(1));
    let first = sim.copy_to_loopback(&[PeerNo(0), PeerNo(1)]);
    let (records, chunks, guard) = Default::default();
    let new = Folder { records, chunks, guard, ..first.folder(OLD).clone() };
    let mut world = Loopback::new(first.date(), [first.folder(FRIEND).clone(), first.folder(OLD).clone(), new]);
    world.move_house(NEW);
    if is_friend_always_on {
        world.set_always_on(FRIEND);
    }
    world.start(&[FRIEND, OLD]);
    let home = home(&world);
    if world.look(OLD).unwrap().cell == home {
        world.save(OLD, Action::Sail { cell: CellId((home.0 + 1) % 4) }).unwrap();
    }
    world.look(OLD).unwrap();
    world
}

fn home(world: &Loopback) -> CellId {
    peer::genesis::home_of(&world.folder(OLD).world, world.id(OLD))
}

fn outcome(world: &Loopback, peer: usize, of: ActionId) -> Option<Outcome> {
    world.replies(peer).iter().find_map(|reply| match *reply {
        Reply::Outcome { id, outcome } if id == of => Some(outcome),
        _ => None,
    })
}

#[test]
fn the_old_machine_does_not_take_the_new_ones_event_for_the_answer_to_its_own_action() {
    for offline_ms in (0..4000).step_by(250) {
        let mut world = world();
        let id = world.look(OLD).unwrap().last_action.next();
        let write = |nonce, text: &'static str| {
            let action = Action::Write { data: Data(text.into()) };
            Request::Act { id, action, retry: false, nonce: Some(nonce), cell: None }
        };
        world.set_online(OLD, false);
        world.run_for(Duration::from_millis(offline_ms));
        world.request(OLD, write(1, "old"));
        world.start(&[NEW]);
        world.look(NEW).unwrap();
        world.request(NEW, write(2, "new"));
        world.run_for(Duration::from_millis(200));
        world.set_online(OLD, true);
        world.run_for(secs(12));
        let outcomes = [OLD, NEW].map(|peer| outcome(&world, peer, id).unwrap());
        assert!(
            matches!(outcomes, [Outcome::Unknown | Outcome::Refused { .. }, Outcome::Saved { .. }]),
            "after {offline_ms} ms: {outcomes:?}"
        );
    }
}

#[test]
fn what_the_old_machine_posts_before_it_has_heard_erases_no_letter() {
    for is_at_home in [false, true] {
        let mut world = world();
        let (to, friend) = (world.id(OLD), world.id(FRIEND));
        if is_at_home {
            world.save(OLD, Action::Sail { cell: home(&world) }).unwrap();
        }
        let mailbox = |world: &mut Loopback, peer| {
            let friends = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene.friends) } else { None };
            world.ask(peer, |tag| Request::Peek { tag, cell: None }, friends).unwrap()
        };
        assert_eq!(mailbox(&mut world, OLD), []);
        world.set_online(OLD, false);
        world.start(&[NEW]);
        world.look(NEW).unwrap();
        world.request(OLD, Request::Post { tag: 0, to, action: Action::Forget { friend }, nonce: None });
        let letter = Letter { sent: 1, text: "welcome".into(), home: None, festival: None };
        let action = Action::Letter { name: "Ann".into(), letter, nonce: None };
        let is_posted = |reply| matches!(reply, Reply::Posted { breach: None, .. }).then_some(());
        world.ask(FRIEND, |tag| Request::Post { tag, to, action: action.clone(), nonce: None }, is_posted).unwrap();
        world.kill(&[NEW]);
        world.set_online(OLD, true);
        world.run_for(secs(13));
        assert!(world.replies(OLD).iter().any(|reply| matches!(reply, Reply::Error { tag: Some(0), .. })));
        assert_eq!(mailbox(&mut world, OLD).len(), 1);
    }
}

#[test]
fn nor_does_a_post_that_was_on_its_way_when_its_line_dropped() {
    for online_ms in (0..300).step_by(10) {
        let mut world = world();
        let (to, friend) = (world.id(OLD), world.id(FRIEND));
        let mailbox = |world: &mut Loopback, peer| {
            let friends = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene.friends) } else { None };
            world.ask(peer, |tag| Request::Mailbox { tag, shown: Vec::new() }, friends).unwrap()
        };
        assert_eq!(mailbox(&mut world, OLD), []);
        world.request(OLD, Request::Post { tag: 0, to, action: Action::Forget { friend }, nonce: None });
        world.run_for(std::time::Duration::from_millis(online_ms));
        world.set_online(OLD, false);
        world.start(&[NEW]);
        world.look(NEW).unwrap();
        let letter = Letter { sent: 1, text: "welcome".into(), home: None, festival: None };
        let action = Action::Letter { name: "Ann".into(), letter, nonce: None };
        let is_posted = |reply| matches!(reply, Reply::Posted { breach: None, .. }).then_some(());
        world.ask(FRIEND, |tag| Request::Post { tag, to, action: action.clone(), nonce: None }, is_posted).unwrap();
        world.kill(&[NEW]);
        world.set_online(OLD, true);
        world.run_for(secs(13));
        assert_eq!(mailbox(&mut world, OLD).len(), 1, "after {online_ms} ms");
    }
}

/// The others have the votes. Both machines have played, and the old one plays now, in a cell whose coordinator is
/// not that of its mailbox. Returns the latter too.
fn world_of_many_hosts(peers: usize) -> (Loopback, usize) {
    let keys = format!("world.start = 'founded'\npeers.online = {peers}\nworld.cells_per_peer = 2");
    let mut sim = driftmoor_sim::Sim::of_game(&rules::Driftmoor, &keys);
    sim.run_for(secs(20));
    sim.leave(PeerNo(1));
    let first = sim.copy_to_loopback(&Vec::from_iter((0..peers as u32).map(PeerNo)));
    let mut folders = Vec::from_iter((0..peers).map(|peer| first.folder(peer).clone()));
    let (records, chunks, guard) = Default::default();
    folders.insert(NEW, Folder { records, chunks, guard, ..first.folder(OLD).clone() });
    let (mut world, hosts) = (Loopback::new(first.date(), folders), Vec::from_iter((NEW + 1..=peers).chain([FRIEND])));
    world.move_house(NEW);
    world.start(&hosts);
    world.run_for(secs(10));
    let leads = |world: &Loopback, host| {
        world.status(host).hosted.iter().any(|it| it.cell == home(world) && it.coordinator == Some(world.id(host)))
    };
    let keeper = hosts.into_iter().find(|&host| leads(&world, host)).unwrap();
    world.start(&[NEW]);
    let mut cells = (0..2 * peers as u32).map(CellId);
    while world.look(NEW).unwrap().coordinator == Some(world.id(keeper)) {
        let cell = cells.next().expect("another host coordinates a cell");
        if world.look(NEW).unwrap().cell != cell {
            world.save(NEW, Action::Sail { cell }).unwrap();
        }
    }
    world.leave(&[NEW]);
    world.run_for(secs(30));
    world.start(&[OLD]);
    world.look(OLD).unwrap();
    (world, keeper)
}

#[test]
fn nor_does_one_that_is_held_up_on_its_way_to_a_coordinator_who_never_meets_the_new_machine() {
    let mut cases = [14, 20].into_iter().flat_map(|peers| [50, 40, 60, 30, 70].map(|online_ms| (peers, online_ms)));
    let is_kept = cases.all(|(peers, online_ms)| {
        let (mut world, keeper) = world_of_many_hosts(peers);
        let (to, friend) = (world.id(OLD), world.id(keeper));
        let mailbox = |world: &mut Loopback| {
            let friends = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene.friends) } else { None };
            world.ask(OLD, |tag| Request::Mailbox { tag, shown: Vec::new() }, friends).unwrap()
        };
        assert_eq!(mailbox(&mut world), []);
        world.request(OLD, Request::Post { tag: 0, to, action: Action::Forget { friend }, nonce: None });
        world.run_for(Duration::from_millis(online_ms));
        world.delay_datagrams_of(OLD, |world| {
            world.set_online(OLD, false);
            world.block(NEW, keeper);
            world.start(&[NEW]);
            world.look(NEW).unwrap();
            world.kill(&[NEW]);
            let letter = Letter { sent: 1, text: "welcome".into(), home: None, festival: None };
            let action = Action::Letter { name: "Ann".into(), letter, nonce: None };
            let is_posted = |reply| matches!(reply, Reply::Posted { breach: None, .. }).then_some(());
            world.ask(keeper, |tag| Request::Post { tag, to, action: action.clone(), nonce: None }, is_posted).unwrap();
        });
        world.set_online(OLD, true);
        world.run_for(secs(13));
        !mailbox(&mut world).is_empty()
    });
    assert!(is_kept, "a post from before the new login has erased a letter from after it");
}

#[test]
#[should_panic(expected = "known issue 601: the post has landed after the new login")]
fn a_post_that_is_held_up_on_its_way_to_another_cell_does_not_land_after_the_new_login() {
    for online_ms in [50, 40, 60, 30, 70] {
        let (mut world, keeper) = world_of_many_hosts(14);
        let (to, friend) = (world.id(OLD), world.id(keeper));
        let post = |world: &mut Loopback, from, action: Action| {
            let is_posted = |reply| matches!(reply, Reply::Posted { .. }).then_some(());
            world.ask(from, |tag| Request::Post { tag, to, action: action.clone(), nonce: None }, is_posted).unwrap();
        };
        let has_letter = |world: &mut Loopback| {
            let friends = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene.friends) } else { None };
            !world.ask(NEW, |tag| Request::Mailbox { tag, shown: Vec::new() }, friends).unwrap().is_empty()
        };
        let letter = Letter { sent: 1, text: "welcome".into(), home: None, festival: None };
        post(&mut world, keeper, Action::Letter { name: "Ann".into(), letter, nonce: None });
        // The old machine's next post then needs no second try.
        post(&mut world, OLD, Action::Forget { friend: to });
        world.request(OLD, Request::Post { tag: 0, to, action: Action::Forget { friend }, nonce: None });
        world.run_for(Duration::from_millis(online_ms));
        let mut had_letter = false;
        world.delay_datagrams_of(OLD, |world| {
            world.set_online(OLD, false);
            world.block(NEW, keeper);
            world.start(&[NEW]);
            world.look(NEW).unwrap();
            had_letter = has_letter(world);
            world.kill(&[NEW]);
        });
        world.run_for(secs(13));
        world.start(&[NEW]);
        assert!(!had_letter || has_letter(&mut world), "known issue 601: the post has landed after the new login");
    }
}

#[test]
fn the_old_machines_goodbye_does_not_log_the_new_one_out() {
    // By the last it has heard that it is fenced.
    for online_ms in [0, 50, 100, 150, 200, 300, 400, 600, 800, 1200, 8000] {
        let mut world = world();
        let cell = world.look(OLD).unwrap().cell;
        if world.look(FRIEND).unwrap().cell != cell {
            world.save(FRIEND, Action::Sail { cell }).unwrap();
        }
        world.set_online(OLD, false);
        world.start(&[NEW]);
        world.look(NEW).unwrap();
        world.save(NEW, Action::Say { text: "I have moved".into() }).unwrap();
        let since = world.replies(FRIEND).len();
        world.set_online(OLD, true);
        world.run_for(Duration::from_millis(online_ms));
        assert!(world.status(FRIEND).hosted.iter().all(|it| it.voters.len() == 1), "the scene is not set");
        world.say_goodbye(OLD);
        world.run_for(secs(4));
        for reply in &world.replies(FRIEND)[since..] {
            let Reply::Events { events, .. } = reply else { continue };
            assert!(!events.iter().any(|it| matches!(it.event, Event::Left { .. })), "after {online_ms} ms");
        }
    }
}

#[test]
#[should_panic(expected = "known issue 433: somebody has left play")]
fn nobody_leaves_play_while_both_machines_run_and_their_key_has_a_vote() {
    for waited in 0..4 {
        let mut world = world_with(false);
        let cell = world.look(OLD).unwrap().cell;
        if world.look(FRIEND).unwrap().cell != cell {
            world.save(FRIEND, Action::Sail { cell }).unwrap();
        }
        world.run_for(secs(waited));
        world.set_online(OLD, false);
        world.start(&[NEW]);
        world.look(NEW).unwrap();
        world.save(NEW, Action::Say { text: "I have moved".into() }).unwrap();
        let since = world.replies(FRIEND).len();
        world.set_online(OLD, true);
        world.run_for(secs(8));
        world.say_goodbye(OLD);
        world.run_for(secs(4));
        for reply in &world.replies(FRIEND)[since..] {
            let Reply::Events { events, .. } = reply else { continue };
            let has_left = events.iter().any(|it| matches!(it.event, Event::Left { .. }));
            assert!(!has_left, "known issue 433: somebody has left play");
        }
    }
}
