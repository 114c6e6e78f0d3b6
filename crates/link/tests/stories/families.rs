//! Peers with IPv4, with IPv6, and with both.

use std::net::SocketAddr;

use driftmoor_link::{Class, Health};
use wire::{Blob, Contact};

use crate::net::{Net, ms};

/// Each peer has addresses in these families, and takes the first for its main one.
fn peers(families: &[&[u8]], seed: u64) -> Net {
    let mut net = Net::strangers(families.len(), seed);
    for (n, families) in families.iter().enumerate() {
        let node = &mut net.nodes[n];
        let (v4, v6) = (node.contact.addr, SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, n as u16], 7470)));
        let mut addrs = families.iter().map(|&family| if family == 4 { v4 } else { v6 });
        let (addr, alt) = (addrs.next().unwrap(), addrs.next());
        (node.contact.addr, node.contact.alt, node.loss) = (addr, alt.map(Into::into), 0.0);
        node.links.listen_at(net.now, addr);
        node.links.also_listen_at(net.now, alt);
    }
    net
}

fn call(net: &mut Net, to: Contact) {
    net.with(0, |links, now| links.send(now, &to, Class::Lookup, "hello".into(), Blob::default()));
}

#[test]
fn a_peer_with_both_families_is_reached_in_one_handshake_from_either() {
    for (caller, callee) in [(4, [4, 6]), (4, [6, 4]), (6, [4, 6]), (6, [6, 4])] {
        let mut net = peers(&[&[caller], &callee], 1);
        net.send(0, 1, Class::Lookup, "hello", Blob::default());
        net.run(3 * net.distance(0, 1) + ms(30));
        assert_eq!(net.inbox(1).len(), 1, "from {caller} to {callee:?}");
    }
}

#[test]
fn the_other_family_is_tried_when_the_first_leads_nowhere() {
    let mut net = peers(&[&[4, 6], &[4, 6]], 2);
    let behind_a_carriers_router = Contact { addr: ([100, 64, 0, 1], 9).into(), ..net.nodes[1].contact };
    call(&mut net, behind_a_carriers_router);
    net.run(ms(600));
    assert_eq!(net.inbox(1).len(), 1);
}

#[test]
fn one_who_is_called_in_one_family_can_give_others_the_callers_address_in_both() {
    let mut net = peers(&[&[6], &[4], &[4, 6]], 3);
    net.send(2, 1, Class::Lookup, "hello", Blob::default());
    net.run(ms(500));
    let hearsay = net.nodes[1].links.contact(net.id(2)).unwrap();
    call(&mut net, hearsay);
    net.run(ms(500));
    assert_eq!(net.inbox(2).len(), 1);

    net.with(2, |links, now| links.also_listen_at(now, None));
    net.run(ms(500));
    assert_eq!(net.nodes[1].links.contact(net.id(2)).unwrap().alt, None);
}

#[test]
fn a_hidden_peer_of_the_other_family_is_reached_through_an_open_one_that_has_both() {
    let mut net = peers(&[&[6], &[4], &[4, 6]], 4);
    net.hidden.insert(1);
    net.form(vec![1, 2]);
    net.run(ms(2000));
    let hidden = Contact { via: net.nodes[1].links.contact(net.id(2)).map(Into::into), ..net.nodes[1].contact };
    call(&mut net, hidden);
    net.run(ms(1000));
    assert_eq!(net.inbox(1).len(), 1);
}

#[test]
fn two_who_dial_each_other_in_different_families_settle_on_one() {
    for seed in 0..20 {
        let mut net = peers(&[&[4, 6], &[6, 4]], seed);
        net.form(vec![0, 1]);
        // Each hears by its own path all the time, if only the other's challenges.
        let chatter = |net: &mut Net| {
            (0..2).for_each(|n| net.send(n, 1 - n, Class::Commit, "hello", Blob::default()));
            net.run(ms(5));
        };
        (0..200).for_each(|_| chatter(&mut net));
        let is_ipv4 = |net: &Net| [0, 1].map(|n| net.nodes[n].links.contact(net.id(1 - n)).unwrap().addr.is_ipv4());
        let [settled, _] = is_ipv4(&net);
        for _ in 0..200 {
            chatter(&mut net);
            assert_eq!(is_ipv4(&net), [settled; 2], "seed {seed}");
        }
        assert_eq!(net.reports(Health::Down), 0, "seed {seed}");
    }
}

#[test]
fn partners_go_on_in_the_other_family_when_one_fails() {
    let mut net = peers(&[&[4, 6], &[4, 6]], 5);
    net.form(vec![0, 1]);
    net.run(ms(10_000));
    net.nodes[1].contact = Contact::new(net.id(1), net.nodes[1].contact.alt.unwrap().get());
    net.run(ms(5000));
    net.send(0, 1, Class::Commit, "hello", Blob::default());
    net.run(ms(200));
    assert_eq!((net.inbox(1).len(), net.reports(Health::Down)), (1, 0));
}
