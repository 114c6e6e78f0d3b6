//! One voter runs altered code, and lies to a player.

use api::{Outcome, Refusal, Reply, Wait};
use driftmoor_sim::{Sim, Verdict};
use peer::Falsehood::*;
use peer::Note;
use peer::hostile::{self, Lie};
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::lying_voters::at_play;
use crate::pretenders::tell;
use crate::telling::{Telling, is_saved, secs};

fn restart(sim: &mut Sim, player: PeerNo) {
    sim.crash(player, DiskFate::Kept);
    sim.restart(player);
}

#[test]
fn a_player_who_was_told_of_more_crossings_than_its_avatar_has_made_gets_in_again() {
    for (lied_for, restarts) in [(20, true), (2, true), (20, false)] {
        let (mut sim, player, cell, liar) = at_play();
        sim.have_lie(liar, &[InflateCrossings]);
        restart(&mut sim, player);
        sim.run_for(secs(lied_for));
        assert!(sim.notes().iter().any(|(.., note)| *note == Note::Lied { cell, lie: InflateCrossings }));
        sim.have_lie(liar, &[]);
        // The false count goes along, and the cell that it came from is no longer asked.
        sim.saves(player, rules::Action::Sail { cell: CellId(cell.0 ^ 1) });
        if restarts {
            restart(&mut sim, player);
        }
        sim.within(15, "it is let in", |sim| sim.cell_of(player) == Some(CellId(cell.0 ^ 1)));
        sim.gets_through(1, player);
        sim.travel(player, cell);
    }
}

#[test]
fn so_it_does_if_its_avatar_has_stayed_where_it_was() {
    let (mut sim, player, cell, liar) = at_play();
    sim.have_lie(liar, &[InflateCrossings]);
    restart(&mut sim, player);
    sim.run_for(secs(20));
    assert!(sim.notes().iter().any(|(.., note)| *note == Note::Lied { cell, lie: InflateCrossings }));
    sim.have_lie(liar, &[]);
    restart(&mut sim, player);
    sim.run_for(secs(15));
    assert!(is_saved(sim.say(player, "I am back")), "the player is locked out");
    sim.travel(player, CellId(cell.0 ^ 1));
}

/// The liar speaks while the cell is silent. It also names itself as the coordinator of the `wrong` cell, in a huge epoch.
fn finds_its_way_back_from(wrong: impl Fn(CellId) -> CellId, nth_voter: usize) -> bool {
    let (mut sim, player, cell, coordinator) = at_play();
    let liar = sim.majority_of(cell, &[player, coordinator])[nth_voter];
    let home = peer::genesis::home_of(sim.population().world(), sim.id(player));
    let cut = sim.estrange(&[player, coordinator]);
    sim.pause(coordinator);
    sim.pause(player);
    sim.run_for(secs(2));
    tell(&mut sim, liar, player, cell, [Lie::Elsewhere(wrong(home))]);
    sim.resume(player);
    sim.run_for(secs(1));
    sim.resume(coordinator);
    sim.mend(cut);
    sim.run_for(secs(5));
    is_saved(sim.say(player, "I am back"))
}

#[test]
fn a_player_who_is_sent_after_its_avatar_to_the_wrong_cell_finds_its_way_back() {
    let (sim, player, ..) = at_play();
    let home = peer::genesis::home_of(sim.population().world(), sim.id(player));
    for wrong in (0..8).map(CellId).filter(|&cell| cell != home) {
        assert!(finds_its_way_back_from(|_| wrong, 0), "from cell {wrong}");
    }
}

#[test]
#[should_panic(expected = "known issue K62: its route is diverted")]
fn so_it_does_if_that_is_its_home_or_its_own_cell_and_the_liar_votes_there_too() {
    let (_, _, own, _) = at_play();
    // The lie must come before the true successor's call, and not every voter's does.
    for liar in 0..5 {
        let found = [finds_its_way_back_from(|home| home, liar), finds_its_way_back_from(|_| own, liar)];
        assert!(found == [true; 2], "known issue K62: its route is diverted");
    }
}

#[test]
fn no_voter_can_end_a_players_session() {
    let alone = || Lie::Coordinating { with: Vec::new() };
    for lies in [vec![Lie::Forked], vec![Lie::Fenced], vec![alone(), Lie::Forked], vec![alone(), Lie::Fenced]] {
        let (mut sim, player, cell, coordinator) = at_play();
        let (liar, began) = (sim.majority_of(cell, &[player, coordinator])[0], sim.now());
        tell(&mut sim, liar, player, cell, lies);
        sim.run_for(secs(15));
        let is_final = |it: &Reply| matches!(it, Reply::Waiting { why: Wait::TwoHistories | Wait::PlayingElsewhere });
        assert!(!sim.was_told(player, began, is_final), "a voter's word is taken");
        sim.gets_through(1, player);
    }
}

#[test]
fn no_client_is_told_saved_for_what_nobody_holds() {
    let (mut sim, player, _, liar) = at_play();
    sim.have_lie(liar, &[FeignSaved]);
    let id = sim.send(player, rules::Action::Say { text: "is this kept?".into() });
    sim.run_for(secs(1));
    assert!(!sim.outcome(player, id).is_some_and(is_saved), "a coordinator's word is taken");
    sim.within(15, "it has an outcome", |sim| sim.outcome(player, id).is_some());
    sim.have_lie(liar, &[]);
    sim.assert_promises_kept();
}

#[test]
#[should_panic(expected = "known issue K49: a follower is the source")]
fn no_follower_can_make_itself_the_source_of_a_players_events() {
    let (mut sim, player, cell, coordinator) = at_play();
    let (liar, version) = (sim.majority_of(cell, &[player, coordinator])[0], sim.look(player).version);
    tell(&mut sim, liar, player, cell, [Lie::Feed(version, wire::Epoch(999_999))]);
    sim.run_for(secs(1));
    let source = sim.peer(player).unwrap().source_of(cell);
    assert!(source != Some(sim.id(liar)), "known issue K49: a follower is the source");
}

/// They pass over questions that they do not know. Their receipts would name no action, and so count for as little as none.
fn with_voters_of_an_earlier_release(sim: &mut Sim) {
    sim.intercept(|_, _, _, packet| {
        let is_new = |kind: &String| ["RouteTalk Check", "FeedTalk Receipt"].contains(&kind.as_str());
        let is_unheard = hostile::kinds_of(&packet.head[1..]).is_some_and(|it| it.0.iter().any(is_new));
        if is_unheard { Verdict::Drop } else { Verdict::Pass }
    });
}

/// A player who does not vote in its cell, that cell, and its coordinator.
fn with_a_seatless_player() -> (Sim, PeerNo, CellId, PeerNo) {
    let (mut sim, player, ..) = at_play();
    let cell = (0..8).map(CellId).find(|&it| !sim.voters(it).contains(&player)).unwrap();
    (sim.cell_of(player) != Some(cell)).then(|| sim.travel(player, cell));
    let coordinator = sim.coordinator(cell).unwrap();
    (sim, player, cell, coordinator)
}

#[test]
fn voters_who_second_nothing_keep_no_player_from_yielding_to_a_later_login() {
    let (mut sim, player, cell, coordinator) = with_a_seatless_player();
    with_voters_of_an_earlier_release(&mut sim);
    tell(&mut sim, coordinator, player, cell, [Lie::Fenced]);
    sim.run_for(secs(3));
    assert_eq!(sim.say(player, "am I still in?"), Outcome::Refused { why: Refusal::PlayingElsewhere });
}
