//! `saved` and events rest on a majority's word, and a majority that is online can give it whatever is lost on the way.

use std::time::Duration;

use api::{Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile::{self, Lie};
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, Epoch, Packet};

use crate::pretenders::tell;
use crate::telling::{Telling, is_saved, secs};

/// Four one-way trips and two syncs on the default lines, with room to spare. Six would take longer.
const FOUR_TRIPS: Duration = Duration::from_millis(200);

/// A player who does not vote in its cell, that cell, and its coordinator.
fn seatless_player() -> (Sim, PeerNo, CellId, PeerNo) {
    let mut sim = Sim::story("peers.online = 12\nworld.cells_per_peer = 0.1\nnetwork.loss = 0.0");
    sim.run_for(secs(10));
    sim.judge();
    let cell = CellId(0);
    let player = sim.peers().find(|it| !sim.voters(cell).contains(it)).unwrap();
    sim.gets_through(5, player);
    let coordinator = sim.coordinator(cell).unwrap();
    (sim, player, cell, coordinator)
}

fn is_one_of(kinds: &[&str], packet: &Packet) -> bool {
    let named = packet.head.strip_prefix(&[0]).and_then(hostile::kinds_of);
    named.is_some_and(|(named, _)| named.iter().any(|it| kinds.contains(&it.as_str())))
}

fn lose(sim: &mut Sim, kinds: &'static [&str], on_the_way_to: PeerNo) {
    sim.intercept(move |_, _, to, packet| match to == on_the_way_to && is_one_of(kinds, packet) {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
}

fn say(text: &str) -> Action {
    Action::Say { text: text.into() }
}

fn was_shown(sim: &Sim, player: PeerNo, since: wire::Time) -> bool {
    sim.was_told(player, since, |it| matches!(it, Reply::Events { events, .. } if !events.is_empty()))
}

#[test]
fn a_player_who_gets_no_receipts_waits_only_for_the_coordinators_batch() {
    let (mut sim, player, ..) = seatless_player();
    lose(&mut sim, &["FeedTalk Receipt"], player);
    for _ in 0..20 {
        let began = sim.now();
        sim.saves(player, say("through the coordinator"));
        assert!(sim.now() - began < FOUR_TRIPS, "it took {:?}", sim.now() - began);
        sim.run_for(Duration::from_millis(300));
    }
    sim.assert_promises_kept();
}

#[test]
fn nothing_is_shown_or_saved_while_the_words_are_lost_and_all_is_soon_after() {
    for at_the_coordinator in [false, true] {
        let (mut sim, player, _, coordinator) = seatless_player();
        let deaf = if at_the_coordinator { coordinator } else { player };
        sim.intercept(move |_, _, to, packet| {
            let is_lost =
                is_one_of(&["FeedTalk Receipt"], packet) || to == deaf && is_one_of(&["FeedTalk Word"], packet);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        sim.run_for(FOUR_TRIPS);
        let (began, id) = (sim.now(), sim.send(player, say("on whose word?")));
        sim.run_for(Duration::from_millis(600));
        assert_eq!((sim.outcome(player, id), was_shown(&sim, player, began)), (None, false));

        lose(&mut sim, &["FeedTalk Receipt"], player);
        sim.within(2, "it is shown and saved", |sim| {
            sim.outcome(player, id).is_some_and(is_saved) && was_shown(sim, player, began)
        });
        sim.assert_promises_kept();
    }
}

#[test]
fn a_retry_is_answered_from_the_records_of_a_majority_and_of_no_fewer() {
    let (mut sim, player, cell, coordinator) = seatless_player();
    let id = sim.send(player, say("once"));
    sim.run_for(secs(1));
    let saved = sim.outcome(player, id).filter(|&it| is_saved(it)).unwrap();
    let is_answered = |sim: &Sim, since| sim.was_told(player, since, |it| *it == Reply::Outcome { id, outcome: saved });

    let unheard = sim.majority_of(cell, &[coordinator]);
    sim.intercept(move |_, from, _, packet| match unheard.contains(&from) && is_one_of(&["FeedTalk Word"], packet) {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    let began = sim.now();
    sim.request(player, Request::act(id, say("once"), true));
    sim.run_for(Duration::from_millis(900));
    assert!(!is_answered(&sim, began));

    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.within(1, "its next copy is answered", |sim| is_answered(sim, began));
    sim.assert_promises_kept();
}

/// The coordinator and three more die, so the five who are left are all needed, and then replace the dead.
#[test]
fn a_bare_majority_saves_for_a_player_who_gets_no_receipts_through_a_failover_and_changes_of_voters() {
    for dies_after_ms in [0, 30, 60, 90] {
        let (mut sim, player, cell, coordinator) = seatless_player();
        lose(&mut sim, &["FeedTalk Receipt"], player);
        let others = sim.voters(cell).into_iter().filter(|&it| it != coordinator).take(3);
        let id = sim.send(player, say("just before"));
        sim.run_for(Duration::from_millis(dies_after_ms));
        for dead in others.chain([coordinator]) {
            sim.crash(dead, DiskFate::Kept);
        }
        sim.within(5, "it is saved", |sim| sim.outcome(player, id).is_some_and(is_saved));
        for _ in 0..30 {
            sim.gets_through(2, player);
            sim.run_for(Duration::from_millis(500));
        }
        sim.assert_promises_kept();
    }
}

#[test]
fn a_follower_that_has_made_itself_the_source_of_a_players_events_shows_it_none() {
    let (mut sim, player, cell, coordinator) = seatless_player();
    let liar = sim.majority_of(cell, &[player, coordinator])[0];
    let last_shown = sim.transcript(player).replies.iter().rev().find_map(|(_, reply)| match reply {
        Reply::Events { events, .. } => events.last().cloned(),
        _ => None,
    });
    let api::Committed { version, tick, action, event } = last_shown.unwrap();
    let again = protocol::Committed { version: version.next(), tick, action, event: wire::encode(&event) };
    sim.run_for(FOUR_TRIPS);
    let began = sim.now();
    tell(&mut sim, liar, player, cell, [Lie::Event(version, Epoch(999_999), again)]);
    sim.run_for(secs(1));
    assert_eq!(sim.peer(player).unwrap().source_of(cell), Some(sim.id(liar)));
    assert!(!was_shown(&sim, player, began));
}

/// The coordinator alone has the player gather something. No event shows that.
fn spoil(sim: &mut Sim, coordinator: PeerNo, cell: CellId, player: PeerNo) {
    let (id, action) = (sim.id(player), wire::encode(&Action::Gather { node: None }));
    sim.tamper(coordinator, |peer| assert!(peer.spoil(cell, id, &action), "the scene is not set"));
}

fn has_halted(sim: &mut Sim, peer: PeerNo) -> bool {
    sim.status(peer).alarms.iter().any(|it| it.trouble == api::Trouble::Diverged)
}

/// `story` says whether the player was told the truth. That must take the words, and end with the coordinator halted.
fn takes_the_words(story: fn(&mut Sim, PeerNo, CellId, PeerNo) -> bool) {
    let (mut sim, player, cell, coordinator) = seatless_player();
    assert!(story(&mut sim, player, cell, coordinator));
    assert!(has_halted(&mut sim, coordinator));
    #[cfg(debug_assertions)]
    {
        let (mut sim, player, cell, coordinator) = seatless_player();
        sim.tamper(coordinator, |peer| peer.plant(wire::Planted::with(wire::Bug::NeedNoWords)));
        assert!(!story(&mut sim, player, cell, coordinator), "the scene is not set");
    }
}

#[test]
fn a_fresh_view_has_nothing_that_only_its_coordinator_believes() {
    takes_the_words(|sim, player, cell, coordinator| {
        let before = sim.look(player).satchel;
        spoil(sim, coordinator, cell, player);
        sim.crash(player, DiskFate::Kept);
        sim.restart(player);
        sim.gets_through(10, player);
        sim.look(player).satchel == before
    });
}

#[test]
fn nor_is_an_action_refused_for_such_a_thing() {
    takes_the_words(|sim, player, cell, coordinator| {
        // Its drafts come from a second state, which has the truth.
        lose(sim, &["FeedTalk Draft"], player);
        let (id, action) = (sim.id(player), wire::encode(&Action::Gather { node: None }));
        spoil(sim, coordinator, cell, player);
        sim.tamper(coordinator, |peer| assert!((0..1000).any(|_| !peer.spoil(cell, id, &action))));
        is_saved(sim.act(player, Action::Gather { node: None }))
    });
}

#[test]
fn a_player_gets_its_view_though_the_first_words_on_it_are_lost() {
    let (mut sim, player, _, coordinator) = seatless_player();
    lose(&mut sim, &["WordTalk Answers"], coordinator);
    sim.crash(player, DiskFate::Kept);
    sim.restart(player);
    let began = sim.now();
    let is_in_play = |sim: &mut Sim| {
        sim.was_told(player, began, |it| matches!(it, Reply::View { scene, .. } if scene.stale.is_none()))
    };
    sim.run_for(secs(3));
    assert!(!is_in_play(&mut sim));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.within(3, "it is in play", is_in_play);
    sim.assert_promises_kept();
}
