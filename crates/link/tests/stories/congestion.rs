//! Loss beyond a peer's own line must not make it send more.

use std::time::Duration;

use driftmoor_link::{Class, Health};
use wire::{Blob, Reach};

use crate::net::{Net, ms, stand_in};

#[test]
fn peers_that_start_together_behind_one_bottleneck_all_meet() {
    for seed in 0..3 {
        let mut net = Net::strangers(24, seed);
        // 1 Mbit/s, which is enough once they have met.
        net.core.0 = Duration::from_micros(8);
        net.form((0..24).collect());
        net.run(ms(90_000));
        net.forget();
        net.run(ms(10_000));
        let has_met = |a: usize, b| a == b || net.health(a, b) != Health::Down && net.nodes[a].links.heard(net.id(b));
        let met: usize = (0..24).map(|a| (0..24).filter(|&b| has_met(a, b)).count()).sum();
        let kbit = net.nodes.iter().flat_map(|node| &node.sent).map(|(_, size, _)| size * 8).sum::<usize>() / 10_000;
        assert!(met == 24 * 24 && kbit < 1000, "{met} have met, and all send {kbit} kbit/s, seed {seed}");
    }
}

#[test]
fn heavy_loss_does_not_keep_a_peer_probing_its_line() {
    let mut net = Net::settled(9, 1);
    let mut probing = |loss| {
        net.nodes[0].loss = loss;
        net.jitter = if loss > 0.0 { ms(30) } else { net.jitter };
        net.run(ms(30_000));
        let before = net.nodes[0].links.usage().probing;
        net.run(ms(300_000));
        net.nodes[0].links.usage().probing - before
    };
    let (calm, lossy) = (probing(0.0), probing(0.4));
    assert!(lossy < 3 * calm, "{lossy} against {calm}");
}

#[test]
fn a_question_that_is_repeated_during_a_handshake_arrives_once() {
    let mut net = Net::strangers(2, 2);
    ["where?", "who?", "where?"].into_iter().for_each(|it| net.send(0, 1, Class::Lookup, it, Blob::default()));
    net.run(ms(1000));
    assert!(net.inbox(1).iter().map(|(_, head, _)| head).eq(["where?", "who?"]));
}

#[test]
fn what_a_forwarder_has_lost_of_a_copy_is_not_repeated_in_the_games_lane() {
    let mut net = Net::settled(3, 3);
    net.cut(0, 1);
    net.run(ms(10_000));
    let of_the_game = |net: &Net| net.nodes[2].links.usage().sent[Class::Event as usize];
    let before = of_the_game(&net);
    for _ in 0..10 {
        net.cuts.insert((2, 1));
        net.send(0, 1, Class::View, "a page", stand_in(100_000));
        net.run(ms(300));
        net.cuts.remove(&(2, 1));
        net.run(ms(10_000));
    }
    assert_eq!(net.inbox(1).len(), 10);
    assert!(of_the_game(&net) - before < 150_000, "{}", of_the_game(&net) - before);
}

#[test]
fn a_lasting_queue_on_the_way_in_is_told_to_partners_and_a_stall_is_not() {
    for is_lasting in [false, true] {
        let mut net = Net::settled(9, 4);
        match is_lasting {
            true => net.nodes[0].downlink_wait = ms(150),
            false => net.stall(0, ms(150)),
        }
        for _ in 0..40 {
            (1..9).for_each(|to| net.send(0, to, Class::Commit, "entry", Blob::default()));
            net.run(ms(50));
        }
        assert_eq!(net.nodes[1].links.vitals(net.id(0)).unwrap().is_slow(), is_lasting);
    }
}

#[test]
fn a_peer_is_starved_by_many_pauses_and_not_by_two_and_soon_recovers() {
    let mut net = Net::settled(29, 5);
    let is_starved = |net: &Net| net.nodes[0].links.is_starved(net.now);
    for pauses in 0..6 {
        assert!(pauses > 2 || !is_starved(&net));
        net.pause(0, ms(900));
        net.run(ms(901));
    }
    assert!(is_starved(&net));
    net.run(ms(8000));
    assert!(!is_starved(&net));
}

#[test]
fn a_dead_peer_that_has_been_released_is_not_dialled_on_and_on() {
    let mut net = Net::settled(29, 6);
    net.kill(0);
    net.run(ms(2000));
    assert_eq!(net.reports(Health::Down), 28);
    let dials = |net: &Net| net.nodes.iter().map(|node| node.links.usage().dials).sum::<u64>();
    let (dead, before) = (net.id(0), dials(&net));
    (1..29).for_each(|n| net.with(n, |links, _| links.release(dead)));
    net.run(ms(10_000));
    assert!(dials(&net) - before < 10, "{} dials", dials(&net) - before);
}

#[test]
fn an_open_peer_whose_trial_calls_came_late_does_not_go_on_thinking_that_it_is_hidden() {
    let mut net = Net::strangers(16, 7);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
    net.form((1..16).collect());
    net.form(vec![0, 1, 2]);
    net.run(ms(5000));
    (3..16).for_each(|caller| net.nodes[caller].downlink_wait = ms(500));
    net.run(ms(10_000));
    let addr = net.nodes[0].contact.addr;
    net.with(0, |links, now| links.listen_at(now, addr));
    net.run(ms(8000));
    assert_eq!(net.nodes[0].links.own_vitals().reach, Reach::Cone);
    (3..16).for_each(|caller| net.nodes[caller].downlink_wait = ms(0));
    net.run(ms(20_000));
    assert_eq!(net.nodes[0].links.own_vitals().reach, Reach::Open);
}

#[test]
fn a_peer_that_has_lost_many_partners_dials_them_in_turns_and_finds_all_soon_after_the_first() {
    let mut net = Net::settled(35, 8);
    let cut_off = net.id(0);
    for n in 1..35 {
        net.cut(0, n);
        net.with(n, |links, _| links.release(cut_off));
    }
    net.run(ms(40_000));
    net.forget();
    net.run(ms(30_000));
    assert!(net.nodes[0].sent.len() < 30 * 35, "{} packets a second", net.nodes[0].sent.len() / 30);
    net.cuts.clear();
    net.run(ms(5000));
    assert!((1..35).all(|n| net.health(0, n) == Health::Up));
}
