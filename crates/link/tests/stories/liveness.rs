use driftmoor_link::{Class, Condition, Health, Output};
use wire::{Blob, Contact, Time};

use crate::net::{Net, ms, quantile, stand_in};

#[test]
fn all_partners_learn_of_a_silent_death_in_about_a_second() {
    let slowest = (0..11).map(|seed| {
        let mut net = Net::settled(29, seed);
        let died = net.now;
        net.kill(0);
        net.run(ms(2000));
        assert_eq!(net.reports(Health::Down), 28);
        (1..29).map(|n| net.reported(n, 0, Health::Down).unwrap() - died).max().unwrap()
    });
    assert!(quantile(slowest.collect(), 0.5) < ms(1200));
}

#[test]
fn a_peer_that_speaks_to_everybody_and_then_dies_is_noticed_no_later() {
    let mut net = Net::settled(29, 16);
    (1..29).for_each(|n| net.send(0, n, Class::Event, "last words", Blob::default()));
    net.kill(0);
    net.run(ms(2000));
    assert_eq!(net.reports(Health::Down), 28);
}

#[test]
fn a_backlog_that_has_drained_holds_up_no_verdict() {
    let mut net = Net::settled(9, 1);
    let two_seconds = net.nodes[1].kbit as usize * 250;
    (0..20).for_each(|n| net.send(1, 2 + n % 7, Class::Event, "a burst", stand_in(two_seconds / 20)));
    net.run(ms(3000));
    assert!(net.nodes[1].links.own_vitals().is_overrun(), "the burst made no backlog");
    net.kill(0);
    net.run(ms(5000));
    let (first, own) =
        ((2..9).filter_map(|n| net.reported(n, 0, Health::Down)).min(), net.reported(1, 0, Health::Down));
    assert!(own.is_some_and(|own| own - first.unwrap() < ms(300)), "at {own:?}, and another at {first:?}");
}

#[test]
fn watching_28_partners_costs_under_8_packets_a_second() {
    let mut net = Net::settled(29, 1);
    net.run(ms(120_000));
    assert!(net.nodes.iter().all(|node| node.sent.len() < 8 * 120));
}

#[test]
fn nobody_is_reported_down_when_one_packet_in_twenty_is_lost() {
    let mut net = Net::settled(29, 2);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.05);
    net.run(ms(300_000));
    assert_eq!(net.reports(Health::Down), 0);
    assert!(net.nodes.iter().all(|node| node.sent.len() < 20 * 300));
}

#[test]
fn nobody_is_reported_down_when_routers_suddenly_fill() {
    let mut net = Net::settled(29, 3);
    for other_kbit in [12_000, 0].repeat(10) {
        net.nodes[..6].iter_mut().for_each(|node| node.other_kbit = other_kbit);
        net.run(ms(10_000));
    }
    assert_eq!(net.nodes[0].router_wait(1.0), ms(200));
    assert_eq!(net.reports(Health::Down), 0);
}

#[test]
fn a_peer_that_wakes_from_a_pause_accuses_nobody_and_is_soon_up_again() {
    let mut net = Net::settled(12, 4);
    net.pause(0, ms(7000));
    net.run(ms(7000));
    assert!((1..12).all(|n| net.health(n, 0) == Health::Down));
    net.run(ms(3000));
    assert!((1..12).all(|n| net.health(n, 0) == Health::Up));
    net.run(ms(10_000));
    assert!((1..12).all(|n| net.reported(0, n, Health::Down).is_none() && net.is_direct(0, n)));
}

#[test]
fn peers_that_share_too_few_processors_accuse_nobody_and_are_as_quick_as_ever_afterwards() {
    let mut net = Net::settled(29, 17);
    let mut runs_at = [net.now; 29];
    for step in 0..6000 {
        // Each runs for a moment, and then waits its turn. The queue grows for ten seconds, to a second.
        for (n, runs_at) in runs_at.iter_mut().enumerate() {
            if *runs_at < net.now {
                let wait = ms(net.rng.u64(..=step.min(1000)));
                *runs_at = net.now + wait;
                net.pause(n, wait);
            }
        }
        net.run(ms(10));
    }
    net.run(ms(15_000));
    assert_eq!(net.reports(Health::Down), 0);
    assert!((1..29).all(|n| net.is_direct(0, n)));
    net.kill(0);
    net.run(ms(2000));
    assert_eq!(net.reports(Health::Down), 28);
}

#[test]
fn punctual_peers_bear_with_one_that_is_starved_and_still_notice_anothers_death_at_once() {
    let mut net = Net::settled(29, 18);
    for turn in 0..80 {
        let wait = ms((turn * 25).min(1500));
        net.pause(0, wait);
        net.run(wait + ms(1));
    }
    assert_eq!(net.reports(Health::Down), 0);
    net.kill(1);
    net.pause(0, ms(1500));
    net.run(ms(2000));
    assert!((2..29).all(|n| net.health(n, 1) == Health::Down));
}

#[test]
fn a_peer_that_is_cut_off_is_slower_to_accuse_but_does_and_recovers_when_the_cut_heals() {
    let mut net = Net::settled(12, 5);
    (1..12).for_each(|n| net.cut(0, n));
    net.run(ms(30_000));
    for n in 1..12 {
        assert!(net.reported(0, n, Health::Down).unwrap() > net.reported(n, 0, Health::Down).unwrap());
    }
    net.cuts.clear();
    net.run(ms(4000));
    assert!((1..12).all(|n| net.health(0, n) == Health::Up && net.health(n, 0) == Health::Up));
}

#[test]
fn a_peer_that_can_send_but_not_hear_ends_up_down() {
    let mut net = Net::settled(9, 6);
    net.cuts.extend((1..9).map(|n| (n, 0)));
    for _ in 0..100 {
        (1..9).for_each(|n| net.send(0, n, Class::Commit, "append", Blob::default()));
        net.run(ms(100));
    }
    assert!((1..9).all(|n| net.health(0, n) == Health::Down && net.health(n, 0) == Health::Down));
}

#[test]
fn one_of_two_peers_notices_the_others_death() {
    let mut net = Net::settled(2, 7);
    net.kill(1);
    net.run(ms(4500));
    assert_eq!(net.health(0, 1), Health::Down);
}

#[test]
fn a_restart_is_reported_before_anything_that_the_new_boot_says() {
    let mut net = Net::settled(5, 8);
    net.restart(0);
    net.send(0, 1, Class::Vote, "hello", Blob::default());
    net.run(ms(300));
    let restarted = Output::Restarted(net.id(0));
    assert!((1..5).all(|n| net.nodes[n].log.iter().filter(|(_, output)| *output == restarted).count() == 1));
    let position = |wanted: &dyn Fn(&Output) -> bool| net.nodes[1].log.iter().position(|(_, output)| wanted(output));
    assert!(position(&|output| *output == restarted) < position(&|output| matches!(output, Output::Message { .. })));
}

#[test]
fn of_two_machines_with_one_key_the_one_that_says_goodbye_is_the_one_that_is_reached() {
    for seed in 0..20 {
        let (mut net, [friend, old, new]) = (Net::strangers(3, seed), [seed as usize % 2, 1 - seed as usize % 2, 2]);
        net.form(vec![friend, old]);
        net.run(ms(5000));
        net.twin(new, old);
        let contact = net.nodes[friend].contact;
        net.with(new, |links, now| links.hold(now, contact));
        net.run(ms(20_000 + 370 * seed));
        net.with(old, |links, now| links.set_condition(now, Condition::Leaving { rank: 0 }));
        net.with(old, |links, now| links.check(now, contact));
        net.run(ms(400));
        for _ in 0..5 {
            net.send(new, friend, Class::Vote, "let me in", Blob::default());
            net.run(ms(60));
            net.send(friend, old, Class::Vote, "give me your vote", Blob::default());
        }
        net.run(ms(200));
        assert_eq!(net.inbox(old).len(), 5, "seed {seed}");
    }
}

#[test]
fn of_two_machines_with_one_key_the_one_that_stays_is_reached_once_the_other_has_left() {
    for seed in 0..40 {
        let (mut net, [friend, stayer, visitor]) =
            (Net::strangers(3, seed), [seed as usize % 2, 1 - seed as usize % 2, 2]);
        net.form(vec![friend, stayer]);
        net.run(ms(5000));
        let (contact, key) = (net.nodes[friend].contact, net.id(stayer));
        net.twin(visitor, stayer);
        net.with(visitor, |links, now| links.hold(now, contact));
        net.run(ms(20_000 + 370 * seed));
        net.with(visitor, |links, now| links.set_condition(now, Condition::Leaving { rank: 0 }));
        net.with(visitor, |links, now| links.check(now, contact));
        net.run(ms(400));
        net.pause(visitor, ms(600_000));
        net.run(ms(10_000));
        net.with(friend, |links, _| assert_eq!(links.state(key), (Health::Up, Condition::Well), "seed {seed}"));
        net.send(friend, stayer, Class::Vote, "still there?", Blob::default());
        net.run(ms(1000));
        assert_eq!(net.inbox(stayer).len(), 1, "seed {seed}");
    }
}

#[test]
fn the_address_that_a_peer_was_heard_from_beats_an_old_contact() {
    let mut net = Net::settled(3, 9);
    let old = net.nodes[0].contact;
    net.nodes[0].contact.addr.set_port(9);
    net.restart(0);
    net.run(ms(500));
    net.with(1, |links, now| links.send(now, &old, Class::Vote, "found you".into(), Blob::default()));
    net.run(ms(100));
    assert_eq!(net.inbox(0).len(), 1);
}

#[test]
fn a_second_address_is_tried_when_the_first_fails() {
    let mut net = Net::strangers(2, 10);
    let right = net.nodes[1].contact;
    net.with(0, |links, now| {
        links.hold(now, Contact { addr: ([127, 0, 0, 1], 9).into(), ..right });
        links.hold(now, right);
    });
    net.run(ms(5000));
    assert!(net.nodes[0].links.heard(right.id));
}

#[test]
fn a_change_of_condition_reaches_all_partners_at_once() {
    let mut net = Net::settled(9, 11);
    net.with(0, |links, now| links.set_condition(now, Condition::Leaving { rank: 0 }));
    let (told, leaving) = (net.now, Output::Condition { peer: net.id(0), condition: Condition::Leaving { rank: 0 } });
    net.run(ms(20_000));
    for node in &net.nodes[1..] {
        let news: Vec<_> = node.log.iter().filter(|(_, output)| matches!(output, Output::Condition { .. })).collect();
        assert!(matches!(news[..], [(at, output)] if *output == leaving && *at - told < ms(100)));
    }
}

#[test]
fn remoteness_is_the_mean_round_trip_to_partners() {
    let net = Net::settled(12, 12);
    let truth = (1..12).map(|n| 2 * net.distance(0, n)).sum::<std::time::Duration>() / 11;
    let told = net.nodes[1].links.vitals(net.id(0)).unwrap().remoteness_ms;
    assert!(ms(told.into()).abs_diff(truth) < ms(6), "{told} against {truth:?}");
}

#[test]
fn locations_tell_the_round_trip_between_peers_that_have_never_spoken() {
    let mut net = Net::strangers(36, 12);
    for line in 0..6 {
        net.form((0..6).map(|n| 6 * line + n).collect());
        net.form((0..6).map(|n| 6 * n + line).collect());
        net.form((0..6).map(|n| 6 * n + (n + line) % 6).collect());
    }
    net.run(ms(90_000));
    let vitals = |n: usize| net.nodes[n].links.own_vitals();
    let pairs = (0..36).flat_map(|a| (0..a).map(move |b| (a, b)));
    let strangers = pairs.filter(|&(a, b)| !net.nodes[a].links.heard(net.id(b)));
    let miss = |(a, b)| ms(vitals(a).round_trip_ms(&vitals(b)).unwrap().into()).abs_diff(2 * net.distance(a, b));
    let most = crate::net::quantile(strangers.map(miss).collect(), 0.9);
    assert!(most < ms(6), "{most:?}");
}

#[test]
fn a_stranger_is_probed_only_on_request_and_is_forgotten() {
    // A peer with too few partners does measure its uplink against strangers.
    let mut net = Net::strangers(12, 13);
    [0, 1].into_iter().for_each(|side| net.form((side..12).step_by(2).collect()));
    net.run(ms(5000));
    net.send(0, 1, Class::Lookup, "who?", Blob::default());
    net.run(ms(500));
    net.tap = Some((0, Vec::new()));
    net.run(ms(10_000));
    let is_from_stranger = |(from, _): &(_, _)| *from == net.nodes[1].contact.addr;
    assert!(net.nodes[1].links.heard(net.id(0)) && !net.tap.as_ref().unwrap().1.iter().any(is_from_stranger));

    let mut net = Net::strangers(2, 13);
    net.send(0, 1, Class::Lookup, "who?", Blob::default());
    net.run(ms(10_000));
    net.kill(1);
    let stranger = net.nodes[1].contact;
    net.with(0, |links, now| links.check(now, stranger));
    net.run(ms(3000));
    assert_eq!(net.health(0, 1), Health::Down);
    net.run(ms(40_000));
    assert_eq!(net.nodes[0].links.contact(stranger.id), None);
    // The next bandwidth probe comes due, and finds nobody to ask.
    net.forget();
    net.run(ms(70_000));
    assert_eq!((net.nodes[0].sent.len(), net.nodes[0].links.next_wake()), (0, Time::NEVER));
}

#[test]
fn a_peer_is_watched_until_its_last_hold_is_released() {
    let mut net = Net::strangers(2, 14);
    let other = net.nodes[1].contact;
    net.with(0, |links, now| {
        links.hold(now, other);
        links.hold(now, other);
        links.release(other.id);
    });
    net.run(ms(60_000));
    assert!(net.nodes[0].links.heard(other.id));
    net.with(0, |links, _| links.release(other.id));
    net.run(ms(60_000));
    assert!(!net.nodes[0].links.heard(other.id));
}

#[test]
fn a_seed_repeats_exactly() {
    let story = || {
        let mut net = Net::settled(9, 15);
        net.cut(1, 2);
        net.kill(0);
        net.run(ms(10_000));
        net.nodes.into_iter().map(|node| (node.log, node.sent)).collect::<Vec<_>>()
    };
    assert_eq!(story(), story());
}

#[test]
fn partners_agree_on_a_death_soon_after_the_first_of_them() {
    let spreads = (0..11).map(|seed| {
        let mut net = Net::settled(29, seed);
        net.kill(0);
        net.run(ms(2000));
        let verdicts = || (1..29).map(|n| net.reported(n, 0, Health::Down).unwrap());
        verdicts().max().unwrap() - verdicts().min().unwrap()
    });
    let median = quantile(spreads.collect(), 0.5);
    assert!(median < ms(100), "{median:?}");
}

#[test]
fn one_of_two_peers_notices_the_others_death_within_two_seconds_whenever_it_comes() {
    let noticed_after = |moment: u64| {
        let mut net = Net::settled(2, 7);
        net.run(ms(250 * moment));
        let died = net.now;
        net.kill(1);
        net.run(ms(10_000));
        net.reported(0, 1, Health::Down).unwrap() - died
    };
    let slowest = (0..16).map(noticed_after).max().unwrap();
    assert!(slowest < ms(2000), "it took {slowest:?}");
}

#[test]
#[should_panic(expected = "known issue K45")]
fn a_peer_that_can_send_but_not_hear_is_down_within_two_seconds() {
    let mut net = Net::settled(9, 6);
    let deaf_since = net.now;
    net.cuts.extend((1..9).map(|n| (n, 0)));
    for _ in 0..150 {
        (1..9).for_each(|n| net.send(0, n, Class::Commit, "append", Blob::default()));
        net.run(ms(100));
    }
    let took = net.reported(1, 0, Health::Down).unwrap() - deaf_since;
    assert!(took < ms(2000), "known issue K45: it took {took:?}");
}
