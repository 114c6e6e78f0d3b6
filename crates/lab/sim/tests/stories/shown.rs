//! Nothing is shown that a crash can take back.

use std::collections::BTreeMap;
use std::time::Duration;

use api::{Reply, Request};
use driftmoor_sim::Sim;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::ActionId;

use crate::requests::{PLAYER, look, outcomes, tell, world};
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

fn say(id: u64) -> Request {
    Request::act(ActionId(id), Action::Say { text: "hello".into() }, false)
}

#[test]
fn after_a_crash_a_look_shows_no_less_than_an_audit_did() {
    let mut sim = world();
    let cell = look(&mut sim).cell;
    sim.tell(PLAYER, say(1).encode());
    sim.within(2, "it is saved", |sim| outcomes(sim, 0, []).into_iter().any(is_saved));
    sim.tell(PLAYER, Request::Audit { tag: 1, cell }.encode());
    let mut audited = None;
    sim.within(5, "the audit is answered", |sim| {
        let version = |reply| if let Reply::Audit { audit, .. } = reply { Some(audit.version) } else { None };
        audited = tell(sim, 0, []).into_iter().find_map(version);
        audited.is_some()
    });
    sim.crash(PLAYER, DiskFate::UnsyncedLost);
    sim.partition(&[PLAYER], Direction::Both);
    sim.restart(PLAYER);
    for reply in tell(&mut sim, 11, [Request::Look { tag: 2 }]) {
        assert!(!matches!(reply, Reply::Look { scene, .. } if Some(scene.version) < audited));
    }
}

/// The player subscribes, on the island that takes its post.
fn at_home() -> Sim {
    let mut sim = world();
    let cell = peer::genesis::home_of(sim.population().world(), sim.id(PLAYER));
    for peer in [PLAYER, PeerNo(1)] {
        sim.tell(peer, Request::act(ActionId(1), Action::Sail { cell }, false).encode());
    }
    tell(&mut sim, 8, [Request::Subscribe { resume: None, seen: Vec::new() }]);
    sim
}

#[test]
fn a_subscriber_whose_disk_is_full_sees_its_island_but_no_newer_mailbox() {
    let mut sim = at_home();
    sim.condition(PLAYER, |it| it.disk_full = true);
    sim.tell(PLAYER, Request::Peek { tag: 1, cell: None }.encode());
    sim.run_for(secs(1));
    sim.tell(PeerNo(1), say(2).encode());
    let replies = tell(&mut sim, 14, [Request::Look { tag: 2 }]);
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Error { tag: Some(1), .. })));
    assert!(replies.iter().any(|reply| matches!(reply, Reply::Events { events, .. } if !events.is_empty())));
}

#[test]
fn on_a_sound_disk_each_peek_at_a_busy_island_is_answered_before_any_later_event() {
    let mut sim = at_home();
    for step in 0..400 {
        let walk = Action::Walk { to: rules::Spot { x: 120 + (step % 9) as u8, y: 128 } };
        sim.tell(PeerNo(1), Request::act(ActionId(u64::from(step) + 2), walk, false).encode());
        if step % 20 == 0 {
            sim.tell(PLAYER, Request::Peek { tag: step, cell: None }.encode());
        }
        sim.run_for(secs(1) / 70);
    }
    let (mut seen, mut peeks) = (wire::Version(0), 0);
    for reply in tell(&mut sim, 5, []) {
        match reply {
            Reply::Events { events, .. } => seen = events.last().map_or(seen, |it| it.version),
            Reply::Peek { scene, .. } if scene.version >= seen => peeks += 1,
            _ => {}
        }
    }
    assert_eq!(peeks, 20);
}

#[test]
fn on_a_busy_island_every_question_is_answered_and_no_answer_goes_backward() {
    for (peers, actions_a_second, questions_apart) in [(3, 30, 40), (5, 120, 7), (12, 240, 90)] {
        let mut sim = Sim::of_game(
            &rules::Driftmoor,
            &format!("world.start = 'founded'\npeers.online = {peers}\nworld.cells_per_peer = {}", 1.0 / peers as f32),
        );
        sim.run_for(secs(60));
        let (cell, everybody) = (wire::CellId(0), Vec::from_iter(sim.peers()));
        for &peer in &everybody {
            sim.tell(peer, Request::Subscribe { resume: None, seen: Vec::new() }.encode());
        }
        let mut asked = 0;
        for step in 0..actions_a_second * 20 {
            let walk = Action::Walk { to: rules::Spot { x: 120 + (step % 13) as u8, y: 128 } };
            let walker = everybody[step as usize % peers];
            sim.tell(walker, Request::act(ActionId(u64::from(step) + 1), walk, false).encode());
            if step % (questions_apart * actions_a_second / 30) == 0 && step < actions_a_second * 7 {
                asked += 1;
                for &peer in &everybody {
                    let question = match asked % 3 {
                        0 => Request::Audit { tag: asked, cell },
                        1 => Request::Peek { tag: asked, cell: Some(cell) },
                        _ => Request::Mailbox { tag: asked, shown: Vec::new() },
                    };
                    sim.tell(peer, question.encode());
                }
            }
            sim.run_for(secs(1) / actions_a_second);
        }
        for &peer in &everybody {
            let (mut seen, mut answers) = (wire::Version(0), 0);
            for reply in sim.take_replies(peer) {
                let version = match reply.decode::<api::Driftmoor>() {
                    Reply::Events { events, .. } => {
                        seen = seen.max(events.last().map_or(seen, |it| it.version));
                        continue;
                    }
                    Reply::Peek { scene, .. } => scene.version,
                    Reply::Audit { audit, .. } => audit.version,
                    Reply::Error { message, .. } => panic!("{peer:?} of {peers} was told: {message}"),
                    _ => continue,
                };
                assert!(version >= seen, "{peer:?} of {peers} was shown {version:?} after {seen:?}");
                (seen, answers) = (version, answers + 1);
            }
            assert_eq!(answers, asked, "{peer:?} of {peers}");
            assert!(seen.0 > u64::from(actions_a_second) * 5, "the island was not busy: {seen:?}");
        }
    }
}

/// On a disk whose syncs take so long, the player asks, and a friend speaks just after. Returns the next second's replies.
fn ask_during_chat(sim: &mut Sim, sync_ms: u32, id: u64, request: Request) -> Vec<Reply> {
    sim.condition(PLAYER, |it| it.fsync = secs(1) * sync_ms / 1000);
    sim.tell(PeerNo(1), say(id).encode());
    tell(sim, 10, []);
    sim.tell(PLAYER, request.encode());
    sim.run_for(secs(1) / 3);
    sim.tell(PeerNo(1), say(id + 1).encode());
    tell(sim, 1, [])
}

#[test]
fn a_subscriber_whose_disk_is_slow_can_peek_at_its_island_and_audit_it() {
    let mut sim = at_home();
    let cell = look(&mut sim).cell;
    for (id, sync_ms) in [(10, 1200), (20, 1900)] {
        for (id, request) in [(id, Request::Peek { tag: 1, cell: None }), (id + 2, Request::Audit { tag: 1, cell })] {
            let replies = [ask_during_chat(&mut sim, sync_ms, id, request), tell(&mut sim, 8, [])].concat();
            assert!(replies.iter().any(|it| matches!(it, Reply::Peek { .. } | Reply::Audit { .. })), "{id}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: events wait for a slow disk")]
fn its_events_do_not_wait_for_the_disk_meanwhile() {
    let replies = ask_during_chat(&mut at_home(), 1900, 10, Request::Peek { tag: 1, cell: None });
    let has_heard = replies.iter().any(|reply| matches!(reply, Reply::Events { events, .. } if !events.is_empty()));
    assert!(has_heard, "known issue: events wait for a slow disk");
}

/// A rebooted peer's client keeps asking for its mailbox until the network comes up.
fn slowest_peek(disk_full: bool) -> Duration {
    let (mut sim, player) = (world_of(3), PeerNo(1));
    sim.crash(player, DiskFate::UnsyncedLost);
    sim.gets_through(20, FOUNDER);
    let cut = sim.partition(&[player], Direction::Both);
    sim.restart(player);
    sim.run_for(secs(1) / 4);
    let mut asked = BTreeMap::new();
    for tag in 1000..1060 {
        asked.insert(tag, sim.now());
        sim.request(player, Request::Peek { tag, cell: None });
        sim.run_for(secs(1) / 5);
    }
    sim.condition(player, |conditions| conditions.disk_full = disk_full);
    sim.mend(cut);
    sim.run_for(secs(30));
    let waits = Vec::from_iter(sim.transcript(player).replies.iter().filter_map(|(at, reply)| match reply {
        Reply::Peek { tag, .. } | Reply::Error { tag: Some(tag), .. } => Some(*at - asked.remove(tag)?),
        _ => None,
    }));
    assert!(asked.is_empty(), "each is answered");
    waits.into_iter().max().unwrap()
}

#[test]
fn a_peek_on_a_full_disk_is_answered_while_its_client_still_waits() {
    let [with_room, full] = [false, true].map(slowest_peek);
    assert!(with_room <= secs(15));
    assert!(full <= secs(15), "the answer is late: {full:?}");
}

#[test]
fn a_player_is_held_up_for_as_long_as_its_current_view_waits_for_the_disk() {
    let mut sim = at_home();
    let cut = sim.partition(&[PLAYER], Direction::Both);
    tell(&mut sim, 12, []);
    sim.tell(PeerNo(1), say(2).encode());
    sim.run_for(secs(1));
    // The island is read from afar before the session is back, and that answer waits for the disk.
    sim.condition(PLAYER, |it| it.fsync = secs(5));
    sim.mend(cut);
    for step in 0..1000 {
        if step % 4 == 0 {
            sim.tell(PLAYER, Request::Peek { tag: step, cell: None }.encode());
            sim.tell(PeerNo(1), say(u64::from(step) + 3).encode());
        }
        sim.run_for(secs(1) / 40);
        let is_current = |reply: &Reply| match reply {
            Reply::View { scene } => scene.stale.is_none(),
            other => matches!(other, Reply::Stale { why: None, .. } | Reply::Resumed { .. }),
        };
        let replies = tell(&mut sim, 0, []);
        if replies.iter().any(is_current) {
            return;
        }
        let waiting = sim.peer(PLAYER).unwrap().status().waiting;
        assert!(waiting.iter().any(|it| it.stops_play), "at step {step} the view is stale, and nothing is said");
    }
    panic!("no current view has come");
}
