//! The estimate of the uplink tells our own queue from jitter, stalls, far queues and somebody else's upload.

use std::time::Duration;

use driftmoor_link::{Class, Health, Output};

use crate::net::{Net, ms, stand_in};

const KBIT: u64 = 5000;

/// Nine partners, twenty seconds after they met.
fn home(seed: u64, kbit: u64, jitter: Duration, queue: Duration) -> Net {
    let mut net = Net::strangers(9, seed);
    (net.nodes[0].kbit, net.nodes[0].queue, net.jitter) = (kbit, queue, jitter);
    net.form((0..9).collect());
    net.run(ms(20_000));
    net.forget();
    net
}

fn estimate(net: &Net) -> u64 {
    net.nodes[0].links.own_vitals().uplink_kbit.into()
}

fn start_copying(net: &mut Net) {
    (0..32).for_each(|n| net.send(0, 1 + n % 8, Class::Repair, "chunk", stand_in(1 << 20)));
}

/// Peer 0 copies for twenty seconds, while `trouble` is called every tenth of a second.
fn assert_keeps_its_estimate(mut net: Net, mut trouble: impl FnMut(&mut Net, u32)) {
    start_copying(&mut net);
    let mut least = estimate(&net);
    for step in 0..200 {
        trouble(&mut net, step);
        net.run(ms(100));
        least = least.min(estimate(&net));
    }
    let share = net.nodes[0].share(ms(20_000));
    assert!(least > KBIT * 3 / 4 && share > 0.35, "it fell to {least}, and copies took {share}");
}

#[test]
fn the_capacity_is_learned_within_a_quarter_behind_any_router_and_mostly_so_at_20_ms_of_jitter() {
    let mut misses = Vec::new();
    for (seed, kbit) in (0..).zip([1000, KBIT, 15_000]) {
        for (jitter, queue) in [0, 5, 20].into_iter().flat_map(|jitter| [50, 200, 1000].map(|queue| (jitter, queue))) {
            let learned = estimate(&home(seed + jitter + queue, kbit, ms(jitter), ms(queue)));
            let case = format!("{learned} of {kbit}, at {jitter} ms of jitter and {queue} of queue");
            assert!(learned.abs_diff(kbit) <= kbit / if jitter < 20 { 4 } else { 2 }, "{case}");
            misses.extend((learned.abs_diff(kbit) > kbit / 4).then_some(case));
        }
    }
    assert!(misses.len() <= 2, "{misses:#?}");
}

#[test]
fn jitter_does_not_cut_the_estimate() {
    for jitter in [5, 10, 20] {
        assert_keeps_its_estimate(home(jitter, KBIT, ms(jitter), ms(200)), |_, _| {});
    }
}

#[test]
fn stalls_do_not_cut_the_estimate() {
    for stall in [100, 300] {
        assert_keeps_its_estimate(home(stall, KBIT, ms(2), ms(1000)), |net, step| {
            if step % 50 == 10 {
                net.stall(0, ms(stall));
            }
        });
    }
}

#[test]
fn queues_at_the_far_end_do_not_cut_the_estimate() {
    assert_keeps_its_estimate(home(1, KBIT, ms(2), ms(200)), |net, step| {
        let is_full = step % 100 >= 20;
        net.nodes[1].other_kbit = if is_full { 10_500 } else { 0 };
        net.nodes[2].downlink_wait = if is_full { ms(150) } else { ms(0) };
    });
}

#[test]
fn a_sag_is_found_and_told_to_partners_within_five_seconds() {
    for queue in [50, 200, 1000] {
        let mut net = home(queue, 10_000, ms(2), ms(queue));
        net.nodes[0].kbit = 1000;
        // A coordinator's 1.6 Mbit/s.
        for _ in 0..250 {
            (1..9).for_each(|n| net.send(0, n, Class::Event, "event", stand_in(420)));
            net.run(ms(20));
        }
        let told: Vec<_> = (1..9).map(|n| net.nodes[n].links.vitals(net.id(0)).unwrap()).collect();
        assert!(told.iter().all(|vitals| vitals.is_strained()), "{queue}: {told:?}");
        assert!(net.nodes[0].log.iter().any(|(_, output)| *output == Output::Strained));
        assert!(told.iter().all(|vitals| vitals.uplink_kbit < 2000), "{queue}: {told:?}");
    }
}

#[test]
fn a_line_that_is_back_from_a_deep_sag_is_used_again_within_seconds() {
    for seed in 0..4 {
        let mut net = home(seed, 20_000, ms(5), ms(500));
        let carry = |net: &mut Net, seconds| {
            for _ in 0..seconds * 20 {
                (1..9).for_each(|n| net.send(0, n, Class::Event, "event", stand_in(420)));
                net.run(ms(50));
            }
        };
        net.nodes[0].kbit = 500;
        // A busy host asks for probes so often that it runs out of credit for them.
        for _ in 0..30 {
            let now = net.now;
            net.nodes[0].links.probe_soon(now);
            carry(&mut net, 1);
        }
        assert!(estimate(&net) < 1000);
        net.nodes[0].kbit = 20_000;
        carry(&mut net, 15);
        assert!(estimate(&net) > 3000, "{seed}: {}", estimate(&net));
    }
}

/// Peer 0 copies to its only partner for a minute. In the first `stalls_s` seconds, the partner stalls for about `stall_ms` in
/// every `period_ms`. Returns the share of the line that the copies have taken in the last twenty seconds.
fn share_beside_stalls(seed: u64, is_idle: bool, (stall_ms, period_ms): (u64, u64), stalls_s: u32) -> f64 {
    let mut net = Net::strangers(2, seed);
    net.nodes[0].kbit = 20_000;
    net.form(vec![0, 1]);
    net.run(ms(20_000));
    net.with(0, |links, now| links.set_idle(now, is_idle));
    for step in 0..600 {
        if step == 400 {
            net.forget();
        }
        if net.nodes[0].links.backlog(Class::Repair) < 1 << 20 {
            net.send(0, 1, Class::Repair, "chunk", stand_in(1 << 18));
        }
        if step < stalls_s * 10 && net.rng.u64(..period_ms) < 100 {
            let stall = ms(net.rng.u64(stall_ms / 2..stall_ms * 3 / 2));
            net.pause(1, stall);
        }
        net.run(ms(100));
    }
    net.nodes[0].share(ms(20_000))
}

#[test]
fn an_idle_peers_copies_speed_up_again_once_its_only_partner_has_stopped_stalling() {
    for stalls in [(40, 100), (150, 400)] {
        for seed in 0..8 {
            let share = share_beside_stalls(seed, true, stalls, 5);
            assert!(share > 0.15, "{stalls:?}, seed {seed}: copies take {share} of the line");
        }
    }
}

#[test]
#[should_panic(expected = "known issue 1021")]
fn copies_keep_their_pace_while_the_only_partner_goes_on_stalling() {
    let share = share_beside_stalls(0, false, (60, 300), 60);
    assert!(share > 0.15, "known issue 1021: copies take {share} of the line");
}

#[test]
fn beside_somebody_elses_upload_copies_trickle_and_afterwards_they_flow() {
    for queue in [200, 1000] {
        let mut net = home(queue, KBIT, ms(2), ms(queue));
        start_copying(&mut net);
        net.run(ms(2000));
        net.nodes[0].other_kbit = KBIT * 6 / 5;
        net.run(ms(8000));
        net.forget();
        // A session that is pausing for loss is left out of the backlog at that moment.
        let mut most_in_two_seconds = || {
            let backlogs = (0..200).map(|_| {
                net.run(ms(10));
                net.nodes[0].links.backlog(Class::Repair)
            });
            backlogs.max()
        };
        let [before, _, _, after] = [(); 4].map(|()| most_in_two_seconds());
        let (links, share) = (&net.nodes[0].links, net.nodes[0].share(ms(8000)));
        assert!(links.is_uplink_shared() && share < 0.1, "{queue}: {share}, {:?}", links.own_vitals());
        assert!(after < before);

        net.nodes[0].other_kbit = 0;
        net.run(ms(10_000));
        start_copying(&mut net);
        net.forget();
        net.run(ms(5000));
        let (links, share) = (&net.nodes[0].links, net.nodes[0].share(ms(5000)));
        assert!(!links.is_uplink_shared() && share > 0.45, "{queue}: {share}, {:?}", links.own_vitals());
    }
}

#[test]
fn a_peer_whose_line_comes_back_slower_does_not_keep_it_full_with_handshakes() {
    for (partners, kbit, buffer_kb) in [(24, 400, 256), (24, 250, 128), (40, 600, 512)] {
        let mut net = Net::settled(partners + 1, kbit);
        let set_line =
            |net: &mut Net, kbit| (net.nodes[0].kbit, net.nodes[0].queue) = (kbit, ms(buffer_kb * 8000 / kbit));
        (1..=partners).for_each(|n| net.cut(0, n));
        set_line(&mut net, kbit);
        net.run(ms(25_000));
        net.cuts.clear();
        net.run(ms(30_000));
        let up = (1..=partners).filter(|&n| net.health(0, n) == Health::Up && net.health(n, 0) == Health::Up).count();
        assert_eq!(up, partners, "at {kbit} kbit/s");
    }
}

/// The one partner that got through used to keep the estimate from being cut, on about one seed in four.
#[test]
fn nor_if_a_few_of_its_sessions_have_opened() {
    for seed in 1..=8 {
        let mut net = Net::settled(25, seed);
        (net.nodes[0].kbit, net.nodes[0].queue) = (250, ms(4096));
        (1..25).for_each(|n| net.cut(0, n));
        net.run(ms(25_000));
        net.cuts.clear();
        net.run(ms(40_000));
        assert!((1..25).all(|n| net.health(0, n) == Health::Up), "seed {seed}");
    }
}

#[test]
fn a_peer_whose_partners_are_all_away_keeps_its_estimate() {
    let mut net = Net::settled(25, 1);
    let before = estimate(&net);
    (1..25).for_each(|n| net.kill(n));
    net.run(ms(60_000));
    assert_eq!(estimate(&net), before);
}
