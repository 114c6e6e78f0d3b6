use std::sync::{Arc, Mutex};

use driftmoor_link::Class;
use proptest::prelude::*;
use wire::{Blob, Lane, Packet};

use crate::net::{Net, ms, stand_in};

/// Peer 0 in the midst of everything, and all that it was sent: pings and messages, some of them forwarded.
fn busy_peer() -> (Net, Vec<(usize, Packet)>) {
    let mut net = Net::group(4, 1);
    let (recorded, listener) = (Arc::new(Mutex::new(Vec::new())), net.id(0));
    for from in 1..4 {
        let recorded = recorded.clone();
        net.nodes[from].links.set_filter(Some(Box::new(move |to, packet| {
            recorded.lock().unwrap().extend((to.id == listener).then(|| (from, packet.clone())));
            true
        })));
    }
    net.cut(0, 1);
    net.cut(2, 3);
    net.run(ms(4000));
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (2, 3)] {
        net.send(from, to, Class::Commit, "append", Blob::default());
        net.send(from, to, Class::Repair, "chunk", stand_in(1 << 20));
    }
    net.run(ms(300));
    let recorded = recorded.lock().unwrap().clone();
    (net, recorded)
}

fn lane() -> impl Strategy<Value = Lane> {
    prop::sample::select(vec![Lane::Probe, Lane::Prompt, Lane::Bulk])
}

/// Small numbers make valid tags, and 255s make huge varints.
fn byte() -> impl Strategy<Value = u8> {
    prop_oneof![0..14_u8, Just(255), any::<u8>()]
}

proptest! {
    #[test]
    fn no_bytes_can_panic_a_receiver(
        packets in prop::collection::vec((1..4_usize, lane(), prop::collection::vec(byte(), 0..120), 0..3000_usize), 200),
    ) {
        let (mut net, _) = busy_peer();
        for (from, lane, head, body) in packets {
            let (from, body) = (net.nodes[from].contact, Blob::Bytes(vec![0; body].into()));
            net.with(0, |links, now| links.inject(now, from, Packet { lane, head: head.into(), body }));
            net.run(ms(5));
        }
        net.run(ms(40_000));
    }

    #[test]
    fn no_items_can_panic_a_receiver(
        items in prop::collection::vec((1..4_usize, prop::collection::vec(byte(), 0..120)), 200),
    ) {
        let (mut net, _) = busy_peer();
        for (from, items) in items {
            let (now, to, addr) = (net.now, net.id(0), net.nodes[from].contact.addr);
            let forged = net.nodes[from].links.forge(now, to, &items).unwrap_or_default();
            net.with(0, |links, now| links.receive(now, addr, &forged));
            net.run(ms(5));
        }
        net.run(ms(40_000));
    }

    #[test]
    fn no_damage_to_real_packets_can_panic_a_receiver(
        edits in prop::collection::vec((any::<prop::sample::Index>(), lane(), 0..50_usize, 0..5_usize, byte()), 300),
    ) {
        let (mut net, recorded) = busy_peer();
        for (which, lane, at, repeats, byte) in edits {
            let (from, packet) = which.get(&recorded).clone();
            let (from, mut head) = (net.nodes[from].contact, packet.head.to_vec());
            let at = at % head.len();
            head.splice(at..=at, vec![byte; repeats]);
            net.with(0, |links, now| links.inject(now, from, Packet { lane, head: head.into(), body: packet.body }));
            net.run(ms(5));
        }
        net.run(ms(40_000));
    }
}
