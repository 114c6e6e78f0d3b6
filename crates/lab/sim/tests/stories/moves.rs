//! A peer that hosts nothing has only its saved contacts by which to find the world again.

use rules::Action;
use stage::FOUNDER;

use crate::small_worlds::founded;
use crate::telling::{Telling, secs};

/// All others move, `at_once` at a time. The player is killed `after_ms` after the last, and moves too.
fn finds_the_others(count: usize, at_once: usize, after_ms: u32) {
    let mut sim = founded(1, 1);
    for _ in 1..count {
        let newcomer = sim.join(FOUNDER);
        sim.gets_through(10, newcomer);
    }
    sim.run_for(secs(60));
    // The player must host nothing, and a repair may recruit it while the others move.
    let scene = |nth: usize| {
        let mut peers = sim.copy_to_loopback(&Vec::from_iter(sim.peers()));
        let mut others = peers.everybody();
        peers.start(&others);
        peers.run_for(secs(20));
        let player = *others.iter().filter(|&&peer| peers.status(peer).hosted.is_empty()).nth(nth)?;
        others.retain(|&peer| peer != player);
        for movers in others.chunks(at_once) {
            peers.run_for(secs(5));
            peers.restart_elsewhere(movers);
        }
        peers.run_for(secs(1) * after_ms / 1000);
        peers.status(player).hosted.is_empty().then_some((peers, player))
    };
    let (mut peers, player) = (0..3).find_map(scene).expect("the scene is not set");
    peers.restart_elsewhere(&[player]);
    peers.save(player, Action::Say { text: "found you".into() }).unwrap();
}

#[test]
fn a_peer_that_is_killed_a_moment_after_its_friends_have_moved_finds_them() {
    finds_the_others(12, 11, 200);
}

#[test]
fn so_does_one_that_has_many_contacts() {
    finds_the_others(45, 44, 3000);
}
