use driftmoor_link::{Care, Class, MAX_MESSAGE};
use wire::{Blob, Bytes};

use crate::net::{Net, ms, stand_in};

/// A group in which peer 0 has such an uplink, ten seconds after it met.
fn with_uplink(kbit: u64, count: usize) -> Net {
    let mut net = Net::strangers(count, kbit);
    net.nodes[0].kbit = kbit;
    net.form((0..count).collect());
    net.run(ms(10_000));
    net.forget();
    net
}

fn start_copying(net: &mut Net, to: usize) {
    (0..30).for_each(|_| net.send(0, to, Class::Repair, "chunk", stand_in(1 << 20)));
}

#[test]
fn a_prompt_message_leaves_at_once_in_one_datagram_with_little_added() {
    let mut net = Net::settled(2, 1);
    net.tap = Some((1, Vec::new()));
    net.send(0, 1, Class::Event, "hello", Blob::default());
    assert_eq!(net.nodes[0].sent.len(), 1);
    net.run(ms(100));
    assert_eq!(net.inbox(1).len(), 1);
    // Our header is 12 bytes, QUIC's and its tag 18, an acknowledgment and the stream's header 11, and the message's 3.
    let len = net.tap.unwrap().1[0].1.len();
    assert!(len <= "hello".len() + 44, "{len}");
}

#[test]
fn messages_of_every_size_and_class_arrive_whole() {
    let mut net = Net::settled(2, 2);
    let sizes = [(0, 0), (1, 0), (0, 1), (9000, 0), (4560, 4560), (7, 128 << 10), (300_000, 20_000)];
    for class in Class::ALL {
        for (head, body) in sizes {
            let [head, body]: [Bytes; 2] = [head, body].map(|len| (0..len).map(|_| net.rng.u8(..)).collect());
            net.forget();
            net.send(0, 1, class, head.clone(), Blob::Bytes(body.clone()));
            net.run(ms(2000));
            assert_eq!(
                net.inbox(1).into_iter().map(|(_, h, b)| (h, b)).collect::<Vec<_>>(),
                [(head, Blob::Bytes(body))]
            );
            assert_eq!(net.nodes[0].links.backlog(class), 0);
        }
    }
}

#[test]
fn the_longest_message_arrives_and_a_longer_one_is_dropped() {
    let mut net = Net::settled(2, 3);
    net.send(0, 1, Class::Repair, "", stand_in(MAX_MESSAGE + 1));
    net.send(0, 1, Class::Repair, "", stand_in(MAX_MESSAGE));
    net.run(ms(60_000));
    assert!(matches!(&net.inbox(1)[..], [(_, _, body)] if *body == stand_in(MAX_MESSAGE)));
    assert_eq!(net.nodes[0].links.usage().dropped, 1);
}

#[test]
fn an_idle_peer_learns_its_capacity_within_ten_seconds() {
    for (kbit, count) in [2000, 3000, 10_000, 17_000].into_iter().flat_map(|kbit| [(kbit, 2), (kbit, 9)]) {
        let learned = with_uplink(kbit, count).nodes[0].links.own_vitals().uplink_kbit;
        assert!(kbit.abs_diff(learned.into()) < kbit * 15 / 100, "{learned} of {kbit}");
    }
}

#[test]
fn copying_takes_over_half_the_uplink_and_leaves_the_router_nearly_empty() {
    for kbit in [2000, 3000, 10_000, 17_000] {
        let mut net = with_uplink(kbit, 9);
        start_copying(&mut net, 1);
        net.run(ms(10_000));
        // A bandwidth probe fills the router on purpose. It begins and ends with a tiny packet to each of seven partners.
        let is_probe = |at_once: &&[(_, usize, _)]| at_once.iter().filter(|it| it.1 < 64).count() >= 14;
        let (probes, others): (Vec<_>, Vec<_>) = net.nodes[0].sent.chunk_by(|a, b| a.0 == b.0).partition(is_probe);
        let wait = crate::net::quantile(others.concat().iter().map(|it| it.2).collect(), 0.99);
        let share = net.nodes[0].share(ms(10_000));
        assert!((0.5..0.75).contains(&share) && wait < ms(10), "{share} of {kbit}, {wait:?}");
        assert!(net.nodes[0].router_wait(0.99) < ms(10), "the probe at {kbit} is too long");
        assert!(probes.len() <= 1, "{} probes at {kbit}", probes.len());
    }
}

#[test]
fn copying_slows_down_when_the_uplink_does_and_recovers_with_it() {
    let mut net = with_uplink(10_000, 9);
    start_copying(&mut net, 1);
    net.run(ms(2000));
    net.nodes[0].kbit = 2000;
    net.run(ms(4000));
    net.forget();
    net.run(ms(10_000));
    assert!((0.3..0.75).contains(&net.nodes[0].share(ms(10_000))) && net.nodes[0].router_wait(0.95) < ms(10));

    net.nodes[0].kbit = 10_000;
    net.run(ms(70_000));
    assert!(net.nodes[0].links.own_vitals().uplink_kbit > 8500);
}

#[test]
fn copying_yields_to_somebody_elses_upload() {
    let mut net = with_uplink(10_000, 9);
    start_copying(&mut net, 1);
    net.run(ms(2000));
    net.nodes[0].other_kbit = 10_500;
    net.run(ms(3000));
    net.forget();
    net.run(ms(10_000));
    assert!(net.nodes[0].share(ms(10_000)) < 0.1);
}

#[test]
fn copying_does_not_yield_to_the_receivers_queue() {
    let mut net = with_uplink(10_000, 9);
    net.nodes[1].other_kbit = 10_100;
    net.run(ms(5000));
    (0..30).for_each(|n| net.send(0, 1 + n % 2, Class::Repair, "chunk", stand_in(1 << 20)));
    net.forget();
    net.run(ms(10_000));
    assert!(net.nodes[0].share(ms(10_000)) > 0.45);
}

#[test]
fn a_view_passes_the_copies_and_leaves_at_full_speed() {
    let mut net = with_uplink(3000, 9);
    start_copying(&mut net, 1);
    net.run(ms(1000));
    let asked = net.now;
    net.send(0, 1, Class::View, "view", stand_in(16_000));
    net.run(ms(200));
    // 16 KB take 45 ms at 3 Mbit/s.
    assert!(net.inbox(1)[0].0 - asked < net.distance(0, 1) + ms(65));
}

#[test]
fn a_dead_receiver_holds_up_nobody_and_its_copies_are_given_up() {
    let mut net = with_uplink(10_000, 9);
    net.kill(1);
    start_copying(&mut net, 1);
    net.send(0, 2, Class::Repair, "chunk", stand_in(1 << 20));
    net.run(ms(2000));
    assert_eq!(net.inbox(2).len(), 1);
    net.run(ms(3000));
    assert_eq!(net.nodes[0].links.backlog(Class::Repair), 0);
}

#[test]
fn votes_and_commits_pass_a_flood_of_events() {
    let mut net = with_uplink(3000, 9);
    for _ in 0..100 {
        (0..60).for_each(|n| net.send(0, 3 + n % 6, Class::Event, "event", stand_in(1000)));
        net.send(0, 1, Class::Vote, net.now.0.to_le_bytes().to_vec(), Blob::default());
        net.send(0, 2, Class::Commit, net.now.0.to_le_bytes().to_vec(), Blob::default());
        net.run(ms(100));
    }
    for to in [1, 2] {
        let took =
            |(at, head, _): (wire::Time, Bytes, _)| at - wire::Time(u64::from_le_bytes(head[..].try_into().unwrap()));
        let times: Vec<_> = net.inbox(to).into_iter().map(took).collect();
        assert!(times.len() >= 99 && crate::net::quantile(times, 0.9) < net.distance(0, to) + ms(50));
    }
    let links = &net.nodes[0].links;
    assert!(links.usage().dropped > 0 && links.backlog(Class::Event) > 0 && links.own_vitals().spare_kbit < 600);
}

#[test]
fn a_message_that_is_sent_twice_arrives_once_and_in_order_and_is_seldom_delayed_by_a_loss() {
    let delayed = [Care::Reliable, Care::Twice].map(|care| {
        let mut net = Net::settled(2, 4);
        net.nodes[0].loss = 0.05;
        let (to, mut asked) = (net.nodes[1].contact, Vec::new());
        for n in 0..1000_u32 {
            asked.push(net.now);
            let head = n.to_le_bytes().to_vec().into();
            net.with(0, |links, now| links.send_with(now, &to, Class::Vote, care, head, Blob::default()));
            net.run(ms(if n % 2 == 0 { 1 } else { 300 }));
        }
        let inbox = net.inbox(1);
        assert!(inbox.iter().map(|(_, head, _)| head.to_vec()).eq((0..1000_u32).map(u32::to_le_bytes)));
        inbox.iter().zip(asked).filter(|((at, ..), asked)| *at - *asked > net.distance(0, 1) + ms(25)).count()
    });
    assert!(delayed[1] < delayed[0] / 4, "{delayed:?}");
}

#[test]
fn a_message_whose_news_also_goes_another_way_is_sent_twice_only_on_a_lossy_line() {
    let [clean, lossy] = [0.0, 0.15].map(|loss| {
        [Care::Reliable, Care::TwiceIfLossy].map(|care| {
            let mut net = Net::settled(9, 4);
            net.nodes[0].loss = loss;
            net.run(ms(30_000));
            net.forget();
            let to = net.nodes[1].contact;
            for _ in 0..200 {
                let news = vec![7; 500].into();
                net.with(0, |links, now| links.send_with(now, &to, Class::Event, care, news, Blob::default()));
                net.run(ms(50));
            }
            net.nodes[0].sent.iter().filter(|(_, size, _)| (500..700).contains(size)).count()
        })
    });
    assert!(clean[1] == 200 && lossy[1] > lossy[0] + 100, "{clean:?} {lossy:?}");
}

#[test]
fn a_copy_does_not_overflow_a_router_whose_line_sagged_while_it_was_idle() {
    let mut net = with_uplink(10_000, 29);
    (net.nodes[0].kbit, net.nodes[0].queue) = (500, ms(500));
    (1..5).for_each(|to| start_copying(&mut net, to));
    net.run(ms(1500));
    assert!(net.nodes[0].router_wait(0.5) < ms(250), "{:?}", net.nodes[0].router_wait(0.5));
}

#[test]
fn a_copy_through_a_thin_forwarder_is_not_sent_many_times_over() {
    let mut net = Net::strangers(3, 5);
    (net.nodes[0].kbit, net.nodes[2].kbit) = (20_000, 1000);
    net.cut(0, 1);
    net.form(vec![0, 1, 2]);
    net.run(ms(10_000));
    net.forget();
    net.send(0, 1, Class::View, "image", stand_in(1 << 20));
    net.run(ms(30_000));
    assert_eq!(net.inbox(1).len(), 1);
    let sent: usize = net.nodes[0].sent.iter().map(|(_, bytes, _)| bytes).sum();
    assert!(sent < 2 << 20, "{sent}");
}

#[test]
fn a_longer_route_is_not_taken_for_somebody_elses_upload_for_good() {
    for (longer_ms, count, loss) in [(30.0, 3, 0.0), (30.0, 2, 0.0), (120.0, 9, 0.0), (60.0, 20, 0.02)] {
        let mut net = with_uplink(10_000, count);
        net.nodes[0].last_mile += longer_ms;
        net.nodes[0].loss = loss;
        net.run(ms(10_000));
        assert!(net.nodes[0].links.is_uplink_shared(), "{longer_ms} ms among {count}");
        net.run(ms(150_000));
        assert!(!net.nodes[0].links.is_uplink_shared(), "{longer_ms} ms among {count}");
        assert!(!net.nodes[0].links.own_vitals().is_strained(), "{longer_ms} ms among {count}");
    }
}

#[test]
fn nor_is_one_that_has_more_jitter_too() {
    for (longer_ms, jitter_ms, count) in [(30.0, 20, 3), (30.0, 25, 9), (100.0, 30, 2), (100.0, 25, 20)] {
        let mut net = with_uplink(10_000, count);
        net.nodes[0].last_mile += longer_ms;
        net.jitter = ms(jitter_ms);
        net.run(ms(240_000));
        let is_shared = |_: &u32| {
            net.run(ms(2000));
            net.nodes[0].links.is_uplink_shared()
        };
        assert!((0..30).filter(is_shared).count() < 5, "{longer_ms} ms and {jitter_ms} among {count}");
    }
}

#[test]
fn an_upload_of_many_minutes_is_not_taken_for_a_longer_route() {
    let mut net = with_uplink(10_000, 9);
    net.nodes[0].other_kbit = 10_500;
    net.run(ms(60_000));
    for round in 0..30 {
        net.run(ms(10_000));
        assert!(net.nodes[0].links.is_uplink_shared(), "round {round}");
    }
}
