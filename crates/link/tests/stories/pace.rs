//! Every byte passes the scheduler, whoever or whatever calls for it.

use driftmoor_link::{Class, Links};
use wire::{Blob, Hash, Identity, Rng};

use crate::net::{Net, RULES, ms, stand_in, world};

const CAP_KBIT: u32 = 1000;

fn capped(seed: u64) -> Net {
    let mut net = Net::group(5, seed);
    net.with(0, |links, now| links.set_max_kbit(now, Some(CAP_KBIT)));
    net.run(ms(20_000));
    net.forget();
    net
}

/// Peer 0 has used much of its cap in the five seconds since the records were cleared, and in no second more.
fn assert_within_cap(net: &Net, least_kbit: u32) {
    let sent = &net.nodes[0].sent;
    let kbit_from = |start| {
        let second = sent.iter().filter(|(at, ..)| (start..start + ms(1000)).contains(at));
        second.map(|(_, size, _)| *size as u32).sum::<u32>() / 125
    };
    let most = sent.iter().step_by(10).map(|&(at, ..)| kbit_from(at)).max().unwrap();
    assert!((least_kbit..=CAP_KBIT).contains(&most), "{most}");
}

/// The first datagram of a dial to peer 0, by a key that nobody has seen.
fn first_call(net: &Net, number: u16) -> Vec<u8> {
    let (identity, now) = (Identity::from_secret(Hash::of(&number.to_le_bytes()).0), net.now);
    let mut caller = Links::new(&identity, &world(), RULES, Rng::with_seed(1), now);
    caller.send(now, &net.nodes[0].contact, Class::Lookup, "hello".into(), Blob::default());
    caller.flush(now).next().unwrap().1
}

/// Gives peer 0 so many datagrams a millisecond for five seconds, each from another address, while it votes.
fn flood(net: &mut Net, at_once: u16, mut datagram: impl FnMut(&Net, u16) -> Vec<u8>) {
    let mut asked = Vec::new();
    for step in 0..5000 {
        for number in step * at_once..(step + 1) * at_once {
            let (datagram, [a, b]) = (datagram(net, number), number.to_be_bytes());
            net.with(0, |links, now| links.receive(now, ([198, 18, a, b], 7470).into(), &datagram));
        }
        if step % 100 == 0 {
            asked.push(net.now);
            net.send(0, 1, Class::Vote, "vote", Blob::default());
        }
        net.run(ms(1));
    }
    let waits: Vec<_> = net.inbox(1).iter().zip(asked).map(|((at, ..), asked)| *at - asked).collect();
    assert!(waits.len() == 50 && crate::net::quantile(waits, 0.9) < net.distance(0, 1) + ms(50));
}

#[test]
fn a_flood_of_handshakes_draws_no_more_than_the_pace_and_holds_up_no_vote() {
    let mut net = capped(1);
    flood(&mut net, 1, first_call);
    assert_within_cap(&net, CAP_KBIT / 2);
}

#[test]
fn a_flood_for_a_forgotten_session_draws_no_more_than_the_pace_and_holds_up_no_vote() {
    let mut net = capped(2);
    let stray = first_call(&net, 0)[..40].to_vec();
    flood(&mut net, 10, |_, _| stray.clone());
    assert_within_cap(&net, CAP_KBIT / 2);
}

#[test]
fn the_owners_cap_holds_for_every_class_together_and_for_repeats() {
    for loss in [0.0, 0.1] {
        let mut net = capped(3);
        net.nodes[0].loss = loss;
        for step in 0..500 {
            Class::ALL.into_iter().for_each(|class| net.send(0, 1 + step % 4, class, "", stand_in(500)));
            net.run(ms(10));
        }
        assert_within_cap(&net, CAP_KBIT / 2);
    }
}

#[test]
fn the_owners_cap_holds_for_acknowledgments_and_forwarding() {
    let mut net = capped(4);
    net.cut(1, 2);
    net.run(ms(10_000));
    (3..5).for_each(|n| net.cut(1, n));
    net.run(ms(10_000));
    net.forget();
    let forwarded = net.nodes[0].links.usage().forwarded;
    for (from, to) in [(1, 2), (3, 0), (4, 0)] {
        net.send(from, to, Class::View, "", stand_in(8 << 20));
    }
    net.run(ms(5000));
    assert!(net.nodes[0].links.usage().forwarded > forwarded + 100_000);
    assert_within_cap(&net, CAP_KBIT / 2);
}

#[test]
fn a_hurried_image_gets_most_of_a_line_that_entries_fill_and_half_of_one_that_they_flood() {
    const IMAGE: usize = 200_000;
    for (entries, expected_kbit) in [(8, 520..700), (40, 300..450)] {
        let mut net = capped(5);
        let (began, mut sent) = (net.now, 0);
        net.with(0, |links, _| links.hurry_views(IMAGE));
        net.send(0, 4, Class::View, "image", Blob::Bytes(vec![0; IMAGE].into()));
        while net.inbox(4).is_empty() {
            while sent < entries + net.inbox(1).len() {
                net.send(0, 1, Class::Commit, "entry", Blob::Bytes(vec![0; 1500].into()));
                sent += 1;
            }
            net.run(ms(5));
        }
        let kbit = IMAGE as u128 * 8 / (net.now - began).as_millis();
        assert!(expected_kbit.contains(&kbit), "{kbit} beside {entries}");
    }
}
