//! One voter runs altered code, and lies to a player.

use api::{Reply, Wait};
use driftmoor_sim::Sim;
use peer::Falsehood::*;
use peer::Note;
use peer::hostile::Lie;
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

#[test]
fn a_player_who_is_sent_after_its_avatar_to_the_wrong_cell_finds_its_way_back() {
    for wrong in 0..8 {
        let (mut sim, player, cell, coordinator) = at_play();
        let liar = sim.majority_of(cell, &[player, coordinator])[0];
        let cut = sim.estrange(&[player, coordinator]);
        sim.pause(coordinator);
        sim.pause(player);
        sim.run_for(secs(2));
        tell(&mut sim, liar, player, cell, [Lie::Elsewhere(CellId(wrong))]);
        sim.resume(player);
        sim.run_for(secs(1));
        sim.resume(coordinator);
        sim.mend(cut);
        sim.gets_through(15, player);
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
