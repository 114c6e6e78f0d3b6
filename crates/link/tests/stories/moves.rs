//! Datagrams from another address than a peer's own, and peers that do have another.

use std::net::SocketAddr;

use driftmoor_link::{Class, Health, Output};
use wire::{Blob, Bytes};

use crate::net::{Net, ms};

fn pair() -> Net {
    let mut net = Net::settled(2, 1);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
    net
}

/// An authentic datagram from peer 0 to peer 1, which the network has not seen.
fn datagram(net: &mut Net, items: &[u8]) -> Vec<u8> {
    let (now, to) = (net.now, net.id(1));
    net.nodes[0].links.forge(now, to, items).unwrap()
}

/// `Item::Packet`, with `Frame::Message`.
fn hello(net: &mut Net) -> Vec<u8> {
    datagram(net, &wire::encode(&(0_u8, Bytes::from("\0hello"))))
}

/// Where peer 1 has said that peer 0 went.
fn moves(net: &Net) -> Vec<SocketAddr> {
    let moved = |(_, output): &(_, Output)| if let Output::Moved(to) = output { Some(to.addr) } else { None };
    net.nodes[1].log.iter().filter_map(moved).collect()
}

#[track_caller]
fn assert_reached_in_one_trip(net: &mut Net) {
    net.send(1, 0, Class::Commit, "still there?", Blob::default());
    net.run(net.distance(0, 1) + ms(15));
    assert_eq!(net.inbox(0).len(), 1);
}

#[test]
fn a_copy_that_is_sent_ahead_from_elsewhere_is_read_and_moves_nothing() {
    let mut net = pair();
    let copy = hello(&mut net);
    net.with(1, |links, now| links.receive(now, ([127, 0, 0, 9], 9).into(), &copy));
    assert_reached_in_one_trip(&mut net);
    assert_eq!((net.inbox(1).len(), moves(&net)), (1, vec![]));
}

#[test]
fn a_peer_that_moves_is_followed_in_a_round_trip_and_a_late_datagram_does_not_lead_back() {
    let mut net = pair();
    let (old, late) = (net.nodes[0].contact.addr, hello(&mut net));
    net.nodes[0].contact.addr.set_port(9);
    net.send(0, 1, Class::Commit, "I have moved", Blob::default());
    net.run(3 * net.distance(0, 1) + ms(30));
    assert_eq!(moves(&net), [net.nodes[0].contact.addr]);

    net.run(ms(100));
    net.with(1, |links, now| links.receive(now, old, &late));
    assert_reached_in_one_trip(&mut net);
    net.run(ms(10_000));
    assert_eq!((moves(&net).len(), net.reports(Health::Down)), (1, 0));
}

#[test]
fn a_peer_cannot_aim_its_traffic_at_an_address_where_it_hears_nothing() {
    let mut net = pair();
    // `Item::Response`, with a guess at the token.
    let guess = wire::encode(&(7_u8, net.now.0, [0_u8; 8]));
    for forged in [hello(&mut net), datagram(&mut net, &guess)] {
        net.with(1, |links, now| links.receive(now, ([127, 0, 0, 9], 9).into(), &forged));
    }
    assert_reached_in_one_trip(&mut net);
    assert_eq!(moves(&net), []);
}
