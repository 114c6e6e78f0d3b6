//! Peers without UDP, and visitors who have only a browser.

use std::time::Duration;

use api::{Outcome, Reply, Request};
use driftmoor_sim::{Folder, Loopback, Page};
use rules::{Action, Letter};
use wire::{ActionId, CellId, Identity, Invite, World};

pub const ADA: usize = 0;
pub const DOORS: [usize; 2] = [1, 2];

pub fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn folder(key: usize, machine: usize, world: World, invite: Option<Invite>) -> Folder {
    let (records, chunks, guard) = Default::default();
    let (identity, addr) = (Identity::from_secret([key as u8; 32]), ([203, 0, 113, machine as u8 + 1], 7470).into());
    Folder { game: &rules::Driftmoor, identity, world, addr, invite, records, chunks, guard }
}

/// A machine that has Ada's invite, and has not started.
pub fn invited(world: &mut Loopback) -> usize {
    let wanted = |reply| if let Reply::Invite { invite, .. } = reply { invite.parse().ok() } else { None };
    let invite = world.ask(ADA, |tag| Request::Invite { tag, options: Default::default() }, wanted).unwrap();
    let number = world.everybody().len();
    world.add(folder(number, number, world.folder(ADA).world, Some(invite)));
    number
}

/// Ada, two doors, and so many more hosts.
pub fn world(hosts: usize) -> Loopback {
    let world = World { admission: wire::Admission::Relaxed, sandbox: true, ..World::new([1; 32], 1, 16) };
    let world = world.founded_by(Identity::from_secret([0; 32]).id());
    let mut world = Loopback::new(secs(1_800_000_000), [folder(ADA, ADA, world, None)]);
    world.found(ADA);
    for _ in 0..DOORS.len() + hosts {
        let peer = invited(&mut world);
        if DOORS.contains(&peer) {
            world.make_door(peer);
        }
        world.start(&[peer]);
    }
    world.run_for(secs(20));
    world
}

pub fn say(text: &str) -> Action {
    Action::Say { text: text.into() }
}

/// How long it takes to be shown its cell, and to save an action.
#[track_caller]
pub fn time_to_play(world: &mut Loopback, peer: usize) -> Duration {
    let began = world.date();
    world.save(peer, say("hello")).unwrap();
    world.date() - began
}

#[track_caller]
pub fn sails_about(world: &mut Loopback, peer: usize) {
    for step in 1..4 {
        let cell = CellId((world.look(peer).unwrap().cell.0 + step) % 16);
        world.save(peer, Action::Sail { cell }).unwrap();
        assert!(time_to_play(world, peer) < secs(1));
    }
}

fn without_udp(world: &mut Loopback) -> usize {
    let peer = invited(world);
    world.set_udp(peer, false);
    world.start(&[peer]);
    peer
}

pub fn visitor(world: &mut Loopback, door: usize) -> usize {
    let peer = invited(world);
    world.visit(peer, Page { door, ..Page::default() });
    peer
}

/// The same browser, whose old door is not told.
fn moved_to(world: &mut Loopback, visitor: usize, door: usize) -> usize {
    let (number, old) = (world.everybody().len(), world.folder(visitor).clone());
    world.add(folder(visitor, number, old.world, old.invite));
    let page = Page { door, ..world.page(visitor).clone() };
    world.page(visitor).is_closed = true;
    world.visit(number, page);
    number
}

fn without_a_route(world: &mut Loopback, visitor: usize) -> wire::Bytes {
    let records = peer::visitors_records(&world.page(visitor).memory);
    let (_, chain) = records.iter().find(|(key, _)| *key == peer::stored::lineage_key()).unwrap();
    peer::visitors_memory(&wire::decode::<wire::Chain>(chain).unwrap().verify(&world.folder(visitor).world).unwrap())
}

pub fn outcome_of(world: &mut Loopback, peer: usize, request: Request) -> Outcome {
    let outcome = |reply| match (reply, &request) {
        (Reply::Outcome { id, outcome }, Request::Act { id: asked, .. }) if id == *asked => Some(outcome),
        _ => None,
    };
    world.ask(peer, |_| request.clone(), outcome).unwrap()
}

#[test]
fn a_newcomer_without_udp_plays_through_a_door_and_leaves_it_when_udp_returns() {
    for hosts in [0, 10] {
        let mut world = world(hosts);
        let bo = without_udp(&mut world);
        let took = time_to_play(&mut world, bo);
        assert!(took < secs(4) && world.door_of(bo).is_some(), "{took:?}");
        sails_about(&mut world, bo);
        world.run_for(secs(40));
        assert!(time_to_play(&mut world, bo) < secs(1));

        world.set_udp(bo, true);
        world.run_for(secs(10));
        assert_eq!(world.door_of(bo), None);
        world.run_for(secs(30));
        assert_eq!(world.status(bo).detours, 0);
        sails_about(&mut world, bo);
    }
}

#[test]
fn a_peer_that_loses_udp_and_then_its_door_plays_on_and_remembers_the_doors_after_a_restart() {
    let mut world = world(6);
    let bo = 5;
    world.set_udp(bo, false);
    assert!(time_to_play(&mut world, bo) < secs(6));
    let door = world.door_of(bo).unwrap();
    world.kill(&[door]);
    assert!(time_to_play(&mut world, bo) < secs(6));
    assert!(world.door_of(bo).is_some_and(|other| other != door));
    world.kill(&[bo]);
    world.start(&[bo]);
    time_to_play(&mut world, bo);
}

#[test]
fn a_peer_without_udp_soon_passes_over_a_door_that_vanished_with_its_own() {
    for survivor in 0..2 {
        let mut world = world(6);
        let third = invited(&mut world);
        world.make_door(third);
        world.start(&[third]);
        let bo = 5;
        world.run_for(secs(10));
        world.set_udp(bo, false);
        time_to_play(&mut world, bo);
        let (own, mut doors) = (world.door_of(bo).unwrap(), vec![DOORS[0], DOORS[1], third]);
        doors.retain(|door| *door != own);
        let survivor = doors.remove(survivor);
        world.kill(&[own, doors[0]]);
        world.run_for(Duration::from_millis(4200));
        assert_eq!(world.door_of(bo), Some(survivor));
        time_to_play(&mut world, bo);
    }
}

/// Bug 1250.
#[test]
fn a_peer_without_udp_leaves_a_door_that_has_lost_its_own() {
    let mut world = world(4);
    let bo = without_udp(&mut world);
    time_to_play(&mut world, bo);
    world.run_for(secs(20));
    let door = world.door_of(bo).unwrap();
    world.set_udp(door, false);
    world.run_for(secs(12));
    assert!(world.door_of(bo).is_some_and(|other| other != door));
    assert!(time_to_play(&mut world, bo) < secs(5));
}

fn is_in_a_link(world: &mut Loopback, door: usize) -> bool {
    let invite = |reply| if let Reply::Invite { invite, .. } = reply { invite.parse::<Invite>().ok() } else { None };
    let invite = world.ask(ADA, |tag| Request::Invite { tag, options: Default::default() }, invite).unwrap();
    invite.doors.iter().any(|it| it.peer.id == world.id(door) && it.is_trusted)
}

pub fn moderate(world: &mut Loopback, change: protocol::Moderation) {
    let listed = |reply| matches!(reply, Reply::Bans { .. }).then_some(());
    world.ask(ADA, |tag| Request::Moderate { tag, change: Some(change.clone()), nonce: None }, listed).unwrap();
}

/// Bug 1255.
#[test]
fn a_door_is_in_links_for_just_as_long_as_its_owner_is_a_moderator() {
    let (mut world, bo, ed) = (world(1), 3, 4);
    let invite = |reply| if let Reply::Invite { invite, .. } = reply { invite.parse().ok() } else { None };
    let invite = world.ask(bo, |tag| Request::Invite { tag, options: Default::default() }, invite).ok();
    world.add(folder(ed, ed, world.folder(ADA).world, invite));
    world.make_door(ed);
    world.start(&[ed]);
    world.run_for(secs(20));
    assert!(!is_in_a_link(&mut world, ed));
    let player = world.id(ed);
    moderate(&mut world, protocol::Moderation::Appoint { player });
    assert!(is_in_a_link(&mut world, ed));
    moderate(&mut world, protocol::Moderation::Dismiss { player, undo: false });
    assert!(!is_in_a_link(&mut world, ed));
    world.kill(&[ADA]);
    world.start(&[ADA]);
    world.run_for(secs(10));
    assert!(!is_in_a_link(&mut world, ed) && is_in_a_link(&mut world, DOORS[0]));
}

#[test]
fn two_peers_behind_different_doors_reach_each_other() {
    let mut world = world(0);
    let pair = DOORS.map(|door| {
        let peer = invited(&mut world);
        world.set_udp(peer, false);
        world.block(peer, DOORS[0] + DOORS[1] - door);
        world.start(&[peer]);
        time_to_play(&mut world, peer);
        peer
    });
    world.run_for(secs(60));
    assert_eq!(pair.map(|peer| world.door_of(peer)), DOORS.map(Some));
    for status in pair.map(|peer| world.status(peer)) {
        assert_eq!((status.contacts, status.partners, status.partners_down), (4, 4, 0));
    }
}

#[test]
fn a_door_inside_one_home_is_in_no_other_homes_invites_and_in_a_link_only_if_there_is_no_better() {
    let mut world = world(0);
    let home = invited(&mut world);
    world.make_door_at(home, "http://192.168.1.5:7480");
    world.start(&[home]);
    world.run_for(secs(20));
    let invite = |reply| if let Reply::Invite { invite, .. } = reply { invite.parse::<Invite>().ok() } else { None };
    let [adas, homes] = [ADA, home]
        .map(|peer| world.ask(peer, |tag| Request::Invite { tag, options: Default::default() }, invite).unwrap());
    assert_eq!([&adas, &homes].map(|it| it.doors.iter().filter(|door| door.url.is_local()).count()), [0, 1]);
    assert!(homes.link().unwrap().starts_with("https://door"));
}

#[test]
fn peers_that_have_udp_call_no_door() {
    let mut world = world(2);
    for _ in 0..300 {
        world.run_for(Duration::from_millis(100));
        assert!(world.everybody().into_iter().all(|peer| world.door_of(peer).is_none()));
    }
}

#[test]
fn a_visitor_plays_and_hosts_nothing_for_longer_than_a_loan() {
    for hosts in [0, 10] {
        let mut world = world(hosts);
        let (contacts, cy) = (world.status(ADA).contacts, visitor(&mut world, DOORS[0]));
        let took = time_to_play(&mut world, cy);
        assert!(took < secs(2), "{took:?}");
        sails_about(&mut world, cy);
        world.run_for(secs(if hosts == 0 { 700 } else { 30 }));
        let is_stale = |reply: &Reply| matches!(reply, Reply::Stale { why: Some(_), .. });
        assert!(!world.replies(cy).iter().any(is_stale) && time_to_play(&mut world, cy) < secs(1));
        assert_eq!((world.status(cy).hosted.len(), world.status(ADA).contacts), (0, contacts));
    }
}

#[test]
fn a_visitor_gets_in_though_its_door_did_not_answer_at_first() {
    let mut world = world(2);
    let first = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, first);
    // The link's own contact has long gone.
    let (cy, Folder { world: its_world, mut invite, .. }) = (world.everybody().len(), world.folder(first).clone());
    invite.iter_mut().for_each(|invite| invite.contacts.clear());
    world.add(folder(first, cy, its_world, invite));
    let page = Page { door: DOORS[1], memory: without_a_route(&mut world, first), ..world.page(first).clone() };
    world.kill(&[first]);
    world.set_udp(cy, false);
    world.visit(cy, page);
    world.run_for(secs(12));
    world.set_udp(cy, true);
    time_to_play(&mut world, cy);
    assert!(time_to_play(&mut world, cy) < secs(1));
}

#[test]
fn a_visitor_whose_door_has_lost_the_other_peers_is_sent_on_and_one_whose_cell_merely_waits_is_not() {
    for is_cut_off in [false, true] {
        let mut world = world(4);
        let cy = visitor(&mut world, DOORS[0]);
        time_to_play(&mut world, cy);
        match is_cut_off {
            true => world.set_udp(cy, false),
            false => world.kill(&[3, 4, 5, 6]),
        }
        let sent_on = (0..100).find(|_| {
            world.run_for(Duration::from_millis(100));
            world.is_sent_on(cy)
        });
        assert_eq!(sent_on.map(|tenths| tenths < 40), is_cut_off.then_some(true));
    }
}

#[test]
fn visitors_are_not_counted_among_the_peers_that_run_a_release() {
    let mut world = world(2);
    for visitor in [(); 3].map(|()| visitor(&mut world, DOORS[0])) {
        time_to_play(&mut world, visitor);
    }
    let peers = |reply| if let Reply::Overview { overview, .. } = reply { Some(overview.peers) } else { None };
    assert_eq!(world.ask(ADA, |tag| Request::Overview { tag, within_ms: None }, peers), Ok(5));
}

#[test]
fn an_action_that_is_repeated_at_another_door_is_applied_once_and_the_old_door_is_fenced() {
    let mut world = world(4);
    let old = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, old);
    let act = |id, text, retry| Request::Act { id: ActionId(id), action: say(text), retry, nonce: Some(7), cell: None };
    let first = outcome_of(&mut world, old, act(50, "once", false));

    let (began, new) = (world.date(), moved_to(&mut world, old, DOORS[1]));
    assert_eq!(outcome_of(&mut world, new, act(50, "once", true)), first);
    assert!(matches!(first, Outcome::Saved { .. }) && world.date() - began < secs(2));
    assert!(!matches!(outcome_of(&mut world, old, act(60, "forged", false)), Outcome::Saved { .. }));
    time_to_play(&mut world, new);
    let chat = world.look(new).unwrap().view.chat;
    assert_eq!(["once", "forged"].map(|text| chat.iter().filter(|line| line.text == text).count()), [1, 0]);
}

/// Bug 925: those handshakes are most of what a door has to do when all visitors of another come at once.
#[test]
fn a_visitor_at_its_next_door_plays_first_and_meets_the_rest_of_a_small_world_later() {
    let (mut world, peers) = (world(14), 17);
    let old = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, old);
    world.run_for(secs(5));
    let new = moved_to(&mut world, old, DOORS[1]);
    world.kill(&[old]);
    assert!(time_to_play(&mut world, new) < secs(1));
    world.run_for(secs(2));
    // Any voter of its cell may send it receipts. Of the rest, it has asked only those of a lookup's first round.
    let (met, voters) = (world.heard_by(new), world.look(new).unwrap().voters);
    let strangers = met.iter().filter(|it| !voters.contains(it)).count();
    assert!(strangers <= 3 && voters.len() == 9, "it has met {strangers} who do not vote in its cell");
    assert!(world.status(new).contacts as usize <= met.len());
    sails_about(&mut world, new);
    world.run_for(secs(16));
    assert_eq!(world.status(new).contacts, peers);
}

#[test]
fn a_page_that_stays_open_is_told_that_its_player_has_come_in_by_another_door() {
    let mut world = world(0);
    let old = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, old);
    let new = moved_to(&mut world, old, DOORS[1]);
    world.page(old).is_closed = false;
    time_to_play(&mut world, new);
    world.run_for(secs(20));
    let is_told = world.status(old).waiting.iter().any(|it| it.cause == protocol::Cause::PlayingElsewhere);
    assert!(is_told);
}

#[test]
fn the_goodbye_at_an_earlier_door_does_not_hold_up_the_visitor_at_the_next() {
    for pause_ms in [0, 700, 3000] {
        let mut world = world(2);
        let old = visitor(&mut world, DOORS[0]);
        time_to_play(&mut world, old);
        let new = moved_to(&mut world, old, DOORS[1]);
        time_to_play(&mut world, new);
        world.run_for(Duration::from_millis(pause_ms));
        world.leave(&[old]);
        for _ in 0..10 {
            let took = time_to_play(&mut world, new);
            assert!(took < secs(2), "{took:?}");
            world.run_for(Duration::from_millis(500));
        }
    }
}

#[test]
fn a_door_that_restarts_does_not_take_its_visitors_for_hosts() {
    let mut world = world(0);
    let visitors = [(); 3].map(|()| visitor(&mut world, DOORS[0]));
    visitors.into_iter().for_each(|it| _ = time_to_play(&mut world, it));
    world.leave(&DOORS[..1]);
    world.kill(&visitors);
    world.run_for(secs(5));
    world.start(&DOORS[..1]);
    assert_eq!(world.status(DOORS[0]).contacts, 2);
    world.run_for(secs(5));
    world.start(&visitors);
    visitors.into_iter().for_each(|it| sails_about(&mut world, it));
    assert_eq!([ADA, DOORS[0]].map(|it| world.status(it).contacts), [2, 2]);
}

#[test]
fn a_door_can_act_for_a_visitor_who_has_gone_only_until_the_loan_lapses() {
    let mut world = world(0);
    let cy = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, cy);
    world.page(cy).is_closed = true;
    world.run_for(secs(500));
    time_to_play(&mut world, cy);
    world.run_for(secs(110));
    let outcome = outcome_of(&mut world, cy, Request::act(ActionId(90), say("late"), false));
    assert!(!matches!(outcome, Outcome::Saved { .. }));
    assert!(world.look(ADA).unwrap().view.chat.iter().all(|line| line.text != "late"));
}

#[test]
fn a_visitor_writes_and_reads_sealed_letters_and_reports_but_may_not_give_the_owners_commands() {
    let mut world = world(2);
    let cy = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, cy);
    let posted = |reply| if let Reply::Posted { breach, .. } = reply { Some(breach) } else { None };
    for (from, to, text) in [(cy, ADA, "ping"), (ADA, cy, "pong")] {
        let letter = Letter { sent: 100, text: text.into(), home: None, festival: None };
        let (action, reader) = (Action::Letter { name: "A".into(), letter, nonce: Some(1) }, world.id(to));
        let post = |tag| Request::Post { tag, to: reader, action: action.clone(), nonce: None };
        assert_eq!(world.ask(from, post, posted), Ok(None));
        let mailbox = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene) } else { None };
        let scene = world.ask(to, |tag| Request::Peek { tag, cell: None }, mailbox).unwrap();
        let texts = Vec::from_iter(scene.friends.iter().flat_map(|it| &it.received).map(|it| it.text.clone()));
        assert_eq!(texts, [text]);
    }
    let player = world.id(DOORS[1]);
    assert_eq!(world.ask(cy, |tag| Request::Report { tag, player, text: "rude".into() }, posted), Ok(None));

    let error = |reply| if let Reply::Error { message, .. } = reply { Some(message) } else { None };
    for request in [Request::Vouch { tag: 1, accept_loss: false }, Request::Snapshot { tag: 2, cell: CellId(0) }] {
        assert!(world.ask(cy, |_| request.clone(), error).unwrap().contains("installed peer"));
    }
}

#[test]
fn a_banned_visitor_is_out_at_every_door() {
    let mut world = world(2);
    let cy = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, cy);
    let change = Some(protocol::Moderation::Ban { players: vec![world.id(cy)], seconds: None });
    let listed = |reply| matches!(reply, Reply::Bans { .. }).then_some(());
    world.ask(ADA, |tag| Request::Moderate { tag, change: change.clone(), nonce: None }, listed).unwrap();
    world.run_for(secs(5));
    let again = moved_to(&mut world, cy, DOORS[1]);
    for peer in [cy, again] {
        let outcome = outcome_of(&mut world, peer, Request::act(ActionId(90), say("back"), false));
        assert!(matches!(outcome, Outcome::Refused { .. }), "{outcome:?}");
    }
    assert!(matches!(world.status(again).admission, protocol::Admission::Banned { .. }));
}

/// The doors of these stories never send a visitor on, as one with altered code would not.
#[test]
#[should_panic(expected = "known issue 956")]
fn a_door_with_altered_code_cannot_act_for_its_visitors_once_its_owner_is_banned() {
    let mut world = world(2);
    let cy = visitor(&mut world, DOORS[0]);
    time_to_play(&mut world, cy);
    let change = Some(protocol::Moderation::Ban { players: vec![world.id(DOORS[0])], seconds: None });
    let listed = |reply| matches!(reply, Reply::Bans { .. }).then_some(());
    world.ask(ADA, |tag| Request::Moderate { tag, change: change.clone(), nonce: None }, listed).unwrap();
    world.run_for(secs(30));
    assert!(world.status(DOORS[0]).admission.is_turned_away(), "the scene is not set");
    let outcome = outcome_of(&mut world, cy, Request::act(ActionId(90), say("forged"), false));
    assert!(!matches!(outcome, Outcome::Saved { .. }), "known issue 956: the banned door has acted for its visitor");
}

/// The first door founds a successor, and of the others only Bo comes back. Returns Bo.
fn a_door_has_founded_a_successor(has_udp: bool) -> (Loopback, usize) {
    let (mut world, bo) = (world(4), 5);
    let everybody = world.everybody();
    world.kill(&everybody);
    world.refound(DOORS[0], &everybody).unwrap();
    world.set_udp(bo, has_udp);
    world.start(&[bo]);
    (world, bo)
}

/// Bug 950.
#[test]
fn a_friend_who_has_heard_of_a_successor_soon_takes_its_founder_for_gone_though_she_runs_a_door() {
    for has_udp in [true, false] {
        let (mut world, bo) = a_door_has_founded_a_successor(has_udp);
        let mut seconds_up = 0;
        for _ in 0..90 {
            world.run_for(secs(1));
            let status = world.status(bo);
            let is_up = status.through_door.is_some() || status.hosted.iter().any(|it| it.voters_up > 1);
            seconds_up += usize::from(!status.successors.is_empty() && is_up);
        }
        assert!(!world.status(bo).successors.is_empty() && seconds_up <= 6, "up for {seconds_up} s, UDP: {has_udp}");
    }
}

/// Bug 1449.
#[test]
fn a_successor_offers_visitors_no_door_that_has_stayed_in_the_old_world() {
    let mut world = world(4);
    assert!(is_in_a_link(&mut world, DOORS[0]));
    let everybody = world.everybody();
    world.kill(&everybody);
    world.refound(ADA, &everybody).unwrap();
    world.start(&[DOORS[0]]);
    world.run_for(secs(20));
    assert!(!is_in_a_link(&mut world, DOORS[0]));
    world.follow(DOORS[0]).unwrap();
    world.run_for(secs(20));
    assert!(is_in_a_link(&mut world, DOORS[0]));
}

/// Bug 1050.
#[test]
fn a_friend_without_udp_follows_a_door_to_its_successor_and_plays_there() {
    let (mut world, bo) = a_door_has_founded_a_successor(false);
    assert!(world.folder(bo).invite.iter().all(|invite| invite.doors.is_empty()), "the scene is not set");
    world.follow(bo).unwrap();
    world.run_for(secs(20));
    assert_eq!(world.door_of(bo), Some(DOORS[0]));
    time_to_play(&mut world, bo);
}

fn three_doors_fail_in_turn(model_quic: bool) -> judge::Report {
    let event = |at, kind| {
        format!("[[event]]\nat = '{at}s'\nkind = '{kind}'\nwho = {{ of = 'doors', count = 1 }}\nfor = '10s'\n")
    };
    let text = format!(
        "warmup = '15s'\nduration = '50s'\nworld.cell_kb = 20\nplayers.visitors = 0.3\nchurn.median_session = '3m'\n\
         [peers]\nonline = 40\ndoors = 0.075\nnat = [[0.3, 'open'], [0.3, 'cone'], [0.2, 'symmetric'], [0.2, 'blocked']]\n{}{}{}",
        event(2, "crash"),
        event(17, "pause"),
        event(32, "partition"),
    );
    let scenario = stage::Scenario::parse(&text, Default::default()).unwrap();
    let setup = stage::judging::setup(&scenario, "doors", judge::Mode::Sim, String::new());
    let options = driftmoor_sim::Options { model_quic: Some(model_quic), ..Default::default() };
    let mut sim = driftmoor_sim::Sim::new(&scenario, setup, options).unwrap();
    sim.play(|_| {});
    sim.finish().unwrap()
}

fn check_the_promises(report: &judge::Report) {
    let (figure, summary) = (|name| report.figure(name).unwrap_or(f64::INFINITY), report.summary());
    assert!(report.violations().is_empty() && figure("door_switch_ms.count") > 0.0, "{summary}");
    assert!(figure("visitor_seen_ms.p50") < 250.0 && figure("blocked_seen_ms.p50") < 250.0, "{summary}");
}

#[test]
fn the_promises_hold_for_visitors_and_the_blocked_while_doors_crash_pause_and_are_cut_off() {
    check_the_promises(&three_doors_fail_in_turn(true));
}

#[test]
fn every_visitor_of_a_door_that_also_carried_hosts_goes_on_within_five_seconds() {
    let report = three_doors_fail_in_turn(false);
    check_the_promises(&report);
    let longest = report.figure("door_switch_ms.max").unwrap_or(f64::INFINITY);
    assert!(longest < 5000.0, "{longest} ms");
}
