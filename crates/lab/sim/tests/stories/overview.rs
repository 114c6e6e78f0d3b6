//! Any peer shows the whole world's figures, and they agree with what the lab knows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use api::{Outcome, Overview, Refusal, Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::CellId;

use crate::telling::{Telling, secs};

const WATCHER: PeerNo = PeerNo(0);

pub fn overview(sim: &mut Sim, peer: PeerNo) -> Overview {
    match sim.ask(peer, |tag| Request::Overview { tag, within_ms: None }) {
        Reply::Overview { overview, .. } => *overview,
        other => panic!("{other:?}"),
    }
}

fn world_of(peers: u32) -> Sim {
    Sim::story(&format!("peers.online = {peers}\nworld.cells_per_peer = 0.5\nworld.cell_kb = 1\nworld.view_kb = 0"))
}

/// Counts the overview's messages from now on.
fn meter(sim: &mut Sim) -> Arc<AtomicUsize> {
    let sent = Arc::<AtomicUsize>::default();
    let counter = sent.clone();
    sim.intercept(move |_, _, _, packet| {
        counter.fetch_add(peer::hostile::is_of_an_overview(&packet.head).into(), Relaxed);
        Verdict::Pass
    });
    sent
}

fn last_shown(sim: &Sim, peer: PeerNo) -> &Overview {
    let shown = sim.transcript(peer).replies.iter().rev().find_map(|(_, reply)| match reply {
        Reply::Overview { overview, .. } => Some(overview),
        _ => None,
    });
    shown.expect("it has been shown one")
}

fn frozen(sim: &mut Sim) -> Vec<CellId> {
    (0..sim.population().world().cells).map(CellId).filter(|cell| sim.judge().is_frozen(*cell)).collect()
}

/// Asks every five seconds, as a page would.
#[track_caller]
fn shows_within(sim: &mut Sim, seconds: u64, what: &str, shows: impl Fn(&Overview) -> bool) {
    sim.within(seconds, what, |sim| {
        sim.run_for(secs(5));
        shows(&overview(sim, WATCHER))
    });
}

#[test]
fn peers_places_actions_and_joins_are_counted_once_each_and_forgotten_after_a_minute() {
    for peers in [12, 150] {
        let mut sim = world_of(peers);
        sim.run_for(secs(60));
        let newcomer = sim.join(WATCHER);
        sim.run_for(secs(15));
        (0..10).for_each(|peer| sim.gets_through(5, PeerNo(peer)));

        let seen = overview(&mut sim, newcomer);
        assert_eq!((seen.peers, seen.playing, seen.stalled, seen.coverage), (peers + 1, peers + 1, 0, 1.0));
        assert_eq!((seen.working, seen.frozen.count, seen.endangered.count), (sim.population().world().cells, 0, 0));
        assert_eq!((seen.actions.count, seen.joins.count), (10, 1));
        assert!((20..300).contains(&seen.actions.p50_ms), "{:?}", seen.actions);
        assert_eq!(seen.areas.iter().map(|it| it.players).sum::<u32>(), peers + 1);
        for place in seen.areas.iter().chain(&seen.busiest) {
            assert_eq!(place.players as usize, sim.peers().filter(|it| sim.cell_of(*it) == Some(place.cell)).count());
        }
    }
}

#[test]
fn a_frozen_cell_shows_at_a_peer_that_has_no_part_in_it_and_clears_again() {
    let mut sim = world_of(120);
    let is_afar = |it: &PeerNo| sim.cell_of(*it).is_some_and(|cell| !sim.voters(cell).contains(&WATCHER));
    let player = sim.peers().skip(1).find(is_afar).unwrap();
    let cell = sim.cell_of(player).unwrap();
    // The worst moment: these figures will serve for as long as any do.
    assert_eq!(overview(&mut sim, WATCHER).frozen.count, 0);
    let lost = sim.majority_of(cell, &[WATCHER, player]);
    lost.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
    sim.run_for(secs(10));
    assert_eq!(sim.say(player, "anybody?"), Outcome::Refused { why: Refusal::NoMajority });

    let truth = frozen(&mut sim);
    assert!(truth.contains(&cell));
    shows_within(&mut sim, 50, "the frozen cells show", |seen| seen.frozen.cells == truth);
    let seen = last_shown(&sim, WATCHER);
    assert_eq!(seen.peers as usize, 120 - lost.len());
    assert!(seen.stalled > 0 && seen.refusals.iter().any(|it| it.why == Refusal::NoMajority), "{seen:?}");

    lost.iter().for_each(|peer| sim.restart(*peer));
    shows_within(&mut sim, 70, "they clear", |seen| (seen.frozen.count, seen.stalled, seen.peers) == (0, 0, 120));
    sim.assert_promises_kept();
}

#[test]
fn a_peer_that_returns_to_groups_that_went_on_reports_none_of_them_frozen() {
    let (mut sim, away) = (world_of(80), PeerNo(7));
    let cells = (0..sim.population().world().cells).map(CellId);
    let fellows =
        cells.map(|cell| sim.voters(cell)).find(|voters| voters.contains(&away) && !voters.contains(&WATCHER));
    sim.crash(away, DiskFate::Kept);
    fellows.unwrap().into_iter().filter(|it| *it != away).for_each(|fellow| sim.leave(fellow));
    sim.restart(away);
    sim.run_for(secs(20));
    for _ in 0..3 {
        assert_eq!(overview(&mut sim, WATCHER).frozen.cells, []);
        sim.run_for(secs(46));
    }
}

#[test]
fn a_cell_that_one_more_loss_would_freeze_is_endangered() {
    let mut sim = world_of(2);
    assert_eq!(overview(&mut sim, WATCHER).endangered.count, sim.population().world().cells);
}

#[test]
fn nothing_is_sent_until_somebody_looks_and_many_watchers_share_one_walk() {
    let mut sim = world_of(150);
    let sent = meter(&mut sim);
    sim.run_for(secs(50));
    assert_eq!(sent.load(Relaxed), 0);
    overview(&mut sim, WATCHER);
    let alone = sent.swap(0, Relaxed);
    assert!((2 * 149..2 * 170).contains(&alone), "{alone} messages");

    sim.run_for(secs(50));
    assert_eq!(sent.load(Relaxed), 0);
    let watchers = BTreeSet::from_iter((0..30).map(PeerNo));
    watchers.iter().for_each(|peer| sim.request(*peer, Request::Overview { tag: u32::MAX, within_ms: None }));
    sim.run_for(secs(10));
    watchers.iter().for_each(|peer| assert_eq!(last_shown(&sim, *peer).peers, 150));
    assert!(sent.load(Relaxed) < 6 * alone, "{sent:?} messages for thirty, and {alone} for one");
}

#[test]
fn a_walk_goes_round_peers_that_have_just_died() {
    let mut sim = world_of(150);
    sim.peers().filter(|peer| peer.0 % 5 == 1).for_each(|peer| sim.crash(peer, DiskFate::Kept));
    let seen = overview(&mut sim, WATCHER);
    assert_eq!((seen.peers, seen.coverage), (120, 1.0));
}

#[test]
fn a_peer_that_is_cut_off_from_many_does_not_take_itself_for_the_world() {
    let mut sim = world_of(45);
    sim.partition(&[WATCHER], Direction::Both);
    sim.run_for(secs(60));
    assert_eq!(overview(&mut sim, WATCHER).coverage, 0.0);
}

#[test]
fn a_liar_counts_as_one_among_a_few_and_among_many_as_little_more_than_its_range() {
    for (peers, most) in [(12, 12), (150, 200)] {
        let mut sim = world_of(peers);
        let asked = Arc::new(AtomicUsize::new(0));
        let first = asked.clone();
        sim.intercept(move |_, from, to, packet| {
            if from == WATCHER && peer::hostile::is_of_an_overview(&packet.head) {
                _ = first.compare_exchange(0, to.index(), Relaxed, Relaxed);
            }
            Verdict::Pass
        });
        sim.request(WATCHER, Request::Overview { tag: u32::MAX, within_ms: None });
        sim.within(1, "somebody is asked", |_| asked.load(Relaxed) != 0);
        let victim = sim.contact(WATCHER);
        sim.tamper(PeerNo(asked.load(Relaxed) as u32), |liar| liar.inflate_figures(victim));
        sim.run_for(secs(10));
        let seen = last_shown(&sim, WATCHER);
        assert!(seen.releases.iter().any(|it| it.rules == 0), "the lie was not heard");
        assert!(seen.peers <= most && seen.playing <= most && seen.actions.count <= 1200, "{seen:?}");
    }
}

#[test]
fn a_walk_that_outlasts_its_client_shows_the_frozen_cells_that_it_has_found() {
    let mut sim = world_of(120);
    assert_eq!(overview(&mut sim, WATCHER).frozen.count, 0);
    sim.majority_of(CellId(3), &[WATCHER]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(46));
    sim.intercept(|_, _, to, packet| {
        if to == WATCHER && peer::hostile::sums_up_a_sound_range(&packet.head) { Verdict::Drop } else { Verdict::Pass }
    });
    let (asked, seen) = (sim.now(), overview(&mut sim, WATCHER));
    assert!(sim.now() - asked >= secs(10), "the walk has ended in time");
    assert!(seen.frozen.count > 0 && seen.coverage < 1.0 && seen.age_ms < 45_000, "{seen:?}");
}

#[test]
fn a_cell_with_no_voter_online_shows_as_frozen() {
    let mut sim = world_of(60);
    let cell = (1..).map(CellId).find(|cell| !sim.voters(*cell).contains(&WATCHER)).unwrap();
    sim.voters(cell).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(70));
    let (shown, truth) = (overview(&mut sim, WATCHER).frozen.cells, frozen(&mut sim));
    assert!(shown.contains(&cell), "a frozen cell does not show");
    assert!(shown.iter().all(|it| truth.contains(it)), "{shown:?} show, and only {truth:?} are frozen");
}

#[test]
fn among_friends_a_cell_shows_as_frozen_as_soon_as_a_voter_misses_its_majority() {
    let mut sim = world_of(5);
    sim.all_but(&[WATCHER, PeerNo(1)]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.within(7, "the deaths are noticed", |sim| {
        sim.status(WATCHER).hosted.iter().all(|it| it.voters_down.len() == 3)
    });
    let seen = overview(&mut sim, WATCHER);
    assert_eq!((seen.frozen.cells, seen.working), (frozen(&mut sim), 0));
}

#[test]
fn below_a_parent_with_no_voter_online_it_lists_what_anybody_knows_of_and_says_that_there_may_be_more() {
    let mut sim = Sim::story("peers.online = 60\nworld.cells_per_peer = 9\nworld.cell_kb = 1\nworld.view_kb = 0");
    let parent = CellId(1);
    let watcher = sim.peers().find(|peer| !sim.voters(parent).contains(peer)).unwrap();
    let child = (513..540).map(CellId).find(|cell| !sim.voters(*cell).contains(&watcher)).unwrap();
    assert!(matches!(sim.ask(watcher, |tag| Request::Peek { tag, cell: Some(child) }), Reply::Peek { .. }));
    assert!(overview(&mut sim, watcher).counts_offline_cells);
    let voters = BTreeSet::from_iter([sim.voters(parent), sim.voters(child)].concat());
    voters.into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(70));
    let (seen, truth) = (overview(&mut sim, watcher), frozen(&mut sim));
    assert!(seen.frozen.cells.contains(&parent) && seen.frozen.cells.contains(&child), "{:?}", seen.frozen);
    assert!(seen.frozen.cells.iter().all(|it| truth.contains(it)), "{:?}, and only {truth:?} are frozen", seen.frozen);
    assert_eq!((seen.coverage, seen.counts_offline_cells), (1.0, false));
}
