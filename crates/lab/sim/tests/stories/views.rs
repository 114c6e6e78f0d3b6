//! What a client is shown is true however often it asks, and however it comes back.

use std::time::Duration;

use api::{Outcome, Position, Reply, Request, Wait};
use driftmoor_sim::{Sim, Verdict};
use rules::{Action, Letter};
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{ActionId, CellId, Version};

use crate::requests::{PLAYER, look, outcomes, restart, tell, world};
use crate::telling::{Telling, is_saved, secs};

fn keep_looking(sim: &mut Sim, player: PeerNo, every: Duration, seconds: u64) {
    let end = sim.now() + secs(seconds);
    while sim.now() < end {
        sim.request(player, Request::Look { tag: 1 << 20 });
        sim.run_for(every);
    }
}

fn subscribe(resume: Option<Position>, seen: Option<Position>) -> Request {
    Request::Subscribe { resume, seen: Vec::from_iter(seen) }
}

fn peeked(replies: Vec<Reply>) -> Option<api::Scene> {
    replies.into_iter().find_map(|reply| if let Reply::Peek { scene, .. } = reply { Some(*scene) } else { None })
}

#[test]
fn a_client_that_looks_faster_than_the_cell_answers_does_not_keep_its_player_stale() {
    let mut sim = Sim::story("peers.online = 5");
    let (player, ..) = sim.guest();
    let cut = sim.partition(&[player], Direction::Both);
    sim.run_for(secs(5));
    sim.mend(cut);
    keep_looking(&mut sim, player, Duration::from_millis(20), 8);
    let lately = Duration::from_millis(500);
    let since = sim.now();
    keep_looking(&mut sim, player, lately / 25, 1);
    assert!(sim.was_told(player, since, |reply| matches!(reply, Reply::Look { scene, .. } if scene.stale.is_none())));
}

#[test]
fn a_client_that_keeps_looking_does_not_hide_a_crossing_that_its_peer_missed() {
    let mut sim = Sim::story("peers.online = 5\nworld.cells_per_peer = 2");
    let (player, world) = (PeerNo(0), *sim.population().world());
    let home = peer::genesis::home_of(&world, sim.id(player));
    let mut abroad = (0..world.cells).map(CellId).filter(|cell| *cell != home);
    let left = abroad.find(|cell| sim.coordinator(*cell).is_some_and(|it| it != player)).unwrap();
    let reached = abroad.find(|cell| sim.coordinator(*cell).is_some_and(|it| it != player)).unwrap();
    if sim.cell_of(player) != Some(left) {
        sim.travel(player, left);
    }
    sim.run_for(secs(3));
    sim.intercept(move |_, _, to, _| if to == player { Verdict::Drop } else { Verdict::Pass });
    sim.send(player, Action::Sail { cell: reached });
    keep_looking(&mut sim, player, secs(1) / 2, 15);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    keep_looking(&mut sim, player, secs(1) / 2, 15);
    assert_eq!(sim.cell_of(player), Some(reached));
}

#[test]
fn a_goodbye_does_not_unmark_a_stale_view() {
    let mut sim = Sim::story("");
    let (player, cell, _) = sim.guest();
    sim.majority_of(cell, &[player]).iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    sim.run_for(secs(6));
    let since = sim.now();
    sim.leave(player);
    sim.run_for(secs(3));
    assert!(!sim.was_told(player, since, |reply| matches!(reply, Reply::Stale { why: None, .. })));
}

#[test]
fn a_client_that_resumes_from_its_own_departure_is_given_a_view() {
    let mut sim = world();
    let home = look(&mut sim).cell;
    let sail = |id, cell| [Request::act(ActionId(id), Action::Sail { cell }, false)];
    // So that the way is known, and the journey is short.
    for (id, cell) in [(1, CellId((home.0 + 1) % 5)), (2, home)] {
        assert!(is_saved(outcomes(&mut sim, 5, sail(id, cell))[0]));
    }
    let Outcome::Saved { cell, version } = outcomes(&mut sim, 1, sail(3, CellId((home.0 + 1) % 5)))[0] else {
        panic!()
    };
    assert!(is_saved(outcomes(&mut sim, 1, sail(4, home))[0]));
    let replies = tell(&mut sim, 1, [subscribe(Some(Position { cell, version }), None)]);
    assert!(matches!(replies[0], Reply::View { .. }), "{replies:?}");
}

#[test]
fn a_client_that_has_seen_more_than_the_cell_has_is_told_so_and_is_never_resumed() {
    let mut sim = world();
    let scene = look(&mut sim);
    let ahead = Some(Position { cell: scene.cell, version: Version(scene.version.0 + 2) });
    let replies = tell(&mut sim, 3, [subscribe(ahead, None)]);
    assert!(replies.contains(&Reply::Waiting { why: Wait::SetBack }), "{replies:?}");
    let replies =
        tell(&mut sim, 3, (1..4).map(|id| Request::act(ActionId(id), Action::Say { text: "on".into() }, false)));
    assert!(replies.iter().any(|reply| matches!(reply, Reply::View { .. })), "{replies:?}");
    assert!(!replies.iter().any(|reply| matches!(reply, Reply::Resumed { .. })));
}

#[test]
fn a_client_that_resumes_is_told_why_its_player_is_out_of_play() {
    // Among more, one voter's word would not fence the player.
    let mut sim = Sim::story("peers.online = 4");
    let (player, cell, coordinator) = sim.guest();
    let (contact, resume) = (sim.contact(player), Some(sim.sight(player).unwrap().position));
    sim.tamper(coordinator, |peer| peer.lie(contact, cell, peer::hostile::Lie::Fenced));
    sim.run_for(secs(3));
    let since = sim.now();
    sim.request(player, subscribe(resume, None));
    sim.run_for(secs(3));
    assert!(sim.was_told(player, since, |reply| *reply == Reply::Waiting { why: Wait::PlayingElsewhere }));
}

#[test]
fn a_look_after_a_power_cut_shows_no_less_than_the_last_one_before_it() {
    let mut sim = world();
    for id in 1..4 {
        sim.tell(PLAYER, Request::act(ActionId(id), Action::Say { text: "hello".into() }, false).encode());
    }
    sim.run_for(secs(1) / 2);
    sim.tell(PLAYER, Request::Look { tag: 1 }.encode());
    let mut before = None;
    sim.within(2, "the look is answered", |sim| {
        let version = |reply| if let protocol::Reply::Look { scene, .. } = reply { Some(scene) } else { None };
        before =
            sim.take_replies(PLAYER).into_iter().find_map(version).map(|scene: Box<protocol::Scene>| scene.version);
        before.is_some()
    });
    sim.all_but(&[]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    sim.restart(PLAYER);
    sim.run_for(secs(1));
    assert!(Some(look(&mut sim).version) >= before);
}

#[test]
fn nor_does_one_after_a_full_disk_and_a_crash() {
    let mut sim = world();
    let mut shown = look(&mut sim).version;
    sim.condition(PLAYER, |disk| disk.disk_full = true);
    for id in 1..4 {
        sim.tell(PLAYER, Request::act(ActionId(id), Action::Say { text: "hello".into() }, false).encode());
    }
    sim.run_for(secs(10));
    let answers = tell(&mut sim, 6, [Request::Look { tag: 1 }]);
    match answers.iter().find(|reply| matches!(reply, Reply::Look { .. } | Reply::Error { .. })) {
        Some(Reply::Look { scene, .. }) => shown = scene.version,
        other => assert!(matches!(other, Some(Reply::Error { message, .. }) if message.contains("disk")), "{other:?}"),
    }
    sim.all_but(&[]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    sim.condition(PLAYER, |_| ());
    sim.restart(PLAYER);
    sim.run_for(secs(1));
    assert!(look(&mut sim).version >= shown);
}

/// Its subscription is still at an earlier version, and so is all that the client says it has seen.
#[test]
fn nor_does_a_subscribers_stale_look() {
    let (mut sim, friend) = (world(), PeerNo(4));
    let api::Scene { cell, version, .. } = look(&mut sim);
    let look_again = |sim: &mut Sim| {
        tell(sim, 0, [subscribe(Some(Position { cell, version }), None), Request::Look { tag: 1 }]);
        let mut shown = None;
        let _ = sim.run_until(secs(12), |sim| {
            let version = |reply| if let Reply::Look { scene, .. } = reply { Some(scene.version) } else { None };
            shown = tell(sim, 0, []).into_iter().find_map(version);
            shown.is_some()
        });
        shown
    };
    sim.crash(PLAYER, DiskFate::Kept);
    for (id, action) in [(1, Action::Sail { cell }), (2, Action::Say { text: "hello".into() })] {
        sim.tell(friend, Request::act(ActionId(id), action, false).encode());
        sim.run_for(secs(3));
    }
    sim.all_but(&[friend, PLAYER]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(10));
    sim.restart(PLAYER);
    let before = (0..4).find_map(|_| look_again(&mut sim).filter(|it| *it > version)).expect("the friend shows more");
    sim.crash(friend, DiskFate::Kept);
    restart(&mut sim);
    assert!(look_again(&mut sim).is_none_or(|after| after >= before));
}

#[test]
fn what_is_remembered_at_a_goodbye_is_the_cell_as_it_was_at_one_version() {
    let (mut sim, friend) = (world(), PeerNo(4));
    let cell = look(&mut sim).cell;
    sim.tell(friend, Request::act(ActionId(1), Action::Sail { cell }, false).encode());
    sim.run_for(secs(3));
    tell(&mut sim, 1, [subscribe(None, None)]);
    let (before, (hold, held)) = (look(&mut sim), std::sync::mpsc::channel());
    let say = |sim: &mut Sim, id| {
        sim.tell(friend, Request::act(ActionId(id), Action::Say { text: "hello".into() }, false).encode());
        sim.run_for(secs(1) / 2);
    };
    say(&mut sim, 2);
    sim.intercept(move |_, from, to, packet| match to {
        PLAYER => hold.send((from, packet.clone())).map_or(Verdict::Pass, |()| Verdict::Drop),
        _ => Verdict::Pass,
    });
    say(&mut sim, 3);
    sim.terminate_after(PLAYER, held.try_iter().collect());
    sim.all_but(&[PLAYER]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(1));
    sim.crash(PLAYER, DiskFate::UnsyncedLost);
    sim.restart(PLAYER);
    sim.run_for(secs(1));
    let after = look(&mut sim);
    assert_eq!((after.version.0 - before.version.0, after.view.chat.len()), (2, 2));
}

#[test]
fn a_peek_shows_no_less_than_the_events_that_came_before_it() {
    let mut sim = Sim::story("peers.online = 9\nworld.cells_per_peer = 0.2");
    for player in sim.all_but(&[]) {
        let id = sim.send(player, Action::Say { text: "hello".into() });
        sim.within(2, "it is saved", |sim| sim.outcome(player, id).is_some());
        let Position { cell, version } = sim.sight(player).unwrap().position;
        let Reply::Peek { scene, .. } = sim.ask(player, |tag| Request::Peek { tag, cell: Some(cell) }) else {
            panic!()
        };
        assert!(scene.version >= version, "{player} was shown {} after {version}", scene.version);
    }
}

#[test]
fn a_mailbox_that_has_shown_a_letter_is_never_shown_without_it_even_after_a_restart() {
    // One of them is asked before the player's own replica.
    [0, 1, 2, 4].map(PeerNo).into_iter().for_each(read_beside);
}

fn read_beside(laggard: PeerNo) {
    let mut sim = world();
    let (to, peek) = (sim.id(PLAYER), || [Request::Peek { tag: 1, cell: None }]);
    let cut = sim.partition(&[laggard, PLAYER], Direction::Both);
    sim.run_for(secs(5));
    let letter = Letter { sent: 1, text: "hello".into(), home: None, festival: None };
    let action = Action::Letter { name: "Ada".into(), letter, nonce: None };
    sim.tell(sim.all_but(&[laggard, PLAYER])[0], Request::Post { tag: 1, nonce: None, to, action }.encode());
    sim.run_for(secs(5));
    sim.mend(cut);
    let cut = sim.partition(&[laggard], Direction::Both);
    sim.run_for(secs(5));
    assert_eq!(peeked(tell(&mut sim, 5, peek())).unwrap().friends.len(), 1);

    sim.mend(cut);
    sim.partition(&[laggard, PLAYER], Direction::Both);
    for _ in 0..2 {
        assert!(peeked(tell(&mut sim, 13, peek())).is_none_or(|scene| scene.friends.len() == 1));
        restart(&mut sim);
    }
}

/// Nobody stands in the mailbox's cell, so its version does not move. And the reader has no replica of it to ask.
#[test]
fn nor_when_only_a_host_that_missed_the_letter_is_in_reach() {
    let mut sim = Sim::story("peers.online = 20\nworld.cells_per_peer = 2");
    let (world, all) = (*sim.population().world(), sim.all_but(&[]));
    let mailboxes = Vec::from_iter(all.iter().map(|&it| (it, peer::genesis::home_of(&world, sim.id(it)))));
    let is_remote = |&(reader, home): &(PeerNo, CellId)| {
        !sim.voters(home).contains(&reader) && all.iter().all(|&it| sim.cell_of(it) != Some(home))
    };
    let (reader, home) = mailboxes.into_iter().find(is_remote).unwrap();
    let laggard = sim.voters(home).into_iter().find(|&it| Some(it) != sim.coordinator(home)).unwrap();
    let writer = sim.all_but(&[reader, laggard])[0];
    let letters = |sim: &mut Sim| match sim.ask(reader, |tag| Request::Peek { tag, cell: None }) {
        Reply::Peek { scene, .. } => Some(scene.friends.len()),
        _ => None,
    };
    assert_eq!(letters(&mut sim), Some(0));
    sim.run_for(secs(3));

    let cut = sim.partition(&[laggard], Direction::Both);
    let letter = Letter { sent: 1, text: "hello".into(), home: None, festival: None };
    let (to, action) = (sim.id(reader), Action::Letter { name: "Ada".into(), letter, nonce: None });
    sim.ask(writer, |tag| Request::Post { tag, to, action, nonce: None });
    assert_eq!(letters(&mut sim), Some(1));
    sim.mend(cut);
    sim.partition(&[laggard, reader], Direction::Both);
    assert_eq!(letters(&mut sim), None);
}

fn write(sim: &mut Sim, writer: PeerNo, text: &str) {
    let letter = Letter { sent: 1, text: text.into(), home: None, festival: None };
    let (to, action) = (sim.id(PLAYER), Action::Letter { name: "Ada".into(), letter, nonce: None });
    sim.tell(writer, Request::Post { tag: 1, to, action, nonce: None }.encode());
    until_posted(sim, writer);
}

fn until_posted(sim: &mut Sim, writer: PeerNo) {
    let is_posted = |reply: &protocol::Reply| matches!(reply, protocol::Reply::Posted { breach: None, .. });
    sim.within(12, "it is posted", |sim| sim.take_replies(writer).iter().any(is_posted));
}

/// How many friends the first answer shows, if it comes within so many seconds.
fn friends(sim: &mut Sim, seconds: u64) -> Option<usize> {
    sim.tell(PLAYER, Request::Peek { tag: 1, cell: None }.encode());
    let mut scene = None;
    let _ = sim.run_until(secs(seconds), |sim| {
        scene = peeked(tell(sim, 0, []));
        scene.is_some()
    });
    scene.map(|scene| scene.friends.len())
}

#[test]
fn a_forget_is_applied_once_however_many_copies_of_it_come() {
    for has_nonce in [false, true] {
        let mut sim = world();
        let (to, friend) = (sim.id(PLAYER), sim.id(PeerNo(1)));
        let forget = || Request::Post { tag: 1, to, action: Action::Forget { friend }, nonce: has_nonce.then_some(7) };
        // The peer sends it again each second, and a client that has a nonce does so later still.
        sim.condition(PLAYER, |line| line.delay = Duration::from_millis(if has_nonce { 0 } else { 400 }));
        sim.run_for(secs(20));
        friends(&mut sim, 12);
        sim.tell(PLAYER, forget().encode());
        until_posted(&mut sim, PLAYER);
        write(&mut sim, PeerNo(1), "afterwards");
        tell(&mut sim, 10, has_nonce.then(forget));
        assert_eq!(friends(&mut sim, 12), Some(1), "with a nonce: {has_nonce}");
    }
}

#[test]
fn a_mailbox_shows_a_letter_as_soon_as_it_is_confirmed() {
    read_at_once(9, false);
    read_at_once(16, true);
}

fn read_at_once(peers: u32, do_coordinators_change: bool) {
    let mut sim = Sim::story(&format!("peers.online = {peers}\nworld.cells_per_peer = 5"));
    for (reader, has_changed) in sim.all_but(&[]).into_iter().zip([false, true].into_iter().cycle()) {
        let (to, writer) = (sim.id(reader), sim.all_but(&[reader])[0]);
        if do_coordinators_change {
            let Reply::Peek { scene, .. } = sim.ask(reader, |tag| Request::Peek { tag, cell: None }) else { panic!() };
            // The reader is left with a route to the mailbox's former coordinator.
            if let Some(former) = sim.coordinator(scene.cell).filter(|&it| has_changed && it != reader) {
                sim.leave(former);
                sim.restart(former);
                sim.run_for(secs(8));
            }
        }
        let letter = Letter { sent: 1, text: "hello".into(), home: None, festival: None };
        let action = Action::Letter { name: "Ada".into(), letter, nonce: None };
        let posted = sim.ask(writer, |tag| Request::Post { tag, to, action, nonce: None });
        assert!(matches!(posted, Reply::Posted { breach: None, .. }));
        let Reply::Peek { scene, .. } = sim.ask(reader, |tag| Request::Peek { tag, cell: None }) else { panic!() };
        assert_eq!(scene.friends.len(), 1, "at {reader}");
    }
}

#[test]
fn a_subscribers_mailbox_does_not_go_back_across_a_crash() {
    let mut sim = world();
    tell(&mut sim, 3, [subscribe(None, None)]);
    write(&mut sim, PeerNo(1), "hello");
    sim.within(5, "the letter is shown", |sim| friends(sim, 5) == Some(1));
    sim.all_but(&[]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(PLAYER);
    tell(&mut sim, 1, [subscribe(None, None)]);
    assert_ne!(friends(&mut sim, 13), Some(0));
}

#[test]
fn an_election_after_a_crash_does_not_take_a_mailbox_back() {
    let mut sim = world();
    sim.all_but(&[]).into_iter().for_each(|peer| sim.condition(peer, |line| line.delay = Duration::from_millis(100)));
    write(&mut sim, PeerNo(1), "hello");
    sim.within(5, "the letter is shown", |sim| friends(sim, 5) == Some(1));
    sim.all_but(&[]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    [PLAYER, PeerNo(0)].into_iter().for_each(|peer| sim.restart(peer));
    for step in 0..150 {
        if step == 55 {
            sim.restart(PeerNo(1));
        }
        sim.run_for(secs(1) / 5);
        for reply in tell(&mut sim, 0, [Request::Peek { tag: step, cell: None }]) {
            assert!(!matches!(reply, Reply::Peek { scene, .. } if scene.friends.is_empty()), "at step {step}");
        }
    }
}

#[test]
fn a_peek_shows_no_less_than_the_audit_before_it() {
    audit_and_peek(Sim::story("peers.online = 9\nworld.cells_per_peer = 0.2"));
}

fn audit_and_peek(mut sim: Sim) {
    for player in sim.all_but(&[]) {
        let talker = sim.all_but(&[player]).into_iter().find(|&it| sim.cell_of(it) != sim.cell_of(player)).unwrap();
        let cell = sim.cell_of(talker).unwrap();
        sim.ask(player, |tag| Request::Audit { tag, cell });
        sim.send(talker, Action::Say { text: "hello".into() });
        let Reply::Audit { audit, .. } = sim.ask(player, |tag| Request::Audit { tag, cell }) else { panic!() };
        let Reply::Peek { scene, .. } = sim.ask(player, |tag| Request::Peek { tag, cell: Some(cell) }) else {
            panic!()
        };
        assert!(scene.version >= audit.version, "{player} was shown {} after {}", scene.version, audit.version);
    }
}
