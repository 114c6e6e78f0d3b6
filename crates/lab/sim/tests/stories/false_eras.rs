//! A peer that is alone is shown a later era of its cell, by somebody whom its replica does not name. It cannot tell a
//! former voter who has accepted a loss from a liar.

use api::{Reply, Request};
use driftmoor_sim::Sim;
use peer::hostile::{self, Lie};
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::given_up::{ANN, BO, accept_together, put_back};
use crate::outsiders::replica;
use crate::pretenders::{seatless_guest, tell};
use crate::small_worlds::{founded, world_of};
use crate::telling::{Telling, is_saved, secs};

#[test]
fn a_player_is_not_led_back_from_an_era_that_one_stranger_to_its_replica_has_shown() {
    let (mut sim, cell) = (founded(1, 1), CellId(0));
    sim.back_up(ANN);
    assert_eq!(sim.join(ANN), BO);
    sim.gets_through(20, BO);
    sim.leave(ANN);
    let friends = [BO, sim.join(BO), sim.join(BO), sim.join(BO)];
    friends.into_iter().for_each(|player| sim.gets_through(20, player));
    let (player, ann) = (friends[3], sim.id(ANN));
    let is_a_stranger = |sim: &mut Sim| {
        replica(sim, player, cell).is_some_and(|(_, it)| it.voters.len() == 4 && it.voters.iter().all(|it| it.1 != ann))
    };
    sim.within(120, "they vote without her", is_a_stranger);
    assert!(is_saved(sim.say(BO, "given up")));
    friends.into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    put_back(&mut sim, &[ANN]);
    accept_together(&mut sim, &[ANN]);
    sim.gets_through(40, ANN);
    sim.forget_what_was_seen(player);
    sim.rejoin(player, ANN);
    sim.gets_through(60, player);
    assert!(is_saved(sim.say(player, "we go on")) && is_a_stranger(&mut sim));

    [ANN, player].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    friends.into_iter().for_each(|peer| sim.restart(peer));
    sim.gets_through(40, BO);
    sim.run_for(secs(30));
    sim.forget_what_was_seen(player);
    if let Reply::Look { scene, .. } = sim.ask(player, |tag| Request::Look { tag }) {
        assert!(scene.view.chat.iter().any(|line| line.text == "we go on"), "its saved action has gone");
    }
    assert!(!sim.status(player).alarms.is_empty());
}

/// The liar has gone, and all have restarted.
fn shown_a_false_era(victim: PeerNo) -> Sim {
    let mut sim = world_of(3);
    let (liar, cell) = (seatless_guest(&mut sim), sim.cell_of(victim).unwrap());
    let others = sim.all_but(&[liar, victim]);
    others.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.run_for(secs(20));
    let since = sim.now();
    tell(&mut sim, liar, victim, cell, [Lie::Coordinating { with: Vec::new() }]);
    sim.run_for(secs(1));
    let tape = sim.record(|sim| {
        sim.request(victim, Request::Audit { tag: 99, cell });
        tell(sim, liar, victim, cell, [Lie::Coordinating { with: Vec::new() }]);
    });
    let serial = tape.iter().filter(|it| it.1 == liar).find_map(|it| hostile::audit_in(&it.2.head)).unwrap();
    tell(&mut sim, liar, victim, cell, [Lie::Coordinating { with: Vec::new() }, Lie::Audit(serial)]);
    sim.run_for(secs(2));
    assert!(sim.was_told(victim, since, |it| matches!(it, Reply::Audit { tag: 99, .. })), "the scene is not set");
    [liar, victim].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    others.iter().chain(&[victim]).for_each(|&peer| sim.restart(peer));
    sim.gets_through(30, others[0]);
    sim
}

#[test]
#[should_panic(expected = "known issue 250: the player is shut out")]
fn nor_is_it_shut_out_by_one_who_has_made_an_era_up() {
    let mut sim = shown_a_false_era(BO);
    assert!(
        sim.run_until(secs(360), |sim| sim.is_in_play(BO) && is_saved(sim.say(BO, "hello"))),
        "known issue 250: the player is shut out"
    );
}

#[test]
fn its_owners_word_lets_it_in_again_and_gives_up_nothing() {
    let mut sim = shown_a_false_era(BO);
    assert!(is_saved(sim.say(ANN, "saved meanwhile")));
    sim.run_for(secs(30));
    assert!(sim.status(BO).alarms.iter().any(|it| it.trouble == api::Trouble::Forked));
    accept_together(&mut sim, &[BO]);
    sim.gets_through(30, BO);
    assert!(sim.look(BO).view.chat.iter().any(|line| line.text == "saved meanwhile"));
}
