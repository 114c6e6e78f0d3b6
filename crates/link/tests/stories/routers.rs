use driftmoor_link::{Class, Health, Output};
use wire::{Blob, Contact, Reach};

use crate::net::{Net, ms};

const HIDDEN: usize = 0;
const CALLER: usize = 5;

/// A hidden peer whose partners are the open peers 1 and 2, and a hidden stranger whose partners are 3 and 4.
fn two_streets(seed: u64) -> Net {
    let mut net = Net::strangers(6, seed);
    net.nodes.iter_mut().for_each(|node| node.loss = 0.0);
    net.hidden.extend([HIDDEN, CALLER]);
    net.form(vec![HIDDEN, 1, 2]);
    net.form(vec![3, 4, CALLER]);
    net.run(ms(20_000));
    net.forget();
    net
}

fn name_rendezvous_peer(net: &mut Net, rendezvous_peer: usize) -> Contact {
    let via = Some(net.nodes[rendezvous_peer].contact.into());
    net.with(HIDDEN, |links, now| links.set_rendezvous_peer(now, via));
    Contact { via, ..net.nodes[HIDDEN].contact }
}

fn call(net: &mut Net, to: Contact, class: Class, words: &'static str) {
    net.with(CALLER, |links, now| links.send(now, &to, class, words.into(), Blob::default()));
}

#[test]
fn a_first_message_to_a_hidden_peer_takes_a_handshake_and_three_forwarded_trips_at_most_and_a_hole_is_punched() {
    for (seed, class) in (0..20).zip([Class::Commit, Class::Lookup].into_iter().cycle()) {
        let mut net = two_streets(seed);
        let hidden = name_rendezvous_peer(&mut net, 1);
        call(&mut net, hidden, class, "hello");
        net.run(5 * net.distance(CALLER, 1) + 3 * net.distance(1, HIDDEN) + ms(50));
        assert_eq!(net.inbox(HIDDEN).len(), 1);
        net.run(ms(2000));
        assert!(net.is_direct(CALLER, HIDDEN) && net.is_direct(HIDDEN, CALLER));
        assert_eq!((net.inbox(HIDDEN).len(), net.reports(Health::Down)), (1, 0));
    }
}

#[test]
fn where_no_hole_can_be_punched_the_rendezvous_peer_carries_everything() {
    let mut net = two_streets(1);
    net.cut(HIDDEN, CALLER);
    let hidden = name_rendezvous_peer(&mut net, 1);
    for _ in 0..50 {
        call(&mut net, hidden, Class::Commit, "hello");
        net.run(ms(500));
    }
    assert_eq!((net.inbox(HIDDEN).len(), net.reports(Health::Down)), (50, 0));
}

#[test]
fn a_caller_whose_contact_names_a_dead_rendezvous_peer_seeks_a_newer_one_and_loses_nothing() {
    let mut net = two_streets(2);
    let old = name_rendezvous_peer(&mut net, 1);
    net.kill(1);
    let new = name_rendezvous_peer(&mut net, 2);
    call(&mut net, old, Class::Commit, "one");
    net.run(ms(1000));
    assert!(net.inbox(HIDDEN).is_empty());
    assert!(net.nodes[CALLER].log.iter().any(|(_, output)| *output == Output::Seek(old.id)));

    call(&mut net, new, Class::Lookup, "two");
    net.run(ms(1000));
    assert!(net.inbox(HIDDEN).iter().map(|(_, head, _)| head).eq(["one", "two"]));
}

#[test]
fn a_strangers_call_shows_whether_a_peer_is_open_and_an_acquaintances_shows_nothing() {
    for (has_strangers, expected) in [(true, [Reach::Cone, Reach::Open]), (false, [Reach::Unknown; 2])] {
        let mut net = Net::strangers(6, 3);
        net.hidden.insert(0);
        net.form((2..6).collect());
        for n in 0..2 {
            net.form(if has_strangers { vec![n, 2] } else { (0..6).collect() });
        }
        net.run(ms(5000));
        for n in 0..2 {
            let addr = net.nodes[n].contact.addr;
            net.with(n, |links, now| links.listen_at(now, addr));
        }
        net.run(ms(10_000));
        assert_eq!([0, 1].map(|n| net.nodes[n].links.own_vitals().reach), expected);
    }
}

#[test]
fn a_peer_learns_its_new_address_at_whichever_moment_of_a_trial_it_moves() {
    for moment in 0..40 {
        let mut net = Net::strangers(6, moment);
        net.form((2..6).collect());
        net.form(vec![0, 2, 3]);
        net.run(ms(5000));
        let old = net.nodes[0].contact.addr;
        net.with(0, |links, now| links.listen_at(now, old));
        net.run(ms(10 * moment));
        net.nodes[0].contact.addr.set_port(old.port() + 100);
        [2, 3].into_iter().for_each(|partner| net.send(0, partner, Class::Commit, "hello", Blob::default()));
        net.run(ms(30_000));
        assert_eq!(net.nodes[0].links.own_contact(), Some(net.nodes[0].contact), "after {moment}0 ms");
    }
}

#[test]
fn a_peer_that_is_being_dialled_at_an_old_address_is_reached_once_the_new_one_is_tried() {
    let mut net = two_streets(1);
    let new = net.nodes[1].contact;
    call(&mut net, Contact { addr: ([203, 0, 113, 99], 9).into(), ..new }, Class::Lookup, "hello");
    net.run(ms(1000));
    assert_eq!(net.inbox(1).len(), 0);
    net.with(CALLER, |links, now| links.try_contact(now, &new));
    net.run(ms(1000));
    assert_eq!(net.inbox(1).len(), 1);
}
