//! What a client is shown only ever goes forward, and only one login plays an avatar.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{Outcome, Position, Refusal, Reply, Request, Staleness, Wait};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::Lie;
use peer::{Boot, ClientId, Effect, Input, Origin, Peer};
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{ActionId, Invite, Map, Planted};

use crate::telling::{Tape, Telling, busy_world, is_saved, secs};

/// Checks the player's whole transcript, beside the judge: no view is older than one before, and events have no gap.
fn assert_only_forward(sim: &Sim, player: PeerNo) {
    let mut seen = Map::default();
    for (at, reply) in &sim.transcript(player).replies {
        match reply {
            Reply::View { scene } => {
                assert!(seen.insert(scene.cell, scene.version) <= Some(scene.version), "at {at:?}")
            }
            Reply::Resumed { cell, version, .. } => assert_eq!(seen[cell], *version, "at {at:?}"),
            Reply::Events { cell, events, .. } => {
                for event in events.iter() {
                    assert_eq!(seen.insert(*cell, event.version).map(|it| it.next()), Some(event.version), "at {at:?}");
                }
            }
            _ => {}
        }
    }
}

fn position(sim: &Sim, player: PeerNo) -> Position {
    sim.sight(player).unwrap().position
}

#[test]
fn an_impatient_client_does_not_keep_its_peer_from_asking_the_avatars_home() {
    let mut sim = Sim::story("peers.online = 5\nworld.cells_per_peer = 2");
    let (player, world) = (PeerNo(0), *sim.population().world());
    let home = peer::genesis::home_of(&world, sim.id(player));
    let [left, reached] = [1, 2].map(|further| wire::CellId((home.0 + further) % world.cells));
    if sim.cell_of(player) != Some(left) {
        sim.travel(player, left);
    }
    sim.run_for(secs(10));
    sim.back_up(player);
    sim.travel(player, reached);
    // Once the home knows where the avatar went, the cell that it left forgets.
    sim.run_for(secs(10));
    sim.crash(player, DiskFate::Old);
    sim.restart(player);
    for _ in 0..10 {
        sim.request(player, Request::Subscribe { resume: None, seen: Vec::new() });
        sim.run_for(secs(1) / 2);
    }
    assert!(sim.is_in_play(player) && sim.cell_of(player) == Some(reached));
}

#[test]
fn a_client_goes_forward_through_failovers_crossings_reconnections_and_its_own_peers_restarts() {
    let mut sim = busy_world("peers.online = 16");
    let (player, home, _) = sim.guest();
    let abroad = wire::CellId((home.0 + 1) % sim.population().world().cells);
    for fate in [DiskFate::Kept, DiskFate::UnsyncedLost, DiskFate::Old, DiskFate::Empty] {
        let coordinator = sim.coordinator(home).unwrap();
        sim.crash(coordinator, DiskFate::UnsyncedLost);
        sim.run_for(secs(1));
        sim.restart(coordinator);
        sim.gets_through(8, player);

        sim.travel(player, abroad);
        sim.request(player, Request::Subscribe { resume: Some(position(&sim, player)), seen: Vec::new() });
        sim.gets_through(2, player);
        sim.travel(player, home);

        sim.crash(player, fate);
        sim.restart(player);
        sim.gets_through(10, player);
        assert_eq!(sim.cell_of(player), Some(home));
        sim.run_for(secs(10));
    }
    assert_only_forward(&sim, player);
    sim.assert_promises_kept();
}

#[test]
fn a_client_that_comes_back_among_laggards_is_not_shown_their_older_state() {
    let mut sim = busy_world("peers.online = 9");
    let (player, cell, coordinator) = sim.guest();
    let laggards = sim.all_but(&[player, coordinator])[..3].to_vec();
    sim.back_up(player);
    let cut = sim.partition(&laggards, Direction::Both);
    sim.gets_through(3, player);
    sim.gets_through(3, player);

    // With its old disk the player's own peer lags too, and remembers nothing of what it has shown.
    sim.crash(player, DiskFate::Old);
    let seen = position(&sim, player);
    sim.mend(cut);
    let cut = sim.partition(&[laggards, vec![player]].concat(), Direction::Both);
    let restarted = sim.now();
    sim.restart(player);
    sim.run_for(secs(20));
    assert_eq!(position(&sim, player), seen);
    assert!(sim.was_told(player, restarted, |reply| matches!(reply, Reply::Stale { why: Some(_), .. })));
    if let Reply::Look { scene, .. } = sim.ask(player, |tag| Request::Look { tag }) {
        assert!(
            scene.stale.is_some() && scene.version >= seen.version,
            "shown {} after {}",
            scene.version,
            seen.version
        );
    }

    sim.mend(cut);
    sim.gets_through(20, player);
    assert_eq!(sim.cell_of(player), Some(cell));
    assert_only_forward(&sim, player);
    sim.assert_promises_kept();
}

#[test]
fn a_stale_read_is_marked_and_no_older_than_what_was_seen() {
    let mut sim = busy_world("");
    let (player, cell, _) = sim.guest();
    let Outcome::Saved { version, .. } = sim.say(player, "last words") else { panic!("the cell works") };
    let hosts = sim.majority_of(cell, &[player]);
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    assert!(sim.look(player).stale.is_some());
    sim.run_for(secs(5));
    let scene = sim.look(player);
    assert!(scene.stale == Some(Staleness::NoMajority) && scene.version >= version);
    assert_eq!(sim.say(player, "too late"), Outcome::Refused { why: Refusal::NoMajority });

    hosts.iter().for_each(|host| sim.restart(*host));
    sim.gets_through(8, player);
    assert_eq!(sim.look(player).stale, None);
    assert_only_forward(&sim, player);
    sim.assert_promises_kept();
}

#[test]
fn a_client_that_was_away_during_a_round_trip_is_given_a_view_and_not_the_events_between() {
    let mut sim = Sim::story("peers.online = 1\nworld.cells_per_peer = 4");
    let player = PeerNo(0);
    let away = position(&sim, player);
    sim.travel(player, wire::CellId((away.cell.0 + 1) % 4));
    sim.saves(player, Action::Gather { node: None });
    sim.travel(player, away.cell);

    // This cell's events cannot tell it what it gathered elsewhere.
    let back = sim.now() + Duration::from_millis(1);
    sim.run_to(back);
    sim.request(player, Request::Subscribe { resume: Some(away), seen: Vec::new() });
    sim.run_for(secs(1));
    assert!(sim.was_told(
        player,
        back,
        |reply| matches!(reply, Reply::View { scene } if scene.satchel.items.len() == 1)
    ));
    assert!(!sim.was_told(player, back, |reply| matches!(reply, Reply::Resumed { .. })));
}

#[test]
fn events_that_were_long_on_the_way_do_not_put_off_the_stale_mark() {
    let mut sim = Sim::story("");
    let (player, cell, _) = sim.guest();
    sim.gets_through(2, player);
    let held = Arc::new(Mutex::new(Tape::new()));
    let holding = held.clone();
    sim.intercept(move |_, from, to, packet| {
        holding.lock().unwrap().extend((to == player).then(|| (from, to, packet.clone())));
        if to == player { Verdict::Drop } else { Verdict::Pass }
    });
    sim.send(player, Action::Say { text: "last words".into() });
    sim.run_for(Duration::from_millis(250));
    let (lost, hosts) = (sim.now(), sim.majority_of(cell, &[player]));
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));

    sim.run_for(Duration::from_millis(2600));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    held.lock().unwrap().drain(..).for_each(|(from, to, packet)| sim.inject(from, to, packet));
    sim.run_to(lost + secs(5));
    assert!(sim.was_told(player, lost, |reply| matches!(reply, Reply::Events { events, .. } if !events.is_empty())));
    assert!(sim.was_told(player, lost, |reply| matches!(reply, Reply::Stale { why: Some(_), .. })));
    hosts.iter().for_each(|host| sim.restart(*host));
    sim.assert_promises_kept();
}

#[test]
fn a_laggard_cannot_show_a_returning_player_the_satchel_of_its_earlier_stay() {
    // A group of five sheds nobody, so the player goes on asking the laggard.
    let mut sim = Sim::story("peers.online = 5\nworld.cells_per_peer = 0.8");
    sim.run_for(secs(15));
    let (player, home, coordinator) = sim.guest();
    // A cell that the deafened player coordinated could not take the avatar in.
    let mut others = (1..4).map(|step| wire::CellId((home.0 + step) % 4));
    let abroad = others.find(|&cell| sim.coordinator(cell) != Some(player)).expect("the scene is not set");
    let spared = [player, coordinator, sim.coordinator(abroad).unwrap()];
    let laggards = sim.all_but(&spared)[..1].to_vec();

    // The player misses the end of its stay, so it has seen no more of the cell than the laggard has.
    let cut = sim.partition(&laggards, Direction::Both);
    sim.send(player, Action::Gather { node: None });
    sim.send(player, Action::Sail { cell: abroad });
    sim.intercept(move |_, _, to, _| if to == player { Verdict::Drop } else { Verdict::Pass });
    sim.run_for(secs(6));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.within(5, "the other side is in view", |sim| sim.cell_of(player) == Some(abroad));
    sim.saves(player, Action::Sail { cell: home });

    sim.mend(cut);
    let cut = sim.partition(&[laggards, vec![player]].concat(), Direction::Both);
    sim.run_for(secs(10));
    sim.mend(cut);
    sim.gets_through(20, player);
    sim.assert_promises_kept();
}

/// Runs a second peer under the player's key and address, with an empty disk, until it has shown its client a view.
fn log_in_elsewhere(sim: &mut Sim, player: PeerNo) {
    let (world, friend) = (*sim.population().world(), sim.all_but(&[player])[0]);
    let boot = Boot {
        game: &rules::Driftmoor,
        date: Default::default(),
        identity: sim.population().identity(player),
        world,
        addr: sim.contact(player).addr,
        name: "twin".into(),
        origin: Origin::Invited(Invite { contacts: vec![sim.contact(friend)], ..sim.invite(friend) }),
        entropy: 2,
        records: Vec::new(),
        chunks: Vec::new(),
        guard: Default::default(),
        planted: Planted::default(),
    };
    let (mut twin, inbox) = (Peer::boot(sim.now(), boot).unwrap(), Arc::new(Mutex::new(Tape::new())));
    twin.set_filter(Some(Box::new(|_, _| false)));
    let diverted = inbox.clone();
    sim.intercept(move |_, from, to, packet| {
        diverted.lock().unwrap().extend((to == player).then(|| (from, to, packet.clone())));
        if to == player { Verdict::Drop } else { Verdict::Pass }
    });
    twin.handle(sim.now(), Input::Request(ClientId(1), Request::Subscribe { resume: None, seen: Vec::new() }.encode()));
    sim.within(15, "the second login", |sim| {
        let (now, mut effects, mut shown) = (sim.now(), Vec::new(), false);
        for (from, _, packet) in std::mem::take(&mut *inbox.lock().unwrap()) {
            twin.handle(now, Input::Packet { from: sim.contact(from), packet });
        }
        twin.flush(now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Diverted { to, packet } => sim.inject(player, sim.number(to.id), packet),
                Effect::Write(batch) => twin.handle(now, Input::Written { seq: batch.seq }),
                Effect::Reply(_, reply) if let Reply::View { scene } = reply.clone().decode::<api::Driftmoor>() => {
                    shown = scene.stale.is_none()
                }
                _ => {}
            }
        }
        shown
    });
    sim.intercept(|_, _, _, _| Verdict::Pass);
}

#[test]
fn a_second_login_fences_the_first() {
    let mut sim = Sim::story("");
    let (player, cell, _) = sim.guest();
    sim.pause(player);
    log_in_elsewhere(&mut sim, player);

    let woke = sim.now();
    sim.resume(player);
    assert!(!is_saved(sim.say(player, "still me")));
    let fenced = Reply::Waiting { why: Wait::PlayingElsewhere };
    sim.within(5, "it is told why", |sim| sim.was_told(player, woke, |reply| *reply == fenced));
    assert_eq!(sim.say(player, "still me"), Outcome::Refused { why: Refusal::PlayingElsewhere });
    let onlooker = sim.all_but(&[player])[0];
    let (to, action) = (sim.id(player), Action::Forget { friend: sim.id(onlooker) });
    let posted = sim.ask(player, |tag| Request::Post { tag, to, action, nonce: None });
    assert!(matches!(&posted, Reply::Error { message, .. } if message.contains("logged in")), "{posted:?}");
    assert!(sim.audit_of(onlooker, cell).view.chat.iter().all(|line| line.text != "still me"));

    sim.crash(player, DiskFate::Kept);
    sim.restart(player);
    sim.gets_through(10, player);
    sim.assert_promises_kept();
}

#[test]
fn late_refusals_of_an_earlier_requests_copies_do_not_refuse_a_retry() {
    let mut sim = Sim::story("");
    let (player, cell, coordinator) = sim.guest();
    let (id, action, contact) = (ActionId(1 << 40), Action::Say { text: "once".into() }, sim.contact(player));
    sim.request(player, Request::act(id, action, true));
    let key = sim.peer(player).unwrap().request_key(id).unwrap();
    sim.tamper(coordinator, |peer| (0..3).for_each(|_| peer.lie(contact, cell, Lie::Overloaded(key))));
    sim.within(2, "the retry is answered", |sim| sim.outcome(player, id).is_some());
    assert!(sim.outcome(player, id).is_some_and(is_saved), "{:?}", sim.outcome(player, id));
}
