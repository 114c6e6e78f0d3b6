use driftmoor_link::{Care, Class, Condition, Health};
use wire::{Blob, Rng};

use crate::net::{Net, ms, stand_in};

/// Whether a message from `a` reaches `b` once, and the reply too.
fn can_talk(net: &mut Net, a: usize, b: usize) -> bool {
    [(a, b), (b, a)].into_iter().all(|(from, to)| {
        let before = net.inbox(to).len();
        net.send(from, to, Class::Vote, "hello", Blob::default());
        net.run(ms(400));
        net.inbox(to).len() == before + 1
    })
}

/// Three peers, of whom 0 and 1 talk through 2.
fn chain(seed: u64) -> Net {
    let mut net = Net::settled(3, seed);
    net.cut(0, 1);
    net.run(ms(10_000));
    net
}

#[test]
fn a_cut_pair_talks_through_a_third_peer_until_the_cut_heals() {
    let mut net = chain(1);
    assert!(can_talk(&mut net, 0, 1) && !net.is_direct(0, 1) && !net.is_direct(1, 0));
    let forwarded_path = 2 * (net.distance(0, 2) + net.distance(2, 1));
    assert!(net.nodes[0].links.rtt(net.id(1)).unwrap().abs_diff(forwarded_path) < ms(20));

    net.cuts.clear();
    net.run(ms(25_000));
    assert!(can_talk(&mut net, 0, 1) && net.is_direct(0, 1) && net.is_direct(1, 0));
    assert_eq!(net.reports(Health::Down), 0);
}

#[test]
fn a_pair_meets_and_copies_through_a_forwarder_though_a_path_drops_long_packets() {
    // Of 1,280 bytes, IPv6 takes 20 more than IPv4.
    for (narrow, mtu) in [(0, 1280), (1, 1280), (2, 1280), (0, 1260), (2, 1260)] {
        let mut net = Net::strangers(3, narrow as u64);
        net.nodes[narrow].mtu = mtu;
        net.cut(0, 1);
        net.form(vec![0, 1, 2]);
        net.run(ms(10_000));
        assert!(can_talk(&mut net, 0, 1), "{narrow} takes {mtu}");

        net.forget();
        net.send(0, 1, Class::Repair, "a chunk", Blob::Bytes(vec![7; 100_000].into()));
        net.send(0, 2, Class::Repair, "a chunk", Blob::Bytes(vec![7; 100_000].into()));
        net.run(ms(20_000));
        assert_eq!([net.inbox(1).len(), net.inbox(2).len()], [1, 1], "{narrow} takes {mtu}");
    }
}

#[test]
fn a_pair_that_is_cut_one_way_takes_a_forwarded_path_too() {
    let mut net = Net::settled(5, 2);
    net.cuts.insert((0, 1));
    net.run(ms(10_000));
    assert!((0..20).all(|_| can_talk(&mut net, 0, 1)));
    assert_eq!(net.reports(Health::Down), 0);
}

#[test]
fn a_peer_that_loses_half_its_links_is_not_down() {
    for seed in 0..10 {
        let mut net = Net::settled(29, seed);
        (1..15).for_each(|n| net.cut(0, n));
        net.run(ms(5000));
        assert!((1..15).all(|n| can_talk(&mut net, 0, n)));
        assert_eq!(net.reports(Health::Down), 0);
    }
}

#[test]
fn everybody_talks_through_the_only_peer_that_is_still_connected() {
    for count in [5, 9, 20] {
        let mut net = Net::settled(count, 3);
        let pairs: Vec<_> = (1..count).flat_map(|a| (1..a).map(move |b| (a, b))).collect();
        pairs.iter().for_each(|&(a, b)| net.cut(a, b));
        net.run(ms(8000));
        assert!(pairs.iter().all(|&(a, b)| net.health(a, b) != Health::Down && can_talk(&mut net, a, b)));
    }
}

#[test]
fn a_forwarded_path_outlives_its_forwarder() {
    let mut net = Net::settled(6, 4);
    net.cut(0, 1);
    for forwarder in 2..5 {
        net.run(ms(5000));
        net.kill(forwarder);
    }
    net.run(ms(5000));
    assert!(can_talk(&mut net, 0, 1));
    assert_eq!(net.reported(0, 1, Health::Down), None);
}

#[test]
fn a_death_is_noticed_through_a_forwarded_path() {
    let mut net = chain(5);
    net.kill(1);
    net.run(ms(5000));
    assert_eq!(net.health(0, 1), Health::Down);
}

#[test]
fn first_words_to_a_stranger_beyond_a_cut_arrive_in_order_within_a_second() {
    let mut net = Net::strangers(6, 6);
    net.form((0..5).collect());
    net.cut(0, 5);
    net.run(ms(10_000));
    net.send(0, 5, Class::Commit, "one", Blob::default());
    net.send(0, 5, Class::Commit, "two", Blob::default());
    net.send(0, 5, Class::View, "three", stand_in(16_000));
    net.run(ms(1000));
    assert!(net.inbox(5).iter().map(|(_, head, _)| head).eq(["one", "two", "three"]));
    assert!(can_talk(&mut net, 5, 0));
}

#[test]
fn no_message_arrives_twice_however_routes_change() {
    let mut net = Net::settled(5, 7);
    let mut rng = Rng::with_seed(7);
    for n in 0..6000_u32 {
        if n % 40 == 0 {
            net.cuts = (0..rng.usize(..5)).map(|_| (rng.usize(..3), rng.usize(..3))).collect();
        }
        let (class, len) = if n % 10 == 0 { (Class::Repair, 20_000) } else { (Class::Commit, 0) };
        let body = Blob::Bytes(n.to_le_bytes().repeat(len / 4).into());
        net.send(0, 1, class, n.to_le_bytes().to_vec(), body);
        net.run(ms(50));
    }
    let inbox = net.inbox(1);
    let distinct: wire::Set<_> = inbox.iter().map(|(_, head, _)| head).collect();
    assert!(distinct.len() == inbox.len() && inbox.len() > 4000 && net.nodes[3].links.usage().forwarded > 0);
    assert!(inbox.iter().all(|(_, head, body)| *body == Blob::Bytes(head.repeat(body.len() / 4).into())));
}

#[test]
fn a_long_message_survives_a_cut_halfway() {
    let mut net = Net::settled(4, 8);
    net.nodes[2].kbit = 3000;
    net.nodes[3].kbit = 3000;
    let body = Blob::Bytes((0..2_000_000).map(|_| net.rng.u8(..)).collect());
    net.send(0, 1, Class::Repair, "chunk", body.clone());
    net.run(ms(1000));
    net.cut(0, 1);
    net.run(ms(25_000));
    assert!(matches!(&net.inbox(1)[..], [(_, _, arrived)] if *arrived == body));
}

#[test]
fn a_forwarder_can_neither_read_nor_replay() {
    const SECRET: &[u8] = b"the treasure is under the oak";
    let mut net = chain(9);
    let [sender, receiver, forwarder] = [0, 1, 2].map(|n| net.nodes[n].contact);
    net.tap = Some((1, Vec::new()));
    net.send(0, 1, Class::Commit, SECRET, Blob::Bytes(SECRET.into()));
    net.send(0, 1, Class::View, SECRET, Blob::Bytes(SECRET.into()));
    net.run(ms(5000));
    assert_eq!(net.inbox(1).len(), 2);
    let (_, recorded) = net.tap.take().unwrap();
    let shows = |bytes: &[u8]| bytes.windows(SECRET.len()).any(|window| window == SECRET);
    assert!(!recorded.iter().any(|(_, datagram)| shows(datagram)));
    // What the forwarder itself reads: the pair's datagrams, which it could send again in its own session.
    net.tap = Some((1, Vec::new()));
    net.cuts.clear();
    net.run(ms(30_000));
    net.send(0, 1, Class::Commit, SECRET, Blob::Bytes(SECRET.into()));
    net.with(0, |links, now| links.send_with(now, &receiver, Class::Event, Care::Once, SECRET.into(), Blob::default()));
    net.run(ms(1000));
    let mut inner = net.tap.take().unwrap().1;
    inner.retain(|(from, _)| *from == sender.addr);
    assert!(net.inbox(1).len() == 4 && !inner.is_empty() && !inner.iter().any(|(_, datagram)| shows(datagram)));
    net.cut(0, 1);

    // At once, after the sender has restarted, and after the receiver has.
    for restarted in [None, Some(0), Some(1)] {
        restarted.inspect(|&n| net.restart(n));
        net.run(ms(5000));
        assert!(can_talk(&mut net, 0, 1));
        net.forget();
        for (from, datagram) in &recorded {
            net.with(1, |links, now| links.receive(now, *from, datagram));
        }
        for (_, datagram) in &inner {
            let forwarded = wire::encode(&(3_u8, sender.id, sender.addr, datagram));
            let forged = net.nodes[2].links.forge(net.now, receiver.id, &forwarded).unwrap();
            net.with(1, |links, now| links.receive(now, forwarder.addr, &forged));
        }
        assert_eq!(net.nodes[1].log, []);
    }
}

#[test]
fn a_forwarder_gives_only_part_of_its_uplink() {
    let mut net = chain(10);
    net.forget();
    for _ in 0..5000 {
        net.send(0, 1, Class::Event, "flood", stand_in(1500));
        net.run(ms(2));
    }
    assert!((0.15..0.3).contains(&net.nodes[2].share(ms(10_000))));
}

#[test]
fn a_rider_leaves_a_strained_forwarder() {
    for is_leaving in [false, true] {
        let mut net = Net::settled(6, 11);
        net.cut(0, 1);
        net.run(ms(10_000));
        // Those that carry any of a few long messages.
        let forwarders = |net: &mut Net| {
            let before: Vec<_> = net.nodes.iter().map(|node| node.links.usage().forwarded).collect();
            let got = net.inbox(1).len();
            net.send(0, 1, Class::Commit, "append", stand_in(10_000));
            net.run(ms(1000));
            assert_eq!(net.inbox(1).len(), got + 1);
            Vec::from_iter((2..6).filter(|&n| net.nodes[n].links.usage().forwarded > before[n] + 5000))
        };
        let [first] = forwarders(&mut net)[..] else { panic!("not one forwarder") };
        match is_leaving {
            true => net.with(first, |links, now| links.set_condition(now, Condition::Leaving { rank: 0 })),
            false => net.nodes[first].other_kbit = 12_000,
        }
        net.run(ms(6000));
        assert!(matches!(forwarders(&mut net)[..], [second] if second != first));
        assert_eq!(net.reports(Health::Down), 0);
    }
}

#[test]
fn a_session_survives_each_change_of_path_with_all_its_messages_in_order() {
    let mut net = Net::settled(3, 12);
    let handshakes = |net: &Net| net.nodes.iter().map(|node| node.links.usage().handshakes).sum::<u64>();
    let before = handshakes(&net);
    for n in 0..1000_u32 {
        match n {
            100 => net.cut(0, 1),
            300 => {
                assert!(!net.is_direct(0, 1));
                net.cuts.clear();
            }
            900 => {
                assert!(net.is_direct(0, 1));
                net.nodes[0].contact.addr.set_port(9);
            }
            _ => {}
        }
        net.send(0, 1, Class::Commit, n.to_le_bytes().to_vec(), Blob::default());
        net.run(ms(50));
    }
    net.run(ms(1000));
    assert!(net.inbox(1).into_iter().map(|(_, head, _)| head).eq((0..1000_u32).map(|n| n.to_le_bytes().to_vec())));
    assert_eq!((handshakes(&net), net.nodes[1].links.contact(net.id(0))), (before, Some(net.nodes[0].contact)));
}

/// The hidden peers 0 and 1 have met through 2, and 0 knows the open peer 3 too. Returns the round trip between the two, and who
/// carries their messages, once they have been talking for a few seconds.
fn after_talking(arrange: impl FnOnce(&mut Net)) -> (std::time::Duration, usize) {
    let mut net = Net::strangers(8, 13);
    net.nodes.iter_mut().for_each(|node| (node.place, node.last_mile) = ((0.0, 0.0), 5.0));
    arrange(&mut net);
    net.hidden.extend([0, 1]);
    net.cut(0, 1);
    // Each open peer has a partner whose acquaintance can show it that it is open.
    for group in [[2, 4], [4, 5], [3, 6], [6, 7], [0, 2], [1, 2], [0, 3]] {
        net.form(group.into());
    }
    for open in [2, 3] {
        let addr = net.nodes[open].contact.addr;
        net.with(open, |links, now| links.listen_at(now, addr));
    }
    net.nodes[1].contact.via = Some(net.nodes[2].contact.into());
    net.run(ms(15_000));
    let talk = |net: &mut Net| {
        for _ in 0..20 {
            [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| net.send(from, to, Class::Commit, "", stand_in(500)));
            net.run(ms(250));
        }
        [2, 3].map(|n| net.nodes[n].links.usage().forwarded)
    };
    let (before, after) = (talk(&mut net), talk(&mut net));
    net.run(ms(1000));
    assert_eq!([net.inbox(0).len(), net.inbox(1).len()], [40, 40]);
    let carrier = if after[0] - before[0] > after[1] - before[1] { 2 } else { 3 };
    (net.nodes[0].links.rtt(net.id(1)).unwrap(), carrier)
}

#[test]
fn a_pair_that_met_through_a_forwarder_overseas_moves_to_one_on_the_way() {
    let (round_trip, carrier) = after_talking(|net| net.nodes[2].place = (60.0, 0.0));
    assert!(round_trip < ms(70) && carrier == 3, "{round_trip:?} through {carrier}");
}

#[test]
fn a_pair_leaves_a_forwarder_on_a_thin_line_for_one_with_room() {
    assert_eq!(after_talking(|net| net.nodes[2].kbit = 1000).1, 3);
}

#[test]
fn a_pair_keeps_a_forwarder_that_is_about_as_good_as_any() {
    assert_eq!(after_talking(|net| net.nodes[2].last_mile = 5.5).1, 2);
}

#[test]
fn a_pair_does_not_move_to_a_forwarder_that_only_seems_to_be_on_the_way() {
    let (_, carrier) = after_talking(|net| {
        net.nodes[2].place = (60.0, 0.0);
        net.cut(1, 3);
    });
    assert_eq!(carrier, 2);
}
