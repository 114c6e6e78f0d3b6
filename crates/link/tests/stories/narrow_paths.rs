//! Paths that drop packets which QUIC takes every path to carry.

use driftmoor_link::{Class, Health};
use wire::Blob;

use crate::net::{Net, ms};

fn bytes(len: usize) -> Blob {
    Blob::Bytes(vec![7; len].into())
}

fn sizes(net: &Net) -> impl Iterator<Item = usize> {
    net.nodes[0].sent.iter().map(|&(_, size, _)| size)
}

#[test]
fn a_long_message_soon_gets_through_a_path_that_has_just_become_narrow() {
    for (seed, mtu) in (0..12).zip([1280, 1124, 576].into_iter().cycle()) {
        for len in [1150, 2400, 8000, 100_000] {
            let mut net = Net::settled(2, seed);
            net.nodes[0].mtu = mtu;
            let before = net.nodes[0].links.usage();
            net.send(0, 1, Class::Commit, "a mural", bytes(len));
            net.run(ms(3000));
            assert_eq!((net.inbox(1).len(), net.reports(Health::Down)), (1, 0), "{len} by {mtu}, seed {seed}");
            let sent = net.nodes[0].links.usage().sent.iter().sum::<u64>() - before.sent.iter().sum::<u64>();
            assert!(sent < 20 * len as u64, "{sent} for {len} by {mtu}, seed {seed}");
        }
    }
}

#[test]
fn strangers_meet_and_copy_over_a_narrow_path_directly_or_through_a_forwarder() {
    for (narrow, mtu) in [(0, 1124), (1, 576), (2, 1124), (2, 576)] {
        let mut net = Net::strangers(3, narrow as u64);
        net.nodes[narrow].mtu = mtu;
        net.cut(0, 1);
        net.form(vec![0, 1, 2]);
        net.run(ms(10_000));
        (1..3).for_each(|to| net.send(0, to, Class::Repair, "a chunk", bytes(100_000)));
        net.run(ms(10_000));
        assert_eq!([net.inbox(1).len(), net.inbox(2).len()], [1, 1], "{narrow} takes {mtu}");
    }
}

#[test]
fn a_path_is_called_narrow_while_it_is_and_then_carries_whole_datagrams_again() {
    let mut net = Net::settled(2, 1);
    for (mtu, narrow_paths) in [(1124, 1), (1500, 0)] {
        net.nodes[0].mtu = mtu;
        net.send(0, 1, Class::Commit, "a mural", bytes(8000));
        net.run(ms(70_000));
        assert_eq!(net.nodes[0].links.narrow_paths(), narrow_paths);
        net.forget();
        net.send(0, 1, Class::Commit, "another", bytes(8000));
        net.run(net.distance(0, 1) + ms(30));
        assert_eq!((net.inbox(1).len(), sizes(&net).filter(|&size| size > 1200).count() > 1), (1, mtu == 1500));
    }
}

#[test]
fn neither_loss_nor_stalls_make_a_path_count_as_narrow() {
    let mut net = Net::settled(2, 2);
    net.nodes[0].loss = 0.05;
    for step in 0..600 {
        if step % 50 == 0 {
            net.stall(1, ms(700));
        }
        net.send(0, 1, Class::Commit, "a mural", bytes(8000));
        net.run(ms(100));
        assert_eq!(net.nodes[0].links.narrow_paths(), 0);
    }
}

#[test]
fn a_forwarder_that_drops_most_packets_for_want_of_room_is_not_sent_fragments() {
    let mut net = Net::strangers(3, 3);
    net.nodes[2].kbit = 800;
    net.cut(0, 1);
    net.form(vec![0, 1, 2]);
    net.run(ms(10_000));
    net.forget();
    for _ in 0..2000 {
        net.send(0, 1, Class::Commit, "a mural", bytes(2000));
        net.run(ms(10));
    }
    let of_a_fragments_size = sizes(&net).filter(|size| (530..=576).contains(size)).count();
    assert!(of_a_fragments_size < sizes(&net).count() / 20, "{of_a_fragments_size} of {}", sizes(&net).count());
    assert!(net.inbox(1).len() > 100, "{}", net.inbox(1).len());
}
